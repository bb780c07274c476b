"""The state that all peers share, and the optimizer that advances it to the same bytes everywhere."""

from collections.abc import Sequence

import numpy as np

from swarmgrad.crypto.hashing import Buffer, digest
from swarmgrad.numeric import _kernels
from swarmgrad.numeric.codec import Codec, Floats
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
        # `np.zeros` would leave the system to find these pages during the first step, while others wait.
        self._moments = np.full(trainable, 0, np.float32)
        """SGD's momentum, or both of AdamW's moments in 16 bits each."""

    @property
    def arrays(self) -> list[Floats]:
        """The complete state, writable: the parameters, then the optimizer's moments."""
        return [self.parameters, self._moments]

    def apply(self, codec: Codec, slices: Sequence[Buffer], radius: float) -> bytes:
        """Take one step with the committed aggregate, and return the new state hash."""
        spec = self.spec
        aggregate = codec.shape, codec.bits["slice"], tuple(slices), radius / 2
        rate = learning_rate(spec, self.step)
        settings = spec.name == "adamw", rate, spec.weight_decay, spec.momentum, spec.beta2, spec.epsilon
        _kernels.apply(*aggregate, settings, self.step + 1, self.trainable, self.parameters, self._moments)
        self.step += 1
        return self.state_hash()

    def state_hash(self) -> bytes:
        return digest(self.parameters.view(np.uint8).data)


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
