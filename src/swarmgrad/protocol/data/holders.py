"""Which members keep a copy of which data, so that anybody can work out whom to ask.

The run's `sources` hold everything. Beside them, the voters that can be dialled have places on a ring, the
shards are spread evenly around it, and each shard's *keepers* are the next few voters. So a member that comes
or goes moves only its own share.
"""

from bisect import bisect_left
from functools import lru_cache
from itertools import takewhile

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.rules import amending
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.run import PeerId, TaskSpec

KEEPERS = 3
"""The members that keep each shard."""
PLACES = 32
"""Those that each has on the ring. With so many, a share is within about a tenth of the average."""


@lru_cache(maxsize=4096)
def _places_of(peer: PeerId) -> list[float]:
    return [draws.fraction(derive("keeper", peer, number)) for number in range(PLACES)]


class Ring:
    def __init__(self, members: frozenset[PeerId]) -> None:
        placed = sorted((place, peer) for peer in members for place in _places_of(peer))
        self._places, self._peers = [place for place, _ in placed], [peer for _, peer in placed]
        self._members = members

    def copies(self, room: float) -> float:
        """How many copies of the data its members can hold, if each has room for this share of it."""
        return room * len(self._members)

    def keepers(self, shard: int, shards: int) -> list[PeerId]:
        at, found = bisect_left(self._places, shard / shards), dict[PeerId, None]()
        while len(found) < min(KEEPERS, len(self._members)):
            found[self._peers[at % len(self._peers)]] = None
            at += 1
        return list(found)

    def before(self, peer: PeerId, shard: int, shards: int) -> list[PeerId]:
        """The keepers of a shard that come before this peer."""
        return list(takewhile(lambda keeper: keeper != peer, self.keepers(shard, shards)))

    def kept_by(self, peer: PeerId, shards: int) -> list[int]:
        if peer not in self._members:
            return []
        if len(self._members) <= KEEPERS:
            return list(range(shards))
        kept: list[int] = []
        for place in _places_of(peer):
            at, others = bisect_left(self._places, place), set[PeerId]()
            while len(others) < KEEPERS and peer not in others:
                at -= 1
                others.add(self._peers[at])
            first, last = int(self._places[at] * shards), int(place * shards) + shards * (at < 0)
            kept += (shard % shards for shard in range(first + 1, last + 1))
        return kept


_ring = lru_cache(maxsize=4)(Ring)


def coming(view: View) -> TaskSpec:
    """The task as the pending amendment would have it, or else as it is."""
    pending = view.state.amendments.pending
    return (amending.proposed(view.run, view.state, pending.motion) if pending else view.run).task


def needed(view: View) -> dict[bytes, None]:
    """The shards that training needs now, or will need after the pending amendment, in their order."""
    return dict.fromkeys([*view.run.task.shard_names, *coming(view).shard_names])


def ring(view: View) -> Ring:
    """A member that has gone may keep its vote for long, but its share passes on at once."""
    roll = view.membership
    present = view.voters.difference(roll.away, view.run.rules.sources)
    return _ring(frozenset(peer for peer in present if roll.members[peer].address))
