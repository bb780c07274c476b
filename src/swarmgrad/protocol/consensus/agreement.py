"""Two-phase agreement on one height's block: Tendermint's locking rules, with certificates for messages.

A vote leaves only after the promise behind it is on disk.
"""

from collections.abc import Callable
from dataclasses import dataclass

from swarmgrad.crypto.hashing import digest
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.jobs import Promises, SavePromises
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import Block, Commit, Phase, Signed, decode_block, require
from swarmgrad.protocol.types.signing import NO_SUBJECT
from swarmgrad.protocol.types.statements import Certified, Proposal, Vote


@dataclass(frozen=True)
class Candidate:
    signed: Signed
    proposal: Proposal
    subject: bytes
    block: Block
    after: View


class Agreement:
    def __init__(
        self,
        stage: Stage,
        promises: Promises | None,
        doubt: int,
        acceptable: Callable[[Candidate], bool],
        on_change: Callable[[], None],
        on_commit: Callable[[Commit], None],
    ) -> None:
        """`acceptable` holds the checks that need my model and my disk. It is asked at each `review`."""
        self._stage, self._acceptable = stage, acceptable
        self._on_change, self._on_commit = on_change, on_commit
        if promises is None or promises.height != stage.height:
            promises = Promises(stage.height)
        stage.round, self.saved_round = promises.round, 0
        self._doubt, self._wish_due = doubt, -1
        self._prevoted, self._precommitted = promises.prevoted, promises.precommitted
        self.entry, self.lock = promises.entry, promises.lock
        self.blocks = {digest(block): block for block in promises.blocks}
        self._voted = dict.fromkeys(self.blocks, promises.round)
        """The last round in which I may have voted for each block."""
        self.candidate: Candidate | None = None
        self.decided: Certified | None = None
        self.divided_round = -1
        """The last round whose leader has proposed two blocks."""
        if promises.round:
            # After a rebuild these promises come from memory, and their write may have been dropped.
            self._save(lambda: None)

    @property
    def promises(self) -> Promises:
        """A block that I last voted for before my lock's round can no longer matter."""
        stage, lock = self._stage, self.lock
        blocks = tuple(
            self.blocks[subject]
            for subject, round in self._voted.items()
            if lock is None or round >= lock.round or subject == lock.subject
        )
        votes = self._prevoted, self._precommitted
        return Promises(stage.height, stage.round, *votes, self.entry, lock, blocks, self._doubt)

    @property
    def proofs(self) -> tuple[Certified, ...]:
        return tuple(proof for proof in (self.entry, self.lock) if proof)

    @property
    def prevoted(self) -> bool:
        return self._prevoted == self._stage.round

    @property
    def precommitted(self) -> bool:
        return self._precommitted == self._stage.round

    @property
    def lacks_block(self) -> bool:
        return any(proof and proof.subject not in self.blocks for proof in (self.lock, self.decided))

    def _lacks(self, subject: bytes) -> bool:
        return subject not in self.blocks and any(
            p and p.subject == subject for p in (self.lock, self.decided)
        )

    def on_block(self, block: bytes) -> None:
        """A quorum has vouched for the block that a certificate names, so it may come from anybody."""
        if self._lacks(subject := digest(block)):
            self.blocks[subject] = block
            self._on_change()

    def on_proposal(self, signed: Signed, proposal: Proposal) -> None:
        stage, subject = self._stage, digest(proposal.block)
        self.on_block(proposal.block)
        if signed.signer != stage.view.leader(proposal.round) or proposal.round > stage.round:
            return
        stage.verify(signed, proposal)
        if proposal.round < stage.round:
            return
        if self.candidate:
            if subject != self.candidate.subject:
                self._on_rival(self.candidate.signed, signed)
            return
        block, after = decode_block(proposal.block), ledger.extend(stage.view, proposal.block)
        if proof := proposal.justification:
            require(proof.subject == subject and proof.round < proposal.round, "a stray justification")
            require(proof.phase < Phase.COMMIT, "a justification that is no prepare certificate")
            stage.view.check_certified(proof)
            self.on_certified(proof)
        else:
            require(block.round == proposal.round, "a new block from another round")
        self.blocks[subject] = proposal.block
        self.candidate = Candidate(signed, proposal, subject, block, after)
        stage.mark("proposal")
        stage.router.spread(signed.signer, signed)
        self._on_change()

    def _on_rival(self, first: Signed, second: Signed) -> None:
        """Two proposals split the votes. Whoever sees both tells others, so that all give up at once."""
        stage = self._stage
        if self.divided_round < stage.round:
            self.divided_round = stage.round
            witnesses = stage.ctx.some_links(3)
            for signed in first, second:
                stage.ctx.send(witnesses, signed)
            stage.router.spread(second.signer, second)
            self._on_change()

    def on_certified(self, certified: Certified) -> None:
        stage, phase = self._stage, certified.phase
        if phase is Phase.COMMIT:
            # Anybody can strip a commit of its proof of audit, so a later copy may add that.
            news = self.decided is None or bool(certified.audit and not self.decided.audit)
        elif phase is Phase.WISH:
            news = certified.round >= stage.round
        else:
            news = self.lock is None or certified.round > self.lock.round
        if not news:
            return
        stage.view.check_certified(certified)
        stage.router.spread(certified.origin, certified)
        if phase is Phase.COMMIT:
            self.decided = certified
        elif phase is not Phase.WISH:
            self.lock = certified
            stage.mark("prepared")
            if certified.round == stage.round and certified.origin == stage.deputy:
                stage.overdue_round = stage.round
        round = certified.round + (phase is Phase.WISH)
        if phase is not Phase.COMMIT and round > stage.round:
            stage.round, self.entry, self.candidate = round, certified, None
            self._save(lambda: None)
        self._on_change()

    def _commit(self) -> Commit | None:
        """The decided block with its proofs, once I have them all."""
        decided, lock = self.decided, self.lock
        if decided is None or (block := self.blocks.get(decided.subject)) is None:
            return None
        audit = decided.audit or (lock.proof_of_audit if lock and lock.subject == decided.subject else None)
        return Commit(block, audit, decided.certificate) if audit or not decode_block(block).work else None

    def review(self, *, may_vote: bool) -> None:
        """Take whichever step has become possible."""
        stage, candidate, lock = self._stage, self.candidate, self.lock
        if commit := self._commit():
            return self._on_commit(commit)
        if stage.ctx.me not in stage.grid.voters or not may_vote:
            return None
        # A justification has become my lock if it was the newer, so an older lock never stands in the way.
        free = candidate and (lock is None or lock.subject == candidate.subject)
        if candidate and free and self._prevoted < stage.round and self._acceptable(candidate):
            self._prevoted = self._voted[candidate.subject] = stage.round
            self._vote(prevote_phase(candidate), candidate.subject)
        if lock and lock.round == stage.round and self._precommitted < stage.round:
            self._precommitted = stage.round
            self._vote(Phase.COMMIT, lock.subject)
        return None

    def _save(self, then: Callable[[], None]) -> None:
        """`then` runs once my promises are durable, unless the round has ended."""
        stage, round = self._stage, self._stage.round

        def saved(_: None) -> None:
            self.saved_round = round
            if stage.round == round:
                then()

        stage.scope.run(SavePromises(self.promises), saved)

    def _vote(self, phase: Phase, subject: bytes) -> None:
        def send() -> None:
            stage = self._stage
            stage.mark("precommit" if phase is Phase.COMMIT else "prevote")
            signed = stage.tell_leader(self._ballot(phase, subject))
            ahead = stage.ctx.ahead
            if phase is Phase.COMMIT and ahead and ahead.leader(0) != stage.leader:
                # The next leader's proposal waits for nothing else, so it certifies these votes too.
                stage.router.to(ahead.leader(0), signed)

        self._save(send)

    def wish(self, send: Callable[[Vote], None]) -> None:
        """A round ends only once a quorum has it on disk, which bounds what a lost disk can have held."""
        if self.saved_round == self._stage.round:
            send(self._ballot(Phase.WISH, NO_SUBJECT))
        elif self._wish_due < self._stage.round:
            self._wish_due = self._stage.round
            self._save(lambda: self.wish(send))

    def _ballot(self, phase: Phase, subject: bytes) -> Vote:
        stage = self._stage
        message = stage.view.domain.vote(stage.height, stage.round, phase, subject)
        signature = stage.ctx.options.identity.bls_sign(message)
        return Vote(
            stage.height, stage.round, phase, subject, signature, self.lock if phase is Phase.WISH else None
        )


def prevote_phase(candidate: Candidate) -> Phase:
    if candidate.block.work is None:
        return Phase.EMPTY
    return Phase.REPEATED if candidate.proposal.justification else Phase.AUDITED
