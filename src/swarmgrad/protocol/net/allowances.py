"""What a peer may download while it seems to be catching up. Anybody can seem so for ever."""

from collections.abc import Hashable

from swarmgrad.protocol.context import Context
from swarmgrad.protocol.jobs import CHUNK_BYTES

COPIES = 3
"""Of all that a peer with an empty disk needs, at any speed."""
RATIONS = 4
"""What it gets in each step after those, so that it still catches up from me alone."""
STATE_BYTES_PER_FLOAT = 16
SPARE_BYTES = 16 * CHUNK_BYTES


class Allowances:
    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._drawn: dict[Hashable, float] = {}
        self._since = 0.0

    def draw(self, account: Hashable, size: int) -> None:
        self._drawn[account] = self._drawn.get(account, 0) + size

    def is_left(self, account: Hashable, aggregate: int) -> bool:
        view, run = self._ctx.view, self._ctx.view.run
        steps = 2 * run.rules.checkpoint_steps + self._ctx.options.archive * view.state.training.step
        needed = STATE_BYTES_PER_FLOAT * run.calibration.floats + steps * aggregate + run.task.disk_bytes
        return self._drawn.get(account, 0) < COPIES * needed + SPARE_BYTES

    def refill(self, ration: int) -> None:
        """Call once in a step. A longer time counts as several."""
        ctx = self._ctx
        steps, self._since = (ctx.now - self._since) / max(ctx.step_seconds, 1e-3), ctx.now
        paid = RATIONS * ration * max(1, steps)
        self._drawn = {account: size - paid for account, size in self._drawn.items() if size > paid}
