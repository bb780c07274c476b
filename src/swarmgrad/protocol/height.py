"""Agreement on one block: hands each message to its part, and moves the parts along together."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from math import inf

from swarmgrad.errors import Invalid
from swarmgrad.protocol.attendance.giving_way import rest_seconds
from swarmgrad.protocol.consensus.agreement import Candidate
from swarmgrad.protocol.consensus.beats import PROPOSAL_SECONDS, Beats
from swarmgrad.protocol.consensus.departures import Departures
from swarmgrad.protocol.consensus.pacemaker import (
    ANNOUNCEMENT,
    CHECKS,
    COMMIT,
    EMPTY_PREPARE,
    PREPARE,
    SLICES,
    STAND_INS,
    Pacemaker,
)
from swarmgrad.protocol.consensus.voter import Voter
from swarmgrad.protocol.jobs import WalRecord
from swarmgrad.protocol.leader import Leader
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import bounds
from swarmgrad.protocol.rules.trials import cases
from swarmgrad.protocol.step.cell import Cell
from swarmgrad.protocol.step.gather import TIMER_SLACK_SECONDS
from swarmgrad.protocol.step.previewer import Previewer
from swarmgrad.protocol.sync.aggregate_store import AggregateStore
from swarmgrad.protocol.sync.recovery import Recovery
from swarmgrad.protocol.types.blocks import Block, Certificate, Commit, Entry, Phase, Signed, require
from swarmgrad.protocol.types.messages import (
    Locked,
    Status,
    Submit,
)
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import (
    AnyStatement,
    Call,
    Certified,
    CoinPart,
    EntryBatch,
    NewRound,
    Plan,
    Proof,
    Proposal,
    Query,
    Toss,
    Vote,
)

_OF_A_ROUND = Plan | Call | Proposal | Vote
_ON_CHECKS = Call | Query | Proof | CoinPart | Toss
OF_A_HEIGHT = Plan | Proposal | Vote | NewRound | EntryBatch | _ON_CHECKS | Certified | Locked
"""These name the height being decided. Other work names the opening of its exchange, and is a `Cell`'s."""
ROUNDS_AHEAD = 2
"""How far ahead of my round I keep a leader's messages."""


@dataclass(frozen=True)
class ModelInDoubt:
    """An outcome of a review: my model may be what holds the swarm up."""


