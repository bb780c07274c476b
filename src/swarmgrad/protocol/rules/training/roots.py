"""One Merkle root names a gradient or a local round on any grid, and each input opens under that root."""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from swarmgrad.crypto.hashing import Buffer, derive
from swarmgrad.numeric import trees
from swarmgrad.numeric.codec import Codec
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import TAG_BYTES, Input


class Answer(NamedTuple):
    """What computing a gradient gives."""

    root: bytes
    """Empty if its batch has no gradient."""
    secret: bytes = b""
    """A digest of finer digits than anybody sends."""
    unsure_root: bool = False
    unsure_secret: bool = False
    """An honest machine might have rounded to another, which then proves no lie. Only judges find out."""
    gap: float = 0
    """Over 1 if the input that this judge was shown is too far off for any such machine."""

    def tag(self, owner: PeerId | bytes) -> bytes:
        """A checker's or a case's. It takes the work to give one, so nobody can pass off a copied root."""
        return derive("tag", self.secret, owner)[:TAG_BYTES]


def of_inputs(codec: Codec, spec: GradientSpec, inputs: Sequence[Buffer]) -> tuple[bytes, list[bytes]]:
    """The root over one input for each column, and each input's path."""
    top, paths = trees.top_and_paths(codec.leaves(0, inputs), map(codec.shape.span, range(codec.columns)))
    return derive("root", spec.name, top), paths


def opens(codec: Codec, sender: PeerId, given: Input, packed: Buffer) -> bool:
    """Whether bytes of an input's size are that column of the result which the input names."""
    if not (span := codec.shape.span(given.column)):
        return True
    top = trees.top_of(codec.leaves(given.column, [packed]), span.start, codec.shape.pieces, given.path)
    return top is not None and derive("root", GradientSpec.of(sender, given).name, top) == given.root


def is_input(codec: Codec, author: PeerId, word: Input, column: int, path: bytes, packed: Buffer) -> bool:
    """Whether anybody's bytes are the only ones that the root in an author's `word` allows for a column."""
    key = GradientSpec.of(author, word).rounding_key
    plain = len(packed) == codec.size("input") and codec.is_plain(column, packed, key)
    return plain and opens(codec, author, replace(word, column=column, path=path), packed)
