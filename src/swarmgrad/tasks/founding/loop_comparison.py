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
from swarmgrad.tasks.founding.loop_packing import PackedOptimizer
from swarmgrad.tasks.founding.loop_recorder import Arrays, End, Step
from swarmgrad.tasks.founding.packing import split
from swarmgrad.tasks.founding.scratch import landlock_version
from swarmgrad.tasks.pytorch.accuracy import MOST_ERROR, USUAL_ERROR
from swarmgrad.tasks.pytorch.script import ScriptTask
from swarmgrad.tasks.pytorch.script_optimizer import TOLERANCE
from swarmgrad.tasks.rounds.rounds import Rounds
from swarmgrad.tasks.sketch import signed_chunks
from swarmgrad.tasks.sources import count

SAME = 1e-4
"""How far apart two orders of adding may leave a tensor's gradient or move, as a share of its length."""
NUDGE, WOBBLES = 2.0**-20, 4
"""A gradient may also be off by a few times the effect of so slight a change in every weight.

That covers a ReLU that tips, and a tensor whose gradient is nothing but rounding.
"""
PACKED_ERROR = 0.5
"""Of a tensor's moves through the run's own packing and optimizer. Beyond this they are mostly noise."""
ROUNDED_ERRORS = {"exact": MOST_ERROR, "float64": USUAL_ERROR}
"""In the run's arithmetic, whose rounding can tip a ReLU."""
SLIGHT = 0.05
"""An error is held against at least this share of a usual size, since some values are only rounding."""
ROUNDING = 2.0**-22
"""Of a float32 value after a few operations."""
SHORT_GROUP = "divide each batch's loss by `accumulate` there too, or choose one that divides len(loader)"
WITHOUT_LOOP = "The script has no loop after a `yield`, so its task was tested only against a usual loop."
UNCONFINED = "This kernel has no Landlock, so a native library in that loop could have changed your files."


def compare_with_loop(task: Task, spec: TaskSpec, shards: Path) -> tuple[list[str], bool]:
    """Raise unless the task trains as its loop does.

    Returns sentences that say how far the test got, and whether the loop gives an idle weight zeros.
    The error is `Inexact` if another arithmetic might mend the difference.
    """
    task = task.inner if isinstance(task, Rounds) else task
    if not (isinstance(task, ScriptTask) and spec.script_optimizer):
        return [], False
    with closing(_record(spec, shards)) as messages:
        comparison = _Comparison(task, spec, spec.script_optimizer, next(messages))
        objection = next(messages)
        while isinstance(message := next(messages), Step):
            if not all(np.isfinite(x).all() for x in (*message.gradients.values(), *message.after.values())):
                fault = "its values are no longer finite: lower its learning rate"
                message = End(True, fault) if message.is_own_loop else End(False)
                break
            comparison.add(message)
    if message.fault:
        raise UserError(f"the loop differs from its task after step {comparison.steps}: {message.fault}")
    if objection:
        raise UserError(f"a swarm cannot follow the script after its `yield`, where {objection}")
    if not message.is_own_loop:
        return [WITHOUT_LOOP], False
    if not comparison.steps:
        raise UserError("the script's loop never steps its optimizer: mend the loop")
    comparison.finish()
    reach = f"{count(comparison.steps, 'step')}, in {comparison.epochs:,} of {count(task.epochs, 'epoch')}"
    return [
        f"The task matches the script's loop for {reach}. Later steps and other rows were not tested.",
        *(["The loop got no further, because the time for this test was up."] if message.is_late else []),
        *([] if landlock_version() else [UNCONFINED]),
    ], comparison.keeps_zeros


