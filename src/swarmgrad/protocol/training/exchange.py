"""The exchange of one try: inputs go to the crews of their columns, and slices go to everybody.

Nothing here waits for a block. Crews pass their certificates around, and members begin on the plan that the
ledger is about to fix. If it fixes another, they begin again with the inputs that they have.
"""

from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.core_jobs import SaveBlobs
from swarmgrad.protocol.net.early import Early
from swarmgrad.protocol.rules import tries
from swarmgrad.protocol.training import helpers
from swarmgrad.protocol.training.columns import Columns
from swarmgrad.protocol.training.intake import Intake
from swarmgrad.protocol.training.jobs import Computed, OpenInput
from swarmgrad.protocol.training.offers import Offers
from swarmgrad.protocol.training.stage import Stage
from swarmgrad.protocol.types.entries import Slice
from swarmgrad.protocol.types.jobs import Plan, Update
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.training_messages import (
    SLICE,
    Ask,
    Input,
    Majority,
    Part,
    Proof,
    SliceShare,
    UpdateProof,
)

EARLY_MESSAGES = 16
"""So many of each member's messages are kept until I have the plan that they are about."""
PLEADING_WAITS = 1
"""The first widening comes so much later than the others, since a few helpers cost far less."""


class Exchange:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self.offers = Offers(stage, self._is_for)
        self.intake = Intake(stage, self._needs, self._makers)
        self.columns: Columns | None = None
        """It is None until I know of a plan."""
        self.stored: tuple[Slice, ...] | None = None
        """The certificates of all its slices, once those are on my disk."""
        self._unconfirmed: dict[Part, PeerId] = {}
        """The parts that I hold although I know of no certified root, each with its source."""
        self._made: dict[int, Computed] = {}
        """My updates. I drop their inputs for a false majority, and need them again after that."""
        self._proved: set[tuple[PeerId, Part]] = set()
        self._early = Early(EARLY_MESSAGES)
        self._has_model = self._is_ahead = False
        self._slices = 0
        self._planned_at: float | None = None
        """It is None again once I have timed the arrival of my inputs."""
        attempt, crew = stage.attempt, stage.crew_of.get(stage.ctx.me)
        inputs = [] if crew is None else [Part(crew, work) for work in range(len(attempt.works))]
        self.intake.ask_ahead([*map(Part, range(attempt.columns)), *filter(self._needs, inputs)])

    def _needs(self, part: Part) -> bool:
        stage, planned = self._stage, self.columns
        if part in stage.held or part.column >= stage.attempt.columns:
            return False
        if part.is_slice:
            return planned is not None and part.work == planned.tag and not planned.is_making(part.column)
        return self._has_use_for(stage.ctx.me, part)

    def _has_use_for(self, member: PeerId, part: Part, extra_waits: int = 0) -> bool:
        attempt, planned = self._stage.attempt, self.columns
        if planned is None:
            is_job = part.work < len(attempt.works) and not attempt.works[part.work].is_trial
            return is_job and self._stage.crew_of.get(member) == part.column
        is_open = part.work in planned.works and part.column not in planned.proofs
        return is_open and planned.is_within_reach(member, part.column, extra_waits)

    def _is_for(self, member: PeerId, part: Part) -> bool:
        has_asked = self.offers.has_asked(member, part)
        if not self._may_pass_on(part) or (member in self._makers(part) and not has_asked):
            return False
        if part.is_slice:
            return self.columns is not None and part.work == self.columns.tag
        # A member that asks may have a clock that is a little ahead of mine.
        return self._has_use_for(member, part, has_asked)

    def _may_pass_on(self, part: Part) -> bool:
        """A root may still turn out to be a lie. So each maker can spread only one through me."""
        ctx = self._stage.ctx
        source = self._unconfirmed.get(part, ctx.me)
        return source == ctx.me or (source in self._makers(part) and source not in ctx.detector.misleading)

    def _reject(self, part: Part, source: PeerId) -> None:
        """A mere majority may be wrong, and so proves nothing against the source."""
        stage = self._stage
        is_certain = part.is_slice or part.work in stage.proofs or stage.attempt.works[part.work].certified
        if is_certain or part.work not in stage.majorities:
            stage.ctx.detector.misleading.add(source)
        self.intake.give_up(part, source)

    def _makers(self, part: Part) -> Sequence[PeerId]:
        if not (part.is_slice and self.columns):
            return self._stage.attempt.works[part.work].crew
        proof = self.columns.proofs.get(part.column)
        return proof.slice.signed.signers if proof else self.columns.crew(part.column)

    def end(self, *, has_stepped: bool) -> None:
        """The step needs only a quorum, so I may have to fetch the rest of its slices by their digests."""
        ctx, planned = self._stage.ctx, self.columns
        self.intake.end()
        step = ctx.view.state.training.last_step
        ctx.blobs.offered, ctx.blobs.owed = {}, self._stage.neighbours
        if not (has_stepped and planned and step):
            return
        for part, root in zip(planned.slices, step.roots, strict=False):
            if (held := self._stage.held.get(part)) and held[1].digest == root:
                ctx.blobs.hold(held[1], ctx.view.height)
            else:
                ctx.blobs.offered[root] = self.intake.prospects(part, len(step.roots) - self._slices)

    # Inputs

    def on_computed(self, work: int, update: Computed) -> None:
        stage, self._made[work] = self._stage, update
        for column, (blob, path) in enumerate(zip(update.inputs, update.paths, strict=True)):
            self._keep(stage.ctx.me, Input(stage.number, Part(column, work), update.root, path), blob)
        self.offers.announce(
            [Part(column, work) for column in range(stage.attempt.columns)], stage.wide, at_once=True
        )
        self._compute()

    def help_with(self, column: int) -> None:
        """Its crew is short of signers for it, or for its job, and then will be for the column too."""
        stage = self._stage
        if column < stage.attempt.columns and column not in stage.helped:
            stage.helped.add(column)
            self.intake.ask_for(self.columns.inputs_of(column) if self.columns else ())

    def on_update_proof(self, proof: UpdateProof) -> None:
        stage, works = self._stage, self._stage.attempt.works
        require(proof.work < len(works), "a certificate of no job")
        if not (stage.attempt.plan or works[proof.work].certified or proof.work in stage.proofs):
            stage.check_certificate(works[proof.work].name, proof.root, proof.signed)
            stage.proofs[proof.work] = proof
            self._pass_on(proof)
            self.on_block()

    def on_majority(self, majority: Majority) -> None:
        """Liars who are most of a crew can only waste our work, and convict themselves by it."""
        stage, at, signers = self._stage, majority.work, majority.signed.signers
        require(at < len(stage.attempt.works), "shares of no job")
        work = stage.attempt.works[at]
        if not stage.attempt.has_helpers or stage.attempt.plan or work.certified or stage.likely_root(at):
            return
        require(
            stage.attempt.members.issuperset(signers) and helpers.is_majority(work.crew, signers),
            "too few signers",
        )
        stage.check_shares(work.name, majority.root, majority.signed)
        stage.majorities[at] = majority
        self._pass_on(majority)
        self.on_block()

    def _pass_on(self, proof: UpdateProof | Majority) -> None:
        """In a large swarm, waiting for the block is quicker than checking each certificate alone."""
        stage = self._stage
        if (at := stage.crew_of.get(stage.ctx.me)) is not None and not stage.is_large:
            mates = sorted(stage.linked.intersection(stage.attempt.crews[at]))
            is_mine = stage.ctx.me in stage.attempt.works[proof.work].crew
            # A crew that is late has fewer members to spread the news.
            told = (
                mates if isinstance(proof, Majority) else stage.ctx.random.sample(mates, min(2, len(mates)))
            )
            stage.send(sorted(stage.linked) if is_mine else told, proof)

    def on_input(self, sender: PeerId, given: Input, blob: Blob) -> None:
        stage, part = self._stage, given.part

        def opened(is_good: bool | None) -> None:
            if is_good and self._keep(sender, given, blob):
                self.intake.on_good(sender, part)
                is_widened = self.columns and self.columns.waits
                self.offers.announce([part], stage.wide if is_widened else stage.near)
                self._compute()
            else:
                self._reject(part, sender)

        if not part.is_slice and self.intake.accepts(sender, part):
            if given.signed:
                self.on_update_proof(UpdateProof(stage.number, part.work, given.root, given.signed))
            name, count = stage.attempt.works[part.work].name, stage.attempt.columns
            stage.scope.run(OpenInput(name, given.root, part.column, count, given.path, blob), opened)

    def _keep(self, source: PeerId, given: Input, blob: Blob) -> bool:
        stage, certified = self._stage, self._stage.likely_root(given.part.work)
        if certified != given.root and (certified or stage.attempt.works[given.part.work].certified):
            return False
        proof = None if stage.is_large else stage.proofs.get(given.part.work)
        stage.held[given.part] = replace(given, signed=proof.signed if proof else None), blob
        if certified is None:
            self._unconfirmed[given.part] = source
        return True

    # Plans

    def on_block(self) -> None:
        """More roots may be certified, or the plan may be fixed."""
        stage, confirmed = self._stage, []
        for part, (given, _) in list(stage.held.items()):
            # The ledger may have taken another certificate than the one that I saw first.
            is_confirmed = part not in self._unconfirmed
            if isinstance(given, Input) and is_confirmed and stage.likely_root(part.work) != given.root:
                del stage.held[part]
        for part, source in list(self._unconfirmed.items()):
            if not part.is_slice and stage.likely_root(part.work):
                del self._unconfirmed[part]
                given, blob = stage.held.pop(part)
                if isinstance(given, Input) and self._keep(source, given, blob):
                    confirmed += [part] * (source != stage.ctx.me)
                else:
                    self._reject(part, source)
        for work, update in self._made.items():
            if Part(0, work) not in stage.held and stage.likely_root(work) == update.root:
                self.on_computed(work, update)
        if (plan := self._likely_plan()) and not (self.columns and self.columns.plan == plan):
            self._begin(plan)
        self.offers.announce(confirmed, stage.near)
        self._compute()

    def _likely_plan(self) -> Plan | None:
        """All the jobs, if each has a certified root. Once their time is up, those that the ledger shows."""
        stage, attempt = self._stage, self._stage.attempt
        if attempt.plan:
            return attempt.plan
        jobs = [(work, stage.likely_root(at)) for at, work in enumerate(attempt.works) if not work.is_trial]
        # From a partial plan I follow only the ledger. Nobody would send its slices again if I came back.
        if (self.columns and self.columns.tag != SLICE) or not all(root for _, root in jobs):
            jobs = [(work, root) for work, root in jobs if work.certified and attempt.closing]
        updates = tuple(Update(work.job, root) for work, root in jobs if root)
        return tries.plan_of(stage.view.run, attempt, updates) if updates else None

    def _begin(self, plan: Plan) -> None:
        stage = self._stage
        stage.mark("planned")
        if self.columns:
            self.columns.scope.close()
            for part in self.columns.slices:
                stage.held.pop(part, None)
                self._unconfirmed.pop(part, None)
        old, is_first = self.columns, self.columns is None
        planned = self.columns = Columns(
            stage, plan, partial(self._on_slice, stage.ctx.me), self._confirm, self.help_with
        )
        self.stored, self._slices, self._planned_at = None, 0, stage.ctx.now
        # If the new slices have the old ones' names, nobody may take them to be delivered.
        for peer in stage.wide if old and old.tag == planned.tag else ():
            self.intake.on_link(peer)
            self.offers.on_link(peer)
        if planned.tag != SLICE or not is_first:
            self._offer_inputs()
            self.intake.ask_ahead([*planned.slices, *self._inputs_wanted(planned)])
        for sender, message in self._early.take():
            stage.host.receive(sender, message, None)
        self.intake.review(stage.offered_by)
        self.intake.ask_for(part for column in sorted(stage.helped) for part in planned.inputs_of(column))
        stage.after(lambda: stage.timing.wait / 2, lambda: self._ask(planned))
        stage.after(lambda: PLEADING_WAITS * stage.timing.wait, lambda: self._widen_later(planned))

    def _inputs_wanted(self, planned: Columns) -> list[Part]:
        return [part for column in planned.duties() for part in planned.inputs_of(column)]

    def _ask(self, planned: Columns) -> None:
        """Offers may have been lost, or every neighbour that holds a part may keep it from me."""
        stage, me = self._stage, self._stage.ctx.me
        if planned is self.columns and self.stored is None:
            slices = [part for part in planned.slices if planned.waits or part.column in planned.proofs]
            self.intake.review(stage.offered_by)
            self.intake.ask_for([*self._inputs_wanted(planned), *slices])
            for part in filter(self._unconfirmed.__contains__, planned.slices):
                holders = stage.offered_by.get(part, set()).union(planned.crew(part.column)) - {me}
                stage.send(
                    stage.ctx.random.sample(sorted(holders), min(2, len(holders))), Ask(stage.number, (part,))
                )
            stage.after(lambda: stage.timing.wait / 2, lambda: self._ask(planned))

    def on_ask(self, sender: PeerId, parts: Sequence[Part]) -> None:
        """The member may hold a slice, and lack only its certificate."""
        self.offers.on_ask(sender, parts)
        for part in parts:
            if (
                isinstance(proof := self._stage.held.get(part, [None])[0], Proof)
                and (sender, part) not in self._proved
            ):
                self._proved.add((sender, part))
                self._stage.send([sender], proof)

    def _widen_later(self, planned: Columns) -> None:
        """While parts keep coming, more work would only hold them up. That holds for three waits."""
        stage, began = self._stage, self._stage.ctx.now

        def review() -> None:
            quiet_at = min(self.intake.served_at + stage.timing.for_answer, began + 3 * stage.timing.wait)
            if stage.ctx.now < quiet_at:
                stage.scope.at(quiet_at, review)
            else:
                self._widen(planned)

        stage.after(lambda: stage.timing.wait, review)

    def _widen(self, planned: Columns) -> None:
        stage = self._stage
        if planned is self.columns and self.stored is None:
            planned.widen()
            self.intake.review(stage.offered_by)
            self._offer_inputs()
            self._compute()
            self._widen_later(planned)

    def _offer_inputs(self) -> None:
        self.offers.announce([part for part in self._stage.held if not part.is_slice], self._stage.wide)

    # Slices

    def on_model(self) -> None:
        """My model is at the try's step."""
        self._has_model = True
        self._compute()

    def _compute(self) -> None:
        stage, planned = self._stage, self.columns
        if planned is None:
            return
        self._time_inputs(planned)
        for column in planned.duties() if self._has_model else ():
            planned.compute(column)
        if (
            self._has_model
            and self._slices == planned.plan.columns
            and stage.attempt.plan
            and not self._is_ahead
        ):
            self._is_ahead = True
            stage.ahead.begin(stage, planned.plan, [stage.held[part][1] for part in planned.slices])

    def _time_inputs(self, planned: Columns) -> None:
        """Attackers can delay their own inputs at will, so the last third is not timed."""
        stage, column = self._stage, self._stage.crew_of.get(self._stage.ctx.me)
        if self._planned_at is not None and column is not None:
            inputs = planned.inputs_of(column)
            if 3 * sum(part in stage.held for part in inputs) > 2 * len(inputs):
                stage.timing.pace.record("inputs", stage.ctx.now - self._planned_at)
                self._planned_at = None

    def on_slice_news(self, sender: PeerId, message: SliceShare | Proof, blob: Blob | None) -> None:
        planned, part = self.columns, message.part
        is_taken = blob is not None and part.is_slice and self.intake.accepts(sender, part)
        if planned is None or not planned.is_about(message):
            if not self._stage.attempt.plan:
                self._early.keep(sender, message.try_number, message)
            return
        if isinstance(message, Proof):
            planned.on_proof(message)
        elif blob is None:
            planned.on_share(sender, message)
        if blob and is_taken:
            self._on_slice(sender, message, blob)

    def _on_slice(self, source: PeerId, message: SliceShare | Proof, blob: Blob) -> None:
        """Like an input, a slice leaves its maker before it has a certificate."""
        stage, part = self._stage, message.part
        if self.columns and (part not in stage.held or part in self._unconfirmed):
            stage.held[part], self._unconfirmed[part] = (message, blob), source
            if proof := self.columns.proofs.get(part.column):
                self._confirm(proof)
            elif source == stage.ctx.me:
                self.offers.announce([part], stage.wide, at_once=True)
            else:
                self.offers.announce([part], stage.near)

    def _confirm(self, proof: Proof) -> None:
        if (source := self._unconfirmed.pop(proof.part, None)) is not None:
            _, blob = self._stage.held.pop(proof.part)
            if blob.digest == proof.slice.root:
                self.intake.on_good(source, proof.part)
                self._keep_slice(proof, blob)
            else:
                self._reject(proof.part, source)

    def _keep_slice(self, proof: Proof, blob: Blob) -> None:
        """A slice of another size could not be applied, so I must not sign that it is stored."""
        stage, part, planned = self._stage, proof.part, self.columns
        if (
            part in stage.held
            or planned is None
            or blob.size != stage.view.codec(planned.plan.columns).size("slice")
        ):
            return
        stage.held[part] = proof, blob
        stage.ctx.blobs.hold(blob, stage.view.height + 1)
        is_mine = stage.ctx.me in proof.slice.signed.signers
        stage.send(sorted(self.offers.takers(part).difference(stage.linked if is_mine else ())), proof)
        self.offers.announce([part], stage.wide if is_mine else stage.near, at_once=is_mine)
        self._slices += 1
        if self._slices == stage.attempt.columns:
            stage.mark("whole")
            blobs = [stage.held[each][1] for each in planned.slices]

            def saved(_: None) -> None:
                stage.mark("stored")
                self.stored = tuple(planned.proofs[column].slice for column in range(len(blobs)))
                stage.host.changed()

            planned.scope.run(SaveBlobs("aggregate", stage.view.step + 1, blobs), saved)
            self._compute()
