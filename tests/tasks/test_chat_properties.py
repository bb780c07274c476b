"""Whatever the template and tokenizer, answers are learnt whole and follow the prompt of real use."""

from copy import deepcopy

import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.tasks.data.corpus import PADDING
from swarmgrad.tasks.data.documents import Passage
from swarmgrad.tasks.data.messages import Chat
from swarmgrad.tasks.sources import Source

transformers = pytest.importorskip("transformers")
from tokenizers import AddedToken, Tokenizer, decoders, models, pre_tokenizers, trainers  # noqa: E402

from swarmgrad.tasks.builtin.hf_tokens import end_of_turn  # noqa: E402
from swarmgrad.tasks.data.chat import ChatEncoder  # noqa: E402

CALLS = "{% for c in m.tool_calls %}<call>{{ c.function.name }}{% endfor %}"
THOUGHT = "{% if m.reasoning_content %}<think>\n{{ m.reasoning_content }}\n</think>\n\n{% endif %}"
ANSWERED = "messages[loop.index:] | selectattr('role', 'eq', 'assistant') | rejectattr('tool_calls') | list"


def template(
    answer=THOUGHT + "{{ m.content }}" + CALLS, opening="", gap="\n", end="<e>", other="{{ m.content }}"
):
    head = "<s>{{ m.role }}:{{ " + repr(gap) + " }}"
    turn = head + "{% if m.role == 'assistant' %}" + answer + end + "{% else %}" + other + "<e>{% endif %}"
    prompt = "{{ " + repr(f"<s>assistant:{gap}{opening}") + " if add_generation_prompt }}"
    return "{% for m in messages %}" + turn + "{% endfor %}" + prompt


TEMPLATES = {
    "plain": template(),
    "prompt ends in a blank": template(gap=" "),
    "prompt ends in a blank line": template(gap="\n\n"),
    "opens a thought": template(opening="<think>\n"),
    "opens a thought that it shows empty": template(
        "<think>\n{{ m.reasoning_content }}\n</think>\n\n{{ m.content }}" + CALLS, "<think>\n"
    ),
    "opens a thought that it only closes": template(
        "{{ '<think>' + m.reasoning_content if m.reasoning_content }}</think>{{ m.content }}" + CALLS,
        "<think>",
    ),
    "switches thoughts off": template(opening="<think>\n\n</think>\n\n"),
    "opens something unknown": template(opening="<ponder>"),
    "hides all beside a call once it is answered": template(
        "{% if not (m.tool_calls and " + ANSWERED + ") %}" + THOUGHT + "{{ m.content }}{% endif %}" + CALLS
    ),
    "forbids text with reasoning beside a call": template(
        "{{ raise_exception('not both') if m.tool_calls and m.content and m.reasoning_content }}"
        + (THOUGHT + "{{ m.content }}" + CALLS)
    ),
    "ends each part": template(
        "{{ m.reasoning_content + '<part>' if m.reasoning_content }}{{ m.content }}<part>" + CALLS
    ),
    "writes text after a call's stop": template(
        THOUGHT + CALLS + "{{ '<e>' if m.tool_calls }}{{ m.content }}"
    ),
    "adds to the last question": template(other="{{ 'Be kind. ' if loop.last }}{{ m.content }}"),
}


def say(role, content, **more):
    return {"role": role, "content": content} | more


