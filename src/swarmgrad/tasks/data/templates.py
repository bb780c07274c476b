"""Renders conversations with a chat template, and makes sure that the template loses nothing unannounced.

Templates take a message in different forms, and ignore what they do not know. So each conversation is also
rendered with a mark in each of its pieces. A mark that is missing shows a piece that the template drops,
and the others show where each piece lies.
"""

import inspect
import re
from collections.abc import Iterator
from datetime import datetime
from functools import cache
from itertools import product
from typing import Any, NamedTuple

from jinja2 import Environment, TemplateError
from transformers.utils import chat_template_utils

from swarmgrad.errors import UserError
from swarmgrad.tasks.data.layouts import SETTINGS, TOOLS
from swarmgrad.tasks.data.messages import (
    REASONING,
    Chat,
    Message,
    answers_of,
    as_json,
    decoded,
    is_switch,
    listed,
    unknown_switch,
)
from swarmgrad.tasks.sources import Note

TEMPLATE_ERRORS = TemplateError, TypeError, ValueError
MARK = "swarmgrad7f3a9c1emark"

THOUGHT, END_OF_THOUGHT = "<think>", "</think>"
_KNOWN_KEYS = {"role", "content", "tool_calls", "tool_call_id", "weight", *REASONING}
_UNSHOWN = ", which the chat template does not show"
_OTHER_TEMPLATE = "or set the task's `tokenizer` to one whose template shows"


class _StoppedClock:
    """For a template that writes the date. The same data must give the same shards on any day."""

    @staticmethod
    def now() -> datetime:
        return datetime(2026, 1, 1)


class Fitted(NamedTuple):
    """A conversation in a form that the template renders whole."""

    chat: Chat
    notes: list[Note]
    marked: Chat
    """The same, with a mark in each piece."""
    owners: dict[str, int]
    """For each mark that the template shows, the number of its message."""


class Template:
    def __init__(self, tokenizer: Any) -> None:
        self._tokenizer = tokenizer
        self._arguments = inspect.signature(tokenizer.apply_chat_template).parameters.keys() - {"documents"}
        # transformers passes a template no function but its own.
        vars(chat_template_utils)["datetime"] = _StoppedClock
        self._rendered: dict[tuple[int, int, bool], tuple[Chat, str]] = {}
        """Since the last `fit`. Each text keeps its conversation alive, so that no other gets its `id`."""

    def render(self, chat: Chat, count: int | None = None, *, prompt: bool = False) -> str:
        """The first `count` messages, and with `prompt` what the template writes before an answer."""
        messages = chat.messages[:count]
        if (asked := (id(chat), len(messages), prompt)) not in self._rendered:
            given = [{key: x for key, x in item.items() if x is not None} for item in messages]
            text = self._tokenizer.apply_chat_template(
                given, chat.tools, tokenize=False, add_generation_prompt=prompt, **chat.settings or {}
            )
            self._rendered[asked] = chat, str(text)
        return self._rendered[asked][1]

    def fit(self, chat: Chat) -> Fitted:
        """The conversation in the first form that the template renders whole, and what to say about it."""
        self._rendered.clear()
        if reserved := self._arguments & (chat.settings or {}).keys():
            raise UserError(
                f"{SETTINGS!r} in {chat.place} has {min(reserved)!r}, which is no variable: remove it"
            )
        notes, tools = [], None
        if chat.tools and _reads_tools(self._tokenizer.get_chat_template(tools=[])):
            tools = listed(chat.tools, TOOLS, chat.place) or None
        elif decoded(chat.tools):
            notes.append(_tools_left_out())
        source = self._tokenizer.get_chat_template(tools=tools)
        notes += (Note(f"Left out the {key!r:.60} of ", "message", _UNSHOWN) for key in unread(chat, source))
        failures: list[Exception] = []
        for messages in _forms(chat.messages):
            form = chat._replace(messages=messages, tools=tools)
            try:
                fitted = self._marked(form, chat.messages)
                return fitted._replace(notes=notes + _changes(chat.messages, messages) + fitted.notes)
            except (*TEMPLATE_ERRORS, UserError) as error:
                if not any(isinstance(message.get("content"), list) for message in messages):
                    failures.append(error)
        # A form that the template can render shows the true cause better than one at which it fails.
        raise next((failure for failure in failures if isinstance(failure, UserError)), failures[0])

    def _marked(self, chat: Chat, given: list[Message]) -> Fitted:
        """It has notes on what the template leaves out by design. Anything else that it drops is refused."""
        marks, last = _Marks(chat.place), len(chat.messages) - 1
        messages, owners = [], list[int]()
        for at, each in enumerate(chat.messages):
            messages.append(marks.message(each, is_last=at == last))
            owners += [at] * (len(marks.losses) - len(owners))
        tools = marks.tools(chat.tools) if isinstance(chat.tools, list) else None
        text = self.render(marked := chat._replace(messages=messages, tools=tools))
        for answer in answers_of(chat)[-1:]:  # Its prompt is what the model reads, and may show more.
            text += self.render(marked, answer, prompt=True)
        if any(shown in text for shown in _reprs(messages, given)):
            raise UserError(
                f"the chat template writes a message of {chat.place} as Python's own lists and tables: "
                "write its `content` as a string, or set the task's `tokenizer` to one with another template"
            )
        lost = [loss for number, loss in enumerate(marks.losses) if _mark(number) not in text]
        if refusals := [loss for loss in lost if isinstance(loss, str)]:
            raise UserError(refusals[0])
        shown = {_mark(number): owner for number, owner in enumerate(owners) if _mark(number) in text}
        return Fitted(chat, [loss for loss in lost if isinstance(loss, Note)], marked, shown)


