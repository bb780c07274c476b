"""One attempt at one block: hands each message to its part, and moves the parts along together."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.protocol import cases, ledger
from swarmgrad.protocol.agreement import Agreement, Candidate
from swarmgrad.protocol.auditor import Auditor
from swarmgrad.protocol.blocks import Certificate, Commit, Signed
from swarmgrad.protocol.census import Census
from swarmgrad.protocol.column import Column
from swarmgrad.protocol.contributor import Contributor
from swarmgrad.protocol.court import Court
from swarmgrad.protocol.fetch import Fetcher, Server
from swarmgrad.protocol.jobs import Promises
from swarmgrad.protocol.leader import Leader
from swarmgrad.protocol.messages import Abstain, Inspect, Locked, Offer, Push, Status, WantTile
from swarmgrad.protocol.pacemaker import Pacemaker, backoff
from swarmgrad.protocol.recovery import Recovery
from swarmgrad.protocol.run import PeerId
from swarmgrad.protocol.slices import Slices
from swarmgrad.protocol.stage import Stage
from swarmgrad.protocol.statements import (
    AnyStatement,
    Attestation,
    AuditNote,
    Certified,
    Claim,
    Docket,
    Holdings,
    Input,
    Plan,
    Proposal,
    Tile,
    Vote,
    plan_digest,
)
from swarmgrad.protocol.tiles import TileOwner
from swarmgrad.protocol.vault import Vault

StepMessage = Certified | Abstain | Inspect | Locked | Offer | Push | WantTile
MIN_FALLBACK_SECONDS = 0.5
ROUNDS_AHEAD = 2
"""How far ahead of my round I keep a leader's messages."""


@dataclass(frozen=True)
class Services:
    """The parts of a peer that outlast a height."""

    fetcher: Fetcher
    server: Server
    vault: Vault
    court: Court
    contributor: Contributor
    census: Census
    recovery: Recovery
    commit: Callable[[Commit], None]
    ask: Callable[[list[PeerId]], None]
    """Ask these peers for whatever I lack."""
    distrust: Callable[[], None]
    """My model may be what holds the swarm up."""