CALL = [{"type": "function", "function": {"name": "tides", "arguments": {}}}]
ASK, RESULT, ANSWER = say("user", "When?"), say("tool", "12:00"), say("assistant", "At noon.")
CHATS = {
    "short": [ASK, ANSWER],
    "long": [say("system", "Sir."), ASK, say("assistant", "Soon."), say("user", "Really?"), ANSWER],
    "corrected": [ASK, say("assistant", "Never.", weight=0), say("user", "No!"), ANSWER],
    "reasoning": [ASK, ANSWER | {"reasoning_content": "Hmm."}],
    "call": [ASK, say("assistant", "", tool_calls=CALL), RESULT, ANSWER],
    "text beside a call": [ASK, say("assistant", "Wait.", tool_calls=CALL), RESULT, ANSWER],
    "reasoning beside a call": [
        ASK,
        say("assistant", "", tool_calls=CALL, reasoning_content="Hmm."),
        RESULT,
        ANSWER,
    ],
}
REFUSED = {
    ("switches thoughts off", "reasoning"): "enable_thinking",
    ("writes text after a call's stop", "text beside a call"): "would not be learnt",
    **{("opens something unknown", chat): "with '<ponder>'" for chat in CHATS},
}


@pytest.fixture(scope="module", params=["bytes", "pieces"])
def tokenizer(request):
    """Either kind joins a blank to the word after it, and two line breaks to each other."""
    core, is_bytes = Tokenizer(models.BPE()), request.param == "bytes"
    core.pre_tokenizer = (
        pre_tokenizers.ByteLevel(False) if is_bytes else pre_tokenizers.Metaspace(prepend_scheme="first")
    )
    core.decoder = decoders.ByteLevel() if is_bytes else decoders.Metaspace(prepend_scheme="first")
    letters = pre_tokenizers.ByteLevel.alphabet() if is_bytes else [*map(chr, range(33, 127)), "\n"]
    special = ["<e>", "<s>", "<part>", "<call>", "<think>"]
    trainer = trainers.BpeTrainer(special_tokens=special, initial_alphabet=letters, show_progress=False)
    core.train_from_iterator(["So At noon. Hmm. is blue", "\n\n", "assistant:\n\nAt 2+2=44"] * 9, trainer)
    return transformers.PreTrainedTokenizerFast(tokenizer_object=core, eos_token="<e>")


def encoded(tokenizer, chat):
    """Its tokens, and whether each is learnt. The stops are those that founding would choose."""
    passages = [Passage(chat, ends_document=True)]
    stops = {0, end_of_turn(tokenizer, [0], passages) or 0}
    (window,) = ChatEncoder(tokenizer, sorted(stops), len(tokenizer), 300).tokenize(passages, Source())
    row = np.trim_zeros(np.frombuffer(window, "<i4") - PADDING, "b") + PADDING
    return np.where(row < 0, ~row, row), row >= 0


@pytest.mark.parametrize("chat", CHATS)
@pytest.mark.parametrize("kind", TEMPLATES)
def test_answers_are_learnt_whole_after_the_prompt_of_real_use_or_refused(tokenizer, kind, chat):
    tokenizer.chat_template, messages = TEMPLATES[kind], CHATS[chat]
    if cause := REFUSED.get((kind, chat)):
        with pytest.raises(UserError, match=cause):
            encoded(tokenizer, Chat(messages, "line 1"))
        return
    tokens, is_learnt = encoded(tokenizer, Chat(messages, "line 1"))
    learnt = tokenizer.decode(tokens[is_learnt])
    for message in messages:
        pieces = message["content"], message.get("reasoning_content"), message.get("tool_calls") and "tides"
        for piece in filter(None, pieces):
            assert (piece in learnt) == (message["role"] == "assistant" and "weight" not in message)
    asked = tokenizer.apply_chat_template(messages[:-1], add_generation_prompt=True).input_ids
    assert tokens[: len(asked)].tolist() == asked
    assert is_learnt[len(asked) :].all() and not is_learnt[len(asked) - 1] and learnt.endswith("<e>")
    last_turn = tokenizer.decode(tokens).rpartition("<s>")[2].partition("At noon.")[0]
    assert last_turn.count("<think>") == last_turn.count("</think>")


