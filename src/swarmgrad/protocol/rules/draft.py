"""The state while a block is being applied, and the checks of signatures that its rules share."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

from swarmgrad.crypto.keys import Verifier, Word
from swarmgrad.protocol.quorums import quorum
from swarmgrad.protocol.rules.events import Event
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.entries import Shares, Sum
from swarmgrad.protocol.types.records import Forged, require
from swarmgrad.protocol.types.run import PeerId, Rules, Run
from swarmgrad.protocol.types.signing import Domain


@dataclass
class Draft:
    """A rule that refuses an entry raises `Invalid` before it changes anything here."""

    run: Run
    """With its amendments."""
    domain: Domain
    verifier: Verifier
    state: State
    """Its height is that of the new block, and its seats are those of that block's voters."""
    maker: PeerId
    events: list[Event] = field(default_factory=list)
    unchecked: list[Word] | None = None
    """If it is a list, `check_shares` only adds to it, and a whole block's shares are checked at once."""

    @property
    def rules(self) -> Rules:
        return self.run.rules

    def signers_of(self, signed: Sum | Shares) -> frozenset[PeerId]:
        signers = bitmap.unpack(signed.signers) if isinstance(signed, Sum) else signed.signers
        require(signers[-1] < len(self.state.roll.members), "a signer that is no member")
        return frozenset(signers)

    def check_bls(self, signers: Collection[PeerId], message: bytes, signature: bytes) -> None:
        keys = tuple(self.state.roll.members[signer].bls_key for signer in signers)
        self.check_words([Word(keys, message, signature)])

    def check_shares(self, signed: Iterable[tuple[Sum | Shares, bytes]]) -> None:
        """Each comes with its message. No rule reads such a signature, so only their sum must be right."""
        members = self.state.roll.members
        words = [
            Word(tuple(members[signer].bls_key for signer in self.signers_of(each)), message, each.signature)
            for each, message in signed
        ]
        if self.unchecked is None:
            self.check_words(words)
        else:
            self.unchecked += words

    def check_words(self, words: Iterable[Word]) -> None:
        if not self.verifier.bls_verify_all(words):
            raise Forged("a bad BLS signature")

    def is_quorum(self, members: Collection[PeerId]) -> bool:
        """Whether they include a quorum of this block's voters."""
        voters = self.state.seats.voters
        return len(voters.intersection(members)) >= quorum(len(voters))

    def check_quorum(self, signed: Sum, message: bytes) -> None:
        """Signers without a seat are ignored, so a sum outlasts a change of voters."""
        signers = self.signers_of(signed)
        require(self.is_quorum(signers), "the word of less than a quorum")
        self.check_bls(signers, message, signed.signature)

    def check_organizer(self, message: bytes, signature: bytes) -> None:
        roll, key = self.state.roll, self.run.inviter
        require(all(roll.members[member].key != key for member in roll.banned), "the organizer is banned")
        require(self.verifier.verify(key, message, signature), "a forged signature of the organizer")
