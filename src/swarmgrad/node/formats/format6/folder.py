"""A peer's folder of format 6, read without the rules of that format.

A peer stored the ledger's whole state at each checkpoint, and cached it every 32 blocks. The reader begins
with the last such state, and follows the blocks after it by their entries and seals alone.
"""

from collections.abc import Iterator
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import numpy as np

from swarmgrad.crypto.hashing import digest
from swarmgrad.crypto.keys import Verifier
from swarmgrad.errors import Invalid
from swarmgrad.node.formats import dealing
from swarmgrad.node.formats.damage import Damage
from swarmgrad.node.formats.folder import OldFolder
from swarmgrad.node.formats.format6 import seals
from swarmgrad.node.formats.format6.amendments import Edition, Pending, Version, versions
from swarmgrad.node.formats.format6.records import FORMAT, Run
from swarmgrad.node.formats.format6.state import State, first_state
from swarmgrad.node.formats.format6.training import CREDIT
from swarmgrad.node.formats.hand_on import HandOn, Roll
from swarmgrad.node.formats.models import Aggregate, Initializer, Models, Published
from swarmgrad.node.formats.records import decode, require
from swarmgrad.node.sectors import read_whole
from swarmgrad.node.storage.store import Store
from swarmgrad.numeric.codec import Codec

CACHED_STATE = "state-3"
LAST_REVISION = 2


