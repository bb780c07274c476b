"""What the founder measures on a task before a run, and how a newcomer checks its machine against that."""

import math
import statistics
import time
from collections.abc import Callable, Collection, Iterator, Mapping

import numpy as np
from msgspec.structs import replace

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import Inexact, UserError, describe, is_machines_fault
from swarmgrad.protocol.types.run import FULL_EFFORT, Calibration
from swarmgrad.tasks import small_batches
from swarmgrad.tasks.base import HiddenState, Task, Unfaithful, Vector
from swarmgrad.tasks.sketch import (
    FLOAT64_TOLERANCE,
    Sketch,
    Summary,
    is_wide,
    length,
    matches,
    reference_of,
    signed_chunks,
    sketch,
    summarize,
    vector_digest,
)
from swarmgrad.tasks.survey import Survey, survey
from swarmgrad.tasks.twin import Twin

BATCHES = 4
BATCHES_FOR_FEW_FLOATS = 32
"""Distances between long vectors hardly vary, but between short ones they do."""
FEW_FLOATS = 1000
MANY_BATCHES = 16
RADIUS_FLOOR, RADIUS_CAP = 1e-9, 1e2
"""As multiples of the first radius."""
REPEAT_TOLERANCE = 1e-5
"""A GPU adds in no fixed order, so even one machine need not repeat itself exactly."""
GROSS_DIFFERENCE = 0.05
"""No rounding moves a gradient so far."""
REFERENCE_FLOATS = 512
PLAIN_EFFORTS = 2 * [*range(1, FULL_EFFORT + 1)]
"""Of a plain task's further references. A library may choose other kernels for each size of batch."""
FITTED_SHARE = 1e-3
"""Of the untrained model's radius. A model with shorter gradients counts as fitted."""
CONTROL_BATCHES = 3
HELD_OUT_GRADIENTS, TWIN_GRADIENTS = 6, 2
"""About how many gradients the held-out loss and a second process take as long as."""


def calibrate(
    task: Task,
    seed: int,
    *,
    initial: Vector | None = None,
    twin: Twin | None = None,
    trained: bool = False,
    tell: Callable[[str], None] = lambda _: None,
    progress: Callable[[float], None] = lambda _: None,
) -> Calibration:
    """Measure the first radius and the references, or refuse a task that auditors could not repeat.

    `initial` saves a call of `task.initial()`. `twin` repeats one gradient as another machine would, which
    exposes randomness in the factory and rounding errors that no test within one process can.

    If `initial` is `trained`, the references are at the task's own first parameters, provided that every
    machine can compute those. So no peer has to keep `initial`. `tell` learns of each stage as it begins,
    and `progress` of the share of the work that is done by then, from 0 to 1.
    """
    initial = _checked(task.initial() if initial is None else initial, "initial()")
    trainable = len(initial) - task.buffer_floats
    if not 0 < trainable <= len(initial):
        raise UserError("the task has no trainable parameters: check its initial() and buffer_floats")
    if not np.isfinite(sketch(initial)).all():
        raise UserError("the task's initial parameters are not all finite: fix its initial()")
    initial_digest = vector_digest(initial)
    task.test_device()

    batches = BATCHES if len(initial) > FEW_FLOATS else BATCHES_FOR_FEW_FLOATS
    gradients, done = [], 0.0
    repeating = 1 + (TWIN_GRADIENTS if twin else 0)
    work = batches + HELD_OUT_GRADIENTS + repeating + 1

    def begin(stage: str, cost: float) -> None:
        nonlocal done
        tell(stage)
        progress(done / work)
        done += cost

    for number in range(batches):
        begin(f"gradient {number + 1} of {batches}", 1)
        gradients.append(_finite_gradient(task, initial, _batch(seed, number)))
    begin("the smallest batch, and the held-out loss", HELD_OUT_GRADIENTS)
    _try_smallest_batch(task, initial, _batch(seed, batches))
    if not math.isfinite(task.loss(initial)):
        raise UserError("the task's held-out loss is not finite at the start: check its data and loss")
    if vector_digest(initial) != initial_digest:
        raise UserError("the task writes to the parameters that it is given: make it work on a copy")
    begin("repeating a gradient, here and as an old processor would", repeating)
    # How many batches there is time for varies, and members who migrate each by themselves must agree.
    examples = survey(task, 0 if task.lenient or not (twin or task.bit_reproducible) else None)
    try:
        _check_repeats(task, initial, _batch(seed, 0), gradients[0], examples, twin)
        _check_tables(task, twin)
        radius = first_radius([gradient.sketch for gradient in gradients])
    except UserError:
        longest = max(length(gradient.sketch) for gradient in gradients)
        if not trained or (task.bit_reproducible and longest):
            raise
        # A model that fits its data has gradients of zero or of mere rounding, which say nothing of the task.
        radius = calibrate(task, seed, twin=twin, tell=tell).radius
        if longest > FITTED_SHARE * radius:
            raise
    begin("the references that will test each machine", 1)
    point = reference_point(task, initial, trained=trained)
    found = references(task, point, seed, gradients[0] if point is initial else None)
    progress(1.0)
    return Calibration(
        floats=len(initial),
        trainable=trainable,
        initial_digest=initial_digest,
        radius=radius,
        radius_floor=radius * RADIUS_FLOOR,
        radius_cap=radius * RADIUS_CAP,
        references=found,
        examples=examples,
    )


