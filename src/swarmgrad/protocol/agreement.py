"""Two-phase agreement on one height's block: Tendermint's locking rules, with certificates for messages.

A vote leaves only after the promise behind it is on disk.
"""

from collections.abc import Callable
from dataclasses import dataclass

from swarmgrad.crypto.hashing import digest
from swarmgrad.protocol import ledger
from swarmgrad.protocol.blocks import Block, Commit, Phase, Signed, decode_block, require
from swarmgrad.protocol.jobs import Promises, SavePromises
from swarmgrad.protocol.stage import Stage
from swarmgrad.protocol.statements import Certified, Proposal, Vote
from swarmgrad.protocol.view import View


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
        acceptable: Callable[[Candidate], bool],
        on_change: Callable[[], None],
        on_commit: Callable[[Commit], None],
    ) -> None:
        """`acceptable` holds the checks that need my model and my disk. It is asked again at each `review`."""
        self._stage, self._acceptable, self._on_change, self._on_commit = (
            stage,
            acceptable,
            on_change,
            on_commit,
        )
        if promises is None or promises.height != stage.height:
            promises = Promises(stage.height, 0, -1, -1, None, None, None)
        stage.round = promises.round
        self._prevoted, self._precommitted = promises.prevoted, promises.precommitted
        self.entry, self.lock = promises.entry, promises.lock
        self._voted_block = promises.block
        self.blocks: dict[bytes, bytes] = {digest(promises.block): promises.block} if promises.block else {}
        self.proposals: dict[bytes, Signed] = {}
        self.candidate: Candidate | None = None
        self.decided: Certified | None = None
        self.muted_through = -1
        """A peer that may have lost promises stays out of the rounds in which it could have made them."""

    @property
    def proofs(self) -> tuple[Certified, ...]:
        return tuple(proof for proof in (self.entry, self.lock) if proof)

    @property
    def lacks_block(self) -> bool:
        return any(proof and proof.subject not in self.blocks for proof in (self.lock, self.decided))

    def on_proposal(self, signed: Signed, proposal: Proposal) -> None:
        stage, subject = self._stage, digest(proposal.block)
        if signed.signer != stage.view.leader(proposal.round) or self.proposals.get(subject) == signed:
            return
        certified = any(proof and proof.subject == subject for proof in (self.lock, self.decided))
        if proposal.round > stage.round and not certified:
            return
        stage.verify(signed, proposal)
        first = proposal.round == stage.round and self.candidate is None
        if not first and not certified:
            return
        block, after = decode_block(proposal.block), ledger.extend(stage.view, proposal.block)
        self.blocks[subject], self.proposals[subject] = proposal.block, signed
        if first:
            if proof := proposal.justification:
                require(proof.subject == subject and proof.round < proposal.round, "a stray justification")
                require(proof.phase < Phase.COMMIT, "a justification that is no prepare certificate")
                self.on_certified(proof)
            else:
                require(block.round == proposal.round, "a new block from another round")
            self.candidate = Candidate(signed, proposal, subject, block, after)
            stage.mark("proposal")
            stage.router.spread(signed.signer, signed)
        self._on_change()

    def on_certified(self, certified: Certified) -> None:
        stage, phase = self._stage, certified.phase
        if phase is Phase.COMMIT:
            news = self.decided is None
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
        round = certified.round + (phase is Phase.WISH)
        if phase is not Phase.COMMIT and round > stage.round:
            stage.round, self.entry, self.candidate = round, certified, None
        self._on_change()

    def review(self) -> None:
        """Take whichever step has become possible."""
        stage, candidate, lock, decided = self._stage, self.candidate, self.lock, self.decided
        if decided and decided.subject in self.blocks:
            return self._on_commit(Commit(self.blocks[decided.subject], decided.audit, decided.certificate))
        if stage.ctx.me not in stage.grid.voters or stage.round <= self.muted_through:
            return None
        # A justification has become my lock if it was the newer, so an older lock never stands in the way.
        free = candidate and (lock is None or lock.subject == candidate.subject)
        if candidate and free and self._prevoted < stage.round and self._acceptable(candidate):
            self._prevoted, self._voted_block = stage.round, candidate.proposal.block
            self._vote(prevote_phase(candidate), candidate.subject)
        if lock and lock.round == stage.round and self._precommitted < stage.round:
            self._precommitted = stage.round
            self._vote(Phase.COMMIT, lock.subject)
        return None

    def _vote(self, phase: Phase, subject: bytes) -> None:
        stage, round = self._stage, self._stage.round

        def send(_: None) -> None:
            if stage.round == round:
                stage.mark("precommit" if phase is Phase.COMMIT else "prevote")
                stage.tell_leader(self.ballot(phase, subject))

        block = self.blocks.get(self.lock.subject) if self.lock else None
        state = self._prevoted, self._precommitted, self.entry, self.lock, block or self._voted_block
        stage.scope.run(SavePromises(Promises(stage.height, round, *state)), send)

    def ballot(self, phase: Phase, subject: bytes) -> Vote:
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
