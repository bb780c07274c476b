"""Who holds the key of the coin. It outlives layouts, and is all in the ledger's state."""

from collections.abc import Collection, Set
from fractions import Fraction
from functools import cache

from msgspec import Struct

from swarmgrad.protocol.rules.parts.grid import hostile_odds
from swarmgrad.protocol.rules.parts.lines import Standard, draw_ring, standard
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import MAX_KEEPERS, Dealing

DEALING_STEPS = 16
"""The keys of so many steps share the odds of one, and a key that is not ready by then is given up."""
KEY_STEPS = 1024
"""The longest that a key serves, so that nobody has months to buy its keepers."""
WEAR = Fraction(3, 4)
"""A key is renewed once its keepers are awake less often than this, as a share of all voters' rate."""


class Key(Struct, frozen=True):
    seed: bytes
    step: int
    """At which it was drawn."""
    keepers: tuple[PeerId, ...]
    needed: int
    """More than can be hostile, and about half of the keepers."""
    lead: int
    """The keepers are also the line of dealers. With this lead one of those is honest."""
    dealings: dict[PeerId, Dealing] = {}

    @property
    def is_ready(self) -> bool:
        return Standard(self.lead, self.needed).is_met(self.keepers, self.dealings)

    def is_worn(self, step: int, voters: Set[PeerId], awake: Set[PeerId]) -> bool:
        rate = Fraction(len(awake & set(self.keepers)), len(self.keepers))
        return step >= self.step + KEY_STEPS or rate * len(voters) < WEAR * len(awake)


@cache
def _needed(voters: int, hostile: int, odds: Fraction) -> int | None:
    counts = range(1, min(voters, MAX_KEEPERS) // 2 + 1)
    return next((count for count in counts if hostile_odds(voters, 2 * count, count, hostile) <= odds), None)


def draw_key(voters: Collection[PeerId], hostile: int, seed: bytes, step: int, odds: Fraction) -> Key | None:
    """Sleepers are drawn too. Leaders can make a member look asleep, and must not pick keepers that way."""
    if (needed := _needed(len(voters), hostile, odds)) is None:
        return None
    keepers = tuple(draw_ring(voters, seed)[: 2 * needed])
    return Key(seed, step, keepers, needed, standard(len(voters), hostile, odds).lead)
