"""Who is copying the data from a leaver, as against merely training on it.

Mostly a request shows that, since a copy is a shard and a gradient needs a batch. It does not for a shard of
one batch, or for a task that reads whole files.
"""

from collections import deque
from math import inf

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.lifecycle import Course
from swarmgrad.protocol.types.run import PeerId

DRAWS = 4
"""The batches of so many steps may still be wanted for gradients."""
LONG_AGO, FORGOTTEN = 32, 4
"""A member has no room once it has asked again for `FORGOTTEN` files, each `LONG_AGO` new ones later."""


class Heirs:
    def __init__(self, ctx: Core) -> None:
        self._ctx = ctx
        self.asked: dict[PeerId, dict[bytes, int]] = {}
        """Who has asked for which shards since my notice, and after how many others."""
        self._forgotten: dict[PeerId, set[bytes]] = {}
        self._copied_at: dict[bytes, float] = {}
        """Oldest first."""
        self._drawn: deque[set[bytes]] = deque(maxlen=DRAWS)

    @property
    def copied_at(self) -> float:
        return next(reversed(self._copied_at.values()), -inf)

    def want(self, member: PeerId, shard: bytes) -> None:
        ctx = self._ctx
        if ctx.life.course is Course.STAYING:
            self._copied_at = {shard: ctx.now}
            return
        asked, forgotten = self.asked.setdefault(member, {}), self._forgotten.setdefault(member, set())
        if shard not in asked:
            asked[shard] = len(asked)
            if len(forgotten) < FORGOTTEN and not any(shard in drawn for drawn in self._drawn):
                self._copied_at.pop(shard, None)
                self._copied_at[shard] = ctx.now
        elif len(asked) > asked[shard] + LONG_AGO and not ctx.view.run.task.dataset:
            forgotten.add(shard)

    def review(self) -> None:
        """Call after each block. Whoever had it before me has already asked for the batches that it draws."""
        view, dataset = self._ctx.view, self._ctx.view.run.task.dataset
        if self._ctx.life.course is Course.STAYING or not dataset or dataset.shard_level:
            return
        due = self._ctx.training.due_gradients(view)
        drawn = {dataset.batch(seed).name for spec in due for seed in spec.batch_seeds}
        if drawn not in self._drawn:
            self._drawn.append(drawn)
        for shard in drawn:
            self._copied_at.pop(shard, None)
