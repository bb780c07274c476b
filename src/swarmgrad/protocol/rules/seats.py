"""Who votes. Each block chooses the voters of the block after next, and no step is disturbed by that."""

from collections.abc import Iterator

from swarmgrad.protocol.quorums import fewest_voters, quorum
from swarmgrad.protocol.rules import clock, roll
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.state import Census, Seats, State
from swarmgrad.protocol.types.run import Rules


def floor(rules: Rules, census: Census) -> int:
    """The fewest seats among which the faulty members of a census are under a third."""
    return fewest_voters(roll.hostile(rules, census))


def advance(draft: Draft) -> None:
    """If no census can fill its seats with a quorum that is there, the seats stay as they are."""
    state = draft.state
    state.last_voters, state.seats = state.seats.voters, state.next_seats
    for census in _censuses(draft.rules, state):
        if seats := _seats_for(draft.rules, state, census):
            state.roll.census, state.next_seats = census, seats
            return


def _censuses(rules: Rules, state: State) -> Iterator[Census]:
    """A census with the newcomers is best, and then one that has shrunk with the roll."""
    present, members, size = state.roll.census, roll.members(state), roll.planned_size(rules, state)
    if members - present.members:
        yield Census(size, members)
    if size < present.size:
        yield Census(size, members & present.members)
    yield present


def _seats_for(rules: Rules, state: State, census: Census) -> Seats | None:
    eligible = census.members.difference(state.roll.banned)
    here = frozenset(member for member in eligible if roll.is_here(state, member))
    # While the run has two members, no step may rest on one key and one disk.
    count = max(floor(rules, census), min(2, len(eligible - state.roll.former)), len(here))
    # Seats are never handed to members that may just have died, so these must have been heard of late.
    answering = sum(clock.is_heard(state, member, ticks=1) for member in here)
    if count > len(eligible) or answering < quorum(count):
        return None
    seated, listed = state.next_seats.voters, state.roll
    spares = sorted(
        eligible - here,
        key=lambda member: (member in listed.former, -listed.heard[member], member not in seated, member),
    )
    return Seats(here.union(spares[: count - len(here)]), roll.hostile(rules, census))
