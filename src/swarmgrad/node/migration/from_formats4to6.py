"""The run that continues a run of format 4, 5 or 6 under today's rules.

It keeps all that the founder chose and measured, apart from what depends on the parameters or on today's
arithmetic. So peers that stopped at the same block found the same one without talking to each other.
"""

from collections.abc import Callable, Iterator
from functools import cached_property
from math import hypot, inf
from pathlib import Path

from msgspec.structs import asdict, astuple, replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import UserError
from swarmgrad.node.compute import checkpoints
from swarmgrad.node.compute.lowest import read_lowest
from swarmgrad.node.formats.format4 import folder as format4
from swarmgrad.node.formats.format6 import folder as format6
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.salvage import Course
from swarmgrad.node.migration.old_runs import FOLLOW, OldRun, measure_first_loss, todays_run
from swarmgrad.node.migration.single_steps import single_steps
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.node.succession.changes import changed_settings, dropping
from swarmgrad.node.succession.source import FirstModel, prune_to
from swarmgrad.numeric.braking import widening, with_brakes
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.rates import with_spans
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol.types.amendments import Amended, Edition
from swarmgrad.protocol.types.run import FORMAT, Calibration, Run, format_of
from swarmgrad.tasks import small_batches
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.founding.calibrate import calibrate, proven_batches, reference_point, references
from swarmgrad.tasks.rounds.rounds import default_outer
from swarmgrad.tasks.survey import survey


def _amended_run(folder: format4.Folder | format6.Folder) -> Run:
    run = todays_run(folder.fields)
    for version in folder.versions[1:] if isinstance(folder, format6.Folder) else ():
        assert version.edition
        run = Amended(
            **asdict(todays_run(version.fields)), before=run, edition=Edition(*astuple(version.edition))
        )
    return run


