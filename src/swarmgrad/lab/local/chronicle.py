"""What a report needs of one peer's ledger."""

from collections import Counter
from collections.abc import Iterable
from contextlib import closing, suppress

from msgspec import Struct

from swarmgrad.crypto.keys import TrustingVerifier
from swarmgrad.errors import Invalid
from swarmgrad.node.compute import bases
from swarmgrad.node.compute.history import commits, sound_blocks
from swarmgrad.node.home import Home
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Work
from swarmgrad.protocol.types.commits import Commit
from swarmgrad.protocol.types.run import FULL_EFFORT


class Turnout(Struct, frozen=True, array_like=True):
    """Who took part in one step, as bitmaps of ledger ids."""

    seated: bytes
    banned: bytes
    contributors: list[bytes]
    """For each slice."""
    batches: dict[int, float] | None = None
    """Where few train, how many of each member's the step holds. A round counts as one."""


class Chronicle(Struct):
    keys: list[bytes] = []
    """By ledger id."""
    steps: list[Turnout] = []
    banned: dict[int, int] = {}
    """The step at which each was banned."""
    suspended: set[int] = set()
    late_rounds: int = 0


UNKNOWN = Turnout(b"", b"", [])
"""A step of an earlier run, or one that every peer had pruned before it was read."""


class Chronicler:
    """Follows a run's ledger from any of its peers. It must keep up, since they prune."""

    def __init__(self, view: View) -> None:
        self.view, self.chronicle = view, Chronicle()
        self._skip_to(view)

    @classmethod
    def for_run(cls, home: Home) -> "Chronicler":
        return cls(ledger.genesis(home.run(), home.run_blob().digest, TrustingVerifier()))

    def _skip_to(self, view: View) -> None:
        self.view, step, chronicle = view, view.state.training.step, self.chronicle
        chronicle.steps += [UNKNOWN] * (step - len(chronicle.steps))
        chronicle.banned = dict.fromkeys(map(int, view.state.membership.banned), step) | chronicle.banned

    def read(self, home: Home, *, skipping: bool = True) -> bool:
        """Read on, if need be `skipping` what the peer lacks. Returns whether it has all that I have read."""
        with closing(Store(home.path, readonly=True)) as store:
            view = self.view
            if view.height < store.first():
                if not (state := bases.oldest(store) if skipping else None):
                    return False
                self._skip_to(View(view.run, view.domain, view.verifier, state))
                for peer, height in state.membership.banned_at.items():
                    for block in sound_blocks(store, height, height):
                        self.chronicle.banned[peer] = block.step
            self.follow(commits(store, self.view.height))
            return store.height() >= self.view.state.height

    def follow(self, history: Iterable[Commit]) -> Chronicle:
        """As far as it is sound."""
        chronicle = self.chronicle
        with suppress(Invalid):
            for commit in history:
                before, (block, view) = self.view, ledger.accept(self.view, commit)
                self.view = view
                chronicle.late_rounds += commit.certificate.round > 0
                if block.work:
                    used = [result.contributors for result in block.work.slices]
                    seated, banned = bitmap.pack(before.grid.place), bitmap.pack(view.state.membership.banned)
                    chronicle.steps.append(Turnout(seated, banned, used, _batches(before, block.work)))
                chronicle.banned |= {news.peer: block.step for news in view.news if news.event == "banned"}
                chronicle.suspended |= {news.peer for news in view.news if news.event == "suspended"}
        chronicle.keys = [member.key for member in self.view.state.membership.members]
        return chronicle


def _batches(view: View, work: Work) -> dict[int, float] | None:
    if not view.few_train:
        return None
    eighths = Counter[int]()
    for column, result in enumerate(work.slices):
        specs = (gradients.owed(view, peer, column, b"") for peer in bitmap.unpack(result.contributors))
        eighths.update({spec.peer: spec.eighths for spec in specs if spec})
    return {peer: count / (FULL_EFFORT * len(work.slices)) for peer, count in eighths.items()}


def read_chronicle(home: Home, begun: Chronicler | None = None) -> Chronicle:
    """That of one peer's ledger. What has been read of the run already fills in what it has pruned."""
    own = Chronicler.for_run(home)
    with suppress(Invalid):
        if begun and begun.read(home):
            return begun.chronicle
        own.read(home)
    return own.follow(())


def replay(view: View, history: Iterable[Commit]) -> Chronicle:
    return Chronicler(view).follow(history)