def _record(spec: TaskSpec, shards: Path) -> Generator[Any, None, None]:
    """Yields the tensors as the script built them, any objection to its source, each `Step`, and an `End`."""
    with tempfile.TemporaryDirectory(prefix="swarmgrad-") as scratch, tempfile.TemporaryFile() as printed:
        variables = {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path)), "TMPDIR": scratch}
        variables |= {"TORCHDYNAMO_DISABLE": "1", "PYTHONDONTWRITEBYTECODE": "1", **HASH_SEED}
        variables |= {"OMP_NUM_THREADS": str(torch.get_num_threads())}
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
        self._packed = PackedOptimizer(optimizer, self._trained)
        self._left = built
        """The tensors after the last step. What the loop does between steps counts towards the next."""
        self._wobbles = dict.fromkeys(built, 0.0)
        """For each tensor, the largest effect that a nudge has had on it."""
        self._only_in_loop = {row.name for row in self._trained}
        """The weights that the loop has reached in every step, and the task in none."""
        self._reached: set[str] = set()
        """The weights that have had a gradient other than zero."""
        self._longest = 0.0
        self.steps = self.epochs = 0
        self.keeps_zeros, self._can_skip = False, spec.skips_idle is True

    def add(self, step: Step) -> None:
        if step.is_short:
            self._left = step.before
            self._compare_gradients(step)
            return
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
        self.keeps_zeros = step.keeps_zeros
        if not (skips_idle := self._can_skip and not self.keeps_zeros):
            self._refuse_skipped_weights(step, place)
        self._reached.update(name for name, gradient in step.gradients.items() if gradient.any())
        self._packed.repeat(step, place, skips_idle=skips_idle)
        self._left = step.after

    def finish(self) -> None:
        """Raise at what only all the steps together show."""
        if self.steps > 1 and self._only_in_loop:
            raise UserError(
                f"only the loop gives {min(self._only_in_loop)!r} a gradient: move that term into `loss`"
            )
        if beyond := {name: x for name, x in self._packed.errors().items() if not x <= PACKED_ERROR}:
            name = max(beyond, key=beyond.__getitem__)
            raise UserError(
                f"a swarm's packed updates would move {name!r} {beyond[name]:.0%} otherwise than the loop's "
                "optimizer does: scale the inputs, the targets and the terms of the loss to like sizes"
            )

    def _refuse_skipped_weights(self, step: Step, place: int) -> None:
        """PyTorch's optimizers skip a weight that has no gradient. This run gives it zeros, and steps it."""
        skipped = self._reached - step.gradients.keys() if step.is_own_loop else set()
        if names := [name for name in self._optimizer.coasting(place) if name in skipped]:
            more = f" and {count(len(names) - 1, 'other weight')}" * (len(names) > 1)
            raise self._difference(
                step, f"the loop's optimizer skips {names[0]!r}{more} for lack of a gradient, and a swarm's "
                "momentum would not", "call zero_grad(set_to_none=False) in the loop, so that both do alike",
            )  # fmt: skip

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
            if not _length(ours - theirs) <= SAME * _length(theirs) + ROUNDING * _length(step.after[name]):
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
        self._only_in_loop &= {name for name, x in theirs.items() if x.any() and not ours[name].any()}
        floors = dict.fromkeys(theirs, ROUNDING * whole)
        if name := self._beyond_rounding(step, ours, theirs, floors):
            remedy = (
                "move all that the loop does to a batch or its loss into `loss`, give ScriptTask the loop's "
                "clip_norm and accumulate, freeze what the optimizer lacks, and set each part's mode first"
            )
            finding = f"they give {name!r} other gradients, {_gap(ours[name], theirs[name])}"
            raise self._difference(
                step, finding, SHORT_GROUP if step.is_short else remedy, by_arithmetic=not step.is_short
            )
        limit = ROUNDED_ERRORS.get(self._arithmetic or "", math.inf)
        if name := _worst(rounded, theirs, limit, SLIGHT * self._longest):
            raise self._difference(
                step, f"the gradient of {name!r} is then off, {_gap(rounded[name], theirs[name])}", "",
                by_arithmetic=True,
            )  # fmt: skip
        # A look at the model before the first step may have moved its statistics a little.
        before = step.before if self.steps == 1 else self._left
        changes = {row.name: before[row.name] - step.after[row.name] for row in self._averaged}
        floors = {name: ROUNDING * _length(step.after[name]) for name in changes}
        if name := self._beyond_rounding(step, ours, changes, floors):
            raise self._difference(
                step, f"they update {name!r} differently, {_gap(ours[name], changes[name])}",
                "update it only in `loss`, and call eval() there on any part that is to stay at rest",
                by_arithmetic=True,
            )  # fmt: skip

    def _beyond_rounding(
        self, step: Step, ours: Arrays, theirs: Arrays, floors: dict[str, float]
    ) -> str | None:
        """The tensor that is furthest off, if rounding cannot explain that."""

        def worst() -> str | None:
            limits = {
                n: SAME * _length(x) + floors[n] + WOBBLES * self._wobbles[n] for n, x in theirs.items()
            }
            beyond = {name: x for name, x in theirs.items() if not _length(ours[name] - x) <= limits[name]}
            return _worst(ours, beyond, 0, 0)

        for sign in (1, -1) if worst() else ():
            for name, nudged in self._gradient(step, in_pytorch=True, nudge=sign * NUDGE).items():
                self._wobbles[name] = max(self._wobbles[name], _length(nudged - ours[name]))
        return worst()

    def _gradient(self, step: Step, *, in_pytorch: bool, nudge: float = 0) -> Arrays:
        """The task's, clipped as the run would clip it, and followed by the changes to its statistics."""
        rows = self._trained + self._averaged
        point = np.concatenate([step.before[row.name].ravel() for row in rows])
        for span, signs in signed_chunks("nudge", sum(row.size for row in self._trained)) if nudge else ():
            point[span] *= 1 + signs * np.float32(nudge)
        flat = self._task.gradient_on(point, step.parts, in_pytorch=in_pytorch).copy()
        trained = flat[: sum(row.size for row in self._trained)]
        if 0 < self._clip_norm < (length := _length(trained)):
            trained *= np.float32(self._clip_norm / (length + 1e-6))
        return split(rows, flat)

    def _difference(self, step: Step, finding: str, remedy: str, *, by_arithmetic: bool = False) -> UserError:
        loop = "the script's loop" if step.is_own_loop else "a usual PyTorch loop"
        place = f"step {self.steps}" + f", in epoch {step.epoch + 1}" * step.is_own_loop
        place = "an epoch's last, short group of batches" if step.is_short else place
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
        # The recorded schedules are slightly off, which would hide any slighter difference.
        kept = step.momentum if math.isclose(kept, step.momentum, rel_tol=2 * TOLERANCE) else kept
        for group, (name, own) in zip(self._optimizer.param_groups, self._own.items(), strict=True):
            rate = learning_rate(own, place)
            rate = step.rates[name] if math.isclose(rate, step.rates[name], rel_tol=2 * TOLERANCE) else rate
            group.update(lr=rate, weight_decay=own.weight_decay)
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
    percent = 100 * _length(ours - theirs) / max(task, loop)
    return f"{percent:.3g}% apart (lengths: task {task:.3g}, loop {loop:.3g})"
