"""Ledger rules for getting in: applications, and the organizer's word on its invitations."""

from msgspec import UNSET

from swarmgrad.protocol.rules.membership import membership
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.state import Allowance, LedgerEvent, State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Application, Delegation, Invitation, Signed, require
from swarmgrad.protocol.types.run import Passes, PeerId, Run
from swarmgrad.protocol.types.signing import Domain, is_granted
from swarmgrad.protocol.types.statements import Invitations

MAX_MEMBERS = 100_000
SPARE_WITHDRAWALS = 1000
"""The withdrawals allowed beyond the cap on invitations. Every peer keeps their keys for good."""
UNINVITED = "this run admits peers by invitation only"
DAY_IS_FULL = "today's sign-ups are used up, so this peer waits for the next day's"
PASSING = DAY_IS_FULL, membership.NO_ROOM_ON_PROBATION
"""The objections to an applicant that end with time."""


def check_applicant(view: View, state: State, application: Application) -> None:
    """That its author could join or watch, whether or not it has asked to yet."""
    member, invitation, verifier = application.member, application.invitation, view.verifier
    known = any(
        member.key == other.key or member.bls_key == other.bls_key for other in state.membership.members
    )
    require(not known, "this key is a member already")
    require(len(state.membership.members) < MAX_MEMBERS, "the run is full")
    if invitation:
        _check_invitation(view, state, invitation, view.domain.use(member))
    else:
        require(view.run.rules.admission == "open", UNINVITED)
        membership.check_room_on_probation(state)
    message = view.domain.application(member, application.height, application.nonce)
    require(verifier.verify(member.key, message, application.signature), "a forged application")
    require(
        verifier.verify_possession(member.key, member.bls_key, member.bls_proof), "no proof of the BLS key"
    )


def admit(view: View, state: State, application: Application) -> list[LedgerEvent]:
    check_applicant(view, state, application)
    # The seat of a volunteer who never asked for it, or has long gone, would count against the quorum.
    oldest = max(1, state.height - view.run.rules.absence_blocks)
    require(oldest <= application.height <= state.height, "a stale application")

    member, invitation, peer = (
        application.member,
        application.invitation,
        PeerId(len(state.membership.members)),
    )
    if invitation:
        require(not invitation.watching, "this invitation is only for watching")
        if invitation.delegation:
            _charge(view, state, invitation.delegation)
        else:
            if earlier := _earlier_run(view, invitation):
                _count_inherited(view, state, earlier, invitation.issued)
            else:
                _count_issued(view, state, invitation.issued)
            state.membership.unused_invitations = max(0, state.membership.unused_invitations - 1)
        state.membership.invitations.add(invitation.key)
        roll.arrive(state, peer)
    else:
        state.membership.probation[peer] = membership.PROBATION_BATCHES
    state.membership.members.append(member)
    state.membership.seen.append(state.height)
    if state.membership.voted is not UNSET:
        state.membership.voted.append(0)
    return [LedgerEvent("joined", peer)]


def _earlier_run(view: View, invitation: Invitation) -> Passes | None:
    """The one that the invitation was written for, if any."""
    for passes in view.run.passes:
        if is_granted(invitation, view.run.inviter, Domain(passes.run_id), view.verifier):
            return passes
    return None


def _is_withdrawn(view: View, state: State, granted: Invitation | Delegation, earlier: Passes | None) -> bool:
    membership = state.membership
    if granted.key in membership.withdrawn or granted.issued < (earlier or membership).void_below:
        return True
    return bool(earlier and (membership.void_below or any(granted.key in p.spent for p in view.run.passes)))


def last_expired(run: Run, state: State, earlier: Passes | None = None) -> int:
    """The organizer's invitations up to this number have expired."""
    numbers, place = roll.expired_numbers(run, state), 1 + run.passes.index(earlier) if earlier else 0
    return numbers[place] if place < len(numbers) else 0


def check_unexpired(view: View, state: State, invitation: Invitation) -> None:
    """Only what the roll has counted can expire, and so no sign-up key or watcher's pass."""
    if not (invitation.delegation or invitation.watching):
        last = last_expired(view.run, state, _earlier_run(view, invitation))
        require(not 0 < invitation.issued <= last, "this invitation has expired")


def room_for_withdrawals(run: Run, state: State) -> int:
    return run.rules.max_invitations + SPARE_WITHDRAWALS - len(state.membership.withdrawn)