def reference_point(task: Task, initial: Vector, *, trained: bool) -> Vector:
    return task.initial() if trained and task.portable_initial else initial


def small_references(
    task: Task, point: Vector, seed: int, twin: Twin, drawn: Collection[str]
) -> tuple[bytes, ...]:
    """For a task whose code has `drawn` on its surroundings. Refuses it if others would change a gradient."""
    own = small_batches.record(task, point, batch := _batch(seed, 0))
    elsewhere = twin.small_batches_elsewhere(point, batch, len(own))
    # A batch that fails only there may need a real name, such as its user's.
    found = [theirs or ours for theirs, ours in zip(elsewhere, own, strict=False)]
    if not small_batches.agree(task, point, batch, found):
        raise HiddenState(
            "auditors could not repeat this task, because its gradients differ on another date, host or "
            f"account. It reads `{'`, `'.join(sorted(drawn))}`: use its seeds and `setup.options` instead"
        )
    return own


def references(task: Task, point: Vector, seed: int, known: Summary | None = None) -> tuple[bytes, ...]:
    """What `self_test` compares with. `known` saves computing the gradient at `point` itself."""
    return tuple(_references(task, point, seed, known))


def _references(task: Task, point: Vector, seed: int, known: Summary | None = None) -> Iterator[bytes]:
    batch = _batch(seed, 0)
    yield _reference(known or _gradient(task, point, batch))
    point = weathered(point, len(point) - task.buffer_floats)
    yield _reference(_gradient(task, point, batch))
    for number, effort in enumerate(PLAIN_EFFORTS if _is_plain(task) else ()):
        yield small_batches.reference(task, point, batch, number, effort=effort)
    if _is_plain(task):
        yield _own_rounding()


def _own_rounding() -> bytes:
    """A task that computes in float64 without saying so hides another processor, until its values vanish."""
    x = np.arange(1, 1 + 37 * 53).reshape(37, 53) / 499
    results = x @ np.sqrt(x).T, x @ x[0], x[:, 0] @ x, np.exp(-x), np.log(x), np.tanh(x)
    return derive("rounding", *(result.tobytes() for result in results))


def _is_plain(task: Task) -> bool:
    return not (task.bit_reproducible or task.in_float64)


