"""Turning passages into a model's tokens on all processors, with bounded memory."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from swarmgrad.errors import UserError
from swarmgrad.tasks.data.corpus import TokenType, padded
from swarmgrad.tasks.data.documents import Passage, check_tokens
from swarmgrad.tasks.data.labels import Labelled, Tokens
from swarmgrad.tasks.data.messages import Chat
from swarmgrad.tasks.data.spreading import spread
from swarmgrad.tasks.sources import Note, Source

MIXED = "the data mixes conversations or prompts with plain text or tokens: train on one kind"


class Frame(NamedTuple):
    """The tokens around a document of text. Tokens that are made already get none."""

    start: list[int]
    end: list[int]

    @classmethod
    def of(cls, tokenizer: Any, stops: Sequence[int], vocabulary: int) -> "Frame":
        """Those that the tokenizer adds. If it marks no end, the first of the model's `stops` does."""
        framed = tokenizer("a", return_special_tokens_mask=True)
        plain = [place for place, added in enumerate(framed.special_tokens_mask) if not added] or [0]
        stop = [token for token in stops[:1] if token == tokenizer.eos_token_id or token < vocabulary]
        return cls(framed.input_ids[: plain[0]], framed.input_ids[plain[-1] + 1 :] or stop)

    def missing(self, tokens: list[int]) -> "Frame":
        """What these tokens still lack. Text that a chat template has rendered has its own start and end."""
        has_start, has_end = tokens[: len(self.start)] == self.start, tokens[-len(self.end) :] == self.end
        return Frame([] if has_start else self.start, [] if has_end else self.end)


@dataclass(frozen=True)
class Encoder:
    encode: Callable[[list[str]], list[list[int]]]
    spell: Callable[[int], str]
    frame: Frame
    vocabulary: int
    token_type: TokenType

    def tokenize(self, passages: Iterable[Passage], source: Source) -> Iterator[bytes]:
        """The bytes of each passage's tokens, in order. `source` hears of documents that were framed."""
        work = _with_beginnings(passages)
        for tokens, notes in spread(self._tokenize_group, work, lambda item: len(item[0].content)):
            source.notes.update(notes)
            yield tokens

    def _framed(self, tokens: list[int], *, begins: bool, ends: bool) -> tuple[Tokens, list[Note]]:
        wanted = Frame(self.frame.start if begins else [], self.frame.end if ends else [])
        added = wanted.missing(tokens)
        notes = [
            Note(f"Added no second {self.spell(usual[0])!r} to the {side} of ", "document", is_new=True)
            for side, usual, missing in zip(Frame._fields, wanted, added, strict=True)
            if usual != missing
        ]
        return np.array(added.start + tokens + added.end, np.int64), notes

    def _tokenize_group(self, group: list[tuple[Passage, bool]]) -> list[tuple[bytes, list[Note]]]:
        texts = [passage.content for passage, _ in group if isinstance(passage.content, str)]
        encoded = iter(self.encode(texts) if texts else ())
        rows = [
            self._framed(next(encoded), begins=begins, ends=ends)
            if isinstance(content, str)
            else (np.asarray(content), [])
            for (content, ends), begins in group
        ]
        tokens = np.concatenate([row for row, _ in rows])
        if len(texts) == len(group) and (last := int(tokens.max(initial=0))) >= self.vocabulary:
            raise UserError(
                f"the model has no embedding for the token {self.spell(last)!r}: "
                "save the model's own tokenizer beside it"
            )
        check_tokens(tokens, self.vocabulary)
        return [(row.astype(self.token_type).tobytes(), notes) for row, notes in rows]


def labelled_windows(
    passages: Iterable[Passage], window: int, vocabulary: int, source: Source
) -> Iterator[bytes]:
    """Each record begins a window, and takes as many as predict each of its labels once."""
    for content, _ in passages:
        if isinstance(content, str | Chat):
            raise UserError("the data mixes labelled tokens with text or conversations: train on one kind")
        tokens, predicted = content[:2] if isinstance(content, Labelled) else (content.astype(np.int64), True)
        check_tokens(tokens, vocabulary)
        if len(tokens) > window:
            source.note(Note("Split ", "labelled record", " longer than the task's `context`"))
        marked = np.where(predicted, tokens, ~tokens)
        for start in range(0, len(tokens), window - 1):
            if ((rest := marked[start + 1 : start + window]) >= 0).any():
                yield padded(np.append(~tokens[start], rest), window)


def _with_beginnings(passages: Iterable[Passage]) -> Iterator[tuple[Passage, bool]]:
    """Each passage comes with whether it begins a document."""
    begins = True
    for passage in passages:
        if isinstance(passage.content, Chat):
            raise UserError(MIXED)
        if isinstance(passage.content, Labelled):
            if passage.content.has_prompt:
                raise UserError(
                    f"{passage.content.place} follows records without labels: give all of them some"
                )
            passage = passage._replace(content=passage.content.tokens)
        yield passage, begins
        begins = passage.ends_document
