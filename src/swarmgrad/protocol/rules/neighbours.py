"""Which members exchange the parts of a try. Links are costly to make, so few change from try to try."""

from collections.abc import Collection, Iterator
from functools import lru_cache, partial
from itertools import chain, islice

from swarmgrad.protocol.rules import leaders
from swarmgrad.protocol.rules.ring import Crew
from swarmgrad.protocol.rules.state import Try
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.run import PeerId

SUPPLIERS, COMPANIONS = 3, 2
"""A voter outside the crews links to so many crew members, and to so many other such voters."""


@lru_cache(maxsize=16)
def at(view: View, peer: PeerId) -> frozenset[PeerId]:
    """In the view's present try."""
    current = view.state.training.current
    return of(peer, current, view.seated, view.state.rings.seed) if current else frozenset()


def of(me: PeerId, attempt: Try, voters: Collection[PeerId], seed: bytes) -> frozenset[PeerId]:
    """If one member is among another's neighbours, then the reverse holds too."""
    return frozenset(chain(_among_crews(me, attempt), _with_followers(me, attempt, voters, seed))) - {me}


def _among_crews(me: PeerId, attempt: Try) -> Iterator[PeerId]:
    """A member links with its mates, and with at least one member of each other crew.

    Its lane is its place in the ring, modulo the size of the smallest crew. So it keeps the same partners
    when the borders between crews move. Only where a gap has taken its partner does it choose another.
    """
    ring = attempt.ring
    lanes = max(attempt.least, ring.need(0))
    if (mine := next((crew for crew in attempt.crews if me in crew), None)) is None:
        return

    def partners(member: PeerId, crew: Crew) -> list[PeerId]:
        place = ring.places[member]
        in_lane = [other for other in crew if (ring.places[other] - place) % lanes == 0]
        return in_lane or [crew[place % len(crew)]]

    yield from mine
    for crew in attempt.crews:
        yield from partners(me, crew)
        yield from (other for other in crew if me in partners(other, mine))


def _with_followers(me: PeerId, attempt: Try, voters: Collection[PeerId], seed: bytes) -> Iterator[PeerId]:
    """Voters outside the crews need the slices too. Each links to those who follow it by rank."""
    workers = {member for crew in attempt.crews for member in crew}
    followers = set(voters) - workers
    circle = sorted(workers | followers, key=partial(leaders.rank, seed))
    for place, follower in enumerate(circle):
        if follower in followers:
            linked: list[PeerId] = []
            for group, count in (workers, SUPPLIERS), (followers, COMPANIONS):
                after = (circle[(place + step) % len(circle)] for step in range(1, len(circle)))
                linked += islice(filter(group.__contains__, after), count)
            if follower == me:
                yield from linked
            elif me in linked:
                yield follower
