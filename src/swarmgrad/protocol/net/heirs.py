"""Who is copying the data from a leaver, as against merely training on it.

A request shows that, since a copy is a shard and a job needs batches. It does not for a task that reads whole
files.
"""

from collections.abc import Collection
from math import inf

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.lifecycle import Course
from swarmgrad.protocol.types.run import PeerId

LONG_AGO, FORGOTTEN = 32, 4
"""A member has no room once it has asked again for `FORGOTTEN` files, each `LONG_AGO` new ones later."""


class Heirs:
    def __init__(self, ctx: Core) -> None:
        self._ctx = ctx
        self.asked: dict[PeerId, dict[bytes, int]] = {}
        """Who has asked for which shards since my notice, and after how many others."""
        self._forgotten: dict[PeerId, set[bytes]] = {}
        self.copied_at = -inf
        self.shards: Collection[bytes] = ()
        """Those that I hand over, which may include the data of a pending amendment."""

    def want(self, member: PeerId, shard: bytes) -> None:
        ctx = self._ctx
        if ctx.life.course is Course.STAYING:
            self.copied_at = ctx.now
            return
        asked, forgotten = self.asked.setdefault(member, {}), self._forgotten.setdefault(member, set())
        if shard not in asked:
            asked[shard] = len(asked)
            if len(forgotten) < FORGOTTEN:
                self.copied_at = ctx.now
        elif len(asked) > asked[shard] + LONG_AGO and not ctx.view.run.task.dataset:
            forgotten.add(shard)
