"""Two-phase agreement on one height's block: Tendermint's locking rules, with certificates for messages.

A vote leaves only after the record behind it is on disk. Nothing here knows of clocks, links or gradients.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

from swarmgrad.crypto.hashing import digest
from swarmgrad.crypto.keys import Identity
from swarmgrad.protocol.core_jobs import ANY_HEIGHT, WalRecord
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import Block
from swarmgrad.protocol.types.commits import Certified, Commit, Phase, Proposal, Vote
from swarmgrad.protocol.types.records import Signed, Statement, require
from swarmgrad.protocol.types.signing import NO_SUBJECT


@dataclass(frozen=True)
class Candidate:
    """The valid proposal of my round."""

    signed: Signed
    proposal: Proposal
    subject: bytes
    block: Block
    after: View


class Host(Protocol):
    """All that agreement needs of the rest of a peer."""

    @property
    def saves(self) -> bool:
        """False while anything that I have stored may be only in memory."""

    def decode_block(self, data: bytes) -> Block: ...

    def extend(self, view: View, block: bytes) -> View:
        """The view after a proposed block. Raise `Invalid` if it breaks a rule of the ledger."""

    def accepts(self, candidate: Candidate) -> bool:
        """The checks that need my model and my disk."""

    def verify(self, signed: Signed, statement: Statement) -> None:
        """Raise `Invalid` unless the signature is good."""

    def save(self, record: WalRecord, then: Callable[[], None]) -> None:
        """Write the record, and call `then` once it is durable. Writes end in order."""

    def send_vote(self, vote: Vote) -> None: ...

    def on_proposal(self, signed: Signed, rival: Signed | None) -> None:
        """My round's leader has proposed a block, or else a second one after its `rival`."""

    def on_certified(self, certified: Certified) -> None:
        """A good certificate has changed my round, my lock or the decision."""


