"""My part in my crew's job: computing it, trading shares with my mates, and getting them into the ledger."""

from collections.abc import Sequence

from swarmgrad.protocol.effects import Milestone
from swarmgrad.protocol.rules import calls, tallies
from swarmgrad.protocol.rules.state import Work
from swarmgrad.protocol.training.ahead import Guess
from swarmgrad.protocol.training.exchange import Exchange
from swarmgrad.protocol.training.jobs import Computed, ComputeUpdate, Outcome, TaskFailed, Unable, Unsteady
from swarmgrad.protocol.training.repeats import Repeats
from swarmgrad.protocol.training.stage import Stage
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.entries import Result, Shares, Tally


class CrewJob:
    def __init__(self, stage: Stage, place: int, exchange: Exchange, repeats: Repeats) -> None:
        """`place` is that of my crew's job in the try."""
        self._stage, self._place, self._exchange = stage, place, exchange
        self.signing, self._repeats = repeats.signing(place), repeats
        self._began: float | None = None
        """When my model was ready. It is None again once I have recorded how long that took."""
        self._late: Shares | None = None
        self._awaited = {"model", "batches"}
        if self.is_wanted():
            stage.host.loader.load(self._work, self._stage.scope, lambda: self._has("batches"))

    @property
    def _work(self) -> Work:
        return self._stage.attempt.works[self._place]

    def start(self, guess: Guess | None) -> None:
        """Call this once my model is at the try's step. A `guess` is this job, begun ahead of time."""
        now = self._stage.ctx.now
        if guess is None or self._stage.ctx.membership.shuns(self._work.job.edition):
            self._began = now
            self._has("model")
        elif guess.computed:
            self._began = now - guess.seconds
            self._computed(guess.computed)
        else:
            self._began, guess.then = guess.began, self._computed

    def _has(self, what: str) -> None:
        stage, work = self._stage, self._work
        stage.mark(what)
        self._awaited.remove(what)
        if self._awaited or stage.ctx.membership.shuns(work.job.edition):
            return
        job = ComputeUpdate(work.job, work.name, stage.attempt.columns, stage.computes_twice, self.is_wanted)
        stage.scope.run(job, self._computed)

    def is_wanted(self) -> bool:
        """If the ledger has my share and I have not, I have restarted. So may all who held that update."""
        work, stage = self._work, self._stage
        is_lost = not self.signing.mine and stage.ctx.me in tallies.signers_of(work, work.certified)
        is_planned = stage.attempt.plan and any(each.job == work.job for each in stage.attempt.plan.updates)
        return stage.scope.open and (
            stage.attempt.phase == "jobs" or bool(is_planned and (is_lost or self._was_replaced))
        )

    @property
    def _was_replaced(self) -> bool:
        """The job has been certified without me. My share still spares me a miss, until the try ends."""
        attempt, work = self._stage.attempt, self._work
        return bool(attempt.has_helpers and work.certified) and self._stage.ctx.me in tallies.owing(
            attempt, work
        )

    def _computed(self, outcome: Outcome) -> None:
        stage, job = self._stage, self._work.job
        seconds = 0 if self._began is None else round(stage.ctx.now - self._began, 3)
        # The job that ends an outage of the data has waited for a source's return, which no other will.
        if isinstance(outcome, Computed) and not calls.lacks_data(stage.view.state):
            self._record_time()
        self._began = None
        if isinstance(outcome, Unable) and outcome.places and self._were_at_fault(outcome.places):
            outcome = TaskFailed(outcome.places, f"it does not fit the memory ({outcome.reason})")
        match outcome:
            case Computed():
                stage.mark("computed")
                self.signing.sign(Result("root", outcome.root))
                self._exchange.on_computed(self._place, outcome)
                stage.ctx.reach(Milestone.COMPUTED, job.step + 1, batches=len(job.batches), seconds=seconds)
            case TaskFailed():
                batches = [job.batches[place] for place in outcome.places]
                stage.ctx.note("batch_failed", step=job.step + 1, batches=batches, reason=outcome.reason)
                self.signing.sign(Result("failed", bitmap.pack(outcome.places)))
            case Unsteady():
                stage.on_trouble(outcome)
            case Unable():
                stage.on_trouble(outcome)
                self.signing.sign(Result("missing", bitmap.pack(outcome.places)))
            case None if self.is_wanted():
                self.signing.sign(Result("missing", b""))
        if isinstance(outcome, Computed | TaskFailed):
            self._repeats.on_free()

    def _were_at_fault(self, places: Sequence[int]) -> bool:
        """One machine cannot tell a batch that is too large from a memory that is too small. A crew has."""
        queue, batches = self._stage.view.state.training.queue, self._work.job.batches
        return any(batches[place] in queue.retried or batches[place] in queue.failures for place in places)

    def _record_time(self, factor: float = 1) -> None:
        if self._began is not None:
            seconds, self._began = factor * (self._stage.ctx.now - self._began), None
            self._stage.timing.record_batch(seconds / len(self._work.job.batches))

    def on_deadline(self) -> None:
        loader = self._stage.host.loader
        if self.signing.mine is None and (places := loader.missing(self._stage.scope)):
            if loader.is_unobtainable(self._stage.scope):
                self._began = None  # A batch that nobody serves says nothing about my machine or my line.
            self.signing.sign(Result("missing", bitmap.pack(places)))

    def on_plan(self) -> None:
        """If I have missed the deadline, I need longer than all the time until now."""
        if self._stage.is_overdue and not self.is_wanted():
            self._record_time(1.5)

    def on_end(self) -> None:
        """Quick helpers may end a try within the time that I have stated, which shows nothing about me."""
        stage = self._stage
        is_slower = self._began is not None and stage.ctx.now - self._began > stage.job_seconds(self._work)
        if stage.is_overdue or (self._was_replaced and is_slower):
            self._record_time(1.5)

    @property
    def _is_urgent(self) -> bool:
        """Whether the plan may be fixed without a certificate. A quorum's deadline can come before mine."""
        stage = self._stage
        is_settled = self.signing.is_split and (self._work.is_trial or not stage.attempt.has_helpers)
        is_late = stage.is_overdue or self.signing.is_pleading
        return is_late or is_settled or bool(stage.attempt.has_overtime or stage.attempt.closing)

    def entries(self) -> list[Tally]:
        if self.signing.certificate and not self._work.certified:
            return []
        return [*self._excuse(), *self._own_share(), *self._rival_shares()]

    def _excuse(self) -> list[Tally]:
        """With helpers at work, the try may end before my job does. That should cost me no miss."""
        stage, work = self._stage, self._work
        is_overtaken = (
            self.signing.is_helped or self._was_replaced or stage.ctx.me in (stage.attempt.extras or ())
        )
        if self.signing.mine or not is_overtaken or stage.ctx.me in tallies.has_signed(work):
            return []
        self._late = self._late or Shares((stage.ctx.me,), self.signing.shares.sign(tallies.LATE))
        return [Tally(stage.number, work.name, tallies.LATE, self._late)]

    def _own_share(self) -> list[Tally]:
        """After the deadline the ledger must show my share, or I would get a miss. Later it earns credit."""
        work, mine, me = self._work, self.signing.mine, self._stage.ctx.me
        if not mine or not (self._is_urgent or work.certified) or me in tallies.signers_of(work, mine.result):
            return []
        # One speaks for all who were too late for the certificate. Its fuller tally is also a cheaper seed.
        signers = self.signing.shares.signers(mine.result).intersection(work.crew)
        late = sorted(signers - tallies.signers_of(work, mine.result))
        if (
            work.certified
            and not self._was_replaced
            and me in late
            and me != late[self._stage.number % len(late)]
        ):
            return []
        total = self.signing.shares.total(mine.result)
        if total and me in total.signed.signers:
            return [total]
        return [Tally(self._stage.number, work.name, mine.result, Shares((me,), mine.signature))]

    def _rival_shares(self) -> list[Tally]:
        """A liar may show its root only to its mates. The ledger holds a trial only if it has both roots."""
        work, mine = self._work, self.signing.mine
        if not (mine and mine.result.kind == "root" and self._is_urgent) or work.certified:
            return []
        unknown = set(work.crew) - tallies.has_signed(work)
        rivals = self.signing.shares.other_roots(mine.result.value)
        return [tally for tally in rivals if not unknown.isdisjoint(tally.signed.signers)]
