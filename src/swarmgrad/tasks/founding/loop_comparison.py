"""Holds a script's task against the script's own loop, and refuses a task that would train otherwise.

At each step the task gets the loop's weights, rows and random seed. So rounding errors cannot grow from step
to step, and the limits can be tight. journal/loop-test.md has the measurements behind them.
"""

import math
import os
import pickle
import subprocess
import sys
import tempfile
from collections.abc import Generator, Iterator, Mapping
from contextlib import closing
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import torch

from swarmgrad.errors import Inexact, UserError
from swarmgrad.hash_seed import HASH_SEED
from swarmgrad.numeric.rates import for_tensor, learning_rate, momentum
from swarmgrad.numeric.specs import OptimizerSpec, TensorSpec
from swarmgrad.protocol.types.run import TaskSpec
from swarmgrad.tasks.base import Task, Unfaithful
from swarmgrad.tasks.founding import loop_recorder
from swarmgrad.tasks.founding.loop_recorder import Arrays, End, Step
from swarmgrad.tasks.founding.scratch import landlock_version
from swarmgrad.tasks.pytorch.accuracy import MOST_ERROR, NEGLIGIBLE, USUAL_ERROR
from swarmgrad.tasks.pytorch.script import ScriptTask
from swarmgrad.tasks.pytorch.script_optimizer import TOLERANCE
from swarmgrad.tasks.rounds.rounds import Rounds
from swarmgrad.tasks.sources import count

GRADIENT_ERROR, MOVE_ERROR = 0.01, 0.05
ROUNDED_ERRORS = {"exact": MOST_ERROR, "float64": USUAL_ERROR}
"""In the run's arithmetic, whose rounding can tip a ReLU."""
SLIGHT = 0.05
"""An error is held against at least this share of a usual size, since some values are only rounding."""
ROUNDING = 2.0**-22
"""Of a float32 value after a few operations."""
UNCONFINED = "This kernel has no Landlock, so a native library in that loop could have changed your files."


def compare_with_loop(task: Task, spec: TaskSpec, shards: Path) -> list[str]:
    """Raise unless the task trains as its loop does. Returns sentences that say how far the test got.

    The error is `Inexact` if another arithmetic might mend the difference.
    """
    task = task.inner if isinstance(task, Rounds) else task
    if not (isinstance(task, ScriptTask) and spec.script_optimizer):
        return []
    with closing(_record(spec, shards)) as messages:
        comparison = _Comparison(task, spec, spec.script_optimizer, next(messages))
        while isinstance(message := next(messages), Step):
            if not all(np.isfinite(x).all() for x in (*message.gradients.values(), *message.after.values())):
                message = End(task.has_loop, "its values were no longer finite")
                break
            comparison.add(message)
    if message.is_fault:
        raise UserError(f"the loop differs from its task after step {comparison.steps}: {message.reason}")
    if not message.is_own_loop:
        return ["The script has no loop after a `yield`, so its task was tested only against a usual loop."]
    if not comparison.steps:
        raise UserError(
            "the script's loop took no step that could be compared with its task "
            f"({message.reason or 'it never stepped its optimizer'}): mend the loop, or delete it"
        )
    reach = f"{count(comparison.steps, 'step')}, in {comparison.epochs:,} of {count(task.epochs, 'epoch')}"
    return [
        f"The task matches the script's loop for {reach}. Later steps and other rows were not tested.",
        *([f"The loop got no further, because {message.reason}."] if message.reason else []),
        *([] if landlock_version() else [UNCONFINED]),
    ]


