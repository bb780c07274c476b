"""Agreement on one block. It hands each message to its part, and moves the parts along together."""

from collections.abc import Callable, Sequence
from functools import cache, cached_property
from typing import NamedTuple

from msgspec.structs import replace

from swarmgrad.protocol import petitions
from swarmgrad.protocol.consensus import pacemaker
from swarmgrad.protocol.consensus.carryover import Carryover
from swarmgrad.protocol.consensus.leader import Leader
from swarmgrad.protocol.consensus.pacemaker import HASTY_ROUNDS, Pacemaker
from swarmgrad.protocol.consensus.voter import Voter
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import WalRecord
from swarmgrad.protocol.net.budget import Keep
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.net.routing import Router
from swarmgrad.protocol.petitions import Petition
from swarmgrad.protocol.rules import closing, course
from swarmgrad.protocol.sync.recovery import Recovery
from swarmgrad.protocol.types.commits import Certificate, Certified, Commit, Proposal, Vote
from swarmgrad.protocol.types.entries import Entry, Tally, TimeUp
from swarmgrad.protocol.types.messages import MAX_SUBMITTED, GivePetition, Submission, WantPetition
from swarmgrad.protocol.types.records import Signed
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.sync_messages import Locked, Status

OfHeight = Proposal | Vote | Submission | WantPetition | GivePetition
REQUESTS_PER_BEAT = 16
"""The statements, other than votes and proposals, that I take from one member between two heartbeats."""
SUMS_PER_REQUEST = 8
READ_BYTES = 8 << 20
"""For knowing the latest requests again, since each comes through several relays."""


class Wants(NamedTuple):
    """What this peer would have the next block hold."""

    entries: Sequence[Entry] = ()
    petitions: Sequence[Petition] = ()
    presence: bool = False


def _cost(request: Submission | WantPetition | GivePetition) -> int:
    """A collector speaks for some hundred voters, so its sums are cheap."""
    is_sum = isinstance(request, Submission) and request.summed and not (request.entries or request.lock)
    return 1 if is_sum else SUMS_PER_REQUEST