def self_test(
    task: Task, initial: Vector | None, calibration: Calibration, seed: int, *, passed: bool = False
) -> None:
    """Refuse to take part from a machine whose honest gradients would fail an audit.

    Without `initial`, the test is at the task's own first parameters. A machine that has `passed` before,
    with the same settings, repeats only as many of the small batches as a slow task has time for.
    """
    until = time.monotonic() + small_batches.RETEST_SECONDS if passed else math.inf
    remedy = "use the founder's library versions, and the cpu device if another one fails"
    if _is_plain(task):
        remedy = (
            "a plain task needs a processor and library versions like the founder's, the cpu device and "
            '--threads 1. Any machine can join a run, or a successor, with arithmetic = "float64"'
        )
    if calibration.small_references:
        remedy = f"give the environment variables that the task reads the founder's values. Also, {remedy}"
    task.test_device()
    if survey(task, calibration.examples[0]) != calibration.examples:
        raise UserError(
            "this machine makes other examples from the run's data than the founder's: use the founder's "
            "files and library versions"
        )
    if name := _unlike_table(task, task.founders_table_digests):
        raise UserError(
            f"this machine computes other bytes in `{name}` than the founder's: use the founder's library "
            "versions, or ask for a successor in which that is a buffer of the model"
        )
    start = task.initial() if initial is None else initial
    for reference, own in zip(calibration.references, _references(task, start, seed), strict=False):
        if not matches(task, own, reference):
            raise UserError(f"this machine does not reproduce the run's reference gradient: {remedy}")
    if not small_batches.agree(task, start, _batch(seed, 0), calibration.small_references, until):
        raise UserError(f"this machine does not reproduce the run's reference gradients: {remedy}")


def proven_batches(seed: int) -> list[bytes]:
    """The seeds of batches that had a finite gradient when the run with this seed was founded."""
    return [_batch(seed, number) for number in range(CONTROL_BATCHES)]


def weathered(initial: Vector, trainable: int) -> Vector:
    """Parameters like those of a model in training, and the same bytes on every machine.

    A layer that starts at or near zero hides the layers behind it, so here none is small. No sign changes.
    """
    point = initial.copy()
    weights = point[:trainable]
    typical = math.sqrt(np.einsum("i,i", weights, weights, dtype=np.float64) / len(weights)) or 1.0
    least = np.float32(2.0 ** round(math.log2(typical / 8)))
    for span, signs in signed_chunks("weathered", trainable):
        moved = weights[span] * (1 + signs / np.float32(16))
        weights[span] = np.copysign(np.maximum(np.abs(moved), least), np.where(moved == 0, signs, moved))
    return point


def _batch(seed: int, number: int) -> bytes:
    return derive("calibration", seed, number)


def _reference(gradient: Summary) -> bytes:
    return reference_of(gradient, REFERENCE_FLOATS)


def _checked(vector: object, source: str) -> Vector:
    if not (isinstance(vector, np.ndarray) and vector.dtype == np.float32 and vector.ndim == 1):
        raise UserError(f"the task's {source} must return a one-dimensional float32 NumPy array")
    return np.ascontiguousarray(vector)


def _gradient(task: Task, parameters: Vector, batch: bytes, share: float = 1.0) -> Summary:
    gradient = _checked(task.gradient(parameters, batch, share), "gradient()")
    if len(gradient) != len(parameters):
        raise UserError(f"the task's gradient() must return {len(parameters)} floats, not {len(gradient)}")
    return summarize(task, gradient)


def _finite_gradient(task: Task, parameters: Vector, batch: bytes, share: float = 1.0) -> Summary:
    gradient = _gradient(task, parameters, batch, share)
    if not np.isfinite(gradient.sketch).all():
        cause = "check its data and loss" if share == 1 else "round the batch's size up"
        raise UserError(f"the task's gradient is not finite on {share:.1%} of a batch: {cause}")
    return gradient


