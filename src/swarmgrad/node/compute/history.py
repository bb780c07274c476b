"""Reading a stored ledger: a peer's place after a restart, and the model at any step that it still holds."""

from bisect import bisect_left
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cached_property
from itertools import chain, islice, zip_longest

import msgspec
import numpy as np

from swarmgrad.crypto.hashing import Blob, Buffer, digest
from swarmgrad.crypto.keys import Verifier
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute import bases
from swarmgrad.node.compute.checkpoints import Checkpoint, first_radii
from swarmgrad.node.compute.updates import codec_of, tensors_of
from swarmgrad.node.storage.records import CACHE, RECENT
from swarmgrad.node.storage.store import Store
from swarmgrad.numeric.bounded import BoundedModel
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.tensors import Tensors
from swarmgrad.protocol.core_jobs import ANY_HEIGHT, WalRecord
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.sync import stripes
from swarmgrad.protocol.sync.gaps import Gaps
from swarmgrad.protocol.sync.memory import Memory
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block, StepRecord, decode_block
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.commits import Commit, Phase, decode_commit
from swarmgrad.protocol.types.records import encode, parse, require
from swarmgrad.protocol.types.run import Run
from swarmgrad.protocol.types.signing import Domain
from swarmgrad.tasks.base import Vector

SNAPSHOT = f"{CACHE}state-7"
"""A cache of the ledger's state. A new layout of `State` takes a new name, and the ledger is replayed."""
WAL_RECORD = "promises"
PAGE = 256
LATER_CONTACTS = 8

_WAL_RECORD = msgspec.msgpack.Decoder(WalRecord)


class Pruned(Invalid):
    """The block has been deleted on purpose, or is from before its peer joined."""