class Height:
    def __init__(
        self,
        cell: Cell,
        record: WalRecord | None,
        parent: Certificate | None,
        aggregate_store: AggregateStore,
        recovery: Recovery,
        departures: Departures,
        *,
        sitting_out: Callable[[int], set[PeerId]],
        ask: Callable[[list[PeerId]], None],
        pending: Callable[[], list[Entry]],
    ) -> None:
        """`sitting_out` names who may not vote in a round.

        `ask` asks peers for what I lack.
        `pending` gives the entries that I hold for the next block, and `parent` committed the last one.
        """
        self._cell, stage = cell, cell.stage
        self.stage, self._previewer, self._aggregate_store = stage, Previewer(stage), aggregate_store
        self._recovery, self._departures = recovery, departures
        self._sitting_out, self._ask, self._pending = sitting_out, ask, pending
        self._voter = Voter(stage, record, recovery.doubt, self._acceptable, self.touch)
        self.agreement = self._voter.agreement
        self._pacemaker = Pacemaker(stage, self.agreement, self._nudge, ask)
        self._leader = Leader(stage, parent, self.agreement, cell)
        self._slices = cell.slices
        self._beats, self._alarm = Beats(stage, departures, lambda: cell.under_way), inf
        self._plan: tuple[Signed, Plan] | None = None
        self._round, self._round_began = stage.round, stage.ctx.now
        self._asked: set[str] = set()
        self._ahead: dict[tuple[PeerId, type], tuple[PeerId, Signed, _OF_A_ROUND]] = {}
        self._resigned_round = self._announced_round = -1
        self._proposed_at: dict[int, float] = {}
        """By round, when a step was proposed in it."""
        self._seconded = False
        """Another peer has proposed a block with my state hash."""
        self.dirty = True
        self._put_off_reports()

    def _put_off_reports(self) -> None:
        """Call as a round begins."""
        stage, self._reports_due_at = self.stage, self._beats.reports_due_at(self._round_began)
        if (wait := self._reports_due_at - stage.ctx.now) > 0:
            stage.voting.after(wait + TIMER_SLACK_SECONDS, self.touch)
        self._hold_reports()

    def _hold_reports(self) -> None:
        stage, candidate = self.stage, self.agreement.candidate
        beat = not candidate.block.state_hash if candidate else stage.ctx.now < self._reports_due_at
        stage.outbox.hold_reports(holding=beat)

    def end(self) -> None:
        """Call once a block has been committed."""
        self._pacemaker.end()

    def touch(self) -> None:
        self.dirty = True

    def on_statement(self, sender: PeerId, signed: Signed, statement: AnyStatement) -> None:
        stage = self.stage
        place = stage.grid.place.get(signed.signer)
        if place is None:
            return
        require(bounds.is_lean(stage.view, statement), "a padded statement")
        match statement:
            case Plan() | Call() | Proposal() | Vote() if statement.round > stage.round:
                self._keep_for_its_round(sender, signed, statement)
            case Plan():
                self._on_plan(signed, statement)
            case Proposal():
                self.agreement.on_proposal(signed, statement)
                self.dirty = True
            case NewRound():
                self._on_announcement(signed, statement)
            case EntryBatch():
                self._leader.on_entry_batch(signed, statement)
                self.dirty = True
            case _ if signed.signer not in stage.grid.voters:
                return
            case _ if isinstance(statement, _ON_CHECKS):
                self._cell.on_check(signed, statement)
            case Vote():
                if statement.phase is Phase.TIMEOUT and (statement.round, signed.signer) == (
                    stage.round,
                    stage.leader,
                ):
                    self._on_resignation(signed)
                self._voter.on_vote(signed, statement)

    def _on_announcement(self, signed: Signed, announcement: NewRound) -> None:
        stage, round, opening = self.stage, announcement.round, announcement.opening
        if round > self._announced_round and signed.signer == stage.view.leader(round):
            stage.view.check_signed(signed)
            if round > stage.round and opening:
                self.agreement.on_certified(opening)
            if round == stage.round:
                self._announced_round, self.dirty = round, True
                stage.router.spread(signed.signer, signed)

    def _on_resignation(self, signed: Signed) -> None:
        """A leader may end its own round, which spares everybody the rest of the timeout."""
        stage = self.stage
        if self._resigned_round < stage.round:
            stage.view.check_signed(signed)
            self._resigned_round = stage.round
            stage.router.spread(signed.signer, signed)
            self.dirty = True

    def _keep_for_its_round(self, sender: PeerId, signed: Signed, statement: _OF_A_ROUND) -> None:
        """It has overtaken the certificate that opens its round, or I have missed that."""
        stage = self.stage
        self._ask_once("round", sender)
        if isinstance(statement, Vote) or (
            statement.round <= stage.round + ROUNDS_AHEAD
            and signed.signer == stage.view.leader(statement.round)
        ):
            stage.view.check_signed(signed)
            self._ahead[signed.signer, type(statement)] = sender, signed, statement

    def on_message(self, sender: PeerId, message: Certified | Locked) -> None:
        match message:
            case Certified():
                self.agreement.on_certified(message)
                if self.agreement.lacks_block:
                    self._ask_once(f"block {message.phase}", sender)
            case Locked():
                self.agreement.on_block(message.block)
                self.dirty = True

    def on_slice(self, sender: PeerId) -> None:
        """Call when one has been offered or has come."""
        if self.agreement.candidate:
            self._previewer.consider(self.agreement.candidate)
        if self._cell.plan is None and 2 * len(self._slices.offers) >= self.stage.grid.columns > 4:
            self._ask_once("plan", sender)

    def _ask_once(self, about: str, peer: PeerId) -> None:
        if about not in self._asked and peer in self.stage.ctx.links:
            self._asked.add(about)
            self._ask([peer])

    def _on_plan(self, signed: Signed, plan: Plan) -> None:
        stage = self.stage
        current = plan.round <= stage.round and signed.signer == stage.view.leader(plan.round)
        if not current or len(plan.columns) != stage.grid.columns or (self._plan and self._plan[0] == signed):
            return
        if stage.view.few_train and len(set(plan.columns)) > 1:
            return  # No step could come of it, and the next leader might inherit it.
        stage.signatures.verify(signed, plan)
        if self._plan is None or plan.round > self._plan[1].round:
            self._plan = signed, plan
            stage.mark("plan")
            stage.router.spread(signed.signer, signed)
            if stage.training:
                self._cell.on_plan(plan)
            self.dirty = True

    def _is_proven(self, candidate: Candidate[Block, View]) -> bool:
        return candidate.proposal.justification is not None or self._cell.proofs.uphold(candidate.block)

    def _acceptable(self, candidate: Candidate[Block, View]) -> bool:
        stage, block, aggregate_store = self.stage, candidate.block, self._aggregate_store
        if block.state_hash and not stage.model_matches(block):
            return False
        repeated = candidate.proposal.justification is not None
        if not (repeated or stage.ctx.stopwatch.allows(block.seconds, stage.ctx.now)):
            return False
        if not self._is_proven(candidate):
            return False
        self._cell.proofs.show_an_author(block)
        if not block.state_hash:
            return repeated or self._beats.accepts(block, candidate.after)
        vetoes = cases.justifies_veto(block.entries)
        if block.interlude:
            return repeated or (stage.training and (vetoes or bool(block.pledges)))
        if block.work is None:
            return repeated or (block.redraw and self._may_have_failed) or vetoes or not stage.training
        return aggregate_store.saved(block.step, block.work) and (repeated or self._cell.confirms(block.work))

    @property
    def _absent(self) -> set[PeerId]:
        """Behind NAT, only the ledger tells me who has gone. A long step is worth some minutes' doubt."""
        stage, ctx, view = self.stage, self.stage.ctx, self.stage.view
        away = view.grid.voters & view.state.membership.away
        # If the others are no quorum, some of those who are away must be back before anything commits.
        if stage.is_long or len(view.grid.voters) - len(away) < view.quorum:
            away = view.silent
        return ctx.down | self._sitting_out(stage.round) | (away - ctx.links - {ctx.me})

    @property
    def _may_have_failed(self) -> bool:
        """Among the many leaders of a long step, three in a row are often hostile. That must undo no work."""
        stage = self.stage
        if not stage.is_long or stage.waits.failures or stage.lacks_a_column(self._absent):
            return True
        wasteful = (
            stage.view.hostile and ledger.redraw_renews_draw(stage.view) and self._cell.has_contributors
        )
        return self._cell.ripe and not wasteful

    @property
    def _is_contested(self) -> bool:
        """A proposal has held up the beats, so the next is one that no voter can refuse."""
        return bool(self.agreement.blocks) and self._beats.are_held_up

    def _keep_the_beat(self) -> None:
        """Propose a beat that is due, or vote against a leader that has not."""
        stage, beats, candidate, now = self.stage, self._beats, self.agreement.candidate, self.stage.ctx.now
        due, overdue = beats.due_at(self._round_began), beats.overdue_at(self._round_began)
        leading = stage.leader == stage.ctx.me
        if now >= due:
            if self._cell.referee.stop_lingering():
                stage.ctx.attempt(self._leader.review)
            under_way = self._cell.under_way or bool(self.agreement.blocks)
            self._leader.beat(may_regroup=beats.may_regroup(under_way=under_way))
        if now >= overdue and candidate and (work := candidate.block.work) and not beats.overtake_steps:
            if self.agreement.lock:
                return
            if leading or (self._cell.confirms(work) and self._is_proven(candidate)):
                overdue = self._proposed_at.get(stage.round, now) + PROPOSAL_SECONDS
        if now >= overdue:
            self._pacemaker.leave()
        elif (alarm := due if leading and now < due else overdue) < self._alarm or self._alarm <= now:
            self._alarm = alarm
            if alarm < inf:
                stage.voting.after(alarm - now + TIMER_SLACK_SECONDS, self.touch)

    def _awaited(self) -> str | None:
        stage, agreement = self.stage, self.agreement
        if stage.behind and agreement.candidate and agreement.candidate.block.work:
            return None
        if agreement.lock and agreement.lock.round == stage.round:
            return COMMIT
        if agreement.candidate and agreement.candidate.block.work:
            return PREPARE if agreement.prevoted else SLICES
        if agreement.candidate:
            # Voters check every signature of the pledges, just when they are busiest with the exchange.
            return "pledges" if agreement.candidate.block.pledges else EMPTY_PREPARE
        planned = self._plan and self._plan[1].round == stage.round
        # Until I have timed a commit, I may have started after the leader had spoken.
        unheard = not planned and self._announced_round < stage.round and stage.leader != stage.ctx.me
        if unheard and stage.ctx.round_trip_seconds and not stage.settled:
            return ANNOUNCEMENT
        if planned or self._cell.standing_plan:
            checker = self._cell.checker
            return STAND_INS if checker.called else None if checker.busy else CHECKS
        if stage.behind:
            return None
        if not stage.training:
            return None if stage.settled and not (stage.round or self._pending()) else "idle proposal"
        return "plan" if self._cell.reported else None

    def _round_is_hopeless(self, *, may_vote: bool) -> bool:
        """Only a certain failure counts, since liars may be most of my links."""
        stage, ctx = self.stage, self.stage.ctx
        if stage.leader in ctx.down or stage.round in (self._resigned_round, self.agreement.divided_round):
            return True
        if self._departures.has_gone(stage.leader) or self._recovery.sits_out_with_many(stage.round):
            return True
        sitting_out = self._sitting_out(stage.round) | (set() if may_vote else {ctx.me})
        absent = ctx.down | sitting_out
        if sitting_out and len(stage.grid.voters - absent) < stage.view.quorum:
            return True
        # A redraw needs no column.
        return stage.round < ledger.REDRAW_ROUND and stage.lacks_a_column(self._absent)

    @property
    def _doomed(self) -> bool:
        """Only a new layout can help in my round: too much of a column is gone or may not vote."""
        stage = self.stage
        leading = stage.round >= ledger.REDRAW_ROUND and stage.leader == stage.ctx.me
        return leading and stage.lacks_a_column(self._absent)

    def _nudge(self) -> None:
        ctx = self.stage.ctx
        self._ask(ctx.some_links(2))
        # The others have no other reason to expect a block, and it takes a quorum to replace a silent leader.
        for entry in self._pending() if self.stage.settled else ():
            ctx.send(sorted(ctx.links & self.stage.grid.voters), Submit(entry))
        if (candidate := self.agreement.candidate) and not self._is_proven(candidate):
            mates = sorted(ctx.links.intersection(self.stage.grid.column_voters[self.stage.column]))
            self._ask(ctx.random.sample(mates, min(2, len(mates))))
        self._leader.nudge()

    def _enter_round(self) -> None:
        stage = self.stage
        absent = self._pacemaker.waiting == ANNOUNCEMENT
        stage.setbacks += stage.round - self._round - absent
        self._round, self._round_began = stage.round, stage.ctx.now
        if stage.leader == stage.ctx.me:
            stage.ctx.send(
                [stage.ctx.me], stage.ctx.sign(NewRound(stage.view.height, stage.round, self.agreement.entry))
            )
        self._asked.clear()
        stage.ctx.note("round", height=stage.view.height, round=stage.round)
        self._put_off_reports()
        self._cell.enter_round()
        for key in [key for key, kept in self._ahead.items() if kept[2].round <= stage.round]:
            with suppress(Invalid):
                self.on_statement(*self._ahead.pop(key))

    def _doubts_model(self, candidate: Candidate[Block, View]) -> bool:
        """A swarm that needs my vote can publish no hash to correct me, so failing rounds must."""
        stage, matches = self.stage, self.stage.model_matches(candidate.block)
        if stage.behind or candidate.block.state_hash is None:
            return False
        self._seconded |= matches and candidate.signed.signer != stage.ctx.me
        return not matches and not self._seconded and stage.round >= ledger.REDRAW_ROUND

    def review(self) -> Commit | ModelInDoubt | None:
        """Let every part act on what has changed. Returns the outcome, if this attempt has one."""
        self.dirty = False
        stage = self.stage
        if stage.round != self._round:
            self._enter_round()
        self._hold_reports()
        self._cell.review()
        candidate = self.agreement.candidate
        if candidate and (work := candidate.block.work) and not self._aggregate_store.saved(stage.step, work):
            self._cell.on_proposal(work)
            hint = None if candidate.proposal.justification else self._slices.hint
            self._aggregate_store.secure(stage.step, work, self.touch, hint)
            if self._cell.confirms(work):
                self._aggregate_store.abandon_rivals(stage.step, work)
        if candidate:
            self._previewer.consider(candidate)
        may_vote = self._recovery.may_vote(stage.round)
        self._pacemaker.expect(self._awaited(), self._cell.worked)
        if candidate and candidate.block.work:
            self._proposed_at.setdefault(stage.round, stage.ctx.now)
        self._leader.giving_way = self._is_contested or (
            self._beats.are_hurried and rest_seconds(stage.view) > 0
        )
        # A column whose majority claims a slice and then withholds its votes defeats every leader alike.
        if self._doomed or len(self._proposed_at.keys() - {stage.round}) >= ledger.REDRAW_ROUND:
            self._leader.give_up()
        self._leader.offer(self._departures.notices)
        stage.ctx.attempt(self._leader.review)
        if commit := self.agreement.commit:
            return commit
        if may_vote and stage.ctx.me in stage.grid.voters:
            self.agreement.vote()
        self._pacemaker.expect(self._awaited(), self._cell.worked)
        self._keep_the_beat()
        if self._round_is_hopeless(may_vote=may_vote):
            self._pacemaker.leave()
        return ModelInDoubt() if candidate and self._doubts_model(candidate) else None

    def status(self) -> Status:
        stage, agreement, recovery = self.stage, self.agreement, self._recovery
        return Status(
            "tell",
            stage.view.height,
            stage.round,
            plan_round=self._plan[1].round if self._plan else -1,
            has_proposal=agreement.candidate is not None and self._is_proven(agreement.candidate),
            proofs=agreement.proofs,
            lacks_block=agreement.lacks_block,
            blank=recovery.blank,
            saved_round=-1 if recovery.forgetful else agreement.saved_round,
            muted_through=recovery.muted_through,
            step_seconds=stage.ctx.step_seconds,
        )

    def repair(self, peer: PeerId, theirs: Status, allow: Callable[[PeerId, bytes], bool]) -> None:
        """Send a peer at my height whatever I have and it lacks. `allow` charges an item to its quota."""
        stage, agreement, plan = self.stage, self.agreement, self._plan

        def send(message: Signed | Locked, name: bytes) -> None:
            """A stranger, or a peer that asks again and again, must not get ahead of the step."""
            urgent = peer >= 0 and allow(peer, name)
            stage.ctx.send([peer], message, urgency="control" if urgent else "background")

        for proof in agreement.proofs:
            if proof not in theirs.proofs:
                stage.ctx.send([peer], proof)
        if plan and plan[1].round > theirs.plan_round:
            send(plan[0], plan[0].signature)
        for signed in {lot: signed for (lot, _), signed in self._cell.coin.tosses.items()}.values():
            send(signed, signed.signature)
        if agreement.candidate and (theirs.round < stage.round or not theirs.has_proposal):
            for signed in (*self._cell.proofs.for_voter(peer), agreement.candidate.signed):
                send(signed, signed.signature)
        if theirs.lacks_block and agreement.lock and (block := agreement.blocks.get(agreement.lock.subject)):
            send(Locked(stage.view.height, block), agreement.lock.subject)
