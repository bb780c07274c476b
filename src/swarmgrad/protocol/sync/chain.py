"""My copy of the ledger: checking and saving blocks, and telling the log what they did."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid
from swarmgrad.protocol.containment import Damaged
from swarmgrad.protocol.context import NOBODY, Context
from swarmgrad.protocol.jobs import ReadCommits, SaveBase, SaveCommits
from swarmgrad.protocol.lifecycle import Turn
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.parts.certificates import Forged
from swarmgrad.protocol.rules.state.seals import seal_of
from swarmgrad.protocol.rules.state.state import Amendments, State
from swarmgrad.protocol.rules.state.trust import FEW_VOTERS, lists
from swarmgrad.protocol.sync.gaps import Gaps
from swarmgrad.protocol.types.blocks import Block, Commit, decode_block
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
        ctx: Context,
        last: Commit | None,
        on_block: Callable[[Block], dict[str, float]],
        on_saved: Callable[[State, Commit], None],
        gaps: Gaps,
        commit: Callable[[Sequence[Commit]], object],
    ) -> None:
        """`on_block` runs once the view has moved past the block, and returns my timings for it.

        The view starts before the first of `gaps`. The stored blocks beyond each go to `commit`.
        """
        self._gaps, self._commit = gaps, commit
        self._stored: Sequence[Commit] = ()
        self._ctx, self._on_block, self._on_saved = ctx, on_block, on_saved
        self.last = last
        self._saved_height = ctx.view.state.height
        self._doubted = self._contradicted = False
        self._check_at = 0.0
        self._dropped = 0, 0.0
        """The height of the last certified block that I said I had dropped, and when to say so again."""
        self._find_myself(0)

    @property
    def durable(self) -> bool:
        """My ledger is saved and whole, and nothing says that it is a second one."""
        return self._saved_height == self._ctx.view.state.height and not (self.mending or self._doubted)

    @property
    def mending(self) -> bool:
        """My disk has later blocks than my view, so I may neither vote nor say where the run stands."""
        return self._ctx.view.state.height < self._gaps.end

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
        return anchor is None or (self._ctx.view.state.height >= anchor[0] and not self._doubted)

    def compare_with_invitation(self, then: Callable[[], None]) -> None:
        """Call at a start. Later blocks are compared as they come."""
        ctx, anchor, known = self._ctx, self._ctx.options.anchor, self._ctx.options.trust

        def compare(named: bytes, stored: list[Commit]) -> None:
            listed = known is None or lists(known, ctx.view.state.membership.members)
            self._doubted = self._contradicted = not listed or any(
                digest(c.block) != named for c in stored[:1]
            )
            return ctx.refused(HELD_LEDGER, Turn.HELD_LEDGER) if self._contradicted else then()

        if anchor and self.anchored:
            self._doubted = True
            ctx.forever.run(ReadCommits(anchor[0]), partial(compare, anchor[1]))

    def jump(self, base: SaveBase, then: Callable[[], None]) -> None:
        """Go on from a proved base. `then` runs once that is saved."""
        ctx, known = self._ctx, len(self._ctx.view.state.membership.members)

        def saved(_: None) -> None:
            then()
            self._saved(state, base.commits[-1])

        before = ctx.view.state.amendments
        ctx.view, self.last, state = base.view, base.commits[-1], base.view.state
        self._find_myself(known)
        ctx.note("snapshot", height=state.height, step=state.training.step)
        self._report_amendments(before, None)
        ctx.forever.run(base, saved)

    def extend(self, commits: Sequence[Commit]) -> bool:
        """Accept commits up to the first that is not valid. Returns whether there were any."""
        ctx, accepted, bases, handovers = self._ctx, [], [], []
        for commit in commits[: max(0, self._saved_height + MAX_UNSAVED_BLOCKS - ctx.view.state.height)]:
            known = len(ctx.view.state.membership.members)
            foreign = self.mending and commits is not self._stored
            if ctx.outdated or (foreign and not self._gaps.is_filled_by(ctx.view.height, commit)):
                break
            try:
                block, view = ledger.accept(ctx.view, commit, vouched=True)
            except Invalid as error:
                self._check_own_state()
                if not isinstance(error, Forged):
                    self._report_dropped(commit, error)
                break
            if (anchor := ctx.options.anchor) and anchor[0] == block.height and anchor[1] != view.state.tip:
                ctx.refused(SECOND_LEDGER, Turn.SECOND_LEDGER)
                break
            if view.state.training.checkpoint != ctx.view.state.training.checkpoint:
                bases.append(view.state)
            old, new = ctx.view.grid.voters, view.grid.voters
            if min(len(old), len(new)) < FEW_VOTERS and old != new:
                handovers.append(commit)
            before, ctx.view = ctx.view.state.amendments, view
            accepted.append(commit)
            self.last = commit
            self._find_myself(known)
            self._report(block, commit.certificate.round, self._on_block(block))
            self._report_amendments(before, view.state.training.step)
        state = ctx.view.state
        if accepted:
            ctx.forever.run(
                SaveCommits(accepted, ctx.view, bases, handovers), lambda _: self._saved(state, accepted[-1])
            )
        return bool(accepted)

    def _saved(self, state: State, last: Commit) -> None:
        ctx, self._saved_height = self._ctx, state.height
        self._on_saved(state, last)
        if self.mending and state is ctx.view.state:
            ctx.forever.run(ReadCommits(ctx.view.height), partial(self._go_on, ctx.view.height))

    def _check_own_state(self) -> None:
        """With one flipped bit in it I would refuse every block, and nothing would say so."""
        if self.last and self._ctx.now >= self._check_at:
            self._check_at = self._ctx.now + CHECK_SECONDS
            if decode_block(self.last.block).seal != seal_of(self._ctx.view.state):
                raise Damaged("the ledger's state has changed in this peer's memory: start it again")

    def _report_dropped(self, commit: Commit, error: Invalid) -> None:
        """Only if its proofs hold, or any neighbour could raise the alarm."""
        ctx, height = self._ctx, self._ctx.view.height
        if (height, ctx.now) >= self._dropped:
            with suppress(Invalid):
                ledger.certified(ctx.view, commit)
                self._dropped = height, ctx.now + REPEAT_SECONDS
                reason = f"the voters have certified a block {height:,} that this peer cannot follow: {error}"
                ctx.note("unfollowed", height=height, reason=reason)

    def _go_on(self, start: int, stored: list[Commit]) -> None:
        if start == self._ctx.view.height and stored:
            self._stored = stored
            self._commit(stored)
        elif start == self._ctx.view.height:
            self._gaps = self._gaps._replace(blocks={start: None, **self._gaps.blocks})

    def _report(self, block: Block, round: int, marks: dict[str, float]) -> None:
        ctx, place = self._ctx, {"height": block.height, "step": block.step}
        ctx.note("committed", **place, round=round, marks=marks)
        for news in ctx.view.news:
            jury = len(news.case.panels[-1]) if news.case and news.case.panels else 0
            ctx.note(news.event, peer=news.peer, reason=news.reason, **place, jury=jury)

    def _report_amendments(self, before: Amendments, step: int | None) -> None:
        """After a snapshot, only changes of settings still show their own steps."""
        ctx, record = self._ctx, self._ctx.view.state.amendments
        if record.enacted != before.enacted:
            steps = {each.number: each.after for each in record.editions if each.number > before.enacted}
            for number in sorted({*steps, record.enacted}):
                ctx.note("amended", number=number, step=steps.get(number, step))
        elif before.pending and not record.pending:
            ctx.note("lapsed", number=record.count, step=step)

    def _find_myself(self, start: int) -> None:
        ctx, members = self._ctx, self._ctx.view.state.membership.members
        if ctx.me == NOBODY:
            mine = (
                peer for peer in range(start, len(members)) if members[peer].key == ctx.options.identity.key
            )
            ctx.me = PeerId(next(mine, NOBODY))
