"""One Merkle root names a gradient or a round on any grid, and each of its inputs opens under that root."""

from collections.abc import Sequence
from typing import NamedTuple

from swarmgrad.crypto import merkle
from swarmgrad.crypto.hashing import Buffer, derive
from swarmgrad.numeric.codec import KEY_BYTES, Codec
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import TAG_BYTES, Input


class Answer(NamedTuple):
    """What computing a gradient of an exact task gives."""

    root: bytes
    """Empty if its batch has no gradient."""
    secret: bytes = b""
    """A digest of unrounded values, which nobody sends."""

    def tag(self, checker: PeerId) -> bytes:
        """Only a checker that has done the work can give its own, so none can copy another's result."""
        return derive("tag", self.secret, checker)[:TAG_BYTES]


def _leaves(codec: Codec, column: int, packed: Buffer) -> list[bytes]:
    """The same codes would stand for other values under another key of noise, so each leaf covers the key."""
    return merkle.salted_leaves(codec.pieces(column, packed), bytes(packed[:KEY_BYTES]))


def of_inputs(codec: Codec, spec: GradientSpec, inputs: Sequence[Buffer]) -> tuple[bytes, list[bytes]]:
    """The root over one input for each column, and each input's path."""
    tree = merkle.Tree([leaf for column, data in enumerate(inputs) for leaf in _leaves(codec, column, data)])
    paths = [tree.around(codec.shape.span(column)) for column in range(codec.columns)]
    return derive("root", spec.name, tree.top), paths


def opens(codec: Codec, sender: PeerId, given: Input, packed: Buffer) -> bool:
    """Whether bytes of an input's size are that column of the result which the input names."""
    if not (span := codec.shape.span(given.column)):
        return True
    top = merkle.top_of(_leaves(codec, given.column, packed), span.start, codec.shape.pieces, given.path)
    return top is not None and derive("root", GradientSpec.of(sender, given).name, top) == given.root
