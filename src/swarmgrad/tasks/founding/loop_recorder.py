"""Runs a script's own loop in plain PyTorch, and reports each step. It is a process of its own.

The loop gets only a few batches in each epoch, so that it passes through all of its epochs quickly. Only
its last epoch runs on for a while, with cheaper checks, to show what the loop does late in an epoch.
`loop_comparison` starts this process, and holds the run's task against what it reports.
"""

import inspect
import math
import os
import pickle
import sys
import time
import traceback
from collections.abc import Collection, Iterable, Iterator
from contextlib import ExitStack, nullcontext, suppress
from copy import copy
from dataclasses import dataclass, field, replace
from itertools import islice
from pathlib import Path
from types import FrameType
from typing import IO, Any, NoReturn

import msgspec
import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.utils.data import DataLoader

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import describe
from swarmgrad.protocol.types.run import TaskSpec
from swarmgrad.tasks.base import Machine
from swarmgrad.tasks.custom.custom import packages_of, script_has_loop
from swarmgrad.tasks.custom.loops import loops_of, with_loop
from swarmgrad.tasks.factory import TaskFactory
from swarmgrad.tasks.founding.loop_calls import Calls
from swarmgrad.tasks.founding.loop_lists import redirect
from swarmgrad.tasks.founding.loop_source import objection_to
from swarmgrad.tasks.founding.scratch import confine
from swarmgrad.tasks.generators import seeded_generators
from swarmgrad.tasks.pytorch.accuracy import EXACT, FLOAT64
from swarmgrad.tasks.pytorch.dealing import batches_of, collate
from swarmgrad.tasks.pytorch.half_precision import autocast_to_float32
from swarmgrad.tasks.pytorch.ready_batches import as_loader
from swarmgrad.tasks.pytorch.samplers import begin_any_epoch
from swarmgrad.tasks.pytorch.script import Part, ScriptTask
from swarmgrad.tasks.pytorch.torch_random import seeded
from swarmgrad.tasks.pytorch.torch_roles import is_fused_zero_point
from swarmgrad.tasks.pytorch.torch_state import (
    find_slots,
    keep_in_evaluation,
    kept_in_evaluation,
    tensor_digest,
)
from swarmgrad.tasks.registry import run_own_code
from swarmgrad.tasks.sources import count
from swarmgrad.tasks.table import shipped_reader

STEPS, LEAST_STEPS_IN_AN_EPOCH = 60, 2
USUAL_LOOP_STEPS = 8
"""For a script without a loop, where nothing can depend on the epoch."""
SECONDS = 120.0
"""A slow model takes fewer steps in each epoch so as to finish in this time. At twice this, the test ends."""
OTHER_LOADERS_SECONDS = 10.0
"""Evaluations are cut short so that together they take about this long."""
MOST_EXTRA_EPOCHS, EXTRA_SECONDS = 300, 20.0
"""A loop that outlasts the task's epochs is followed this far, since it may count steps instead."""
RUNNING_ON_SECONDS = 5.0
"""How long the last epoch goes on after its compared steps."""
SHORT_EPOCH_STEPS = 100
"""An epoch of up to so many steps goes on to its end, since a last step with fewer batches matters there."""
MOST_IDLE_BATCHES, MOST_ACCUMULATED = 8, 1024
COMPARED_BATCHES = 16
"""So many batches show whether the loop has changed its sampler."""

Arrays = dict[str, NDArray[np.float32]]


@dataclass
class Step:
    """One step of the loop's optimizer."""

    epoch: int
    parts: list[Part]
    """The batches whose gradients it adds up."""
    before: Arrays
    gradients: Arrays
    scheduler_steps: int
    """How often the loop had stepped its scheduler by then."""
    momentum: float
    rates: dict[str, float]
    """Of each weight."""
    is_own_loop: bool
    is_short: bool = False
    """Whether it is on an epoch's last, short group of batches. The steps before it were not reported."""
    keeps_zeros: bool = False
    """Whether the loop has ever cleared a gradient to zeros, and not to None."""
    after: Arrays = field(default_factory=dict)
    changed: list[str] = field(default_factory=list)
    """The tensors that the run holds fixed, and that no longer have their first values."""


@dataclass
class End:
    is_own_loop: bool
    fault: str = ""
    """Why the script is to be refused."""
    is_late: bool = False
    """Whether the time was up before the loop got through its epochs."""


