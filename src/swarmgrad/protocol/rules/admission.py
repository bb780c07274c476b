"""Getting in: applications, and the organizer's word on its invitations."""

from swarmgrad.protocol.rules import clock, roll
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.events import Change
from swarmgrad.protocol.rules.state import SignUps, State
from swarmgrad.protocol.types.entries import Invitations
from swarmgrad.protocol.types.joining import Application, Delegation, Invitation
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import Rules
from swarmgrad.protocol.types.signing import is_granted

SPARE_WITHDRAWALS = 1000
"""The withdrawals that are allowed beyond the cap on invitations. Every peer keeps their keys for good."""
DAY_IS_FULL = "today's sign-ups are used up, so this peer waits for the next day's"
PUBLIC_KEY = bytes(32)
"""It stands for an open run's sign-up key. Anybody may use that key, so it needs to sign nothing."""


def room_for_withdrawals(rules: Rules, state: State) -> int:
    return rules.max_invitations + SPARE_WITHDRAWALS - len(state.admission.withdrawn)


def check_applicant(draft: Draft, application: Application) -> Invitation:
    """Check that the application's author could join or watch, whether or not it has asked to yet."""
    member, invitation, verifier = application.member, application.invitation, draft.verifier
    others = draft.state.roll.members
    known = any(member.key == other.key or member.bls_key == other.bls_key for other in others)
    require(not known, "this key is a member already")
    if invitation:
        _check_invitation(draft, invitation)
        used = verifier.verify(invitation.key, draft.domain.use(member), invitation.use)
        require(used, "this invitation is not valid")
    else:
        invitation = _public_invitation(draft, member.key)
    message = draft.domain.application(member, application.height, application.nonce)
    require(verifier.verify(member.key, message, application.signature), "a forged application")
    proven = verifier.verify_possession(member.key, member.bls_key, member.bls_proof)
    require(proven, "no proof of the BLS key")
    return invitation


def _public_invitation(draft: Draft, key: bytes) -> Invitation:
    rules = draft.rules
    require(rules.admission == "open", "this run admits peers by invitation only")
    terms = Delegation(PUBLIC_KEY, rules.sign_ups_per_day, rules.max_invitations, 0, b"")
    require(_uses_left(rules, draft.state, terms) > 0, _is_full(rules))
    return Invitation(key, b"", b"", delegation=terms)


def _is_full(rules: Rules) -> str:
    return f"the run has admitted all the {rules.max_invitations:,} members that it may"


def check_delegation(rules: Rules, state: State, delegation: Delegation) -> None:
    require(not _is_withdrawn(state, delegation), "this sign-up key has been withdrawn")
    require(_uses_left(rules, state, delegation) > 0, "the invitations of this sign-up key are used up")


def _check_invitation(draft: Draft, invitation: Invitation) -> None:
    admission = draft.state.admission
    if delegation := invitation.delegation:
        check_delegation(draft.rules, draft.state, delegation)
    require(not _is_withdrawn(draft.state, invitation), "this invitation has been withdrawn")
    if not invitation.watching:
        require(invitation.key not in admission.used, "this invitation has been used")
        require(roll.room(draft.rules, draft.state) > 0, _is_full(draft.rules))
        require(delegation or invitation.issued > admission.expired, "this invitation has expired")
    granted = is_granted(invitation, draft.run.inviter, draft.domain, draft.verifier)
    require(granted, "this invitation is not valid")


def _is_withdrawn(state: State, granted: Invitation | Delegation) -> bool:
    return granted.key in state.admission.withdrawn or granted.issued < state.admission.void_below


def _uses_left(rules: Rules, state: State, delegation: Delegation) -> int:
    """A sign-up key never takes the room that the organizer's own invitations need."""
    used = state.admission.sign_ups.get(delegation.key, SignUps()).used
    return min(roll.room(rules, state) - state.admission.unused, delegation.uses - used)


def admit(draft: Draft, application: Application) -> None:
    state, invitation = draft.state, check_applicant(draft, application)
    require(not invitation.watching, "this invitation is only for watching")
    # Guests show applications of height 0, which must not get them a seat that they never asked for.
    require(application.height > 0 and clock.is_recent(state, application.height), "a stale application")
    if invitation.delegation:
        _sign_up(draft, invitation.delegation)
    else:
        _count_issued(state, invitation.issued)
        state.admission.unused = max(0, state.admission.unused - 1)
    state.admission.used.add(invitation.key)
    state.admission.admitted_at = state.clock
    # A leader may have held the application back, so it only shows that its author was there when it signed.
    member = roll.add(state, application.member, heard=clock.time_of(state, application.height))
    draft.events.append(Change("joined", member))


def _sign_up(draft: Draft, delegation: Delegation) -> None:
    sign_ups = draft.state.admission.sign_ups
    used, left, day_ends = sign_ups.get(delegation.key, SignUps())
    if not day_ends:
        left, day_ends = delegation.per_day, draft.state.clock + clock.DAY_SECONDS
    require(left > 0, DAY_IS_FULL)
    left = min(left, _uses_left(draft.rules, draft.state, delegation))
    sign_ups[delegation.key] = SignUps(used + 1, left - 1, day_ends)
    if dormant := draft.state.admission.dormant:
        draft.state.admission.dormant = dormant - {delegation.key}


def _count_issued(state: State, issued: int) -> None:
    admission = state.admission
    if issued > admission.issued:
        admission.unused += issued - admission.issued
        admission.issued, admission.invited_at = issued, state.clock


def enter_news(draft: Draft, entry: Invitations) -> None:
    state, admission, news = draft.state, draft.state.admission, entry.news
    withdrawn = set(news.withdrawn) - admission.withdrawn - admission.used
    revoked = set(news.revoked) - admission.withdrawn
    voids = news.void_below > admission.void_below
    require(withdrawn or revoked or voids or news.issued > admission.issued, "no news of invitations")
    require(len(withdrawn | revoked) <= room_for_withdrawals(draft.rules, state), "too many withdrawals")
    draft.check_organizer(draft.domain.invitation_news(news), entry.signature)

    if voids:
        # The invitations from that number on still admit, so they stay counted.
        admission.unused = min(admission.unused, max(0, admission.issued - news.void_below + 1))
        admission.issued = max(admission.issued, news.void_below - 1)
        admission.void_below, admission.planned = news.void_below, 0
    _count_issued(state, news.issued)
    admission.withdrawn |= withdrawn | revoked
    admission.unused = max(0, admission.unused - len(withdrawn))
    ended = [key for key in admission.sign_ups if voids or key in revoked]
    if state.revision < 2:
        _end_days(state, ended)
    elif ended:
        # A key that still admits, as an open run's does, must not get a second day's worth.
        admission.dormant = frozenset(ended).union(admission.dormant or ())


def _end_days(state: State, keys: list[bytes]) -> None:
    """Nobody else is expected through these sign-up keys, until one of them admits somebody again."""
    for key in keys:
        state.admission.sign_ups[key] = SignUps(state.admission.sign_ups[key].used)


def expire(draft: Draft) -> None:
    state, admission = draft.state, draft.state.admission
    _end_days(state, [key for key, day in admission.sign_ups.items() if 0 < day.day_ends <= state.clock])
    if roll.newcomers(state) or not state.training.last_step:
        # Those who came first must not get the run by waiting out the others' invitations.
        admission.invited_at = state.clock
    elif admission.invited_at < roll.expired_before(draft.rules, state):
        admission.expired, admission.unused, admission.planned = admission.issued, 0, 0
