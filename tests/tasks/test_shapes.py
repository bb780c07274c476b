"""Fine-tuning data in its usual shapes gives exactly the right tokens, and exactly the answers are learnt."""

import json

import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.tasks import Machine, Setup
from swarmgrad.tasks.data.corpus import PADDING, Corpus
from swarmgrad.tasks.data.documents import read_passages
from swarmgrad.tasks.registry import prepare_task
from swarmgrad.tasks.sources import Source

torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")
from tokenizers import Tokenizer, decoders, models, pre_tokenizers, processors  # noqa: E402

from swarmgrad.tasks.data.chat import ChatEncoder  # noqa: E402

LLAMA = {"model_type": "llama", "hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1}
LLAMA["num_attention_heads"] = 2


def template(body="{{ m.content | trim }}", before="", messages="messages"):
    turns = "{% for m in " + messages + " %}{{ m.role }}:" + body + "<e>{% endfor %}"
    return before + turns + "{{ 'assistant:' if add_generation_prompt }}"


PLAIN = template()
CALLS = "{{ m.content }}{% for c in m.tool_calls %}{{ c.function.name }}ARGUMENTS{% endfor %}"
WITH_CALLS = template(CALLS.replace("ARGUMENTS", "{{ c.function.arguments | tojson }}"))


def tokenizer_with(chat_template):
    """It has one token for each byte, and begins each text with <s>."""
    letters = sorted(pre_tokenizers.ByteLevel.alphabet())
    core = Tokenizer(models.BPE({letter: number for number, letter in enumerate(letters)}, []))
    core.pre_tokenizer, core.decoder = pre_tokenizers.ByteLevel(False), decoders.ByteLevel()
    core.add_special_tokens(["<e>", "<s>"])
    core.post_processor = processors.TemplateProcessing(single="<s> $A", special_tokens=[("<s>", 257)])
    return transformers.PreTrainedTokenizerFast(
        tokenizer_object=core, eos_token="<e>", bos_token="<s>", chat_template=chat_template
    )


def save(path, records):
    if path.suffix == ".parquet":
        arrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
        parquet.write_table(arrow.Table.from_pylist(records), path)
    else:
        path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


def spelt(tokenizer, window):
    """The text of a window, with each stretch that is learnt between « and »."""
    tokens = np.trim_zeros(np.asarray(window) - PADDING, "b") + PADDING
    pieces = (f"«{tokenizer.decode([x])}»" if x >= 0 else tokenizer.decode([~x]) for x in tokens.tolist())
    return "".join(pieces).replace("»«", "")


@pytest.fixture
def encode(tmp_path):
    """Gives a record as the model sees it, and all that `init` says about it."""

    def run(record, chat_template=PLAIN, field=None, name="a.jsonl"):
        source, tokenizer = Source([save(tmp_path / name, [record])]), tokenizer_with(chat_template)
        windows = ChatEncoder(tokenizer, [256], 258, 200).tokenize(read_passages(source, field), source)
        seen = "".join(spelt(tokenizer, np.frombuffer(window, "<i4")) for window in windows)
        return seen, " ".join(source.account())

    return run


@pytest.fixture
def prepare(founder, tmp_path):
    def run(records, **options):
        tokenizer_with(PLAIN).save_pretrained(tmp_path / "tokenizer")
        options, said = {"config": LLAMA, "tokenizer": str(tmp_path / "tokenizer")} | options, []
        data = save(tmp_path / "a.jsonl", records)
        return prepare_task("hf", options, [data], founder.folder, 0, said.append), said

    return run


def user(content="Q"):
    return {"role": "user", "content": content}


def answer(content="A", **more):
    return {"role": "assistant", "content": content} | more


def parts(*texts):
    return [{"type": "text", "text": text} for text in texts]


def call(arguments):
    return answer("", tool_calls=[{"type": "function", "function": {"name": "add", "arguments": arguments}}])


@pytest.mark.parametrize("name", ["a.jsonl", "a.parquet"])
@pytest.mark.parametrize(
    "record",
    [
        {"messages": [user("Q1"), answer()]},
        {"messages": json.dumps([user("Q1"), answer()])},
        {"messages": [user(parts("Q", "1")), answer(parts("A"))]},
        {"messages": [user("Q1"), {"role": "model", "content": "A"}]},
        {"messages": [user("Q1"), {"role": " Assistant:", "content": "A"}]},
        {"messages": [user("Q1"), answer("A<e>\n")]},
        {"messages": [user("Q1"), answer()], "prompt": "Q1", "id": 7},
        {"conversations": [{"from": "human", "value": "Q1"}, {"from": "gpt", "value": "A"}]},
        {
            "contents": [
                {"role": "user", "parts": [{"text": "Q1"}]},
                {"role": "model", "parts": [{"text": "A"}]},
            ]
        },
        {"prompt": [user("Q1")], "completion": [answer()]},
        {"prompt": [user("Q1")], "completion": "A"},
        {"prompt": "Q1", "completion": [user("Q1"), answer()]},
        {"prompt": "Q1", "response": "A"},
        {"instruction": "Q1", "input": "", "output": "A"},
        {"instruction": "Q1", "input": float("nan"), "output": "A"},
        {"input": "Q1", "output": "A"},
        {"question": "Q1", "answer": "A"},
    ],
)
def test_each_usual_shape_is_the_same_conversation_without_a_field(encode, record, name):
    assert encode(record, name=name)[0] == "user:Q1<e>assistant:«A<e>»"


@pytest.mark.parametrize("name", ["a.jsonl", "a.parquet"])
@pytest.mark.parametrize(
    ("record", "field", "seen"),
    [
        ({"prompt": "Sky is", "completion": " blue\n"}, None, "<s>Sky is« blue\n<e>»"),
        ({"prompt": "Sky is", "completion": " blue"}, "completion", "<s>Sky is« blue<e>»"),
        ({"prompt": "<s>Q", "completion": "A<e>"}, None, "<s>Q«A<e>»"),
        ({"en": "one", "de": "eins"}, ["en", "de"], "user:one<e>assistant:«eins<e>»"),
        ({"input": "Q", "output": '[{"from": 1}]'}, None, 'user:Q<e>assistant:«[{"from": 1}]<e>»'),
        (
            {"question": "Q", "answer": "A", "history": "ill", "label": False},
            None,
            "user:Q<e>assistant:«A<e>»",
        ),
        ({"prompt": [user("Hi")], "completion": [answer("Hi")]}, None, "user:Hi<e>assistant:«Hi<e>»"),
        (
            {"prompt": "Q", "completion": [{"role": "system", "content": "S"}, user(), answer()]},
            None,
            "system:S<e>user:Q<e>assistant:«A<e>»",
        ),
        (
            {"prompt": "Q", "completion": '[{"from": "A", "value": 1}]'},
            None,
            '<s>Q«[{"from": "A", "value": 1}]<e>»',
        ),
        ({"prompt": "<s>Q", "completion": "A<e>\n"}, None, "<s>Q«A<e>»"),
        ({"prompt": "<s>user:Q<e>bot:", "response": "A<e>"}, None, "<s>user:Q<e>bot:«A<e>»"),
        ({"messages": [user()], "output": "A"}, "output", "user:Q<e>assistant:«A<e>»"),
        ({"messages": [user()], "chosen": answer(), "rejected": "B"}, "chosen", "user:Q<e>assistant:«A<e>»"),
        (
            {"prompt": "Q", "chosen": [user("q"), answer("a"), user(), answer()]},
            "chosen",
            "user:q<e>assistant:a<e>user:Q<e>assistant:«A<e>»",
        ),
        ({"question": "2+2", "answer": 4}, None, "user:2+2<e>assistant:«4<e>»"),
        ({"prompt": "Q", "chosen": "A", "rejected": "B"}, "chosen", "user:Q<e>assistant:«A<e>»"),
        ({"instruction": "Q", "context": "C", "response": "A"}, None, "user:Q\n\nC<e>assistant:«A<e>»"),
        (
            {"system": "S", "history": [["q", "a"]], "instruction": "Q", "input": "I", "output": "A"},
            None,
            "system:S<e>user:q<e>assistant:«a<e>»user:Q\n\nI<e>assistant:«A<e>»",
        ),
        (
            {"prompt": [user("q"), answer("a"), user()], "completion": [answer()]},
            None,
            "user:q<e>assistant:a<e>user:Q<e>assistant:«A<e>»",
        ),
        (
            {"messages": [user("q"), answer("a", train=False), user(), answer()]},
            None,
            "user:q<e>assistant:a<e>user:Q<e>assistant:«A<e>»",
        ),
        ({"messages": [user(), answer("A<e>B")]}, None, "user:Q<e>assistant:«A<e>B<e>»"),
    ],
)
def test_the_prompt_is_read_and_the_answer_is_learnt(encode, record, field, seen, name):
    assert encode(record, field=field, name=name)[0] == seen


def test_an_instruction_needs_no_chat_template(encode):
    assert encode({"instruction": "Q", "input": "I", "output": "A"}, None)[0] == "<s>Q\n\nI\n\n«A<e>»"


def test_a_template_that_takes_only_parts_gets_parts(encode):
    only_parts = template("{% for part in m.content %}{{ part.text }}{% endfor %}")
    assert encode({"messages": [user(), answer(parts("A"))]}, only_parts)[0] == "user:Q<e>assistant:«A<e>»"


@pytest.mark.parametrize(
    "written",
    ["{{ c.function.arguments | tojson }}", "{{ '' + c.function.arguments }}"],
    ids=["object", "text"],
)
@pytest.mark.parametrize(
    "turns",
    [
        [user(), call({"x": 1}), {"role": "tool", "content": {"y": 2}}],
        [user(), call('{"x": 1}'), {"role": "tool", "content": '{"y": 2}'}],
        [
            user(),
            answer(None, function_call={"name": "add", "arguments": '{"x": 1}'}),
            {"role": "function", "content": '{"y": 2}'},
        ],
        [
            {"from": "human", "value": "Q"},
            {"from": "function_call", "value": '{"name": "add", "arguments": {"x": 1}}'},
            {"from": "observation", "value": '{"y": 2}'},
        ],
    ],
)
def test_a_tool_call_is_learnt_as_json_however_data_and_template_keep_it(encode, turns, written):
    seen, _ = encode({"messages": [*turns, answer()]}, template(CALLS.replace("ARGUMENTS", written)))
    assert seen == 'user:Q<e>assistant:«add{"x": 1}<e>»tool:{"y": 2}<e>assistant:«A<e>»'


def test_arguments_in_a_string_never_become_pythons_repr(encode):
    printing = template(CALLS.replace("ARGUMENTS", "{{ c.function.arguments }}"))
    assert encode({"messages": [user(), call('{"x": true}')]}, printing)[0].endswith('«add{"x": true}<e>»')


@pytest.mark.parametrize(
    "thoughtful",
    [
        answer(reasoning="T"),
        answer(thinking="T", reasoning_content="T"),
        answer([{"type": "thinking", "thinking": "T"}, *parts("A")]),
    ],
)
def test_reasoning_reaches_the_template_under_the_name_that_it_reads(encode, thoughtful):
    thinking = template("{{ m.reasoning_content }}{{ m.content }}")
    assert encode({"messages": [user(), thoughtful]}, thinking)[0] == "user:Q<e>assistant:«TA<e>»"


def test_a_records_settings_reach_the_template(encode):
    record = {"messages": [user(), answer()], "chat_template_kwargs": {"mode": "terse "}}
    assert encode(record, template(before="{{ mode }}"))[0] == "terse user:Q<e>assistant:«A<e>»"


IMAGE = {"type": "image_url", "image_url": {"url": "a.png"}}
STRIPS_THOUGHTS = template("{{ m.content.split('</think>')[-1] }}")


@pytest.mark.parametrize(
    ("record", "chat_template", "cause"),
    [
        ({"messages": [user(), call({"x": 1})]}, PLAIN, "drops a tool call"),
        (
            {"messages": [user(), call({}) | {"content": None}]},
            template("{{ '' + m.content }}"),
            "a tool call",
        ),
        ({"messages": [user([IMAGE, *parts("Q")]), answer()]}, PLAIN, "a part that is not text .*image_url"),
        ({"messages": [user(), answer()], "images": ["a.png"]}, PLAIN, "'images' beside its text"),
        ({"messages": [user({"a": 1}), answer()]}, PLAIN, "has the `content`"),
        ({"messages": [user(), answer(reasoning_content="T")]}, PLAIN, "drops the reasoning"),
        ({"messages": [user(), answer("<think>T</think>A")]}, STRIPS_THOUGHTS, "drops the reasoning"),
        (
            {"messages": [{"role": "system", "content": "s"}, user(), answer()]},
            template(messages="messages if m.role != 'system'"),
            "drops a message with the role 'system'",
        ),
        ({"messages": [user(), {"role": "oracle", "content": "A"}]}, PLAIN, "`role` 'oracle'"),
        ({"prompt": "Q", "chosen": "A", "rejected": "B"}, PLAIN, "does not train on preferences"),
        ({"prompt": "Q", "completion": "A", "label": False}, PLAIN, "should not be learnt"),
        ({"prompt": repr([user()]), "completion": "A"}, PLAIN, "as Python prints them"),
        ({"prompt": "Q", "completion": "A", "label": 0}, PLAIN, "should not be learnt"),
        ({"messages": [user(), answer()], "label": False}, PLAIN, "should not be learnt"),
        ({"messages": [user()], "output": "A"}, PLAIN, "to learn 'output' as its answer"),
        ({"problem": "Q", "solution": "S", "answer": "A"}, PLAIN, "by 'answer' or by 'solution'"),
        ({"instruction": "I", "question": "Q", "answer": "A"}, PLAIN, "in 'instruction' or in 'question'"),
        (
            {"messages": [user(), answer()], "chat_template_kwargs": {"chat_template": ""}},
            PLAIN,
            "no variable",
        ),
    ],
)
def test_what_cannot_be_trained_as_meant_is_refused_with_its_cause_and_line(
    encode, record, chat_template, cause
):
    with pytest.raises(UserError, match=cause) as caught:
        encode(record, chat_template)
    assert "line 1 of" in str(caught.value)


@pytest.mark.parametrize(
    ("record", "chat_template", "said"),
    [
        ({"messages": [user(), answer()], "id": 1, "topic": "x"}, PLAIN, "records: 'id', 'topic'."),
        ({"messages": [user(), answer()], "tools": [{"name": "add"}]}, PLAIN, "'tools' of 1 conversation"),
        ({"messages": [user() | {"name": "Ann"}, answer()]}, PLAIN, "Left out the 'name' of 1 message"),
        ({"messages": [user(), answer("<think>T</think>a"), user(), answer()]}, STRIPS_THOUGHTS, "1 earlier"),
        (
            {"messages": [user(), call({}) | {"content": "Wait."}]},
            WITH_CALLS.replace("m.content", "m.content if not m.tool_calls"),
            "the text beside a tool call in 1 answer",
        ),
        ({"messages": [answer(), user(), answer()]}, PLAIN, "1 answer that nothing comes before"),
        ({"question": None, "answer": "A"}, PLAIN, "1 answer whose prompt is empty"),
        ({"messages": [user(), answer("")]}, PLAIN, "1 empty answer"),
        ({"messages": [{"role": "judge", "content": "J"}, answer()]}, PLAIN, "the role 'judge', but"),
        ({"messages": [user(), answer("A" * 200)]}, PLAIN, "18 of the answers' 201 tokens lie beyond"),
    ],
)
def test_whatever_is_left_out_is_announced(encode, record, chat_template, said):
    assert said in encode(record, chat_template)[1]


def test_the_unread_columns_of_a_table_are_named(encode):
    assert "records: 'id'." in encode({"id": 1, "prompt": "Q", "completion": "A"}, name="a.parquet")[1]


def test_every_pair_is_trained_on_or_measured_with_its_prompt(founder, prepare):
    spec, _ = prepare([{"prompt": f"{n}+1=", "completion": f"{n + 1}"} for n in range(200)], context=16)
    corpus = Corpus(Setup({}, 0, spec.shards, Machine(founder.fetch), spec.dataset), 17)
    batches = [corpus.batch(n.to_bytes(32), 4) for n in range(spec.dataset.batches)]
    tokenizer = tokenizer_with(PLAIN)
    seen = {spelt(tokenizer, window) for window in np.concatenate([*batches, corpus.measured(1)])}
    assert seen == {f"<s>{n}+1=«{n + 1}<e>»" for n in range(200)}


def test_no_conversation_counts_twice_to_fill_the_last_batch(founder, prepare):
    spec, _ = prepare(
        [{"prompt": f"{n}+1=", "completion": f"{n + 1}"} for n in range(100)],
        context=16,
        batch=64,
        micro_batch=4,
    )
    corpus, task = (
        Corpus(Setup({}, 0, spec.shards, Machine(founder.fetch), spec.dataset), 17),
        founder.load(spec),
    )
    seeds = [n.to_bytes(32) for n in range(spec.dataset.batches)]
    assert sum(len(corpus.batch(seed, 64)) for seed in seeds) + len(corpus.measured(1)) == 100
    for share in 1, 1 / 64:
        assert all(np.isfinite(task.gradient(task.initial(), seed, share)).all() for seed in seeds)


def test_a_run_of_the_last_release_keeps_its_batches_unless_its_organizer_asks(
    founder, tmp_path, monkeypatch
):
    tokenizer_with(PLAIN).save_pretrained(tmp_path / "tokenizer")
    data = save(tmp_path / "a.jsonl", [{"messages": [user(f"{n}"), answer()]} for n in range(100)])

    def cut(earlier=None, **more):
        options = {"config": LLAMA, "tokenizer": str(tmp_path / "tokenizer"), "context": 48, "batch": 64}
        return prepare_task("hf", options | more, [data], founder.folder, 0, earlier=earlier)

    new = cut()
    with monkeypatch.context() as patch:
        patch.setattr(Source, "keeps_repeats", property(lambda _: True, lambda *_: None))
        released = cut()
    assert cut(released) == cut(released, read_anew=True) == released != new == cut(new)
    tokenizer_with(PLAIN.replace("'assistant:'", "'assistant:<think>'")).save_pretrained(
        tmp_path / "tokenizer"
    )
    with pytest.raises(UserError, match=r"Closed the thought .* read_anew = true"):
        cut(released)
    assert cut(released, read_anew=True) != released


@pytest.mark.parametrize("frame", ["<s>{}<e>\n", "<s>{}", "{}<e>"])
def test_rendered_text_gets_no_second_start_or_end_token(prepare, frame):
    bare, _ = prepare([{"text": f"Line {n}."} for n in range(200)], context=16)
    framed, said = prepare([{"text": frame.format(f"Line {n}.")} for n in range(200)], context=16)
    assert framed == bare
    assert "of 200 documents" in said[1] and said[-1].startswith("  learnt: <s>Line 0.<e><s>Line 1.<e>")


def test_init_shows_the_first_example_without_its_control_characters(prepare):
    _, said = prepare([{"messages": [user(f"\x1b[2J\n\u202e{n}"), answer("é\x9b\r.")]} for n in range(40)])
    assert said[-3:] == [
        "The first example, as the model will see it:",
        r"  read:   user:\x1b[2J\n\u202e0<e>assistant:",
        r"  learnt: é\x9b\r.<e>",
    ]


def test_a_context_that_nobody_chose_may_not_cut_most_of_the_answers(prepare):
    records = [{"prompt": f"{n:02}", "completion": "x" * 300} for n in range(40)]
    with pytest.raises(UserError, match="A `context` of 303 would hold them all"):
        prepare(records)
    assert "Cut 40 conversations short at the task's `context`." in prepare(records, context=128)[1]
    assert not any("Cut" in line for line in prepare(records, context=303)[1])
    with pytest.raises(UserError, match="A `context` of 303"):
        prepare(records, context=2)


def test_the_loss_covers_every_conversation_that_init_holds_out(founder, prepare, tmp_path):
    records = [{"messages": [user(f"{n}?"), answer("ab" * (n % 9) + f"{n}")]} for n in range(1000)]
    spec, said = prepare(records, context=64, batch=2)
    task = founder.load(spec)
    rows = torch.tensor(np.frombuffer(founder.fetch(spec.shards[-2]).read_bytes(), "<i4")).long().view(-1, 65)
    assert len(rows) > 80 and f"Held out {int((rows != PADDING).sum()):,} tokens for the loss." in said
    with task.model_at(task.initial()) as model:
        theirs = model(torch.where(rows < 0, ~rows, rows), labels=rows.masked_fill(rows < 0, -100)).loss
    assert task.loss(task.initial()) == pytest.approx(theirs.item(), rel=1e-5)


@pytest.mark.parametrize("name", ["a.jsonl", "a.parquet"])
@pytest.mark.parametrize(
    ("record", "field", "seen"),
    [
        (
            {"messages": [user("q"), answer("old"), user()], "response": "A"},
            "response",
            "user:q<e>assistant:old<e>user:Q<e>assistant:«A<e>»",
        ),
        (
            {"instruction": "Shorten", "text": "Long", "output": "A"},
            ["instruction", "text", "output"],
            "user:Shorten\n\nLong<e>assistant:«A<e>»",
        ),
    ],
)
def test_an_answer_beside_the_main_field_is_never_passed_over(encode, record, field, seen, name):
    with pytest.raises(UserError, match=r"'(response|output)'.*set the task's `field`"):
        encode(record, name=name)
    assert encode(record, field=field, name=name)[0] == seen


def test_an_answer_that_quotes_another_conversation_does_not_become_its_turns(encode):
    quoted = json.dumps([user("Hi"), answer("Hello")])
    with pytest.raises(UserError, match="does not answer its prompt"):
        encode({"instruction": "Write a chat as JSON", "output": quoted})
    assert encode({"instruction": "Hi", "output": quoted})[0] == "user:Hi<e>assistant:«Hello<e>»"
    assert f"«{quoted}<e>»" in encode({"messages": [user(), answer(quoted)]})[0]


def test_a_switch_that_is_written_as_text_still_leaves_an_answer_out(encode):
    turns = [user(), answer("bad", train="False"), user(), answer(train="true")]
    assert encode({"messages": turns})[0] == "user:Q<e>assistant:bad<e>user:Q<e>assistant:«A<e>»"
