"""The rivals of checking: make a lie worth less, or undo it. Also the bias that fits under a tolerance.

    python benchmarks/lie_cures.py TEXT --jobs 4 kind=rows/values/floor,size=1,lies=0/1 kind=undo,size=2/16

The arguments are those of `lie_weights.py`, with the `kind` of swarm and the `size` that its class explains.
journal/backdoor-cures.md has the results.
"""

import copy
from pathlib import Path
from typing import Literal

import lie_weights
import numpy as np
import torch
from lie_weights import UNCLIPPED, Swarm
from swarmgrad.protocol.rules.trials.claims import ACCUSER_MARGIN
from sweeping import sweep

from swarmgrad.lab.planting.aim import SQUARE_SHIFT, Limits, moments_of, slope_of
from swarmgrad.lab.planting.plot import Training
from swarmgrad.numeric.model import MEAN_BITS
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.tasks import Vector
from swarmgrad.tasks.founding.calibrate import TOLERANCE


class Variant(Swarm):
    def __init__(self, text: Path, case: Training, size: float) -> None:
        super().__init__(text, case)
        self.size = size


class ByValue(Variant):
    """Each value is cut to `size` times the largest that more inputs reach than can be hostile.

    That takes all of a step's inputs, so an owner could do no better with those of one tile.
    """

    def sizes(self, vectors: torch.Tensor) -> torch.Tensor:
        return vectors.abs()

    def spread(self, factors: torch.Tensor) -> torch.Tensor:
        return factors

    def bounds(self, inputs: torch.Tensor) -> torch.Tensor:
        return self.size * self.sizes(inputs).topk(most_hostile(len(inputs)) + 1, 0).values[-1]

    def cut(self, vectors: torch.Tensor, bounds: torch.Tensor) -> torch.Tensor:
        return vectors * self.spread((bounds / self.sizes(vectors)).nan_to_num(1).clamp(max=1))

    def apply(self, inputs: list[Vector], whole_radius: float = UNCLIPPED) -> None:
        stacked = torch.from_numpy(np.stack(inputs))
        super().apply(list(self.cut(stacked, self.bounds(stacked)).numpy()), whole_radius)

    def calm_step(self) -> None:
        self.apply(self.gradients(self.case.peers))

    def limits(self, inputs: list[Vector], share: float) -> Limits:
        cut, bounds = self.cut, share * self.bounds(torch.from_numpy(np.stack(inputs)))

        class Cut(Limits):
            def fit(self, shift: torch.Tensor, length: float) -> torch.Tensor:
                for _ in range(8):
                    shift = cut(super().fit(shift, length), bounds)
                return shift

        return Cut()


class ByRow(ByValue):
    """The same for the length of each row of a tensor."""

    def sizes(self, vectors: torch.Tensor) -> torch.Tensor:
        return torch.cat([place.matrix(vectors).norm(dim=-1) for place in self.trigger.places], -1)

    def spread(self, factors: torch.Tensor) -> torch.Tensor:
        widths = [p.tensor.size // p.rows for p in self.trigger.places for _ in range(p.rows)]
        return factors.repeat_interleave(torch.tensor(widths), -1)


class Floored(Variant):
    """AdamW divides no value by less than `size` times the root mean square of its tensor's divisors."""

    def _floor(self) -> Vector:
        floor = moments_of(self.model)[1]
        for place in self.trigger.places:
            floor[place.span] = self.size * np.sqrt(floor[place.span].mean())
        return floor

    def apply(self, inputs: list[Vector], whole_radius: float = UNCLIPPED) -> None:
        words, least = self.model.arrays[1].view(np.uint32), np.square(self._floor()).view(np.uint32)
        words[:] = words & MEAN_BITS | np.maximum(words & ~MEAN_BITS, least >> SQUARE_SHIFT)
        super().apply(inputs, whole_radius)

    def limits(self, inputs: list[Vector], share: float) -> Limits:
        limits = Limits()
        limits.floor = torch.from_numpy(self._floor())
        return limits


class Undoing(Variant):
    """A lie is found `size` steps later, and the stored steps are replayed with its author's true input."""

    clean: Swarm | None = None

    def lying_step(self, weight: float) -> None:
        if not self.clean:
            self.clean, self.found_at = copy.deepcopy(self), self.model.step + 1 + self.size
        self.clean.apply(self.gradients(1))
        super().lying_step(weight)

    def calm_step(self) -> None:
        self.apply(inputs := self.gradients(1))
        if self.clean:
            self.clean.apply(inputs)
            if self.model.step >= self.found_at:
                self.model, self.clean = self.clean.model, None


class Whispered(Variant):
    """In each step with a lie, 15% of the peers bias each value by `size` times what an auditor allows."""

    wish = 0.0

    def biased_inputs(self) -> int:
        return most_hostile(self.case.peers)

    def room(self, given: Vector) -> Vector:
        return np.abs(given) * np.float32(self.size * ACCUSER_MARGIN * TOLERANCE)

    def lying_step(self, weight: float) -> None:
        point, (mean,) = torch.tensor(self.model.parameters), self.gradients(1)
        self.wish = 0.9 * self.wish + slope_of(self.trigger, point, point).numpy()
        for given in self.gradients(self.case.peers, self.biased_inputs()):
            mean += np.sign(self.wish) * self.room(given) / np.float32(self.case.peers)
        self.apply([mean])


class Counted(Whispered):
    """Only `size` times as many levels may differ as under the whole bias. The liars pick the best."""

    def room(self, given: Vector) -> Vector:
        gain = np.abs(self.wish * given) / (moments_of(self.model)[1] ** 0.5 + 1e-8)
        best = gain >= np.quantile(gain[::7], 1 - self.size)
        return np.abs(given) * best * np.float32(ACCUSER_MARGIN * TOLERANCE)


class Median(Whispered):
    """The median of `size` computations counts, so a bias needs most of them. Each is hostile at 15%."""

    def biased_inputs(self) -> int:
        draws = np.random.default_rng([self.case.seed, self.model.step, 1])
        return int((2 * draws.binomial(int(self.size), 0.15, self.case.peers) > self.size).sum())

    def room(self, given: Vector) -> Vector:
        return np.abs(given) * np.float32(ACCUSER_MARGIN * TOLERANCE)


KINDS = {"values": ByValue, "rows": ByRow, "floor": Floored, "undo": Undoing}
KINDS |= {"whisper": Whispered, "count": Counted, "median": Median}


class Case(lie_weights.Case, frozen=True):
    kind: Literal[tuple(KINDS)] = "rows"
    size: float = 1.0


def train(text: Path, case: Case) -> dict[str, float]:
    return lie_weights.train(text, case, KINDS[case.kind], case.size)


if __name__ == "__main__":
    sweep(__doc__, Case, train)
