"""Replacing stored blocks that go bad while I run. I have no use for them, but others may have no other."""

from contextlib import suppress
from functools import partial
from typing import NamedTuple

from swarmgrad.errors import Invalid
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import MendCommits, ReadCommits, Replay
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.commits import Commit
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.sync_messages import Commits, WantCommits

PAGE_BLOCKS = 32
RETRY_SECONDS, LEAD_SECONDS = 2.0, 30.0


class _Lead(NamedTuple):
    """The valid start of one peer's copy of a run of damaged blocks. Only a sound block can confirm it."""

    sender: PeerId
    commits: tuple[Commit, ...]
    after: View


class Mender:
    """A copy's certificates can be checked only with the state before it, so I replay my ledger to there."""

    def __init__(self, ctx: Core) -> None:
        self._ctx, self._through = ctx, 0
        self._view: View | None = None
        """Before the damaged block that I am asking for."""
        self._useless: set[PeerId] = set()
        """Their copies did not mend it. A liar could otherwise always answer first."""
        self._timer = ctx.forever.child()
        self._lead: _Lead | None = None
        self._asked: PeerId | None = None
        """Only it may begin a lead, or a liar that never finishes one could always be first."""

    def check(self, through: int) -> None:
        """Some block up to this one, which I have saved, is damaged."""
        ctx, idle = self._ctx, not self._through
        self._through = max(self._through, through)
        if idle and through:
            self._replay(ledger.first_view(ctx.view))

    def _replay(self, view: View) -> None:
        def replayed(after: View | None) -> None:
            if after:
                return self._replay(after)
            self._ctx.note("damaged", height=view.height)
            return self._ask(view)

        if view.height > self._through:
            self._through = 0
        else:
            last = min(view.last_height + PAGE_BLOCKS, self._through)
            self._ctx.forever.run(Replay(view, last), replayed)

    def _ask(self, view: View, lead: _Lead | None = None) -> None:
        def looked(after: View | None) -> None:
            """I may have pruned the block meanwhile."""
            self._view = None
            return self._replay(after) if after else self._ask(view)

        ctx = self._ctx
        self._view, self._lead, self._asked = view, lead, None
        if lead:
            ctx.send([lead.sender], WantCommits(lead.after.height))
        elif sources := sorted(ctx.member_links - self._useless):
            self._asked = ctx.random.choice(sources)
            ctx.send([self._asked], WantCommits(view.height))
        self._timer = ctx.forever.child()
        wait = LEAD_SECONDS if lead else RETRY_SECONDS
        self._timer.after(wait, lambda: self._timer.run(Replay(view, view.height), looked))

    def offer(self, sender: PeerId, page: Commits) -> None:
        ctx, view = self._ctx, self._view
        if view is None or sender < 0 or sender in self._useless:
            return
        lead = self._lead or _Lead(sender, (), view)
        if (sender, page.start) != (lead.sender, lead.after.height):
            return
        commits = (*lead.commits, *page.commits)

        def mended(after: View | None) -> None:
            if after:
                ctx.note("mended", height=view.height)
                self._useless.clear()
                return self._replay(after)
            end = _after(ctx, lead.after, page.commits) if lead.commits or sender == self._asked else None
            if end and end.height < ctx.view.height:
                return ctx.forever.run(ReadCommits(end.height), partial(go_on, _Lead(sender, commits, end)))
            return give_up()

        def go_on(longer: _Lead, sound: list[Commit]) -> None:
            return give_up() if sound else self._ask(view, longer)

        def give_up() -> None:
            self._useless.add(sender)
            self._ask(view)

        self._view = None
        self._timer.close()
        ctx.forever.run(MendCommits(view, commits, ctx.view.tip), mended)


def _after(ctx: Core, view: View, commits: tuple[Commit, ...]) -> View | None:
    with suppress(Invalid):
        for commit in commits:
            view = ledger.accept(view, commit, trust_voters=True)
        return view if commits else None
    return None
