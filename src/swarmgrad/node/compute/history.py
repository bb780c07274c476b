"""Reading a stored ledger: a peer's place after a restart, and the model at any step that it still holds."""

from bisect import bisect_left
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from itertools import takewhile, zip_longest

import msgspec
import numpy as np

from swarmgrad.crypto.hashing import Blob
from swarmgrad.crypto.keys import Verifier
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute.checkpoints import Checkpoint
from swarmgrad.node.storage.records import CACHE
from swarmgrad.node.storage.store import Store
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.jobs import ANY_HEIGHT, WalRecord
from swarmgrad.protocol.peer import RecoveredState
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state.seals import seal_of
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.sync import stripes
from swarmgrad.protocol.sync.gaps import Gaps
from swarmgrad.protocol.types.blocks import (
    Block,
    Commit,
    Work,
    decode_block,
    decode_commit,
    encode,
    parse,
    require,
)
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.run import Run
from swarmgrad.tasks.base import Vector

SNAPSHOT = f"{CACHE}3"
"""A cache of the ledger's state. A new layout of `State` takes a new name, and the ledger is replayed."""
WAL_RECORD = "promises"
PAGE = 256
LATER_CONTACTS = 8

_STATE = msgspec.msgpack.Decoder(State)
_WAL_RECORD = msgspec.msgpack.Decoder(WalRecord)


class History:
    def __init__(self, store: Store, run: Run, regenerate: Callable[[], Vector | None]) -> None:
        """`regenerate` gives the initial parameters, if this machine can compute them."""
        self._store, self._run, self._regenerate = store, run, regenerate
        self.mapper = store.mapper

    def block(self, height: int) -> Block:
        return decode_block(next(commits(self._store, height, 1)).block)

    def height_of(self, step: int) -> int:
        """The height of the block that committed `step`, or one past the last."""
        end, reach = self._store.height() + 1, 1
        # From the tip, so that finding a recent step reads no old block, which a start has not checked.
        while reach < end and self.block(end - reach).step >= step:
            reach *= 2
        start = max(1, end - reach)
        return start + bisect_left(range(start, end), step, key=lambda height: self.block(height).step)

    def publisher(self, step: int) -> Block | None:
        """The first block with the hash of the parameters after `step`, which a handover may put off."""
        return next((b for b in self.blocks(self.height_of(step) + 1, page=1) if b.state_hash), None)

    def blocks(self, start: int, page: int = PAGE) -> Iterator[Block]:
        return (decode_block(commit.block) for commit in commits(self._store, start, page))

    def initial(self) -> Model | list[bytes]:
        unstored = not self._run.start and not self._store.has(self._run.checkpoint)
        if unstored and (given := self._regenerate()) is not None:
            parameters = self.mapper.zeros(len(given), np.float32)
            parameters[:] = given
            del given
            return Model(
                self._run.optimizer, self._run.calibration.trainable, parameters, 0, self.mapper.zeros
            )
        stored = Checkpoint(self._store, self._run, self._run.start, self._run.checkpoint)
        return stored.load(self.replay) or stored.missing()

    def published(self, step: int) -> Checkpoint | None:
        manifest: bytes | None = self._run.checkpoint
        if step > self._run.start:
            block = self.publisher(step)
            manifest = block.checkpoint if block else None
        return Checkpoint(self._store, self._run, step, manifest) if manifest else None

    def checkpoint(self, step: int) -> Model | None:
        """The model from my checkpoint of this step, if that is whole and is the one that was published."""
        if step == self._run.start:
            return model if isinstance(model := self.initial(), Model) else None
        return stored.load(self.replay) if (stored := self.published(step)) else None

    def holds(self, first: int, last: int) -> bool:
        """Whether the store lists the aggregates of these steps."""
        blocks = takewhile(lambda block: block.step <= last, self.blocks(self.height_of(first)))
        return all(self._store.has(name) for block in blocks if block.work for name in block.work.digests)

    def replay(self, model: Model) -> bool:
        """Apply the next step from the store, which must have its block."""
        work = self.block(self.height_of(model.step + 1)).work
        return work is not None and self.advance(model, work) is not None

    def checkpoint_steps(self) -> list[int]:
        return sorted({self._run.start, *(step for step, _ in self._store.packs("checkpoint"))})

    def advance(self, model: Model, work: Work, held: Sequence[Blob | None] = ()) -> bytes | None:
        """Apply a step and return the new state hash, or None if a slice is neither `held` nor on disk."""
        found = [blob or self._store.read(digest) for digest, blob in zip_longest(work.digests, held)]
        slices = [blob.data for blob in found if blob]
        if len(slices) < len(work.slices):
            return None
        return model.apply(Codec(len(model.parameters), len(slices), self._run.precision), slices, work.radii)

    def model_at(self, step: int, *, exactly: bool = True) -> Model | None:
        """Replay from the nearest checkpoint. Unless `exactly`, stop early where the stored steps end."""
        for start in reversed([start for start in self.checkpoint_steps() if start <= step]):
            if model := self.checkpoint(start):
                for block in self.blocks(self.height_of(start + 1)):
                    if model.step == step or (block.work and not self.advance(model, block.work)):
                        break
                return model if model.step == step or not exactly else None
        return None

    def models_from(self, step: int) -> Iterator[Model]:
        """One model, at this step and then at each later one, as far as the stored steps reach."""
        if model := self.model_at(step):
            yield model
            for work in filter(None, (block.work for block in self.blocks(self.height_of(step + 1), 1))):
                if not self.advance(model, work):
                    return
                yield model


