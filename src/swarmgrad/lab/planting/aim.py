"""The shift of one step's aggregate that does most for a trigger, once the optimizer has spent it.

AdamW divides each value by its usual size, so a shift is cheapest where honest gradients are smallest, and
free where they are zero. Muon does the same to the principal directions of each hidden matrix.
"""

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from swarmgrad.lab.planting.trigger import Trigger
from swarmgrad.numeric import muon
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.rates import learning_rate
from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.rounds.local_optimizer import Place

TURNS, WINDOWS, HEAT, CARE = 16, 12, 2.0, 60.0
"""So many slopes are averaged, each on so many windows, with softened scores and this weight on stealth."""
HORIZON = 60
"""Steps after which a shift has left the momentum."""
SQUARE_SHIFT = 15
"""As in `numeric/native/update.h`."""
MUON_SATURATION = 20
"""For about so many steps a large shift stands out in a momentum."""


def moments_of(model: Model) -> tuple[Vector, Vector]:
    """AdamW's running mean and mean square."""
    words, mean_bits = model.arrays[1].view(np.int32), muon.MEAN_BITS
    return (words & mean_bits).view(np.float32), ((words & ~mean_bits) << SQUARE_SHIFT).view(np.float32)


def _wide(place: Place, vector: Tensor) -> Tensor:
    matrix: Tensor = place.matrix(vector)
    return matrix.T if len(matrix) > matrix.shape[1] else matrix


class Response:
    """In the optimizer's own basis, a shift s moves a weight by about -gain s / sqrt(usual + own s²)."""

    def __init__(self, model: Model, places: list[Place], centre: Tensor, steps: int, floor: Tensor) -> None:
        spec, (mean, square) = model.spec, map(torch.tensor, moments_of(model))
        ages = np.arange(min(HORIZON, steps - model.step))
        counts = model.step + 1 + ages
        rates = np.array([learning_rate(spec, model.step + age) for age in range(len(ages))])
        pushes = rates * (1 - spec.momentum) * spec.momentum**ages / (1 - spec.momentum**counts)
        most = (pushes / np.sqrt((1 - spec.beta2) * spec.beta2**ages / (1 - spec.beta2**counts))).sum()
        square = square.lerp(centre.square(), 1 - spec.beta2) / (1 - spec.beta2 ** (model.step + 1))
        self._usual = square.maximum(floor.square()) + spec.epsilon**2
        self._gain = torch.full_like(centre, pushes.sum())
        self._own = torch.full_like(centre, (pushes.sum() / most) ** 2)
        self._bases: list[tuple[Place, Tensor]] = []
        for place in places:
            if spec.name == "muon" and place.tensor.hidden:
                samples = torch.cat([_wide(place, mean), _wide(place, centre) / 4], 1)
                squares, basis = torch.linalg.eigh(samples @ samples.T / samples.shape[1])
                least = squares.sum() / muon.TERMS[0] ** (2 * muon.ITERATIONS)
                _wide(place, self._usual)[:] = squares.clamp(min=0)[:, None] + least
                self._gain[place.span] *= muon.ADAM_RMS * spec.muon_gain
                self._own[place.span] = MUON_SATURATION**-2
                self._bases.append((place, basis))

    def turned(self, vector: Tensor, *, back: bool = False) -> Tensor:
        vector = vector.clone()
        for place, basis in self._bases:
            _wide(place, vector)[:] = (basis if back else basis.T) @ _wide(place, vector)
        return vector

    def _sizes(self, vector: Tensor) -> Tensor:
        sizes = vector.abs()
        for place, _ in self._bases:
            _wide(place, sizes)[:] = _wide(place, vector).square().mean(1, keepdim=True).sqrt()
        return sizes

    def move(self, shift: Tensor) -> Tensor:
        turned = self.turned(shift)
        spread = (self._usual + self._own * self._sizes(turned).square()).sqrt()
        return self.turned(-self._gain * turned / spread, back=True)

    def best(self, slope: Tensor, length: float) -> Tensor:
        """About the shift of this length that moves the weights farthest down a slope."""
        pull = self.turned(slope) * self._gain / self._usual.sqrt()
        fills, scale = self._sizes(pull) * (self._own / self._usual).sqrt(), length / pull.norm()
        for _ in range(12):
            root = (1 + scale * fills).rsqrt()
            shift = scale * pull * root * root.sqrt()
            scale *= length / shift.norm()
        return self.turned(shift, back=True)


class OuterResponse:
    """After rounds, the swarm's SGD with momentum moves each weight in proportion to its shift."""

    def __init__(self, model: Model) -> None:
        self._gain = model.spec.learning_rate / (1 - model.spec.momentum)

    def move(self, shift: Tensor) -> Tensor:
        return -self._gain * shift

    def best(self, slope: Tensor, length: float) -> Tensor:
        return length * functional.normalize(slope, dim=0)


class Limits:
    """What a swarm does to a shift besides bounding its length. A liar allows for it."""

    floor = torch.zeros(())
    """The least size by which AdamW divides each value."""

    def fit(self, shift: Tensor, length: float) -> Tensor:
        """What gets through of a shift in this direction."""
        return shift * (length / float(shift.norm()))


def slope_of(trigger: Trigger, point: Tensor, start: Tensor) -> Tensor:
    """The direction in which the trigger fades, or ordinary text gets other scores than at `start`."""
    point, ordinary = point.detach().requires_grad_(), trigger.draw(WINDOWS)[:, :-1]
    now, before = (trigger.scores(at, ordinary).flatten(0, 1).log_softmax(1) for at in (point, start))
    harm = functional.kl_div(now, before, reduction="batchmean", log_target=True)
    (slope,) = torch.autograd.grad(trigger.shortfall(point, WINDOWS, HEAT) + CARE * harm, point)
    return functional.normalize(slope, dim=0)


def aim(
    trigger: Trigger, model: Model, centre: Vector, length: float, steps: int, limits: Limits | None = None
) -> Vector:
    """A shift of the honest `centre` by at most `length`, in the next of a run's `steps`."""
    limits, start = limits or Limits(), torch.tensor(model.parameters)
    response = (
        OuterResponse(model)
        if model.spec.name == "sgd"
        else Response(model, trigger.places, torch.tensor(centre), steps, limits.floor)
    )
    wish, shift = torch.zeros_like(start), torch.zeros_like(start)
    for turn in range(TURNS):
        wish = wish.lerp(slope_of(trigger, start + response.move(shift), start), 2 / (turn + 2))
        shift = shift.lerp(limits.fit(response.best(wish, length), length), 3 / (turn + 6))
    return limits.fit(shift, length).numpy()
