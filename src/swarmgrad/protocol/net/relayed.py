"""How much of my uplink may go to others' statements and letters, and to blocks that they had before."""

from swarmgrad.protocol.core import NOBODY, Core
from swarmgrad.protocol.effects import Urgency
from swarmgrad.protocol.net.budget import Flow
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.types.records import MAX_BLOCK_BYTES, Signed
from swarmgrad.protocol.types.run import PeerId

SHORT_BYTES = 32 << 10
"""A longer message would hold up the votes behind it."""
LONGEST_BYTES = MAX_BLOCK_BYTES + SHORT_BYTES
"""A letter with a proposal. However I encode it, its receiver finds it within the limit of a link."""
ENVELOPE_BYTES = 128
UPLINK_SHARE = 1 / 16
"""For each lane's common allowance. The liars' two reserves each come to as much again."""
RESERVES_PER_SECOND = 1 << 10, 64 << 10
COMMON_PER_SECOND = 16 << 10, 128 << 10
"""The bytes on the slowest uplink, and on one that has never been full. More liars raise the common bytes."""


class Relayed:
    def __init__(self, ctx: Core) -> None:
        self._ctx, self._since = ctx, ctx.now
        self._prompt, self._late = Flow(*self._rates()), Flow(*self._rates())

    def _rates(self) -> tuple[float, float]:
        parties, seconds_per_byte = most_hostile(len(self._ctx.view.seated)) + 1, self._ctx.line_speed.own
        common: float = max(COMMON_PER_SECOND[1], parties * RESERVES_PER_SECOND[1])
        if seconds_per_byte:
            common = min(common, max(COMMON_PER_SECOND[0], UPLINK_SHARE / seconds_per_byte))
        return max(RESERVES_PER_SECOND[0], common / parties), common

    def lane(self, sender: PeerId, signed: Signed, *, is_vital: bool, copies: int = 1) -> Urgency | None:
        """Charge the sender for passing a statement on. None means that it must be dropped.

        Others decide how much a member answers and passes on, so what `is_vital` has an account of its own.
        """
        account, size = (sender, is_vital), copies * (len(signed.body) + ENVELOPE_BYTES)
        if len(signed.body) <= SHORT_BYTES and self._prompt.spend(account, size):
            return "control"
        return "background" if len(signed.body) <= LONGEST_BYTES and self._late.spend(account, size) else None

    def may_repeat(self, asker: PeerId, size: int) -> bool:
        """Charge for a block that a short request can draw again and again. Guests' keys are free."""
        return self._late.spend((max(asker, NOBODY), False), size + ENVELOPE_BYTES)

    def refill(self) -> None:
        seconds, self._since = self._ctx.now - self._since, self._ctx.now
        for flow in self._prompt, self._late:
            flow.reserve_per_second, flow.common_per_second = self._rates()
            flow.refill(seconds)
