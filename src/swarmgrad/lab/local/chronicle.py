"""What a report needs of one peer's ledger."""

from collections.abc import Iterable, Iterator
from contextlib import closing, suppress

from msgspec import Struct

from swarmgrad.crypto.keys import TrustingVerifier
from swarmgrad.errors import Invalid
from swarmgrad.node.compute.history import commits
from swarmgrad.node.home import Home
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Commit


class Turnout(Struct, frozen=True, array_like=True):
    """Who took part in one step, as bitmaps of ledger ids."""

    seated: bytes
    banned: bytes
    contributors: list[bytes]
    """For each slice."""


class Chronicle(Struct):
    keys: list[bytes] = []
    """By ledger id."""
    steps: list[Turnout] = []
    banned: dict[int, int] = {}
    """The step at which each was banned."""
    suspended: set[int] = set()
    late_rounds: int = 0


def read_chronicle(home: Home) -> Chronicle:
    first = ledger.genesis(home.run(), home.run_blob().digest, TrustingVerifier())
    return replay(first, _commits(home))


def _commits(home: Home) -> Iterator[Commit]:
    with closing(Store(home.path, readonly=True)) as store:
        yield from commits(store)


def replay(view: View, history: Iterable[Commit]) -> Chronicle:
    """Follows the ledger from its first view, as far as it is sound."""
    chronicle = Chronicle()
    chronicle.steps = [Turnout(b"", b"", [])] * view.run.start
    chronicle.banned = dict.fromkeys(view.state.membership.banned, view.run.start)
    with suppress(Invalid):
        for commit in history:
            before, (block, view) = view, ledger.accept(view, commit)
            chronicle.late_rounds += commit.certificate.round > 0
            if block.work:
                used = [result.contributors for result in block.work.slices]
                seated, banned = bitmap.pack(before.grid.place), bitmap.pack(view.state.membership.banned)
                chronicle.steps.append(Turnout(seated, banned, used))
            chronicle.banned |= {news.peer: block.step for news in view.news if news.event == "banned"}
            chronicle.suspended |= {news.peer for news in view.news if news.event == "suspended"}
    chronicle.keys = [member.key for member in view.state.membership.members]
    return chronicle
