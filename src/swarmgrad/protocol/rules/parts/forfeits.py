"""Counts of what members have let lapse, so that nobody can do so by choice for long.

A crash and a choice look alike, so neither is punished. But the honest are most of the swarm, and show how
often chance makes a member forfeit. Only what a member forfeits beyond twice that has any effect.
"""

from collections.abc import Collection, Iterable, Mapping

from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.run import PeerId


def count(counts: dict[PeerId, int], members: Iterable[PeerId]) -> None:
    for peer in members:
        counts[peer] = counts.get(peer, 0) + 1


def heard(words: tuple[bytes, ...], witness: PeerId) -> tuple[tuple[bytes, ...], int]:
    """Add an unproved word against a member. The nth bitmap has those who have given n or more.

    Also returns how many have given as many as this witness. If that is over f, one of them is honest.
    """
    given = sum(bitmap.contains(layer, witness) for layer in words)
    alike = [*bitmap.unpack(b"".join(words[given : given + 1])), witness]
    return (*words[:given], bitmap.pack(alike), *words[given + 1 :]), len(alike)


def halved(counts: Mapping[PeerId, int]) -> dict[PeerId, int]:
    return {peer: times // 2 for peer, times in counts.items() if times > 1}


def excess(counts: Mapping[PeerId, int], voters: Collection[PeerId], spare: int = 0) -> dict[PeerId, int]:
    """By how much each member is over the allowance, if it is. Under a third of the voters can be.

    Only they set the allowance, since those without a vote may all be hostile.
    """
    found = sorted((counts[peer] for peer in counts.keys() & voters), reverse=True)
    third = (len(voters) - 1) // 3
    allowance = spare + (2 * found[third] if third < len(found) else 0)
    return {peer: count - allowance for peer, count in counts.items() if count > allowance}


def shared_by_the_voteless(
    over: dict[PeerId, int], members: Iterable[PeerId], voters: Collection[PeerId]
) -> dict[PeerId, int]:
    """Each answers for the `excess` of all, present or not, since one attacker may hold all of their keys."""
    total = sum(count for peer, count in over.items() if peer not in voters)
    return over | {peer: total for peer in members if peer not in voters}
