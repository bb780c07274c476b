"""Who votes. Each block chooses the voters of the block after next, and no step is disturbed by that."""

from collections.abc import Iterator
from fractions import Fraction
from typing import NamedTuple

from swarmgrad.protocol.quorums import fewest_voters, quorum
from swarmgrad.protocol.rules import clock, roll
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.state import Census, Seats, State
from swarmgrad.protocol.types.run import PeerId, Rules

SILENT_SHARE = Fraction(1, 4)
"""Silent members may hold so much of the honest votes that a quorum can spare. More may be about to go."""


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
    if (choice := _choose(rules, state, census)) is None:
        return None
    chosen, seated, listed = choice.staying | choice.kept, state.next_seats.voters, state.roll
    spares = sorted(
        census.members.difference(listed.banned, chosen),
        key=lambda member: (member in listed.former, -listed.heard[member], member not in seated, member),
    )
    return Seats(chosen.union(spares[: max(0, choice.seats - len(chosen))]), roll.hostile(rules, census))


class _Choice(NamedTuple):
    seats: int
    staying: frozenset[PeerId]
    kept: frozenset[PeerId]
    """The leavers that keep their seats for now."""


def _choose(rules: Rules, state: State, census: Census) -> _Choice | None:
    """Members that have lately fallen silent lose their seats early if the quorum or a leaver needs that."""
    eligible = census.members.difference(state.roll.banned)
    here = frozenset(member for member in eligible if roll.is_here(state, member))
    answering = frozenset(member for member in here if clock.is_heard(state, member, ticks=1))
    # A silent member keeps its seat for a while, but gets none.
    here = answering | (here & state.next_seats.voters)
    spare = len(here) - quorum(len(here)) - roll.hostile(rules, census)
    if len(here - answering) > spare * SILENT_SHARE:
        here = answering
    # While the run has two members, no step may rest on one key and one disk.
    least = max(floor(rules, census), min(2, len(eligible - state.roll.former)))
    leavers = [voter for voter in state.next_seats.voters & eligible if _is_leaving(state, voter)]
    choices: list[_Choice] = []
    for staying in (here, answering) if leavers else (here,):
        count = max(least, len(staying))
        # Seats are never handed to members that may just have died, so these must have been heard of late.
        if count <= len(eligible) and len(answering) >= quorum(count):
            choices.append(_Choice(count, staying, _needed(state, leavers, answering, quorum(count))))
    return min(choices, key=lambda choice: len(choice.kept), default=None)


def _is_leaving(state: State, member: PeerId) -> bool:
    return state.roll.profiles[member].attendance != "here" and clock.is_heard(state, member, ticks=1)


def _needed(state: State, leavers: list[PeerId], others: frozenset[PeerId], count: int) -> frozenset[PeerId]:
    """A leaver keeps its seat until so many others have signed something since its notice.

    Otherwise it could take the quorum with it, because a member that has just crashed still counts as here.
    """
    if not leavers:
        return frozenset()
    listed, heights = state.roll, {tick.clock: tick.height for tick in state.ticks}
    signed = sorted(max(listed.voted[member], heights.get(listed.heard[member], 0)) for member in others)
    return frozenset(leaver for leaver in leavers if listed.announced[leaver] > signed[-count])


def are_changing(rules: Rules, state: State) -> bool:
    """Whether the next blocks will hand seats over, or may then let a leaver go."""
    if not state.last_voters == state.seats.voters == state.next_seats.voters:
        return state.height > 0
    choice = _choose(rules, state, state.roll.census)
    return choice is not None and bool(choice.kept)