class Agreement:
    def __init__(
        self, view: View, identity: Identity, host: Host, record: WalRecord | None, doubt: int
    ) -> None:
        """`record` is the last record that I have saved, and `doubt` goes into the next."""
        self._view, self._identity, self._host = view, identity, host
        if record is None or record.height != view.height:
            record = WalRecord(view.height)
        self.round, self.saved_round = record.round, 0
        self._doubt, self._timeout_due = doubt, -1
        self._prevoted, self._precommitted = record.prevoted, record.precommitted
        self.entry, self.lock = record.entry, record.lock
        self.blocks = {digest(block): block for block in record.blocks}
        self._voted = dict.fromkeys(self.blocks, record.round)
        """The last round in which I may have voted for each block."""
        self.candidate: Candidate | None = None
        self.decided: Certified | None = None
        self.divided_round = -1
        """The last round whose leader has proposed two blocks."""
        self._rival = b""
        """The second of them, unchecked. A quorum may have voted for it."""
        self._heard_round = -1
        """The last round whose leader has proposed anything. It gets no second try at a valid block."""
        if record.round:
            # After a rebuild this record comes from memory, and its write may have been dropped.
            self._save(lambda: None)

    @property
    def record(self) -> WalRecord:
        """A block that I last voted for before my lock's round can no longer matter."""
        lock = self.lock
        blocks = tuple(
            self.blocks[subject]
            for subject, round in self._voted.items()
            if lock is None or round >= lock.round or subject == lock.subject
        )
        votes = self._prevoted, self._precommitted
        return WalRecord(self._view.height, self.round, *votes, self.entry, lock, blocks, self._doubt)

    @property
    def proofs(self) -> tuple[Certified, ...]:
        return tuple(proof for proof in (self.entry, self.lock) if proof)

    @property
    def prevoted(self) -> bool:
        return self._prevoted == self.round

    @property
    def precommitted(self) -> bool:
        return self._precommitted == self.round

    @property
    def is_spoiled(self) -> bool:
        """Whether my round's leader has proposed a block that is not valid, or that an older lock forbids."""
        candidate, lock = self.candidate, self.lock
        if candidate and lock:
            return lock.round < self.round and lock.subject != candidate.subject
        return self._heard_round == self.round and candidate is None

    @property
    def lacks_block(self) -> bool:
        return any(proof and proof.subject not in self.blocks for proof in (self.lock, self.decided))

    @property
    def commit(self) -> Commit | None:
        """The decided block with its certificate, once I have both."""
        decided = self.decided
        if decided is None or (block := self.blocks.get(decided.subject)) is None:
            return None
        return Commit(block, decided.certificate)

    def on_block(self, block: bytes) -> None:
        """A quorum has vouched for the block that a certificate names, so it may come from anybody."""
        subject = digest(block)
        if any(proof and proof.subject == subject for proof in (self.lock, self.decided)):
            self.blocks[subject] = block

    def on_proposal(self, signed: Signed, proposal: Proposal) -> None:
        view, subject = self._view, digest(proposal.block)
        if self.lacks_block:
            self.on_block(proposal.block)
        if signed.signer != view.leader(proposal.round) or proposal.round > self.round:
            return
        self._host.verify(signed, proposal)
        if proposal.round < self.round:
            return
        if self.candidate:
            if subject != self.candidate.subject and self.divided_round < self.round:
                self.divided_round, self._rival = self.round, proposal.block
                self._host.on_proposal(signed, self.candidate.signed)
            return
        if self._heard_round == self.round:
            return
        self._heard_round, block = self.round, self._host.decode_block(proposal.block)
        if proof := proposal.justification:
            require(proof.subject == subject and proof.round < proposal.round, "a stray justification")
            require(proof.phase < Phase.PRECOMMIT, "a justification that is no prepare certificate")
            view.certificates.check_certified(proof)
        else:
            require(block.round == proposal.round, "a new block from another round")
        # The view remembers each block that passes, so this check is the last.
        after = self._host.extend(view, proposal.block)
        if proof:
            self.on_certified(proof)
        self.blocks[subject] = proposal.block
        self.candidate = Candidate(signed, proposal, subject, block, after)
        self._host.on_proposal(signed, None)

    def on_certified(self, certified: Certified) -> None:
        phase = certified.phase
        if phase is Phase.PRECOMMIT:
            news = self.decided is None
        elif phase is Phase.TIMEOUT:
            news = certified.round >= self.round
        else:
            news = self.lock is None or certified.round > self.lock.round
        if not news:
            return
        self._view.certificates.check_certified(certified)
        if phase is Phase.PRECOMMIT:
            self.decided = certified
        elif phase is not Phase.TIMEOUT:
            self.lock = certified
        if self._rival and self.lacks_block:
            self.on_block(self._rival)
        round = certified.round + (phase is Phase.TIMEOUT)
        if phase is not Phase.PRECOMMIT and round > self.round:
            self.round, self.entry, self.candidate = round, certified, None
            self._save(lambda: None)
        self._host.on_certified(certified)

    def vote(self) -> None:
        """Cast whichever vote has become possible."""
        if not self._host.saves:
            return
        candidate, lock = self.candidate, self.lock
        # A justification has become my lock if it was the newer, so an older lock never stands in the way.
        free = candidate and (lock is None or lock.subject == candidate.subject)
        if candidate and free and self._prevoted < self.round and self._host.accepts(candidate):
            self._prevoted = self._voted[candidate.subject] = self.round
            self._save(lambda: self._host.send_vote(self._ballot(Phase.PREVOTE, candidate.subject)))
        if lock and lock.round == self.round and self._precommitted < self.round:
            self._precommitted = self.round
            self._save(lambda: self._host.send_vote(self._ballot(Phase.PRECOMMIT, lock.subject)))

    def time_out(self, send: Callable[[Vote], None]) -> None:
        """A round ends only once a quorum has it on disk, which bounds what a lost disk can have held."""
        if self._doubt == ANY_HEIGHT or not self._host.saves:
            return
        if self.saved_round == self.round:
            send(self._ballot(Phase.TIMEOUT, NO_SUBJECT))
        elif self._timeout_due < self.round:
            self._timeout_due = self.round
            self._save(lambda: self.time_out(send))

    def _save(self, then: Callable[[], None]) -> None:
        """`then` runs once my record is durable, unless the round has ended."""
        round = self.round

        def saved() -> None:
            self.saved_round = round
            if self.round == round:
                then()

        if self._host.saves:
            self._host.save(self.record, saved)

    def _ballot(self, phase: Phase, subject: bytes) -> Vote:
        height = self._view.height
        signature = self._identity.bls_sign(self._view.domain.vote(height, self.round, phase, subject))
        return Vote(
            height, self.round, phase, subject, signature, self.lock if phase is Phase.TIMEOUT else None
        )
