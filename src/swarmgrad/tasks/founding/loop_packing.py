"""Repeats the steps of a script's loop with the packing and the optimizer that peers really use."""

from collections.abc import Sequence

import numpy as np

from swarmgrad.crypto.hashing import derive
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.rates import with_spans
from swarmgrad.numeric.specs import OptimizerSpec, Precision, TensorSpec
from swarmgrad.numeric.tensors import Tensors, unreached, with_marks
from swarmgrad.tasks.founding.loop_recorder import Step
from swarmgrad.tasks.founding.packing import as_slices, split

NOISE = 1e-5
"""Of the whole gradient. A tensor with less, such as a bias before a norm, moves only by rounding."""


class PackedOptimizer:
    def __init__(self, spec: OptimizerSpec, rows: Sequence[TensorSpec]) -> None:
        floats, self._rows = sum(row.size for row in rows), rows
        self._codec = Codec(floats, 1, Precision())
        self._model = Model(with_spans(spec, rows), floats, np.zeros(floats, np.float32))
        self._squares = {row.name: np.zeros(3) for row in rows}
        """Summed over the steps: of the error in a tensor's move, of that move, and of its gradient."""

    def repeat(self, step: Step, place: int, *, skips_idle: bool) -> None:
        """From the loop's weights, on the loop's gradients, at this place in the schedule."""
        model, update = self._model, np.zeros(self._codec.floats, np.float32)
        weights, gradients = split(self._rows, model.parameters), split(self._rows, update)
        for name in weights:
            weights[name][...], gradients[name][...] = step.before[name], step.gradients.get(name, -0.0)
        model.lag, model.tensors = model.step - place, Tensors.of(self._rows, skips_idle=skips_idle)
        update = with_marks(update, unreached(update, model.tensors.weights))
        model.apply(self._codec, as_slices(self._codec, update, derive("loop step", model.step)), np.inf)
        for name in step.gradients:
            parts = weights[name] - step.after[name], step.after[name] - step.before[name], gradients[name]
            self._squares[name] += [np.square(part, dtype=np.float64).sum() for part in parts]

    def errors(self) -> dict[str, float]:
        """As shares of the moves."""
        least = NOISE**2 * sum(squares[2] for squares in self._squares.values())
        counted = {name: x for name, x in self._squares.items() if x[1] and x[2] > least}
        return {name: float(np.sqrt(error / move)) for name, (error, move, _) in counted.items()}
