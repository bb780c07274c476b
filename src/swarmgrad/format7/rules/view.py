"""The ledger as of one committed block. The rest of a peer reads it through this class."""

from dataclasses import dataclass
from functools import cached_property

from swarmgrad.crypto.keys import Verifier
from swarmgrad.format7.rules import leaders
from swarmgrad.format7.rules.draft import Draft
from swarmgrad.format7.rules.events import Event
from swarmgrad.format7.rules.ring import Crew
from swarmgrad.format7.rules.state import State
from swarmgrad.format7.types.jobs import Plan
from swarmgrad.format7.types.run import Rules
from swarmgrad.format7.types.signing import Domain
from swarmgrad.protocol.quorums import quorum, tolerated
from swarmgrad.protocol.types.run import PeerId, Run


@dataclass(frozen=True, eq=False)
class View:
    run: Run
    """With its amendments."""
    rules: Rules
    domain: Domain
    verifier: Verifier
    state: State
    tip: bytes
    """The digest of the last block, or at first the run's id."""
    events: tuple[Event, ...] = ()
    """What the last block has done."""

    @property
    def height(self) -> int:
        """The height of the next block."""
        return self.state.height + 1

    @property
    def voters(self) -> frozenset[PeerId]:
        return self.state.seats.voters

    @property
    def next_voters(self) -> frozenset[PeerId]:
        return self.state.next_seats.voters

    @property
    def quorum(self) -> int:
        return quorum(len(self.voters))

    @property
    def faulty(self) -> int:
        """The most voters that may lie, or have a bad chip or an old disk."""
        return tolerated(self.state.seats.hostile)

    @property
    def crews(self) -> tuple[Crew, ...]:
        current = self.state.training.current
        return current.crews if current else ()

    @property
    def plan(self) -> Plan | None:
        current = self.state.training.current
        return current.plan if current else None

    @cached_property
    def _leaders(self) -> list[PeerId]:
        return leaders.order(self.state)

    def leader(self, round: int) -> PeerId:
        return self._leaders[round % len(self._leaders)]

    def draft(self, round: int = 0, verifier: Verifier | None = None) -> Draft:
        """A copy of the state for the next block to change."""
        state = self.state.draft()
        state.height = self.height
        return Draft(self.run, self.rules, self.domain, verifier or self.verifier, state, self.leader(round))