def _record(spec: TaskSpec, shards: Path) -> Generator[Any, None, None]:
    """Yields the tensors as the script built them, then each `Step`, and last an `End`."""
    with tempfile.TemporaryDirectory(prefix="swarmgrad-") as scratch, tempfile.TemporaryFile() as printed:
        variables = {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path)), "TMPDIR": scratch}
        variables |= {"TORCHDYNAMO_DISABLE": "1", "PYTHONDONTWRITEBYTECODE": "1", **HASH_SEED}
        with subprocess.Popen(
            [sys.executable, "-P", "-u", "-c", f"import {loop_recorder.__name__} as it; it.main()"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=printed, env=os.environ | variables,
        ) as process:  # fmt: skip
            assert process.stdin and process.stdout
            try:
                with process.stdin:
                    process.stdin.write(msgspec.msgpack.encode((spec, os.fsencode(shards))))
                while True:
                    yield pickle.load(process.stdout)
            except (EOFError, pickle.UnpicklingError, BrokenPipeError) as error:
                process.wait()
                printed.seek(0)
                reason = printed.read().decode(errors="replace").strip().rpartition("\n")[2]
                raise UserError(
                    f"the script fails in plain PyTorch: {reason or 'free some memory for it'}"
                ) from error
            finally:
                process.kill()


class _Comparison:
    def __init__(self, task: ScriptTask, spec: TaskSpec, optimizer: OptimizerSpec, built: Arrays) -> None:
        self._task, self._arithmetic, self._clip_norm = task, spec.arithmetic, optimizer.clip_norm
        self._trained = [row for row in spec.tensors if row.role == "trained"]
        self._averaged = [row for row in spec.tensors if row.role == "averaged"]
        self._optimizer = _RunsOptimizer(optimizer, self._trained)
        self._left = built
        """The tensors after the last step. What the loop does between steps counts towards the next."""
        self._last_moves: dict[str, float] = {}
        self._reached: set[str] = set()
        """The weights that have had a gradient other than zero."""
        self._longest = 0.0
        self.steps = self.epochs = 0

    def add(self, step: Step) -> None:
        self.steps, self.epochs = self.steps + 1, step.epoch + 1
        if len(step.parts) > self._task.accumulate:
            raise UserError(
                f"the script's loop adds up {len(step.parts)} batches for step {self.steps}, and its task "
                f"{self._task.accumulate}: give ScriptTask that number, as in accumulate={len(step.parts)}"
            )
        self._compare_moves(step, place := self._place_in_schedule(step))
        self._compare_gradients(step)
        if step.changed:
            raise self._difference(
                step, f"the loop has changed {step.changed[0]!r}, which a swarm would hold fixed",
                "let the optimizer train it from the start, or make it a buffer that `loss` updates",
            )  # fmt: skip
        self._refuse_skipped_weights(step, place)
        self._left = step.after

    def _refuse_skipped_weights(self, step: Step, place: int) -> None:
        """PyTorch's optimizers skip a weight that has no gradient. A run gives it zeros, and steps it."""
        skipped = self._reached - step.gradients.keys() if step.is_own_loop else set()
        if names := [name for name in self._optimizer.coasting(place) if name in skipped]:
            more = f" and {count(len(names) - 1, 'other weight')}" * (len(names) > 1)
            raise self._difference(
                step, f"the loop's optimizer skips {names[0]!r}{more} for lack of a gradient, and a swarm's "
                "momentum would not", "call zero_grad(set_to_none=False) in the loop, so that both do alike",
            )  # fmt: skip
        self._reached.update(name for name, gradient in step.gradients.items() if gradient.any())

    def _place_in_schedule(self, step: Step) -> int:
        by_epoch = self._task.schedule_by_epoch
        due = step.epoch if by_epoch else self.steps - 1
        if not step.is_own_loop:
            due = step.scheduler_steps
        elif self._task.has_scheduler and step.scheduler_steps not in (due, due + 1):
            times = count(step.scheduler_steps, "time")
            raise self._difference(
                step, f"the loop has stepped its scheduler {times}, not {due:,}",
                "step it after each step of the optimizer, or once an epoch with schedule_by_epoch=True",
            )  # fmt: skip
        return due * self._task.steps_in_an_epoch if by_epoch else due

    def _compare_moves(self, step: Step, place: int) -> None:
        for name, ours in self._optimizer.repeat(step, place):
            theirs = step.after[name] - self._left[name]
            size = max(_length(theirs), SLIGHT * self._last_moves.get(name, 0))
            self._last_moves[name] = _length(theirs)
            if not _length(ours - theirs) <= MOVE_ERROR * size + ROUNDING * _length(step.after[name]):
                raise self._difference(
                    step, f"the loop moves {name!r} otherwise than its optimizer would, {_gap(ours, theirs)}",
                    "set rates only through the scheduler, and let nothing but the optimizer change a weight",
                )  # fmt: skip

    def _compare_gradients(self, step: Step) -> None:
        zeros = {row.name: np.zeros((), np.float32) for row in self._trained}
        theirs = zeros | step.gradients
        whole = math.hypot(*map(_length, theirs.values()))
        self._longest = max(self._longest, whole)
        # The run's arithmetic goes first, since it must be the one that fills any cache.
        rounded = self._gradient(step, in_pytorch=False)
        ours = rounded if self._arithmetic == "plain" else self._gradient(step, in_pytorch=True)
        # A usual loop calls the task's own loss, so that the two hardly differ in their rounding.
        least = (SLIGHT if step.is_own_loop else NEGLIGIBLE) * whole
        if name := _worst(ours, theirs, GRADIENT_ERROR, least):
            raise self._difference(
                step, f"they give {name!r} other gradients, {_gap(ours[name], theirs[name])}",
                "move all that the loop does to a batch or its loss into `loss`, give ScriptTask the loop's "
                "clip_norm and accumulate, freeze what the optimizer lacks, and set each part's mode first",
                by_arithmetic=True,
            )  # fmt: skip
        limit = ROUNDED_ERRORS.get(self._arithmetic or "", math.inf)
        if name := _worst(rounded, theirs, limit, SLIGHT * self._longest):
            raise self._difference(
                step, f"the gradient of {name!r} is then off, {_gap(rounded[name], theirs[name])}", "",
                by_arithmetic=True,
            )  # fmt: skip
        for name in (row.name for row in self._averaged):
            # A look at the model before the first step may have moved its statistics a little.
            move = step.after[name] - (step.before if self.steps == 1 else self._left)[name]
            slack = ROUNDING * _length(step.after[name])
            if not _length(ours[name] + move) <= GRADIENT_ERROR * _length(move) + slack:
                raise self._difference(
                    step, f"they update {name!r} differently, {_gap(-ours[name], move)}",
                    "update it only in `loss`, and call eval() there on any part that is to stay at rest",
                    by_arithmetic=True,
                )  # fmt: skip

    def _gradient(self, step: Step, *, in_pytorch: bool) -> Arrays:
        """The task's, clipped as the run would clip it, and followed by the changes to its statistics."""
        rows = self._trained + self._averaged
        point = np.concatenate([step.before[row.name].ravel() for row in rows])
        flat = self._task.gradient_on(point, step.parts, in_pytorch=in_pytorch).copy()
        trained = flat[: sum(row.size for row in self._trained)]
        if 0 < self._clip_norm < (length := _length(trained)):
            trained *= np.float32(self._clip_norm / (length + 1e-6))
        parts = np.split(flat, np.cumsum([row.size for row in rows])[:-1])
        return {row.name: part.reshape(row.shape) for row, part in zip(rows, parts, strict=True)}

    def _difference(self, step: Step, finding: str, remedy: str, *, by_arithmetic: bool = False) -> UserError:
        loop = "the script's loop" if step.is_own_loop else "a usual PyTorch loop"
        place = f"step {self.steps}" + f", in epoch {step.epoch + 1}" * step.is_own_loop
        fact = f"the task differs from {loop} at {place}, where {finding}"
        if by_arithmetic and self._arithmetic != "plain":
            return (Inexact if self._arithmetic == "exact" else Unfaithful)(fact)
        if by_arithmetic and not step.is_own_loop:
            remedy = (
                "give checkpoint() use_reentrant=False, let train() undo all that eval() sets, and let "
                "no batch depend on a float64 buffer, the scheduler or gradients that the optimizer lacks"
            )
        return UserError(f"{fact}: {remedy}")


class _RunsOptimizer:
    """PyTorch's optimizer with the settings that the run has recorded for each tensor."""

    def __init__(self, spec: OptimizerSpec, rows: list[TensorSpec]) -> None:
        self._spec, self._own = spec, {row.name: for_tensor(spec, row) for row in rows}
        self._weights = {row.name: torch.zeros(row.shape) for row in rows}
        groups = [{"params": [weight]} for weight in self._weights.values()]
        self._optimizer = (
            torch.optim.SGD(groups, momentum=spec.momentum, nesterov=spec.nesterov)
            if spec.name == "sgd"
            else (torch.optim.Adam if spec.name == "adam" else torch.optim.AdamW)(groups, eps=spec.epsilon)
        )

    def coasting(self, place: int) -> list[str]:
        """The weights whose earlier gradients still count in this step, through the optimizer's state."""
        remembers = self._spec.name != "sgd" or momentum(self._spec, place)
        return [name for name, own in self._own.items() if remembers and learning_rate(own, place)]

    def repeat(self, step: Step, place: int) -> Iterator[tuple[str, Any]]:
        """How far each tensor moves from the loop's weights, on the loop's gradients."""
        weights, gradients, kept = step.before, step.gradients, momentum(self._spec, place)
        # A recorded momentum is slightly off, and where a tensor turns round that would add up to a lot.
        kept = step.momentum if math.isclose(kept, step.momentum, rel_tol=2 * TOLERANCE) else kept
        for group, (name, own) in zip(self._optimizer.param_groups, self._own.items(), strict=True):
            group.update(lr=learning_rate(own, place), weight_decay=own.weight_decay)
            group.update(momentum=kept, betas=(kept, self._spec.beta2))
            self._weights[name].copy_(torch.from_numpy(weights[name]))
            self._weights[name].grad = torch.from_numpy(gradients[name]) if name in gradients else None
        self._optimizer.step()
        return ((name, moved.numpy() - weights[name]) for name, moved in self._weights.items())


def _length(values: Any) -> float:
    return math.sqrt(np.square(values, dtype=np.float64).sum())


def _worst(ours: Arrays, theirs: Mapping[str, Any], limit: float, least: float) -> str | None:
    """The tensor that is furthest off, if any is beyond the limit."""
    errors = {n: _length(ours[n] - x) / max(_length(x), least, 1e-20) for n, x in theirs.items()}
    beyond = {name: np.nan_to_num(x, nan=math.inf) for name, x in errors.items() if not x <= limit}
    return max(beyond, key=beyond.__getitem__, default=None)


def _gap(ours: Any, theirs: Any) -> str:
    task, loop = _length(ours), _length(theirs)
    return f"{_length(ours - theirs) / max(task, loop):.0%} apart (lengths: task {task:.3g}, loop {loop:.3g})"
