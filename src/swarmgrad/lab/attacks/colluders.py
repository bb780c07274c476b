"""Attacks on the lines that check each gradient and tile."""

from collections.abc import Iterable
from itertools import islice
from typing import Annotated, Any, ClassVar

import numpy as np
from msgspec import Meta, structs

from swarmgrad.crypto.hashing import derive
from swarmgrad.lab.attacks.base import Attack, Scene
from swarmgrad.lab.attacks.gradients import Size, drift_direction
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.lab.attacks.roles import BadTile
from swarmgrad.protocol.core_jobs import Job
from swarmgrad.protocol.effects import Send
from swarmgrad.protocol.jobs import ClipTile
from swarmgrad.protocol.rules.training.attesters import Attesters
from swarmgrad.protocol.types.records import Statement
from swarmgrad.protocol.types.statements import Checked
from swarmgrad.tasks.base import Vector

Allies = Annotated[int, Meta(ge=0)]


class Bide(Attack):
    """Lies about its gradient only when allies will check it. They sign the lie ahead of their other work."""

    vouches: ClassVar[bool] = True
    allies_first: Allies | None = 1
    """How many at the front of its line must be allies. None waits until allies alone can confirm it."""
    scale: Size = 1.0

    def is_covered(self, scene: Scene) -> bool:
        lines, hostile = scene.view.lines, self.allies | {self.ctx.me}
        if self.allies_first is None:
            return lines.confirms(scene.me, hostile & lines.checkers)
        return hostile.issuperset(islice(lines.line(scene.me), self.allies_first))

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        return self.lie(honest, scene) if self.is_covered(scene) else honest

    def lie(self, honest: Vector, scene: Scene) -> Vector:
        honest += drift_direction(scene.view.run) * np.float32(self.scale * np.linalg.norm(honest))
        return honest


class BideTile(BadTile):
    """Forges its tile only when one of the first that it may ask to attest it is an ally."""

    def result(self, job: Job[Any], result: Any) -> Any:
        if not isinstance(job, ClipTile) or job.view.grid.owner(job.row, job.column) != self.ctx.me:
            return result
        covered = self.allies.intersection(Attesters(job.view, job.row, job.column).line[:2])
        return super().result(job, result) if covered else result


class Frame(Attack):
    """All allies sign the same false result for each honest author's gradient."""

    def statement(self, statement: Statement) -> Statement:
        if not isinstance(statement, Checked):
            return statement
        results = tuple(
            told if told.author in self.allies else structs.replace(told, root=derive("framed", told.root))
            for told in statement.results
        )
        self.lied |= results != statement.results
        return structs.replace(statement, results=results)


class Echo(Attack):
    """Signs the true roots without their tags, as a checker would that copies them to save electricity."""

    def statement(self, statement: Statement) -> Statement:
        if not isinstance(statement, Checked):
            return statement
        self.lied |= any(result.tag for result in statement.results)
        results = tuple(structs.replace(result, tag=bytes(len(result.tag))) for result in statement.results)
        return structs.replace(statement, results=results)


class Favour(Attack):
    """Checks only the gradients of every other author, to have the rest left out of the step."""

    punishable: ClassVar[bool] = False

    def statement(self, statement: Statement) -> Statement:
        if isinstance(statement, Checked):
            return structs.replace(statement, results=tuple(r for r in statement.results if r.author % 2))
        return statement


class Shirk(Attack):
    """Trains, and reports no result at all, not even its own."""

    punishable: ClassVar[bool] = False
    one_in: Annotated[int, Meta(ge=1)] = 1
    """Allies take turns, and each shirks at one step in so many."""

    def sends(self, send: Send) -> Iterable[Send]:
        told = statement_in(send.message)
        return [] if isinstance(told, Checked) and (told.step + self.ctx.me) % self.one_in == 0 else [send]


ALL = Bide, BideTile, Frame, Echo, Favour, Shirk
