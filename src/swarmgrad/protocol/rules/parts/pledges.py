"""The open pledges of a step, and the odds that their lines may still give away.

A *late* line is drawn by a coin once its author's root is in a committed block. A liar can then neither wait
for a good line nor take a lie back unseen, so a short lead does. journal/late-lines.md has the bound.
"""

from collections.abc import Collection
from fractions import Fraction
from math import ceil

from msgspec import Struct
from msgspec.structs import replace

from swarmgrad.protocol.rules.parts.lines import capture, standard
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Signed
from swarmgrad.protocol.types.run import PeerId

UNIT = 1 << 63
LATE_ODDS = Fraction(75, 10_000)
"""The chance that a late line ever lets a wrong gradient count, however long the run."""
MOST_FAVOUR = 4
MAX_LOTS = 4
"""The blocks of pledges that one step may have."""


class Account(Struct, frozen=True):
    """Each pledge that fails may have been a lie, and spends the chance that it had."""

    left: int = int(LATE_ODDS * UNIT)
    failed: int = 0

    def lead(self, checkers: int, hostile: int) -> int:
        """The first lie gets most of the odds, since most runs never see one."""
        return standard(checkers, hostile, Fraction(3 * self.left, UNIT * (10 * self.failed + 4))).lead

    def charged(self, rings: Collection[tuple[int, int]]) -> "Account":
        """By the kindest of a step's rings, since liars can choose the order in which their pledges fail."""
        chance = max(capture(*ring, self.lead(*ring)) for ring in rings)
        return Account(self.left - ceil(chance * UNIT), self.failed + 1)


class Lot(Struct, frozen=True):
    """The pledges of one block, with all that decides their lines besides the coin."""

    height: int
    checkers: bytes
    hostile: int
    words: dict[PeerId, Signed]
    """Those that have not failed."""

    @property
    def ring(self) -> tuple[int, int]:
        return bitmap.count(self.checkers), self.hostile


class Pledges(Struct, frozen=True):
    account: Account = Account()
    lots: tuple[Lot, ...] = ()
    outdated: frozenset[PeerId] = frozenset()
    """Authors that now owe another gradient than they have pledged. They sit out the rest of the step."""
    favour: int = 0
    """Positive while most of the last leaders have found that pledges save time."""

    def failing(self, authors: Collection[PeerId]) -> "Pledges":
        """No more are charged than can have been lies."""
        account, lots, rings = self.account, [], {lot.ring for lot in self.lots}
        for lot in self.lots:
            failed = [author for author in lot.words if author in authors]
            for _ in range(len(failed) - max(len(bitmap.among(lot.checkers, failed)) - lot.hostile, 0)):
                account = account.charged(rings)
            lots.append(replace(lot, words={a: word for a, word in lot.words.items() if a not in authors}))
        return replace(self, account=account, lots=tuple(lots))

    def ended(self, opinion: int = 0) -> "Pledges":
        return Pledges(self.account, favour=max(-MOST_FAVOUR, min(self.favour + opinion, MOST_FAVOUR)))