class Height:
    def __init__(
        self, stage: Stage, services: Services, promises: Promises | None, parent: Certificate | None
    ) -> None:
        self.stage, self._services = stage, services
        self.agreement = Agreement(
            stage, promises, services.recovery.doubt, self._acceptable, self.touch, services.commit
        )
        self._pacemaker = Pacemaker(stage, self.agreement, self._nudge)
        self._leader = Leader(stage, self.agreement, parent, self._flowing_plan)
        self._column = Column(stage, services.court, self.touch)
        self._slices = Slices(stage)
        rows = stage.grid.rows_owned(stage.ctx.me) if stage.training else []
        self._owned = {row: TileOwner(stage, row) for row in rows}
        idle = not services.contributor.compute_bound
        self.auditor = Auditor(stage, self._column, services.court, services.fetcher, idle=idle)
        self._plan: tuple[Signed, Plan] | None = None
        self._round = stage.round
        self._hurried = self._timed = False
        self._asked: set[str] = set()
        self._ahead: dict[tuple[PeerId, type], tuple[PeerId, Signed, Plan | Proposal | Vote]] = {}
        self._seconded = False
        """Another peer has proposed a block with my state hash."""
        self.dirty = True
        if stage.training:
            services.contributor.begin(stage, self.auditor.replaces_gradient, self._contributed)

    def touch(self) -> None:
        self.dirty = True

    def _contributed(self) -> None:
        """Every wait has a denominator. This is the fallback for when even that is never reached.

        It goes by how long tiles take when they do come. A step's time would include the fallback itself.
        """
        stage = self.stage

        def close_tiles() -> None:
            for owner in self._owned.values():
                owner.gather.close()
            stage.scope.after(patience / 2, self._column.report)

        usual = stage.ctx.pace.typical("tiles", stage.ctx.step_seconds)
        patience = (MIN_FALLBACK_SECONDS + 2 * max(usual, stage.elapsed)) * backoff(stage, 0)
        stage.scope.after(patience, close_tiles)

    def on_statement(
        self, sender: PeerId, signed: Signed, statement: AnyStatement, blob: Blob | None
    ) -> None:
        stage, planner = self.stage, self._leader.planner
        place = stage.grid.place.get(signed.signer)
        if place is None:
            return
        match statement:
            case Plan() | Proposal() | Vote() if statement.round > stage.round:
                self._keep_for_its_round(sender, signed, statement)
            case Input() if blob:
                for owner in self._owned.values():
                    owner.on_input(signed, statement, blob)
            case Tile() if blob and stage.training:
                self._column.on_tile(signed, statement, blob)
                self.dirty |= self.auditor.active
            case Attestation() if stage.training:
                if statement.row in self._owned:
                    self._owned[statement.row].on_attestation(signed, statement)
                self._column.on_attestation(signed, statement)
            case Plan():
                self._on_plan(signed, statement)
            case Proposal():
                self.agreement.on_proposal(signed, statement)
            case Docket():
                self._leader.on_docket(signed, statement)
                self.dirty = True
            case _ if signed.signer not in stage.grid.voters:
                return
            case Holdings():
                planner.on_holdings(signed, statement)
                self.dirty = True
            case AuditNote():
                self._leader.on_note(signed, statement)
                self.dirty = True
            case Claim():
                self._column.on_claim(signed, statement)
                planner.on_claim(signed, statement)
                self.dirty = True
            case Vote():
                self._leader.on_vote(signed, statement)

    def _keep_for_its_round(self, sender: PeerId, signed: Signed, statement: Plan | Proposal | Vote) -> None:
        """It has overtaken the certificate that opens its round, or I have missed that."""
        stage = self.stage
        self._ask_once("round", sender)
        if isinstance(statement, Vote) or (
            statement.round <= stage.round + ROUNDS_AHEAD
            and signed.signer == stage.view.leader(statement.round)
        ):
            stage.view.check_signed(signed)
            self._ahead[signed.signer, type(statement)] = sender, signed, statement

    def on_message(self, sender: PeerId, message: StepMessage, blob: Blob | None) -> None:
        stage = self.stage
        match message:
            case Certified():
                self.agreement.on_certified(message)
                if self.agreement.lacks_block:
                    self._ask_once(f"block {message.phase}", sender)
            case Locked():
                self.agreement.on_block(message.block)
            case Abstain():
                for owner in self._owned.values():
                    owner.gather.excuse(sender)
            case Inspect() if blob and stage.training:
                self._column.on_inspect(message.tile, blob)
            case Offer():
                self._slices.on_offer(sender, message)
                if self._plan is None and 2 * len(self._slices.offers) >= stage.grid.columns > 4:
                    self._ask_once("plan", sender)
            case Push() if blob:
                self._slices.on_push(sender, message, blob)
            case WantTile() if self._services.server.allow(sender, message.fingerprint):
                self._column.serve(sender, message.fingerprint)

    def _ask_once(self, about: str, peer: PeerId) -> None:
        if about not in self._asked and peer in self.stage.ctx.links:
            self._asked.add(about)
            self._services.ask([peer])

    def on_link_down(self, peer: PeerId) -> None:
        for gather in (self._column.gather, *(owner.gather for owner in self._owned.values())):
            gather.excuse(peer)
        self.dirty = True

    def on_bounce(self, relay: PeerId, peer: PeerId) -> None:
        self._pacemaker.on_bounce(relay, peer)
        self.dirty = True

    def _on_plan(self, signed: Signed, plan: Plan) -> None:
        stage = self.stage
        current = plan.round <= stage.round and signed.signer == stage.view.leader(plan.round)
        if not current or len(plan.columns) != stage.grid.columns or (self._plan and self._plan[0] == signed):
            return
        stage.verify(signed, plan)
        if self._plan is None or plan.round > self._plan[1].round:
            self._plan = signed, plan
            stage.mark("plan")
            stage.router.spread(signed.signer, signed)
            if stage.training:
                self._column.on_plan(plan.columns[stage.column])
            self.dirty = True

    def _flowing_plan(self) -> Plan | None:
        """Keep my predecessor's plan if I can see it working, but do not inherit a failure twice."""
        stage = self.stage
        if self._plan is None or stage.round >= ledger.REDRAW_ROUND:
            return None
        plan = self._plan[1]
        computed = self._column.results.get(plan_digest(plan.columns[stage.column]))
        return plan if computed and 2 * (len(self._slices.offers) + 1) > stage.grid.columns else None

    def _acceptable(self, candidate: Candidate) -> bool:
        stage, block, vault = self.stage, candidate.block, self._services.vault
        if not stage.model_matches(block):
            return False
        repeated = candidate.proposal.justification is not None
        if block.work is None:
            return (
                repeated
                or block.redraw
                or not stage.training
                or cases.justifies_veto(stage.view, candidate.after.news)
            )
        return vault.saved(block.step, block.work) and (
            repeated or self._column.confirms(block.work.slices[stage.column])
        )

    def _awaited(self) -> str | None:
        stage, agreement = self.stage, self.agreement
        if agreement.lock and agreement.lock.round == stage.round:
            return "commit"
        if agreement.candidate:
            return "prepare" if agreement.candidate.block.work else "empty prepare"
        if self._plan and self._plan[1].round == stage.round:
            return "proposal"
        if not stage.training:
            return None if stage.settled and not stage.round else "idle proposal"
        return "plan" if self._column.reported else None

    def _nudge(self) -> None:
        self._services.ask(self.stage.ctx.some_links(2))
        self._leader.give_up()

    def _enter_round(self) -> None:
        stage = self.stage
        self._round = stage.round
        self._asked.clear()
        stage.ctx.note("round", height=stage.height, round=stage.round)
        if self._column.reported:
            self._column.refresh_report()
        stage.retell_leader(detour=False)
        for key in [key for key, kept in self._ahead.items() if kept[2].round <= stage.round]:
            with suppress(Invalid):
                self.on_statement(*self._ahead.pop(key), None)

    def _doubts_model(self, candidate: Candidate) -> bool:
        """A swarm that needs my vote can publish no hash to correct me, so failing rounds must."""
        stage, matches = self.stage, self.stage.model_matches(candidate.block)
        self._seconded |= matches and candidate.signed.signer != stage.ctx.me
        return not matches and not self._seconded and stage.round >= ledger.REDRAW_ROUND

    def review(self) -> None:
        """Let every part act on what has changed."""
        self.dirty = False
        stage, services = self.stage, self._services
        if stage.round != self._round:
            self._enter_round()
        if stage.training:
            self.auditor.review()
            if self._column.gather.closed and not self._timed:
                self._timed = True
                stage.ctx.pace.record("tiles", min(stage.elapsed, stage.ctx.step_seconds))
            if not self._hurried and 2 * len(self._column.ready) >= stage.grid.rows:
                self._hurried = True
                for owner in self._owned.values():
                    owner.gather.hurry()
        candidate = self.agreement.candidate
        if candidate and (work := candidate.block.work) and not services.vault.saved(stage.step, work):
            hint = None if candidate.proposal.justification else self._slices.hint
            services.vault.secure(stage.step, work, self.touch, hint)
        may_vote = services.recovery.may_vote(stage.round)
        # Time spent waiting out the fallback says nothing of how fast the swarm is.
        worked = stage.elapsed if self._timed else stage.marks.get("gradient", 0)
        self._pacemaker.expect(self._awaited(), worked)
        if stage.doomed:
            self._leader.give_up()
        self._pacemaker.check_round(
            services.census.sitting_out(stage.round) | (set() if may_vote else {stage.ctx.me})
        )
        self._leader.review()
        self.agreement.review(may_vote=may_vote)
        if candidate and stage.scope.open and self._doubts_model(candidate):
            services.distrust()

    def status(self) -> Status:
        agreement, recovery = self.agreement, self._services.recovery
        return Status(
            "tell",
            self.stage.height,
            self.stage.round,
            plan_round=self._plan[1].round if self._plan else -1,
            has_proposal=agreement.candidate is not None,
            proofs=agreement.proofs,
            lacks_block=agreement.lacks_block,
            saved_round=-1 if recovery.forgetful else agreement.saved_round,
            muted_through=recovery.muted_through,
        )

    def repair(self, peer: PeerId, status: Status) -> None:
        """Send a peer at my height whatever I have and it lacks."""
        stage, agreement, ctx = self.stage, self.agreement, self.stage.ctx
        for proof in agreement.proofs:
            if proof not in status.proofs:
                ctx.send([peer], proof)
        if self._plan and self._plan[1].round > status.plan_round:
            ctx.send([peer], self._plan[0])
        if agreement.candidate and (status.round < stage.round or not status.has_proposal):
            ctx.send([peer], agreement.candidate.signed)
        if status.lacks_block and agreement.lock and (block := agreement.blocks.get(agreement.lock.subject)):
            ctx.send([peer], Locked(stage.height, block))
