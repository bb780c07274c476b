"""Fetching the blocks that an archive passed over when it went on from a snapshot."""

from collections.abc import Callable, Sequence

from swarmgrad.errors import Invalid
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import PrependCommits
from swarmgrad.protocol.net.search import DIAL_SECONDS, Search
from swarmgrad.protocol.rules import proofs
from swarmgrad.protocol.sync.snapshots import certifiers
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Commit
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.sync_messages import MAX_COMMITS, Commits, WantCommits

PAUSE_SECONDS, PATIENCE_SECONDS, REST_SECONDS = 0.25, 10.0, 20.0
"""Between two pages, for one peer's answer, and once every link has been asked."""


class OldBlocks:
    """Last first, so that a block which I have proves each page."""

    def __init__(self, ctx: Core, search: Search, gained: Callable[[], None]) -> None:
        """`gained` is called when a stretch of blocks has come, and no more do."""
        self._ctx, self._gained, self._scope = ctx, gained, ctx.forever.child()
        self._search = search
        self._oldest: Commit | None = None
        """The oldest proved block. It is stored once its parent has told who could certify it."""
        self._kept = 0
        """The last block that I have before the hole."""
        self._sources: list[PeerId] = []
        self._span, self._awaited, self._has_gained = MAX_COMMITS, 0, False

    def begin(self) -> None:
        if self._ctx.options.archive:
            self._store((), None)

    def _wait(self, seconds: float, then: Callable[[], None]) -> None:
        self._scope.close()
        self._scope, self._awaited = self._ctx.forever.child(), 0
        self._scope.after(seconds, then)

    def _store(self, commits: Sequence[Commit], oldest: Commit | None) -> None:
        def stored(edge: tuple[Commit, int] | None) -> None:
            if edge is None:
                self._search.end()
                return self._report()
            first, self._kept = edge
            if decode_block(first.block).height == self._kept + 1:
                return self._store((), None)
            self._oldest = oldest if oldest and proofs.are_linked([oldest, first]) else first
            return self._ask()

        self._has_gained |= bool(commits)
        self._wait(PAUSE_SECONDS, lambda: self._scope.run(PrependCommits(commits), stored))

    def _report(self) -> None:
        if self._has_gained:
            self._has_gained = False
            self._gained()

    def _ask(self) -> None:
        if not self._sources:
            links = sorted(self._ctx.member_links | self._search.distant)
            self._sources = self._ctx.random.sample(links, len(links))
        self._wait(PATIENCE_SECONDS, self._pass_on)
        if self._oldest:
            self._awaited = max(1, self._kept, decode_block(self._oldest.block).height - self._span)
            self._ctx.send(self._sources[-1:], WantCommits(self._awaited), urgency="background", relay=True)

    def _pass_on(self) -> None:
        self._sources, self._span = self._sources[:-1], MAX_COMMITS
        self._report()
        if self._sources:
            return self._wait(PAUSE_SECONDS, self._ask)
        return self._wait(DIAL_SECONDS if self._search.widen() else REST_SECONDS, self._ask)

    def takes(self, peer: PeerId, page: Commits) -> bool:
        """Whether I have asked for this page."""
        if not (self._oldest and self._awaited == page.start > 0 and [peer] == self._sources[-1:]):
            return False
        try:
            self._take(page, self._oldest)
        except Invalid:
            self._pass_on()
        return True

    def _take(self, page: Commits, oldest: Commit) -> None:
        view, lacking = self._ctx.view, decode_block(oldest.block).height - page.start
        require(page.commits, "an empty page")
        if len(page.commits) < lacking:
            self._span = min(len(page.commits), lacking // 2)
            return self._wait(PAUSE_SECONDS, self._ask)
        parent, *children = joined = [*page.commits[:lacking], oldest]
        require(proofs.are_linked(joined), "its blocks are out of order")
        if page.start == 1:
            children, voters = joined, certifiers(self._ctx, view, parent)
        else:
            voters = bitmap.pack(proofs.seated_by(parent))
        proofs.check_certificates(view, children, voters)
        return self._store(children, parent)