class Recorder:
    """Stands between the script's loop and its loader."""

    def __init__(self, given: dict[str, Any], spec: TaskSpec, out: IO[bytes]) -> None:
        """`given` holds the arguments that the script gave to `ScriptTask`."""
        self._given, self._out = given, out
        self._loader: Any = as_loader(given["loader"], "loader")
        self._epochs = int(given["epochs"])
        self._steps_in_an_epoch = max(LEAST_STEPS_IN_AN_EPOCH, STEPS // self._epochs)
        self._whole_steps = max(1, len(self._loader) // int(given["accumulate"]))
        self._whole_batches = self._whole_steps * int(given["accumulate"])
        self._is_own_loop, self._began = True, time.monotonic()
        # In these modes PyTorch computes as usual, but draws the random numbers that the run would draw.
        self._draws = {"exact": EXACT.plain, "float64": FLOAT64.plain}.get(spec.arithmetic or "", nullcontext)
        slots, roles = find_slots(given["model"]), {row.name: row.role for row in spec.tensors}
        self._moving = {name: slots[name] for name, role in roles.items() if role in ("trained", "averaged")}
        self._trained = {name: slots[name].tensor for name, role in roles.items() if role == "trained"}
        fixed = {name: slots[name] for name, role in roles.items() if role == "fixed"}
        self._fixed = {n: (x, x.fingerprint()) for n, x in fixed.items() if not is_fused_zero_point(n, x)}
        self._sample = self._sample_of_batches()
        self._epoch = self._steps = self._batches = 0
        self._calls = Calls(given, self._refuse)
        self._has_skipped = False
        """Whether the loop has taken a batch of this pass without training on it."""
        self._runs_on_until: float | None = None
        """Set once the last compared step is over. No later step is reported."""
        self._progress = self._unfinished = ""
        """How many batches of the last epoch the loop has taken, and has trained on, while more are left."""
        self._short_group = max(0, len(self._loader) - self._whole_batches)
        """The number of batches in an epoch's last group, if that is not whole."""
        self._is_in_short_group = self._owes_short_step = False
        self._scheduler_lag, self._has_cut_a_loader = 0, False
        self._has_run_out = False
        """Whether the loop came to the end of its `range`, and so did not stop early."""
        self._epoch_has_trained, self._deadline = False, self._began + 2 * SECONDS
        self._within_batch = ExitStack()
        self._current: Part | None = None
        self._parts: list[Part] = []
        self._before: Arrays = {}
        self._step: Step | None = None
        self._last_gradients: dict[str, Tensor] = {}
        self._keeps_zeros = False

    def run(self, loop: Iterator[object], packages: Collection[str], *, has_loop: bool) -> NoReturn:
        if not has_loop:
            _move_off_zero(self._trained.values())
        self._send(self._values())
        self._send(objection_to(loop, self._given, packages))
        self._attach()
        try:
            with seeded_generators(b"loop"), autocast_to_float32():
                next(loop, None)
                if not (has_loop or self._batches):
                    self._usual_loop()
        except (Exception, SystemExit) as error:
            frames = traceback.extract_tb(error.__traceback__)
            line = frames[min(1, len(frames) - 1)].lineno
            if self._unfinished or self._epoch + self._epoch_has_trained < self._epochs:
                if self._has_cut_a_loader:  # The loop may have needed all of its rows.
                    self._end(is_late=True)
                self._refuse(f"line {line} failed with {describe(error)}: mend the loop, or delete that line")
        self._finish()

    def _finish(self) -> NoReturn:
        """The loop has come to its own end."""
        # Unless it is the only one, a step before a `break` is left out, since a checkpoint may be loaded.
        if self._steps == 1:
            self._leave_batch()
        self._require_short_step()
        self._require_steps()
        if self._has_run_out:
            self._require_whole_epoch()
        epochs, each = self._epoch + self._epoch_has_trained, self._whole_steps
        counts_steps = (self._epochs - 1) * each <= self._steps <= self._epochs * (each + 1)
        if (epochs > self._epochs and not counts_steps) or (epochs < self._epochs and self._has_run_out):
            own = count(epochs, "epoch")
            self._refuse(f"it has {own}, and the task {self._epochs:,}: give ScriptTask its `epochs`")
        if (epochs < self._epochs or self._unfinished) and not counts_steps and self._is_own_loop:
            self._refuse(
                f"it stops in epoch {epochs:,} of {self._epochs:,}, and a swarm runs them all: delete that "
                "stop, and give ScriptTask the `epochs` that you want"
            )
        self._end()

    def _require_short_step(self) -> None:
        if self._owes_short_step:
            self._refuse(
                f"it takes no step on an epoch's last {count(self._short_group, 'batch')}, as a swarm does: "
                "also step after the epoch's last batch, or choose an `accumulate` that divides len(loader)"
            )

    def _require_whole_epoch(self) -> None:
        """A loop may stop for good at any time. But one that only leaves an epoch trains on other rows."""
        if self._unfinished:
            self._refuse(
                f"it leaves an epoch after {self._unfinished}, and a swarm would train on them all: "
                "delete the `break`, and give the loader only the rows that you want"
            )

    def _require_steps(self) -> None:
        """Only the optimizer's steps are compared, so training without them would go unseen."""
        if self._is_own_loop and self._steps and len(self._parts) > self._given["accumulate"]:
            self._refuse("it goes on training without stepping its optimizer, which a swarm cannot follow")

    def _stop_after_loop(self) -> None:
        """What follows the loop must not run, since it may upload the model, for example."""
        frames = [frame for frame, _ in traceback.walk_stack(sys._getframe())]
        within = frames[: [frame.f_code for frame in frames].index(Recorder.run.__code__)][::-1]
        for frame in within:
            if frame.f_globals is not globals() and (loops := loops_of(frame)):
                break
        else:
            return

        def trace(_: FrameType, event: str, __: object) -> Any:
            # A helper that holds the loop may be called again for further epochs.
            is_done = frame is within[0] or self._epoch + self._epoch_has_trained >= self._epochs
            if event == "line" and frame.f_lineno in loops.outermost:
                self._has_run_out = frame.f_lineno in loops.counter
            if event == "line" and frame.f_lineno > loops.last and is_done:
                self._finish()
            return trace

        sys.settrace(lambda *_: None)
        frame.f_trace = trace

    def _usual_loop(self) -> None:
        """The loop that the arguments of `ScriptTask` describe."""
        last_place = self._epochs * (1 if self._given["schedule_by_epoch"] else self._whole_steps) - 1
        self._is_own_loop, self._epochs = False, USUAL_LOOP_STEPS
        self._steps_in_an_epoch = 1
        model, optimizer, scheduler = (self._given[name] for name in ("model", "optimizer", "scheduler"))
        stepped = [weight for group in optimizer.param_groups for weight in group["params"]]
        lacked = {weight for weight in model.parameters() if weight.requires_grad} - set(stepped)
        for weight in lacked:
            weight.requires_grad_(False)
        resting = kept_in_evaluation(model)
        for weight in lacked:
            weight.requires_grad_(True)
        model.train()
        keep_in_evaluation(model, resting, by_method=True)
        optimizer.zero_grad()
        for batch in (batch for _ in range(self._epochs) for batch in self._loader):
            with suppress(Exception):  # A bad record is no reason to refuse the script.
                (self._given["loss"](batch) / self._given["accumulate"]).backward()
            if len(self._parts) == min(self._given["accumulate"], len(self._loader)):
                if limit := self._given["clip_norm"]:
                    nn.utils.clip_grad_norm_(stepped, limit)
                optimizer.step()
                optimizer.zero_grad()
                # These few steps span the whole schedule, since a scheduler may set more than the rate.
                due = last_place * self._steps // (self._epochs - 1)
                while scheduler and self._calls.scheduler_steps < due <= last_place:
                    scheduler.step()

    def _attach(self) -> None:
        iterate: Any = DataLoader.__iter__

        def batches(loader: DataLoader[Any]) -> Iterator[Any]:
            if loader is self._given["loader"] or loader is self._loader:
                return self._pass()
            (loader := copy(loader)).num_workers = 0
            seconds = OTHER_LOADERS_SECONDS / self._epochs if self._epoch < self._epochs else 0
            return self._for_a_while(iterate(loader), seconds)

        DataLoader.__iter__ = batches  # type: ignore[method-assign, assignment]
        if not isinstance(self._given["loader"], DataLoader):
            redirect(self._given["loader"], self._pass)
        self._given["optimizer"].register_step_pre_hook(_call_closure)
        self._given["optimizer"].register_step_pre_hook(self._note_step)
        for weight in self._trained.values():
            if weight.requires_grad:
                weight.register_post_accumulate_grad_hook(self._note_training)  # type: ignore[no-untyped-call]

    def _for_a_while(self, batches: Iterator[Any], seconds: float) -> Iterator[Any]:
        end = time.monotonic() + seconds
        for batch in batches:
            yield batch
            if time.monotonic() > end:
                self._has_cut_a_loader = True
                return

    def _pass(self) -> Iterator[Any]:
        """It counts as an epoch if the loop trains on it, and not if it only takes a look or evaluates."""
        self._leave_batch()
        self._leave_epoch()
        if self._sample_of_batches() != self._sample:
            self._refuse("it changes which rows its loader draws, which a swarm cannot follow")
        begin_any_epoch(self._loader)  # That sample has seeded the sampler's own generator.
        first_step, idle, self._has_skipped = self._steps, 0, False
        is_last = self._is_own_loop and self._epoch == self._epochs - 1
        # A loop may carry a short group into its next epoch, so only the last epoch has one.
        has_short_group = bool(self._short_group) and self._whole_steps <= SHORT_EPOCH_STEPS
        batches = len(self._loader) if is_last and has_short_group else self._whole_batches
        for number, rows in enumerate(islice(self._loader.batch_sampler, batches), 1):
            self._progress = f"{number:,} of its {batches:,} batches" if is_last and number < batches else ""
            self._is_in_short_group = number > self._whole_batches
            yield self._enter_batch(list(rows))
            idle = 0 if self._current is None else idle + 1
            self._has_skipped |= bool(idle)
            self._leave_batch()
            is_late = time.monotonic() > self._began + SECONDS * (self._epoch + 1) / self._epochs
            is_late |= self._epoch >= self._epochs
            enough = self._steps - first_step >= (1 if is_late else self._steps_in_an_epoch)
            if enough and is_last and self._runs_on_until is None:
                seconds = math.inf if has_short_group else RUNNING_ON_SECONDS
                self._runs_on_until = min(time.monotonic() + seconds, self._deadline)
                self._calls.watch_rates_and_frozen_weights()
            may_run_on = is_last and (
                self._is_in_short_group or time.monotonic() < (self._runs_on_until or 0)
            )
            if (enough and not may_run_on) or idle >= MOST_IDLE_BATCHES:
                break
        if is_last:
            self._unfinished = ""

    def _leave_epoch(self) -> None:
        self._epoch += self._epoch_has_trained
        self._epoch_has_trained = False
        if self._epoch >= self._epochs:
            self._deadline = min(self._deadline, time.monotonic() + EXTRA_SECONDS)

    def _enter_batch(self, rows: list[Any]) -> Any:
        is_late = self._steps and time.monotonic() > self._deadline
        if is_late or self._epoch > self._epochs + MOST_EXTRA_EPOCHS:
            self._end(is_late=self._epoch < self._epochs)
        if len(self._parts) >= MOST_ACCUMULATED:
            self._refuse(f"it goes on for {MOST_ACCUMULATED:,} batches without a step: mend the loop")
        if not self._parts:
            self._before = self._values()
        self._current = Part(rows, derive("loop", self._batches))
        self._batches += 1
        self._within_batch.enter_context(seeded(self._current.seed, torch.device("cpu")))
        self._within_batch.enter_context(self._draws())
        return collate(self._loader, rows)

    def _leave_batch(self) -> None:
        self._within_batch.close()
        self._current = None
        if step := self._step:
            self._step, step.after = None, self._values()
            step.changed = [name for name, (x, first) in self._fixed.items() if x.fingerprint() != first]
            if step.epoch < self._epochs and self._runs_on_until is None and not step.is_short:
                self._send(step)

    def _note_training(self, *_: object) -> None:
        if self._current:
            if self._has_skipped and self._is_own_loop:
                self._refuse(
                    "it skips a batch or fetches one ahead: train on each batch just after you take it, "
                    "and leave unwanted rows out of the data set"
                )
            if not self._epoch_has_trained:
                self._require_short_step()
                self._require_whole_epoch()
            self._unfinished, self._owes_short_step = self._progress, self._is_in_short_group
            self._parts.append(self._current)
            self._current, self._epoch_has_trained = None, True

    def _note_step(self, *_: object) -> None:
        self._note_training()
        if not self._parts:
            self._step = None
            self._refuse(
                "it steps its optimizer without a new batch from the loader that ScriptTask was given: "
                "take each batch from that loader, just before you train on it"
            )
        if not self._steps:
            self._stop_after_loop()
        held = {name: x.grad for name, x in self._trained.items() if x.grad is not None}
        self._keeps_zeros |= any(self._last_gradients.get(name) is x for name, x in held.items())
        self._last_gradients, gradients = held, {name: _array(x) for name, x in held.items()}
        group = self._given["optimizer"].param_groups[0]
        kept = float(group["betas"][0] if "betas" in group else group["momentum"])
        rates = {
            x: float(each["lr"]) for each in self._given["optimizer"].param_groups for x in each["params"]
        }
        self._step = Step(
            self._epoch, self._parts, self._before, gradients, self._calls.scheduler_steps, kept,
            {name: rates.get(weight, 0.0) for name, weight in self._trained.items()},
            self._is_own_loop, self._owes_short_step, self._keeps_zeros,
        )  # fmt: skip
        self._require_scheduler_in_step()
        if self._owes_short_step:  # The loop may take it after its last batch, and then end.
            self._send(replace(self._step, after=self._values()))
        self._parts, self._steps, self._has_run_out, self._owes_short_step = [], self._steps + 1, False, False

    def _require_scheduler_in_step(self) -> None:
        """In the steps that are no longer compared, it must keep the pace that those have shown."""
        by_epoch = self._given["schedule_by_epoch"]
        lag = (self._epoch if by_epoch else self._steps) - self._calls.scheduler_steps
        is_watched = self._runs_on_until is not None and not (by_epoch and self._epoch >= self._epochs)
        if self._given["scheduler"] and is_watched and lag != self._scheduler_lag:
            self._refuse(
                f"it changes how often it steps its scheduler by step {self._steps + 1:,}: "
                "step it always, and let the scheduler itself hold the rate"
            )
        self._scheduler_lag = lag

    def _sample_of_batches(self) -> str:
        return repr((len(self._loader), batches_of(self._loader, b"sample", 0, COMPARED_BATCHES)))

    def _values(self) -> Arrays:
        return {name: _array(slot.current()) for name, slot in self._moving.items()}

    def _send(self, message: object) -> None:
        pickle.dump(message, self._out, pickle.HIGHEST_PROTOCOL)
        self._out.flush()

    def _refuse(self, reason: str) -> NoReturn:
        self._end(reason)

    def _end(self, fault: str = "", *, is_late: bool = False) -> NoReturn:
        """No more of the script runs, not even a `finally` clause."""
        self._send(End(self._is_own_loop, fault, is_late))
        os._exit(0)


def _call_closure(_: object, arguments: tuple[Any, ...], named: dict[str, Any]) -> tuple[Any, Any]:
    """With `optimizer.step(closure)`, the gradients would not exist yet when the step is noted."""
    closure = arguments[1] if arguments[1:] else named.get("closure")
    if closure is None:
        return arguments, named
    with torch.enable_grad():
        loss = closure()
    return (arguments[0], lambda: loss), {}


def _move_off_zero(weights: Iterable[Tensor]) -> None:
    """A weight that starts at zero would hide the gradients of the layers before it for many steps."""
    for weight in weights:
        if not weight.any():
            weight.data.copy_(torch.randn(weight.shape, generator=torch.Generator().manual_seed(0)) / 10)


def _array(tensor: Tensor | None) -> NDArray[np.float32]:
    if tensor is None:
        return np.array(math.nan, np.float32)
    return tensor.detach().to_dense().to("cpu", torch.float32).numpy().copy()


def _take_fixed_tensors(model: nn.Module, spec: TaskSpec, machine: Machine) -> None:
    """A run that continues another keeps that one's values, such as a mean that came from earlier data."""
    slots, founders_bytes = find_slots(model), shipped_reader(spec, machine.read)
    for row in spec.tensors:
        tensor = slots[row.name].tensor
        if row.shipped and str(tensor.dtype) == f"torch.{row.dtype}" and tensor_digest(tensor) != row.digest:
            values = torch.frombuffer(bytearray(founders_bytes(row)), dtype=tensor.dtype)
            tensor.detach().copy_(values.view(row.shape))


def main() -> NoReturn:
    """Reads the task's spec and its shards' folder from standard input. `TMPDIR` is the scratch folder."""
    spec, shards = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=tuple[TaskSpec, bytes])
    scratch = Path(os.environ["TMPDIR"])
    out = open(os.dup(1), "wb")  # noqa: SIM115
    os.dup2(2, 1)  # Whatever the script prints must stay out of the report.
    signature, given = inspect.signature(ScriptTask.__init__), dict[str, Any]()

    def take_arguments(*arguments: Any, **named: Any) -> None:
        (bound := signature.bind(*arguments, **named)).apply_defaults()
        given.update(bound.arguments)

    def start(factory: TaskFactory, setup: object) -> Iterator[object]:
        built = with_loop(factory.build)(setup)
        loop = built if inspect.isgenerator(built) else iter([built])
        next(loop)
        return loop

    # The script's objects must stay as it built them, so nothing takes them over in this process.
    ScriptTask.__init__, TaskFactory.__call__ = take_arguments, start  # type: ignore[method-assign, assignment]
    machine = Machine(lambda name: Path(os.fsdecode(shards), name.hex()))
    loop, _folder = run_own_code(spec, machine)
    assert isinstance(loop, Iterator)
    _take_fixed_tensors(given["model"], spec, machine)
    has_loop = script_has_loop(spec.name)
    confine(scratch)
    Recorder(given, spec, out).run(loop, packages_of(spec.name, spec.code_digest), has_loop=has_loop)
