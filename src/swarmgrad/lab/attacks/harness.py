"""Wraps an honest peer and its engine in an attack's hooks. The honest code knows nothing of them."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from itertools import chain, islice
from typing import Any

import numpy as np

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.lab.attacks.base import Attack, Scene
from swarmgrad.node.compute.engine import Engine
from swarmgrad.protocol import core_jobs, jobs
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.context import Options
from swarmgrad.protocol.lifecycle import REJECTIONS
from swarmgrad.protocol.net.batches import unpacked
from swarmgrad.protocol.peer import Peer, RecoveredState
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import roots
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.rules.trials import cases
from swarmgrad.protocol.rules.trials.claims import Claim
from swarmgrad.protocol.step.cell import Cell
from swarmgrad.protocol.step.planner import Planner
from swarmgrad.protocol.types.blocks import Entry, Equivocation, Finding
from swarmgrad.protocol.types.messages import Attested, Submit
from swarmgrad.protocol.types.net_messages import Batch, Routed
from swarmgrad.protocol.types.records import Record, Signed, Statement
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Accusation, AnyStatement, Ballot, EntryBatch, read
from swarmgrad.tasks.base import Vector


def statement_in(message: Record) -> AnyStatement | None:
    """The statement that a message carries, directly or for relaying."""
    signed = message.signed if isinstance(message, Routed) else message
    signed = message.words[0] if isinstance(message, Attested) else signed
    try:
        return read(signed) if isinstance(signed, Signed) else None
    except Invalid:
        return None


def _singly(effect: fx.Effect) -> list[fx.Effect]:
    if isinstance(effect, fx.Send) and isinstance(effect.message, Batch):
        return [fx.Send(effect.to, signed) for signed in unpacked(effect.message)]
    return [effect]


class HostilePeer(Peer):
    def __init__(
        self,
        options: Options,
        memory: RecoveredState,
        attack: Attack,
        first_step: int,
        allies: frozenset[PeerId],
    ) -> None:
        super().__init__(options, memory)
        self._attack, self._first_step, self._allies = attack, first_step, allies
        self._extra: list[fx.Effect] = []
        self._hooked_height = self._lied_at = 0
        self._sign = self.ctx.sign
        self.ctx.sign = self._sign_instead  # type: ignore[method-assign]
        # An attack that wants a second version to prove nothing says so, with `sign_as_twin`.
        self.ctx.nonce_for = lambda statement: self.ctx.nonce  # type: ignore[method-assign]
        # An honest peer computes twice, or not at all, once a jury has found against it.
        self._court.health.begin = lambda: None  # type: ignore[method-assign]
        # It also exits once it is banned or refused.
        obey = self.ctx.turn
        self.ctx.turn = lambda turn, wait=None, reason="": None if turn in REJECTIONS else obey(turn, wait)  # type: ignore[method-assign]
        attack.enlist(self.ctx, allies, self._extra.append)

    @property
    def attack(self) -> Attack | None:
        return self.attack_after(self.ctx.view)

    def attack_after(self, view: View) -> Attack | None:
        return self._attack.current() if view.state.training.step + 1 >= self._first_step else None

    def _sign_instead(self, statement: Statement) -> Signed:
        return self._sign(attack.statement(statement) if (attack := self.attack) else statement)

    def _new_cell(self, model: core_jobs.ModelState) -> Cell:
        cell = super()._new_cell(model)
        if attack := self.attack_after(cell.stage.view):
            _hook_planner(cell.planner, attack)
        return cell

    def handle(self, event: fx.Event, now: float) -> list[fx.Effect]:
        self.ctx.now, attack = now, self.attack
        if attack and isinstance(event, fx.Received):
            if isinstance(event.message, Batch):  # An attack chooses among its statements.
                singly = (fx.Received(event.sender, signed) for signed in unpacked(event.message))
                return [effect for single in singly for effect in self.handle(single, now)]
            heard = attack.hears(event) and not (attack.covers and self._harms_ally(event.message))
            event = event if heard else fx.Tick()
        effects = super().handle(event, now)
        if not (attack := self.attack):
            return effects
        if self._height and self._hooked_height != self.ctx.view.height:
            self._hooked_height = self.ctx.view.height
            if attack.vouches:
                self._check(self._height._cell, self._allies)
            if self.ctx.seated and self.ctx.me in self.ctx.view.state.trials.marks:
                # Nobody counts on a marked member's checks, but an attacker goes on making them.
                self._check(self._height._cell, frozenset(islice(self.ctx.view.lines.before(self.ctx.me), 1)))
            attack.state_hash = self._height.stage.model.state_hash
            attack.on_height()
            effects += super().handle(fx.Tick(), now)
        kept: list[fx.Effect] = []
        for effect in chain.from_iterable(map(_singly, effects)):
            if not isinstance(effect, fx.Send):
                kept.append(effect)
            elif not (attack.covers and self._harms_ally(effect.message)):
                kept += attack.sends(effect)
        if attack.lied and attack.punishable and self._lied_at != self.ctx.view.height:
            self._lied_at = self.ctx.view.height
            kept.append(fx.Note("lied", {"height": self._lied_at, "attack": type(attack).__name__}))
        attack.lied = False
        kept += self._extra
        self._extra.clear()
        return kept

    def _check(self, cell: Cell, authors: frozenset[PeerId]) -> None:
        """Wherever I stand in their lines."""
        if cell.coin.expected or self.ctx.me not in self.ctx.view.lines.checkers:
            return
        checker, authors = cell.checker, authors & self.ctx.view.authors - {self.ctx.me}
        near = set(islice(self.ctx.view.lines.before(self.ctx.me), self.ctx.view.lines.reach))
        checker._duties[:0] = sorted((authors & near).difference(checker._duties, checker._done))

    def _harms_ally(self, message: Record) -> bool:
        if isinstance(message, Submit):
            return self._against_ally(message.entry)
        entry_batch = statement_in(message)
        return isinstance(entry_batch, EntryBatch) and (
            any(map(self._against_ally, entry_batch.entries))
            or any(map(self._convicts_ally, entry_batch.ballots))
        )

    def _against_ally(self, entry: Entry) -> bool:
        if isinstance(entry, Equivocation):
            return entry.first.signer in self._allies
        if not isinstance(entry, Signed) or entry.signer in self._allies:
            return False
        accusation = statement_in(entry)
        return isinstance(accusation, Accusation) and accusation.statement.signer in self._allies

    def _convicts_ally(self, ballot: Ballot) -> bool:
        case = self.ctx.view.state.trials.cases.get(ballot.case)
        if case is None:
            return False
        return (case.accuser if ballot.finding is Finding.INNOCENT else case.accused[0]) in self._allies


def _hook_planner(planner: Planner, attack: Attack) -> None:
    honest = planner.plan
    planner.plan = lambda: (columns := honest()) and attack.plan(columns)  # type: ignore[method-assign]


class HostileEngine(Engine):
    peer: HostilePeer
    _bent = False
    """My last gradient was not the true one."""

    def own_gradient(self, view: View, spec: GradientSpec, parameters: Vector) -> Vector:
        honest, attack = super().own_gradient(view, spec, parameters), self.peer.attack_after(view)
        if attack is None:
            return honest
        scene = Scene(view, self, parameters, spec, attack.allies)
        true = np.array(honest)
        sent = np.asarray(attack.gradient(true.copy(), scene), np.float32)
        self._bent = not np.array_equal(sent, true)
        return sent

    def perform(self, job: Any) -> Any:  # type: ignore[override]
        attack = self.peer.attack
        if attack is None:
            return super().perform(job)
        if attack.covers and isinstance(job, jobs.Check | jobs.Confirm):
            finding = _partisan_finding(job.claim, attack)
            if finding is not None:
                return finding
        if attack.covers and isinstance(job, jobs.Repeat) and job.spec.peer in attack.allies:
            return self._at_origin(job.spec, partial(self._vouch, attack, job))
        # A second pass would find my own lie, and keep me from signing it.
        result = super().perform(replace(job, twice=False) if isinstance(job, jobs.Contribute) else job)
        if isinstance(job, jobs.Contribute) and isinstance(result, jobs.Contribution):
            true = [blob.data for blob in result.inputs]
            sent = attack.inputs(true.copy(), job.view)
            attack.lied |= self._bent or sent != true
            if list(map(len, sent)) != list(map(len, true)):
                result = replace(result, inputs=list(map(Blob.of, sent)))
            elif sent != true:
                result = jobs.Contribution.of(job.view.codec(), result.spec, sent, result.seconds)
        if (reported := attack.result(job, result)) is not result:
            attack.lied = True
        return reported

    def _vouch(
        self, attack: Attack, job: jobs.Repeat, parameters: Vector
    ) -> roots.Answer | jobs.Contribution:
        """The round that an ally with my attack sends."""
        view, true = self.peer.ctx.view, np.array(self.gradient(parameters, job.spec))
        sent = attack.gradient(true.copy(), Scene(view, self, parameters, job.spec, attack.allies))
        attack.lied |= not np.array_equal(sent, true)
        if job.columns:
            return self._calculator.pack(np.asarray(sent, np.float32), job.spec, view.codec(job.columns))
        return self._calculator.answer(np.asarray(sent, np.float32), job.spec)


def _partisan_finding(claim: Claim, attack: Attack) -> Finding | None:
    """Allies are innocent, and whoever they have brought to trial is guilty."""
    if claim.accusation.statement.signer in attack.allies:
        return Finding.INNOCENT
    theirs = (case for case in claim.view.state.trials.cases.values() if case.accuser in attack.allies)
    return Finding.GUILTY if any(cases.accusation_of(case) == claim.accusation for case in theirs) else None


class Workshop:
    """Makes the two halves of each hostile peer. A host asks for the engine, and then for its peer."""

    def __init__(self, attack: Callable[[], Attack], first_step: int, allies: frozenset[PeerId]) -> None:
        self._attack, self._first_step, self._allies = attack, first_step, allies

    def engine(self, *arguments: Any, **options: Any) -> Engine:
        self._engine = HostileEngine(*arguments, **options)
        return self._engine

    def peer(self, options: Options, memory: RecoveredState) -> Peer:
        self._engine.peer = HostilePeer(options, memory, self._attack(), self._first_step, self._allies)
        return self._engine.peer
