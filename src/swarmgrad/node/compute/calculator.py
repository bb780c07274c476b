"""Asks the task for gradients, packs them, and judges other members'."""

import gc
import math
import time
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial

import numpy as np

from swarmgrad.crypto.hashing import Blob, digest
from swarmgrad.errors import DiskError, Inexact, UserError, describe, has_lost_device, is_machines_fault
from swarmgrad.node.compute.counting import counts, without_noise
from swarmgrad.node.compute.divergence import diverged, is_finite
from swarmgrad.numeric.codec import SMALLEST, Codec
from swarmgrad.protocol.jobs import Contribution, Unsteady
from swarmgrad.protocol.rules.training import gradients, roots
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.rules.training.roots import Answer
from swarmgrad.protocol.rules.trials import claims
from swarmgrad.protocol.rules.trials.claims import Claim, Expected, Failure
from swarmgrad.protocol.types.blocks import Finding
from swarmgrad.protocol.types.run import Run
from swarmgrad.protocol.types.statements import Input, read_as
from swarmgrad.tasks.base import DamagedData, HiddenState, Vector
from swarmgrad.tasks.fitted import has_fitted, lasting_errors
from swarmgrad.tasks.founding.calibrate import proven_batches
from swarmgrad.tasks.sketch import length, relative_distance
from swarmgrad.tasks.wobble import RARE_WOBBLES, allowances

