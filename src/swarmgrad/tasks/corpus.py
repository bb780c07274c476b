"""A stream of tokens stored as shards: the training shards, then the held-out one, then an index."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cached_property, lru_cache
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from swarmgrad.errors import UserError
from swarmgrad.tasks.draws import draw_integers
from swarmgrad.tasks.shards import MAX_SHARD_BYTES, decode_shard, even_pieces

HELD_OUT_ONE_IN = 10
HELD_OUT_TOKENS_PER_SHARD = 1 << 16
HELD_OUT_FROM_SHARDS = 8
CACHED_SHARDS = 4

TokenType = Literal["u1", "<u2", "<u4"]
Windows = NDArray[np.int64]
"""Rows of consecutive tokens."""


class _Index(msgspec.Struct, frozen=True):
    format: Literal[1]
    token_type: TokenType
    lengths: Annotated[list[Annotated[int, msgspec.Meta(ge=1)]], msgspec.Meta(min_length=1)]


def check_length(tokens: int, window: int) -> None:
    """Refuse data whose held-out share would not fill one window."""
    if tokens < (needed := HELD_OUT_ONE_IN * window):
        raise UserError(
            f"the data is too short, at {tokens:,} tokens of the {needed:,} needed: "
            "add text, or lower the task's `context`"
        )


def cut_corpus(stream: Iterable[bytes], token_type: TokenType, window: int) -> Iterator[bytes]:
    """Cut encoded tokens into the shards that `Corpus` reads, holding one or two in memory at a time."""
    lengths: list[int] = []
    held_out: list[bytes] = []
    for piece in even_pieces(stream, MAX_SHARD_BYTES):
        tokens = np.frombuffer(piece, token_type)
        if not lengths:
            check_length(len(tokens), window)
        elif len(tokens) < HELD_OUT_ONE_IN * window:
            break  # A scrap after a full shard, too short to draw windows from.
        if len(held_out) < HELD_OUT_FROM_SHARDS:
            split = len(tokens) - min(len(tokens) // HELD_OUT_ONE_IN, HELD_OUT_TOKENS_PER_SHARD)
            held_out.append(tokens[split:].tobytes())
            tokens = tokens[:split]
        lengths.append(len(tokens))
        yield tokens.tobytes()
    if not lengths:
        check_length(0, window)
    yield b"".join(held_out)
    yield msgspec.msgpack.encode(_Index(1, token_type, lengths))


class Corpus:
    """Seeded windows of tokens. A shard is fetched only when a batch falls in it."""

    def __init__(self, shards: Sequence[bytes], fetch: Callable[[bytes], Path], window: int) -> None:
        if len(shards) < 3:
            raise UserError("the run file lists too few shards for its task: get it again")
        self._shards = shards
        self._fetch = fetch
        self._window = window
        self._tokens = lru_cache(CACHED_SHARDS)(self._read)

    def batch(self, seed: bytes, rows: int) -> Windows:
        """Windows from one shard, which is drawn in proportion to its length."""
        ends = np.cumsum(self._index.lengths)
        position = draw_integers("corpus shard", seed, 1, int(ends[-1]))[0]
        tokens = self._tokens(int(np.searchsorted(ends, position, side="right")))
        return self._cut(tokens, draw_integers("corpus windows", seed, rows, len(tokens) - self._window + 1))

    def held_out(self, rows: int) -> Windows:
        """Up to `rows` windows, spread evenly over text that no batch contains."""
        tokens = self._tokens(-2)
        rows = min(rows, len(tokens) // self._window)
        return self._cut(tokens, np.arange(rows) * (len(tokens) // rows))

    @cached_property
    def _index(self) -> _Index:
        return decode_shard(self._fetch(self._shards[-1]).read_bytes(), _Index)

    def _read(self, number: int) -> NDArray[np.unsignedinteger]:
        return np.fromfile(self._fetch(self._shards[number]), self._index.token_type)

    def _cut(self, tokens: NDArray[np.unsignedinteger], starts: NDArray[np.int64]) -> Windows:
        return np.asarray(tokens[starts[:, None] + np.arange(self._window)], np.int64)
