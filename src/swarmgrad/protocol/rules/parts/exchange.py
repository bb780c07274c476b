"""What blocks without a step must leave as it is, so that the step's work outlasts them."""

from typing import NamedTuple

from msgspec import Struct

from swarmgrad.protocol.types.run import PeerId


class Terms(Struct, frozen=True):
    """Of one exchange: what the ledger said as that was opened. They last through its interludes."""

    opened: int
    ownerless: frozenset[PeerId]
    """The voters that own no tiles."""
    speeds: tuple[int, ...]
    """By seat."""
    benched: frozenset[PeerId]
    away: frozenset[PeerId]
    unfit: frozenset[PeerId]


class Pick(NamedTuple):
    """A batch that has been drawn for a member."""

    holder: PeerId | None
    """None if it was left over, or is made up, or is from the next epoch since the hands have too few."""
    place: int
    """In the holder's hand, or among those left over."""
    number: bytes
    """As a draw ends with it."""
    misses: int = 0
    """How many trainers have left it unused."""


class Cast(Struct, frozen=True):
    """Who computes what for one step. It lasts as long as the draw, whoever comes and goes."""

    beacon: bytes
    """That of the block which began the step."""
    authors: frozenset[PeerId]
    """Only if few train."""
    batches: int
    """Of each trainer, or 0 if everybody trains."""
    checkers: frozenset[PeerId]
    """All that have been present at some time of the step, unless nobody can be hostile."""
    efforts: dict[PeerId, int]
    picks: dict[PeerId, tuple[Pick, ...]]
    benched: frozenset[PeerId] = frozenset()
    """Those who had no part in a vetoed exchange. A liar among them would bring another veto."""
