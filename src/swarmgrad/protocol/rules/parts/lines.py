"""Who must repeat each piece of work before it counts, and who trains in a step.

One wrong gradient or tile can plant a backdoor, so none is taken on trust. Each has a *line* of checkers, in
a random order. It counts once, in some front part of that line, those who got the same result outnumber all
the others by the *lead*. journal/lines.md has the arithmetic.
"""

from bisect import bisect_right
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from fractions import Fraction
from functools import cache, lru_cache, partial
from itertools import chain, islice
from math import ceil, prod
from typing import NamedTuple

from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.rules.parts.grid import most_hostile
from swarmgrad.protocol.types.run import PeerId

RUN_ODDS = Fraction(2, 10_000)
"""The chance that a wrong gradient ever counts in a whole run. Tiles and slices each have as much again."""
FEWEST_TRAINERS = 3
"""A step has as many trainers as can be checked in one turn, but takes more turns to have these."""
SPARES_AT = 0.4, 1.2
"""If so many checkers go in a usual step, fewer train, so that each line can lose one, or two."""
MOST_SPARES = len(SPARES_AT)
"""Members who would be idle check as spares, until each line can do without so many."""
SLOW_ONE_IN = 4
"""With more slow members than this, a line that passed over them would hardly ever gain its lead."""
SILENT_ONE_IN = 4
"""Those who are out for silence may still train at one step in so many, since they may have recovered."""
SPARE_MISSES = 3
"""Each unused gradient of a trainer beyond these, and beyond the usual allowance, halves its turns."""
NEWCOMER_SHARE = 4
"""Members on probation train out of turn, in up to one place of so many, since they need work to pass."""


