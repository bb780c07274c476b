"""What each member has contributed over the whole ledger."""

from collections import Counter

import numpy as np

from swarmgrad.node.compute.history import sound_blocks
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.types.blocks import Signed
from swarmgrad.protocol.types.run import FULL_EFFORT
from swarmgrad.protocol.types.statements import Effort, read


class Credit:
    """It only decodes blocks, since replaying a long ledger under the rules would take minutes."""

    def __init__(self) -> None:
        self._height = 0
        self._batches = np.zeros(0)
        self._efforts: dict[int, float] = {}

    def batches(self, peer: int) -> float:
        """Whole batches in committed steps. A gradient counts by its share of the slices and of a batch."""
        return float(self._batches[peer]) if peer < len(self._batches) else 0.0

    def refresh(self, store: Store, height: int, members: int) -> None:
        self._batches = np.pad(self._batches, (0, members - len(self._batches)))
        for block in sound_blocks(store, self._height + 1, height):
            if block.work:
                shares = np.zeros(members)
                for names, count in Counter(result.contributors for result in block.work.slices).items():
                    used = np.unpackbits(np.frombuffer(names, np.uint8), count=members, bitorder="little")
                    shares += used * (count / len(block.work.slices))
                shares[list(self._efforts)] *= list(self._efforts.values())
                self._batches += shares
            for entry in block.entries:
                if isinstance(entry, Signed) and isinstance(statement := read(entry), Effort):
                    self._efforts[entry.signer] = statement.effort / FULL_EFFORT
        self._height = height
