"""What an attacker can override, and what it knows."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import cached_property
from math import sqrt
from typing import Any, ClassVar

import numpy as np
from msgspec import Struct

from swarmgrad.crypto.hashing import Blob, Buffer
from swarmgrad.node.compute.engine import Engine
from swarmgrad.protocol.context import Context
from swarmgrad.protocol.core_jobs import Job
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.net.routing import Router
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.types.records import Record, Signed, Statement
from swarmgrad.protocol.types.run import FULL_EFFORT, PeerId
from swarmgrad.protocol.types.statements import TileList
from swarmgrad.tasks.base import Vector


@dataclass(frozen=True)
class Scene:
    """What an attacker knows as it makes its gradient. Batches are public, so that is nearly everything."""

    view: View
    engine: Engine
    parameters: Vector
    spec: GradientSpec
    """The gradient that I owe."""
    allies: frozenset[PeerId]

    @property
    def me(self) -> PeerId:
        return self.spec.peer

    @property
    def effort(self) -> int:
        return self.spec.effort

    @property
    def step(self) -> int:
        return self.spec.step

    @cached_property
    def honest_peers(self) -> list[PeerId]:
        return sorted(self.view.grid.place.keys() - self.allies - {self.me})

    def gradient_of(self, peer: int, parameters: Vector | None = None) -> Vector:
        """The true gradient of any peer's batch at this step."""
        point = self.parameters if parameters is None else parameters
        mine = self.spec
        spec = (
            mine if peer == self.me else gradients.due(self.view, PeerId(peer), mine.state_hash, FULL_EFFORT)
        )
        # Straight from the task, so that a scenario's slow machines do not make a studious attacker late.
        return np.array(self.engine.task.mean(point, spec.batch_seeds, spec.effort, spec.step))

    def noise(self, honest: Vector) -> float:
        """How far one batch's gradient lies from the mean of all, judged from mine and one other."""
        other = self.honest_peers[self.step % len(self.honest_peers)] if self.honest_peers else self.me + 1
        return float(np.linalg.norm(honest - self.gradient_of(other))) / sqrt(2)


class Attack(Struct, dict=True, forbid_unknown_fields=True):
    """A hostile peer: an honest one with hooks. Annotated class attributes are its settings.

    The hooks run from the attack's first step on. `gradient`, `inputs` and `result` run on worker threads.
    """

    covers: ClassVar[bool] = True
    """It passes whatever an ally signed, votes its allies' way, and drops messages that would harm them."""
    vouches: ClassVar[bool] = False
    """It checks its allies first, even from further back in their lines."""
    punishable: ClassVar[bool] = True
    """It signs something false, and so should end up banned."""

    def enlist(self, ctx: Context, allies: frozenset[PeerId], emit: Callable[[Send], None]) -> None:
        self.ctx, self.allies, self._emit = ctx, allies, emit
        self.lied = False
        """Set it on signing something provably false. Changing a gradient, inputs or a result does so."""
        self.state_hash = bytes(32)
        """Of the parameters from which my current height began."""
        self.start()

    def start(self) -> None:
        """Set up any state here, since a subclass cannot have an `__init__`."""

    def current(self) -> "Attack":
        """The attack whose hooks apply now."""
        return self

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        """The gradient to send in place of the true one."""
        return honest

    def inputs(self, packed: list[Buffer], view: View) -> list[Buffer]:
        """The bytes to sign and send for each column."""
        return packed

    def result(self, job: Job[Any], result: Any) -> Any:
        """The result to report for any job, such as clipping a tile."""
        return result

    def statement(self, statement: Statement) -> Statement:
        """What to sign in place of an honest statement."""
        return statement

    def plan(self, columns: tuple[TileList, ...]) -> tuple[TileList, ...]:
        """As leader, the tiles to plan for each column."""
        return columns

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
        peers = [peer for peer in to if peer in self.ctx.links]
        self._emit(Send(peers, message, blob, "step" if blob else "control"))

    def tell_leaders(self, statement: Statement) -> None:
        """Sign a statement, and route it to this height's first two leaders."""
        signed, view = self.ctx.sign(statement), self.ctx.view
        for round in range(2):
            Router(self.ctx).to(view.leader(round), signed)

    def sign_as_twin(self, statement: Statement) -> Signed:
        """Sign as another process of mine would, so that a second version proves nothing."""
        ctx = self.ctx
        return ctx.view.domain.sign(ctx.options.identity, ctx.me, ctx.random.randbytes(8), statement)

    def send_later(self, delay: float, send: Send) -> None:
        self.ctx.forever.after(delay, lambda: self._emit(send))

    @property
    def victims(self) -> list[PeerId]:
        """The honest peers to which I have a link."""
        return sorted(peer for peer in self.ctx.links - self.allies if peer >= 0)
