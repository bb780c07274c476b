"""The ring: members in a shuffled order, from which crews are cut.

A stretch is a run of neighbours in the ring, and its gaps are those of them who do not sign. Signers are
enough if they stand so close together in some stretch that they are almost never all hostile.

A guest is a member that was not ready to train when the ring was called for. It is shuffled with the others,
and counts as a signer but never as a gap. That costs no odds, since the need already supposes that all the
hostile are among those who were ready (journal/guests-in-the-ring.md).
"""

from collections.abc import Collection, Container
from functools import cached_property
from itertools import accumulate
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
    guests: frozenset[PeerId] | UnsetType = UNSET

    @property
    def size(self) -> int:
        """Without the guests."""
        return len(self.members) - len(self.guests or ())

    @cached_property
    def places(self) -> dict[PeerId, int]:
        """In the ring's order. A guest stands just before the next other member, and has the same number."""
        gone, guests = self.gone or (), self.guests or ()
        numbers = accumulate((0 if member in guests else 1 for member in self.members), initial=0)
        return {m: place for m, place in zip(self.members, numbers, strict=False) if m not in gone}

    @cached_property
    def need(self) -> odds.Need:
        return odds.need_of(self.size, self.hostile, self.allowance, self.doublings)

    def _gaps_before(self, signers: Collection[PeerId]) -> tuple[list[int], int]:
        """For each of these members in the ring's order, the gaps before it. Also the gaps in all."""
        guests, found, filled = self.guests or (), list[int](), 0
        for place, fills in sorted((self.places[signer], signer not in guests) for signer in signers):
            found.append(place - filled)
            filled += 1 if fills else 0
        return found, self.size - filled

    def is_enough(self, signers: Collection[PeerId], least: int, faulty: int = 0) -> bool:
        """Whether these different members can certify a result. `least` raises the need of any stretch.

        If they are enough only by their number, that must also be more than `faulty`.
        """
        placed = [signer for signer in signers if signer in self.places]
        if len(placed) > max(self.hostile, faulty):
            return len(placed) >= least
        if len(placed) < (fewest := max(least, self.need(0))):
            return False
        before, in_all = self._gaps_before(placed)
        around = before + [gaps + in_all for gaps in before]
        counts = range(fewest, min(len(placed), self.hostile) + 1)
        return any(count >= self.need(min(map(sub, around[count - 1 :], before))) for count in counts)

    def cut(self, workers: Container[PeerId], least: int, slack: int = 0) -> list[Crew]:
        """The smallest crews of neighbouring workers that are still enough when `slack` of them fail."""
        crews, rest, skipped, guests = list[Crew](), list[PeerId](), 0, self.guests or ()
        for member in self.members:
            if member in workers:
                rest.append(member)
                if len(rest) >= max(self.crew_size, slack + max(least, self.need(skipped + slack))):
                    crews.append(tuple(rest))
                    rest, skipped = [], 0
            elif rest and member not in guests:
                skipped += 1
        if crews:
            return [*crews[:-1], (*crews[-1], *rest)]
        return [tuple(rest)] if self.is_enough(rest, least) else []