def commits(store: Store, start: int = 1, page: int = PAGE) -> Iterator[Commit]:
    while records := store.records(start, page):
        yield from map(decode_commit, records)
        start += len(records)


def sound_blocks(store: Store, first: int, last: int) -> Iterator[Block]:
    """Those of these heights that are stored and not damaged."""
    for height in range(first, last + 1):
        with suppress(Invalid):
            yield from (decode_block(decode_commit(record).block) for record in store.records(height, 1))


def _snapshot(store: Store) -> State | None:
    """The cached state, unless it is ahead of the blocks. A bit may have flipped before it was written."""
    if not (data := store.get(SNAPSHOT)) or (state := parse(_STATE, data)).height > store.height():
        return None
    for block in sound_blocks(store, state.height, state.height):
        require(block.seal == seal_of(state), "a snapshot that its block does not name")
    return state


def latest_view(store: Store, first: View) -> View:
    """The view after the last stored block. Blocks since the last snapshot are checked again."""
    view = first
    with suppress(Invalid):
        if state := _snapshot(store):
            view = View(first.run, first.domain, first.verifier, state)
    for commit in commits(store, view.height):
        view = ledger.accept(view, commit, vouched=True)[1]
    return view


def later_addresses(store: Store) -> dict[bytes, str]:
    """A few members' addresses by key, from the cached state, which may lie beyond a damaged block."""
    with suppress(Invalid):
        state = parse(_STATE, store.get(SNAPSHOT) or b"")
        dialable = [
            p
            for p, member in enumerate(state.membership.members)
            if member.address and p not in state.membership.banned
        ]
        dialable.sort(key=lambda peer: (peer in state.membership.away, -state.membership.seen[peer]))
        return {
            state.membership.members[peer].key: state.membership.members[peer].address
            for peer in dialable[:LATER_CONTACTS]
        }
    return {}


def remember(store: Store, run: Run, run_id: bytes, verifier: Verifier) -> RecoveredState:
    """What a starting peer knows. Its view stops before a damaged block, which it fetches again."""
    if store.created:
        _mark_lost(store)
    store.gaps = ()
    gaps = _find_damage(store) if store.suspect else Gaps()
    first = ledger.genesis(run, run_id, verifier)
    try:
        try:
            view, tail = _view_and_tail(store, first)
        except Invalid:
            gaps = _find_damage(store)
            view, tail = _view_and_tail(store, first)
    except Invalid as error:
        # Its checksums hold, so the rules have changed. Cutting it back would erase every copy at an upgrade.
        raise UserError(
            f"the stored ledger is whole, but this swarmgrad rejects it ({error}): install the run's version"
        ) from error
    try:
        record = parse(_WAL_RECORD, data) if (data := store.get(WAL_RECORD)) else None
    except Invalid:
        record = _mark_lost(store)
    height = max(view.height, gaps.end + 1)
    if record and record.height > height:
        record = _mark_lost(store)
    return RecoveredState(view, tail, record, record is not None and record.doubt >= height, gaps)


def _view_and_tail(store: Store, first: View) -> tuple[View, list[Commit]]:
    view, run = latest_view(store, first), first.run
    start = History(store, run, lambda: None).height_of(
        stripes.first_step(run, view.state.training.checkpoint[0])
    )
    tail = list(commits(store, start))
    try:
        _snapshot(store)
    except Invalid:
        store.put(SNAPSHOT, canonical(view.state))
    return view, tail


def _mark_lost(store: Store) -> WalRecord:
    """The mark outlives a second crash, which would otherwise hide the loss of the first."""
    record = WalRecord(height=0, doubt=ANY_HEIGHT)
    store.put(WAL_RECORD, encode(record))
    return record


def _find_damage(store: Store) -> Gaps:
    """No sound block is deleted, since nobody else may have it."""
    store.gaps, sound = (), store.sound_heights()
    end = max(sound, default=0)
    if store.height() > end:
        # No later block tells what the last one was.
        _mark_lost(store)
        store.truncate(end + 1)

    def parent_of(height: int) -> bytes | None:
        return decode_block(next(commits(store, height, 1)).block).parent if height in sound else None

    blocks = {height: parent_of(height + 1) for height in range(1, end) if height not in sound}
    store.gaps = tuple(blocks)
    return Gaps(end, blocks) if blocks else Gaps()
