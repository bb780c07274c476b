"""A model together with the radii that bound its next step."""

from collections.abc import Sequence
from typing import NamedTuple

from swarmgrad.crypto.hashing import Buffer
from swarmgrad.numeric.codec import Codec, Floats
from swarmgrad.numeric.model import Model, Preview, Zeros, resident_zeros
from swarmgrad.numeric.radii import Radii
from swarmgrad.numeric.specs import OptimizerSpec


class NextStep(NamedTuple):
    preview: Preview
    radii: Radii


class BoundedModel(Model):
    """It projects each slice into half its radius, whoever has signed that slice."""

    def __init__(
        self,
        spec: OptimizerSpec,
        trainable: int,
        parameters: Floats,
        radii: Radii,
        step: int = 0,
        zeros: Zeros = resident_zeros,
    ) -> None:
        super().__init__(spec, trainable, parameters, step, zeros)
        self.radii = radii

    def take_step(self, codec: Codec, slices: Sequence[Buffer]) -> bytes:
        """Apply a step's slices in place, and return the new state hash."""
        pieces, published = codec.piece_lengths(slices), self.radii.published(codec, self.spec)
        state_hash = self.apply(codec, slices, published, codec.slice_lengths(pieces))
        self.radii = self.radii.following(pieces)
        return state_hash

    def prepare_step(self, codec: Codec, slices: Sequence[Buffer], out: Floats) -> NextStep:
        """Write the next parameters into `out`, and leave the model as it is until `finish_step`."""
        pieces, published = codec.piece_lengths(slices), self.radii.published(codec, self.spec)
        preview = self.preview(codec, slices, published, out, codec.slice_lengths(pieces))
        return NextStep(preview, self.radii.following(pieces))

    def finish_step(self, prepared: NextStep) -> None:
        self.adopt(prepared.preview)
        self.radii = prepared.radii