class Height:
    def __init__(
        self,
        ctx: Core,
        router: Router,
        carryover: Carryover,
        recovery: Recovery,
        record: WalRecord | None,
        parent: Certificate | None,
        ask: Callable[[list[PeerId]], None],
        rest_seconds: Callable[[], float],
    ) -> None:
        """`record` is the last that I have saved, and `ask` asks neighbours for what I have missed.

        `rest_seconds` is as in `Leader`.
        """
        self._ctx, self._view, self._router, self._carryover = ctx, ctx.view, router, carryover
        self._recovery, self._parent, self._ask, self._rest_seconds = recovery, parent, ask, rest_seconds
        self._stopwatch = stopwatch = carryover.stopwatch
        carryover.arrivals.see(ctx.view)
        self._scope = ctx.forever.child()
        self._voter = Voter(ctx, router, self._scope, stopwatch, record, recovery.doubt, self.touch)
        self.agreement = self._voter.agreement
        self.quota = Quota(REQUESTS_PER_BEAT * SUMS_PER_REQUEST)
        self._bls_sign = cache(ctx.options.identity.bls_sign)
        self._wants = Wants()
        self._submitted: dict[tuple[int, PeerId], Submission] = {}
        """By height and leader."""
        self._proposed_at: float | None = None
        self._has_waited_in_vain = False
        self._round_scope = self._scope.child()
        self._begin_round(0)
        self._scope.at(stopwatch.due_at, self.touch)
        self.dirty = True

    @property
    def leader(self) -> PeerId:
        return self._view.leader(self.agreement.round)

    @property
    def progress(self) -> int:
        return self._voter.progress

    @property
    def marks(self) -> dict[str, float]:
        return self._voter.marks

    @property
    def _heir(self) -> PeerId:
        """Who is likely to lead the next height."""
        return self._view.leader(self.agreement.round + 1)

    @property
    def is_in_the_way(self) -> bool:
        """Whether my round's block leaves the try where it was, as a tick does, and is of no closing."""
        old, candidate = self._view.state.training.current, self.agreement.candidate
        new = candidate.after.state.training.current if candidate else None
        return bool(old and new and (old.number, old.phase) == (new.number, new.phase) and not new.closing)

    @property
    def silent(self) -> frozenset[PeerId]:
        """The voters that have sent me no vote. In a stall each voter has its turn to be sent them all.

        A grid's collectors may be cut off, though, so there only a poll shows who is missing.
        """
        heard = self._voter.heard
        is_telling = len(heard) > 1 and self._router.routes.star
        return self._view.voters - heard - {self._ctx.me} if is_telling else frozenset()

    @cached_property
    def _leading(self) -> Leader:
        """It copies the state, so only a peer that leads or is sent entries has one."""
        return Leader(
            self._ctx,
            self._router,
            self._scope,
            self._carryover,
            self.agreement,
            self._parent,
            self._rest_seconds,
            self.touch,
        )

    def touch(self) -> None:
        self.dirty = True

    def want(self, wants: Wants) -> None:
        self._wants, self.dirty = wants, True

    def review(self) -> Commit | None:
        """Do whatever has become possible. Returns the decided block, once I have it."""
        ctx, agreement, self.dirty = self._ctx, self.agreement, False
        if commit := agreement.commit:
            return commit
        if self._round < agreement.round:
            self._has_waited_in_vain |= self._pacemaker.has_run_out
            self._begin_round(self._pacemaker.turn)
        self._submit()
        if self.leader == ctx.me:
            self._leading.review()
        if agreement.candidate and self._proposed_at is None:
            self._proposed_at = ctx.now
            self._carryover.missed_turns.pop(self.leader, None)
        if ctx.me in self._view.voters and self._recovery.may_vote(agreement.round):
            agreement.vote()
        self._pacemaker.review(
            is_due=self._is_due,
            is_urgent=self._is_urgent,
            is_hopeless=agreement.is_spoiled or self._is_hopeless,
        )
        return None

    def end(self) -> None:
        self._scope.close()
        if self._proposed_at is not None and self.agreement.commit:
            seconds = self._ctx.now - self._proposed_at
            pacemaker.learn(self._ctx.pace, seconds, failed=self._has_waited_in_vain)
            if self._heir == self._ctx.me and self._is_closing and closing.is_under_way(self._ctx.view.state):
                self._carryover.sent_ahead = self._view.height + 1, self._leading.pool.candidates()

    def _begin_round(self, turn: int) -> None:
        self._round_scope.close()
        self._round, self._round_scope = self.agreement.round, self._scope.child()
        self._submitted, self._proposed_at = {}, None
        self._read = Keep[bytes, None](READ_BYTES, REQUESTS_PER_BEAT * SUMS_PER_REQUEST)
        missed_turns = self._carryover.missed_turns
        self._pacemaker = Pacemaker(
            self._ctx, self._router, self._round_scope, self.agreement, missed_turns, self._on_overdue, turn
        )

    @property
    def _is_closing(self) -> bool:
        is_overdue = any(isinstance(petition, TimeUp) for petition in self._wants.petitions)
        return is_overdue or closing.is_under_way(self._view.state)

    @property
    def _is_urgent(self) -> bool:
        """A round ends only by a quorum's votes. If they all had petitions, so had the leader."""
        return bool(self._wants.petitions) or closing.is_under_way(self._view.state)

    @property
    def _is_due(self) -> bool:
        state, agreement = self._view.state, self.agreement
        is_tick_due = self._ctx.now >= self._stopwatch.due_at and not course.is_complete(state)
        is_under_way = agreement.candidate or agreement.lock or agreement.decided
        return bool(is_tick_due or is_under_way)

    @property
    def _is_hopeless(self) -> bool:
        """Too many voters sit out this round after a restart. Liars' word can cost only the first few."""
        view, recovery, round = self._view, self._recovery, self.agreement.round
        sits_out = round <= recovery.muted_through and not recovery.barred
        if not (sits_out or round < HASTY_ROUNDS):
            return False
        absent = recovery.sitting_out(round) | ({self._ctx.me} if round <= recovery.muted_through else set())
        is_short = bool(absent) and len(view.voters - absent - self._ctx.down) < view.quorum
        return is_short or recovery.sits_out_with_many(round)

    def _on_overdue(self, collector: PeerId) -> None:
        """Whoever adds up the votes to leave this round can then propose at once."""
        self.repeat()
        self._send(collector, self._submission, widely=True)
        self._ask(self._ctx.some_links(1))

    def repeat(self) -> None:
        """The leader may have missed what I have sent."""
        self._submitted, self.dirty = {}, True
        self._voter.repeat_vote()

    def _submit(self) -> None:
        """The next leader gets what the present block leaves undone, so that it need not wait for that."""
        view, agreement = self._view, self.agreement
        if self._is_closing and self._heir != self.leader:
            self._send(self._heir, Submission(view.height, None, self._entries, ()))
        if not (candidate := agreement.candidate):
            is_late = agreement.round > 0 or self._pacemaker.has_run_out
            self._send(self.leader, self._submission, widely=is_late)
        elif self.is_in_the_way and (leader := candidate.after.leader(0)) != self._ctx.me:
            tallies = (entry for entry in self._entries if isinstance(entry, Tally))
            left_out = tuple(tally for tally in tallies if tally not in candidate.block.entries)
            self._send(
                leader, Submission(candidate.after.height, None, left_out, self._shares(presence=False))
            )

    @property
    def _entries(self) -> tuple[Entry, ...]:
        return tuple(self._wants.entries[:MAX_SUBMITTED])

    def _shares(self, *, presence: bool) -> tuple[tuple[bytes, bytes], ...]:
        view = self._view
        messages = [petitions.message_of(view.domain, petition) for petition in self._wants.petitions]
        messages += [view.domain.heard(view.state.clock)] if presence else []
        return tuple((message, self._bls_sign(message)) for message in messages)

    @property
    def _submission(self) -> Submission:
        shares = self._shares(presence=self._wants.presence)
        return Submission(self._view.height, self.agreement.lock, self._entries, shares)

    def _send(self, leader: PeerId, submission: Submission, *, widely: bool = False) -> None:
        is_empty = not (submission.lock or submission.entries or submission.shares)
        if not is_empty and submission != self._submitted.get(key := (submission.height, leader)):
            self._submitted[key] = submission
            if leader == self._ctx.me:
                self._leading.on_submission(leader, submission)
                for petition in self._wants.petitions:
                    self._leading.pool.add_petition(petition)
            else:
                self._router.to_leader(leader, self._ctx.sign(submission), widely=widely)

    def on_statement(self, sender: PeerId, signed: Signed, statement: OfHeight) -> None:
        if signed.signer not in self._view.seated:
            return
        if isinstance(statement, Proposal | Vote) and statement.round > self.agreement.round:
            if self.quota.spend(sender, SUMS_PER_REQUEST):
                self._ask([sender])
        elif isinstance(statement, Proposal):
            self.dirty = True
            self.agreement.on_proposal(signed, statement)
        elif isinstance(statement, Vote):
            self._voter.on_vote(sender, signed, statement)
        elif self._is_news(signed, statement) and self.quota.spend((sender, signed.signer), _cost(statement)):
            if sender != signed.signer:
                self._view.check_signed(signed)
            self._read.put(signed.signer, signed.digest, None)
            self._on_request(signed.signer, statement)

    def _is_news(self, signed: Signed, request: Submission | WantPetition | GivePetition) -> bool:
        """It checks no signature, so that the votes for my proposal do not wait behind what came too late."""
        if not isinstance(request, Submission):
            return True
        if request.lock and not (self.agreement.lock and request.lock.round <= self.agreement.lock.round):
            return True
        if (self.agreement.candidate and self.leader == self._ctx.me) or signed.digest in self._read:
            return False
        return bool(request.shares) or not all(entry in self._leading.pool for entry in request.entries)

    def on_proof(self, sender: PeerId, proof: Certified | Locked) -> None:
        if isinstance(proof, Locked):
            self.agreement.on_block(proof.block)
            self.dirty = True
            return
        self.agreement.on_certified(proof)
        if self.agreement.lacks_block and self.quota.spend(sender, SUMS_PER_REQUEST):
            self._ask([sender])

    def _on_request(self, member: PeerId, request: Submission | WantPetition | GivePetition) -> None:
        view, self.dirty = self._view, True
        match request:
            case Submission():
                if lock := request.lock:
                    # Its maker may have shown it only to a few, so as a leader I show it to all.
                    is_mine_to_show = self._ctx.me in (self.leader, self._heir)
                    self.agreement.on_certified(
                        replace(lock, origin=self._ctx.me) if is_mine_to_show else lock
                    )
                self._leading.on_submission(member, request)
            case WantPetition():
                for petition in self._wants.petitions:
                    if petitions.message_of(view.domain, petition) == request.message:
                        self._router.to(member, self._ctx.sign(GivePetition(view.height, petition)))
            case GivePetition():
                if petitions.message_of(view.domain, request.petition) in self._leading.pool.lacking():
                    self._leading.pool.add_petition(request.petition)

    def status(self) -> Status:
        agreement, recovery = self.agreement, self._recovery
        return Status(
            "tell",
            self._view.height,
            agreement.round,
            has_proposal=agreement.candidate is not None,
            proofs=agreement.proofs,
            lacks_block=agreement.lacks_block,
            blank=recovery.blank,
            saved_round=-1 if recovery.forgetful else agreement.saved_round,
            muted_through=recovery.muted_through,
        )

    def repair(self, peer: PeerId, said: Status, allow: Callable[[PeerId, bytes], bool]) -> None:
        """Send a neighbour of this height what it has missed. `allow` limits the copies of each block."""
        ctx, agreement = self._ctx, self.agreement
        for proof in agreement.proofs:
            if proof not in said.proofs:
                ctx.send([peer], proof)
        candidate, lock = agreement.candidate, agreement.lock
        if candidate and (said.round < agreement.round or not said.has_proposal):
            if allow(peer, candidate.subject):
                ctx.send([peer], candidate.signed)
        elif said.lacks_block and lock and lock.subject in agreement.blocks and allow(peer, lock.subject):
            ctx.send([peer], Locked(self._view.height, agreement.blocks[lock.subject]))
