"""Extras: members with a miss, who work in a crew of a shuffled ring although it does not count on them.

Among many crews, the step nearly always waits for some helpers if any member may fail again. An extra that
fails again holds up nobody, and one that delivers wears off its miss.
"""

from collections.abc import Collection

from swarmgrad.protocol.rules.ring import Crew, Ring
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.types.run import PeerId


def choose(state: State, ring: Ring, working: Collection[PeerId]) -> frozenset[PeerId]:
    """There is room for all the hostile, the worst first, while most of the others are honest."""
    scores = state.workers.scores
    if state.revision < 2 or not ring.allowance:
        return frozenset()
    room = max(0, min(ring.hostile, len(working) - 2 * ring.hostile - 1))
    return frozenset(sorted(scores.keys() & working, key=lambda member: (-scores[member], member))[:room])


def seat(ring: Ring, crews: list[Crew], extras: frozenset[PeerId]) -> list[Crew]:
    """Each joins the crew of the nearest member before it."""
    crew_of = {member: at for at, crew in enumerate(crews) for member in crew}
    seated, at = [list[PeerId]() for _ in crews], 0
    for member in ring.members:
        if member in crew_of or member in extras:
            seated[at := crew_of.get(member, at)].append(member)
    return list(map(tuple, seated))