class History:
    def __init__(
        self,
        store: Store,
        run: Run,
        regenerate: Callable[[], Vector | None],
        amended: Callable[[int], Run] | None = None,
    ) -> None:
        """`regenerate` gives the initial parameters, if this machine can compute them.

        `amended` gives the run with the settings of a step. Without it, `run` must have every amendment.
        """
        self._store, self._run, self._regenerate = store, run, regenerate
        self.run_at = amended or run.at
        self.mapper = store.mapper

    @cached_property
    def _tensors(self) -> Tensors:
        return tensors_of(self._run)

    def block(self, height: int) -> Block:
        for block in self.blocks(height, 1):
            return block
        raise Pruned(f"this peer does not hold block {height}")

    def height_of(self, step: int) -> int:
        if (height := self.find(step)) is None:
            raise Pruned(f"this peer does not hold the block of step {step}")
        return height

    def find(self, step: int) -> int | None:
        """The height of the block that committed `step`, or one past the last. None if that is pruned."""
        first, end, reach = self._store.first(), self._store.height() + 1, 1
        if step <= self._run.start:
            return 1
        # From the tip, so that finding a recent step reads no old block, which a start has not checked.
        while end - reach >= first and self._step_at(end - reach) >= step:
            reach *= 2
        heights: Sequence[int] = range(max(first, end - reach), end)
        if heights and first > 1 and end - reach < first and self._step_at(first) >= step:
            heights = [*self._store.kept(), first]

        def held_from(place: int) -> Block | None:
            return next((block for height in heights[place:] for block in self.blocks(height, 1)), None)

        def is_reached(place: int) -> bool:
            return (block := held_from(place)) is not None and block.step >= step

        if (found := held_from(bisect_left(range(len(heights)), True, key=is_reached))) is None:
            return end
        return found.height if found.work and found.step == step else None

    def first_block_for(self, checkpoint: int) -> int | None:
        """The height from which blocks are needed to load the checkpoint of this step."""
        return self.find(stripes.first_step(self._run, checkpoint))

    def _step_at(self, height: int) -> int:
        """A block that is pruned during a search counts as older than any."""
        return next((block.step for block in self.blocks(height, 1)), -1)

    def publisher(self, step: int) -> Block | None:
        """The first block with the hash of the parameters after `step`, which beats may put off."""
        later = self.blocks(height + 1, page=1) if (height := self.find(step)) else ()
        return next((block for block in later if block.state_hash), None)

    def works(self, first: int, page: int = PAGE) -> Iterator[StepRecord]:
        """That of this step and of each later one, as far as their blocks are held."""
        blocks = self.blocks(height, page) if (height := self.find(first)) else ()
        return (block.work for block in blocks if block.work)

    def blocks(self, start: int, page: int = PAGE) -> Iterator[Block]:
        """Nobody mends a block from before the unbroken ledger, so a damaged one counts as pruned."""
        try:
            for commit in commits(self._store, start, page):
                yield decode_block(commit.block)
                start += 1
        except Invalid:
            if page > 1:  # The page may begin with sound ones.
                yield from self.blocks(start, 1)
            elif start >= self._store.first():
                raise

    def stored_start(self) -> Checkpoint:
        return Checkpoint(self._store, self._run, self._run.start, self._run.checkpoint)

    def initial(self) -> BoundedModel | list[bytes]:
        stored = self.stored_start()
        if model := stored.load(self.replay):
            return model
        if not self._run.start and (given := self._regenerate()) is not None:
            parameters = self.mapper.zeros(len(given), np.float32)
            parameters[:] = given
            del given
            run, zeros = self._run, self.mapper.zeros
            return BoundedModel(
                run.optimizer, run.calibration.trainable, parameters, first_radii(run), 0, zeros
            )
        return stored.missing()

    def published(self, step: int) -> Checkpoint | None:
        manifest: bytes | None = self._run.checkpoint
        if step > self._run.start:
            block = self.publisher(step)
            manifest = block.checkpoint if block else None
        return Checkpoint(self._store, self._run, step, manifest) if manifest else None

    def checkpoint(self, step: int) -> BoundedModel | None:
        """The model from my checkpoint of this step, if that is whole and is the one that was published."""
        if step == self._run.start:
            return model if isinstance(model := self.initial(), BoundedModel) else None
        return stored.load(self.replay) if (stored := self.published(step)) else None

    def holds(self, first: int, last: int) -> bool:
        """Whether the store lists the aggregates of these steps."""
        works = islice(self.works(first), count := max(0, last + 1 - first))
        return sum(all(map(self._store.has, work.roots)) for work in works) == count

    def replay(self, model: BoundedModel) -> bool:
        """Apply the next step from the store, which must have its block."""
        work = next(self.works(model.step + 1, 1), None)
        return work is not None and self.advance(model, work) is not None

    def checkpoint_steps(self) -> list[int]:
        return sorted({self._run.start, *(step for step, _ in self._store.packs("checkpoint"))})

    def slices_of(self, work: StepRecord, held: Sequence[Blob | None] = ()) -> list[Buffer] | None:
        """None if one is neither `held` nor on disk."""
        found = [blob or self._store.read(root) for root, blob in zip_longest(work.roots, held)]
        return [blob.data for blob in found if blob] if all(found) else None

    def advance(self, model: BoundedModel, work: StepRecord) -> bytes | None:
        """Apply a step and return the new state hash, or None if a slice is not on disk."""
        slices = self.slices_of(work)
        return None if slices is None else model.take_step(self.tune(model, work), slices)

    def tune(self, model: BoundedModel, work: StepRecord) -> Codec:
        """Give a model the rates of this step, and return the step's codec."""
        model.spec, model.lag = self.run_at(work.number).optimizer, work.number - 1 - work.position
        model.size, model.tensors = work.size, Tensors() if work.is_of_revision_1 else self._tensors
        return codec_of(self._run, len(work.roots))

    def radii_from(self, step: int) -> Iterator[tuple[StepRecord, list[Buffer], tuple[float, ...]]]:
        """This step and each later one that is stored, with its slices and the radius of each slice.

        It needs no parameters, since the radii follow from a checkpoint's manifest and the slices.
        """
        for start in reversed(self.checkpoint_steps()):
            first = stripes.first_step(self._run, start)
            if first < step and (stored := self.published(start)) and (radii := stored.radii):
                for work in self.works(first + 1):
                    if (slices := self.slices_of(work)) is None:
                        return
                    codec = codec_of(self._run, len(slices))
                    if work.number >= step:
                        yield work, slices, radii.published(codec, self.run_at(work.number).optimizer)
                    radii = radii.after(codec, slices)
                return

    def model_at(self, step: int, *, exactly: bool = True) -> BoundedModel | None:
        """Replay from the nearest checkpoint. Unless `exactly`, stop early where the stored steps end."""
        for start in reversed([start for start in self.checkpoint_steps() if start <= step]):
            if model := self.checkpoint(start):
                for work in self.works(start + 1):
                    if model.step == step or not self.advance(model, work):
                        break
                return model if model.step == step or not exactly else None
        return None

    def models_from(self, step: int) -> Iterator[BoundedModel]:
        """One model, at this step and then at each later one, as far as the stored steps reach."""
        if model := self.model_at(step):
            yield model
            for work in self.works(step + 1, 1):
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
    if not (data := store.get(SNAPSHOT)) or (state := bases.decode_state(data)).height > store.height():
        return None
    for block in sound_blocks(store, state.height, state.height):
        require(block.seal == ledger.seal_of(state), "a snapshot that its block does not name")
    return state


def _stored_states(store: Store) -> Iterator[State]:
    """Those of the unbroken ledger: the cached one, and then each base's from the last on."""
    first, cached = store.first(), None
    with suppress(Invalid):
        cached = _snapshot(store)
    based = (bases.state_at(store, height) for height in reversed(bases.heights(store)) if height >= first)
    return (state for state in chain([cached], based) if state and state.height >= first)


