"""The optimizer of one round, which begins with no past.

An AdamW that began as usual would take a full step on every value at once, however little its gradient says,
and with rare tokens that ruins a run. So each second moment begins as a mean over many rows, which gives
way to its own squares (journal/moments-in-rounds.md). A task that can count its tokens knows better than that
how large each row's gradients will be (journal/better-rounds.md).
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmgrad.numeric.muon import MATRIX, Array, orthogonalized
from swarmgrad.numeric.rates import for_tensor, learning_rate, momentum
from swarmgrad.numeric.specs import OptimizerSpec, TensorSpec
from swarmgrad.tasks.workspace import Workspace

POOL_WEIGHT = 19
"""For how many gradients the mean over many rows counts in a second moment. That is a `beta2` of 0.95."""
SPARE_USES = 4
"""Each token counts as if a round had it so many more times, since one round says little of a rare one."""
RAMP = 0.3
"""In a tuned round the rate rises from 1 - RAMP to 1 + RAMP times itself, since early steps know least."""
EXTRA_STEPS = 4
"""Its last step goes on for up to so many more, to spend the momentum that the round would otherwise drop."""

Formula = Callable[..., Array]


class Place(NamedTuple):
    """Where a tensor lies in the vector. One with more than two axes is a matrix with long rows."""

    tensor: TensorSpec
    span: slice

    @property
    def rows(self) -> int:
        return self.tensor.shape[0] if len(self.tensor.shape) > 1 else 1

    def matrix(self, vector: Array) -> Array:
        return self.shaped(vector[..., self.span])

    def shaped(self, part: Array) -> Array:
        return part.reshape(*part.shape[:-1], self.rows, -1)


def places_of(table: Sequence[TensorSpec]) -> Iterator[Place]:
    start = 0
    for tensor in table:
        if tensor.role in ("trained", "averaged") and tensor.size:
            yield Place(tensor, slice(start, start + tensor.size))
            start += tensor.size


def _shares(uses: NDArray[np.int64]) -> Array:
    """A column of how common each row's token is. Its mean is 1."""
    counts = uses[:, None] + SPARE_USES
    return (counts * len(counts) / counts.sum()).astype(np.float32)


