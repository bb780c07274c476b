"""Which members keep a copy of which data, so that anybody can work out whom to ask.

The run's `sources` hold everything. Beside them, the voters that can be dialled stand on a ring, the shards
are spread evenly around it, and each shard's *keepers* are the next few voters. So a member that comes or
goes moves only its own share.
"""

from bisect import bisect_left
from functools import lru_cache

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.run import PeerId

KEEPERS = 3
"""The members that keep each shard."""


class Ring:
    def __init__(self, members: frozenset[PeerId]) -> None:
        placed = sorted((draws.fraction(derive("keeper", peer)), peer) for peer in members)
        self._places, self._peers = [place for place, _ in placed], [peer for _, peer in placed]

    @property
    def share(self) -> float:
        """How much of the data a keeper has, on average."""
        return KEEPERS / max(len(self._peers), KEEPERS)

    def keepers(self, shard: int, shards: int) -> list[PeerId]:
        first, size = bisect_left(self._places, shard / shards), len(self._peers)
        return [self._peers[(first + step) % size] for step in range(min(KEEPERS, size))]

    def kept_by(self, peer: PeerId, shards: int) -> list[int]:
        if peer not in self._peers:
            return []
        if len(self._peers) <= KEEPERS:
            return list(range(shards))
        at = self._peers.index(peer)
        first, last = (int(self._places[place] * shards) for place in (at - KEEPERS, at))
        return [shard % shards for shard in range(first + 1, last + 1 + shards * (at < KEEPERS))]


_ring = lru_cache(maxsize=4)(Ring)


def ring(view: View) -> Ring:
    members, sources = view.state.members, view.run.rules.sources
    return _ring(frozenset(p for p in view.grid.voters if members[p].address and p not in sources))
