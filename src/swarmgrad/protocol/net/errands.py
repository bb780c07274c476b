"""Reads that others ask for. They take turns, and all together get a fifth of one thread."""

from collections.abc import Callable
from typing import Any, TypeVar

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import Job
from swarmgrad.protocol.types.run import PeerId

R = TypeVar("R")
REST_FACTOR, LONGEST_REST_SECONDS = 4, 2.0
"""I rest for so many times as long as a turn took. A longer one has mostly waited for other work."""


class Errands:
    def __init__(self, ctx: Core) -> None:
        self._ctx = ctx
        self._open: set[tuple[PeerId, str]] = set()
        self._line: dict[tuple[PeerId, str], tuple[Job[Any], Callable[[Any], None]]] = {}
        self._is_busy = False

    def run(self, peer: PeerId, lane: str, pause: float, job: Job[R], then: Callable[[R], None]) -> bool:
        """After `pause`. Returns False, and does nothing, if the peer has one open in this lane."""

        def line_up() -> None:
            self._line[peer, lane] = job, then
            if not self._is_busy:
                self._take_turn()

        if is_new := (peer, lane) not in self._open:
            self._open.add((peer, lane))
            self._ctx.forever.after(pause, line_up)
        return is_new

    def _take_turn(self) -> None:
        ctx, began = self._ctx, self._ctx.now
        # A guest gets a new number with each link, and so could lengthen the line without end.
        for gone in [name for name in self._line if name[0] < 0 and name[0] not in ctx.links]:
            del self._line[gone]
            self._open.discard(gone)
        self._is_busy = bool(self._line)
        if not self._line:
            return
        job, then = self._line.pop(name := next(iter(self._line)))

        def done(result: Any) -> None:
            ctx.forever.after(min(REST_FACTOR * (ctx.now - began), LONGEST_REST_SECONDS), self._take_turn)
            self._open.discard(name)
            then(result)

        ctx.forever.run(job, done)
