"""Wraps an honest peer and its engine in an attack's hooks. The honest code knows nothing of them."""

from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any

import numpy as np

from swarmgrad.crypto.hashing import Blob, derive
from swarmgrad.lab.attacks.base import Attack, Scene
from swarmgrad.node.compute.engine import Engine
from swarmgrad.node.shell import Parts
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.consensus.height import Height, Wants
from swarmgrad.protocol.consensus.pool import Pool
from swarmgrad.protocol.lifecycle import REJECTIONS
from swarmgrad.protocol.options import Options
from swarmgrad.protocol.peer import Peer
from swarmgrad.protocol.rules import evidence, standing
from swarmgrad.protocol.sync.memory import Memory
from swarmgrad.protocol.training.jobs import Computed, ComputeUpdate, TimeBatch
from swarmgrad.protocol.types.entries import Entry, Result, Tally
from swarmgrad.protocol.types.jobs import UpdateJob
from swarmgrad.protocol.types.records import Record
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.training_messages import Plea
from swarmgrad.tasks.base import Vector

REMEMBERED_LIES = 8


class HostilePeer(Peer):
    def __init__(
        self,
        options: Options,
        memory: Memory,
        attack: Attack,
        first_step: int,
        allies: frozenset[PeerId],
    ) -> None:
        super().__init__(options, memory)
        self._attack, self._first_step = attack, first_step
        self.engine: HostileEngine | None = None
        """It is None in a simulation without gradients."""
        self._own_sends: list[fx.Effect] = []
        self._false_roots: deque[bytes] = deque(maxlen=REMEMBERED_LIES)
        self._hooked: Height | None = None
        ctx, attendance = self.ctx, self._attendance
        self._relay, sign, turn, batch_ms = ctx.relay, ctx.sign, ctx.turn, attendance._batch_ms
        ctx.relay = self._relay_instead
        vars(ctx).update(
            sign=lambda statement: sign(self.attack.statement(statement)),
            # An honest peer exits once it is banned or refused.
            turn=lambda which, *rest, **named: None if which in REJECTIONS else turn(which, *rest, **named),
        )
        attendance._batch_ms = lambda: self.attack.stated_ms(batch_ms())
        if attack.insists:
            vars(ctx.membership)["waits_for_owner"] = lambda _: False
        # The hooks go by the try that is open.
        self.trainer.ahead.guesses_jobs = False
        self._honest = _Honest()
        for each in attack, self._honest:
            each.enlist(ctx, allies, self._emit)

    @property
    def attack(self) -> Attack:
        return self._attack.current() if self.ctx.view.step + 1 >= self._first_step else self._honest

    def handle(self, event: fx.Event, now: float) -> list[fx.Effect]:
        self.ctx.now = now
        if isinstance(event, fx.Done):
            event = replace(event, result=self._result(event.request.job, event.result))
        effects: list[fx.Effect] = []
        honest = super().handle(event, now)
        while honest or self._own_sends:
            for effect in honest:
                # A second pass would cost me my place in the crews, and could find my own lie.
                if isinstance(effect, fx.Perform) and isinstance(effect.job, ComputeUpdate):
                    effect.job = replace(effect.job, twice=False)
                effects += self.attack.sends(effect) if isinstance(effect, fx.Send) else [effect]
            effects += self._own_sends
            honest, self.ctx.effects, self._own_sends = self.ctx.effects, [], []
        return effects

    def _result(self, job: Any, result: Any) -> Any:
        attack, ctx = self.attack, self.ctx
        if isinstance(job, TimeBatch) and isinstance(result, float):
            result /= 1 + standing.computes_twice(ctx.view.state, ctx.me)
        if not (isinstance(job, ComputeUpdate) and isinstance(result, Computed)):
            return attack.result(job, result)
        true_root = None if self.engine and self.engine.bent == job.job else result.root
        if self.engine is None and attack.punishable and attack.bends(job.job):
            result = replace(result, root=derive("lie", result.root))
        result = attack.result(job, result)
        if isinstance(result, Computed) and result.root != true_root:
            self._false_roots.append(result.root)
            ctx.note("lied", step=job.job.step + 1, attack=type(attack).__name__)
        return result

    def _emit(self, send: fx.Send) -> None:
        links = self.ctx.links
        self._own_sends.append(replace(send, to=[peer for peer in send.to if peer in links]))
        self._relay(replace(send, to=[peer for peer in send.to if peer not in links and peer != self.ctx.me]))

    def _relay_instead(self, send: fx.Send) -> None:
        """The attack sees a message before it is sealed in a letter."""
        for each in self.attack.sends(send):
            self._relay(each)

    def _receive(self, sender: PeerId, message: Record, blob: Blob | None) -> None:
        is_heard = sender == self.ctx.me or self.attack.hears(fx.Received(sender, message, blob))
        if is_heard and not (isinstance(message, Plea) and self.attack is not self._honest):
            super()._receive(sender, message, blob)

    def _review(self, height: Height) -> None:
        if height is not self._hooked:
            self._hooked, want = height, height.want
            vars(height)["want"] = lambda wants: want(self._wants(wants))
            height._leading.pool = _HostilePool(self)
            self.attack.on_height()
        super()._review(height)

    def _wants(self, wants: Wants) -> Wants:
        wants = self.attack.wants(wants._replace(entries=self.covered(list(wants.entries))))
        return wants._replace(entries=[*self._defiance(), *wants.entries])

    def covered(self, entries: list[Entry]) -> list[Entry]:
        return [entry for entry in entries if not (self.attack.covers and self._incriminates(entry))]

    def _incriminates(self, entry: Entry) -> bool:
        """A lie is shown to the ledger only if its signers are enough to certify it."""
        if not isinstance(entry, Tally) or self.attack.allies.isdisjoint(entry.signed.signers):
            return False
        attempt, right = self.attack.attempt, evidence.certified_root(self.ctx.view.state, entry.job)
        if right is not None:
            return entry.result.value != right
        certifies = attempt and attempt.certifies(entry.signed.signers)
        return entry.result.value in self._false_roots and not certifies

    def _defiance(self) -> Iterator[Tally]:
        """No crew takes a member on notice, so a liar that signs on goes straight to the leader."""
        state = self.ctx.view.state
        for attempt in () if self._attack.patient else evidence.open_tries(state):
            if standing.is_on_notice(state, self.ctx.me, attempt.number):
                job = attempt.works[0].name
                yield self.attack.sign_result(attempt.number, job, Result("root", derive("lie", job)))