class Folder(OldFolder):
    """A damaged block ends the ledger only if no stored state lies beyond it."""

    format = FORMAT

    def __init__(
        self,
        path: Path,
        initial: Initializer | None = None,
        verifier: Verifier | None = None,
    ) -> None:
        run_file = self._run_file = read_whole(path / "run.bin")
        self.path, self.run_id, self._run = path, digest(run_file), decode(run_file, Run)
        run: Run = self._run
        require(run.format == FORMAT, f"{path} has format {run.format}, and not {FORMAT}")
        start = run.source.step
        published = Published({start: run.calibration.initial_digest}, {start: run.checkpoint})
        with ExitStack() as opened:
            self.store = Store(path, readonly=True, every_page=False)
            opened.callback(self.store.close)
            self._sound = sorted(self.store.sound_heights())
            self.damaged = sorted(
                {*self.store.kept(), *range(self.store.first(), self.store.height() + 1)} - {*self._sound}
            )
            """The heights of the blocks that fail their checksums or are missing."""
            self._state = next(self._stored_states())
            self._step_voters = frozenset[int]()
            """The voters of the last step."""
            self.link = self._follow(published, verifier or Verifier())
            """That of the last block which could be followed."""
            self.blocks, self.steps, self.damage = self.link.height, self.link.step, None
            if self.blocks < self.store.height():
                saved = max([self.steps, *(self._link_at(height).step for height in self._sound[-1:])])
                self.damage = Damage(self.blocks + 1, saved)
            self.versions = versions(run_file, self._state.amendments.editions)
            opened.pop_all()
        self.fields = self.versions[0].fields
        self.models = Models(
            store=self.store,
            published=published,
            start=start,
            sizes=run.calibration,
            checkpoint_interval=run.rules.checkpoint_steps,
            optimizer_of=lambda step: self.version_of(step).run.optimizer,
            codec_for=lambda slices: Codec(run.calibration.floats, slices, run.precision.for_codec),
            initial=initial and partial(initial, self.fields["task"]),
        )

    def close(self) -> None:
        self.store.close()

    def check_ledger(self) -> None:
        require(not self.damaged, f"record {min(self.damaged, default=0)} of the ledger is damaged")
        require(self.store.has_all_kept(), "the ledger has lost an old block that it had kept")
        super().check_ledger()
        if (cached := self.store.get(CACHED_STATE)) and (
            height := decode(cached, State).height
        ) in self._sound:
            named = self._link_at(height).names(cached)
            require(named, "the stored snapshot is not the state that its block names")

    def version_of(self, step: int) -> Version:
        """The settings with which this step was taken, or was to be taken."""
        return next((each for each in reversed(self.versions) if each.after < step), self.versions[0])

    def pending(self) -> tuple[Pending, Version] | None:
        """The amendment that has yet to take effect, and the settings that it would give."""
        record = self._state.amendments
        if (pending := record.pending) is None:
            return None
        edition = Edition(pending.motion.number, self.steps, pending.motion.change)
        return pending, versions(self._run_file, [*record.editions, edition])[-1]

    def roll(self) -> Roll:
        return self._state.membership.roll(self._run, self.link.voters, self._step_voters)

    def hand_on(self, step: int) -> HandOn:
        """The place in the data is that of the last stored state up to this step.

        Only the rules could tell which batches later steps have drawn, so those are dealt again.
        """
        run, state, last = self._run, self._state, self.versions[-1]
        then, membership = self._state_for(step), state.membership
        data_since, place = min(last.data_since, step), then.training
        # The place means nothing if the data has changed since, and the new data begins at its start.
        same_data = self.versions[len(then.amendments.editions)].data_since == last.data_since
        has_place = same_data and last.run.task.dataset is not None
        place_step = place.step if same_data else data_since
        return HandOn(
            run_id=self.run_id,
            ancestors=((run.origin.run_id, run.origin.step), *run.origin.ancestors) if run.origin else (),
            step=step,
            roll=self.roll(),
            data_since=data_since,
            dealt=place.dealt if has_place else 0,
            unused=dealing.numbers_in(place.unused()) if has_place else [],
            place_step=place_step if last.run.task.dataset and place_step != step else None,
            credit=np.frombuffer(state.training.credit, CREDIT).tolist(),
            checked=np.frombuffer(state.training.checked, CREDIT).tolist(),
            names=membership.names,
            teams=membership.teams,
            marked=sorted(state.trials.marks.keys() - membership.banned),
        )

    def _follow(self, published: Published, verifier: Verifier) -> seals.Link:
        """Checks the blocks in order, and brings the state up to the last of them."""
        state, stored_at = self._state, self._state.height
        require(state.revision.number <= LAST_REVISION, "the run follows the rules of a later swarmgrad")
        whole = self._sound[:stored_at] == list(range(1, stored_at + 1))
        chain = seals.Chain(self._run, self.run_id, verifier, () if whole else state.membership.members)
        for height in self._sound:
            before = chain.link
            if height > stored_at and height != before.height + 1:
                break
            block = chain.take(height, self.store.records(height, 1)[0])
            work = block.work
            aggregate = Aggregate(work.radii, [each.outcome.digest for each in work.slices]) if work else None
            published.add(block.step, aggregate, block.state_hash, block.checkpoint)
            if work and height == before.height + 1:
                self._step_voters = before.voters
            if height > stored_at:
                state.follow(self._run, before, block, chain.link)
        lost = chain.link.height + 1 < self.store.first()
        require(not lost, "the ledger is pruned, and the state that it began with is lost")
        return chain.link

    def _link_at(self, height: int) -> seals.Link:
        return seals.unchecked(self.store.records(height, 1)[0])[1]

    def _state_for(self, step: int) -> State:
        """The last stored state up to this step. If pruning has left none, it is the first one after."""
        later = None
        for state in self._stored_states():
            if state.training.step <= step:
                return later if later and not state.height and self.store.first() > 1 else state
            later = state
        raise Invalid(f"the run began after step {step}")

    def _stored_states(self) -> Iterator[State]:
        """Those that the seals of sound blocks name, the last first. The run's first state ends them."""
        cached, cached_at = b"", 0
        with suppress(Invalid):
            if cached := self.store.get(CACHED_STATE) or b"":
                cached_at = decode(cached, State).height
        packs = (height for height, _ in self.store.packs("state"))
        for height in sorted({cached_at, *packs}.intersection(self._sound), reverse=True):
            blobs = filter(None, map(self.store.read, self.store.pack_digests("state", height)))
            for data in b"".join(blob.data for blob in blobs), cached:
                with suppress(Invalid):
                    if self._link_at(height).names(data):
                        yield decode(data, State)
                        break
        yield first_state(self._run)
