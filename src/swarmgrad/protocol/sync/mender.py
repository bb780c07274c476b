"""Replacing stored blocks that go bad while I run. I have no use for them, but others may have no other."""

from swarmgrad.protocol.context import Context
from swarmgrad.protocol.jobs import FindBans, MendCommits
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state.state import Case
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.messages import Commits, WantCommits
from swarmgrad.protocol.types.run import PeerId

PAGE_BLOCKS = 32
RETRY_SECONDS = 2.0


class Mender:
    """A copy's certificates can be checked only with the state before it, so I replay my ledger to there."""

    def __init__(self, ctx: Context) -> None:
        self._ctx, self._through = ctx, 0
        self._view: View | None = None
        """Before the damaged block that I am asking for."""
        self._useless: set[PeerId] = set()
        """Their copies did not mend it. A liar could otherwise always answer first."""
        self._timer = ctx.forever.child()

    def check(self, through: int) -> None:
        """Some block up to this one, which I have saved, is damaged."""
        ctx, idle = self._ctx, not self._through
        self._through = max(self._through, through)
        if idle and through:
            self._replay(ledger.genesis(ctx.view.run, ctx.view.domain.run_id, ctx.view.verifier))

    def _replay(self, view: View) -> None:
        def replayed(result: tuple[View, list[Case]] | None) -> None:
            if result:
                return self._replay(result[0])
            self._ctx.note("damaged", height=view.height)
            return self._ask(view)

        if view.height > self._through:
            self._through = 0
        else:
            last = min(view.state.height + PAGE_BLOCKS, self._through)
            self._ctx.forever.run(FindBans(view, last), replayed)

    def _ask(self, view: View) -> None:
        def looked(result: tuple[View, list[Case]] | None) -> None:
            """I may have pruned the block meanwhile."""
            self._view = None
            return self._replay(result[0]) if result else self._ask(view)

        ctx = self._ctx
        self._view = view
        if sources := sorted(ctx.member_links - self._useless):
            ctx.send([ctx.random.choice(sources)], WantCommits(view.height))
        self._timer = ctx.forever.child()
        self._timer.after(RETRY_SECONDS, lambda: self._timer.run(FindBans(view, view.height), looked))

    def offer(self, sender: PeerId, page: Commits) -> None:
        ctx, view = self._ctx, self._view
        if view is None or page.start != view.height or sender < 0 or sender in self._useless:
            return

        def mended(after: View | None) -> None:
            if after:
                ctx.note("mended", height=view.height)
                self._useless.clear()
                self._replay(after)
            else:
                self._useless.add(sender)
                self._ask(view)

        self._view = None
        self._timer.close()
        ctx.forever.run(MendCommits(view, page.commits, ctx.view.state.tip), mended)