def latest_view(store: Store, first: View) -> View:
    """The view after the last stored block. Blocks since the last snapshot are checked again."""
    view = first
    if state := next(_stored_states(store), None):
        view = bases.view_with(store, first, state)
    for commit in commits(store, view.height):
        view = ledger.accept(view, commit, trust_voters=True)
    require(view.height >= store.first(), "the ledger is pruned, and the state that it began with is lost")
    return view


def later_addresses(store: Store) -> dict[bytes, str]:
    """A few members' addresses by key, from the cached state, which may lie beyond a damaged block."""
    with suppress(Invalid):
        roll = bases.decode_state(store.get(SNAPSHOT) or b"").roll
        profiles = roll.profiles
        dialable = [
            peer for peer, profile in enumerate(profiles) if profile.address and peer not in roll.banned
        ]
        dialable.sort(key=lambda peer: (profiles[peer].attendance != "here", -roll.heard[peer]))
        return {roll.members[peer].key: profiles[peer].address for peer in dialable[:LATER_CONTACTS]}
    return {}


def is_of_another_run(store: Store, run_id: bytes, verifier: Verifier) -> bool:
    """The first block names the run's id, and every vote covers it."""
    for block in sound_blocks(store, 1, 1):
        return block.parent != run_id
    with suppress(Invalid):
        for state in islice(_stored_states(store), 1):
            for commit in islice(commits(store, state.height, 1), 1):
                proof = commit.certificate
                keys = [state.roll.members[peer].bls_key for peer in bitmap.unpack(proof.signers)]
                vote = Domain(run_id).vote(state.height, proof.round, Phase.PRECOMMIT, digest(commit.block))
                return not verifier.bls_verify(keys, vote, proof.signature)
    return False


def remember(store: Store, run: Run, run_id: bytes, verifier: Verifier) -> Memory:
    """What a starting peer knows. Its view stops before a damaged block, which it fetches again."""
    if store.created:
        mark_lost(store)
    store.gaps = ()
    gaps = _find_damage(store, run) if store.suspect else Gaps()
    first = ledger.genesis(run, run_id, verifier)
    try:
        try:
            view, tail = _view_and_tail(store, first)
        except Invalid:
            gaps = _find_damage(store, run)
            view, tail = _view_and_tail(store, first)
    except Invalid as error:
        # Its checksums hold, so the rules have changed. Cutting it back would erase every copy at an upgrade.
        raise UserError(
            f"the stored ledger is whole, but this swarmgrad rejects it ({error}): install the run's version"
        ) from error
    try:
        record = parse(_WAL_RECORD, data) if (data := store.get(WAL_RECORD)) else None
    except Invalid:
        record = mark_lost(store)
    height = max(view.height, gaps.end + 1)
    if record and record.height > height:
        record = mark_lost(store)
    return Memory(
        view, tail, record, record is not None and record.doubt >= height, gaps, pruned=store.first() > 1
    )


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


def mark_lost(store: Store) -> WalRecord:
    """The mark outlives a second crash, which would otherwise hide the loss of the first."""
    record = WalRecord(height=0, doubt=ANY_HEIGHT)
    store.put(WAL_RECORD, encode(record))
    return record


def _pass_old_damage(store: Store, run: Run, sound: set[int]) -> int:
    """Others may have pruned a damaged block, so the ledger begins after it if it can. Returns where."""
    store.begin_at(1)
    for state in _stored_states(store):
        first = next(height for height in range(state.height, -1, -1) if height not in sound) + 1
        needed = stripes.first_step(run, state.training.checkpoint[0])
        if any(block.hashed_step < needed for block in sound_blocks(store, first, min(first, state.height))):
            store.put(SNAPSHOT, canonical(state))
            store.prune(first, sound)
            return first
    return 1


def _lacks_first_base(store: Store, run: Run) -> bool:
    """That shows a pruned ledger even if the record of its start is lost."""
    with suppress(Invalid):
        oldest = bases.decode_state(bases.unchecked(store, min(bases.heights(store), default=0)))
        return oldest.training.checkpoint[0] > run.start + run.rules.checkpoint_steps
    return False


def _find_damage(store: Store, run: Run) -> Gaps:
    """No sound block is deleted, since nobody else may have it."""
    store.gaps, sound = (), store.sound_heights()
    end = max(sound, default=0)
    if store.height() > end:
        # No later block tells what the last one was.
        mark_lost(store)
        store.truncate(end + 1)

    first = store.first()
    whole = sound.issuperset(range(first, end)) and any(_stored_states(store))
    if not whole and (first > 1 or end - len(sound) > RECENT or _lacks_first_base(store, run)):
        first = _pass_old_damage(store, run, sound)
    if not sound.issuperset(store.kept()):
        store.prune(first, sound)

    def parent_of(height: int) -> bytes | None:
        return decode_block(next(commits(store, height, 1)).block).parent if height in sound else None

    blocks = {height: parent_of(height + 1) for height in range(first, end) if height not in sound}
    store.gaps = tuple(blocks)
    return Gaps(end, blocks) if blocks else Gaps()
