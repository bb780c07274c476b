"""The roll: every member that has not left for good, expired or been banned, whether it is awake or not.

The hostile are a share of the roll together with the unused invitations, since they may all have joined
first. So no bound shrinks when members sleep, or when leaders leave them out of blocks.
"""

from collections.abc import Iterable

from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.rules import clock
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.events import Change
from swarmgrad.protocol.rules.state import Census, State
from swarmgrad.protocol.types.entries import Profile
from swarmgrad.protocol.types.run import Member, PeerId, Rules


def chain_of(members: Iterable[Member], chain: bytes = bytes(32)) -> bytes:
    """The chain of hashes over these members' keys, which goes on from an earlier one."""
    for member in members:
        chain = derive("keys", chain, member.key, member.bls_key)
    return chain


def add(state: State, member: Member, heard: int) -> PeerId:
    roll = state.roll
    roll.members.append(member)
    roll.keys = chain_of([member], roll.keys)
    roll.profiles.append(Profile(address=member.address, revision=state.revision))
    roll.announced.append(0)
    roll.heard.append(heard)
    roll.voted.append(0)
    return PeerId(len(roll.members) - 1)


def members(state: State) -> frozenset[PeerId]:
    roll = state.roll
    return frozenset(map(PeerId, range(len(roll.members)))).difference(roll.former, roll.banned)


def newcomers(state: State) -> frozenset[PeerId]:
    """They are on the roll, but neither vote nor train until a census has counted them."""
    return members(state) - state.roll.census.members


def room(rules: Rules, state: State) -> int:
    """How many more members the organizer can ever admit."""
    return max(0, rules.max_invitations - state.admission.earlier - len(state.admission.used))


def expected(rules: Rules, state: State) -> int:
    """How many more members may come, by invitations, by today's sign-ups, or by the run file's plan."""
    admission = state.admission
    days = (day for key, day in admission.sign_ups.items() if key not in (admission.dormant or ()))
    invited = admission.unused + sum(day.left_today for day in days)
    return max(min(invited, room(rules, state)), admission.planned - len(state.roll.members))


def planned_size(rules: Rules, state: State) -> int:
    return len(members(state)) + expected(rules, state)


def hostile(rules: Rules, census: Census) -> int:
    return most_hostile(census.size, rules.hostile_percent)


def is_here(state: State, member: PeerId) -> bool:
    """Whether a member is on the roll, is heard, and has not said that it is leaving."""
    roll = state.roll
    listed = member not in roll.former and member not in roll.banned
    return listed and roll.profiles[member].attendance == "here" and clock.is_heard(state, member)


def expired_before(rules: Rules, state: State) -> float:
    """A silence or an invitation that began before this time has lasted too long. A pause is forgiven."""
    limit = state.clock - rules.expiry_days * clock.DAY_SECONDS
    amendments = state.amendments
    return limit if rules.expiry_days and not amendments.paused_at and amendments.resumed_at < limit else 0


def expire(draft: Draft) -> None:
    state = draft.state
    if (oldest := expired_before(draft.rules, state)) > 0:
        for member in sorted(members(state)):
            if state.roll.heard[member] < oldest and not clock.is_heard(state, member):
                state.roll.former.add(member)
                draft.events.append(Change("expired", member))
