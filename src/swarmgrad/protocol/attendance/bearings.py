"""What a stopping peer goes by."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from math import inf

from swarmgrad.protocol.consensus.departures import Departures
from swarmgrad.protocol.context import Context
from swarmgrad.protocol.disputes.mempool import Mempool
from swarmgrad.protocol.effects import Occupied
from swarmgrad.protocol.neighbourhood import Neighbourhood
from swarmgrad.protocol.net.serving import Server
from swarmgrad.protocol.sync.chain import Chain
from swarmgrad.protocol.sync.replica import Replica
from swarmgrad.protocol.sync.status_poll import StatusPoll
from swarmgrad.protocol.sync.sync import Sync
from swarmgrad.protocol.types.run import PeerId

QUIET_SECONDS = 3.0
"""Longer than a peer that lacks something waits between two requests."""
GREETING_SECONDS = 0.25


@dataclass
class Bearings:
    ctx: Context
    chain: Chain
    replica: Replica
    sync: Sync
    poll: StatusPoll
    near: Neighbourhood
    departures: Departures
    mempool: Mempool
    server: Server
    host: Occupied = field(default_factory=Occupied)
    finished: bool = False
    _greeted_at: float = -inf

    def lacks(self, peer: PeerId, *, height: int = 0, step: int = 0) -> bool:
        """It has not told me that its ledger and its model have come so far."""
        said = self.poll.latest.get(peer)
        return said.height < height or said.model_step < step if said else bool(height or step)

    def neighbours_lacking(self, *, height: int = 0, step: int = 0) -> list[PeerId]:
        members = sorted(self.ctx.links - self.ctx.view.state.membership.banned)
        return [peer for peer in members if peer >= 0 and self.lacks(peer, height=height, step=step)]

    def wanted_at(self, peers: Iterable[PeerId]) -> float:
        """Now if I am sending to one of these, and else when anybody last asked me for a blob."""
        return self.server.asked_at if self.host.sending_to.isdisjoint(peers) else self.ctx.now

    def greet(self, peers: list[PeerId]) -> None:
        """They answer with how far they have come."""
        if peers and self.ctx.now >= self._greeted_at + GREETING_SECONDS:
            self._greeted_at = self.ctx.now
            self.sync.say("hello", peers)
