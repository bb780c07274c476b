"""Repeating the late jobs of neighbouring crews, once my own is done.

So a member that withholds its share costs the time of one job, and changes no byte of the step.
"""

from functools import partial

from swarmgrad.protocol.training import helpers
from swarmgrad.protocol.training.exchange import Exchange
from swarmgrad.protocol.training.jobs import Computed, ComputeUpdate, Outcome, Unable, Unsteady
from swarmgrad.protocol.training.signing import GRACE_SHARE, Signing
from swarmgrad.protocol.training.stage import Stage
from swarmgrad.protocol.types.entries import Result
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.training_messages import HelperShare, Plea

COLUMN_WAITS = 1 / 8
"""A column costs its helpers a whole vector. A member that is only late has so long to show that."""
PLEADING_PARTS = 2
"""Of the overtime. A crew's only signers may be liars, who never plead."""


class Repeats:
    def __init__(self, stage: Stage, exchange: Exchange) -> None:
        self._stage, self._exchange = stage, exchange
        self.signings: dict[int, Signing] = {}
        """By the places of their jobs in the try, my own too."""
        self._called: dict[int, set[PeerId]] = {}
        """The jobs for which these members have pleaded, or whose crews seem to be gone."""
        self._noted: set[int] = set()
        self._begun: set[int] = set()
        self._reach = 1
        """I go so many crews far. Otherwise one liar could have everybody repeat its job."""
        self.computes = self._is_free = self._is_rested = False
        self._present: Signing | None = None
        self._scope = stage.scope.child()

    def signing(self, place: int) -> Signing:
        require(place < len(self._stage.attempt.works), "a message about no job")
        if place not in self.signings:
            self.signings[place] = Signing(self._stage, place, self._exchange)
        return self.signings[place]

    def _is_among_us(self, member: PeerId) -> bool:
        stage = self._stage
        return stage.attempt.has_helpers and stage.ctx.me in stage.crew_of and member in stage.crew_of

    def on_share(self, sender: PeerId, share: HelperShare) -> None:
        if self._is_among_us(sender):
            require(share.result.kind == "root", "a helper without a root")
            self.signing(share.work).on_share(sender, share)

    def on_plea(self, sender: PeerId, plea: Plea) -> None:
        if not self._is_among_us(sender) or (signing := self.signing(plea.work)).is_own:
            return
        if sender in signing.work.crew or self._stage.is_overdue or self._stage.attempt.has_overtime:
            is_new = sender not in (pleaders := self._called.setdefault(plea.work, set()))
            pleaders.add(sender)
            signing.show({sender})
            # A liar may have shown the certificate to everybody but its mates and the leader.
            if is_new and (proof := self._stage.proofs.get(plea.work)):
                self._stage.send([sender], proof)
            self.on_proof(plea.work)
            self.review()

    def on_proof(self, place: int) -> None:
        """The stage may have got the certificate of this job."""
        if place in self.signings and (proof := self._stage.proofs.get(place)):
            self.signings[place].on_proof(proof)
            self.review()

    def on_free(self) -> None:
        """My model is at the try's step, and I have done my own job, if I had one.

        The others' certificates are about to come, so a lone plea waits for a moment. It may be a liar's.
        """

        def begin() -> None:
            self._is_rested = True
            self.review()

        stage, self._is_free = self._stage, True
        lag = GRACE_SHARE * stage.job_seconds(
            max(stage.attempt.works, key=lambda work: len(work.job.batches))
        )
        stage.scope.after(stage.timing.for_answer / 2 + lag, begin)
        self.review()

    def on_block(self) -> None:
        """A crew that has left cannot plead."""
        ready = self._stage.view.state.workers.ready
        for place in self._before_me():
            if ready.keys().isdisjoint(self._stage.attempt.works[place].crew):
                self._take_over(place)
        for signing in self.signings.values():
            signing.review()
        self.review()

    def reach_farther(self) -> None:
        """Nor can a crew that has vanished. So in overtime I take over unasked."""
        for place in self._before_me():
            # A needless repeat can hold up my next job, so a crew with a share in the ledger may plead first.
            is_next = self._crew_of(place) == (self._stage.crew_of[self._stage.ctx.me] - 1) % len(
                self._stage.attempt.crews
            )
            if not self._stage.attempt.works[place].claims or (is_next and self._reach > PLEADING_PARTS):
                self._take_over(place)
        self._reach += 1
        self.on_block()

    def _crew_of(self, place: int) -> int:
        return self._stage.crew_of[self._stage.attempt.works[place].crew[0]]

    def _before_me(self) -> list[int]:
        """The jobs of the crews within my reach that stand before mine in the ring."""
        stage = self._stage
        if not self._is_among_us(stage.ctx.me):
            return []
        mine, count = stage.crew_of[stage.ctx.me], len(stage.attempt.crews)
        places = range(len(stage.attempt.works))
        return [at for at in places if 0 < (mine - self._crew_of(at)) % count <= self._reach]

    def _take_over(self, place: int) -> None:
        stage = self._stage
        self.signing(place).show(set(stage.attempt.crews[stage.crew_of[stage.ctx.me]]))
        self._called.setdefault(place, set())

    def review(self) -> None:
        """Call this whenever a job may have got its certificate."""
        stage = self._stage
        if not self._called:
            return
        far = {
            place: helpers.distance(stage.attempt, stage.crew_of[stage.ctx.me], self._crew_of(place))
            for place in sorted(self._called)
        }
        due = [place for place in far if far[place] <= self._reach and self.signings[place].is_open]
        for place in (place for place in due if place not in self._noted):
            self._noted.add(place)
            stage.after(lambda: COLUMN_WAITS * stage.timing.wait, partial(self._help_with_column, place))
        if self._present and not self._present.is_open:
            self._end()
        left = [at for at in due if at not in self._begun and (self._is_rested or self._is_urged(at))]
        if self._is_free and not self._present and left:
            self._begin(min(left, key=far.__getitem__))

    def _is_urged(self, place: int) -> bool:
        return 2 * len(self._called[place]) >= len(self.signings[place].work.crew)

    def _help_with_column(self, place: int) -> None:
        if self.signings[place].is_short:
            self._exchange.help_with(self._crew_of(place))

    def _begin(self, place: int) -> None:
        stage, signing = self._stage, self.signings[place]
        work, scope = signing.work, stage.scope.child()
        self._begun.add(place)
        if not self.computes or stage.ctx.membership.shuns(work.job.edition):
            return
        self._present, self._scope = signing, scope
        job = ComputeUpdate(
            work.job, work.name, stage.attempt.columns, stage.computes_twice, lambda: scope.open
        )
        stage.host.loader.gather(work, scope, lambda: scope.run(job, lambda got: self._computed(place, got)))

    def _end(self) -> None:
        self._scope.close()
        self._present = None

    def _computed(self, place: int, outcome: Outcome) -> None:
        """Only a job's own crew may say that it fails."""
        self._end()
        match outcome:
            case Computed():
                self.signings[place].sign(Result("root", outcome.root))
                self._exchange.on_computed(place, outcome)
            case Unsteady() | Unable():
                self._is_free = False
                self._stage.on_trouble(outcome)
        self.review()
