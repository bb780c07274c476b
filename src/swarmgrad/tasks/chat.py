"""Turns conversations into windows in which only the assistant's answers are predicted."""

from collections.abc import Collection, Iterable, Iterator
from typing import Any

import numpy as np
from jinja2 import TemplateError
from numpy.typing import NDArray

from swarmgrad.errors import UserError
from swarmgrad.tasks.corpus import CONVERSATIONS
from swarmgrad.tasks.documents import Chat, Passage, check_tokens
from swarmgrad.tasks.sources import Source
from swarmgrad.tasks.spreading import spread
from swarmgrad.tasks.tokenizing import MIXED

PADDING = ~0


class ChatEncoder:
    def __init__(self, tokenizer: Any, stops: Collection[int], vocabulary: int, window: int) -> None:
        """`stops` are the tokens at which the model ends an answer."""
        if not tokenizer.chat_template:
            raise UserError(
                "the data holds conversations, and the tokenizer has no chat template: "
                "set the task's `tokenizer` to that of a chat model"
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
        return [self._window_of(chat) for chat, _ in passages]

    def _window_of(self, chat: object) -> tuple[bytes, bool]:
        """Empty if no answer begins within it. It comes with whether an answer is cut short."""
        if not isinstance(chat, Chat):
            raise UserError(MIXED)
        try:
            tokens = self._encode(chat.messages)
        except (TemplateError, TypeError, ValueError) as error:
            raise UserError(f"the chat template refuses {chat.place} ({error}): fix it") from error
        kept = tokens[: self._window]
        if (kept[1:] < 0).all():
            return b"", False
        padded = np.pad(kept, (0, self._window - len(kept)), constant_values=PADDING)
        return padded.astype(CONVERSATIONS).tobytes(), bool((tokens[self._window :] >= 0).any())

    def _encode(self, messages: list[dict[str, Any]]) -> NDArray[np.int64]:
        """An answer is what the model would write: from the template's prompt for it, up to a stop token."""
        text = self._render(messages)
        encoded = self._tokenizer(text, add_special_tokens=False, return_offsets_mapping=True)
        tokens = np.array(encoded.input_ids, np.int64)
        check_tokens(tokens, self._vocabulary)
        ends, masked = np.array([end for _, end in encoded.offset_mapping]), ~tokens
        for number, message in enumerate(messages):
            if number and message["role"] == "assistant":
                start = _shared_length(text, self._render(messages[:number], add_generation_prompt=True))
                stop = len(self._render(messages[: number + 1]))
                for place in np.flatnonzero((start < ends) & (ends <= stop)):
                    masked[place] = tokens[place]
                    if tokens[place] in self._stops:
                        break
        return masked

    def _render(self, messages: list[dict[str, Any]], **options: bool) -> str:
        # A table gives every message every key that any of them has.
        given = [{key: value for key, value in item.items() if value is not None} for item in messages]
        return str(self._tokenizer.apply_chat_template(given, tokenize=False, **options))


def _shared_length(text: str, prompt: str) -> int:
    """Some templates prompt for more than they keep of an earlier turn, such as a place to think."""
    return next((at for at, (a, b) in enumerate(zip(text, prompt, strict=False)) if a != b), len(prompt))
