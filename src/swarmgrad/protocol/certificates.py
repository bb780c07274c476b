"""Checks the BLS signatures and certificates of one height, and remembers those that it has proved."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass, field

from swarmgrad.crypto.keys import Verifier
from swarmgrad.protocol.quorums import quorum
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.commits import Certificate, Certified, Phase
from swarmgrad.protocol.types.records import Forged, require
from swarmgrad.protocol.types.run import Member, PeerId
from swarmgrad.protocol.types.signing import NO_SUBJECT, Domain


@dataclass(eq=False)
class CertificateChecks:
    """The methods that begin with `check` raise `Invalid`, or `Forged` for a bad signature."""

    domain: Domain
    verifier: Verifier
    members: Sequence[Member]
    voters: frozenset[PeerId]
    height: int
    proven: set[tuple[Phase, bytes, Certificate]] = field(default_factory=set)

    def verify_bls(self, signers: Collection[PeerId], message: bytes, signature: bytes) -> bool:
        return self.verifier.bls_verify([self.members[peer].bls_key for peer in signers], message, signature)

    def check_bls(self, signers: Collection[PeerId], message: bytes, signature: bytes) -> None:
        if not self.verify_bls(signers, message, signature):
            raise Forged("a bad BLS signature")

    def suffices(self, phase: Phase, signers: set[PeerId]) -> bool:
        return len(signers) >= quorum(len(self.voters))

    def check_certificate(self, phase: Phase, subject: bytes, certificate: Certificate | None) -> None:
        if certificate is None:
            return require(False, f"a missing {phase.name} certificate")
        if (phase, subject, certificate) not in self.proven:
            signers = set(bitmap.unpack(certificate.signers))
            require(signers <= self.voters, "a certificate signed by a non-voter")
            require(self.suffices(phase, signers), f"too few signers for a {phase.name} certificate")
            message = self.domain.vote(self.height, certificate.round, phase, subject)
            self.check_bls(signers, message, certificate.signature)
            self.proven.add((phase, subject, certificate))
        return None

    def check_certified(self, certified: Certified) -> None:
        require(certified.height == self.height, "a certificate for another height")
        require(
            certified.phase is not Phase.TIMEOUT or certified.subject == NO_SUBJECT, "a timeout with a block"
        )
        self.check_certificate(certified.phase, certified.subject, certified.certificate)
