"""What a height needs of the parts of a peer that outlast it."""

from collections.abc import Callable
from dataclasses import dataclass

from swarmgrad.protocol.consensus.agreement import Candidate
from swarmgrad.protocol.consensus.departures import Departures
from swarmgrad.protocol.disputes.court import Court
from swarmgrad.protocol.jobs import ModelState
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.net.serving import Server
from swarmgrad.protocol.step.contributor import Contributor
from swarmgrad.protocol.sync.aggregate_store import AggregateStore
from swarmgrad.protocol.sync.recovery import Recovery
from swarmgrad.protocol.sync.status_poll import StatusPoll
from swarmgrad.protocol.sync.sync import Sync
from swarmgrad.protocol.types.blocks import Commit


@dataclass(frozen=True)
class Services:
    fetcher: Fetcher
    server: Server
    aggregate_store: AggregateStore
    court: Court
    contributor: Contributor
    status_poll: StatusPoll
    recovery: Recovery
    sync: Sync
    departures: Departures
    commit: Callable[[Commit], None]
    """My own agreement has ended."""
    foresee: Callable[[Candidate, ModelState], None]
    """A proposed step would lead to this model."""
    distrust: Callable[[], None]
    """My model may be what holds the swarm up."""
