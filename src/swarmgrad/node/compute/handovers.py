"""The blocks that changed a small set of voters. They lead a returning member to those who sign now."""

from collections.abc import Sequence
from contextlib import suppress

import msgspec

from swarmgrad.errors import Invalid
from swarmgrad.node.compute import bases
from swarmgrad.node.storage.records import CACHE
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Commit
from swarmgrad.protocol.types.records import parse
from swarmgrad.protocol.types.sync_messages import MAX_COMMITS

MOST_BYTES = 1 << 18
_COMMITS, _RECORD = msgspec.msgpack.Decoder(tuple[Commit, ...]), f"{CACHE}handovers"


def read(store: Store) -> tuple[Commit, ...]:
    """Ascending."""
    with suppress(Invalid):
        return parse(_COMMITS, store.get(_RECORD) or b"")
    return ()


def add(store: Store, commits: Sequence[Commit]) -> None:
    """Whoever believes one believes a later one with all its signers. So it stays only to lead to a base."""
    if not commits:
        return
    heights, first = bases.heights(store), store.first()
    offered = [height for height in heights if height < first] + heights[-2:]
    by_height = {decode_block(commit.block).height: commit for commit in (*commits, *read(store))}
    kept: dict[int, set[int]] = {}
    for height in sorted(by_height, reverse=True):
        signers = set[int](bitmap.unpack(by_height[height].certificate.signers))
        heirs = (later for later, others in kept.items() if signers <= others)
        if len(kept) < MAX_COMMITS and all(any(height <= base < heir for base in offered) for heir in heirs):
            kept[height] = signers
    found = [by_height[height] for height in sorted(kept)]
    while len(data := msgspec.msgpack.encode(found)) > MOST_BYTES:
        found.remove(max(found, key=lambda commit: len(commit.block)))
    store.put(_RECORD, data)
