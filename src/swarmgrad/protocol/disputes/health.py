"""Whether this machine can be trusted with gradients. One that cannot only votes and aggregates."""

from collections.abc import Callable

from swarmgrad.protocol.context import Context
from swarmgrad.protocol.rules.trials import cases
from swarmgrad.protocol.types.blocks import Signed
from swarmgrad.protocol.types.statements import Fitness

UNSTEADY = "Check the task for unseeded randomness, and this machine's memory and device, and then restart"
FIRST_OFFENCE = (
    "a jury has got another gradient than this machine. "
    "Use the founder's library versions and the cpu device, and then restart"
)
LAST_OFFENCE = (
    "juries have twice got other gradients than this machine, and a third time would ban it. "
    "Join again from another machine or device"
)


class Health:
    def __init__(self, ctx: Context, on_change: Callable[[], None]) -> None:
        self._ctx, self._on_change = ctx, on_change
        self.fit = True
        self._earlier: int | None = None
        """How many offences I had when this process first took part."""

    def on_unsteady(self, reason: str) -> None:
        self._give_up(f"{reason}. {UNSTEADY}")

    def begin(self) -> None:
        """Call as a height begins. A jury that has found against me shows that my machine differs."""
        offences = cases.offences(self._ctx.view.state, self._ctx.me)
        if self._earlier is None:
            self._earlier = offences
        if offences + 1 >= cases.BANNING_OFFENCE:
            self._give_up(LAST_OFFENCE)
        elif offences > self._earlier:
            self._give_up(FIRST_OFFENCE)

    def _give_up(self, reason: str) -> None:
        if self.fit:
            self.fit = False
            self._ctx.note("unfit", reason=reason)
            self._on_change()

    def report(self) -> list[Signed]:
        """What the ledger has yet to learn."""
        ctx = self._ctx
        is_news = self.fit == (ctx.me in ctx.view.state.trials.unfit)
        return [ctx.sign(Fitness(ctx.view.height, self.fit))] if is_news else []
