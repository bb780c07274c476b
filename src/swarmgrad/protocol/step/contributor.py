"""Computing my gradient, and sending each slice of it to my row's owner."""

from collections.abc import Callable
from math import inf

from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.context import Context
from swarmgrad.protocol.jobs import Contribute, Contribution
from swarmgrad.protocol.rules import efforts
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import Work
from swarmgrad.protocol.types.messages import Abstain, Submit
from swarmgrad.protocol.types.statements import Effort

COMPUTE_BOUND_SHARE = 0.35
"""Above this share of a step, a second gradient no longer hides behind the exchange."""
DOMINANCE = 4
MIN_DOMINANT_SECONDS = 0.5
"""Shorter steps jitter by as much as an audit takes, and are not worth giving up gradients for."""
MAX_MISSES = 6
"""An audit or a trial can make any peer miss a few steps. Shrinking for that would hurry all the others."""
TIMELY_SHARE = 0.5
"""A gradient that takes at most this share of a step is not what makes its peer late."""
HOPEFUL_SHARE = 0.9
"""Where all gradients take most of a step, a full batch could never come back under the share above."""


class Contributor:
    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._misses = 0
        self._prepared: dict[int, float] = {}
        """The task's seconds for a gradient that I have computed ahead, under its step."""

    @property
    def _seconds(self) -> float:
        return self._ctx.view.effort(self._ctx.me) * self._ctx.pace.typical("gradient", 0)

    @property
    def compute_bound(self) -> bool:
        return self._seconds > COMPUTE_BOUND_SHARE * self._ctx.step_seconds

    @property
    def dominant(self) -> bool:
        """My gradient far outlasts the exchange, which I judge by waits that no audit lengthens."""
        pace = self._ctx.pace
        half_exchange = pace.typical("attest", 0) + pace.typical("agreement", inf)
        return self._seconds > max(DOMINANCE * 2 * half_exchange, MIN_DOMINANT_SECONDS)

    def prepare(self, stage: Stage, after: View) -> None:
        """Compute my next gradient from a preview, if it fits in the voting: the commit must wait for it."""
        ctx, start = self._ctx, self._ctx.now
        seated = ctx.me in after.grid.place and ctx.me not in after.benched

        def computed(result: Contribution | None) -> None:
            if result and result.seconds:
                ctx.pace.record("gradient", (ctx.now - start) / result.spec.effort)
                self._prepared = {after.state.step + 1: result.seconds}

        fits = not self.compute_bound and self._seconds <= ctx.pace.typical("agreement", 0)
        if seated and fits and after.state.step < ctx.options.stop_at:
            stage.scope.run(Contribute(after, ctx.me, after.effort(ctx.me)), computed, even_if_closed=True)

    def begin(self, stage: Stage, auditing: bool, then: Callable[[], None]) -> None:
        """`auditing` excuses me. `then` runs once I have nothing more to send, either way."""
        ctx, view = self._ctx, stage.view
        owners = [stage.grid.owner(stage.row, column) for column in range(stage.grid.columns)]
        if auditing or ctx.me in view.benched:
            # This shows that I audit, but not whom: the target may be in any row.
            stage.post(owners, Abstain(stage.height))
            self._misses -= 1
            if ctx.me not in view.benched:
                ctx.note("abstained", step=stage.step)
            return then()

        def computed(result: Contribution | None) -> None:
            if result and result.seconds:
                ctx.pace.record("gradient", stage.elapsed / result.spec.effort)
            ahead = self._prepared.pop(stage.step, 0)
            if result and (seconds := result.seconds or ahead):
                ctx.note("computed", step=stage.step, effort=result.spec.effort, seconds=seconds)
            if result and stage.scope.open:
                stage.mark("gradient")
                for column, (owner, blob) in enumerate(zip(owners, result.inputs, strict=True)):
                    given = result.spec.statement(stage.height, column, len(owners), blob.digest)
                    stage.post([owner], ctx.sign(given), blob)
                then()

        return stage.scope.run(Contribute(view, ctx.me, view.effort(ctx.me)), computed, even_if_closed=True)

    def learn(self, work: Work) -> None:
        """Shrink my batch while computing it is what makes me late, and grow it when there is room."""
        ctx = self._ctx
        used = work.share_of(ctx.me)
        self._misses = 0 if used >= 0.5 else self._misses + 1
        patience = 2 if self._seconds > ctx.step_seconds else MAX_MISSES
        late, effort = self._misses >= patience, ctx.view.effort(ctx.me)
        room = (TIMELY_SHARE if late else HOPEFUL_SHARE) * ctx.step_seconds
        fitting = max((e for e in efforts.LEVELS if e * ctx.pace.typical("gradient", 0) <= room), default=1)
        wanted = fitting < effort if late else fitting > effort and used and self._seconds
        if wanted and ctx.seated and efforts.may_change(ctx.view.state, ctx.me, fitting):
            self._misses = 0
            # A slow peer is often still computing when the leader proposes, so others carry the entry too.
            ctx.send([ctx.me, *ctx.some_links(2)], Submit(ctx.sign(Effort(ctx.view.height, fitting))))
