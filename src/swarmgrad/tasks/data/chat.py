"""Turns conversations into windows in which only the assistant's answers are predicted."""

from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from datetime import datetime
from functools import cache
from typing import Any

import numpy as np
from jinja2 import Environment, TemplateError
from numpy.typing import NDArray
from transformers.utils import chat_template_utils

from swarmgrad.errors import UserError
from swarmgrad.tasks.data.corpus import padded
from swarmgrad.tasks.data.documents import TOOLS, Chat, Passage, check_tokens, listed
from swarmgrad.tasks.data.spreading import spread
from swarmgrad.tasks.data.tokenizing import MIXED
from swarmgrad.tasks.sources import Source

_MARK = "swarmgrad7f3a9c1emark"


class _StoppedClock:
    """For a template that writes the date. The same data must give the same shards on any day."""

    @staticmethod
    def now() -> datetime:
        return datetime(2026, 1, 1)


class ChatEncoder:
    def __init__(self, tokenizer: Any, stops: Collection[int], vocabulary: int, window: int) -> None:
        """`stops` are the tokens at which the model ends an answer."""
        if not tokenizer.chat_template:
            raise UserError(
                "the data holds conversations, and the tokenizer has no chat template: "
                "set the task's `tokenizer` to that of a chat model of the same family"
            )
        self._tokenizer, self._stops, self._vocabulary, self._window = tokenizer, stops, vocabulary, window

    def tokenize(self, passages: Iterable[Passage], source: Source) -> Iterator[bytes]:
        """One window for each conversation. `source` gets the counts of those that do not fit."""
        for window, cut_short in spread(self._windows, passages, self._size):
            source.unanswered += not window
            source.cut_short += cut_short
            if window:
                yield window

    def _size(self, passage: Passage) -> int:
        return self._window + len(repr(passage.content))

    def _windows(self, passages: list[Passage]) -> list[tuple[bytes, bool]]:
        # transformers passes a template no function but its own.
        vars(chat_template_utils)["datetime"] = _StoppedClock
        return [self._window_of(chat) for chat, _ in passages]

    def _window_of(self, chat: object) -> tuple[bytes, bool]:
        """Empty if no answer begins within it. It comes with whether an answer is cut short."""
        if not isinstance(chat, Chat):
            raise UserError(MIXED)
        try:
            tokens = self._encode(chat._replace(tools=self._tools_of(chat)))
        except (TemplateError, TypeError, ValueError) as error:
            raise UserError(f"the chat template refuses {chat.place} ({error}): fix it") from error
        kept = tokens[: self._window]
        if (kept[1:] < 0).all():
            return b"", False
        return padded(kept, self._window), bool((tokens[self._window :] >= 0).any())

    def _tools_of(self, chat: Chat) -> list[Any] | None:
        if not (chat.tools and _reads_tools(self._tokenizer.get_chat_template(tools=[]))):
            return None
        return listed(chat.tools, TOOLS, chat.place) or None

    def _encode(self, chat: Chat) -> NDArray[np.int64]:
        """An answer is what the model would write: from the template's prompt for it, up to a stop token."""
        tokens, ends = self._tokens_of(text := self._render(chat))
        masked, stop = ~tokens, 0
        for number, message in enumerate(chat.messages):
            if number and _counts(message, chat):
                earlier, start = stop, self._end_of(chat, number, text, prompt=True)
                if not earlier <= start <= (stop := self._end_of(chat, number + 1, text)):
                    raise _untraceable(chat)
                for place in np.flatnonzero((start < ends) & (ends <= stop)):
                    masked[place] = tokens[place]
                    if tokens[place] in self._stops:
                        break
                else:
                    if number + 1 == len(chat.messages):
                        return np.concatenate([masked, self._last_ending(chat)])
                    first = np.count_nonzero(ends <= stop)
                    ending = self._ending(tokens[first:])
                    masked[first : first + len(ending)] = ending
        return masked

    def _tokens_of(self, text: str) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """They come with the place in `text` where each ends."""
        encoded = self._tokenizer(text, add_special_tokens=False, return_offsets_mapping=True)
        tokens = np.array(encoded.input_ids, np.int64)
        check_tokens(tokens, self._vocabulary)
        return tokens, np.array([end for _, end in encoded.offset_mapping])

    def _ending(self, following: NDArray[np.int64]) -> NDArray[np.int64]:
        """Some models end an answer by beginning the next turn. This is that stop, after any blanks."""
        for count, token in enumerate(following, 1):
            if token in self._stops:
                return following[:count]
            if not self._tokenizer.decode([token]).isspace():
                break
        return following[:0]

    def _last_ending(self, chat: Chat) -> NDArray[np.int64]:
        """The same for the last message, as if the conversation went on."""
        role = "tool" if chat.messages[-1].get("tool_calls") else "user"
        longer = chat._replace(messages=[*chat.messages, {"role": role, "content": "?"}])
        with suppress(TemplateError, TypeError, ValueError, UserError):  # The template may forbid that.
            tokens, ends = self._tokens_of(text := self._render(longer))
            return self._ending(tokens[ends > self._end_of(longer, len(chat.messages), text)])
        return np.zeros(0, np.int64)

    def _end_of(self, chat: Chat, count: int, text: str, *, prompt: bool = False) -> int:
        """Where the first `count` messages end in `text`, or with `prompt` where the next answer begins.

        A template may render them otherwise once more follow: it may move the system prompt, or drop old
        reasoning. Then a mark in the last of them shows from where on to compare the two renderings.
        """
        if text.startswith(part := self._render(chat, count, prompt=prompt)):
            return len(part)
        for number in reversed(range(count)):
            messages = chat.messages.copy()
            messages[number] = _marked(messages[number])
            marked = chat._replace(messages=messages)
            part, whole = self._render(marked, count, prompt=prompt), self._render(marked)
            if part.count(_MARK) == whole.count(_MARK) == 1:
                after = whole.partition(_MARK)[2]
                if text.endswith(rest := after[_shared_length(after, part.partition(_MARK)[2]) :]):
                    return len(text) - len(rest)
            if prompt or messages[number]["role"] != "assistant":  # Beside a call, text may not be shown.
                break
        raise _untraceable(chat)

    def _render(self, chat: Chat, count: int | None = None, *, prompt: bool = False) -> str:
        given = [{key: x for key, x in item.items() if x is not None} for item in chat.messages[:count]]
        text = self._tokenizer.apply_chat_template(
            given, chat.tools, tokenize=False, add_generation_prompt=prompt
        )
        return str(text)


