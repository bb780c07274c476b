"""My copy of the ledger: checking and saving blocks, and telling the log what they did."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid
from swarmgrad.protocol.containment import Damaged
from swarmgrad.protocol.core import NOBODY, Core
from swarmgrad.protocol.core_jobs import ReadCommits, SaveBase, SaveCommits
from swarmgrad.protocol.lifecycle import Turn
from swarmgrad.protocol.rules import ledger, news
from swarmgrad.protocol.rules.proofs import FEW_VOTERS, lists
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.sync.gaps import Gaps
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Commit
from swarmgrad.protocol.types.records import Forged
from swarmgrad.protocol.types.run import PeerId

SECOND_LEDGER = "a peer shows another ledger than the one that this peer was invited to"
HELD_LEDGER = "this peer holds another ledger than the one that its invitation names"
MAX_UNSAVED_BLOCKS = 256
"""With a full disk I stop following the ledger here, so that memory stays bounded."""
REPEAT_SECONDS = 60.0
CHECK_SECONDS = 1.0
"""Between checks of my own state, which any false block calls for."""


class Chain:
    def __init__(
        self,
        ctx: Core,
        last: Commit | None,
        on_block: Callable[[Any], dict[str, float]],
        on_saved: Callable[[View, Commit], None],
        gaps: Gaps,
        commit: Callable[[Sequence[Commit]], object],
    ) -> None:
        """`on_block` gets the format's own block once the view has moved past it, and returns my timings.

        The view starts before the first of `gaps`. The stored blocks beyond each go to `commit`.
        """
        self._gaps, self._commit = gaps, commit
        self._stored: Sequence[Commit] = ()
        self._ctx, self._on_block, self._on_saved = ctx, on_block, on_saved
        self.last = last
        self._saved_height = ctx.view.last_height
        self._doubted = self._contradicted = False
        self._check_at = 0.0
        self._dropped = 0, 0.0
        """The height of the last certified block that I said I had dropped, and when to say so again."""
        self._find_myself(0)

    @property
    def durable(self) -> bool:
        """My ledger is saved and whole, and nothing says that it is a second one."""
        return self._saved_height == self._ctx.view.last_height and not (self.mending or self._doubted)

    @property
    def mending(self) -> bool:
        """My disk has later blocks than my view, so I may neither vote nor say where the run stands."""
        return self._ctx.view.last_height < self._gaps.end

    @property
    def complaint(self) -> str:
        height = self._ctx.view.height
        if not self.mending or height not in self._gaps.blocks:
            return HELD_LEDGER if self._contradicted else ""
        return f"block {height} of my ledger is damaged, and no peer has sent a good copy yet"

    @property
    def anchored(self) -> bool:
        """My ledger has come as far as the block that my invitation names."""
        anchor = self._ctx.options.anchor
        return anchor is None or (self._ctx.view.last_height >= anchor[0] and not self._doubted)

    def compare_with_invitation(self, then: Callable[[], None]) -> None:
        """Call at a start. Later blocks are compared as they come."""
        ctx, anchor, known = self._ctx, self._ctx.options.anchor, self._ctx.options.trust

        def compare(named: bytes, stored: list[Commit]) -> None:
            listed = known is None or lists(known, ctx.view.membership.members)
            self._doubted = self._contradicted = not listed or any(
                digest(c.block) != named for c in stored[:1]
            )
            return ctx.refused(HELD_LEDGER, Turn.HELD_LEDGER) if self._contradicted else then()

        if anchor and self.anchored:
            self._doubted = True
            ctx.forever.run(ReadCommits(anchor[0]), partial(compare, anchor[1]))

    def jump(self, base: SaveBase, then: Callable[[], None]) -> None:
        """Go on from a proved base. `then` runs once that is saved."""
        ctx, known = self._ctx, len(self._ctx.view.membership.members)

        def saved(_: None) -> None:
            then()
            self._saved(base.view, base.commits[-1])

        before, ctx.view, self.last = ctx.view, base.view, base.commits[-1]
        self._find_myself(known)
        ctx.note("snapshot", height=ctx.view.last_height, step=ctx.view.step)
        self._report_news(before, jumped=True)
        ctx.forever.run(base, saved)

    def extend(self, commits: Sequence[Commit]) -> bool:
        """Accept commits up to the first that is not valid. Returns whether there were any."""
        ctx, accepted, bases, handovers = self._ctx, [], [], []
        for commit in commits[: max(0, self._saved_height + MAX_UNSAVED_BLOCKS - ctx.view.last_height)]:
            known = len(ctx.view.membership.members)
            foreign = self.mending and commits is not self._stored
            if ctx.outdated or (foreign and not self._gaps.is_filled_by(ctx.view.height, commit)):
                break
            try:
                view = ledger.accept(ctx.view, commit, trust_voters=True)
                block = decode_block(commit.block)
            except Invalid as error:
                self._check_own_state()
                if not isinstance(error, Forged):
                    self._report_dropped(commit, error)
                break
            if (anchor := ctx.options.anchor) and anchor[0] == block.height and anchor[1] != view.tip:
                ctx.refused(SECOND_LEDGER, Turn.SECOND_LEDGER)
                break
            if view.checkpoint != ctx.view.checkpoint:
                bases.append(view)
            old, new = ctx.view.voters, view.voters
            if min(len(old), len(new)) < FEW_VOTERS and old != new:
                handovers.append(commit)
            before, ctx.view = ctx.view, view
            accepted.append(commit)
            self.last = commit
            self._find_myself(known)
            round, marks = commit.certificate.round, self._on_block(block)
            ctx.note("committed", height=block.height, step=block.step, round=round, marks=marks)
            self._report_news(before)
        after = ctx.view
        if accepted:
            ctx.forever.run(
                SaveCommits(accepted, after, bases, handovers), lambda _: self._saved(after, accepted[-1])
            )
        return bool(accepted)

    def _saved(self, view: View, last: Commit) -> None:
        ctx, self._saved_height = self._ctx, view.last_height
        self._on_saved(view, last)
        if self.mending and view is ctx.view:
            ctx.forever.run(ReadCommits(ctx.view.height), partial(self._go_on, ctx.view.height))

    def _check_own_state(self) -> None:
        """With one flipped bit in it I would refuse every block, and nothing would say so."""
        ctx = self._ctx
        if self.last and ctx.now >= self._check_at:
            self._check_at = ctx.now + CHECK_SECONDS
            if decode_block(self.last.block).seal != ledger.seal_of(ctx.view.state):
                raise Damaged("the ledger's state has changed in this peer's memory: start it again")

    def _report_dropped(self, commit: Commit, error: Invalid) -> None:
        """Only if its proofs hold, or any neighbour could raise the alarm."""
        ctx, height = self._ctx, self._ctx.view.height
        if (height, ctx.now) >= self._dropped:
            with suppress(Invalid):
                ledger.check_commit(ctx.view, commit)
                self._dropped = height, ctx.now + REPEAT_SECONDS
                reason = f"the voters have certified a block {height:,} that this peer cannot follow: {error}"
                ctx.note("unfollowed", height=height, reason=reason)

    def _go_on(self, start: int, stored: list[Commit]) -> None:
        if start == self._ctx.view.height and stored:
            self._stored = stored
            self._commit(stored)
        elif start == self._ctx.view.height:
            self._gaps = self._gaps._replace(blocks={start: None, **self._gaps.blocks})

    def _report_news(self, before: View, *, jumped: bool = False) -> None:
        for event, fields in news.between(before, self._ctx.view, jumped=jumped):
            self._ctx.note(event, **fields)

    def _find_myself(self, start: int) -> None:
        ctx, members = self._ctx, self._ctx.view.membership.members
        if ctx.me == NOBODY:
            mine = (
                peer for peer in range(start, len(members)) if members[peer].key == ctx.options.identity.key
            )
            ctx.me = PeerId(next(mine, NOBODY))
