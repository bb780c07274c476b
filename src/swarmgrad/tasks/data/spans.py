"""Finds the text that a conversation is trained as, and where its answers lie in it."""

import re
from typing import NamedTuple

from swarmgrad.errors import UserError
from swarmgrad.tasks.data.layouts import SETTINGS
from swarmgrad.tasks.data.messages import Chat, answers_of
from swarmgrad.tasks.data.templates import END_OF_THOUGHT, MARK, THOUGHT, Template, with_mark
from swarmgrad.tasks.sources import Note

Spans = dict[int, tuple[int, int]]
"""Where each answer begins and ends, by the number of its message."""

_NO_THOUGHT = re.compile(rf"({THOUGHT})?\s*{END_OF_THOUGHT}|<\|channel>thought\s*<channel\|>")
"""What templates write into a prompt so that the model answers without reasoning."""
_OPEN_TAG = re.compile(r"[<\[][^\s<>\[\]]{0,40}\Z")


class LaidOut(NamedTuple):
    text: str
    spans: Spans
    notes: list[Note]


def laid_out(template: Template, chat: Chat) -> LaidOut:
    """The text begins with the template's prompt for the last answer, as the model will be asked in use.

    Many templates render a finished conversation otherwise: without a thought that the prompt opens, or
    without the reasoning of the calls that led to the answer.
    """
    whole, answers = Rendering(template, chat), answers_of(chat)
    if not answers:
        return LaidOut(whole.text, {}, [])
    *earlier, last = answers
    if whole.text.startswith((asked := Rendering(template, chat, last)).text):
        return LaidOut(whole.text, whole.spans(answers), [])
    (start, opening), stop = whole.seam(last, prompt=True), whole.end_of(last + 1)
    if stop < start:
        raise untraceable(chat)
    prompt = asked.text + (closing := _closing(opening, whole.text[start:stop], chat))
    spans = asked.spans(earlier) | {last: (len(asked.text), len(prompt) + stop - start)}
    note = Note("Used the chat template's own prompt for the last answer of ", "conversation", is_newer=True)
    if closing:
        opened = "Closed the thought that the chat template opens in "
        note = Note(opened, "answer", " without reasoning", is_newer=True)
    return LaidOut(prompt + whole.text[start:], spans, [note])


def _closing(opening: str, answer: str, chat: Chat) -> str:
    """What the model must write first. The prompt has this `opening`, and the finished conversation not."""
    if opening.strip() == THOUGHT and THOUGHT not in answer:
        return "" if END_OF_THOUGHT in answer else f"\n{END_OF_THOUGHT}\n\n"
    if not opening.strip() or (_NO_THOUGHT.fullmatch(opening.strip()) and END_OF_THOUGHT not in answer):
        return ""
    raise UserError(
        f"the chat template asks for the last answer in {chat.place} with {opening!r:.60}, and renders it "
        f"without that: for an answer with reasoning, give the record {SETTINGS!r} such as "
        '{"enable_thinking": true}. Otherwise join answers that follow each other, remove the text beside '
        "a tool call, or set the task's `tokenizer` to one with another template"
    )


def refuse_second_thoughts(chat: Chat, text: str, spans: Spans) -> None:
    """Some templates write a thought of their own, and take one in an answer's `content` for its text."""
    for number, (start, stop) in spans.items():
        content = chat.messages[number].get("content")
        if not (isinstance(content, str) and content.lstrip().startswith(THOUGHT)):
            continue
        if (at := text.find(content.strip(), start, stop)) >= 0 and text[:at].rstrip().endswith(
            END_OF_THOUGHT
        ):
            raise UserError(
                f"the chat template closes a thought before the {THOUGHT} of message {number + 1} in "
                f"{chat.place}, so the model would reason in its answer: move the reasoning from `content` "
                "to `reasoning_content`, and do not switch reasoning off"
            )


class Rendering:
    """A whole conversation, or the prompt for one of its messages."""

    def __init__(self, template: Template, chat: Chat, asked: int | None = None) -> None:
        self._template, self._chat, self._asked = template, chat, asked
        self.text = self._of(chat)

    def _of(self, chat: Chat) -> str:
        return self._template.render(chat, self._asked, prompt=self._asked is not None)

    def spans(self, answers: list[int]) -> Spans:
        spans, stop = {}, 0
        for number in answers:
            earlier, (start, _) = stop, self.seam(number, prompt=True)
            if not earlier <= start <= (stop := self.end_of(number + 1)):
                raise untraceable(self._chat)
            spans[number] = start, stop
        return spans

    def end_of(self, count: int) -> int:
        return self.seam(count, prompt=False)[0]

    def seam(self, count: int, *, prompt: bool) -> tuple[int, str]:
        """Where the first `count` messages end, or with `prompt` where the next answer begins.

        It comes with whatever more the template writes there when nothing follows. A template may also move
        the system prompt, or drop old reasoning. A mark in the last message shows from where on to compare.
        """
        chat, text = self._chat, self.text
        if text.startswith(part := self._template.render(chat, count, prompt=prompt)):
            return len(part), ""
        for number in reversed(range(count)):
            messages = chat.messages.copy()
            messages[number] = with_mark(messages[number])
            marked = chat._replace(messages=messages)
            part, whole = self._template.render(marked, count, prompt=prompt), self._of(marked)
            if MARK in part and MARK in whole:  # A tool's answer may repeat the name of its call.
                after, alone = (each.partition(MARK)[2].replace(MARK, "") for each in (whole, part))
                if text.endswith(rest := after[(shared := _shared_length(after, alone)) :]):
                    return len(text) - len(rest), alone[shared:]
            if prompt or messages[number]["role"] != "assistant":
                break
        raise untraceable(chat)


def untraceable(chat: Chat) -> UserError:
    return UserError(
        f"the chat template does not keep the answers of {chat.place} apart from the rest: "
        "leave that out, or set the task's `tokenizer` to one with another template"
    )


def _shared_length(text: str, other: str) -> int:
    """Two different tags share nothing, although they begin alike."""
    pairs = enumerate(zip(text, other, strict=False))
    if (length := next((at for at, (a, b) in pairs if a != b), None)) is None:
        return min(len(text), len(other))
    return tag.start() if (tag := _OPEN_TAG.search(text, 0, length)) else length
