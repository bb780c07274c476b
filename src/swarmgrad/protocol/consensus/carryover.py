"""What agreement remembers from one height to the next."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from swarmgrad.protocol.consensus.arrivals import Arrivals
from swarmgrad.protocol.consensus.stopwatch import Stopwatch
from swarmgrad.protocol.types.entries import Entry
from swarmgrad.protocol.types.run import PeerId


@dataclass
class Carryover:
    stopwatch: Stopwatch
    missed_turns: dict[PeerId, tuple[int, int]] = field(default_factory=dict)
    """The height and the ledger's time at which each leader last let its round pass without a block."""
    sent_ahead: tuple[int, Sequence[Entry]] = 0, ()
    """A height, and the entries that I was sent during the one before it, since I was next to lead."""
    arrivals: Arrivals = field(default_factory=Arrivals)
