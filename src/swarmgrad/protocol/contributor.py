"""Computing my gradient, and sending each slice of it to my row's owner."""

from collections.abc import Callable

from swarmgrad.protocol import bitmap
from swarmgrad.protocol.blocks import Work
from swarmgrad.protocol.context import Context
from swarmgrad.protocol.jobs import Contribute, Contribution
from swarmgrad.protocol.messages import Abstain
from swarmgrad.protocol.run import FULL_EFFORT
from swarmgrad.protocol.stage import Stage
from swarmgrad.protocol.statements import Input

COMPUTE_BOUND_SHARE = 0.35
"""Above this share of a step, a second gradient no longer hides behind the exchange."""


class Contributor:
    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._effort = FULL_EFFORT
        self._misses = 0

    @property
    def _seconds(self) -> float:
        return self._effort * self._ctx.pace.typical("gradient", 0)

    @property
    def compute_bound(self) -> bool:
        return self._seconds > COMPUTE_BOUND_SHARE * self._ctx.step_seconds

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
                ctx.pace.record("gradient", stage.elapsed / result.effort)
                ctx.note("computed", step=stage.step, effort=result.effort, seconds=result.seconds)
            if result and stage.scope.open:
                stage.mark("gradient")
                for column, (owner, blob) in enumerate(zip(owners, result.inputs, strict=True)):
                    state_hash = stage.model.state_hash
                    given = Input(
                        stage.height, stage.step, column, len(owners), result.effort, state_hash, blob.digest
                    )
                    stage.post([owner], ctx.sign(given), blob)
                then()

        return stage.scope.run(Contribute(view, ctx.me, self._effort), computed, even_if_closed=True)

    def prepare(self, view) -> None:
        ctx = self._ctx
        def computed(result):
            if result and result.seconds:
                ctx.pace.record("gradient", result.seconds / result.effort)
                ctx.note("computed", step=view.state.step + 1, effort=result.effort, seconds=result.seconds)
        if view.state.step < ctx.options.stop_at and ctx.me not in view.benched:
            ctx.forever.run(Contribute(view, ctx.me, self._effort), computed)

    def learn(self, work: Work) -> None:
        """Shrink my batch while computing it is what makes me late, and grow it when there is room."""
        used = sum(bitmap.contains(result.contributors, self._ctx.me) for result in work.slices)
        self._misses = 0 if 2 * used >= len(work.slices) else self._misses + 1
        share = self._seconds / self._ctx.step_seconds
        if self._misses >= 2 and share > 0.5 and self._effort > 1:
            self._effort, self._misses = self._effort // 2, 0
        elif used and share < 0.25 and self._effort < FULL_EFFORT:
            self._effort *= 2
