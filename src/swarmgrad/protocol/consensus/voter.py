"""Connects `Agreement` to the disk and the network, and turns the votes that I am sent into certificates."""

from collections.abc import Callable

from swarmgrad.protocol.consensus.agreement import Agreement, Candidate
from swarmgrad.protocol.consensus.collector import summed_voters
from swarmgrad.protocol.consensus.pacemaker import hedge_seconds
from swarmgrad.protocol.consensus.stopwatch import Stopwatch
from swarmgrad.protocol.core import Core, Scope
from swarmgrad.protocol.core_jobs import SaveRecord, WalRecord
from swarmgrad.protocol.net.routing import Router
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.tally import Tally
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Certified, Phase, Vote
from swarmgrad.protocol.types.records import Signed, Statement
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.signing import NO_SUBJECT


class Voter:
    """It is the `Host` of one height's agreement."""

    def __init__(
        self,
        ctx: Core,
        router: Router,
        scope: Scope,
        stopwatch: Stopwatch,
        record: WalRecord | None,
        doubt: int,
        on_change: Callable[[], None],
    ) -> None:
        self._ctx, self._view, self._router, self._scope = ctx, ctx.view, router, scope
        self._stopwatch, self._on_change = stopwatch, on_change
        self._tallies: dict[tuple[int, Phase], Tally] = {}
        self._last_vote: Vote | None = None
        self._hedged_round = -1
        """The last round in which my votes have also gone to the next leader."""
        self._began = ctx.now
        self.marks: dict[str, float] = {}
        """For the log: the seconds from the start of my height to its proposal, and to each of my votes."""
        self.progress = 0
        """It rises with each new proposal and certificate. Only a round's leader or a quorum can make one."""
        self.heard: set[PeerId] = set()
        """The voters whose votes I have counted at this height."""
        self.decode_block, self.extend = decode_block, ledger.apply
        self.agreement: Agreement = Agreement(ctx.view, ctx.options.identity, self, record, doubt)

    @property
    def saves(self) -> bool:
        return self._ctx.held_after is None

    def accepts(self, candidate: Candidate) -> bool:
        """A quorum has already accepted the tick of a block that is proposed again."""
        is_time = self._ctx.now >= self._stopwatch.allowed_at(candidate.block.seconds)
        return is_time or candidate.proposal.justification is not None

    def verify(self, signed: Signed, statement: Statement) -> None:
        self._view.check_signed(signed)

    def save(self, record: WalRecord, then: Callable[[], None]) -> None:
        self._scope.run(SaveRecord(record), lambda _: then())

    def _mark(self, name: str) -> None:
        self.marks.setdefault(name, round(self._ctx.now - self._began, 3))

    def send_vote(self, vote: Vote) -> None:
        self._mark(vote.phase.name.lower())
        self._last_vote = vote
        self._send(vote)
        self._scope.after(hedge_seconds(self._ctx.pace), lambda: self._hedge(vote))

    def _send(self, vote: Vote) -> None:
        view, signed = self._view, self._ctx.sign(vote)
        turns = range(vote.round, vote.round + (2 if self._hedged_round == vote.round else 1))
        for leader in dict.fromkeys(map(view.leader, turns)):
            self._router.to_leader(leader, signed, widely=self._has_failed)

    @property
    def _has_failed(self) -> bool:
        """Whether the leader or its first relays have let me down at this height."""
        return self.agreement.round > 0 or self._hedged_round == 0

    def _hedge(self, vote: Vote) -> None:
        """The leader may sit on a quorum's votes, which anybody can add up. Or some have heard nothing."""
        agreement, candidate = self.agreement, self.agreement.candidate
        is_answered = agreement.decided or (vote.phase is Phase.PREVOTE and agreement.precommitted)
        if self._hedged_round < vote.round == agreement.round and not is_answered:
            self._hedged_round = vote.round
            self._mark("hedge")
            self._send(vote)
            if vote.phase is Phase.PREVOTE and candidate:
                self._router.widen(candidate.signed.signer, candidate.signed)
            elif lock := agreement.lock:
                self._router.widen(lock.origin, lock)

    def repeat_vote(self) -> None:
        if (vote := self._last_vote) and vote.round == self.agreement.round:
            self._router.to_leader(self._view.leader(vote.round), self._ctx.sign(vote), widely=True)

    def on_proposal(self, signed: Signed, rival: Signed | None) -> None:
        self._mark("proposal")
        self.progress += 1
        self._router.spread(signed.signer, signed, widely=self._has_failed)
        if candidate := self.agreement.candidate:
            self._scope.at(self._stopwatch.allowed_at(candidate.block.seconds), self._on_change)
        self._on_change()

    def on_certified(self, certified: Certified) -> None:
        self.progress += 1
        is_vital = certified.phase is not Phase.PREVOTE
        self._router.spread(certified.origin, certified, vital=is_vital, widely=self._has_failed)
        self._on_change()

    def on_vote(self, sender: PeerId, signed: Signed, vote: Vote) -> None:
        """Votes speak for themselves, so I count them whether or not I lead."""
        view, agreement = self._view, self.agreement
        if signed.signer not in view.voters or (vote.round, vote.subject) != (
            agreement.round,
            self._subject(vote.phase),
        ):
            return
        if (tally := self._tally(vote)).certificate:
            return
        if tally.wants(signed.signer, summed := summed_voters(view, vote.summed)):
            if sender != signed.signer:
                view.check_signed(signed)
            self.heard |= summed | {signed.signer}
            if certificate := tally.add(signed.signer, vote.signature, summed):
                agreement.on_certified(
                    Certified(view.height, vote.phase, vote.subject, certificate, self._ctx.me)
                )

    def _subject(self, phase: Phase) -> bytes | None:
        """What the votes of this phase must be for, in my round."""
        candidate, lock = self.agreement.candidate, self.agreement.lock
        match phase:
            case Phase.TIMEOUT:
                return NO_SUBJECT
            case Phase.PREVOTE if candidate:
                return candidate.subject
            case Phase.PRECOMMIT if lock and lock.round == self.agreement.round:
                return lock.subject
        return None

    def _tally(self, vote: Vote) -> Tally:
        view, key = self._view, (vote.round, vote.phase)
        if key not in self._tallies:
            self._tallies = {old: tally for old, tally in self._tallies.items() if old[0] == vote.round}
            message = view.domain.vote(view.height, vote.round, vote.phase, vote.subject)
            self._tallies[key] = Tally(
                self._ctx, message, vote.round, lambda signers: len(signers) >= view.quorum
            )
        return self._tallies[key]
