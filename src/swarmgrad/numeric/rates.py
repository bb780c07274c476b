"""The learning rate and weight decay of each tensor at each step, with the same bits on every machine."""

import math
from bisect import bisect_right
from collections.abc import Sequence
from fnmatch import fnmatchcase
from typing import NamedTuple

from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.numeric.specs import Group, OptimizerSpec, Points, Span, TensorSpec


class StepSize(NamedTuple):
    """How a step compares with a full one."""

    weight: float = 1.0
    """Its aggregate is this share of its batches' mean."""
    stride: float = 1.0
    """It is this share of a step on the schedule. In a run that ends by its steps, each is a whole one."""


FULL_STEP = StepSize()


def learning_rate(spec: OptimizerSpec, step: float, stride: float = 1.0) -> float:
    """The rate after `step` steps. A local step's `stride` is a fraction of one."""
    if not isinstance(spec.schedule, str):
        return spec.learning_rate * along(spec.schedule, step)
    if step < spec.warmup_steps:
        return spec.learning_rate * min(step + stride, spec.warmup_steps) / spec.warmup_steps
    if spec.decay_steps == 0:
        return spec.learning_rate
    start = spec.warmup_steps
    if spec.schedule == "wsd":
        start = max(start, spec.decay_steps - (spec.cooldown_steps or spec.decay_steps // 5))
    progress = max(step - start, 0) / (spec.decay_steps - start) if step < spec.decay_steps else 1.0
    if spec.schedule == "cosine":
        progress = (1 - _cosine(math.pi * progress)) / 2
    return spec.learning_rate * (1 - progress * (1 - spec.final_rate_share))


def momentum(spec: OptimizerSpec, step: float) -> float:
    return along(spec.momentum_schedule, step) if spec.momentum_schedule else spec.momentum


def along(points: Points, step: float) -> float:
    """The value on the straight lines through `points`. It is level before the first and after the last."""
    after = bisect_right(points, step, key=lambda point: point[0])
    if not 0 < after < len(points):
        return points[max(after - 1, 0)][1]
    (x0, y0), (x1, y1) = points[after - 1 : after + 1]
    return y0 + (y1 - y0) * (step - x0) / (x1 - x0)


def stretched(spec: OptimizerSpec, steps: int) -> OptimizerSpec:
    """The same schedules of points, over another number of steps than `decay_steps`."""
    return replace(_with_points_moved(spec, steps, spec.decay_steps), decay_steps=steps)


def in_rounds(spec: OptimizerSpec, length: int) -> OptimizerSpec:
    """The same schedules, counted in rounds of `length` steps."""
    counts = {
        key: -(-getattr(spec, key) // length) for key in ("warmup_steps", "decay_steps", "cooldown_steps")
    }
    return replace(_with_points_moved(spec, 1, length), **counts, average_decay=spec.average_decay**length)


def resized(spec: OptimizerSpec, old: int, new: int, since: int) -> OptimizerSpec:
    """The same schedules by batches, if each step after `since` has `new` batches in place of `old`."""

    def count(steps: int, start: int = since) -> int:
        return steps if steps <= start else start - (start - steps) * old // new

    return replace(
        _with_points_moved(spec, old, new, since) if old != new else spec,
        warmup_steps=count(spec.warmup_steps),
        decay_steps=count(spec.decay_steps),
        cooldown_steps=count(spec.cooldown_steps, 0),
    )


def _with_points_moved(spec: OptimizerSpec, new: int, old: int, since: int = 0) -> OptimizerSpec:
    def moved(points: Points) -> Points:
        return tuple((min(step, since) + max(step - since, 0) * new / old, value) for step, value in points)

    return replace(
        spec,
        schedule=spec.schedule if isinstance(spec.schedule, str) else moved(spec.schedule),
        momentum_schedule=moved(spec.momentum_schedule),
        groups=tuple(replace(group, schedule=moved(group.schedule)) for group in spec.groups),
    )


def _cosine(angle: float) -> float:
    """By its series, up to pi. The last bit of `math.cos` differs between machines."""
    total = 1.0
    for n in range(30, 0, -2):
        total = 1 - total * angle * angle / (n * (n - 1))
    return max(total, -1.0)


def for_tensor(spec: OptimizerSpec, tensor: TensorSpec) -> OptimizerSpec:
    """The settings that apply to one trained tensor."""
    return for_group(spec, *_kind(spec, tensor))


def with_spans(spec: OptimizerSpec, table: Sequence[TensorSpec]) -> OptimizerSpec:
    """Find the stretches of the vector that the groups name, and those that Muon moves."""
    trained = [tensor for tensor in table if tensor.role == "trained" and tensor.size]
    for pattern in (pattern for group in spec.groups for pattern in group.tensors):
        if not any(_is_named(tensor, [pattern]) for tensor in trained):
            raise UserError(
                f"the optimizer has a group for {pattern!r}, which matches no trained tensor: "
                f"their names are like {trained[0].name!r}"
            )
    spans: list[Span] = []
    stop = 0
    for tensor in trained:
        stop, kind = stop + tensor.size, _kind(spec, tensor)
        count, rows, columns = tensor.matrices if spec.name == "muon" and tensor.hidden else (1, 0, 0)
        if spans and not rows and spans[-1] == Span(spans[-1].stop, *kind):
            spans.pop()
        spans += (Span(stop - later * rows * columns, *kind, rows) for later in reversed(range(count)))
    return replace(spec, spans=() if spans == [Span(stop)] else tuple(spans))


def span_rates(
    spec: OptimizerSpec, trainable: int, step: float, size: StepSize = FULL_STEP
) -> tuple[tuple[int, float, float], ...]:
    """For each stretch of the trained floats: where it stops, its rate and its weight decay.

    Short steps together do what full ones would. A decay that is added to the gradient shrinks with it.
    Adam and Muon cancel the gradient's size and see only that it is noisier, so their rate shrinks by the
    root of the stride, and their decay by the stride in all (journal/short-steps.md).
    """
    root = 1.0 if spec.name == "sgd" else math.sqrt(size.stride)
    decay = size.weight if spec.name in ("sgd", "adam") else root
    spans = spec.spans or (Span(trainable),)
    own = {kind: for_group(spec, *kind) for kind in {(span.group, span.decays) for span in spans}}
    rates = {
        kind: (learning_rate(each, step) * root, each.weight_decay * decay) for kind, each in own.items()
    }
    return tuple((span.stop, *rates[span.group, span.decays]) for span in spans)


def _kind(spec: OptimizerSpec, tensor: TensorSpec) -> tuple[int | None, bool]:
    """The first group that names a tensor, and whether the run's own weight decay applies to it."""
    named = (number for number, group in enumerate(spec.groups) if _is_named(tensor, group.tensors))
    return next(named, None), spec.decay_vectors or len(tensor.shape) > 1


def _is_named(tensor: TensorSpec, patterns: Sequence[str]) -> bool:
    return any(fnmatchcase(name, pattern) for pattern in patterns for name in (tensor.name, *tensor.aliases))


def for_group(spec: OptimizerSpec, number: int | None, decays: bool) -> OptimizerSpec:
    """The settings that apply to a group's tensors. None stands for the tensors that no group names."""
    group = Group(()) if number is None else spec.groups[number]
    return replace(
        spec,
        learning_rate=spec.learning_rate if group.learning_rate is None else group.learning_rate,
        weight_decay=spec.weight_decay * decays if group.weight_decay is None else group.weight_decay,
        schedule=group.schedule or spec.schedule,
    )
