"""The roll, and the bounds that follow from its size.

The roll holds every admitted member that has not left for good, expired or been banned, awake or not.
The hostile are a share of the roll, so no bound shrinks when members sleep or are kept out of blocks.
The fields that revision 2 has added are unset before it, and each rule that reads one then has its old form.
"""

from collections.abc import Collection, Iterable, Mapping
from itertools import zip_longest
from math import inf
from typing import TypeVar

from msgspec import UNSET

from swarmgrad.protocol.rules.parts.grid import fewest_voters, most_hostile, quorum
from swarmgrad.protocol.rules.state import clock
from swarmgrad.protocol.rules.state.state import Allowance, Census, LedgerEvent, State
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import MAX_COUNT
from swarmgrad.protocol.types.run import PeerId, Rules, Run

P = TypeVar("P", bound=int)

DAY_SECONDS = 86_400
LULL_SECONDS = 60
"""Once nobody has come for so long, unused invitations hold up the first step no more."""
FICKLE_STEPS = 16
"""For so long after it has come back, a member may be coming and going only to hold up the run."""


def _outsiders(state: State) -> set[PeerId]:
    former = state.membership.away - state.membership.away_since.keys()
    return state.membership.banned.union(former, state.membership.waiting, state.membership.probation)


def members(state: State) -> set[PeerId]:
    return set(map(PeerId, range(len(state.membership.members)))) - _outsiders(state)


def size(state: State) -> int:
    return len(state.membership.members) - len(_outsiders(state))


def hostile(rules: Rules, state: State) -> int:
    """The most hostile members. They may all have come first, so the invited who are still to come count."""
    return most_hostile(_counted(rules, state), rules.hostile_percent)


def _counted(rules: Rules, state: State, leavers: int = 0) -> int:
    """The size that the hostile are a share of, once so many more members have gone.

    The roll has only shrunk since the census, so both its size and today's planned one are bounds. Today's
    covers nobody who has gone, and is of use only if the floor can be filled without them.
    """
    census, members, planned = state.membership.census, size(state) - leavers, planned_size(state) - leavers
    if census is UNSET:
        return min(members + state.membership.counted_invitations, planned)
    filled = max(1, members) >= floor_of(rules, planned)
    return min(census.size, planned) if filled else census.size


def floor_of(rules: Rules, counted: int) -> int:
    """The fewest seats among which the hostile of so many are under a third."""
    return fewest_voters(most_hostile(counted, rules.hostile_percent))


def is_covered(state: State, peer: PeerId) -> bool:
    """By the bound on the hostile, although it may be off the roll by now."""
    return (census := state.membership.census) is UNSET or bitmap.contains(census.members, peer)


def sign_ups_left(state: State) -> int:
    return sum(allowance.left_today for allowance in state.membership.delegates.values())


def expected(state: State) -> int:
    """How many may still come: by unused invitations, in the sign-up keys' days, and from an earlier run."""
    membership = state.membership
    invited = membership.unused_invitations + sign_ups_left(state)
    if (places := membership.places) is UNSET:
        return invited
    room = places.most - len(membership.invitations)
    return max(min(invited, room), places.planned - len(membership.members)) + len(membership.awaited or ())


def planned_size(state: State) -> int:
    """The roll once everybody who is expected is on it."""
    return size(state) + len(state.membership.waiting - state.membership.banned) + expected(state)


def planned_voters(rules: Rules, state: State) -> int:
    """The fewest members among whom all the hostile of the planned roll are under a third."""
    return floor_of(rules, planned_size(state))


def enrol(rules: Rules, state: State) -> None:
    """Put the waiting members on the roll, all together, once it is then large enough for the planned one."""
    membership = state.membership
    if membership.waiting and planned_size(state) - expected(state) >= planned_voters(rules, state):
        newcomers, membership.waiting, membership.gathered_at = membership.waiting, set(), 0
        membership.uncounted |= newcomers
        if membership.enrolled_at is UNSET:
            membership.counted_invitations = expected(state)
            for peer in newcomers:
                membership.seen[peer] = state.height
        else:
            membership.enrolled_at |= dict.fromkeys(() if state.first_step else newcomers, state.height)
            take_census(state, planned_size(state))
    elif membership.census is not UNSET and (counted := _counted(rules, state)) < membership.census.size:
        take_census(state, counted)


def take_census(state: State, counted: int, gone: Iterable[PeerId] = ()) -> None:
    state.membership.census = Census(counted, bitmap.pack(members(state).union(gone)))


def promote(state: State, peer: PeerId) -> None:
    del state.membership.probation[peer]
    state.membership.uncounted.add(peer)
    if (census := state.membership.census) is not UNSET:
        take_census(state, census.size + 1, bitmap.unpack(census.members))


def is_fickle(state: State, peer: PeerId) -> bool:
    return (
        peer in state.membership.returned_at
        and state.training.step < state.membership.returned_at[peer] + FICKLE_STEPS
    )


def last_votes(state: State) -> list[int]:
    """As in `voted`. Revision 1 has only signs of life, and a vote shows in the block after its own."""
    voted = state.membership.voted
    return [max(0, seen - 1) for seen in state.membership.seen] if voted is UNSET else voted


def has_left(state: State, peer: PeerId) -> bool:
    """For good, or by expiry."""
    return peer in state.membership.away and peer not in state.membership.away_since


def latest_first(peers: Iterable[P], since: Mapping[P, int], seated: Collection[P]) -> list[P]:
    """The order in which absentees keep the seats that a floor lacks. Those with no time come last."""
    return sorted(peers, key=lambda peer: (-since.get(peer, -inf), peer not in seated, peer))


