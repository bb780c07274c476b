"""Finding a signed state for a peer. Its roll decides how many I look at, so a turn takes only a few."""

from msgspec.structs import replace

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import FindBase
from swarmgrad.protocol.net.errands import Errands
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.sync_messages import Base, Trust

PAUSE_SECONDS = 0.2
"""Before each search for a peer, which bounds the answers that it can draw."""


def _within(trust: Trust, members: int) -> Trust:
    """Nobody beyond my own roll has signed a block of mine."""
    size, later = members // 8 + 1, trust.later
    later = later and replace(later, signers=later.signers[:size], voters=later.voters[:size])
    return replace(trust, signers=trust.signers[:size], voters=trust.voters[:size], later=later)


class BaseServer:
    def __init__(self, ctx: Core) -> None:
        self._ctx, self._errands = ctx, Errands(ctx)

    def serve(self, peer: PeerId, trust: Trust) -> None:
        self._search(peer, FindBase(_within(trust, len(self._ctx.view.membership.members))), PAUSE_SECONDS)

    def _search(self, peer: PeerId, job: FindBase, pause: float) -> None:
        def found(result: Base | int | None) -> None:
            if isinstance(result, int):
                self._search(peer, FindBase(job.trust, result), 0)
            else:
                self._ctx.send([peer], result or Base(), urgency="background")

        self._errands.run(peer, "base", pause, job, found)
