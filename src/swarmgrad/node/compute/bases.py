"""The signed states that a peer stores. A base is the block that first publishes a checkpoint."""

from collections.abc import Sequence
from contextlib import suppress

import msgspec

from swarmgrad.crypto.hashing import Blob, digest
from swarmgrad.errors import Invalid
from swarmgrad.node.storage.records import RECENT
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.core_jobs import CHUNK_BYTES
from swarmgrad.protocol.rules import proofs, snapshots
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.commits import Commit, decode_commit
from swarmgrad.protocol.types.records import encode, parse

KIND = "state"
"""Of the packs, whose numbers are heights."""
_STATE = msgspec.msgpack.Decoder(State)


def decode_state(data: bytes) -> State:
    return parse(_STATE, data)


def save(store: Store, state: State) -> None:
    """Call before its block is stored."""
    data = memoryview(canonical(state))
    starts = range(0, len(data), CHUNK_BYTES)
    store.write_pack(KIND, state.height, [Blob.of(data[start : start + CHUNK_BYTES]) for start in starts])


def heights(store: Store) -> list[int]:
    """Ascending. Those before the unbroken ledger are kept for returning members to hop by."""
    return [height for height, _ in store.packs(KIND)]


def pieces(store: Store, height: int) -> list[tuple[bytes, int]]:
    """The digest and size of each, in order."""
    return [(blob.digest, blob.size) for blob in _blobs(store, height)]


def _blobs(store: Store, height: int) -> list[Blob]:
    return list(filter(None, map(store.read, store.pack_digests(KIND, height))))


def unchecked(store: Store, height: int) -> bytes:
    return b"".join(blob.data for blob in _blobs(store, height))


def read(store: Store, height: int) -> bytes | None:
    return canonical(state) if (state := state_at(store, height)) else None


def state_at(store: Store, height: int) -> State | None:
    """None unless both it and the block that names it are whole."""
    with suppress(Invalid):
        for record in store.records(height, 1):
            data = unchecked(store, height)
            if decode_block(decode_commit(record).block).seal.state == digest(data):
                return decode_state(data)
    return None


def view_with(store: Store, view: View, state: State) -> View:
    """The view of the same run at a stored state. Raises `Invalid` unless its block is here and names it."""
    for record in store.records(state.height, 1):
        return snapshots.view_at(view, decode_commit(record).block, canonical(state))
    raise Invalid(f"this peer does not hold block {state.height}")


def oldest(store: Store) -> State | None:
    """The first state of the unbroken ledger."""
    first = store.first()
    return next(filter(None, (state_at(store, height) for height in heights(store) if height >= first)), None)


def latest(store: Store) -> State | None:
    return next(filter(None, (state_at(store, height) for height in reversed(heights(store)))), None)


def prepend(store: Store, commits: Sequence[Commit]) -> tuple[Commit, int] | None:
    """See `PrependCommits`. Kept blocks that are damaged, or of another ledger, end it."""

    def stored(first: int, count: int) -> list[Commit]:
        return [decode_commit(record) for record in store.records(first, count)]

    if commits and (start := decode_block(commits[0].block).height) < store.first() <= start + len(commits):
        store.begin_at(start, [encode(commit) for commit in commits])
    first = end = store.first()
    kept = [0, *store.kept()]
    while first - 1 == kept[-1] > max(0, end - RECENT):
        first = kept.pop()
    with suppress(Invalid):
        if len(joined := stored(first, end + 1 - first)) > end - first and proofs.are_linked(joined):
            if first < end:
                store.begin_at(first)
            return (joined[0], kept[-1]) if first > 1 else None
    return None


def begin_at(store: Store, commits: Sequence[Commit], state: State) -> None:
    """Go on from a base. `commits` lead to it from the first step of its checkpoint. Nothing is deleted."""
    save(store, state)
    store.begin_at(decode_block(commits[0].block).height, [encode(commit) for commit in commits])