class Formats4To6(OldRun):
    folder: format4.Folder | format6.Folder

    def __init__(
        self, home: Home, shards: Path, accepted: Callable[[Run, bytes], Run] = lambda run, _: run
    ) -> None:
        """`accepted` gives the version of a run that the folder's owner has agreed to."""
        kind = (
            format6.Folder
            if format_of(bytes(home.run_blob().data)) == format6.Folder.format
            else format4.Folder
        )
        folder = kind(home.path, self._initial)
        super().__init__(home, folder, _amended_run(folder))
        self.models, self._shards, self._accepted = folder.models, shards, accepted
        self._ends_rounds = self.has_rounds and self.run.task.arithmetic == "plain"

    @cached_property
    def task(self) -> Task:
        return Shelf(self._shards).load_task(self.run.task)

    def task_of(self, run: Run) -> Task:
        return self.task if run.task.has_data_of(self.run.task) else Shelf(self._shards).load_task(run.task)

    def _initial(self, _: object) -> Vector:
        return self.task_of(self.run.founded).initial()

    def model_at(self, step: int) -> Model | None:
        model = self.models.latest(step) if step <= self.steps else None
        return model if model and model.step == step else None

    def _latest(self) -> Model | None:
        return self.models.latest(self.steps)

    def course(self, task: Task | None, first_loss: float | None = None) -> Course[Model]:
        run, models = self.run, self.models
        first_loss, held = first_loss or run.calibration.initial_loss, models.checkpoint_steps()
        lowest = read_lowest(models.store)
        return Course(task, run.seed, first_loss, run.start, run.steps, held, models.models_from, lowest)

    def first_model(self, successor: Run) -> FirstModel | None:
        return FirstModel(self._arrays(model)) if (model := self.model_at(successor.start)) else None

    def successor(self, at_step: int | None = None) -> tuple[Run, list[Blob]]:
        latest, first_loss = self.last_saved_model(), self.run.calibration.initial_loss
        if first_loss == inf:
            first = None if self.run.start else self.model_at(0)
            first_loss = measure_first_loss(self.task, first.parameters if first else None)
        # The choice does not go by the peer's log, which differs between members.
        model = self.course(self.task, first_loss).to_found_on(latest, at_step)
        parameters, *moments = self._arrays(model)
        run, blobs = (
            self._settings(self.run, model.step),
            checkpoints.initial(parameters, model.step, moments),
        )
        try:
            calibration = self._measured(run, model) if self._ends_rounds else self._calibration(model)
        except UserError as error:
            raise UserError(f"{error}, or {FOLLOW}") from error
        run = replace(
            run,
            calibration=replace(calibration, initial_loss=first_loss),
            checkpoint=blobs[0].digest,
            founders=self.members,
            origin=self.origin(model.step, run.task, run.seed),
        )
        return run, [] if run.task.portable_initial and not run.start else blobs

    def prune(self, successor: Run) -> None:
        course = self.course(self.task, successor.calibration.initial_loss)
        if self.may_prune_for(successor) and course.is_good(self.steps):
            behind = next(filter(self.models.checkpoint, reversed(course.checkpoints)))
            firsts = {"checkpoint": behind, "aggregate": self.models.first_stripe_step(behind) + 1}
            prune_to(self.home, firsts, course.lowest.packs(self.run))

    def changes(self, successor: Run) -> Iterator[str]:
        yield from self.end_of_rounds(successor)
        accepted = self._accepted(self.run, self.run_id)
        own = self._settings(accepted, successor.start)
        yield from changed_settings(
            replace(own, calibration=replace(own.calibration, radius=self._radius())), successor
        )
        yield from self.dropped(successor)

    def dropped(self, successor: Run, *, only_agreed: bool = False) -> Iterator[str]:
        if not (isinstance(self.folder, format6.Folder) and (found := self.folder.pending())):
            return
        (pending, version), motion = found, found[0].motion
        changes = [*changed_settings(self.run, todays_run(version.fields))]
        # The pause that comes before a migration ends with it anyway.
        changes += ["the run pauses"] * (motion.then == "pause" and motion.at is not None)
        changes += ["the run ends"] * (motion.then == "end")
        is_ahead = successor.start <= self.steps or successor.start < (pending.at or 0)
        if changes and is_ahead and (pending.passed or not only_agreed):
            yield dropping(motion.number, changes) + (f", after step {pending.at:,}" if pending.at else "")

    def unaccepted(self, successor: Run) -> list[str]:
        return [] if self._accepted(self.run, self.run_id) is self.run else list(self.changes(successor))

    def _settings(self, old: Run, step: int) -> Run:
        """A version of the old run, with the settings that it goes on with after this step."""
        run, local = (
            Run(**{name: getattr(old, name) for name in Run.__struct_fields__}),
            old.task.local_optimizer,
        )
        if local and self._ends_rounds:
            local = replace(local, average_decay=run.optimizer.average_decay, flags=run.optimizer.flags)
            task, own, steps = single_steps(run.task, local, step, run.steps)
            run = replace(run, task=task, optimizer=with_spans(own, task.tensors), steps=steps)
        return replace(
            run,
            format=FORMAT,
            revision=1,
            nonce=b"",
            step_seconds=0,
            rules=self.rules,
            precision=Precision().with_defaults(),
            optimizer=run.optimizer if self.folder.format == format6.Folder.format else _steadied(run),
        )

    def _arrays(self, model: Model) -> list[Vector]:
        parameters, moments, *average = model.arrays
        if self._ends_rounds:
            optimizer = self._settings(self.run, model.step).optimizer
            moments = Model(optimizer, model.trainable, parameters).arrays[1]
        return [parameters, moments, *average]

    def _radius(self) -> float:
        """That of the last step, since gradients may have grown or shrunk a lot since the founding."""
        last = None if self._ends_rounds else self.models.published.aggregates.get(self.steps)
        return (
            float(f"{hypot(*last.radii) / widening(self.run.optimizer):.6g}")
            if last
            else self.run.calibration.radius
        )

    def _calibration(self, model: Model) -> Calibration:
        """The tests of a machine stay, unless their arithmetic, their parameters or their task are gone."""
        run, first = self.run, self.run.calibration
        radius = self._radius() if model.step == self.steps else first.radius
        kept = replace(first, initial_digest=model.state_hash(), radius=radius)
        has_point = run.task.portable_initial or model.step == run.start
        if self.folder.format == format6.Folder.format and has_point and run.task == run.founded.task:
            return kept
        point, batch = (
            reference_point(self.task, model.parameters, trained=model.step > 0),
            proven_batches(run.seed)[0],
        )
        return replace(
            kept,
            examples=survey(self.task, first.examples[0]),
            references=references(self.task, point, run.seed),
            small_references=small_batches.record(self.task, point, batch, len(first.small_references)),
        )

    def _measured(self, run: Run, model: Model) -> Calibration:
        """Single steps send gradients, of which the founder of rounds has measured nothing."""
        vars(self).pop("task", None)  # Two builds may not fit in memory.
        task = Shelf(self._shards).load_task(run.task)
        return calibrate(task, run.seed, initial=model.parameters, trained=model.step > 0)


def _steadied(run: Run) -> OptimizerSpec:
    """SGD with momentum could diverge without brakes, and in rounds under the former default outer step."""
    spec, local = run.optimizer, run.task.local_optimizer
    usual = (spec.name, spec.learning_rate, spec.momentum, spec.nesterov) == ("sgd", 1, 0.7, True)
    if usual and local and local.name == "sgd" and (local.momentum or local.momentum_schedule):
        outer = default_outer(local, run.task.local_steps, run.steps, script=bool(run.task.script_optimizer))
        spec = replace(spec, learning_rate=outer.learning_rate, momentum=outer.momentum)
    return with_brakes(spec)
