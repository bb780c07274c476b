"""What a peer may download while it seems to be catching up. Anybody can seem so for ever."""

from collections.abc import Hashable
from itertools import islice

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import CHUNK_BYTES
from swarmgrad.protocol.types.run import PeerId

COPIES = 3
"""Of all that a peer with an empty disk needs, at any speed."""
RATIONS = 4
"""What it gets in each step after those, so that it still catches up from me alone."""
STATE_BYTES_PER_FLOAT = 16
SPARE_BYTES = 16 * CHUNK_BYTES
STRANGERS = "strangers"
"""The account that the guests of an open run share, beside their own. Their keys are free."""
REMEMBERED_KEYS = 1024
TURNS = 2
"""So many of those whom it has failed get a ration each in a step, so that liars can starve nobody."""


class Allowances:
    def __init__(self, ctx: Core) -> None:
        self._ctx = ctx
        self._drawn: dict[Hashable, float] = {}
        self._since = 0.0
        self._waiting: dict[PeerId, None] = {}
        """The strangers that have found their common account spent, earliest first."""
        self._turns: dict[PeerId, int] = {}
        """The bytes that are left of each."""
        self._shares: dict[Hashable, int] = {}
        """What each key has drawn from that account, latest last."""
        self._members = len(ctx.view.membership.members)

    def _is_stranger(self, peer: PeerId) -> bool:
        ctx = self._ctx
        return peer in ctx.admitted and peer not in ctx.watchers and ctx.view.run.rules.admission == "open"

    def has_a_share(self, peer: PeerId, aggregate: int) -> bool:
        """Of what all strangers may have together."""
        if not self._is_stranger(peer) or self._turns.get(peer, 0) > 0 or self.is_left(STRANGERS, aggregate):
            return True
        self._waiting[peer] = None
        return False

    def draw_share(self, peer: PeerId, key: Hashable, size: int) -> None:
        if self._turns.get(peer, 0) > 0:
            self._turns[peer] -= size
        elif self._is_stranger(peer):
            self.draw(STRANGERS, size)
            self._shares[key] = self._shares.pop(key, 0) + size

    def draw(self, account: Hashable, size: int) -> None:
        self._drawn[account] = self._drawn.get(account, 0) + size

    def is_left(self, account: Hashable, aggregate: int) -> bool:
        view, run = self._ctx.view, self._ctx.view.run
        steps = 2 * run.rules.checkpoint_steps + self._ctx.options.archive * view.step
        needed = STATE_BYTES_PER_FLOAT * run.calibration.floats + steps * aggregate + run.task.disk_bytes
        return self._drawn.get(account, 0) < COPIES * needed + SPARE_BYTES

    def refill(self, ration: int) -> None:
        """Call once in a step. A longer time counts as several."""
        ctx = self._ctx
        steps, self._since = (ctx.now - self._since) / max(ctx.step_seconds, 1e-3), ctx.now
        paid = RATIONS * ration * max(1, steps)
        # The ledger admits only so many, and a crowd of true newcomers should not wait for each other.
        members = ctx.view.membership.members
        joined, self._members = members[self._members :], len(members)
        self.draw(STRANGERS, -sum(self._shares.pop(member.key, 0) for member in joined))
        self._shares = dict(list(self._shares.items())[-REMEMBERED_KEYS:])
        waiting = (peer for peer in self._waiting if peer in ctx.links)
        self._turns = dict.fromkeys(islice(waiting, TURNS), ration)
        self._waiting = dict.fromkeys(waiting)
        self._drawn = {account: size - paid for account, size in self._drawn.items() if size > paid}
