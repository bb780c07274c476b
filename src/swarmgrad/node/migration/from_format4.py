"""The run that continues a run of format 4 or 5 under today's rules.

It keeps all that the founder chose and measured, apart from what depends on the parameters or on today's
arithmetic. So peers that stopped at the same step found the same one without talking to each other.
"""

from collections.abc import Iterator, Sequence
from functools import cached_property
from math import fsum, inf, sqrt
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import UserError
from swarmgrad.node.compute import checkpoints
from swarmgrad.node.compute.upkeep import first_needed
from swarmgrad.node.formats.format4.folder import Folder
from swarmgrad.node.formats.records import convert
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.salvage import Course
from swarmgrad.node.migration.old_models import course_of_old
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
from swarmgrad.protocol.types.run import FORMAT, Calibration, Origin, Rules, Run
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.founding.calibrate import calibrate, references
from swarmgrad.tasks.rounds.rounds import default_outer
from swarmgrad.tasks.survey import survey


def _todays_run(fields: dict[str, Any]) -> Run:
    """Today's run file has lost the tolerance and some other fields. Its new ones have defaults."""
    kept = {
        part: {name: value for name, value in fields[part].items() if name in kind.__struct_fields__}
        for part, kind in (("rules", Rules), ("origin", Origin), ("calibration", Calibration))
        if fields[part]
    }
    run: Run = convert(fields | kept, Run)
    return run


class FolderWithTask(Folder):
    """With its run file in today's types, and the task that this names."""

    def __init__(self, home: Home, shards: Path) -> None:
        super().__init__(home.path, lambda _: self.task.initial())
        self.home, self.run, self._shards = home, _todays_run(self.fields), shards

    @cached_property
    def task(self) -> Task:
        return Shelf(self._shards).load_task(self.run.task)


class Format4(OldRun):
    def __init__(self, home: Home, shards: Path) -> None:
        self._old, self._shards = FolderWithTask(home, shards), shards
        self.steps, self.blocks = self._old.steps, self._old.blocks
        self.format, self.damage = self._old.run.format, self._old.damage
        self.has_rounds = self._old.run.task.has_rounds
        self._ends_rounds = self.has_rounds and self._old.run.task.arithmetic == "plain"
        self.saved, self.roll = saved_step(home, self.steps, self.damage), self._old.roll()

    def close(self) -> None:
        self._old.close()

    def successor(self, at_step: int | None = None) -> tuple[Run, list[Blob]]:
        old = self._old
        latest = old.models.latest(self.steps)
        check_reached(old.home, latest.step if latest else None, self.steps)
        assert latest
        if old.run.calibration.initial_loss == inf:
            first = None if old.run.start else old.models.latest(0)
            loss = measure_first_loss(old.task, first.parameters if first else None)
            old.run = replace(old.run, calibration=replace(old.run.calibration, initial_loss=loss))
        # The choice does not go by the peer's log, which differs between members.
        model = self._course(old.run.calibration.initial_loss).to_found_on(latest, at_step)
        parameters, *moments = self._arrays(model)
        run, blobs = self._settings(model.step), checkpoints.initial(parameters, model.step, moments)
        try:
            calibration = self._measured(run, model) if self._ends_rounds else self._calibration(model)
        except UserError as error:
            raise UserError(f"{error}, or {FOLLOW}") from error
        given, rules = old.hand_on(model), rules_after(old.run.rules, self.steps, self.roll)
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

    def first_arrays(self, successor: Run) -> Sequence[Vector]:
        model = self._old.models.latest(successor.start) if successor.start <= self.steps else None
        return self._arrays(model) if model and model.step == successor.start else ()

    def prune(self, successor: Run) -> None:
        old = self._old
        course = self._course(successor.calibration.initial_loss)
        if self.may_prune_for(successor) and course.is_good(self.steps):
            behind = next(filter(old.models.checkpoint, reversed(course.checkpoints)))
            prune_to(old.home, first_needed(old.run, behind), course.lowest.packs(old.run))

    def changes(self, successor: Run) -> Iterator[str]:
        yield from self.end_of_rounds(successor)
        run = self._settings(successor.start)
        rules = rules_after(run.rules, successor.start, self.roll)
        yield from changed_settings(replace(run, rules=rules, revision=REVISION), successor)

    def _course(self, first_loss: float) -> Course[Model]:
        old = self._old
        return course_of_old(old.models, old.task, old.run.seed, first_loss, old.run.steps)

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

    def _arrays(self, model: Model) -> list[Vector]:
        parameters, moments, *average = model.arrays
        if self._ends_rounds:
            moments = Model(self._settings(model.step).optimizer, model.trainable, parameters).arrays[1]
        return [parameters, moments, *average]

    def _calibration(self, model: Model) -> Calibration:
        old, first = self._old, self._old.run.calibration
        point = old.task.initial() if model.step and old.run.task.portable_initial else model.parameters
        last = old.models.published.aggregates.get(self.steps) if model.step == self.steps else None
        return replace(
            first,
            initial_digest=model.state_hash(),
            radius=sqrt(fsum(each * each for each in last.radii)) if last else first.radius,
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
