"""The run that continues a run of format 3 under today's rules.

It follows from the old run's last step, its members and its bans, so peers that stopped at the same step
found the same one without talking to each other.
"""

import dataclasses
from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Inexact, UserError
from swarmgrad.node.compute import checkpoints
from swarmgrad.node.formats.format3.folder import Folder, State
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.salvage import Course
from swarmgrad.node.migration import hf_shards
from swarmgrad.node.migration.old_runs import OldRun, measure_first_loss, todays_run
from swarmgrad.node.migration.single_steps import single_steps
from swarmgrad.node.setup.founding import Charter, Inheritance, found, precision_for
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.node.succession.changes import changed_settings
from swarmgrad.node.succession.source import FirstModel, prune_to
from swarmgrad.numeric.braking import with_brakes
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.rates import learning_rate
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.types.run import Run, TaskSpec
from swarmgrad.tasks.base import Machine, Task, Vector
from swarmgrad.tasks.registry import load_task
from swarmgrad.tasks.rounds.rounds import OUTER

IN_VECTOR = ("trained", "averaged")
OLD_ROUND_GAIN = 2


class Format3(OldRun):
    folder: Folder

    def __init__(self, home: Home, shards: Path) -> None:
        folder, self._shards = Folder(home.path), shards
        run = todays_run(folder.fields)
        super().__init__(home, folder, replace(run, task=replace(run.task, lenient=True)))

    @cached_property
    def task(self) -> Task:
        return load_task(self._charter().task, Machine(Shelf(self._shards).path))

    def model_at(self, step: int, floats: int | None = None) -> Model | None:
        """`floats` is the length of today's vector, if that is known without loading the task."""
        state = self.folder.latest(lambda: self.task.initial(), step)
        return self._converted(state, floats) if state and state.step == step else None

    def _latest(self) -> Model | None:
        state = self.folder.latest(lambda: self.task.initial())
        return self._converted(state) if state else None

    def course(self, task: Task | None, first_loss: float | None = None) -> Course[Model]:
        def models_from(step: int) -> Iterator[Model]:
            return map(self._converted, self.folder.states_from(self.task.initial, step))

        held, first_loss = self.folder.checkpoint_steps(), first_loss or self._first_loss()
        return Course(task, self.run.seed, first_loss, 0, self.run.steps, held, models_from)

    def first_model(self, successor: Run) -> FirstModel | None:
        model = self.model_at(successor.start, successor.calibration.floats)
        return FirstModel(self._arrays(model, successor.task)) if model else None

    def successor(self, at_step: int | None = None) -> tuple[Run, list[Blob]]:
        latest, first_loss = self.last_saved_model(), self._first_loss()
        model = self.course(self.task, first_loss).to_found_on(latest, at_step)
        run = self._measured(model, first_loss)
        parameters, *moments = self._arrays(model, run.task)
        return run, checkpoints.initial(parameters, model.step, moments)

    def prune(self, successor: Run) -> None:
        first_loss = successor.calibration.initial_loss
        is_good = self.may_prune_for(successor) and self.course(self.task, first_loss).is_good(self.steps)
        if is_good and (behind := self.folder.last_checkpoint()):
            prune_to(self.home, {"checkpoint": behind, "aggregate": behind - self.rules.checkpoint_steps}, {})

    def changes(self, successor: Run) -> Iterator[str]:
        """What founding finds out about the model is measured again, if this folder has it and the data."""
        yield from self.end_of_rounds(successor)
        with suppress(UserError):
            if model := self.model_at(successor.start):
                yield from changed_settings(self._measured(model, self._first_loss()), successor)
                return
        yield f"its clipping radius is {successor.calibration.radius:.3g}, which this peer cannot measure"
        yield from changed_settings(self._unmeasured(successor), successor)

    def _unmeasured(self, successor: Run) -> Run:
        """The old run's settings, with all that the successor's founder has measured."""
        its = successor.task
        try:
            shards = (charter := self._charter()).task.data_shards
        except UserError:  # It has yet to fetch a pretrained model, and cannot name the converted shards.
            charter, shards = self._charter(converts=False), its.data_shards
        if self.has_rounds and not its.has_rounds:
            charter = _in_single_steps(charter, successor.start)
        task = replace(
            charter.task,
            shards=shards + its.shards[len(its.data_shards) :],
            fixed_shards=its.fixed_shards,
            tensors=its.tensors,
            portable_initial=its.portable_initial,
            arithmetic=its.arithmetic,
            local_optimizer=charter.optimizer if charter.task.has_rounds else None,
        )
        return replace(
            successor,
            name=charter.name,
            seed=charter.seed,
            steps=charter.steps,
            task=task,
            optimizer=with_brakes(charter.swarms_optimizer),
            precision=precision_for(charter.precision, task),
            rules=replace(charter.rules, aggregation_digest=successor.rules.aggregation_digest),
            inviter=self.run.inviter,
            origin=None,
        )

    def _charter(self, *, converts: bool = True) -> Charter:
        run, task, optimizer = self.run, self.run.task, self.run.optimizer
        task = hf_shards.converted(task, self._shards) if task.name == "hf" and converts else task
        charter = Charter(run.name, run.seed, run.steps, task, optimizer, rules=self.rules)
        if not task.has_rounds:
            return charter
        # Its local steps were RMSprop's, and the swarm's optimizer applied the rate to twice their sum.
        local = replace(optimizer, name="adamw", momentum=0.0)
        outer = replace(OUTER, momentum=optimizer.momentum, short_momentum=False)
        return dataclasses.replace(charter, optimizer=local, outer=outer)

    def _measured(self, model: Model, first_loss: float) -> Run:
        def found_by(charter: Charter) -> Run:
            parameters, *moments = self._arrays(model, charter.task)
            origin, inviter = self.origin(model.step, charter.task, self.run.seed), self.run.inviter
            inheritance = Inheritance(origin, parameters, moments, inviter, by_each_member=True)
            return found(charter, self._shards, self.members, inheritance)[0]

        vars(self).pop("task", None)  # Founding builds its own.
        try:
            run = found_by(self._charter())
        except Inexact:
            if not self.has_rounds:
                raise
            run = found_by(_in_single_steps(self._charter(), model.step))
        return replace(run, calibration=replace(run.calibration, initial_loss=first_loss))

    def _arrays(self, model: Model, task: TaskSpec) -> list[Vector]:
        parameters, moments = model.arrays
        return [parameters, np.zeros_like(moments) if self.has_rounds and not task.has_rounds else moments]

    def _converted(self, state: State, floats: int | None = None) -> Model:
        optimizer, parameters = self.run.optimizer, state.parameters
        whole = parameters if floats == len(parameters) else _with_every_buffer(parameters, self.task)
        model = Model(optimizer, len(state.moments), whole, state.step)
        model.arrays[1][:] = _as_distance(state, optimizer) if self.has_rounds else state.moments
        return model

    def _first_loss(self) -> float:
        first = self.model_at(0)
        return measure_first_loss(self.task, first.parameters if first else None)


