"""A stream of tokens as a dataset of batches, and two plain shards: the held-out tokens and an index.

The stream is cut into windows that overlap by one token, so that an epoch predicts each token once. Each few
megabytes of windows are shuffled before they are grouped, so that a batch is not one stretch of text.
Conversations and labelled records come padded to whole windows, and those do not overlap.
"""

import heapq
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property, partial
from itertools import accumulate, count, repeat
from operator import itemgetter
from typing import Literal, get_args

import msgspec
import numpy as np
from numpy.typing import NDArray

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import UserError
from swarmgrad.tasks.draws import draw_integers
from swarmgrad.tasks.factory import Setup
from swarmgrad.tasks.shards import MAX_SHARD_BYTES, BatchData, decode_shard
from swarmgrad.tasks.sources import Source

HELD_OUT_ONE_IN = 10
HELD_OUT_BATCHES = 8
HELD_OUT_TOKENS = 1 << 19
"""No more are held out, with their padding, so that they fit into one shard."""
ENOUGH_TOKENS = 1 << 13
"""So many are held out even where batches are small, at up to eight times the usual cost of measuring."""
SECTION_TOKENS = 256
"""A document is held out, or not, in sections of as many whole windows as fit into this, or of one."""
OLD_SECTION_WINDOWS = 8
"""Releases up to 0.4.0 had sections of so many windows, and held out up to `HELD_OUT_TOKENS`."""

TokenType = Literal["u1", "<u2", "<u4", "<i4"]
CONVERSATIONS: TokenType = "<i4"
"""A token that is read but not predicted is stored as its complement, which is negative."""
PADDING = ~0
Windows = NDArray[np.int64]
"""Rows of consecutive tokens."""


class _Index(msgspec.Struct, frozen=True):
    token_type: TokenType
    lengths: list[int] = []
    """A migrated run has no dataset. It trains on plain shards of these lengths, before the other two."""
    measures_all: bool | msgspec.UnsetType = msgspec.UNSET
    """Whether the loss covers all held-out tokens. Releases up to 0.4.0 measured only a few batches."""
    fills_blank: bool | msgspec.UnsetType = msgspec.UNSET
    """Whether the last batch of padded windows is filled with blank ones. Up to 0.5.0 it had repeats."""


_BLANK_FILLED = _Index(CONVERSATIONS, measures_all=True, fills_blank=True)


def fills_blank(shards: Sequence[bytes]) -> bool:
    """Whether the corpus whose plain shards have these digests may have blank rows."""
    return digest(msgspec.msgpack.encode(_BLANK_FILLED)) in shards


def has_old_split(shards: Sequence[bytes]) -> bool:
    """Whether a release up to 0.4.0 cut the corpus whose plain shards have these digests."""
    indexes = (_Index(token_type, measures_all=True) for token_type in get_args(TokenType))
    return not any(digest(msgspec.msgpack.encode(index)) in shards for index in (*indexes, _BLANK_FILLED))


def check_length(tokens: int, window: int, *, is_padded: bool = False) -> None:
    """Refuse data whose held-out share would not fill one window."""
    if is_padded and tokens < HELD_OUT_ONE_IN * window:
        raise UserError(
            f"the data is too short, at {tokens // window} examples with an answer of the "
            f"{HELD_OUT_ONE_IN} needed: add more"
        )
    if tokens < (needed := HELD_OUT_ONE_IN * window):
        raise UserError(
            f"the data is too short, at {tokens:,} tokens of the {needed:,} needed: "
            "add text, or lower the task's `context`"
        )


def padded(tokens: NDArray[np.integer], window: int) -> bytes:
    return np.pad(tokens, (0, window - len(tokens)), constant_values=PADDING).astype(CONVERSATIONS).tobytes()


def _count(content: bytes, token_type: TokenType, window: int) -> int:
    """Its tokens, without the padding at the end of each window."""
    tokens = np.frombuffer(content, token_type)
    if token_type != CONVERSATIONS:
        return len(tokens)
    return len(tokens) - int((tokens.reshape(-1, window)[:, ::-1] != PADDING).argmax(1).sum())


