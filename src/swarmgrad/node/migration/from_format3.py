"""The run that continues a run of format 3 under today's rules.

It follows from the old run's last step, its members and its bans, so peers that stopped at the same step
found the same one without talking to each other.
"""

import dataclasses
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Inexact, UserError
from swarmgrad.node.compute import checkpoints
from swarmgrad.node.formats.format3.folder import Folder, State
from swarmgrad.node.formats.format3.records import FORMAT
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.salvage import Course
from swarmgrad.node.migration import hf_shards
from swarmgrad.node.migration.old_runs import (
    REVISION,
    OldRun,
    check_reached,
    measure_first_loss,
    rules_after,
    saved_step,
)
from swarmgrad.node.migration.single_steps import single_steps
from swarmgrad.node.setup.founding import Charter, Inheritance, found, precision_for
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.node.succession.changes import changed_settings
from swarmgrad.node.succession.origin import founders_of, origin_from
from swarmgrad.node.succession.source import prune_to
from swarmgrad.numeric.braking import with_brakes
from swarmgrad.numeric.rates import learning_rate
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol.types.run import Rules, Run, TaskSpec
from swarmgrad.tasks.base import Machine, Task, Vector
from swarmgrad.tasks.registry import load_task
from swarmgrad.tasks.rounds.rounds import OUTER

S = TypeVar("S", bound=Struct)

IN_VECTOR = ("trained", "averaged")
DEFAULT_BITS = {"input_bits": 3, "tile_bits": 3, "slice_bits": 4}
"""Format 3's own. A run that kept them gets today's."""
OLD_ROUND_GAIN = 2


class Format3(OldRun):
    format = FORMAT

    def __init__(self, home: Home, shards: Path) -> None:
        self._home, self._shards, self._old = home, shards, Folder(home.path)
        self.steps, self.blocks = self._old.steps, self._old.blocks
        self.damage, self.has_rounds = self._old.damage, self._old.run.task.get("local_steps", 1) > 1
        self.saved, self.roll = saved_step(home, self.steps, self.damage), self._old.roll()

    def close(self) -> None:
        self._old.close()

    def successor(self, at_step: int | None = None) -> tuple[Run, list[Blob]]:
        state = self.state_at(self.steps)
        check_reached(self._home, state.step if state else None, self.steps)
        assert state
        first_loss = self._first_loss()
        state = self.course(first_loss).to_found_on(state, at_step)
        return self._measured(state, first_loss)

    def _measured(self, state: State, first_loss: float) -> tuple[Run, list[Blob]]:
        del self._task  # Founding builds its own.
        charter = _charter(self._old, self._shards)
        try:
            run = _found(self._old, charter, state, self._shards)
        except Inexact:
            if not self.has_rounds:
                raise
            state = _without_moments(state)
            run = _found(self._old, _in_single_steps(charter, state.step), state, self._shards)
        calibration = replace(run.calibration, initial_loss=first_loss)
        return replace(run, calibration=calibration, revision=REVISION), _first_checkpoint(state)

    def first_arrays(self, successor: Run) -> Sequence[Vector]:
        state = self.state_at(successor.start, successor.calibration.floats)
        if state and self.has_rounds and not successor.task.has_rounds:
            state = _without_moments(state)
        return [state.parameters, state.moments] if state and state.step == successor.start else ()

    def prune(self, successor: Run) -> None:
        first_loss = successor.calibration.initial_loss
        is_good = self.may_prune_for(successor) and self.course(first_loss).is_good(self.steps)
        if is_good and (behind := self._old.last_checkpoint()):
            spread = self._old.run.rules["checkpoint_steps"]
            prune_to(self._home, {"checkpoint": behind, "aggregate": behind - spread}, {})

    def changes(self, successor: Run) -> Iterator[str]:
        """What founding finds out about the model is measured again, as near its start as I can."""
        yield from self.end_of_rounds(successor)
        own = successor
        with suppress(UserError):
            if state := self.state_at(successor.start):
                own = self._measured(state, self._first_loss())[0]
        if own is successor:
            radius, cap = successor.calibration.radius, successor.calibration.radius_cap
            yield f"its clipping radius is {radius:.3g}, up to {cap:.3g}, which this peer cannot measure"
        its = successor.task
        try:
            charter = _charter(self._old, self._shards)
            shards = charter.task.data_shards
        except UserError:  # It has yet to fetch a pretrained model, and cannot name the converted shards.
            charter, shards = _charter(self._old, None), its.data_shards
        if self.has_rounds and not its.has_rounds:
            charter = _in_single_steps(charter, successor.start)
        task = replace(
            charter.task,
            shards=shards + its.shards[len(its.data_shards) :],
            fixed_shards=its.fixed_shards,
            tensors=own.task.tensors,
            portable_initial=own.task.portable_initial,
            arithmetic=own.task.arithmetic,
            local_optimizer=charter.optimizer if charter.task.has_rounds else None,
        )
        rules = rules_after(charter.rules, successor.start, self.roll)
        kept = replace(
            successor,
            name=charter.name,
            seed=charter.seed,
            steps=charter.steps,
            task=task,
            calibration=own.calibration,
            optimizer=with_brakes(charter.swarms_optimizer),
            precision=precision_for(charter.precision, task, successor.calibration),
            rules=replace(rules, aggregation_digest=successor.rules.aggregation_digest),
            inviter=self._old.run.inviter,
            origin=None,
        )
        yield from changed_settings(kept, successor)

    @cached_property
    def _task(self) -> Task:
        return load_task(_task_spec(self._old, self._shards), Machine(Shelf(self._shards).path))

    def state_at(self, up_to: int, floats: int | None = None) -> State | None:
        """`floats` is the length of the successor's vector, if that is known without loading the task."""
        state = self._old.latest(lambda: self._task.initial(), up_to)
        return state and self._converted(state, floats)

    def _converted(self, state: State, floats: int | None = None) -> State:
        if self.has_rounds:
            optimizer = _carried(OptimizerSpec, self._old.run.optimizer)
            state = state._replace(moments=_as_distance(state, optimizer))
        if floats == len(state.parameters):
            return state
        return state._replace(parameters=_with_every_buffer(state.parameters, self._task))

    def _first_loss(self) -> float:
        first = self.state_at(0)
        return measure_first_loss(self._task, first.parameters if first else None)

    def course(self, first_loss: float) -> Course[State]:
        def states_from(step: int) -> Iterator[State]:
            return map(self._converted, self._old.states_from(self._task.initial, step))

        run = self._old.run
        return Course(
            self._task, run.seed, first_loss, 0, run.steps, self._old.checkpoint_steps(), states_from
        )


