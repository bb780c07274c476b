"""Ledger rules for getting in: applications, and the organizer's word on its invitations."""

from swarmgrad.protocol.rules.membership import membership
from swarmgrad.protocol.rules.state.state import LedgerEvent, State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Application, Invitation, Signed, require
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Invitations

MAX_MEMBERS = 100_000
SPARE_WITHDRAWALS = 1000
"""The withdrawals allowed beyond the cap on invitations. Every peer keeps their keys for good."""


def check_applicant(view: View, state: State, application: Application) -> None:
    """That its author could join, whether or not it has asked to yet."""
    member, invitation, verifier = application.member, application.invitation, view.verifier
    known = any(
        member.key == other.key or member.bls_key == other.bls_key for other in state.membership.members
    )
    require(not known, "this key is a member already")
    require(len(state.membership.members) < MAX_MEMBERS, "the run is full")
    if invitation:
        _check_invitation(view, state, invitation, view.domain.use(member))
    else:
        require(view.run.rules.admission == "open", "this run admits peers by invitation only")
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
        _count_issued(view, state, invitation.issued)
        state.membership.invitations.add(invitation.key)
        state.membership.unused_invitations = max(0, state.membership.unused_invitations - 1)
        state.membership.waiting.add(peer)
    else:
        state.membership.probation[peer] = membership.PROBATION_GRADIENTS
    state.membership.members.append(member)
    state.membership.seen.append(state.height)
    return [LedgerEvent("joined", peer)]


def _check_invitation(view: View, state: State, invitation: Invitation, message: bytes) -> None:
    verifier, cap = view.verifier, view.run.rules.max_invitations
    require(invitation.key not in state.membership.invitations, "this invitation has been used")
    withdrawn = (
        invitation.key in state.membership.withdrawn or invitation.issued < state.membership.void_below
    )
    require(not withdrawn, "this invitation has been withdrawn")
    room = view.run.invitations - len(state.membership.invitations)
    require(room > 0, f"the run has admitted all the {cap} members that it may")
    grant = view.domain.grant(invitation.key, invitation.issued)
    require(
        verifier.verify(view.run.inviter, grant, invitation.grant)
        and verifier.verify(invitation.key, message, invitation.use),
        "this invitation is not valid",
    )


def _count_issued(view: View, state: State, issued: int) -> None:
    if issued > state.membership.issued_invitations:
        room = view.run.invitations - len(state.membership.invitations)
        state.membership.unused_invitations = min(
            room, state.membership.unused_invitations + issued - state.membership.issued_invitations
        )
        state.membership.issued_invitations, state.membership.invited_at = issued, state.clock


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
    news = withdrawn or voids or invitations.issued > state.membership.issued_invitations
    require(news, "nothing new about invitations")
    room = view.run.rules.max_invitations + SPARE_WITHDRAWALS - len(state.membership.withdrawn)
    require(len(withdrawn) <= room, "too many withdrawals")
    view.check_signed(signed)

    if voids:
        state.membership.void_below, state.membership.unused_invitations = invitations.void_below, 0
        state.membership.counted_invitations = 0
        state.membership.issued_invitations = max(
            state.membership.issued_invitations, state.membership.void_below
        )
    _count_issued(view, state, invitations.issued)
    state.membership.withdrawn |= withdrawn
    state.membership.unused_invitations = max(0, state.membership.unused_invitations - len(withdrawn))
    state.membership.counted_invitations = min(
        state.membership.counted_invitations, state.membership.unused_invitations
    )
    return []