@cache
def _reads_tools(template: str) -> bool:
    return any((kind, word) == ("name", TOOLS) for _, kind, word in Environment().lex(template))


def _counts(message: dict[str, Any], chat: Chat) -> bool:
    if (role := message["role"]) != "assistant":
        if str(role).strip(" .:").lower() == "assistant":
            raise UserError(f"a message in {chat.place} has the `role` {role!r}: write 'assistant'")
        return False
    if (weight := message.get("weight")) not in (None, 0, 1):
        raise UserError(f"an answer in {chat.place} has the `weight` {weight!r:.20}: give it 0 or 1")
    return weight != 0


def _marked(message: dict[str, Any]) -> dict[str, Any]:
    if isinstance(content := message.get("content") or "", list):
        return message | {"content": [*content, {"type": "text", "text": _MARK}]}
    return message | {"content": f"{content}{_MARK}"}


def _untraceable(chat: Chat) -> UserError:
    return UserError(
        f"the chat template does not keep the answers of {chat.place} apart from the rest: "
        "leave that out, or set the task's `tokenizer` to one with another template"
    )


def _shared_length(text: str, prompt: str) -> int:
    """Some templates prompt for more than they keep of an earlier turn, such as a place to think."""
    pairs = enumerate(zip(text, prompt, strict=False))
    return next((at for at, (a, b) in pairs if a != b), min(len(text), len(prompt)))
