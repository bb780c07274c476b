"""Adding up columns, and gathering the certificates of all slices.

Each of the first crews adds up one column, unless it has failed at its job. Then another crew does.
A crew that lacks a few shares pleads with its neighbours in the ring, whose shares add up with its own.
If a column still has no certificate, the crews on both sides add it up too. After each further wait about
three times as many do, until all of them do.
"""

from collections.abc import Callable
from itertools import cycle

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.rules.ring import Crew
from swarmgrad.protocol.training import helpers
from swarmgrad.protocol.training.jobs import ComputeSlice, Unsteady
from swarmgrad.protocol.training.shares import DISSENTS_PER_SIGNER, ShareCollector
from swarmgrad.protocol.training.stage import Stage
from swarmgrad.protocol.types.entries import Result, Slice
from swarmgrad.protocol.types.jobs import Plan
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.training_messages import SLICE, Input, Part, Proof, SliceShare

GRACE_WAITS = 1 / 3
"""Mates may lag behind most of the crew by so much, before I plead. Less made calm steps slower."""


class Columns:
    """The work on one plan, which the ledger may not have fixed yet."""

    def __init__(
        self,
        stage: Stage,
        plan: Plan,
        on_slice: Callable[[SliceShare, Blob], None],
        on_proof: Callable[[Proof], None],
        on_plea: Callable[[int], None],
    ) -> None:
        self._stage, self.plan, self._on_slice = stage, plan, on_slice
        self._on_proof, self._on_plea = on_proof, on_plea
        self.scope = stage.scope.child()
        self.names = plan.slice_names(stage.view.domain.run_id)
        jobs = {update.job for update in plan.updates}
        self.works = [at for at, w in enumerate(stage.attempt.works) if w.job in jobs and not w.is_trial]
        """The places of the plan's jobs in the try."""
        self.tag = SLICE - sum(not work.is_trial for work in stage.attempt.works) + len(self.works)
        """What names this plan in the `Part` of a slice."""
        self._owners = self._deal()
        self.waits = 0
        self.proofs: dict[int, Proof] = {}
        self.shares: dict[int, ShareCollector] = {}
        self._dissents = Quota(DISSENTS_PER_SIGNER)
        self._started: set[int] = set()
        self._mine: dict[int, SliceShare] = {}
        self._asked: dict[int, set[PeerId]] = {}
        """For each column of my crew that most of us have signed, those with whom I have pleaded."""
        self._pleaders: dict[int, set[PeerId]] = {}

    def _deal(self) -> list[int]:
        """The crew of each column. It follows from the plan alone, so all members agree on it."""
        stage, works = self._stage, self._stage.attempt.works
        crews = [stage.crew_of[work.crew[0]] for work in works]
        failed = {crew for at, crew in enumerate(crews) if at not in self.works and not works[at].is_trial}
        heirs = cycle(crews[at] for at in self.works)
        return [next(heirs) if column in failed else column for column in range(self.plan.columns)]

    def is_within_reach(self, member: PeerId, column: int, extra_waits: int = 0) -> bool:
        """Whether a member is to add up a column if that still has no certificate."""
        crew, crews = self._stage.crew_of.get(member), len(self._stage.attempt.crews)
        if crew is None:
            return False
        if member == self._stage.ctx.me and column in self._stage.helped:
            return True
        distance = helpers.distance(self._stage.attempt, crew, self._owners[column])
        return bool(2 * distance < 3 ** min(self.waits + extra_waits, crews))

    def crew(self, column: int) -> Crew:
        return self._stage.attempt.crews[self._owners[column]]

    @property
    def slices(self) -> list[Part]:
        return [Part(column, self.tag) for column in range(self.plan.columns)]

    def duties(self) -> list[int]:
        open_columns = (column for column in range(self.plan.columns) if column not in self.proofs)
        return [column for column in open_columns if self.is_within_reach(self._stage.ctx.me, column)]

    def inputs_of(self, column: int) -> list[Part]:
        return [Part(column, work) for work in self.works]

    def compute(self, column: int) -> None:
        """Add up a column if I have all its inputs. Call this only while my model is at the plan's step."""
        stage, parts = self._stage, self.inputs_of(column)
        if column in self._started or column in self.proofs or not all(part in stage.held for part in parts):
            return
        held = [stage.held[part][0] for part in parts]
        if [given.root for given in held if isinstance(given, Input)] != [
            each.root for each in self.plan.updates
        ]:
            return
        self._started.add(column)
        stage.mark("inputs")
        inputs, began = [stage.held[part][1] for part in parts], stage.ctx.now

        def computed(outcome: Blob | Unsteady | None) -> None:
            if isinstance(outcome, Unsteady):
                stage.on_trouble(outcome)
            elif outcome is not None:
                stage.mark("slice")
                stage.timing.pace.record("slice", stage.ctx.now - began)
                signature = self._collector(column).sign(Result("root", outcome.digest))
                part = Part(column, self.tag)
                share = SliceShare(stage.number, part, self.names[column], outcome.digest, signature)
                self._mine[column] = share
                self._send_share(column)
                self._on_slice(share, outcome)

        self.scope.run(
            ComputeSlice(self.plan, self.names[column], column, inputs, stage.computes_twice), computed
        )

    def widen(self) -> None:
        """Another wait has passed. Shares go out again, since the leader may have changed."""
        self.waits += 1
        for column in self._mine:
            self._send_share(column)

    def _send_share(self, column: int) -> None:
        """The column's own crew collects the shares. After a wait others do too, in case it is silent."""
        stage = self._stage
        if column not in self.proofs:
            collectors = set(self.crew(column))
            if self.waits or stage.attempt.has_overtime:
                collectors.update(stage.attempt.crews[stage.crew_of[stage.ctx.me]], [stage.host.leader])
            stage.send(sorted(collectors), self._mine[column])

    def _collector(self, column: int) -> ShareCollector:
        stage = self._stage
        if column not in self.shares:
            self.shares[column] = ShareCollector(
                stage.ctx, stage.view.domain, stage.attempt, self.names[column], self._dissents
            )
        return self.shares[column]

    def is_about(self, message: SliceShare | Proof) -> bool:
        column, tag = message.part
        return tag == self.tag and self.names[column : column + 1] == [message.job]

    def on_share(self, sender: PeerId, share: SliceShare) -> None:
        stage, column = self._stage, share.part.column
        stage.ctx.detector.answered(sender, "share", late=True)
        certificate = self._collector(column).add(sender, Result("root", share.root), share.signature)
        if certificate and column not in self.proofs:
            proof = self.proofs[column] = Proof(
                stage.number, share.part, share.job, Slice(share.root, certificate.signed)
            )
            stage.send(sorted(set(certificate.signed.signers) - stage.linked - {stage.ctx.me}), proof)
            stage.send(sorted(stage.linked), proof)
            self._on_proof(proof)
        elif column not in self.proofs and sender in self.crew(column):
            self._on_crews_share(sender, column)

    def _on_crews_share(self, sender: PeerId, column: int) -> None:
        """Only a plea brings such a share to another crew. One liar's would double the inputs for nothing."""
        stage, crew = self._stage, self.crew(column)
        if stage.ctx.me not in crew:
            (pleaders := self._pleaders.setdefault(column, set())).add(sender)
            if 3 * len(pleaders) > len(crew) and self.is_within_reach(stage.ctx.me, column, 1):
                self._on_plea(column)
        elif column not in self._asked and 2 * len(self._signers(column)) >= len(crew):
            self._asked[column] = set()
            hopeful = [mate for mate in crew if not stage.ctx.detector.silence(mate, "share")]
            waits = GRACE_WAITS if stage.attempt.certifies(hopeful) else 0
            stage.after(lambda: waits * stage.timing.wait, lambda: self._plead(column))

    def _signers(self, column: int) -> set[PeerId]:
        """Of my own root."""
        mine = self._mine.get(column)
        return self._collector(column).signers(Result("root", mine.root)) if mine else set()

    def _plead(self, column: int) -> None:
        """Whoever has not answered within half a wait counts as a gap, and others are asked."""
        stage, asked = self._stage, self._asked[column]
        if self.scope.open and column not in self.proofs and not self.waits:
            crew, signers = self.crew(column), self._signers(column)
            for mate in () if asked else set(crew) - signers:
                stage.ctx.detector.timed_out(mate, "share")
            chosen = helpers.nearest(stage.attempt, crew, signers, asked)
            asked.update(chosen)
            stage.send(chosen, self._mine[column])
            stage.after(lambda: stage.timing.wait / 2, lambda: self._plead(column))

    def on_proof(self, proof: Proof) -> None:
        column = proof.part.column
        if column not in self.proofs:
            self._stage.check_certificate(self.names[column], proof.slice.root, proof.slice.signed)
            self.proofs[column] = proof
            if self._stage.ctx.me in proof.slice.signed.signers:
                self._stage.send(sorted(self._stage.linked), proof)
            self._on_proof(proof)

    def is_making(self, column: int) -> bool:
        """Whether my own work is about to give me this slice, so that I need not take it."""
        return column in self._started and column not in self._mine and not self.waits
