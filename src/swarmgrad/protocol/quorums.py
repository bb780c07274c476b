"""How many members may be hostile or faulty, and how many it then takes to decide or to bear witness."""

from swarmgrad.protocol.types.run import HOSTILE_PERCENT


def majority(count: int) -> int:
    return count // 2 + 1


def quorum(count: int) -> int:
    return 2 * count // 3 + 1


def most_hostile(count: int, percent: int = HOSTILE_PERCENT) -> int:
    return count * percent // 100


def tolerated(hostile: int) -> int:
    """The faulty voters to allow for: the hostile, and a sixth as many with a bad chip or an old disk."""
    return hostile + (hostile + 5) // 6


def fewest_witnesses(voters: int, faulty: int) -> int:
    """So many include an honest holder of any saved step, and an honest member of any quorum.

    A ban leaves fewer voters but also fewer faulty ones, so a quorum is always enough.
    """
    return min(quorum(voters), voters + 1 - min(majority(voters - faulty), quorum(voters) - faulty))


def fewest_voters(hostile: int) -> int:
    """The floor of seats, among which the faulty are under a third."""
    return 3 * tolerated(hostile) + 1
