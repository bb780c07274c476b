"""Finding a signed state for each peer that asks. The asker's roll decides how many states that goes through.

So searches take turns, a few states at a time, and all together get a fifth of one thread.
"""

from msgspec.structs import replace

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import FindBase
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.sync_messages import Base, Trust

PAUSE_SECONDS = 0.2
"""Before each search for a peer, which bounds the answers that it can draw."""
REST_FACTOR, LONGEST_REST_SECONDS = 4, 2.0
"""I rest for so many times as long as a turn took. A longer one has mostly waited for other work."""


def _within(trust: Trust, members: int) -> Trust:
    """Nobody beyond my own roll has signed a block of mine."""
    size, later = members // 8 + 1, trust.later
    later = later and replace(later, signers=later.signers[:size], voters=later.voters[:size])
    return replace(trust, signers=trust.signers[:size], voters=trust.voters[:size], later=later)


class BaseServer:
    def __init__(self, ctx: Core) -> None:
        self._ctx = ctx
        self._askers: set[PeerId] = set()
        self._line: dict[PeerId, FindBase] = {}
        self._is_busy = False

    def serve(self, peer: PeerId, trust: Trust) -> None:
        def line_up() -> None:
            self._line[peer] = job
            if not self._is_busy:
                self._take_turn()

        if peer not in self._askers:
            self._askers.add(peer)
            job = FindBase(_within(trust, len(self._ctx.view.membership.members)))
            self._ctx.forever.after(PAUSE_SECONDS, line_up)

    def _take_turn(self) -> None:
        ctx, began = self._ctx, self._ctx.now
        for gone in self._line.keys() - ctx.links:
            del self._line[gone]
            self._askers.discard(gone)
        self._is_busy = bool(self._line)
        if not self._line:
            return
        job = self._line.pop(peer := next(iter(self._line)))

        def found(result: Base | int | None) -> None:
            ctx.forever.after(min(REST_FACTOR * (ctx.now - began), LONGEST_REST_SECONDS), self._take_turn)
            if isinstance(result, int):
                self._line[peer] = FindBase(job.trust, result)
            else:
                self._askers.discard(peer)
                ctx.send([peer], result or Base(), urgency="background")

        ctx.forever.run(job, found)
