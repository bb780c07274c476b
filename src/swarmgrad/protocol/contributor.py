"""Computing my gradient, and sending each slice of it to my row's owner."""

from collections.abc import Callable

from swarmgrad.protocol import bitmap
from swarmgrad.protocol.blocks import Work
from swarmgrad.protocol.context import Context
from swarmgrad.protocol.jobs import Contribute, Contribution, Prepare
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
        self._prepared = 0, 0
        """The step and effort of my last gradient. No effort means that I audited instead."""

    @property
    def _seconds(self) -> float:
        return self._effort * self._ctx.pace.typical("gradient", 0)

    @property
    def compute_bound(self) -> bool:
        return self._seconds > COMPUTE_BOUND_SHARE * self._ctx.step_seconds

    def begin(self, stage: Stage, auditing: bool, then: Callable[[], None]) -> None:
        """Send the gradient that I computed during the last step, and start on the next unless `auditing`."""
        ctx, view = self._ctx, stage.view
        owners = [stage.grid.owner(stage.row, column) for column in range(stage.grid.columns)]

        def prepare(step: int, prepared: Callable[[], None]) -> None:
            effort, start = self._effort, ctx.now

            def finished(_: None) -> None:
                self._prepared = step, effort
                ctx.pace.record("gradient", (ctx.now - start) / effort)
                prepared()

            stage.scope.run(Prepare(step, ctx.me, effort), finished, even_if_closed=True)

        def go_on() -> None:
            if auditing:
                self._prepared = stage.step + 1, 0
            else:
                # After a moment, so that an audit of this step is ahead in the queue.
                stage.scope.after(0, lambda: prepare(stage.step + 1, lambda: None))
            then()

        def computed(result: Contribution | None) -> None:
            if result:
                ctx.note("computed", step=stage.step, effort=result.effort, seconds=self._seconds)
                stage.mark("gradient")
                for column, (owner, blob) in enumerate(zip(owners, result.inputs, strict=True)):
                    state_hash = stage.model.state_hash
                    given = Input(
                        stage.height, stage.step, column, len(owners), result.effort, state_hash, blob.digest
                    )
                    stage.post([owner], ctx.sign(given), blob)
            go_on()

        def send() -> None:
            stage.scope.run(Contribute(view, ctx.me, self._prepared[1]), computed)

        if self._prepared == (stage.step, 0) or ctx.me in view.benched:
            stage.post(owners, Abstain(stage.height))
            self._misses -= 1
            if ctx.me not in view.benched:
                ctx.note("abstained", step=stage.step)
            go_on()
        elif self._prepared[0] == stage.step:
            send()
        else:
            prepare(stage.step, send)

    def learn(self, work: Work) -> None:
        """Shrink my batch while computing it is what makes me late, and grow it when there is room."""
        used = sum(bitmap.contains(result.contributors, self._ctx.me) for result in work.slices)
        self._misses = 0 if 2 * used >= len(work.slices) else self._misses + 1
        share = self._seconds / self._ctx.step_seconds
        if self._misses >= 2 and share > 0.5 and self._effort > 1:
            self._effort, self._misses = self._effort // 2, 0
        elif used and share < 0.25 and self._effort < FULL_EFFORT:
            self._effort *= 2