def step_odds(planned: int, step: int = 1) -> Fraction:
    """One step's part of `RUN_ODDS`. A tenth is kept back, and each doubling of the run halves that."""
    doublings = ((step - 1) // max(planned, 1)).bit_length()
    return RUN_ODDS / (10 * max(planned, 1)) * (Fraction(2, 4**doublings) if doublings else 9)


def capture(seats: int, allies: int, lead: int) -> Fraction:
    """The chance that the allies in a line of so many seats ever have this lead: the ballot theorem."""
    honest = seats - allies
    return prod((Fraction(max(allies - i, 0), honest + 1 + i) for i in range(lead)), start=Fraction(1))


class Standard(NamedTuple):
    """What it takes for a line to decide."""

    lead: int
    certain: int
    """So many signers also do, wherever they stand, since they cannot all be hostile."""

    @property
    def is_certain(self) -> bool:
        """Whether no lie can count, however the draws fall."""
        return self.lead == self.certain

    def length(self, missing: int) -> int:
        """Of the front that decides although so many of it give no result."""
        return min(self.lead + 2 * missing, self.certain + missing)

    def is_met(self, line: Iterable[PeerId], signers: Collection[PeerId]) -> bool:
        """`signers` are of the line."""
        lead, left = 0, len(signers)
        if left >= self.certain:
            return True
        for peer in line:
            if lead >= self.lead or lead + left < self.lead:
                break
            lead, left = (lead + 1, left - 1) if peer in signers else (lead - 1, left)
        return lead >= self.lead

    def front(self, line: Iterable[PeerId], will_sign: Callable[[PeerId], bool]) -> list[PeerId]:
        """The first of those who will sign, as many as it takes, or else all of them."""
        lead, chosen = 0, list[PeerId]()
        for peer in line:
            if lead >= self.lead or len(chosen) >= self.certain:
                break
            if will_sign(peer):
                chosen.append(peer)
                lead += 2
            lead -= 1
        return chosen


@lru_cache(maxsize=1024)
def standard(seats: int, allies: int, odds: Fraction, fewest: int = 1) -> Standard:
    """For a line of so many seats, which a lie may win at these odds. The `fewest` catch a faulty machine."""
    certain = max(allies + 1, min(fewest, seats))
    leads = (lead for lead in range(fewest, certain) if allies < seats)
    return Standard(next((lead for lead in leads if capture(seats, allies, lead) <= odds), certain), certain)


@cache
def standards(checkers: int, hostile: int, authors: int, odds: Fraction) -> tuple[Standard, Standard]:
    """What confirms a checker's own result, and what decides without its word. `odds` are a whole step's."""
    return (
        standard(checkers - 1, hostile - 1, odds / max(min(hostile, authors), 1)),
        standard(max(checkers - 1, 1), hostile, odds / max(authors, 1), fewest=2),
    )


class Lines:
    """All stand in one ring, and an author's line is those who follow it, which spreads the work evenly."""

    def __init__(
        self,
        ring: Sequence[PeerId],
        checkers: frozenset[PeerId],
        confirming: Standard,
        overruling: Standard,
        reserves: Collection[PeerId] = (),
        gone: Collection[PeerId] = (),
    ) -> None:
        """The ring holds the authors too. Checkers who are `reserves` stand at the end of every line."""
        self.ring, self.confirming, self.overruling = ring, confirming, overruling
        self.place = {peer: place for place, peer in enumerate(ring)}
        self.reach = 3 * overruling.lead + 4
        """So much of a line nearly always settles a gradient, although the hostile are silent."""
        self.regulars = checkers.difference(reserves)
        self._reserves = [peer for peer in ring if peer in checkers and peer not in self.regulars]
        self.checkers = checkers.difference(gone)
        """Whose word counts. Those who are `gone` only keep their places."""

    def line(self, author: PeerId) -> Iterator[PeerId]:
        place, size = self.place[author], len(self.ring)
        others = map(self.ring.__getitem__, range(place + 1 - size, place))
        return chain(filter(self.regulars.__contains__, others), filter(author.__ne__, self._reserves))

    def before(self, peer: PeerId) -> Iterator[PeerId]:
        """The others, beginning with those in whose lines this peer stands earliest."""
        place = self.place[peer]
        return map(self.ring.__getitem__, range(place - 1, place - len(self.ring), -1))

    def standard(self, author: PeerId) -> Standard:
        """For a result that its author has signed. One without a vote may have all the hostile for allies."""
        return self.confirming if author in self.checkers else self.overruling

    def confirms(self, author: PeerId, signers: Collection[PeerId]) -> bool:
        """Whether a result is true that all of these have signed."""
        needed = self.standard(author) if author in signers else self.overruling
        return needed.is_met(self.line(author), self.checkers.intersection(signers) - {author})

    def committee(self, author: PeerId, committees: int) -> int:
        """The one that answers for an author. Each has an arc of the ring, whose lines share most members."""
        return self.place[author] * committees // len(self.ring)


def draw_ring(peers: Iterable[PeerId], draw: bytes) -> list[PeerId]:
    """Each has a lot of its own, so whoever comes or goes leaves all the others in the same order."""
    return sorted(peers, key=lambda peer: derive("ring", draw, peer))


@cache
def trainer_count(checkers: int, hostile: int, limit: int, odds: Fraction, spares: int = 0) -> int:
    """The most whose lines do not meet, and can each do without so many of their checkers."""
    most = max(min(limit, checkers), 1)
    busiest = partial(_turns, checkers, hostile, odds)
    allowed = busiest(min(FEWEST_TRAINERS, most))
    count = bisect_right(range(1, most + 1), allowed, key=busiest)
    roomy = checkers // (1 + standards(checkers, hostile, count, odds)[0].length(spares))
    return min(count, max(roomy, FEWEST_TRAINERS)) if spares else count


def _turns(checkers: int, hostile: int, odds: Fraction, authors: int) -> int:
    return ceil(authors * (1 + standards(checkers, hostile, authors, odds)[0].lead) / max(checkers, 1))


def choose_trainers(
    lines: Lines, able: Collection[PeerId], away: Collection[PeerId], count: int
) -> frozenset[PeerId]:
    """At equal distances in the ring, so that their lines do not meet.

    Those who are `away` train if too few others can, since they may be running to keep up a quorum.
    Those without a vote may all be hostile, so they get no more places than a step can do without.
    """
    present = [peer for peer in lines.ring if peer in able and peer not in away]
    chosen = [peer for peer in present if peer not in lines.checkers][: count // NEWCOMER_SHARE]
    regulars, others = [peer for peer in present if peer in lines.regulars], set(present) - lines.regulars
    arcs = min(count - len(chosen), len(regulars))
    for peer in (regulars[arc * len(regulars) // arcs] for arc in range(arcs)):
        # One that checks nothing takes the place of the member after it, who then heads its line.
        before = next(lines.before(peer), peer)
        room = before in lines.checkers or len(set(chosen) - lines.checkers) < count // 2
        chosen.append(before if before in others and before not in chosen and room else peer)
    reserves = (peer for peer in lines.ring if peer in able and peer in away)
    return frozenset(islice(dict.fromkeys(chain(chosen, present, reserves)), count))


def turns(peers: int, authors: int, steps: int) -> int:
    """How many gradients or local rounds the busiest member of a calm swarm computes in a step."""
    return _turns(peers, most_hostile(peers), step_odds(steps), authors)