def is_indispensable(rules: Rules, state: State, peer: PeerId) -> bool:
    """Unused invitations keep so many seats that the other honest members could never be a quorum.

    Nothing could then end the pause, since it takes a block to withdraw an invitation or to use one.
    """
    others, counted = size(state) - 1, _counted(rules, state, leavers=1)
    seats = floor_of(rules, counted)
    silent = most_hostile(counted if state.follows(2) else others, rules.hostile_percent)
    swollen = silent > 0 if state.follows(2) else counted > others
    return swollen and others < seats and others - silent < quorum(seats) and peer not in _outsiders(state)


def ban(state: State, peer: PeerId) -> None:
    state.membership.banned.add(peer)
    state.membership.banned_at[peer] = state.height


def mark_away(state: State, peer: PeerId, *, for_good: bool = False) -> None:
    state.membership.away.add(peer)
    state.membership.away_since[peer] = state.clock
    if for_good:
        _strike_off(state, peer)


def mark_back(state: State, peer: PeerId) -> None:
    state.membership.away.remove(peer)
    if state.membership.awaited:
        state.membership.awaited.discard(peer)
    state.membership.returned_at[peer] = state.training.step
    if state.membership.away_since.pop(peer, None) is None and peer not in state.membership.probation:
        if state.follows(2) and not state.membership.gathered_at:  # No return puts off the end of a lull.
            arrive(state, peer)
        state.membership.waiting.add(peer)


def imagine(
    rules: Rules, state: State, back: Collection[PeerId], promoted: Collection[PeerId], invited: int
) -> None:
    """Change a draft as if these had come back or passed probation, and so many of the invited had joined."""
    for peer in back:
        mark_back(state, peer)
    for peer in promoted:
        promote(state, peer)
    state.membership.waiting.update(
        map(PeerId, range(len(state.membership.members), len(state.membership.members) + invited))
    )
    state.membership.members += state.membership.members[:1] * invited
    state.membership.seen += [state.height] * invited
    state.membership.unused_invitations = max(0, state.membership.unused_invitations - invited)
    enrol(rules, state)


def _strike_off(state: State, peer: PeerId) -> None:
    del state.membership.away_since[peer]
    state.membership.waiting.discard(peer)


def arrive(state: State, peer: PeerId) -> None:
    state.membership.waiting.add(peer)
    if not (state.first_step or has_gathered(state)):
        state.membership.gathered_at = state.clock + LULL_SECONDS


def has_gathered(state: State) -> bool:
    return 0 < state.membership.gathered_at <= state.clock


def awaits_clock(state: State) -> bool:
    """A run that has not begun keeps its clock going only until a lull, or the end of a day of sign-ups."""
    membership = state.membership
    if clock.stands(state):
        return False
    gathering = membership.waiting and state.clock < membership.gathered_at
    return not state.first_step and any((gathering, *(day.day_ends for day in membership.delegates.values())))


def end_days(state: State, keys: Iterable[bytes]) -> None:
    """Nobody else is expected through these sign-up keys, until one of them admits somebody again."""
    membership = state.membership
    membership.delegates |= {key: Allowance(membership.delegates[key].used) for key in keys}
    membership.counted_invitations = min(membership.counted_invitations, expected(state))


def _oldest(rules: Rules, state: State) -> float:
    """The clock before which an absence or an invitation is too old."""
    return state.clock - (rules.expiry_days or inf) * DAY_SECONDS


def may_have_expired(rules: Rules, state: State) -> bool:
    return _oldest(rules, state) > 0


def _last_numbers(run: Run, state: State) -> tuple[int, ...]:
    """Of the invitations that the ledger has counted: its own, and those of each earlier run."""
    counted = state.membership.inherited_invitations
    earlier = (old.issued + counted[old.run_id] - old.unused for old in run.passes)
    return tuple(min(max(0, last), MAX_COUNT) for last in (state.membership.issued_invitations, *earlier))


def expired_numbers(run: Run, state: State) -> tuple[int, ...]:
    """As in `expired_invitations`. Revision 1 keeps no record, and can tell only until more are issued."""
    membership = state.membership
    if membership.expired_invitations is not UNSET:
        return membership.expired_invitations
    over = not membership.unused_invitations and membership.invited_at < _oldest(run.rules, state)
    return _last_numbers(run, state) if over else ()


def stop_expecting(state: State) -> None:
    """Neither those with an unused invitation, nor those whom the run file plans for."""
    membership = state.membership
    membership.unused_invitations = 0
    if membership.places is not UNSET:
        membership.places = membership.places._replace(planned=0)


def expire(run: Run, state: State) -> list[LedgerEvent]:
    """End whatever the ledger's clock has outrun: sign-up days, long absences and unused invitations."""
    rules, membership = run.rules, state.membership
    if over := [key for key, day in state.membership.delegates.items() if 0 < day.day_ends <= state.clock]:
        end_days(state, over)
    if not rules.expiry_days:
        return []
    oldest = _oldest(rules, state)
    if (membership.waiting if state.follows(2) else membership.gathered_at) or not state.first_step:
        # Whoever came first must not get the run by waiting out the others' invitations.
        state.membership.invited_at = state.clock
    elif (membership.unused_invitations or state.follows(2)) and membership.invited_at < oldest:
        if state.follows(2):
            numbers = zip_longest(expired_numbers(run, state), _last_numbers(run, state), fillvalue=0)
            membership.expired_invitations = tuple(map(max, numbers))
        stop_expecting(state)
        end_days(state, ())
    if membership.awaited and may_have_expired(rules, state):
        membership.awaited = set()
    expired = [peer for peer, since in state.membership.away_since.items() if since < oldest]
    for peer in expired:
        _strike_off(state, peer)
    return [LedgerEvent("expired", peer) for peer in expired if peer not in state.membership.banned]
