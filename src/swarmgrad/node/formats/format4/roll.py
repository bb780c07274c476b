"""How members of a run of format 4 or 5 came and went."""

from msgspec.structs import replace

from swarmgrad.node.formats.format4.grid import fewest_voters, most_hostile
from swarmgrad.node.formats.format4.records import Application, Invitations, Presence
from swarmgrad.node.formats.format4.state import State

DAY_SECONDS, PROBATION_AUDITS = 86_400, 3


def admit(before: State, state: State, application: Application) -> None:
    peer = len(state.members)
    if invitation := application.invitation:
        _count_issued(before, state, invitation.issued)
        state.invitations.add(invitation.key)
        state.unused_invitations = max(0, state.unused_invitations - 1)
        state.waiting.add(peer)
    else:
        state.probation[peer] = PROBATION_AUDITS
    state.members.append(application.member)
    state.seen.append(state.height)
    if peer >= state.founding_members:
        state.newcomers[peer] = state.clock


def declare(before: State, state: State, invitations: Invitations) -> None:
    withdrawn = set(invitations.withdrawn) - state.withdrawn - state.invitations
    if invitations.void_below > state.void_below:
        state.void_below, state.unused_invitations, state.counted_invitations = invitations.void_below, 0, 0
        state.issued_invitations = max(state.issued_invitations, state.void_below)
    _count_issued(before, state, invitations.issued)
    state.withdrawn |= withdrawn
    state.unused_invitations = max(0, state.unused_invitations - len(withdrawn))
    if state.run.is_format5:
        state.counted_invitations = min(state.counted_invitations, state.unused_invitations)


def _count_issued(before: State, state: State, issued: int) -> None:
    if (more := issued - state.issued_invitations) > 0:
        room = state.run.invitations - len(state.invitations)
        state.unused_invitations = min(room, state.unused_invitations + more)
        state.issued_invitations, state.invited_at = issued, state.clock
        if state.step == state.run.start or not before.layout.hostile:
            state.founding_members = len(state.members) + state.unused_invitations


def announce(state: State, peer: int, presence: Presence) -> None:
    state.seen[peer] = state.height
    state.members[peer] = replace(state.members[peer], address=presence.address)
    (state.offering.add if presence.offering else state.offering.discard)(peer)
    state.unanswered.discard(peer)
    if not presence.leaving and peer in state.away:
        state.away.remove(peer)
        if state.away_since.pop(peer, None) is None and peer not in state.probation:
            state.waiting.add(peer)
    elif presence.leaving:
        if peer not in state.away:
            mark_away(state, peer)
        if presence.for_good and peer in state.away_since:
            _strike_off(state, peer)


def mark_away(state: State, peer: int) -> None:
    state.away.add(peer)
    state.away_since[peer] = state.clock


def _strike_off(state: State, peer: int) -> None:
    del state.away_since[peer]
    state.waiting.discard(peer)


def _planned_size(state: State) -> int:
    return state.roll_size + len(state.waiting - state.banned) + state.unused_invitations


def hostile(state: State) -> int:
    size = min(state.roll_size + state.counted_invitations, _planned_size(state))
    return most_hostile(size, state.run.rules.hostile_percent)


def planned_hostile(state: State) -> int:
    return most_hostile(_planned_size(state), state.run.rules.hostile_percent)


def enrol(state: State) -> None:
    needed = fewest_voters(planned_hostile(state))
    if state.waiting and _planned_size(state) - state.unused_invitations >= needed:
        state.uncounted |= state.waiting
        for peer in state.waiting:
            state.seen[peer] = state.height
        state.waiting, state.counted_invitations = set(), state.unused_invitations


def expire(state: State) -> None:
    state.newcomers = {p: since for p, since in state.newcomers.items() if state.clock < since + DAY_SECONDS}
    if not (days := state.run.rules.expiry_days):
        return
    oldest = state.clock - days * DAY_SECONDS
    if state.step == state.run.start:
        state.invited_at = state.clock
    elif state.invited_at < oldest:
        state.unused_invitations = state.counted_invitations = 0
    for peer in [peer for peer, since in state.away_since.items() if since < oldest]:
        _strike_off(state, peer)
