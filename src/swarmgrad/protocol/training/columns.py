"""Adding up columns, and gathering the certificates of all slices.

Each of the first crews adds up one column. If a column has no certificate after a wait, the crews on both
sides add it up too. After each further wait about three times as many do, until all of them do.
The first wait is skipped for a crew that has just failed at its job.
"""

from collections.abc import Callable

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.training.jobs import ComputeSlice, Unsteady
from swarmgrad.protocol.training.shares import ShareCollector
from swarmgrad.protocol.training.stage import Stage
from swarmgrad.protocol.types.entries import Result, Slice
from swarmgrad.protocol.types.jobs import Plan
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.training_messages import Part, Proof, SliceShare


def is_within_reach(stage: Stage, member: PeerId, column: int, waits: int) -> bool:
    """Whether a member is to add up a column that still has no certificate after so many waits."""
    crew, crews = stage.crew_of.get(member), len(stage.attempt.crews)
    if crew is None:
        return False
    distance = min((crew - column) % crews, (column - crew) % crews)
    return bool(2 * distance < 3 ** min(waits + (column in stage.failed_crews), crews))


class Columns:
    def __init__(self, stage: Stage, plan: Plan, on_slice: Callable[[Proof, Blob], None]) -> None:
        self._stage, self._plan, self._on_slice = stage, plan, on_slice
        self.names = plan.slice_names(stage.view.domain.run_id)
        jobs = {update.job for update in plan.updates}
        self.works = [at for at, w in enumerate(stage.attempt.works) if w.job in jobs and not w.is_trial]
        """The places of the plan's jobs in the try."""
        self.waits = 0
        self.proofs: dict[int, Proof] = {}
        self.shares: dict[int, ShareCollector] = {}
        self._started: set[int] = set()
        self._mine: dict[int, tuple[SliceShare, Blob]] = {}

    def duties(self) -> list[int]:
        stage, open_columns = self._stage, (c for c in range(self._plan.columns) if c not in self.proofs)
        return [c for c in open_columns if is_within_reach(stage, stage.ctx.me, c, self.waits)]

    def inputs_of(self, column: int) -> list[Part]:
        return [Part(column, work) for work in self.works]

    def compute(self, column: int) -> None:
        """Add up a column if I have all its inputs. Call this only while my model is at the plan's step."""
        stage, parts = self._stage, self.inputs_of(column)
        if column in self._started or column in self.proofs or not all(part in stage.held for part in parts):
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
                self._mine[column] = SliceShare(stage.number, column, outcome.digest, signature), outcome
                self._send_share(column)
                self._hand_on(column)

        stage.scope.run(
            ComputeSlice(self._plan, self.names[column], column, inputs, stage.computes_twice), computed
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
            collectors = set(stage.attempt.crews[column])
            if self.waits or column in stage.failed_crews:
                collectors.update(stage.attempt.crews[stage.crew_of[stage.ctx.me]], [stage.host.leader])
            stage.send(sorted(collectors), self._mine[column][0])

    def _collector(self, column: int) -> ShareCollector:
        stage = self._stage
        if column not in self.shares:
            self.shares[column] = ShareCollector(
                stage.ctx, stage.view.domain, stage.attempt, self.names[column]
            )
        return self.shares[column]

    def on_share(self, sender: PeerId, share: SliceShare) -> None:
        stage, column = self._stage, share.column
        require(column < self._plan.columns, "a share of no column")
        certificate = self._collector(column).add(sender, Result("root", share.root), share.signature)
        if certificate and column not in self.proofs:
            proof = self.proofs[column] = Proof(stage.number, column, Slice(share.root, certificate.signed))
            # The signers hold the slice, and can offer it only with its certificate.
            stage.send(sorted({*stage.wide, *certificate.signed.signers} - {stage.ctx.me}), proof)
            self._hand_on(column)

    def on_proof(self, proof: Proof) -> None:
        stage, column, signed = self._stage, proof.column, proof.slice.signed
        require(column < self._plan.columns, "a certificate of no column")
        if column not in self.proofs:
            is_known = signed.signers[-1] < len(stage.view.state.roll.members)
            is_enough = stage.attempt.ring.is_enough(signed.signers, stage.attempt.least)
            require(is_known and is_enough, "a slice without enough signers")
            message = stage.view.domain.share(
                stage.number, self.names[column], Result("root", proof.slice.root)
            )
            stage.view.certificates.check_bls(signed.signers, message, signed.signature)
            self.proofs[column] = proof
            self._hand_on(column)

    def _hand_on(self, column: int) -> None:
        proof, mine = self.proofs.get(column), self._mine.get(column)
        if proof and mine and proof.slice.root == mine[1].digest:
            self._on_slice(proof, mine[1])

    def is_making(self, column: int) -> bool:
        """Whether my own work is about to give me this slice, so that I need not take it."""
        return column in self._started and column not in self._mine and not self.waits