def _carried(kind: type[S], fields: dict[str, Any]) -> S:
    """The settings that still exist, with today's defaults for the others."""
    return msgspec.convert({key: fields[key] for key in kind.__struct_fields__ if key in fields}, kind)


def _task_spec(old: Folder, shards: Path | None) -> TaskSpec:
    task = _carried(TaskSpec, old.run.task | {"lenient": True})
    return hf_shards.converted(task, shards) if task.name == "hf" and shards else task


def _charter(old: Folder, shards: Path | None) -> Charter:
    run = old.run
    # A level now also says how large its value is, which takes about one bit more.
    bits = {stage: min(8, max(3, count + 1)) for stage, count in run.precision.items()}
    precision = Precision() if run.precision == DEFAULT_BITS else _carried(Precision, bits)
    task, optimizer = _task_spec(old, shards), _carried(OptimizerSpec, run.optimizer)
    rules = rules_after(_carried(Rules, run.rules), old.steps, old.roll())
    charter = Charter(run.name, run.seed, run.steps, task, optimizer, precision, rules)
    if not task.has_rounds:
        return charter
    # Its local steps were RMSprop's, and the swarm's optimizer applied the rate to twice their sum.
    local = replace(optimizer, name="adamw", momentum=0.0)
    outer = replace(OUTER, momentum=optimizer.momentum, short_momentum=False)
    return dataclasses.replace(charter, optimizer=local, outer=outer)


def _in_single_steps(charter: Charter, taken: int) -> Charter:
    local = replace(charter.optimizer, momentum=charter.outer.momentum)
    return dataclasses.replace(charter, **single_steps(charter.task, local, taken, charter.steps)._asdict())


def _without_moments(state: State) -> State:
    return state._replace(moments=np.zeros_like(state.moments))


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


def _first_checkpoint(state: State) -> list[Blob]:
    return checkpoints.initial(state.parameters, state.step, [state.moments])


def _found(old: Folder, charter: Charter, state: State, shards: Path) -> Run:
    given = old.hand_on(state)
    parameters, *moments = given.arrays
    origin = origin_from(given, charter.rules)
    inheritance = Inheritance(origin, parameters, moments, old.run.inviter, by_each_member=True)
    return found(charter, shards, founders_of(given.roll), inheritance)[0]