class LocalOptimizer:
    """Moves `point`, which holds the whole vector, one tensor at a time."""

    def __init__(
        self,
        spec: OptimizerSpec,
        places: Sequence[Place],
        space: Workspace,
        point: Array,
        length: int,
        uses: Mapping[str, NDArray[np.int64]],
    ) -> None:
        """The round has `length` steps. `uses` are its `Task.row_uses`."""
        self._count = length
        self._shares = {name: space.load(_shares(counts)) for name, counts in uses.items()}
        self._spec, self._places, self._space, self._point = spec, places, space, point
        self._specs = [for_tensor(spec, place.tensor) for place in places]
        self._sums: dict[int, Array] = {}
        """Each tensor's momentum."""
        self._squares: dict[int, Array] = {}
        self._forgotten = 1.0
        """The weight that a momentum still gives to its start at zero."""
        self._beta2 = self._pooled = 1.0
        """What this step keeps of a second moment, and the weight that the mean over rows still has."""
        self._steps = 0

    def step(self, gradient: Array, time: float | None) -> None:
        """`time` counts the swarm's steps. Without a time, every rate is at its peak."""
        kept = self._spec.momentum if time is None else momentum(self._spec, time)
        self._forgotten *= kept
        self._steps += 1
        self._beta2 = min(self._spec.beta2, 1 - 1 / (POOL_WEIGHT + self._steps))
        self._pooled *= self._beta2
        excess = self._excess(gradient) if self._spec.clip_norm else None
        for number, (place, spec) in enumerate(zip(self._places, self._specs, strict=True)):
            weights, slope = place.matrix(self._point), self._slope(gradient, place)
            if place.tensor.role == "averaged":
                weights -= slope
                continue
            rate = spec.learning_rate if time is None else self._rate(spec, time)
            slope = slope if excess is None else slope / excess
            shrink = 1 - rate * spec.weight_decay
            if spec.weight_decay and spec.name in ("sgd", "adam"):
                # It passes through the momentum, as in PyTorch.
                slope, shrink = slope + weights * spec.weight_decay, 1
            self._move(weights, shrink, rate, *self._direction(number, slope, kept))

    def _rate(self, spec: OptimizerSpec, time: float) -> float:
        rate = learning_rate(spec, time, 1 / self._count)
        if not spec.tuned_rounds:
            return rate
        rate *= 1 + RAMP * ((2 * self._steps - 1) / self._count - 1)
        return rate * (1 + min(EXTRA_STEPS, self._count / 4)) if self._steps == self._count else rate

    def _move(self, weights: Array, shrink: float, rate: float, direction: Formula, *arrays: Array) -> None:
        self._space.evaluate(
            lambda old, *others: [old * shrink - direction(*others) * rate], weights, *arrays, into=[weights]
        )

    def _slope(self, gradient: Array, place: Place) -> Array:
        return place.shaped(self._space.part(gradient, place.span))

    def _excess(self, gradient: Array) -> Array:
        """How many times longer than `clip_norm` the gradient is, and at least 1."""
        return (self._length(gradient) * (1 / self._spec.clip_norm)).clip(min=1)

    def _length(self, gradient: Array) -> Array:
        square: Array = 0.0
        for place in self._places:
            if place.tensor.role == "trained":
                slope = self._slope(gradient, place)
                square = self._space.mean(slope * slope, MATRIX) * place.tensor.size + square
        return self._space.sqrt(square)

    def _direction(self, number: int, slope: Array, kept: float) -> tuple[Any, ...]:
        """A formula for it, and the arrays that it takes."""
        spec, space, earlier = self._spec, self._space, self._sums.get(number)
        muon = spec.name == "muon" and bool(self._places[number].tensor.hidden)
        if spec.name == "sgd" and earlier is None:
            # From rest, a full step could start a swing that ends the round farther away than it began.
            slope = slope * (1 / (1 + kept))

        def advanced(slope: Array, total: Array = 0.0) -> list[Array]:
            total = total * kept + slope
            return (
                [total, total * kept + slope] if muon or (spec.name == "sgd" and spec.nesterov) else [total]
            )

        def scaled(total: Array, square: Array, pool: Array = None) -> Array:
            if pool is not None:
                square = square + pool * (self._pooled / (1 - self._pooled))
            direction = total / (space.sqrt(square) + spec.epsilon) * ((1 - kept) / (1 - self._forgotten))
            # The mean of mostly unused rows would make a busy row's steps far longer than Adam's.
            return direction if spec.name == "muon" else direction.clip(min=-1, max=1)

        held = [] if earlier is None else [space.fetch(earlier)]
        totals = space.evaluate(advanced, slope, *held, into=held)
        # Muon's iterations round it to 8 bits anyway.
        self._sums[number] = space.stow(totals[0], earlier, short=muon)
        if spec.name == "sgd":
            return (lambda total: total), totals[-1]
        if muon:
            return (lambda x: x * spec.muon_gain), self._orthogonalized(
                totals[1], self._places[number].tensor
            )
        return scaled, totals[0], *self._second_moment(number, slope)

    def _orthogonalized(self, ahead: Array, tensor: TensorSpec) -> Array:
        if tensor.hidden != "stack":
            return orthogonalized(ahead, self._space)
        count, *sides = tensor.matrices
        for row in (ahead[..., number, :] for number in range(count)):
            row[...] = orthogonalized(row.reshape(*row.shape[:-1], *sides), self._space).reshape(row.shape)
        return ahead

    def _second_moment(self, number: int, slope: Array) -> list[Array]:
        """AdamW's, with any mean that it leans on. It is a plain mean until `beta2` would forget faster.

        Beside Muon it begins at the first gradient's mean square. Otherwise it leans on its column's mean in
        all gradients so far, since features may differ in size, and a batch may miss a whole tensor.
        A table of tokens has one moment for each row: its token's share of the table's mean square so far.
        """
        spec, space, beta2 = self._spec, self._space, self._beta2
        earlier, alone = self._squares.get(number), self._places[number].tensor.name in spec.unlike_rows
        if (shares := self._shares.get(self._places[number].tensor.name)) is not None:
            mean = space.mean(slope * slope, MATRIX)
            self._squares[number] = total = mean if earlier is None else earlier + mean
            return [shares * (total * (1 / self._steps))]
        seeded = spec.name == "muon" and not alone
        held = [] if earlier is None else [space.fetch(earlier)]
        start = [space.mean(slope * slope, MATRIX)] if seeded and not held else held
        (square,) = space.evaluate(
            lambda slope, old=0.0: [slope * slope * (1 - beta2) + old * beta2], slope, *start, into=held
        )
        self._squares[number] = space.stow(square, earlier)
        return [square] if seeded else [square, square if alone else space.mean(square, MATRIX[:1])]
