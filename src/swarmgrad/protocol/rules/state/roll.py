"""The roll, and the bounds that follow from its size.

The roll holds every admitted member that has not left for good, expired or been banned, awake or not.
The hostile are a share of the roll, so no bound shrinks when members sleep or are kept out of blocks.
"""

from collections.abc import Collection, Iterable, Mapping
from math import inf
from typing import TypeVar

from swarmgrad.protocol.rules.parts.grid import fewest_voters, most_hostile, quorum
from swarmgrad.protocol.rules.state.state import Allowance, LedgerEvent, State
from swarmgrad.protocol.types.run import PeerId, Rules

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
    return most_hostile(
        min(size(state) + state.membership.counted_invitations, planned_size(state)), rules.hostile_percent
    )


def expected(state: State) -> int:
    """How many may still come: one for each unused invitation, and what is left of the sign-up keys' days."""
    today = sum(allowance.left_today for allowance in state.membership.delegates.values())
    return state.membership.unused_invitations + today


def planned_size(state: State) -> int:
    """The roll once everybody who is expected is on it."""
    return size(state) + len(state.membership.waiting - state.membership.banned) + expected(state)


def planned_hostile(rules: Rules, state: State) -> int:
    return most_hostile(planned_size(state), rules.hostile_percent)


def planned_voters(rules: Rules, state: State) -> int:
    """The fewest members among whom all the hostile of the planned roll are under a third."""
    return fewest_voters(planned_hostile(rules, state))


def enrol(rules: Rules, state: State) -> None:
    """Put the waiting members on the roll, all together, once it is then large enough for the planned one."""
    if state.membership.waiting and planned_size(state) - expected(state) >= planned_voters(rules, state):
        for peer in state.membership.waiting:
            state.membership.seen[peer] = state.height
        state.membership.uncounted |= state.membership.waiting
        state.membership.waiting, state.membership.counted_invitations = set(), expected(state)
        state.membership.gathered_at = 0


def promote(state: State, peer: PeerId) -> None:
    del state.membership.probation[peer]
    state.membership.uncounted.add(peer)


def is_fickle(state: State, peer: PeerId) -> bool:
    return (
        peer in state.membership.returned_at
        and state.training.step < state.membership.returned_at[peer] + FICKLE_STEPS
    )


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
    others = size(state) - 1
    counted = min(others + state.membership.counted_invitations, planned_size(state) - 1)
    seats = fewest_voters(most_hostile(counted, rules.hostile_percent))
    short = others < seats and others - most_hostile(others, rules.hostile_percent) < quorum(seats)
    return short and counted > others and peer not in _outsiders(state)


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
    state.membership.returned_at[peer] = state.training.step
    if state.membership.away_since.pop(peer, None) is None and peer not in state.membership.probation:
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
    gathering = membership.waiting and state.clock < membership.gathered_at
    return not state.first_step and any((gathering, *(day.day_ends for day in membership.delegates.values())))


def end_days(state: State, keys: Iterable[bytes]) -> None:
    """Nobody else is expected through these sign-up keys, until one of them admits somebody again."""
    membership = state.membership
    membership.delegates |= {key: Allowance(membership.delegates[key].used) for key in keys}
    membership.counted_invitations = min(membership.counted_invitations, expected(state))


def expire(rules: Rules, state: State) -> list[LedgerEvent]:
    """End whatever the ledger's clock has outrun: sign-up days, long absences and unused invitations."""
    if over := [key for key, day in state.membership.delegates.items() if 0 < day.day_ends <= state.clock]:
        end_days(state, over)
    if not rules.expiry_days:
        return []
    oldest = state.clock - rules.expiry_days * DAY_SECONDS
    if state.membership.gathered_at or not state.first_step:
        # Whoever came first must not get the run by waiting out the others' invitations.
        state.membership.invited_at = state.clock
    elif state.membership.unused_invitations and state.membership.invited_at < oldest:
        state.membership.unused_invitations = 0
        end_days(state, ())
    expired = [peer for peer, since in state.membership.away_since.items() if since < oldest]
    for peer in expired:
        _strike_off(state, peer)
    return [LedgerEvent("expired", peer) for peer in expired if peer not in state.membership.banned]
