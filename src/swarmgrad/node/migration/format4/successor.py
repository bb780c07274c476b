"""The run that continues a run of format 4 or 5 under today's rules.

It keeps all that the founder chose and measured, apart from what depends on the parameters or on today's
arithmetic. So peers that stopped at the same step found the same one without talking to each other.
"""

import dataclasses
from collections.abc import Iterator, Sequence
from math import fsum, inf, sqrt
from pathlib import Path

from msgspec.structs import astuple, replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import UserError
from swarmgrad.node.compute import checkpoints
from swarmgrad.node.compute.upkeep import first_needed
from swarmgrad.node.formats.hand_on import HandOn, Heir, Roll
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.salvage import course_of, model_to_found_on
from swarmgrad.node.migration.format4 import hands
from swarmgrad.node.migration.format4.folder import Folder
from swarmgrad.node.migration.format4.streams import same_everywhere
from swarmgrad.node.migration.old_runs import (
    FOLLOW,
    REVISION,
    OldRun,
    check_reached,
    measure_first_loss,
    rules_after,
    saved_step,
)
from swarmgrad.node.migration.single_steps import single_steps
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.node.succession.changes import changed_settings
from swarmgrad.node.succession.origin import founders_of, origin_from
from swarmgrad.node.succession.source import prune_to
from swarmgrad.numeric.braking import with_brakes
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.rates import with_spans
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.rules.state import batches, roll
from swarmgrad.protocol.types.run import FORMAT, Calibration, Run
from swarmgrad.tasks.founding.calibrate import calibrate, references
from swarmgrad.tasks.rounds.rounds import default_outer
from swarmgrad.tasks.survey import survey