def _in_single_steps(charter: Charter, taken: int) -> Charter:
    local = replace(charter.optimizer, momentum=charter.outer.momentum)
    return dataclasses.replace(charter, **single_steps(charter.task, local, taken, charter.steps)._asdict())


def _as_distance(state: State, optimizer: OptimizerSpec) -> Vector:
    """Today a round sends a distance, so the swarm's momentum includes the rate. AdamW's has no such form."""
    if optimizer.name != "sgd":
        return np.zeros_like(state.moments)
    return state.moments * np.float32(learning_rate(optimizer, state.step) / OLD_ROUND_GAIN)


def _with_every_buffer(parameters: Vector, task: Task) -> Vector:
    """Format 3 left out the buffers that one probing batch did not change. They keep their first values."""
    whole = np.array(task.initial())
    if len(whole) == len(parameters):
        return parameters
    changes, rows = (
        task.gradient(whole, b"probe", 1.0),
        [row for row in task.table() if row.role in IN_VECTOR],
    )
    parts = np.split(changes, np.cumsum([row.size for row in rows]))
    known = [row.role == "trained" or bool(part.any()) for row, part in zip(rows, parts, strict=False)]
    places = np.repeat(np.array(known), [row.size for row in rows])
    if places.sum() != len(parameters):
        raise UserError("the task has another size here than in the run: install the founder's versions")
    whole[places] = parameters
    return whole
