"""The parts of a peer that outlast a height."""

from collections.abc import Callable
from dataclasses import dataclass

from swarmgrad.protocol.blocks import Commit
from swarmgrad.protocol.census import Census
from swarmgrad.protocol.contributor import Contributor
from swarmgrad.protocol.court import Court
from swarmgrad.protocol.fetch import Fetcher
from swarmgrad.protocol.neighbourhood import Neighbourhood
from swarmgrad.protocol.petitions import Petitions
from swarmgrad.protocol.recovery import Recovery
from swarmgrad.protocol.routing import Router
from swarmgrad.protocol.serving import Server
from swarmgrad.protocol.sync import Sync
from swarmgrad.protocol.vault import Vault


@dataclass(frozen=True)
class Services:
    fetcher: Fetcher
    server: Server
    vault: Vault
    court: Court
    contributor: Contributor
    census: Census
    recovery: Recovery
    router: Router
    sync: Sync
    petitions: Petitions
    neighbourhood: Neighbourhood
    commit: Callable[[Commit], None]
    """My own agreement has ended."""
    distrust: Callable[[], None]
    """My model may be what holds the swarm up."""