class Format4(OldRun):
    def __init__(self, home: Home, shards: Path) -> None:
        self._old, self._shards = Folder(home, shards), shards
        self.steps, self.blocks = self._old.state.step, self._old.state.height
        self.format, self.damage = self._old.run.format, self._old.damage
        self.has_rounds = self._old.run.task.has_rounds
        self._ends_rounds = self.has_rounds and self._old.run.task.arithmetic == "plain"
        self.saved, self.roll = saved_step(home, self.steps, self.damage), self._roll()

    def close(self) -> None:
        self._old.close()

    def successor(self, at_step: int | None = None) -> tuple[Run, list[Blob]]:
        old = self._old
        latest = old.model(self.steps)
        check_reached(old.home, latest.step if latest else None, self.steps)
        assert latest
        if old.run.calibration.initial_loss == inf:
            first = None if old.run.start else old.model(0)
            loss = measure_first_loss(old.task, first.parameters if first else None)
            old.run = replace(old.run, calibration=replace(old.run.calibration, initial_loss=loss))
        model = model_to_found_on(old, latest, at_step)  # Not by the log, which differs between members.
        run, blobs = self._settings(model.step), self._checkpoint(model)
        try:
            calibration = self._measured(run, model) if self._ends_rounds else self._calibration(model)
        except UserError as error:
            raise UserError(f"{error}, or {FOLLOW}") from error
        given, rules = self._hand_on(model), rules_after(old.run.rules, self.steps, self.roll)
        run = replace(
            run,
            format=FORMAT,
            nonce=b"",
            calibration=calibration,
            rules=rules,
            checkpoint=blobs[0].digest,
            founders=founders_of(given.roll),
            origin=origin_from(given, rules),
            revision=REVISION,
        )
        return run, [] if run.task.portable_initial and not run.start else blobs

    def first_checkpoint(self, successor: Run) -> Sequence[Blob]:
        model = self._old.model(successor.start) if successor.start <= self.steps else None
        return self._checkpoint(model) if model and model.step == successor.start else ()

    def prune(self, successor: Run) -> None:
        old = self._old
        course = dataclasses.replace(course_of(old, old.task), first_loss=successor.calibration.initial_loss)
        if self.may_prune_for(successor) and course.is_good(self.steps):
            behind = next(filter(old.history.checkpoint, reversed(course.checkpoints)))
            prune_to(old.home, first_needed(old.run, behind), course.lowest.packs(old.run))

    def changes(self, successor: Run) -> Iterator[str]:
        yield from self.end_of_rounds(successor)
        run = self._settings(successor.start)
        rules = rules_after(run.rules, successor.start, self.roll)
        yield from changed_settings(replace(run, rules=rules, revision=REVISION), successor)

    def _settings(self, step: int) -> Run:
        """The old run, with the task, optimizer and length that it goes on with after this step."""
        run, local = self._old.run, self._old.run.task.local_optimizer
        if local and self._ends_rounds:
            local = replace(local, average_decay=run.optimizer.average_decay, flags=run.optimizer.flags)
            task, own, steps = single_steps(run.task, local, step, run.steps)
            run = replace(
                run, task=task, optimizer=with_spans(own, task.tensors), steps=steps, step_seconds=0
            )
        return replace(run, optimizer=_steadied(run))

    def _checkpoint(self, model: Model) -> list[Blob]:
        parameters, moments, *average = model.arrays
        if self._ends_rounds:
            moments = Model(self._settings(model.step).optimizer, model.trainable, parameters).arrays[1]
        return checkpoints.initial(parameters, model.step, [moments, *average])

    def _roll(self) -> Roll:
        state = self._old.state
        on_roll = set(range(len(state.members))) - state.off_roll
        # Those who stop one by one within a step each see other absentees, but all saw the same last step.
        last = self._old.at_last_step
        seated = on_roll & last.voters
        # Leavers without whom that step had no quorum were there for it, and stopped with the others.
        spared = last.away if 3 * len(seated - last.away) > 2 * len(seated) else set()
        present = (seated - spared) or (on_roll - state.away)
        return Roll(
            members=[Heir(*astuple(member)) for member in state.members],
            banned=sorted(state.banned),
            absent=roll.latest_first(on_roll - present, last.away_since, last.voters),
            former=sorted(state.off_roll - state.banned),
            admitted=self._old.run.admitted + len(state.invitations),
            invited=state.unused_invitations,
            counted=state.roll_size + min(state.counted_invitations, state.unused_invitations),
        )

    def _hand_on(self, model: Model) -> HandOn:
        old, state, then = self._old, self._old.state, self._old.state_after(model.step)
        trained, checked = old.tally.packed(len(state.members), old.run.task.local_steps)
        return HandOn(
            run_id=old.run_id,
            ancestors=tuple(old.run.origin.lineage.items()) if old.run.origin else (),
            step=model.step,
            arrays=model.arrays,
            roll=self.roll,
            data_since=old.run.data_since,
            dealt=then.dealt,
            unused=batches.pack([then.returned, hands.kept(then), *then.hands.values()], same_everywhere),
            credit=trained,
            checked=checked,
            records={
                "probation": dict(sorted(state.probation.items())),
                "awaited": sorted(state.waiting - state.banned),
            },
        )

    def _calibration(self, model: Model) -> Calibration:
        old, first = self._old, self._old.run.calibration
        point = old.task.initial() if model.step and old.run.task.portable_initial else model.parameters
        recent = old.radii and model.step == self.steps
        return replace(
            first,
            initial_digest=model.state_hash(),
            radius=sqrt(fsum(each * each for each in old.radii)) if recent else first.radius,
            examples=survey(old.task, first.examples[0]),
            references=references(old.task, point, old.run.seed),
        )

    def _measured(self, run: Run, model: Model) -> Calibration:
        """Single steps send gradients, of which the founder of rounds has measured nothing."""
        vars(self._old).pop("task", None)  # Two builds may not fit in memory.
        task = Shelf(self._shards).load_task(run.task)
        found = calibrate(task, run.seed, initial=model.parameters, trained=model.step > 0)
        return replace(found, initial_loss=run.calibration.initial_loss)


def _steadied(run: Run) -> OptimizerSpec:
    """SGD with momentum could diverge without brakes, and in rounds under the former default outer step."""
    spec, local = run.optimizer, run.task.local_optimizer
    usual = (spec.name, spec.learning_rate, spec.momentum, spec.nesterov) == ("sgd", 1, 0.7, True)
    if usual and local and local.name == "sgd" and (local.momentum or local.momentum_schedule):
        outer = default_outer(local, run.task.local_steps, run.steps, script=bool(run.task.script_optimizer))
        spec = replace(spec, learning_rate=outer.learning_rate, momentum=outer.momentum)
    return with_brakes(spec)