class _Honest(Attack):
    covers = False


class _HostilePool(Pool):
    def __init__(self, peer: HostilePeer) -> None:
        super().__init__(peer.ctx, peer.ctx.view)
        self._peer = peer

    def candidates(self) -> list[Entry]:
        return self._peer.attack.block(self._peer.covered(super().candidates()))

    @property
    def is_urgent(self) -> bool:
        return self._peer.attack.hurries or super().is_urgent


class HostileEngine(Engine):
    peer: HostilePeer
    bent: UpdateJob | None = None
    """The last job whose gradient was not the true one."""

    def update(self, parameters: Vector, job: UpdateJob) -> Vector:
        honest, ctx, attack = super().update(parameters, job), self.peer.ctx, self.peer.attack
        if not attack.bends(job):
            return honest
        true = np.array(honest)
        scene = Scene(ctx.view, self, parameters, job, ctx.me, attack.allies)
        sent = np.asarray(attack.gradient(true.copy(), scene), np.float32)
        self.bent = None if np.array_equal(sent, true) else job
        # The packed format holds only finite values, and the honest code would refuse to sign others.
        return np.nan_to_num(sent, posinf=0, neginf=0)


def parts_of(attack: Callable[[], Attack], first_step: int, allies: frozenset[PeerId]) -> Parts:
    """The two halves of a hostile peer. A host asks for any engine first, and then for the peer."""
    engines: list[HostileEngine] = []

    def make_engine(*arguments: Any, **options: Any) -> Engine:
        engines[:] = [HostileEngine(*arguments, **options)]
        return engines[0]

    def make_peer(options: Options, memory: Memory) -> Peer:
        peer = HostilePeer(options, memory, attack(), first_step, allies)
        for engine in engines:
            peer.engine, engine.peer = engine, peer
        return peer

    return Parts(peer=make_peer, engine=make_engine)