def cut_corpus(
    passages: Iterable[bytes],
    token_type: TokenType,
    window: int,
    rows: int,
    source: Source,
    validation: Iterable[bytes] | None = None,
    validation_batches: int | None = None,
) -> Iterator[bytes]:
    """Cut encoded tokens into what `Corpus` reads, a few megabytes at a time. `source` gets the counts.

    It holds out no more than the loss can measure each time, which is the tokens of `validation_batches`.
    """
    width, overlap = np.dtype(token_type).itemsize, int(token_type != CONVERSATIONS)
    size = window * width
    if rows * size > MAX_SHARD_BYTES:
        raise UserError(f"a batch of {rows * window:,} tokens is too large: lower `batch` or `context`")
    measured = (validation_batches or HELD_OUT_BATCHES) * rows * window
    room = measured if validation_batches else max(measured, min(ENOUGH_TOKENS, 8 * measured))
    held_out, pending = _HeldOut(token_type, window, room, source, validation), bytearray()
    stride = rows * (window - overlap) * width
    span = MAX_SHARD_BYTES // stride * stride
    for section in held_out.sift(passages):
        pending += section
        # What stays behind fills the last batch, and is there to hold out if nothing else is.
        if len(pending) >= span + stride + 2 * size:
            tokens = np.frombuffer(pending[: span + overlap * width], token_type)
            yield from _batches(tokens, window, window - overlap, rows)
            del pending[:span]
    check_length(held_out.sifted_bytes // width, window, is_padded=not overlap)
    if len(content := held_out.content) < size:
        content += pending[-size:]
        del pending[-size:]
    if len(pending) < size:
        raise UserError("the data only repeats a few lines, which leaves nothing to train on: add text")
    is_blank = not (overlap or source.keeps_repeats or source.keeps_old_split)
    yield from _batches(np.frombuffer(pending, token_type), window, window - overlap, rows, blank=is_blank)
    source.held_out_tokens = _count(content, token_type, window)
    if source.keeps_old_split:
        source.held_out_tokens = _count(
            _spread_windows(np.frombuffer(content, token_type), window, measured // window).tobytes(),
            token_type,
            window,
        )
    withheld = source.validation.tokens if source.validation else _count(content, token_type, window)
    source.unmeasured_tokens = withheld - source.held_out_tokens
    yield content
    index = _Index(token_type, [], msgspec.UNSET if source.keeps_old_split else True)
    yield msgspec.msgpack.encode(_BLANK_FILLED if is_blank else index)


class _HeldOut:
    """The sections that are not trained on, nor is any copy of them.

    Where there are too many, those with the lowest hashes stay, so all of the data has the same chance.
    """

    def __init__(
        self,
        token_type: TokenType,
        window: int,
        room: int,
        source: Source,
        validation: Iterable[bytes] | None,
    ) -> None:
        """There is `room` for so many tokens, without their padding."""
        self._width, self._source = np.dtype(token_type).itemsize, source
        windows = OLD_SECTION_WINDOWS if source.keeps_old_split else max(1, SECTION_TOKENS // window)
        self._section_bytes = windows * window * self._width
        self._room, self._tokens = HELD_OUT_TOKENS if source.keeps_old_split else room, 0
        self._count = partial(_count, token_type=token_type, window=window)
        self.sifted_bytes = 0
        self._chooses, self._copies = validation is None, Counter[int]()
        """For the hash of each such section, how often it has come again."""
        self._heap: list[tuple[int, int, bytes]] = []
        self._places, self._size = count(), 0
        if validation is not None:
            for section in self._sections(validation, source.validation or Source()):
                self._take(int.from_bytes(digest(section)), section)
            if self._size < window * self._width:
                raise UserError(
                    f"the validation data is under {window:,} tokens: add text, or lower `context`"
                )

    @property
    def content(self) -> bytes:
        return b"".join(section for _, _, section in sorted(self._heap, key=itemgetter(1)))

    def sift(self, passages: Iterable[bytes]) -> Iterator[bytes]:
        """The training sections. Without validation data, their hashes choose some to hold out."""
        for section in self._sections(passages, self._source):
            self.sifted_bytes += len(section)
            if (name := int.from_bytes(digest(section))) in self._copies:
                self._copies[name] += 1
                self._source.repeated_tokens += self._count(section)
            elif self._chooses and name % HELD_OUT_ONE_IN == 0:
                for other, displaced in self._take(name, section):
                    copies = self._copies.pop(other)
                    self._source.repeated_tokens -= copies * self._count(displaced)
                    yield from repeat(displaced, 1 + copies)
            else:
                yield section

    def _take(self, name: int, section: bytes) -> list[tuple[int, bytes]]:
        """Returns the sections that there is no room for, which may include this one."""
        self._copies[name], displaced = 0, []
        heapq.heappush(self._heap, (-name, next(self._places), section))
        self._size += len(section)
        self._tokens += self._count(section)
        while self._is_full_without(self._heap[0][2]):
            negative, _, highest = heapq.heappop(self._heap)
            self._size -= len(highest)
            self._tokens -= self._count(highest)
            displaced.append((-negative, highest))
        return displaced

    def _is_full_without(self, section: bytes) -> bool:
        if self._size - len(section) >= HELD_OUT_TOKENS * self._width:
            return True
        return self._tokens - self._count(section) >= self._room

    def _sections(self, passages: Iterable[bytes], source: Source) -> Iterator[bytes]:
        size = self._section_bytes
        for passage in passages:
            source.tokens += self._count(passage)
            yield from (passage[at : at + size] for at in range(0, len(passage), size))


def _batches(
    tokens: NDArray[np.integer], window: int, stride: int, rows: int, *, blank: bool = False
) -> Iterator[bytes]:
    """The last window ends with the last token. `blank` windows, or else the first, fill the last batch."""
    last = len(tokens) - window
    starts = np.minimum(np.arange(0, last + stride, stride), last)
    order = np.argsort(draw_integers("corpus order", 0, len(starts), 1 << 62), kind="stable")
    groups = np.resize(starts[order], (-(-len(starts) // rows), rows))
    batches = np.lib.stride_tricks.sliding_window_view(tokens, window)[groups]
    if blank:
        batches.reshape(-1, window)[len(starts) :] = PADDING
    return map(BatchData, batches)


def _spread_windows(tokens: NDArray[np.integer], window: int, rows: int) -> NDArray[np.integer]:
    """Up to `rows` windows, spread evenly over the tokens."""
    rows = min(rows, len(tokens) // window)
    starts = np.arange(rows) * (len(tokens) // rows)
    if tokens.dtype == CONVERSATIONS:
        starts -= starts % window
    return np.asarray(tokens[starts[:, None] + np.arange(window)])


class Corpus:
    def __init__(self, setup: Setup, window: int, first_shard: int = 0) -> None:
        """The corpus has the task's plain shards from `first_shard` on."""
        if len(setup.shards) < first_shard + 2:
            raise UserError("the run file lists too few shards for its task: get it again")
        self._setup, self._window, self._first_shard = setup, window, first_shard

    def batch(self, seed: bytes, rows: int) -> Windows:
        """So many windows of the batch that the seed names. If it has more, the seed also chooses which."""
        if self._index.lengths:
            return self._batch_from_plain_shard(seed, rows, self._index.lengths)
        tokens = np.frombuffer(self._setup.batch(seed), self._index.token_type)
        windows = tokens.reshape(-1, self._window)
        if self._index.fills_blank is True:
            windows = windows[(windows != PADDING).any(1)]
        first = draw_integers("corpus rows", seed, 1, len(windows))[0] if rows < len(windows) else 0
        return np.roll(windows, -first, 0)[:rows].astype(np.int64)

    def _batch_from_plain_shard(self, seed: bytes, rows: int, lengths: Sequence[int]) -> Windows:
        position = draw_integers("corpus shard", seed, 1, sum(lengths))[0]
        number = int(np.searchsorted(list(accumulate(lengths)), position, side="right"))
        tokens = np.frombuffer(self._setup.shard(self._first_shard + number), self._index.token_type)
        return self._cut(tokens, draw_integers("corpus windows", seed, rows, len(tokens) - self._window + 1))

    def held_out(self, rows: int) -> Windows:
        """Up to `rows` windows, spread evenly over text that no batch contains."""
        return _spread_windows(self._held_out, self._window, rows).astype(np.int64)

    def measured(self, rows: int) -> Windows:
        """Windows that predict each held-out token once. An old split keeps to its `rows` windows."""
        if self._index.measures_all is not True:
            return self.held_out(rows)
        tokens, stride = self._held_out.astype(np.int64), self._window - 1
        if self._index.token_type == CONVERSATIONS:
            return tokens.reshape(-1, self._window)
        tokens = np.pad(tokens, (0, (1 - len(tokens)) % stride), constant_values=PADDING)
        return self._cut(tokens, np.arange(0, len(tokens) - 1, stride))

    @cached_property
    def _index(self) -> _Index:
        return decode_shard(self._setup.shard(-1), _Index)

    @cached_property
    def _held_out(self) -> NDArray[np.integer]:
        return np.frombuffer(self._setup.shard(-2), self._index.token_type)

    def _cut(self, tokens: NDArray[np.integer], starts: NDArray[np.int64]) -> Windows:
        return np.asarray(tokens[starts[:, None] + np.arange(self._window)], np.int64)