MEMORY_WAITS = (0.0, 0.5, 2.0)
"""Seconds before each further attempt at a gradient for which the memory or the device failed."""
NOT_FINITE = "the gradient is not finite"
WIDEST_JUMP = 0.5
"""As a share of a slice. No kink has moved a gradient by a fifth of this, so wider gaps get no nudges."""
LONG_FLOATS, HASHED_COLUMNS = 1 << 20, 30
"""A longer gradient is cut into columns even if only its root is needed, so that each fits in the cache."""
SECRET_FLOATS = 4096
LEAST_LENGTH = 0.003
"""As a share of the first radius."""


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
        gradient, calibration = self._as_computed(parameters, spec), self._run.calibration
        return without_noise(gradient, calibration.trainable) if calibration.in_float64 else gradient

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

    def vet(self, parameters: Vector, spec: GradientSpec, inputs: Sequence[Blob]) -> bool | None:
        """Whether the inputs to all columns count, in a task in float64. None if this machine failed."""
        calibration, packed = self._run.calibration, [blob.data for blob in inputs]
        codec = Codec(calibration.floats, len(inputs), self._run.precision)

        def unsure() -> float:
            return self._lasting_errors(parameters, spec)[0]

        try:
            gradient = self._as_computed(parameters, spec)
            return counts(codec, gradient, calibration.trainable, packed, spec.rounding_key, unsure)
        except NoGradient as error:
            return None if error.failure.by_machine else False

    def expect(
        self, parameters: Vector, spec: GradientSpec, columns: int, wanted: Sequence[int]
    ) -> dict[int, Expected] | None:
        """What the inputs for some of the columns should be. None if this machine could not find out."""
        try:
            gradient = self.gradient(parameters, spec)
        except NoGradient as error:
            return None if error.failure.by_machine else dict.fromkeys(wanted, error.failure)
        if self._run.calibration.exact:
            return dict.fromkeys(wanted, self.answer(gradient, spec))
        codec = Codec(len(gradient), columns, self._run.precision)
        return {index: codec.take(index, gradient) for index in wanted}

    def repeat(self, parameters: Vector, spec: GradientSpec) -> Answer | None:
        """None if this machine failed."""
        try:
            return self.answer(self.gradient(parameters, spec), spec)
        except NoGradient as error:
            return None if error.failure.by_machine else Answer(b"")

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
        spec, calibration = made.spec, self._run.calibration
        try:
            gradient = self.gradient(parameters, spec)
        except NoGradient as error:
            return error.failure if error.failure.by_machine else Unsteady.of_gradient(spec.step)
        if calibration.exact:
            return None if self.pack(gradient, spec, codec) == made else Unsteady.of_gradient(spec.step)
        for column, blob in enumerate(made.inputs):
            values = codec.take(column, gradient)
            slack = claims.slack(values, calibration.suspend_gap)
            if not codec.fits(column, values, slack, blob.data, spec.rounding_key):
                if length(codec.gaps(column, values, blob.data)) > calibration.suspend_gap * length(values):
                    return Unsteady.of_gradient(spec.step)
                return Failure("two computations of this gradient were rounded too differently")
        return None

    def judge(self, parameters: Vector, claim: Claim) -> Finding | Unsteady | None:
        """All that a juror does for a charge of a wrong gradient."""
        spec, given = gradients.disputed(claim.accusation)
        if (results := self.expect(parameters, spec, given.columns, [given.column])) is None:
            return None
        claim = replace(claim, expected=results[given.column])
        return (
            Finding.INNOCENT if claims.check(claim) is Finding.INNOCENT else self.confirm(parameters, claim)
        )

    def confirm(self, parameters: Vector, claim: Claim) -> Finding | Unsteady | None:
        """Compute a gradient again whose input has failed `claims.check`, before anybody acts on that."""
        (spec, given), first = gradients.disputed(claim.accusation), claim.expected
        if (results := self.expect(parameters, spec, given.columns, [given.column])) is None:
            return None
        if not self._agree(first, results[given.column]):
            return Unsteady.of_gradient(spec.step)
        if not isinstance(first, np.ndarray):
            return claims.check(claim)
        try:
            unsure, grain = self._grain(parameters, claim, first)
        except NoGradient:
            return None
        claim = replace(claim, grain=grain)
        if self._is_far(claim, given, first, unsure):
            return claims.check(claim)
        return self._allow_for_wobble(parameters, claim, spec, first)

    def _agree(self, first: Expected | None, second: Expected) -> bool:
        if isinstance(first, np.ndarray) and isinstance(second, np.ndarray):
            return relative_distance(second, first) <= self._run.calibration.suspend_gap
        return type(first) is type(second) and (isinstance(first, Failure) or first == second)

    def _is_far(self, claim: Claim, given: Input, values: Vector, unsure: float) -> bool:
        """Near an optimum a gradient is little but rounding error, so a slice has a least length."""
        gaps = claim.view.codec(given.columns).gaps(given.column, values, claim.exhibits[0].data)
        least = LEAST_LENGTH * max(self._run.calibration.radius, unsure) / math.sqrt(given.columns)
        return length(gaps.astype(np.float64)) > WIDEST_JUMP * max(length(values), least)

    def _grain(self, parameters: Vector, claim: Claim, values: Vector) -> tuple[float, Vector | None]:
        """The batch's unsure length, and the differences in last digits that no nudge brings out."""
        spec, given = gradients.disputed(claim.accusation)
        unsure, room = self._lasting_errors(parameters, spec)
        if not has_fitted(values, given.columns, unsure):
            return 0.0, None
        return unsure, claim.view.codec(given.columns).take(given.column, room) * (values != 0)

    def _lasting_errors(self, parameters: Vector, spec: GradientSpec) -> tuple[float, Vector]:
        def gradient_at(point: Vector) -> Vector:
            gradient = _attempt(partial(self._control, point, spec.batch_seed))
            if isinstance(gradient, Failure) and gradient.by_machine:
                raise NoGradient(gradient)
            return np.zeros_like(point) if isinstance(gradient, Failure) else gradient

        calibration = self._run.calibration
        return lasting_errors(parameters, calibration.trainable, gradient_at, calibration.radius)

    def _allow_for_wobble(
        self, parameters: Vector, claim: Claim, spec: GradientSpec, values: Vector
    ) -> Finding | None:
        given = read_as(claim.accusation.statement, Input)
        codec, widest = claim.view.codec(given.columns), np.zeros_like(values)

        def move(point: Vector) -> Vector:
            if isinstance(gradient := _attempt(partial(self._compute, point, spec)), Failure):
                raise NoGradient(gradient)
            moved = codec.take(given.column, gradient) - values
            np.maximum(widest, np.abs(moved), out=widest)
            return moved

        try:
            for wobble, jump in allowances(parameters, self._run.calibration.trainable, move):
                expected = values if jump is None else values + jump
                if claims.check(replace(claim, expected=expected, wobble=wobble)) is Finding.INNOCENT:
                    return Finding.INNOCENT
        except NoGradient:
            return None
        rare = claims.check(replace(claim, wobble=RARE_WOBBLES * widest))
        return Finding.NEAR if rare is Finding.INNOCENT else Finding.GUILTY


def _secret_of(gradient: Vector) -> bytes:
    """Only values that packing keeps count, so that a zero's sign cannot matter."""
    sample = gradient[:: len(gradient) // SECRET_FLOATS | 1]
    return digest(sample[np.abs(sample) >= SMALLEST].astype("<f4").tobytes())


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
