"""Comparing notes with neighbours, and fetching the blocks that I have missed."""

from collections.abc import Callable, Collection
from statistics import median_low
from typing import Literal

from msgspec.structs import replace

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import FindFirst, ReadCommits
from swarmgrad.protocol.effects import Urgency
from swarmgrad.protocol.net.relayed import Relayed
from swarmgrad.protocol.sync.chain import MAX_UNSAVED_BLOCKS
from swarmgrad.protocol.sync.mender import Mender
from swarmgrad.protocol.types.commits import Commit
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.sync_messages import MAX_COMMITS, Commits, Pruned, Status

RETRY_SECONDS = 0.5
"""My first guess of how long a peer takes to send blocks."""
PAGE_SECONDS = 5.0
"""I ask a peer for the same full page no sooner than this. On a slow line, copies would hold up the next."""
NEAR_BLOCKS = 4
"""A peer that is at most so many blocks behind counts as abreast."""


class Sync:
    def __init__(
        self, ctx: Core, relayed: Relayed, status: Callable[[], Status], yields: Callable[[], bool]
    ) -> None:
        """I ask for no blocks while `yields` holds."""
        self._ctx, self._relayed, self._status, self._yields = ctx, relayed, status, yields
        self.mender = Mender(ctx)
        self.saved_height = ctx.view.last_height
        self._last_saved: Commit | None = None
        self._ahead: dict[PeerId, int] = {}
        self._callers: set[PeerId] = set()
        """Those that are ahead, they say, and that I did not choose. They may be any number of liars."""
        self._waiting: PeerId | None = None
        self._asked_at = 0.0
        self._timer = ctx.forever.child()
        self._reading: set[PeerId] = set()
        self._heights: dict[PeerId, int] = {}
        self._greatest_height = 0
        self._followers: dict[PeerId, int] = {}
        """Who waits for which block that I have not saved yet."""
        self._served: dict[PeerId, int] = {}
        """The height up to which I have sent each peer blocks."""
        self._pages: dict[PeerId, tuple[int, float]] = {}
        """Where the full page that I last asked each peer for begins, and when I asked."""

    @property
    def _backlogged(self) -> bool:
        """I would have to discard any blocks, and a peer sends the same ones only so often."""
        return self._ctx.view.last_height >= self.saved_height + MAX_UNSAVED_BLOCKS

    def say(
        self,
        mode: Literal["hello", "tell", "ask", "follow"],
        peers: list[PeerId],
        urgency: Urgency = "control",
    ) -> None:
        discarding = self._backlogged or not self._ctx.life.takes_blocks
        if mode in ("ask", "follow") and (discarding or self._yields()):
            mode = "hello"
        elif mode in ("ask", "follow"):
            peers = [peer for peer in peers if self._may_ask(peer)]
        self._ctx.send(peers, replace(self._status(), mode=mode), urgency=urgency)

    def _may_ask(self, peer: PeerId) -> bool:
        height, now = self._ctx.view.height, self._ctx.now
        if self._heights.get(peer, 0) >= height + MAX_COMMITS:
            start, asked_at = self._pages.get(peer, (0, now))
            if start == height and now < asked_at + PAGE_SECONDS:
                return False
            self._pages[peer] = height, now
        return True

    def saved(self, height: int, commit: Commit) -> None:
        held_back = self._backlogged
        self.saved_height, self._last_saved = height, commit
        if held_back:
            self._pursue()
        followers, self._followers = self._followers, {}
        for peer, start in sorted(followers.items()):
            self.send_commits(peer, start)

    def forget(self, peer: PeerId) -> None:
        self._followers.pop(peer, None)
        self._heights.pop(peer, None)
        self._served.pop(peer, None)
        self._pages.pop(peer, None)
        self._ahead.pop(peer, None)
        if peer == self._waiting:
            self._pursue()

    def is_ahead(self, peer: PeerId) -> bool:
        return self._ahead.get(peer, 0) > self._ctx.view.height

    def is_abreast(self, chosen: Collection[PeerId]) -> bool:
        has_witness = not self._heights.keys().isdisjoint(chosen) or bool(self._witnessed(chosen))
        return has_witness and not self.is_behind(chosen)

    def is_behind(self, chosen: Collection[PeerId]) -> bool:
        """Most of these, when they last said, were far ahead. Until one has said, I am neither."""
        # A peer asks this after each status, and a relay has the heights of a thousand.
        is_anybody_ahead = self._greatest_height > self._ctx.view.height + NEAR_BLOCKS
        return is_anybody_ahead and self.lag(chosen) > NEAR_BLOCKS

    def lag(self, chosen: Collection[PeerId]) -> int:
        """By how many blocks most of these were ahead."""
        return max(0, median_low(self._witnessed(chosen) or [0]) - self._ctx.view.height)

    def level_with(self, peers: Collection[PeerId]) -> int:
        """How many of these, when they last said, were not far ahead."""
        most = self._ctx.view.height + NEAR_BLOCKS
        return sum(peer in peers and height <= most for peer, height in self._heights.items())

    def _witnessed(self, chosen: Collection[PeerId]) -> list[int]:
        """The heights of those whom I chose. Callers may be any number of liars.

        But all whom I can dial may be hostile or gone, so voters count instead once most must be honest.
        """
        view = self._ctx.view
        voters = view.voters.intersection(self._heights)
        asked = voters if len(voters) > 2 * view.hostile else chosen
        return [height for peer, height in self._heights.items() if peer in asked]

    def hear(self, peer: PeerId, height: int, *, chosen: bool) -> None:
        self._heights[peer], self._greatest_height = height, max(height, self._greatest_height)
        if height > self._ctx.view.height:
            self.notice(peer, height, chosen=chosen)

    def notice(self, peer: PeerId, height: int, *, chosen: bool) -> None:
        """A peer claims to be at a later height. A false claim costs me one request to it."""
        self._ahead[peer] = height
        (self._callers.discard if chosen else self._callers.add)(peer)
        if self._waiting is None or (self._waiting in self._callers and self._is_promising(peer)):
            self._pursue()

    def _pursue(self) -> None:
        ctx = self._ctx
        self._timer.close()
        self._ahead = {p: height for p, height in self._ahead.items() if self.is_ahead(p) and p in ctx.links}
        self._callers &= self._ahead.keys()
        self._waiting, sources = None, sorted(self._ahead)
        if any(map(self._is_promising, sources)):
            sources = [peer for peer in sources if peer not in self._callers]
        if sources and not self._backlogged:
            peer = min(ctx.random.sample(sources, min(3, len(sources))), key=self._silence)
            self._waiting = peer
            self.say("ask", [peer])
            self._timer = ctx.forever.child()
            usual = ctx.pace.typical("sync", RETRY_SECONDS)
            self._asked_at = ctx.now
            self._timer.after(
                max(2 * usual, min(RETRY_SECONDS, ctx.step_seconds)), lambda: self._abandon(peer)
            )

    def _is_promising(self, peer: PeerId) -> bool:
        return peer not in self._callers and not self._silence(peer)

    def _silence(self, peer: PeerId) -> int:
        return self._ctx.detector.silence(peer, "sync")

    def _abandon(self, peer: PeerId) -> None:
        if self.is_ahead(peer):
            self._ctx.detector.timed_out(peer, "sync")
        self._ahead.pop(peer, None)
        self._pursue()

    def answered(self, peer: PeerId) -> None:
        if peer == self._waiting:
            self._ctx.pace.record("sync", self._ctx.now - self._asked_at, peer)
            self._ctx.detector.answered(peer, "sync", late=True)
            self._pursue()

    def _send(self, peer: PeerId, start: int, commits: list[Commit]) -> Urgency:
        """A short request draws a long answer, so only a member's first for the last blocks is urgent."""
        ctx = self._ctx
        if (ban := ctx.view.membership.banned_at.get(peer)) is not None:
            commits = commits[: max(0, ban + 1 - start)]
        # A newcomer has a seat at once, and may know no other address until it has read of that.
        near = MAX_COMMITS if peer >= 0 and not ctx.view.state.roll.voted[peer] else NEAR_BLOCKS
        urgent = peer >= 0 and start >= max(ctx.view.height - near, self._served.get(peer, 0))
        urgency: Urgency = "control" if urgent else "background"
        if urgent or peer < 0:
            self._served[peer] = start + len(commits)
        if commits:
            ctx.send([peer], Commits(start, tuple(commits)), urgency=urgency, relay=not urgent)
        return urgency

    def is_reading_for(self, peer: PeerId) -> bool:
        """Another request for a page would be dropped, and so must not be charged."""
        return peer in self._reading

    def send_commits(self, peer: PeerId, start: int) -> None:
        """Now, or once I have saved the first. Newcomers that it seats could go on without its voters."""
        ctx = self._ctx

        def explain(first: int) -> None:
            banned = peer in ctx.view.membership.banned
            return ctx.send([peer], Pruned(first, banned)) if 0 < start < first else self.mender.check(start)

        def send(commits: list[Commit]) -> None:
            self._reading.discard(peer)
            if not commits:
                ctx.forever.run(FindFirst(), explain)
            urgency = self._send(peer, start, commits)
            if start + len(commits) <= self.saved_height:
                self.say("tell", [peer], urgency)

        if start > self.saved_height:
            self._followers[peer] = start
        elif start == self.saved_height and self._last_saved:
            is_repeat = start < self._served.get(peer, 0)
            if not is_repeat or self._relayed.may_repeat(peer, len(self._last_saved.block)):
                send([self._last_saved])
        elif peer not in self._reading:
            self._reading.add(peer)
            ctx.forever.run(ReadCommits(max(start, 1)), send)
