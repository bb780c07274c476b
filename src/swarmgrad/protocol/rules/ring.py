"""The ring: members in a shuffled order, from which crews are cut.

A stretch is a run of neighbours in the ring, and its gaps are those of them who do not sign. Signers are
enough if they stand so close together in some stretch that they are almost never all hostile.
"""

from collections.abc import Collection, Container
from functools import cached_property
from operator import sub

from msgspec import UNSET, Struct, UnsetType

from swarmgrad.protocol.rules import odds
from swarmgrad.protocol.types.run import PeerId

Crew = tuple[PeerId, ...]


class Ring(Struct, frozen=True, dict=True):
    """Its places never change. A member that leaves stays in it as a gap."""

    members: tuple[PeerId, ...]
    hostile: int
    """The most of them that may be hostile."""
    allowance: int
    """The odds that it has spent. A ring without any needs no shuffle, and over `hostile` signers."""
    pace_ms: int
    """Members that need longer for a batch are left out of its crews."""
    longest_ms: int
    """The most that its deadlines allow for a batch, whatever its members have stated."""
    step: int
    clock: int
    """The step and the ledger's time at which it was called for."""
    doublings: int = 0
    """Its allowance covers two to this power of orders, among which attackers may have chosen."""
    crew_size: int = 0
    """Its crews have at least so many members, even if fewer would be enough."""
    gone: frozenset[PeerId] | UnsetType = UNSET
    """In a try's copy, the members who were off the roll when it opened."""

    @cached_property
    def places(self) -> dict[PeerId, int]:
        gone = self.gone or ()
        return {member: place for place, member in enumerate(self.members) if member not in gone}

    @cached_property
    def need(self) -> odds.Need:
        return odds.need_of(len(self.members), self.hostile, self.allowance, self.doublings)

    def is_enough(self, signers: Collection[PeerId], least: int) -> bool:
        """Whether these different members can certify a result. `least` raises the need of any stretch."""
        places = sorted(self.places[signer] for signer in signers if signer in self.places)
        if len(places) > self.hostile:
            return len(places) >= least
        around = places + [place + len(self.members) for place in places]
        for count in range(max(least, self.need(0)), len(places) + 1):
            shortest = min(map(sub, around[count - 1 :], places)) + 1
            if count >= self.need(shortest - count):
                return True
        return False

    def cut(self, workers: Container[PeerId], least: int, slack: int = 0) -> list[Crew]:
        """The smallest crews of neighbouring workers that are still enough when `slack` of them fail."""
        crews, rest = list[Crew](), list[PeerId]()
        for place, member in enumerate(self.members):
            if member in workers:
                rest.append(member)
                skipped = place - self.places[rest[0]] + 1 - len(rest)
                if len(rest) >= max(self.crew_size, slack + max(least, self.need(skipped + slack))):
                    crews.append(tuple(rest))
                    rest = []
        if crews:
            return [*crews[:-1], (*crews[-1], *rest)]
        return [tuple(rest)] if self.is_enough(rest, least) else []
