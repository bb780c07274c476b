"""A peer's folder of format 4 or 5."""

from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

from swarmgrad.crypto.hashing import digest
from swarmgrad.crypto.keys import Verifier
from swarmgrad.node.formats import dealing
from swarmgrad.node.formats.damage import stop_at_damage
from swarmgrad.node.formats.folder import OldFolder
from swarmgrad.node.formats.format4 import hands, ledger
from swarmgrad.node.formats.format4.records import Block, Origin, Run
from swarmgrad.node.formats.format4.state import State
from swarmgrad.node.formats.hand_on import HandOn, Roll, latest_first
from swarmgrad.node.formats.models import Aggregate, Initializer, Models, Published
from swarmgrad.node.formats.records import Commit, decode
from swarmgrad.node.formats.tally import Tally
from swarmgrad.node.sectors import read_whole
from swarmgrad.node.storage.store import Store
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.pieces import Shape

PAGE = 256


class Folder(OldFolder):
    def __init__(self, path: Path, initial: Initializer | None = None) -> None:
        run_file = read_whole(path / "run.bin")
        run: Run = decode(run_file, Run)
        self.path, self.run_id, self.format = path, digest(run_file), run.format
        self.fields = decode(run_file, dict[str, Any])
        if not run.exact:
            self.fields["task"]["arithmetic"] = "plain"
        self.state = self.at_last_step = self._first = ledger.genesis(run, self.run_id)
        self.tally = Tally()
        published = Published({run.start: run.calibration.initial_digest}, {run.start: run.checkpoint})
        with ExitStack() as opened:
            self.store = Store(path, readonly=True)
            opened.callback(self.store.close)
            self.damage = stop_at_damage(self.store, Block)
            self._follow(published)
            opened.pop_all()
        self.steps, self.blocks = self.state.step, self.state.height
        self.models = Models(
            store=self.store,
            published=published,
            start=run.start,
            sizes=run.calibration,
            checkpoint_interval=run.rules.checkpoint_steps,
            optimizer_of=lambda _: run.optimizer,
            codec_for=lambda slices: Codec(
                run.calibration.floats, slices, run.precision.for_codec, cut=Shape.by_column
            ),
            initial=initial and partial(initial, self.fields["task"]),
        )

    def close(self) -> None:
        self.store.close()

    def roll(self) -> Roll:
        state = self.state
        on_roll = set(range(len(state.members))) - state.off_roll
        # Those who stop one by one within a step each see other absentees, but all saw the same last step.
        last = self.at_last_step
        seated = on_roll & last.voters
        # Leavers without whom that step had no quorum were there for it, and stopped with the others.
        spared = last.away if 3 * len(seated - last.away) > 2 * len(seated) else set()
        present = (seated - spared) or (on_roll - state.away)
        return Roll(
            members=state.members,
            banned=sorted(state.banned),
            absent=latest_first(on_roll - present, last.away_since, last.voters),
            former=sorted(state.off_roll - state.banned),
            waiting=sorted(state.waiting - state.banned),
            admitted=(state.run.origin or Origin()).admitted + len(state.invitations),
            invited=state.unused_invitations,
            counted=state.roll_size + min(state.counted_invitations, state.unused_invitations),
        )

    def hand_on(self, step: int) -> HandOn:
        state, then, origin = self.state, self._state_after(step), self.state.run.origin
        trained, checked = self.tally.credit(len(state.members), state.run.task.local_steps)
        return HandOn(
            run_id=self.run_id,
            ancestors=((origin.run_id, origin.step), *origin.ancestors) if origin else (),
            step=step,
            roll=self.roll(),
            data_since=origin.data_since if origin else 0,
            dealt=then.dealt,
            unused=dealing.numbers_in([then.returned, hands.kept(then), *then.hands.values()]),
            credit=trained,
            checked=checked,
        )

    def _blocks(self) -> Iterator[tuple[Block, State]]:
        """Each block once its certificates hold, with the state after it."""
        state, verifier = self._first, Verifier()
        while records := self.store.records(state.height + 1, PAGE):
            for record in records:
                block, state = ledger.accept(state, decode(record, Commit), self.run_id, verifier)
                yield block, state

    def _follow(self, published: Published) -> None:
        for block, state in self._blocks():
            if work := block.work:
                slices = [result.contributors for result in work.slices]
                self.tally.add(slices, self.state.efforts, (note.signer for note in work.audits))
                self.at_last_step = state
            aggregate = Aggregate(work.radii, work.digests) if work else None
            published.add(block.step, aggregate, block.state_hash, block.checkpoint)
            self.state = state

    def _state_after(self, step: int) -> State:
        """That of the block which committed it."""
        if step >= self.state.step:
            return self.at_last_step
        if step <= self._first.step:
            return self._first
        return next(state for _, state in self._blocks() if state.step == step)
