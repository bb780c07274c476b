"""Which members exchange the parts of a try. Links are costly to make, so few change from try to try."""

from collections import defaultdict
from collections.abc import Iterator
from functools import lru_cache, partial
from itertools import chain, islice

from swarmgrad.protocol.rules import leaders
from swarmgrad.protocol.rules.ring import Crew, Ring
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


def of(me: PeerId, attempt: Try, voters: frozenset[PeerId], seed: bytes) -> frozenset[PeerId]:
    """If one member is among another's neighbours, then the reverse holds too."""
    lanes = max(attempt.least, attempt.ring.need(0), attempt.ring.crew_size)
    return frozenset(chain(*_circles(attempt.ring, attempt.crews, lanes, voters, seed).get(me, ()))) - {me}


@lru_cache(maxsize=2)
def _circles(
    ring: Ring, crews: tuple[Crew, ...], lanes: int, voters: frozenset[PeerId], seed: bytes
) -> dict[PeerId, list[Crew]]:
    """For each member, the groups of members whose every pair is linked."""
    found = defaultdict[PeerId, list[Crew]](list)
    for circle in chain(crews, _across_crews(ring, crews, lanes), _with_followers(crews, voters, seed)):
        for member in circle:
            found[member].append(circle)
    return found


def _across_crews(ring: Ring, crews: tuple[Crew, ...], lanes: int) -> Iterator[Crew]:
    """A member links with at least one member of each other crew.

    Its lane is its place in the ring, modulo the size of the smallest crew. So it keeps the same partners
    when the borders between crews move. Only where a gap has taken its partner does it choose another.
    """
    in_lane, places = [list[PeerId]() for _ in range(lanes)], ring.places
    for member in chain(*crews):
        in_lane[places[member] % lanes].append(member)
    yield from map(tuple, in_lane)
    for crew in crews:
        for lane in set(range(lanes)).difference(places[member] % lanes for member in crew):
            yield from ((member, crew[places[member] % len(crew)]) for member in in_lane[lane])


def _with_followers(crews: tuple[Crew, ...], voters: frozenset[PeerId], seed: bytes) -> Iterator[Crew]:
    """Voters outside the crews need the slices too. Each links to those who follow it by rank."""
    workers = set(chain(*crews))
    followers = voters - workers
    order = sorted(workers | followers, key=partial(leaders.rank, seed))
    for place, follower in enumerate(order):
        if follower in followers:
            for group, count in (workers, SUPPLIERS), (followers, COMPANIONS):
                after = (order[(place + step) % len(order)] for step in range(1, len(order)))
                yield from ((follower, other) for other in islice(filter(group.__contains__, after), count))
