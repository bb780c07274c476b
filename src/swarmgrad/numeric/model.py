"""The state that all peers share, and the optimizer that advances it to the same bytes everywhere."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from blake3 import blake3

from swarmgrad.crypto.hashing import Buffer, digest
from swarmgrad.numeric import _kernels
from swarmgrad.numeric.codec import Aggregate, Codec, Floats, Radii
from swarmgrad.numeric.specs import OptimizerSpec


class Update(NamedTuple):
    """One step of the optimizer, as the kernels take it."""

    aggregate: Aggregate
    settings: tuple[bool, bool, float, float, float, float, float]
    """Whether this is AdamW, whether SGD looks ahead, then rate, decay, momentum, beta2 and epsilon."""
    step: int
    trainable: int
    before: Floats
    moments: Floats
    after: Floats | None
    moves_moments: bool


class Preview(NamedTuple):
    update: Update
    parameters: Floats
    state_hash: bytes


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
        self._owed: tuple[Update, ...] = ()
        """An adopted step that the moments have yet to take. They take it in the next pass over them."""

    @property
    def arrays(self) -> list[Floats]:
        """The complete state, writable: the parameters, then the optimizer's moments."""
        self.settle()
        return [self.parameters, self._moments]

    def apply(self, codec: Codec, slices: Sequence[Buffer], radii: Radii) -> bytes:
        """Take one step with the committed aggregate, in place, and return the new state hash."""
        state_hash = self._update(codec.project(slices, radii), self.parameters, moves_moments=True)[1]
        self.step += 1
        return state_hash

    def preview(self, codec: Codec, slices: Sequence[Buffer], radii: Radii, out: Floats) -> Preview:
        """Write into `out` the parameters that `apply` would give, and leave the model as it is."""
        update, state_hash = self._update(codec.project(slices, radii), out, moves_moments=False)
        return Preview(update, out, state_hash)

    def adopt(self, preview: Preview) -> None:
        """Take a previewed step at no cost. The old parameters may change only as the next `out`."""
        if preview.update.step != self.step + 1 or preview.update.before is not self.parameters:
            raise ValueError("this preview is of another model or step")
        self._owed = (preview.update._replace(after=None, moves_moments=True),)
        self.parameters = preview.parameters
        self.step += 1

    def settle(self) -> None:
        """Bring the moments up to date, which lets go of the old parameters."""
        _kernels.update(self._owed, lambda piece: None)
        self._owed = ()

    def _update(self, aggregate: Aggregate, out: Floats, *, moves_moments: bool) -> tuple[Update, bytes]:
        spec, rate = self.spec, learning_rate(self.spec, self.step)
        kind = spec.name != "sgd", spec.nesterov
        settings = *kind, rate, spec.weight_decay, spec.momentum, spec.beta2, spec.epsilon
        state = self.trainable, self.parameters, self._moments
        update, hasher = Update(aggregate, settings, self.step + 1, *state, out, moves_moments), blake3()
        _kernels.update((*self._owed, update), hasher.update)
        self._owed = ()
        return update, hasher.digest()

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