def unread(chat: Chat, template: str = "") -> list[str]:
    """The keys of the messages that nothing reads. One that may switch an answer off is refused."""
    found = []
    for message in chat.messages:
        for key in message:
            if key not in _KNOWN_KEYS and not _reads_key(template, key):
                is_learnt = message["role"] == "assistant" and message.get("weight") != 0
                if is_learnt and is_switch(key, message[key]):
                    raise unknown_switch(key, "an answer", chat.place)
                found.append(key)
    return found


def _mark(number: int) -> str:
    return f"swarmgrad7f3a{number}piece"


class _Marks:
    """Puts a numbered mark into each piece of a conversation."""

    def __init__(self, place: str) -> None:
        self._place = place
        self.losses: list[Note | str] = []
        """For each mark, the note or the refusal that is due if the template drops it."""

    def message(self, message: Message, *, is_last: bool) -> Message:
        marked, role, calls = dict(message), message["role"], message.get("tool_calls")
        # Templates for reasoning models keep only the last answer's thoughts, as the model will in use.
        thought: Note | str = Note("Left out the reasoning of ", "earlier answer", _UNSHOWN)
        if is_last:
            thought = self._refusal("the reasoning", "remove that", "reasoning")
        # transformers passes reasoning on under the name that the template reads, so all share one mark.
        if keys := [key for key in REASONING if isinstance(text := message.get(key), str) and text.strip()]:
            mark = self._new(thought)
            marked |= {key: message[key] + mark for key in keys}
        if isinstance(content := message.get("content"), str) and role == "assistant":
            before, end, after = content.partition(END_OF_THOUGHT)
            if end and before.replace(THOUGHT, "").strip():
                marked["content"] = before + self._new(thought) + end + after
        if content:
            loss = self._refusal(f"a message with the role {role!r:.60}", "give it another role", "that role")
            beside = Note("Left out the text beside a tool call in ", "answer", _UNSHOWN)
            marked = _with_marked_text(marked, self._new(beside if calls else loss))
        if calls:
            loss = self._refusal("a tool call", "write the call into the answer's `content`", "tool calls")
            marked["tool_calls"] = [_with_marked_name(call, self._new(loss)) for call in calls]
        return marked

    def tools(self, tools: list[Any]) -> list[Any]:
        mark = self._new(_tools_left_out())
        return [_with_marked_name(tool, mark) if isinstance(tool, dict) else tool for tool in tools]

    def _new(self, loss: Note | str) -> str:
        self.losses.append(loss)
        return _mark(len(self.losses) - 1)

    def _refusal(self, piece: str, advice: str, kind: str) -> str:
        return f"the chat template drops {piece} in {self._place}: {advice}, {_OTHER_TEMPLATE} {kind}"


