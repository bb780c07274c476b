"""The open pledges of a step, and the odds that their lines may still give away.

A *late* line is drawn by a coin once its author's root is in a committed block. A liar can then neither wait
for a good line nor take a lie back unseen, so a short lead does. journal/late-lines.md has the bound.
"""

from collections.abc import Collection, Iterator
from fractions import Fraction
from functools import lru_cache
from itertools import chain, groupby
from math import ceil

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.rules.parts.lines import RUN_ODDS, Lines, Standard, capture, standard
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import DIGEST_BYTES, Signed
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Checked, Input, read, read_as

UNIT = 1 << 63
SIDE_SHARE = Fraction(1, 16)
"""Of `RUN_ODDS`, for the full lead on a late ring, and as much again for the coin's keys."""
LATE_ODDS = RUN_ODDS * (1 - 2 * SIDE_SHARE)
"""The chance that a short lead ever lets a wrong gradient count, however long the run."""
FIRST_LATE_ODDS = Fraction(75, 10_000)
"""The same at revision 1."""
MOST_FAVOUR = 4
MAX_LOTS = 4
"""The blocks of pledges that one step may have."""


class Account(Struct, frozen=True):
    """Each pledge that fails may have been a lie, and spends the chance that it had."""

    left: int = int(LATE_ODDS * UNIT)
    failed: int = 0
    failed_before: int = 0
    """As this step began."""
    setbacks: int = 0
    """The earlier steps in which any has failed."""
    calm: int = 0
    """The share of the run since the last of them, in `UNIT`."""

    def lead(self, checkers: int, hostile: int) -> int:
        """Any share of what is left is safe if it never grows within a step. It is a bet on lies to come.

        The first lie gets the most, since most runs never see one.
        """
        share = max(Fraction(3, 10 * self.setbacks + 4), Fraction(self.calm, UNIT))
        share *= Fraction(4, 10 * (self.failed - self.failed_before) + 4)
        return standard(checkers, hostile, share * self.left / UNIT).lead

    def charged(self, rings: Collection[tuple[int, int]]) -> "Account":
        """By the kindest of a step's rings, since liars can choose the order in which their pledges fail."""
        chance = max(capture(*ring, self.lead(*ring)) for ring in rings)
        return replace(self, left=self.left - ceil(chance * UNIT), failed=self.failed + 1)

    def narrowed(self) -> "Account":
        """From revision 1's odds to the later ones. The same share of them is left."""
        return replace(self, left=int(self.left * LATE_ODDS / FIRST_LATE_ODDS))

    def aged(self, steps: int) -> "Account":
        """At a new draw, in a run of so many steps. The calm stretches add up to about one run."""
        if self.failed > self.failed_before:
            return Account(self.left, self.failed, self.failed, self.setbacks + 1)
        return replace(self, calm=min(self.calm + UNIT // steps, UNIT // 2))


class Lot(Struct, frozen=True):
    """The pledges of one block, with all that decides their lines besides the coin."""

    height: int
    authors: bytes
    checkers: bytes
    hostile: int
    words: dict[PeerId, Signed]
    """Those that have not failed."""
    strangers: bytes | UnsetType = UNSET
    """Authors on probation risk only a key. So they need the full lead, and cost the account nothing."""

    def is_stranger(self, author: PeerId) -> bool:
        return bitmap.contains(self.strangers or b"", author)

    @property
    def ring(self) -> tuple[int, int]:
        return bitmap.count(self.checkers), self.hostile


def root_in(pledge: Signed) -> bytes:
    """Of a pledge as a block or as the state holds it."""
    if len(pledge.body) == DIGEST_BYTES:
        return pledge.body
    word = read(pledge)
    return word.results[0].root if isinstance(word, Checked) else read_as(pledge, Input).root


@lru_cache(maxsize=2 * MAX_LOTS)
def _strides(size: int) -> list[int]:
    return draws.shuffled(range(1, size), b"strides")


class LateLines(Lines):
    """Each place in a line is at its own distance along the ring, the same for all authors.

    So the work is even, and each author whom a checker fails has other stand-ins. *Guests* are authors
    outside the ring. They stand at equal distances and have plain lines, so that theirs overlap least.
    """

    def __init__(self, early: Lines, lot: Lot, coin: bytes, full: Standard) -> None:
        ring = draws.shuffled(bitmap.unpack(lot.checkers), derive("late ring", coin))
        super().__init__(ring, early.checkers.union(ring), full, full)
        self._reserves = sorted(early.checkers.difference(ring))
        guests = [author for author in bitmap.unpack(lot.authors) if author not in self.place]
        self._starts = {guest: number * len(ring) // len(guests) for number, guest in enumerate(guests)}
        self._guests = {start: list(group) for start, group in groupby(guests, self._starts.__getitem__)}

    def line(self, author: PeerId) -> Iterator[PeerId]:
        ring, size, guest = self.ring, len(self.ring), author in self._starts
        start, strides = (
            (self._starts[author], range(size)) if guest else (self.place[author], _strides(size))
        )
        drawn = (ring[(start + stride) % size] for stride in strides)
        return chain(drawn, filter(author.__ne__, self._reserves))

    def before(self, peer: PeerId) -> Iterator[PeerId]:
        size = len(self.ring)
        for rank, stride in enumerate(_strides(size) if peer in self.place else ()):
            yield self.ring[self.place[peer] - stride]
            yield from self._guests.get((self.place[peer] - rank) % size, ())


class Pledges(Struct, frozen=True):
    account: Account = Account(int(FIRST_LATE_ODDS * UNIT))
    lots: tuple[Lot, ...] = ()
    outdated: frozenset[PeerId] = frozenset()
    """Authors that now owe another gradient than they have pledged. They sit out the rest of the step."""
    caught: frozenset[PeerId] = frozenset()
    """Authors that an interlude of this exchange has refuted. It goes on without the tiles of their rows."""
    favour: int = 0
    """Positive while most of the last leaders have found that pledges save time."""

    def failing(self, authors: Collection[PeerId]) -> "Pledges":
        """No more are charged than can have been lies."""
        account, lots, rings = self.account, [], {lot.ring for lot in self.lots}
        for lot in self.lots:
            failed = [author for author in lot.words if author in authors and not lot.is_stranger(author)]
            for _ in range(len(failed) - max(len(bitmap.among(lot.checkers, failed)) - lot.hostile, 0)):
                account = account.charged(rings)
            lots.append(replace(lot, words={a: word for a, word in lot.words.items() if a not in authors}))
        return replace(self, account=account, lots=tuple(lots))