def _try_smallest_batch(task: Task, parameters: Vector, batch: bytes) -> None:
    try:
        _finite_gradient(task, parameters, batch, 1 / FULL_EFFORT)
    except Exception as error:
        if isinstance(error, UserError | OSError) or is_machines_fault(error):
            raise
        _gradient(task, parameters, batch)  # A bad record fails here too, with its own error.
        raise UserError(
            f"the task fails on part of a batch, which the tests of machines take, with {describe(error)}: "
            "take the batch's size from its tensors, and not from a constant"
        ) from error


def _check_repeats(
    task: Task, initial: Vector, batch: bytes, first: Summary, examples: Survey, twin: Twin | None
) -> None:
    """Refuse a task that does not repeat `first`. A plain one need do so only on this kind of processor."""
    old = not _is_plain(task)
    again = _gradient(task, initial, batch)
    afresh, others = twin.repeat(initial, batch, examples[0], old=old) if twin else (first, examples)
    here, elsewhere = again.difference(first), afresh.difference(first)
    if not here <= REPEAT_TOLERANCE or again.digest != first.digest:
        if afresh is first:
            cause = "it uses unseeded randomness or keeps state between calls: use the arguments alone"
        elif elsewhere < here / 100:
            cause = "it keeps state between calls: compute each gradient from the arguments alone"
        else:
            cause = "its gradient uses unseeded randomness: derive it from the batch's seed"
    elif not task.bit_reproducible and not elsewhere <= GROSS_DIFFERENCE:
        cause = "its factory uses unseeded randomness, or it reads the local date: derive all from setup.seed"
    elif not old and (afresh.digest != first.digest or others != examples):
        cause = "a second process rounds it differently: compute in float64, and derive all from setup.seed"
    elif is_wide(task) and (others != examples or elsewhere > FLOAT64_TOLERANCE):
        cause = (
            "another processor rounds a part of it differently: compute in float64 "
            "whatever NumPy or the factory computes, or load it from a file"
        )
    elif afresh.digest != first.digest or others != examples:
        at_home, others = (
            twin.repeat(initial, batch, examples[0], abroad=False, old=old) if twin else (afresh, others)
        )
        if at_home.digest == first.digest and others == examples:
            raise Inexact(
                "it reads the local date or time zone, which differ between peers",
                "name a zone in its code, as in datetime.fromtimestamp(stamp, timezone.utc)",
            )
        raise Inexact(
            "another processor gets other bytes, as from data that is computed outside ExactMode",
            "do not declare it exact or bit_reproducible",
        )
    else:
        return
    raise UserError(f"auditors could not repeat this task, because {cause}")


def _check_tables(task: Task, twin: Twin | None) -> None:
    """A batch may read only a few entries of a table, so no gradient shows that the others agree."""
    if name := _unlike_table(task, twin.tables if twin else {}):
        raise (Inexact if task.bit_reproducible else Unfaithful)(
            f"another processor gets other bytes in `{name}`",
            "make that a buffer of the model, which every peer gets from the founder",
        )


def _unlike_table(task: Task, theirs: Mapping[str, str]) -> str | None:
    """Another release may find other tables, so only those count that both have."""
    return next(
        (name for name, own in task.built_table_digests.items() if theirs.get(name, own) != own), None
    )


def with_room_for_noise(calibration: Calibration, step_batches: int) -> Calibration:
    """The first radius suits the mean of many batches. That of a few is longer, and varies more."""
    return replace(calibration, radius=calibration.radius * math.sqrt(max(1, MANY_BATCHES / step_batches)))


def first_radius(gradients: list[Sketch]) -> float:
    """Wide enough for honest noise, and for a noise-free gradient to fit in the ball of half of it."""
    mean = np.mean(gradients, axis=0)
    # Each gradient pulls the mean of so few towards itself.
    correction = math.sqrt(len(gradients) / (len(gradients) - 1))
    distance = correction * statistics.median(length(gradient - mean) for gradient in gradients)
    radius = max(2 * distance, 2.5 * length(mean))
    if radius == 0:
        raise UserError("the task's gradient is zero at the start, so it cannot learn: check its initial()")
    return radius