@pytest.mark.parametrize(
    ("prompt", "answer"), [("It is ", "blue"), ("2+2=4", "4"), ("So\n\n", "At"), ("is bl", "ue")]
)
def test_a_completion_follows_the_tokens_that_its_prompt_has_alone(tokenizer, prompt, answer):
    chat = Chat([say("user", prompt), say("assistant", answer)], "line 1", kind="completion")
    tokens, is_learnt = encoded(tokenizer, chat)
    assert tokens[~is_learnt].tolist() == tokenizer(prompt).input_ids
    assert tokenizer.decode(tokens) == f"{prompt}{answer}<e>"


@pytest.mark.parametrize(("prompt", "answer"), [("It is ", " blue"), ("So\n    ", "    At")])
def test_it_does_so_where_an_added_run_of_blanks_spans_the_seam(tokenizer, prompt, answer):
    (tokenizer := deepcopy(tokenizer)).add_tokens([AddedToken(" " * count) for count in range(2, 9)])
    test_a_completion_follows_the_tokens_that_its_prompt_has_alone(tokenizer, prompt, answer)


@pytest.mark.parametrize("kind", [kind for kind in TEMPLATES if "unknown" not in kind])
def test_a_thought_in_the_content_is_learnt_as_the_only_one_or_refused(tokenizer, kind):
    tokenizer.chat_template = TEMPLATES[kind]
    chat = Chat([ASK, say("assistant", "<think>\nHmm.\n</think>\n\nAt noon.")], "line 1")
    if kind.startswith(("opens a thought that", "switches")):
        with pytest.raises(UserError, match=r"reasoning_content|enable_thinking"):
            encoded(tokenizer, chat)
    else:
        assert tokenizer.decode(encoded(tokenizer, chat)[0]).count("think>") == 2


def test_the_number_of_an_answer_is_no_mark(tokenizer):
    tokenizer.chat_template = TEMPLATES["plain"]
    tokens, is_learnt = encoded(tokenizer, Chat([ASK, ANSWER | {"id": 1, "turn": 0, "parent_id": "0"}], "a"))
    assert tokenizer.decode(tokens[is_learnt]) == "At noon.<e>"


def test_a_conversation_is_tokenized_once_and_no_part_is_rendered_twice(tokenizer, monkeypatch):
    tokenizer.chat_template, texts, renderings = TEMPLATES["plain"], [], []
    encoder = ChatEncoder(tokenizer, [0], len(tokenizer), 9000)
    call, render = type(tokenizer).__call__, type(tokenizer).apply_chat_template

    def calling(self, text, **options):
        texts.append(text)
        return call(self, text, **options)

    def rendering(*given, **options):
        renderings.append(render(*given, **options))
        return renderings[-1]

    monkeypatch.setattr(type(tokenizer), "__call__", calling)
    monkeypatch.setattr(type(tokenizer), "apply_chat_template", rendering)
    chat = Chat([say("user", "When? " * 500), ANSWER, ASK, ANSWER], "line 1")
    assert len(list(encoder.tokenize([Passage(chat, ends_document=True)], Source()))) == 1
    assert sum(map(len, texts)) < 3200 and len(renderings) == len(set(renderings))


@pytest.mark.parametrize("has_template", [False, True])
@pytest.mark.parametrize(
    "mark",
    [{"trainable": False}, {"loss_mask": 0}, {"masked": True}, {"skip": "True"}, {"meta": {"use": False}}],
)
def test_an_answer_that_may_be_marked_as_not_to_be_learnt_is_never_learnt(tokenizer, mark, has_template):
    tokenizer.chat_template = TEMPLATES["plain"] if has_template else None

    def chat(**more):
        return Chat(
            [ASK | mark, say("assistant", "Never.", **more), ASK, ANSWER], "line 1", kind="instruction"
        )

    with pytest.raises(UserError, match=f'line 1 has {next(iter(mark))!r}.* "weight": 0'):
        encoded(tokenizer, chat(**mark))
    tokens, is_learnt = encoded(tokenizer, chat(**mark, weight=0))
    assert tokenizer.decode(tokens[is_learnt]) == "At noon.<e>"
