"""What an attacker can override, and what it knows."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import cached_property
from math import sqrt
from typing import Any, ClassVar

import numpy as np
from msgspec import Struct, structs

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.node.compute.engine import Engine
from swarmgrad.protocol import wire
from swarmgrad.protocol.consensus.height import Wants
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import Job
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.rules import order
from swarmgrad.protocol.rules.state import Try, Work
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.entries import Entry, Result, Shares, Tally
from swarmgrad.protocol.types.jobs import UpdateJob
from swarmgrad.protocol.types.net_messages import Routed
from swarmgrad.protocol.types.records import Record, Signed, Statement
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.tasks.base import Vector


def signed_in(message: Record) -> Signed | None:
    """What a message carries, directly or for relaying."""
    signed = message.signed if isinstance(message, Routed) else message
    return signed if isinstance(signed, Signed) else None


def statement_in(message: Record) -> Statement | None:
    try:
        return wire.read_sent(signed) if (signed := signed_in(message)) else None
    except Invalid:
        return None


@dataclass(frozen=True)
class Scene:
    """What an attacker knows as it makes its gradient. Batches are public, so that is nearly everything."""

    view: View
    engine: Engine
    parameters: Vector
    job: UpdateJob
    """The job of my crew."""
    me: PeerId
    allies: frozenset[PeerId]

    @property
    def step(self) -> int:
        """The step that is being made."""
        return self.job.step + 1

    @cached_property
    def honest_peers(self) -> list[PeerId]:
        return sorted(self.view.voters - self.allies - {self.me})

    def gradient_of(self, peer: int, parameters: Vector | None = None) -> Vector:
        """The true gradient of any peer's crew. For a peer without a job, it is that of some other crew."""
        current = self.view.state.training.current
        works = [work for work in current.works if not work.is_trial] if current else []
        if peer == self.me or not works:
            return self._gradient(self.job, parameters)
        work = next((work for work in works if peer in work.crew), works[peer % len(works)])
        return self._gradient(work.job, parameters)

    def gradient_on(self, batches: Iterable[int]) -> Vector:
        """The true gradient of any batches, which are given by their positions in the run's order."""
        return self._gradient(structs.replace(self.job, batches=tuple(batches)), None)

    def noise(self, honest: Vector) -> float:
        """How far a crew's gradient lies from the mean of all, judged from mine and one other."""
        last, count = max(self.job.batches), len(self.job.batches)
        return float(np.linalg.norm(honest - self.gradient_on(range(last + 1, last + 1 + count)))) / sqrt(2)

    def _gradient(self, job: UpdateJob, parameters: Vector | None) -> Vector:
        # Not by the instance, so that a scenario's slow machines do not make a studious attacker late.
        point = self.parameters if parameters is None else parameters
        return np.array(Engine.gradient(self.engine, point, order.seeds(self.view.run, job), self.step))


class Attack(Struct, dict=True, forbid_unknown_fields=True, kw_only=True):
    """A hostile peer: an honest one with hooks. Annotated class attributes are its settings.

    The hooks run from the attack's first step on. `gradient` runs on a worker's thread.
    """

    covers: ClassVar[bool] = True
    """It keeps all evidence against its allies and itself out of the ledger, as far as it can."""
    punishable: ClassVar[bool] = True
    """It signs false results, and so should end up convicted."""
    insists: ClassVar[bool] = True
    """It trains on after its second conviction, where honest code waits for its owner."""
    hurries: ClassVar[bool] = False
    """As leader it proposes at once, even with nothing to propose."""

    patient: bool = False
    """A convicted liar sits out its notice and then lies again. Otherwise it signs on during it."""

    def enlist(self, ctx: Core, allies: frozenset[PeerId], emit: Callable[[Send], None]) -> None:
        self.ctx, self._allies, self._emit = ctx, allies, emit
        self.start()

    def start(self) -> None:
        """Set up any state here, since a subclass cannot have an `__init__`."""

    def current(self) -> "Attack":
        """The attack whose hooks apply now."""
        return self

    def bends(self, job: UpdateJob) -> bool:
        """Whether to call `gradient` for this job. In a simulation without gradients, whether to lie."""
        return type(self).gradient is not Attack.gradient

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        """The gradient to sign in place of the true one. Allies that return the same one sign one root."""
        return honest

    def result(self, job: Job[Any], result: Any) -> Any:
        """The result to use for any job, such as adding up a slice."""
        return result

    def stated_ms(self, honest: int) -> int:
        """The time to state for a batch. With 0 it rests."""
        return honest

    def wants(self, wants: Wants) -> Wants:
        """The entries to send to the leader, and the petitions to endorse."""
        return wants

    def block(self, entries: list[Entry]) -> list[Entry]:
        """As leader, the entries to propose. Any that are invalid are left out."""
        return entries

    def statement(self, statement: Statement) -> Statement:
        """What to sign in place of an honest statement, such as a vote or a proposal."""
        return statement

    def hears(self, received: Received) -> bool:
        """Whether the honest code gets to see a message."""
        return True

    def sends(self, send: Send) -> Iterable[Send]:
        """What to send in place of an honest message."""
        return [send]

    def on_height(self) -> None:
        """Called as the peer begins work on each block."""

    def send(self, to: Iterable[PeerId], message: Record, blob: Blob | None = None) -> None:
        """Send a message of the attack's own. It does not pass through `sends`."""
        self._emit(Send(list(to), message, blob, "step" if blob else "control"))

    def send_later(self, delay: float, send: Send) -> None:
        self.ctx.forever.after(delay, lambda: self._emit(send))

    def sign_result(self, try_number: int, job: bytes, result: Result) -> Tally:
        """My signature on any result."""
        ctx = self.ctx
        signature = ctx.options.identity.bls_sign(ctx.view.domain.share(try_number, job, result))
        return Tally(try_number, job, result, Shares((ctx.me,), signature))

    def own_statement(self, message: Record) -> Statement | None:
        signed = signed_in(message)
        return statement_in(signed) if signed and signed.signer == self.ctx.me else None

    @property
    def allies(self) -> frozenset[PeerId]:
        """All the hostile peers, with me."""
        return self._allies | {self.ctx.me}

    @property
    def victims(self) -> list[PeerId]:
        """The honest members to which I have a link."""
        return sorted(peer for peer in self.ctx.links - self.allies if peer >= 0)

    @property
    def attempt(self) -> Try | None:
        """The present try, if it has crews."""
        return self.ctx.view.state.training.current

    @property
    def work(self) -> Work | None:
        """The job of my crew in the present try."""
        works = self.attempt.works if self.attempt else ()
        return next((work for work in works if self.ctx.me in work.crew), None)


class Unprovable(Attack):
    """The base of attacks that sign nothing false, and so can never be convicted."""

    punishable: ClassVar[bool] = False
