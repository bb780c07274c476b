"""A stored ledger with damaged blocks in it, and sound ones beyond them."""

from collections.abc import Mapping
from typing import NamedTuple

from swarmgrad.crypto.hashing import digest
from swarmgrad.protocol.types.commits import Commit


class Gaps(NamedTuple):
    end: int = 0
    """The height of the last block on my disk."""
    blocks: Mapping[int, bytes | None] = {}
    """The damaged heights, each with the digest that the next block names, if that one is sound."""

    def is_filled_by(self, height: int, commit: Commit) -> bool:
        return height in self.blocks and self.blocks[height] in (None, digest(commit.block))
