"""Asks the task for gradients, packs them, and judges other members'."""

import gc
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial

import numpy as np

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import DiskError, Inexact, UserError, describe, has_lost_device, is_machines_fault
from swarmgrad.node.compute import last_digits
from swarmgrad.node.compute.divergence import diverged, is_finite
from swarmgrad.numeric.codec import SMALLEST, Codec
from swarmgrad.protocol.jobs import Contribution, Unsteady
from swarmgrad.protocol.rules.training import gradients, roots
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.rules.training.roots import Answer
from swarmgrad.protocol.rules.trials import claims
from swarmgrad.protocol.rules.trials.claims import Claim, Expected, Failure, Shown
from swarmgrad.protocol.types.blocks import Finding
from swarmgrad.protocol.types.run import Run
from swarmgrad.tasks.base import DamagedData, HiddenState, Vector
from swarmgrad.tasks.founding.calibrate import proven_batches
from swarmgrad.tasks.shaking import shaken_error

MEMORY_WAITS = (0.0, 0.5, 2.0)
"""Seconds before each further attempt at a gradient for which the memory or the device failed."""
NOT_FINITE = "the gradient is not finite"
LONG_FLOATS, HASHED_COLUMNS = 1 << 20, 30
"""A longer gradient is cut into columns even if only its root is needed, so that each fits in the cache."""
SAMPLED_FLOATS, SECRET_FLOATS = 4096, 64
DROPPED_BITS, ODD_OFFSET = 13, 0x0AAB
"""A secret leaves out each value's last bits, and is cut where no round number lies."""


class NoGradient(Exception):
    def __init__(self, failure: Failure) -> None:
        self.failure = failure


