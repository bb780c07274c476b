"""The state that all peers share, and the optimizer that advances it to the same bytes everywhere."""

import math
from collections.abc import Sequence

import numpy as np

from swarmgrad.crypto.hashing import Buffer, digest
from swarmgrad.numeric.blocks import Floats
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import OptimizerSpec


class Model:
    """The first `trainable` floats follow the optimizer. The rest are buffers, which move by `-gradient`."""

    def __init__(self, spec: OptimizerSpec, trainable: int, parameters: Floats, step: int = 0) -> None:
        """Takes ownership of `parameters`."""
        if parameters.ndim != 1 or not 0 <= trainable <= len(parameters):
            raise ValueError(f"cannot train {trainable} floats of an array of shape {parameters.shape}")
        self.spec = spec
        self.trainable = trainable
        self.step = step
        self.parameters: Floats = np.require(parameters, np.float32, ["C", "A", "W"])
        self._moments = [np.zeros(trainable, np.float32) for _ in range(2 if spec.name == "adamw" else 1)]

    @property
    def arrays(self) -> list[Floats]:
        """The complete state, writable: the parameters, then the optimizer's moments."""
        return [self.parameters, *self._moments]

    def apply(self, codec: Codec, slices: Sequence[Buffer], radius: float) -> bytes:
        """Take one step with the committed aggregate, and return the new state hash."""
        if codec.floats != len(self.parameters):
            raise ValueError(f"the codec has {codec.floats} floats and the model {len(self.parameters)}")
        whole = codec.aggregate(slices, radius)
        spec, rate = self.spec, learning_rate(self.spec, self.step)
        weights, gradient = self.parameters[: self.trainable], whole[: self.trainable]
        self.step += 1
        mean = self._moments[0]
        mean *= spec.momentum
        if spec.name == "adamw":
            square = self._moments[1]
            mean += gradient * (1 - spec.momentum)
            square *= spec.beta2
            square += gradient * gradient * (1 - spec.beta2)
            spread = np.sqrt(square) * (1 / math.sqrt(1 - _power(spec.beta2, self.step))) + spec.epsilon
            weights *= 1 - rate * spec.weight_decay
            weights -= mean / spread * (rate / (1 - _power(spec.momentum, self.step)))
        else:
            mean += gradient + weights * spec.weight_decay
            weights -= mean * rate
        self.parameters[self.trainable :] -= whole[self.trainable :]
        return self.state_hash()

    def state_hash(self) -> bytes:
        return digest(self.parameters.astype("<f4", copy=False).view(np.uint8).data)


def learning_rate(spec: OptimizerSpec, step: int) -> float:
    """The rate after `step` steps. It moves in straight lines, since `cos` differs between machines."""
    if step < spec.warmup_steps:
        return spec.learning_rate * (step + 1) / spec.warmup_steps
    if spec.decay_steps == 0:
        return spec.learning_rate
    progress = 1.0
    if step < spec.decay_steps:
        progress = (step - spec.warmup_steps) / (spec.decay_steps - spec.warmup_steps)
    return spec.learning_rate * (1 - progress * (1 - spec.final_rate_share))


def _power(base: float, exponent: int) -> float:
    """Repeated squaring, since `pow` differs between machines."""
    result = 1.0
    while exponent:
        if exponent & 1:
            result *= base
        base *= base
        exponent >>= 1
    return result
