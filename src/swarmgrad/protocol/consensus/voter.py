"""Connects `Agreement` to the disk and the network, and turns the votes that I am sent into certificates."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from swarmgrad.protocol.consensus.agreement import Agreement, Candidate
from swarmgrad.protocol.consensus.collector import Collector
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.consensus.tally import Tally
from swarmgrad.protocol.jobs import SaveRecord, WalRecord
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Block, Phase, Signed, decode_block
from swarmgrad.protocol.types.signing import NO_SUBJECT
from swarmgrad.protocol.types.statements import Certified, Vote

WITNESSES = 3
"""How many peers I show a leader's two proposals to, so that all give up its round."""


class Voter:
    def __init__(
        self,
        stage: Stage,
        record: WalRecord | None,
        doubt: int,
        accepts: Callable[[Candidate[Block, View]], bool],
        on_change: Callable[[], None],
    ) -> None:
        self._stage, self._on_change = stage, on_change
        self.accepts, self.verify = accepts, stage.signatures.verify
        self.decode_block, self.extend = decode_block, ledger.extend
        self.agreement: Agreement[Block, View] = Agreement(
            stage.view, stage.ctx.options.identity, self, record, doubt
        )
        stage.round = self.agreement.round
        stage.setbacks += stage.round
        self._tallies: dict[tuple[int, Phase], Tally] = {}
        self._collector = Collector(stage)

    @property
    def saves(self) -> bool:
        return self._stage.ctx.held_after is None

    def save(self, record: WalRecord, then: Callable[[], None]) -> None:
        self._stage.voting.run(SaveRecord(record), lambda _: then())

    def send_vote(self, vote: Vote) -> None:
        stage, collectors = self._stage, self._collector.collectors(vote)
        stage.mark("precommit" if vote.phase is Phase.PRECOMMIT else "prevote")
        stage.outbox.tell_leader(vote, through=collectors)

    def on_proposal(self, signed: Signed, rival: Signed | None) -> None:
        stage = self._stage
        if rival:
            witnesses = stage.ctx.some_links(WITNESSES)
            stage.ctx.send(witnesses, rival)
            stage.ctx.send(witnesses, signed)
        stage.mark("proposal")
        stage.router.spread(signed.signer, signed)
        self._on_change()

    def on_certified(self, certified: Certified) -> None:
        stage = self._stage
        stage.ctx.certified_at = stage.ctx.now
        stage.router.spread(certified.origin, certified)
        if certified.phase < Phase.EMPTY:
            stage.mark("prepared")
        stage.round = self.agreement.round
        self._on_change()

    def on_vote(self, signed: Signed, vote: Vote) -> None:
        """Votes speak for themselves, so I count them whether or not I lead."""
        stage, agreement = self._stage, self.agreement
        self._collector.on_vote(signed, vote)
        known = agreement.lock.round if agreement.lock else -1
        if vote.lock and vote.lock.phase < Phase.PRECOMMIT and vote.lock.round > known:
            stage.view.check_signed(signed)
            agreement.on_certified(replace(vote.lock, origin=stage.ctx.me))
        candidate = agreement.candidate
        if vote.round != stage.round:
            return
        if vote.phase is Phase.TIMEOUT:
            subject, audit = NO_SUBJECT, None
        elif candidate and vote.phase in (Phase.PRECOMMIT, candidate.prevote_phase):
            proof = agreement.lock if vote.phase is Phase.PRECOMMIT else candidate.proposal.justification
            subject, audit = candidate.subject, proof.proof_of_audit if proof else None
            if vote.phase is Phase.PRECOMMIT and not (proof and proof.subject == subject):
                # I have missed the lock, and a commit is useless without its proof of audit.
                return
        else:
            return
        tally, summed = self._tally(vote.phase, subject), self._collector.voters_in(signed, vote)
        if tally.certificate or (vote.subject == subject and not tally.wants(signed.signer, summed)):
            return
        stage.signatures.verify(signed, vote)
        if vote.subject == subject and (certificate := tally.add(signed.signer, vote.signature, summed)):
            certified = Certified(stage.view.height, vote.phase, subject, certificate, audit, stage.ctx.me)
            agreement.on_certified(certified)

    def _tally(self, phase: Phase, subject: bytes) -> Tally:
        stage, key = self._stage, (self._stage.round, phase)
        if key not in self._tallies:
            self._tallies = {old: tally for old, tally in self._tallies.items() if old[0] == stage.round}
            message, enough = (
                stage.view.domain.vote(stage.view.height, *key, subject),
                partial(stage.view.certificates.suffices, phase),
            )
            self._tallies[key] = Tally(stage.ctx, message, stage.round, enough)
        return self._tallies[key]
