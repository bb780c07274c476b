"""What a report needs of one peer's ledger."""

from collections.abc import Iterable
from contextlib import closing, suppress

from msgspec import Struct

from swarmgrad.crypto.keys import TrustingVerifier
from swarmgrad.errors import Invalid
from swarmgrad.node.compute import bases
from swarmgrad.node.compute.history import commits, sound_blocks
from swarmgrad.node.home import Home
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.rules import ledger, tallies
from swarmgrad.protocol.rules.events import Conviction
from swarmgrad.protocol.rules.state import Try
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import Block, decode_block
from swarmgrad.protocol.types.commits import Commit
from swarmgrad.protocol.types.entries import Step


class Deal(Struct, frozen=True, array_like=True):
    """One crew's job. Members are given by their ids in the ledger."""

    crew: tuple[int, ...]
    batches: int
    signers: tuple[int, ...]
    """Those who certified its update. It is empty if no step has counted the job."""


class Turnout(Struct, frozen=True, array_like=True):
    """The work that led to one step."""

    deals: tuple[Deal, ...] = ()
    """Those of the failed tries since the last step are included. Trials are not."""
    slice_signers: tuple[tuple[int, ...], ...] = ()


class Chronicle(Struct):
    keys: list[bytes] = []
    """By ledger id."""
    steps: list[Turnout] = []
    banned: dict[int, int] = {}
    """The step at which each was banned."""
    convicted: set[int] = set()
    late_rounds: int = 0
    failed_tries: int = 0


UNKNOWN = Turnout()
"""A step of an earlier run, or one that every peer had pruned before it was read."""


class Chronicler:
    """Follows a run's ledger from any of its peers. It must keep up, since they prune."""

    def __init__(self, view: View) -> None:
        self.view, self.chronicle = view, Chronicle()
        self._deals: list[Deal] = []
        self._skip_to(view)

    @classmethod
    def for_run(cls, home: Home) -> "Chronicler":
        return cls(ledger.genesis(home.run(), home.run_blob().digest, TrustingVerifier()))

    def _skip_to(self, view: View) -> None:
        self.view, self._deals, chronicle = view, [], self.chronicle
        chronicle.steps += [UNKNOWN] * (view.step - len(chronicle.steps))
        chronicle.banned = dict.fromkeys(map(int, view.state.roll.banned), view.step) | chronicle.banned
        chronicle.convicted.update(view.state.workers.notices)

    def read(self, home: Home, *, skipping: bool = True) -> bool:
        """Read on, if need be `skipping` what the peer lacks. Returns whether it has all that I have read."""
        with closing(Store(home.path, readonly=True)) as store:
            if self.view.height < store.first():
                if not (state := bases.oldest(store) if skipping else None):
                    return False
                self._skip_to(bases.view_with(store, self.view, state))
                for peer, height in state.roll.banned.items():
                    for block in sound_blocks(store, height, height):
                        self.chronicle.banned[peer] = block.step
            self.follow(commits(store, self.view.height))
            return store.height() >= self.view.last_height

    def follow(self, history: Iterable[Commit]) -> Chronicle:
        """As far as it is sound."""
        with suppress(Invalid):
            for commit in history:
                self._take(decode_block(commit.block), ledger.accept(self.view, commit))
                self.chronicle.late_rounds += commit.certificate.round > 0
        self.chronicle.keys = [member.key for member in self.view.state.roll.members]
        return self.chronicle

    def _take(self, block: Block, after: View) -> None:
        under_way, ended = self.view.state.training.current, after.state.training.previous
        self.view, chronicle = after, self.chronicle
        if under_way and ended and ended.number == under_way.number:
            self._deals += (deals := _deals_of(ended))
            chronicle.failed_tries += 1 if deals and ended.phase != "stepped" else 0
        for step in (entry for entry in block.entries if isinstance(entry, Step)):
            signers = tuple(each.signed.signers for each in step.slices)
            chronicle.steps.append(Turnout(tuple(self._deals), signers))
            self._deals = []
        for conviction in (event for event in after.events if isinstance(event, Conviction)):
            chronicle.convicted.add(conviction.member)
            if conviction.banned:
                chronicle.banned[conviction.member] = block.step


def _deals_of(attempt: Try) -> list[Deal]:
    counted = {update.job for update in attempt.plan.updates} if attempt.plan else set()
    return [
        Deal(
            work.crew,
            len(work.job.batches),
            tuple(sorted(tallies.signers_of(work, work.certified)))
            if attempt.phase == "stepped" and work.job in counted
            else (),
        )
        for work in attempt.works
        if not work.is_trial
    ]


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
