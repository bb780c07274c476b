"""The shares of one job: signing mine, adding up the others', and pleading for more if they are late."""

from functools import cached_property

from swarmgrad.protocol.rules import tallies
from swarmgrad.protocol.rules.state import Work
from swarmgrad.protocol.training import helpers
from swarmgrad.protocol.training.exchange import Exchange
from swarmgrad.protocol.training.shares import ShareCollector
from swarmgrad.protocol.training.stage import Stage
from swarmgrad.protocol.types.entries import Result, Tally
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.training_messages import HelperShare, Majority, Plea, UpdateProof, UpdateShare

GRACE_SHARE = 1 / 4
"""Mates may lag by this share of a job, and by half a wait, before I plead."""
SEEDING_CREWS = 2
"""A call gets a cheap seed only from the own shares of the first crews. So those wait for their deadline."""


class Signing:
    def __init__(self, stage: Stage, place: int, exchange: Exchange) -> None:
        """`place` is that of the job in the try."""
        self._stage, self._place, self._exchange = stage, place, exchange
        self.shares = ShareCollector(stage.ctx, stage.view.domain, stage.attempt, self.work.name)
        self.mine: UpdateShare | HelperShare | None = None
        self.certificate: Tally | None = None
        """It is set once it is my turn to send the job's certificate to the leader."""
        self.audience = set(self.work.crew)
        """Those who get my share."""
        self._results: dict[PeerId, Result] = {}
        self._asked: set[PeerId] = set()
        self._has_proof = self._has_majority = self.is_pleading = False
        self._waiting_since: float | None = None

    @property
    def work(self) -> Work:
        return self._stage.attempt.works[self._place]

    @cached_property
    def is_own(self) -> bool:
        return self._stage.ctx.me in self.work.crew

    @property
    def is_open(self) -> bool:
        """Whether the job still lacks a certificate, as far as I know."""
        stage = self._stage
        is_certified = self._has_proof or self.work.certified or self._place in stage.proofs
        return stage.scope.open and stage.attempt.phase == "jobs" and not is_certified

    @property
    def is_helped(self) -> bool:
        return not self._results.keys() <= set(self.work.crew)

    @property
    def is_short(self) -> bool:
        """Whether the members of the crew that have given any sign of life are too few, as far as I know."""
        stage, work = self._stage, self.work
        proof = stage.proofs.get(self._place)
        alive = tallies.has_signed(work).union(self._results, proof.signed.signers if proof else ())
        return not stage.attempt.ring.is_enough(alive.intersection(work.crew), stage.attempt.least)

    @property
    def is_split(self) -> bool:
        """The whole crew has signed, but not one root."""
        results = [self._results.get(member) for member in self.work.crew]
        return all(result and result.kind == "root" for result in results) and len(set(results)) > 1

    def sign(self, result: Result) -> None:
        stage, signature = self._stage, self.shares.sign(result)
        if self.is_own:
            self.mine = UpdateShare(stage.number, result, signature)
        else:
            self.mine = HelperShare(stage.number, result, signature, self._place)
        stage.send(sorted(self.audience | {stage.ctx.me}), self.mine)
        stage.host.changed()

    def show(self, peers: set[PeerId]) -> None:
        """These get my share too, now or once I have signed."""
        if self.mine and self.is_open:
            self._stage.send(sorted(peers - self.audience), self.mine)
        self.audience |= peers

    def on_link(self, peer: PeerId) -> None:
        if self.mine and peer in self.audience:
            self._stage.send([peer], self.mine)

    def on_share(self, sender: PeerId, share: UpdateShare | HelperShare) -> None:
        if sender not in self._results or share.result.kind == "root":
            self._results[sender] = share.result
        if certificate := self.shares.add(sender, share.result, share.signature):
            self._on_certificate(certificate)
        if self.is_split or (self.is_own and not self.mine and sender not in self.work.crew):
            self._stage.host.changed()
        self.review()
        if self.mine and share.result == self.mine.result:
            self._review_majority(share.result)

    def _review_majority(self, mine: Result) -> None:
        """In a large swarm, every member would have to check too many of them."""
        stage = self._stage
        is_new = self.is_own and not (self._has_majority or stage.is_large)
        if is_new and self._may_plead and helpers.is_majority(self.work.crew, self.shares.signers(mine)):
            self._has_majority = True
            stage.scope.after(stage.timing.for_answer / 2, lambda: self._show_majority(mine))

    def _show_majority(self, mine: Result) -> None:
        stage = self._stage
        total = self.shares.total(mine) if self.is_open and not stage.likely_root(self._place) else None
        if total and helpers.is_majority(self.work.crew, total.signed.signers):
            self._exchange.on_majority(Majority(stage.number, self._place, mine.value, total.signed))
        elif total:
            self._has_majority = False  # Some of the shares were false.

    def on_proof(self, proof: UpdateProof) -> None:
        """Its maker may be a liar who keeps it from the leader."""
        if self._stage.attempt.has_helpers and not self._has_proof:
            self._has_proof, result = True, Result("root", proof.root)
            self._submit(
                Tally(proof.try_number, self.work.name, result, proof.signed), self._stage.timing.for_answer
            )

    def _on_certificate(self, certificate: Tally) -> None:
        stage, self._has_proof = self._stage, True
        self._submit(certificate, 0)
        if certificate.result.kind == "root":
            proof = UpdateProof(stage.number, self._place, certificate.result.value, certificate.signed)
            self._exchange.on_update_proof(proof)
            stage.send(sorted(self._asked), proof)

    def _submit(self, certificate: Tally, delay: float) -> None:
        """The mates that have signed take turns, so that the leader usually hears from only one of them."""
        stage = self._stage
        mates = stage.attempt.crews[stage.crew_of[stage.ctx.me]]
        order = [*mates[stage.number % len(mates) :], *mates[: stage.number % len(mates)]]
        turn = len(self._results.keys() & order[: order.index(stage.ctx.me)])
        stage.scope.after(delay + turn * 2 * stage.timing.round_trip, lambda: self._take_turn(certificate))

    def _take_turn(self, certificate: Tally) -> None:
        self.certificate = self.certificate or certificate
        self._stage.host.changed()

    # Pleading

    def review(self) -> None:
        """Call this whenever I may have lost hope in a mate."""
        stage, mine = self._stage, self.mine
        if not (mine and self._may_plead) or self.is_pleading:
            return
        if self._place < SEEDING_CREWS and stage.view.state.rings.call and not stage.is_overdue:
            return
        attempt, workers, signers = stage.attempt, stage.view.state.workers, self.shares.signers(mine.result)
        awaited = {m for m in self.work.crew if m not in self._results and m in workers.ready}
        is_hopeless = stage.is_overdue or not attempt.certifies(signers | awaited)
        has_some = 3 * len(signers) >= max(attempt.least, attempt.ring.need(0))
        if self.is_own and is_hopeless:
            self._plead()
        elif (has_some or attempt.has_overtime) and self._waiting_since is None:
            self._waiting_since = stage.ctx.now
            stage.after(self._grace, lambda: None if self.is_pleading else self._plead())

    def _grace(self) -> float:
        """A mate may still be fetching the last step, or may not have worked ahead as I have."""
        stage, timing = self._stage, self._stage.timing
        job = stage.job_seconds(self.work)
        earliest = stage.marks["opened"] + job + timing.for_answer
        lag = max(timing.for_answer, timing.wait / 2) + GRACE_SHARE * job
        return max(lag, earliest - (self._waiting_since or stage.ctx.now))

    @property
    def _may_plead(self) -> bool:
        """Helpers see too few of the shares to know who is lacking. They plead only in overtime."""
        stage = self._stage
        is_late = stage.attempt.deadline == "overtime"
        has_result = self.mine is not None and self.mine.result.kind == "root"
        return stage.attempt.has_helpers and has_result and self.is_open and (self.is_own or is_late)

    def _plead(self) -> None:
        """Whoever has not answered within the time of a job counts as a gap, and others are asked."""
        stage, workers = self._stage, self._stage.view.state.workers
        if not (self.mine and self._may_plead):
            return
        self.is_pleading = True
        stage.host.changed()
        # Those who have lately failed are asked last.
        doubted = {m for m in stage.crew_of if m in workers.scores or m not in workers.ready}
        signers, crew = self.shares.signers(self.mine.result), self.work.crew
        chosen = helpers.nearest(stage.attempt, crew, signers, self._asked | doubted)
        chosen = chosen or helpers.nearest(stage.attempt, crew, signers, self._asked)
        self._asked.update(chosen)
        stage.send(chosen, Plea(stage.number, self._place))
        if chosen:
            stage.scope.after(stage.job_seconds(self.work) + stage.timing.for_answer, self._plead)