def with_mark(message: Message) -> Message:
    """The mark is in its last call if it has one, since a template may hide or forbid text beside that."""
    if calls := message.get("tool_calls"):
        return message | {"tool_calls": [*calls[:-1], _with_marked_name(calls[-1], MARK)]}
    return _with_marked_text(message, MARK)


def _with_marked_text(message: Message, mark: str) -> Message:
    if isinstance(content := message.get("content") or "", list):
        return message | {"content": [*content, {"type": "text", "text": mark}]}
    return message | {"content": f"{content}{mark}"}


def _with_marked_name(item: dict[str, Any], mark: str) -> dict[str, Any]:
    """A tool or a call has its name either at the top or under `function`."""
    if isinstance(item.get("function"), dict):
        return item | {"function": _with_marked_name(item["function"], mark)}
    return item | {"name": f"{item.get('name', '')}{mark}"}


def _tools_left_out() -> Note:
    return Note(f"Left out the {TOOLS!r} of ", "conversation", _UNSHOWN)


def _forms(messages: list[Message]) -> Iterator[list[Message]]:
    """Most templates want the content as a string and a call's arguments as an object, but not all do.

    Some also fail on a message without any content, such as a tool call.
    """
    seen = []
    for joins, decodes, blank in product((True, False), (True, False), ({}, {"content": ""})):
        form = [_in_form(message | blank | message, joins, decodes) for message in messages]
        if form not in seen:
            seen.append(form)
            yield form


def _in_form(message: Message, joins: bool, decodes: bool) -> Message:
    form = dict(message)
    if joins and isinstance(content := message.get("content"), list):
        form["content"] = "".join(part["text"] for part in content)
    if not joins and isinstance(content := message.get("content"), str):
        form["content"] = [{"type": "text", "text": content}]
    if calls := message.get("tool_calls"):
        form["tool_calls"] = [_call_in_form(call, decodes) for call in calls]
    return form


def _call_in_form(call: dict[str, Any], decodes: bool) -> dict[str, Any]:
    if isinstance(call.get("function"), dict):
        return call | {"function": _call_in_form(call["function"], decodes)}
    if (arguments := call.get("arguments")) is None or isinstance(arguments, str) != decodes:
        return call
    return call | {"arguments": decoded(arguments) if decodes else as_json(arguments)}


def _arguments_of(message: Message) -> list[object]:
    calls = (call.get("function", call) for call in message.get("tool_calls") or ())
    return [call.get("arguments") for call in calls if isinstance(call, dict)]


def _reprs(marked: list[Message], given: list[Message]) -> Iterator[str]:
    """What a template would write if it took parts, or arguments that were a string, for a string."""
    for message, original in zip(marked, given, strict=True):
        if isinstance(content := message.get("content"), list) and content:
            yield repr(content[-1])
        for arguments, written in zip(_arguments_of(message), _arguments_of(original), strict=True):
            if isinstance(written, str) and isinstance(arguments, dict) and arguments:
                yield repr(arguments)


def _changes(given: list[Message], form: list[Message]) -> list[Note]:
    notes = []
    for original, message in zip(given, form, strict=True):
        if isinstance(original.get("content"), list) and isinstance(message["content"], str):
            notes.append(Note("Joined the text parts of ", "message", is_new=True))
        if isinstance(original.get("content"), str) and isinstance(message["content"], list):
            notes.append(Note("Gave the chat template the text of ", "message", " as a part", is_new=True))
        if _arguments_of(original) != _arguments_of(message):
            notes.append(Note("Gave the chat template its form of the arguments in ", "message", is_new=True))
    return notes


@cache
def _reads_tools(template: str) -> bool:
    return any((kind, word) == ("name", TOOLS) for _, kind, word in Environment().lex(template))


@cache
def _reads_key(template: str, key: str) -> bool:
    return bool(re.search(rf"""(\w\.|[\[(]\s*['"]){re.escape(key)}\b""", template))
