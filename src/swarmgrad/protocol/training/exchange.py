"""The exchange of one try: inputs go to the crews of their columns, and slices go to everybody."""

from collections.abc import Sequence

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.core_jobs import SaveBlobs
from swarmgrad.protocol.training import columns
from swarmgrad.protocol.training.intake import Intake
from swarmgrad.protocol.training.jobs import Computed, OpenInput
from swarmgrad.protocol.training.offers import Offers
from swarmgrad.protocol.training.stage import Stage
from swarmgrad.protocol.types.entries import Slice
from swarmgrad.protocol.types.jobs import Plan
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.training_messages import Input, Part, Proof


class Exchange:
    """Inputs travel before the ledger has certified their roots. Any that it then contradicts are dropped."""

    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self.offers = Offers(stage, self._is_for)
        self.intake = Intake(stage, self._needs, self._makers)
        self.columns: columns.Columns | None = None
        """It is None until the plan is fixed."""
        self.stored: tuple[Slice, ...] | None = None
        """The certificates of all slices, once those are on my disk."""
        self._unconfirmed: dict[Part, PeerId] = {}
        """The inputs that I hold although their root is not certified yet, each with its source."""
        self._has_model = False
        self._slices = 0
        self._planned_at: float | None = None
        """It is None again once I have timed the arrival of my inputs."""
        if not stage.is_well_linked:
            column, works = stage.crew_of.get(stage.ctx.me), range(len(stage.attempt.works))
            inputs = [] if column is None else [Part(column, work) for work in works]
            self.intake.ask_ahead([*map(Part, range(stage.attempt.columns)), *inputs])

    def _needs(self, part: Part) -> bool:
        stage = self._stage
        if part in stage.held or part.column >= stage.attempt.columns:
            return False
        if part.is_slice:
            return self.columns is not None and not self.columns.is_making(part.column)
        # A neighbour's clock may be a little ahead of mine.
        return self._has_use_for(stage.ctx.me, part, extra_waits=1 if self.columns else 0)

    def _has_use_for(self, member: PeerId, part: Part, extra_waits: int = 0) -> bool:
        stage, planned = self._stage, self.columns
        if planned is None:
            is_job = part.work < len(stage.attempt.works) and not stage.attempt.works[part.work].is_trial
            return is_job and stage.crew_of.get(member) == part.column
        is_open = part.work in planned.works and part.column not in planned.proofs
        return is_open and columns.is_within_reach(stage, member, part.column, planned.waits + extra_waits)

    def _is_for(self, member: PeerId, part: Part) -> bool:
        """Only its maker passes on an input whose root may still turn out to be a lie."""
        if part.is_slice:
            return True
        source = self._unconfirmed.get(part, self._stage.ctx.me)
        is_maker = member in self._stage.attempt.works[part.work].crew and self.columns is None
        return source == self._stage.ctx.me and not is_maker and self._has_use_for(member, part)

    def _makers(self, part: Part) -> Sequence[PeerId]:
        attempt = self._stage.attempt
        if not part.is_slice:
            return attempt.works[part.work].crew
        proof = self.columns.proofs.get(part.column) if self.columns else None
        return proof.slice.signed.signers if proof else attempt.crews[part.column]

    def on_computed(self, work: int, update: Computed) -> None:
        stage = self._stage
        for column, (blob, path) in enumerate(zip(update.inputs, update.paths, strict=True)):
            self._keep(stage.ctx.me, Input(stage.number, Part(column, work), update.root, path), blob)
        self.offers.announce([Part(column, work) for column in range(stage.attempt.columns)], stage.wide)
        self._compute()

    def on_input(self, sender: PeerId, given: Input, blob: Blob) -> None:
        stage, part = self._stage, given.part

        def opened(is_good: bool | None) -> None:
            if is_good and self._keep(sender, given, blob):
                self.intake.on_good(sender, part)
                self.offers.announce(
                    [part], stage.wide if self.columns and self.columns.waits else stage.near
                )
                self._compute()
            else:
                self.intake.give_up(part, sender)

        if not part.is_slice and self.intake.accepts(sender, part):
            name, count = stage.attempt.works[part.work].name, stage.attempt.columns
            stage.scope.run(OpenInput(name, given.root, part.column, count, given.path, blob), opened)

    def _keep(self, source: PeerId, given: Input, blob: Blob) -> bool:
        stage, certified = self._stage, self._stage.certified_root(given.part.work)
        if certified not in (None, given.root):
            return False
        stage.held[given.part] = given, blob
        if certified is None:
            self._unconfirmed[given.part] = source
        return True

    def on_block(self) -> None:
        """The ledger may have certified roots, or fixed the plan."""
        stage, confirmed = self._stage, []
        if stage.attempt.plan and self.columns is None:
            self._begin(stage.attempt.plan)
        for part, source in list(self._unconfirmed.items()):
            if root := stage.certified_root(part.work):
                del self._unconfirmed[part]
                if isinstance(given := stage.held[part][0], Input) and given.root == root:
                    confirmed.append(part)
                else:
                    del stage.held[part]
                    self.intake.give_up(part, source)
        self.offers.announce(confirmed, stage.near)
        self._compute()

    def _begin(self, plan: Plan) -> None:
        self._stage.mark("planned")
        self.columns, self._planned_at = (
            columns.Columns(self._stage, plan, self._keep_slice),
            self._stage.ctx.now,
        )
        if self._stage.failed_crews:
            self._offer_inputs()
        self._stage.after(lambda: self._stage.timing.wait / 2, self._ask)
        self._stage.after(lambda: self._stage.timing.wait, self._widen)

    def _ask(self) -> None:
        """Offers may have been lost, or every neighbour that holds a part may keep it from me."""
        stage = self._stage
        if (planned := self.columns) and self.stored is None:
            inputs = [part for column in planned.duties() for part in planned.inputs_of(column)]
            slices = range(stage.attempt.columns) if planned.waits else ()
            self.intake.ask_for([*inputs, *map(Part, slices)])
            stage.after(lambda: stage.timing.wait / 2, self._ask)

    def _widen(self) -> None:
        stage = self._stage
        if self.columns and self.stored is None:
            self.columns.widen()
            self._offer_inputs()
            self._compute()
            stage.after(lambda: stage.timing.wait, self._widen)

    def _offer_inputs(self) -> None:
        self.offers.announce([part for part in self._stage.held if not part.is_slice], self._stage.wide)

    def on_model(self) -> None:
        """My model is at the try's step."""
        self._has_model = True
        self._compute()

    def _compute(self) -> None:
        if (planned := self.columns) is None:
            return
        self._time_inputs(planned)
        for column in planned.duties() if self._has_model else ():
            planned.compute(column)

    def _time_inputs(self, planned: columns.Columns) -> None:
        """Attackers can delay their own inputs at will, so the last third is not timed."""
        stage, column = self._stage, self._stage.crew_of.get(self._stage.ctx.me)
        if self._planned_at is not None and column is not None:
            inputs = planned.inputs_of(column)
            if 3 * sum(part in stage.held for part in inputs) > 2 * len(inputs):
                stage.timing.pace.record("inputs", stage.ctx.now - self._planned_at)
                self._planned_at = None

    def on_proof(self, sender: PeerId, proof: Proof, blob: Blob | None) -> None:
        assert self.columns, "a message that needs the plan was not kept until it came"
        self.columns.on_proof(proof)
        part, known = Part(proof.column), self.columns.proofs[proof.column]
        if blob and self.intake.accepts(sender, part):
            # A slice of another size could not be applied, so I must not sign that it is stored.
            is_whole = blob.size == self._stage.view.codec().size("slice")
            if is_whole and blob.digest == known.slice.root:
                self.intake.on_good(sender, part)
                self._keep_slice(known, blob)
            else:
                self.intake.give_up(part, sender)

    def _keep_slice(self, proof: Proof, blob: Blob) -> None:
        stage, part = self._stage, Part(proof.column)
        if part in stage.held:
            return
        stage.held[part] = proof, blob
        stage.ctx.blobs.hold(blob, stage.view.height + 1)
        self.offers.announce([part], stage.wide if stage.ctx.me in proof.slice.signed.signers else stage.near)
        self._slices += 1
        if self._slices == stage.attempt.columns and (planned := self.columns):
            stage.mark("whole")
            blobs = [stage.held[Part(column)][1] for column in range(self._slices)]

            def saved(_: None) -> None:
                stage.mark("stored")
                self.stored = tuple(planned.proofs[column].slice for column in range(len(blobs)))
                stage.host.changed()

            stage.scope.run(SaveBlobs("aggregate", stage.view.step + 1, blobs), saved)
