"""Bias without a false statement: choosing which true things to send. No audit can see it."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import replace
from statistics import median
from typing import Annotated, ClassVar

import numpy as np
from msgspec import Meta, structs

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.lab.attacks.base import Attack, Scene
from swarmgrad.lab.attacks.gradients import drift_direction
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.messages import Abstain
from swarmgrad.protocol.run import FULL_EFFORT
from swarmgrad.protocol.statements import Input, Statement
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
    """Of the true gradients of all the batch sizes that it may declare, sends the one that leans most."""

    punishable: ClassVar[bool] = False

    def start(self) -> None:
        self._efforts: dict[int, int] = {}

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        direction = drift_direction(scene.view.run)
        choices = {e: replace(scene, effort=e).gradient_of(scene.me) for e in range(1, FULL_EFFORT + 1)}
        best = max(choices, key=lambda effort: float(choices[effort] @ direction))
        self._efforts = {scene.step: best}
        return choices[best]

    def statement(self, statement: Statement) -> Statement:
        if isinstance(statement, Input):
            return structs.replace(statement, effort=self._efforts.get(statement.step, statement.effort))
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
        if not (isinstance(given, Input) and blob and blob.size == codec.size("input") and self.ctx.seated):
            return True
        column = view.grid.place[self.ctx.me][1]
        aim = codec.take(column, drift_direction(view.run))
        leaning = float(codec.decode("input", column, blob.data) @ aim)
        self._leanings[given.height].append(leaning)
        self._leanings.pop(given.height - 2, None)
        return leaning >= median(self._leanings[given.height - 1] or [leaning])
