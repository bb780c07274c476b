"""Bias without a false statement: choosing which true things to send. No audit can see it."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import replace
from statistics import median
from typing import Annotated, ClassVar

import numpy as np
from msgspec import Meta

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.lab.attacks.base import Attack, Scene
from swarmgrad.lab.attacks.gradients import drift_direction
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.rules.training import efforts
from swarmgrad.protocol.types.messages import Abstain
from swarmgrad.protocol.types.records import Statement
from swarmgrad.protocol.types.statements import Effort, EntryBatch, Input
from swarmgrad.tasks.base import Vector

STUDIED_PEERS = 6


class Withhold(Attack):
    """Sends its true gradient only when its noise happens to lean along `drift_direction`."""

    punishable: ClassVar[bool] = False

    def start(self) -> None:
        self._abstaining = False

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        direction = drift_direction(scene.view.run)
        others = draws.sample(scene.honest_peers, STUDIED_PEERS, derive("studied", scene.step))
        usual = np.mean([scene.gradient_of(peer) @ direction for peer in others])
        self._abstaining = bool(honest @ direction < usual)
        return honest

    def sends(self, send: Send) -> Iterable[Send]:
        given = statement_in(send.message)
        if self._abstaining and isinstance(given, Input):
            return [replace(send, message=Abstain(given.height), blob=None, urgency="control")]
        return [send]


class CherryPick(Attack):
    """Computes its batch in every size, and announces the size that leans most whenever it may."""

    punishable: ClassVar[bool] = False
    interval: Annotated[int, Meta(ge=1, le=256)] = 16
    """Steps between two choices."""

    def start(self) -> None:
        self._choice: int | None = None
        self._wish: Effort | None = None

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        direction, seeds = drift_direction(scene.view.run), scene.spec.batch_seeds

        def leaning(effort: int) -> float:
            return float(scene.engine.task.mean(scene.parameters, seeds, effort, scene.step) @ direction)

        allowed = [e for e in efforts.LEVELS if efforts.may_change(scene.view.state, scene.me, e)]
        due = allowed and scene.step % self.interval == 0
        self._choice = max([scene.effort, *allowed], key=leaning) if due else None
        return honest

    def statement(self, statement: Statement) -> Statement:
        if isinstance(statement, Effort):
            # The honest code's own wish for a full batch is made stale.
            return statement if statement is self._wish else Effort(0, statement.effort)
        if isinstance(statement, Input) and self._choice:
            self._wish, self._choice = Effort(statement.height, self._choice), None
            self.tell_leaders(EntryBatch(statement.height, (self.ctx.sign(self._wish),), ()))
        return statement


class DropInputs(Attack):
    """As owner, ignores the same honest peers at every step."""

    punishable: ClassVar[bool] = False
    share: Annotated[float, Meta(gt=0, le=1)] = 1.0

    def hears(self, received: Received) -> bool:
        sender = received.sender
        chosen = sender not in self.allies and draws.fraction(derive("dropped", sender)) < self.share
        return not (chosen and isinstance(statement_in(received.message), Input))


class Sift(Attack):
    """As owner, ignores the inputs that lean less along `drift_direction` than the last height's median."""

    punishable: ClassVar[bool] = False

    def start(self) -> None:
        self._leanings: defaultdict[int, list[float]] = defaultdict(list)

    def hears(self, received: Received) -> bool:
        given, view, blob = statement_in(received.message), self.ctx.view, received.blob
        codec = view.codec()
        blob = blob or (self.ctx.blobs.held(given.digest) if isinstance(given, Input) else None)
        if not (isinstance(given, Input) and blob and blob.size == codec.size("input") and self.ctx.seated):
            return True
        column = given.column % codec.columns
        aim = codec.take(column, drift_direction(view.run))
        leaning = float(codec.decode("input", column, blob.data) @ aim)
        self._leanings[given.height].append(leaning)
        self._leanings.pop(given.height - 2, None)
        return leaning >= median(self._leanings[given.height - 1] or [leaning])
