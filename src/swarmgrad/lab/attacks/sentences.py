"""Making the most of a conviction or a term."""

from typing import ClassVar

from swarmgrad.lab.attacks.base import Attack, Scene
from swarmgrad.lab.attacks.colluders import Frame
from swarmgrad.protocol.core_jobs import SaveBlobs
from swarmgrad.protocol.effects import Received
from swarmgrad.protocol.rules.trials import ladder
from swarmgrad.protocol.types.messages import Inspect
from swarmgrad.protocol.types.records import Statement
from swarmgrad.protocol.types.statements import Accusation, Charge, EntryBatch
from swarmgrad.tasks.base import Vector


class SitOut(Attack):
    """Flips its gradient, except under a notice that will end."""

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        waits = scene.step <= ladder.notice_of(scene.view.state, scene.me) < ladder.FOR_GOOD
        return honest if waits else -honest


class Heckle(Frame):
    """Signs false checks only while it sits out, when no leader can refute it."""

    def statement(self, statement: Statement) -> Statement:
        return super().statement(statement) if self.ctx.me in self.ctx.view.benched else statement


class Backdate(Attack):
    """Earns a mark, and then accuses true tiles under a date from before it."""

    covers: ClassVar[bool] = False

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        return honest if scene.me in scene.view.state.trials.marks else -honest

    def hears(self, received: Received) -> bool:
        ctx, asked = self.ctx, received.message
        if isinstance(asked, Inspect) and received.blob and (mark := ctx.view.state.trials.marks.get(ctx.me)):
            ctx.forever.run(SaveBlobs("evidence", ctx.view.height, [received.blob]))
            accusation = ctx.sign(Accusation(mark.height, Charge.TILE, asked.tile))
            self.tell_leaders(EntryBatch(ctx.view.height, (accusation,), ()))
        return True
