"""The exact bytes behind every signature. Each names the run and its purpose."""

from collections.abc import Iterable
from dataclasses import dataclass

from swarmgrad.crypto.hashing import derive
from swarmgrad.crypto.keys import Identity, Verifier
from swarmgrad.protocol.types.amendments import Motion
from swarmgrad.protocol.types.commits import Phase
from swarmgrad.protocol.types.entries import InvitationNews, Model, Profile, Result
from swarmgrad.protocol.types.joining import Application, Delegation, Invitation
from swarmgrad.protocol.types.records import Signed, Statement, encode
from swarmgrad.protocol.types.run import Member, PeerId

NO_SUBJECT = bytes(32)


@dataclass(frozen=True)
class Domain:
    run_id: bytes

    def statement(self, signed: Signed) -> bytes:
        return b"swarmgrad statement" + self.run_id + signed.digest

    def vote(self, height: int, round: int, phase: Phase, subject: bytes) -> bytes:
        return derive("vote", self.run_id, height, round, phase, subject)

    def announcement(self, member: PeerId, height: int, profile: Profile) -> bytes:
        return derive("announcement", self.run_id, member, height, encode(profile))

    def heard(self, clock: int) -> bytes:
        return derive("heard", self.run_id, clock)

    def share(self, try_number: int, job: bytes, result: Result) -> bytes:
        return derive("share", self.run_id, try_number, job, encode(result))

    def stored(self, try_number: int, roots: Iterable[bytes], before: Model) -> bytes:
        return derive("stored", self.run_id, try_number, b"".join(roots), encode(before))

    def publication(self, model: Model) -> bytes:
        return derive("publication", self.run_id, encode(model))

    def time_up(self, phase: str, number: int) -> bytes:
        return derive("time up", self.run_id, phase.encode(), number)

    def invitation_news(self, news: InvitationNews) -> bytes:
        return derive("invitation news", self.run_id, encode(news))

    def amendment(self, height: int, motion: Motion) -> bytes:
        return derive("amendment", self.run_id, height, encode(motion))

    def application(self, member: Member, height: int, nonce: bytes) -> bytes:
        return derive(
            "application", self.run_id, member.key, member.bls_key, member.address.encode(), height, nonce
        )

    def use(self, member: Member) -> bytes:
        """What an invitation's key signs. The address is left to the newcomer, who has yet to try it."""
        return derive("use", self.run_id, member.key, member.bls_key)

    def grant(self, invitation_key: bytes, issued: int = 0, *, watching: bool = False) -> bytes:
        return derive("watching" if watching else "invitation", self.run_id, invitation_key, issued)

    def delegation(self, terms: Delegation) -> bytes:
        return derive("delegation", self.run_id, terms.key, terms.per_day, terms.uses, terms.issued)

    def sign(self, identity: Identity, signer: PeerId, nonce: bytes, statement: Statement) -> Signed:
        body = encode(statement)
        signature = identity.sign(self.statement(Signed(signer, nonce, body, b"")))
        return Signed(signer, nonce, body, signature)

    def apply(
        self,
        identity: Identity,
        address: str,
        invitation: tuple[Identity, bytes] | None,
        issued: int = 0,
        delegation: Delegation | None = None,
        *,
        watching: bool = False,
    ) -> Application:
        """What a guest shows. `invitation` is the one-time key with the inviter's signature on it."""
        used = None
        if invitation:
            key, grant = invitation
            use = key.sign(self.use(member_of(identity, address)))
            used = Invitation(key.key, grant, use, issued, delegation, watching)
        return self.application_with(identity, address, used)

    def application_with(
        self, identity: Identity, address: str, used: Invitation | None, height: int = 0, nonce: bytes = b""
    ) -> Application:
        member = member_of(identity, address)
        return Application(
            member, identity.sign(self.application(member, height, nonce)), used, height, nonce
        )


def member_of(identity: Identity, address: str) -> Member:
    return Member(identity.key, identity.bls_key, identity.bls_proof, address)


def is_granted(invitation: Invitation, inviter: bytes, domain: Domain, verifier: Verifier) -> bool:
    """Whether the organizer has signed it, or a sign-up key that the organizer has signed."""
    if delegation := invitation.delegation:
        if invitation.watching or not verifier.verify(
            inviter, domain.delegation(delegation), delegation.grant
        ):
            return False
        inviter = delegation.key
    message = domain.grant(invitation.key, invitation.issued, watching=invitation.watching)
    return verifier.verify(inviter, message, invitation.grant)