class Calculator:
    def __init__(
        self,
        run: Run,
        control: Callable[[Vector, bytes], Vector],
        compute: Callable[[Vector, GradientSpec], Vector],
    ) -> None:
        """Each calls the task once: `control` on the whole batch of a seed, and `compute` for a step."""
        self._run, self._control, self._compute = run, control, compute

    def gradient(self, parameters: Vector, spec: GradientSpec) -> Vector:
        """A finite gradient, in the task's own buffer. Raises `NoGradient` if this batch has none."""
        return last_digits.settled(self._run, self._as_computed(parameters, spec))

    def _as_computed(self, parameters: Vector, spec: GradientSpec) -> Vector:
        compute = partial(self._compute, parameters, spec)
        result = _attempt(compute)
        if isinstance(result, Failure) and not result.by_machine:
            result = _attempt(compute)
        if not isinstance(result, Failure):
            return result
        if not result.by_machine:
            self._blame_batch(parameters, spec, result)
        raise NoGradient(result)

    def _blame_batch(self, parameters: Vector, spec: GradientSpec, failure: Failure) -> None:
        """If the batches that worked for the founder fail too, the machine or the model is at fault."""
        for seed in proven_batches(self._run.seed):
            control = _attempt(partial(self._control, parameters, seed))
            if not isinstance(control, Failure) or control.by_machine:
                return
        if failure.reason == NOT_FINITE:
            raise diverged(f"no gradient is finite at step {spec.step}")
        raise UserError(f"every batch fails on this machine at step {spec.step} ({failure.reason})")

    def expect(self, parameters: Vector, spec: GradientSpec, shown: Shown | None = None) -> Expected | None:
        """What a judge holds a root against. None if this machine could not find out."""
        try:
            computed = self._as_computed(parameters, spec)
        except NoGradient as error:
            return None if error.failure.by_machine else error.failure
        own = self.answer(last_digits.settled(self._run, computed), spec)
        if self._run.task.arithmetic != "float64":
            return own
        computed = computed.copy()
        try:
            change = shaken_error(computed, partial(self._as_computed, parameters, spec))
        except NoGradient as error:
            return None if error.failure.by_machine else own._replace(unsure_root=True, unsure_secret=True)
        others = [self.answer(other, spec) for other in last_digits.extremes(self._run, computed, change)]
        return own._replace(
            unsure_root=any(other.root != own.root for other in others),
            unsure_secret=any(other.secret != own.secret for other in others),
            gap=last_digits.gap(self._run, computed, change, spec, shown) if shown else 0,
        )

    def repeat(
        self, parameters: Vector, spec: GradientSpec, columns: int = 0
    ) -> Answer | Contribution | None:
        """With its inputs, if they are wanted for some `columns`. None if this machine failed."""
        try:
            gradient = self.gradient(parameters, spec)
        except NoGradient as error:
            return None if error.failure.by_machine else Answer(b"")
        if columns:
            return self.pack(gradient, spec, Codec(len(gradient), columns, self._run.precision))
        return self.answer(gradient, spec)

    def answer(self, gradient: Vector, spec: GradientSpec) -> Answer:
        columns = 1 if len(gradient) < LONG_FLOATS else HASHED_COLUMNS
        codec = Codec(len(gradient), columns, self._run.precision)
        root, _ = roots.of_inputs(codec, spec, codec.encode(gradient, spec.rounding_key))
        return Answer(root, _secret_of(gradient))

    def pack(self, gradient: Vector, spec: GradientSpec, codec: Codec) -> Contribution:
        made = Contribution.of(codec, spec, codec.encode(gradient, spec.rounding_key))
        return replace(made, secret=_secret_of(gradient))

    def second_thoughts(
        self, parameters: Vector, made: Contribution, codec: Codec
    ) -> Failure | Unsteady | None:
        """Check my own inputs as another member would. None if they may be signed."""
        spec = made.spec
        try:
            gradient = self.gradient(parameters, spec)
        except NoGradient as error:
            return error.failure if error.failure.by_machine else Unsteady.of_gradient(spec.step)
        return None if self.pack(gradient, spec, codec) == made else Unsteady.of_gradient(spec.step)

    def judge(self, parameters: Vector, claim: Claim) -> Finding | Unsteady | None:
        """All that a juror does for a charge of a wrong gradient."""
        spec = gradients.disputed(claim.accusation)[0]
        if (expected := self.expect(parameters, spec, claim.shown)) is None:
            return None
        claim = replace(claim, expected=expected)
        # A doubt may also come of a machine that does not repeat itself.
        sure = isinstance(expected, Answer) and not (expected.unsure_root or expected.unsure_secret)
        cleared = sure and claims.check(claim) is Finding.INNOCENT
        return Finding.INNOCENT if cleared else self.confirm(parameters, claim)

    def confirm(self, parameters: Vector, claim: Claim) -> Finding | Unsteady | None:
        """Compute a gradient again whose input has failed `claims.check`, before anybody acts on that."""
        spec, first = gradients.disputed(claim.accusation)[0], claim.expected
        if (second := self.expect(parameters, spec, claim.shown)) is None:
            return None
        if isinstance(first, Answer) and isinstance(second, Answer):
            steady = (first.root, first.secret) == (second.root, second.secret)
        else:
            steady = type(first) is type(second)
        return claims.check(replace(claim, expected=second)) if steady else Unsteady.of_gradient(spec.step)


def _secret_of(gradient: Vector) -> bytes:
    """Only values that packing keeps count, so that a zero's sign cannot matter."""
    sample = gradient[:: len(gradient) // SAMPLED_FLOATS | 1]
    kept = sample[np.abs(sample) >= SMALLEST].astype("<f4").view("<u4")
    return digest((kept[:: len(kept) // SECRET_FLOATS or 1] + ODD_OFFSET >> DROPPED_BITS).tobytes())


def _attempt(compute: Callable[[], Vector]) -> Vector | Failure:
    """Memory may come free, so only the machine's own failures are waited out."""
    result = _once(compute)
    for seconds in MEMORY_WAITS:
        if not (isinstance(result, Failure) and result.by_machine):
            break
        gc.collect()
        time.sleep(seconds)
        result = _once(compute)
    return result


def _once(compute: Callable[[], Vector]) -> Vector | Failure:
    try:
        gradient = compute()
    except DamagedData:
        raise
    except (HiddenState, Inexact) as error:
        # A liar can choose the batch, so this must neither stop its checkers nor spare it their check.
        return Failure(str(error), refused=True)
    except (UserError, DiskError):
        raise
    except Exception as error:
        if has_lost_device(error):
            raise UserError(f"the device has failed ({describe(error)}): start the peer again") from error
        if is_machines_fault(error):
            return Failure(describe(error), by_machine=True)
        return Failure(f"the task raised {type(error).__name__}: {error}")
    return gradient if is_finite(gradient) else Failure(NOT_FINITE)
