"""Collecting what the members want in the next block, and proposing it when my turn has come."""

from collections.abc import Callable
from math import inf

from swarmgrad.protocol.consensus.agreement import Agreement
from swarmgrad.protocol.consensus.carryover import Carryover
from swarmgrad.protocol.consensus.collector import summed_voters
from swarmgrad.protocol.consensus.pacemaker import HASTY_ROUNDS, JITTER_SECONDS, patience
from swarmgrad.protocol.consensus.pool import Pool
from swarmgrad.protocol.core import Core, Scope
from swarmgrad.protocol.net.routing import Router
from swarmgrad.protocol.rules import closing, course, ledger
from swarmgrad.protocol.types.commits import Certificate, Proposal
from swarmgrad.protocol.types.messages import Submission, WantPetition
from swarmgrad.protocol.types.run import PeerId

HANDOVER_SECONDS, HANDOVER_VOTERS = 0.5, 100
"""News of seats waits so long after a block, for each so many voters. In a large swarm somebody always comes
or goes, and quick blocks would leave no leader the time to collect a quorum's word on the step."""
ROUND_TRIP_SHARE = 1 / 4
"""This share of a round's patience is ample for one round trip."""
SIGNERS_ASKED = 3
"""For a petition that I lack. The voters would not wait while I tried one after another."""


class Leader:
    def __init__(
        self,
        ctx: Core,
        router: Router,
        scope: Scope,
        carryover: Carryover,
        agreement: Agreement,
        parent: Certificate | None,
        rest_seconds: Callable[[], float],
        on_change: Callable[[], None],
    ) -> None:
        """`rest_seconds` says how long after the last commit I should wait for newcomers."""
        self._ctx, self._view, self._router, self._scope = ctx, ctx.view, router, scope
        self._stopwatch, self._agreement, self._parent = carryover.stopwatch, agreement, parent
        self._rest_seconds, self._on_change = rest_seconds, on_change
        self.pool = Pool(ctx, ctx.view, carryover.arrivals)
        self._round = self._proposed = -1
        self._ready_at = self._heard_at = self._ask_at = self._alarm = self._signatures_due = -inf
        height, entries = carryover.sent_ahead
        self._has_heard = height == ctx.view.height
        for entry in entries if self._has_heard else ():
            self.pool.add(entry)

    def on_submission(self, sender: PeerId, submission: Submission) -> None:
        summed = summed_voters(self._view, submission.summed)
        for message, signature in submission.shares:
            self.pool.add_share(sender, message, signature, summed)
        for entry in submission.entries:
            self.pool.add(entry)

    def review(self) -> None:
        """Call this only while I lead the present round."""
        ctx, round, lock = self._ctx, self._agreement.round, self._agreement.lock
        if self._round < round:
            # While there is no crew, I wait for all who are ready, or the first few would get a whole step.
            waits = not (self._view.crews and self._knows_the_locks)
            self._round, self._heard_at = round, self._after_round_trip()
            if self._has_heard and round == 0 and not waits:
                # No trip is needed, but members that are only just late should still get no miss.
                self._heard_at = ctx.now + ROUND_TRIP_SHARE * JITTER_SECONDS
                self._scope.at(self._heard_at, self._on_change)
            self._ready_at = self._heard_at if waits else ctx.now
            if rest := self._rest_seconds():
                self._ready_at = ctx.committed_at + rest
                self._scope.at(self._ready_at, self._on_change)
        if self._proposed == round or self._agreement.candidate:
            return
        self._ask_for_petitions()
        if ctx.now < self._ready_at:
            return
        if lock:
            if lock.round < round and (block := self._agreement.blocks.get(lock.subject)):
                self._propose(Proposal(self._view.height, round, block, lock))
            return
        seconds = 0 if course.is_complete(self._view.state) else self._stopwatch.seconds(round)
        # A block that was due from the start would be empty, unless the members' entries can reach me first.
        is_due = (seconds or closing.is_under_way(self._view.state)) and ctx.now >= self._heard_at
        if self.pool.is_urgent or ((is_due or self._is_time_for_seats()) and not self._awaits_signatures()):
            block = ledger.build(self._view, round, self._parent, seconds, self.pool.candidates())
            self._propose(Proposal(self._view.height, round, block, None))

    @property
    def _knows_the_locks(self) -> bool:
        """They come with the votes to leave a round. But a voter may lock later, so in the end I wait."""
        entry, round = self._agreement.entry, self._agreement.round
        return round == 0 or (round <= HASTY_ROUNDS and entry is not None and entry.origin == self._ctx.me)

    def _awaits_signatures(self) -> bool:
        """The others have probably signed what I have. After each block they must send that again."""
        due = self._ctx.committed_at + 2 * ROUND_TRIP_SHARE * patience(self._ctx.pace, 0)
        if not self.pool.awaits_signatures or self._ctx.now >= due or closing.is_under_way(self._view.state):
            return False
        if due != self._signatures_due:
            self._signatures_due = due
            self._scope.at(due, self._on_change)
        return True

    def _is_time_for_seats(self) -> bool:
        ctx = self._ctx
        due = ctx.committed_at + HANDOVER_SECONDS * max(1, len(self._view.voters) / HANDOVER_VOTERS)
        if ctx.has_ended or not self.pool.changes_seats:
            return False
        if ctx.now < due != self._alarm:
            self._alarm = due
            self._scope.at(due, self._on_change)
        return ctx.now >= due

    def _propose(self, proposal: Proposal) -> None:
        self._proposed = proposal.round
        self._agreement.on_proposal(self._ctx.sign(proposal), proposal)

    def _ask_for_petitions(self) -> None:
        ctx = self._ctx
        if ctx.now >= self._ask_at and (lacking := self.pool.lacking()):
            self._ask_at = self._after_round_trip()
            for message, signers in lacking.items():
                for signer in ctx.random.sample(sorted(signers), min(SIGNERS_ASKED, len(signers))):
                    self._router.to(signer, ctx.sign(WantPetition(self._view.height, message)))

    def _after_round_trip(self) -> float:
        """Returns a time at which `review` is called again."""
        when = self._ctx.now + ROUND_TRIP_SHARE * patience(self._ctx.pace, 0)
        self._scope.at(when, self._on_change)
        return when
