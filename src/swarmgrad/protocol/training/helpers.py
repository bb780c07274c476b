"""Whom a crew asks to repeat its work. The shares of its neighbours in the ring add up with its own."""

from collections.abc import Collection, Container

from swarmgrad.protocol.rules.ring import Crew
from swarmgrad.protocol.rules.state import Try
from swarmgrad.protocol.types.run import PeerId

FEWEST_IN_A_HALF = 4


def nearest(attempt: Try, crew: Crew, signers: Collection[PeerId], passed: Container[PeerId]) -> list[PeerId]:
    """The members of other crews with whom these signers would be enough, but none of the `passed`."""
    ring, chosen = attempt.ring, list[PeerId]()
    size, first, last = ring.size, ring.places[crew[0]], ring.places[crew[-1]]
    others = [m for each in attempt.crews if each != crew for m in each if not (m in passed or m in signers)]
    others.sort(key=lambda m: min((ring.places[m] - last) % size, (first - ring.places[m]) % size))
    for member in others:
        if attempt.certifies([*signers, *chosen]):
            break
        chosen.append(member)
    # One of them may fail, and its gap may raise the need.
    spares = min(ring.hostile, 1 + ring.need(1) - ring.need(0))
    return others[: len(chosen) + spares]


def is_majority(crew: Crew, signers: Collection[PeerId]) -> bool:
    """Half of a large crew will do, since liars who are so many are rare, and convict themselves."""
    count = len(set(signers).intersection(crew))
    return 2 * count > len(crew) or (2 * count == len(crew) and count >= FEWEST_IN_A_HALF)


def distance(attempt: Try, crew: int, other: int) -> int:
    """Between two crews, by their places in the try. Neighbours have 1."""
    return min((crew - other) % len(attempt.crews), (other - crew) % len(attempt.crews))