def _uses_left(view: View, state: State, delegation: Delegation) -> int:
    """A sign-up key never takes the room that the organizer's own invitations need."""
    membership = state.membership
    room = view.run.invitations - len(membership.invitations) - membership.unused_invitations
    return min(room, delegation.uses - membership.delegates.get(delegation.key, Allowance()).used)


def check_delegation(view: View, state: State, delegation: Delegation, earlier: Passes | None = None) -> None:
    """That a genuine sign-up key can still admit somebody, today or later."""
    require(
        not _is_withdrawn(view, state, delegation, earlier),
        "the invitations of this sign-up key have been withdrawn",
    )
    require(_uses_left(view, state, delegation) > 0, "the invitations of this sign-up key are used up")


def _charge(view: View, state: State, delegation: Delegation) -> None:
    used, left, day_ends = state.membership.delegates.get(delegation.key, Allowance())
    if not day_ends:
        left, day_ends = delegation.per_day, state.clock + roll.DAY_SECONDS
    require(left > 0, DAY_IS_FULL)
    left = min(left, _uses_left(view, state, delegation))
    state.membership.delegates[delegation.key] = Allowance(used + 1, left - 1, day_ends)


def _check_invitation(view: View, state: State, invitation: Invitation, message: bytes) -> None:
    verifier, cap, used = view.verifier, view.run.rules.max_invitations, state.membership.invitations
    require(invitation.watching or invitation.key not in used, "this invitation has been used")
    earlier = _earlier_run(view, invitation)
    if invitation.delegation:
        check_delegation(view, state, invitation.delegation, earlier)
    fate = "used or withdrawn" if earlier else "withdrawn"
    require(not _is_withdrawn(view, state, invitation, earlier), f"this invitation has been {fate}")
    fits = invitation.watching or len(used) < view.run.invitations
    require(fits, f"the run has admitted all the {cap} members that it may")
    require(
        (earlier or is_granted(invitation, view.run.inviter, view.domain, verifier))
        and verifier.verify(invitation.key, message, invitation.use),
        "this invitation is not valid",
    )
    if state.follows(2):
        check_unexpired(view, state, invitation)


def _count_issued(view: View, state: State, issued: int) -> None:
    if issued > state.membership.issued_invitations:
        _expect(view, state, issued - state.membership.issued_invitations)
        state.membership.issued_invitations = issued


def _count_inherited(view: View, state: State, earlier: Passes, issued: int) -> None:
    counted, unused = state.membership.inherited_invitations, earlier.unused + max(0, issued - earlier.issued)
    if (more := unused - counted.get(earlier.run_id, 0)) > 0:
        _expect(view, state, more)
        counted[earlier.run_id] = unused


def _expect(view: View, state: State, more: int) -> None:
    membership, room = state.membership, view.run.invitations - len(state.membership.invitations)
    membership.unused_invitations += more
    if not state.follows(
        2
    ):  # Later, the cap applies as the count is read, so that withdrawals cut no others.
        membership.unused_invitations = min(room, membership.unused_invitations)
    membership.invited_at = state.clock


def declare(view: View, state: State, signed: Signed, invitations: Invitations) -> list[LedgerEvent]:
    signer, withdrawn = (
        signed.signer,
        set(invitations.withdrawn) - state.membership.withdrawn - state.membership.invitations,
    )
    organizer = (
        signer < len(state.membership.members) and state.membership.members[signer].key == view.run.inviter
    )
    require(organizer, "only the organizer issues invitations")
    voids = invitations.void_below > state.membership.void_below
    revoked = set(invitations.revoked) - state.membership.withdrawn
    news = withdrawn or revoked or voids or invitations.issued > state.membership.issued_invitations
    require(news, "nothing new about invitations")
    require(len(withdrawn | revoked) <= room_for_withdrawals(view.run, state), "too many withdrawals")
    view.check_signed(signed)

    if voids:
        state.membership.void_below, state.membership.counted_invitations = invitations.void_below, 0
        roll.stop_expecting(state)
        state.membership.issued_invitations = max(
            state.membership.issued_invitations, state.membership.void_below
        )
    _count_issued(view, state, invitations.issued)
    state.membership.withdrawn |= withdrawn | revoked
    state.membership.unused_invitations = max(0, state.membership.unused_invitations - len(withdrawn))
    roll.end_days(state, [key for key in state.membership.delegates if voids or key in revoked])
    return []
