"""Noticing that this run has another ledger, and whether my own key has voted on it.

A peer reports every rival that is proved, or that more members name than can be hostile. Only its own vote
there stops it, which a copy of it must have cast, since whoever was the only voter can sign a rival at any
time.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import partial

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid
from swarmgrad.protocol.core import NOBODY, Core
from swarmgrad.protocol.core_jobs import ReadCommits, ReadFingerprint
from swarmgrad.protocol.lifecycle import Turn
from swarmgrad.protocol.net.errands import Errands
from swarmgrad.protocol.net.relayed import Relayed
from swarmgrad.protocol.rules import proofs
from swarmgrad.protocol.sync.skipped import Skipped, most_hostile
from swarmgrad.protocol.sync.snapshots import certifiers
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Commit, Phase
from swarmgrad.protocol.types.run import PeerId, name_peers
from swarmgrad.protocol.types.sync_messages import Compare, Rival, Status

VOTED_ELSEWHERE = "this peer's key has voted on another ledger of this run"
PAUSE_SECONDS = 0.1
"""Before each read for a peer, which bounds what a liar can cost me."""
FAR_BLOCKS = 16
"""No vote of a peer that takes part is so far ahead of its ledger."""
SEARCH_SECONDS = 3.0
"""A search that has been quiet for so long is over, and may begin again."""
WITHHELD_SECONDS = 30.0
"""A member that is ahead, and whose blocks have not come in so long, may not have me on its ledger."""


class Rivals:
    """Two peers bisect their ledgers, and show each other the two blocks after the last common one.

    The first has the same voters on both, so its certificate proves the fork. But it could hold an honest
    vote from a round that failed. The second has a parent that the other peer never had, and is early enough
    for that peer to know the keys of its voters. A block that either has pruned counts as common, so the
    search ends among those that both hold.

    Where the ledgers parted at a pruned block, no later certificate proves anything, since the voters may
    differ. So each block that a member shows also counts as its word on that height.
    """

    def __init__(self, ctx: Core, relayed: Relayed, has_resumed: Callable[[], bool]) -> None:
        self._ctx, self._relayed, self._has_resumed = ctx, relayed, has_resumed
        self._errands = Errands(ctx)
        self.skipped = Skipped(ctx, self._errands, self._hear_dissent)
        self._busy_until: dict[PeerId, float] = {}
        self._stranger = NOBODY
        """The one guest that I compare with. A ledger that is old enough lists none of the members."""
        self._claims: set[PeerId] = set()
        """The members whose word that they are ahead I have yet to look into."""
        self._reported: set[bytes] = set()
        """The signers of each rival. A liar that signs many neither fills the log nor hides another."""
        self._dissenters: set[PeerId] = set()
        """The members who have shown a block that is not the one of my ledger."""

    def on_stray(self, peer: PeerId, commit: Commit) -> None:
        """`peer` has offered a next block that my ledger rejects."""
        if decode_block(commit.block).parent != self._ctx.view.tip:
            self._search(peer)

    def _search(self, peer: PeerId) -> None:
        ctx = self._ctx
        if ctx.now >= self._busy_until.get(peer, 0) and ctx.view.last_height:
            self._stranger = self._stranger if ctx.serves(peer) else peer
            self._narrow(peer, 0, ctx.view.last_height)

    def on_status(self, peer: PeerId, status: Status, last: Commit | None) -> None:
        """For the rivals of which no stray block would come."""
        ctx, view = self._ctx, self._ctx.view
        if peer < 0 or status.blank or not last:
            return
        at_rest = view.step >= ctx.last_step or view.paused
        if status.height > view.height:
            self._await(peer, status.height)
        elif status.height == view.height and status.mode == "hello" and at_rest:
            ctx.send([peer], Compare(view.last_height - 1, view.height, view.tip))
        elif status.height + FAR_BLOCKS < view.height and bitmap.contains(last.certificate.signers, peer):
            # A copy that is far behind its own key's last vote may hold no block that I could compare.
            self._read(peer, view.last_height, lambda own: ctx.send([peer], Rival(own)), lane="last")

    def _await(self, peer: PeerId, claimed: int) -> None:
        ctx, height = self._ctx, self._ctx.view.height

        def look() -> None:
            self._claims.discard(peer)
            catching_up = ctx.view.height > height and not self._has_resumed()
            if ctx.view.height < claimed and peer in ctx.links and not catching_up:
                self._search(peer)

        if peer not in self._claims:
            self._claims.add(peer)
            ctx.forever.after(WITHHELD_SECONDS, look)

    def on_message(self, peer: PeerId, message: Compare | Rival) -> None:
        ctx, view = self._ctx, self._ctx.view
        if not ctx.serves(peer) and ctx.now >= self._busy_until.get(self._stranger, 0):
            self._stranger = peer
        if ctx.serves(peer) or peer == self._stranger:
            if isinstance(message, Rival):
                self._judge(peer, message.commit)
                self._weigh(peer, message.commit.block)
            elif message.common + 1 != view.last_height or message.parted != view.last_height + 1:
                self._compare(peer, message)
            elif message.block != view.tip:
                self._search(peer)

    def _compare(self, peer: PeerId, asked: Compare) -> None:
        common, parted = asked.common, asked.parted
        middle = (common + parted) // 2

        def compare(own: Commit) -> None:
            self._narrow(peer, *((middle, parted) if digest(own.block) == asked.block else (common, middle)))

        if middle > common:
            self._read(peer, middle, compare, lambda: self._narrow(peer, middle, parted))
        else:
            self._show(peer, parted, parted + 1)

    def _narrow(self, peer: PeerId, common: int, parted: int) -> None:
        send, middle = self._ctx.send, (common + parted) // 2
        if middle > common:
            self._read(
                peer,
                middle,
                lambda own: send([peer], Compare(common, parted, digest(own.block))),
                lambda: self._narrow(peer, middle, parted),
            )
        else:
            send([peer], Compare(common, parted, digest(b"")))
            self._show(peer, parted, parted + 1)

    def _show(self, peer: PeerId, *heights: int) -> None:
        def show(own: Commit | None = None) -> None:
            if own and self._relayed.may_repeat(peer, len(own.block)):
                self._ctx.send([peer], Rival(own))
            self._show(peer, *held[1:])

        if (held := [each for each in heights if each < self._ctx.view.height]) and self._ctx.serves(peer):
            self._read(peer, held[0], show, show)

    def _judge(self, peer: PeerId, commit: Commit) -> None:
        view, block = self._ctx.view, decode_block(commit.block)
        lane = "odd" if block.height % 2 else "even"
        stop = partial(self._ctx.refused, VOTED_ELSEWHERE, Turn.VOTED_ELSEWHERE)

        def judge_far(own: Commit) -> None:
            if self._has_my_vote(commit):
                # The other peer learns of my ledger only from this block, or from our search.
                self._ctx.send([peer], Rival(own))
                self._ctx.forever.after(SEARCH_SECONDS, stop)

        def judge(parent: Commit | None = None) -> None:
            if parent and block.parent != digest(parent.block) and self._has_my_vote(commit):
                stop()
            self._read(peer, block.height, lambda own: self._report(commit, own, parent), lane=lane)

        if block.height == 1:
            judge()
        elif block.height <= view.height + FAR_BLOCKS:
            self._read(peer, block.height - 1, judge, judge, lane)
        elif self._has_resumed():
            self._read(peer, view.last_height, judge_far, lane=lane)

    def _weigh(self, peer: PeerId, shown: bytes) -> None:
        """Count a member's block against my ledger where no certificate could prove it a rival."""
        block = decode_block(shown)

        def compare_parents(own: Commit) -> None:
            if decode_block(own.block).parent != block.parent:
                self._hear_dissent(peer, block.height)

        def compare_fingerprint(mine: bytes) -> None:
            if not mine:
                self.skipped.judge(peer, block.height, shown)
            elif not digest(shown).startswith(mine):
                self._hear_dissent(peer, block.height)

        if peer >= 0 and peer not in self._dissenters:
            pruned = partial(self._ctx.forever.run, ReadFingerprint(block.height), compare_fingerprint)
            self._read(peer, block.height, compare_parents, pruned, lane=f"word {block.height % 2}")

    def _hear_dissent(self, peer: PeerId, height: int) -> None:
        ctx = self._ctx
        census, hostile = ctx.view.state.roll.census, most_hostile(ctx.view)
        # Only among the present census are the hostile so few.
        self._dissenters &= census.members
        was_reported = len(self._dissenters) > hostile
        self._dissenters |= census.members & {peer}
        if len(self._dissenters) > hostile and not (was_reported or self._reported):
            peers = sorted(self._dissenters)
            reason = f"{name_peers(peers)} showed a second ledger, with another block {height:,}"
            ctx.note("rival", height=height, peers=peers, reason=reason)

    def _has_my_vote(self, commit: Commit) -> bool:
        view, proof, signers = self._ctx.view, commit.certificate, bitmap.unpack(commit.certificate.signers)
        if self._ctx.me not in signers or signers[-1] >= len(view.membership.members):
            return False
        height = decode_block(commit.block).height
        vote = view.domain.vote(height, proof.round, Phase.PRECOMMIT, digest(commit.block))
        return view.certificates.verify_bls(signers, vote, proof.signature)

    def _report(self, rival: Commit, own: Commit, parent: Commit | None) -> None:
        """If the voters of my own block have certified both. Mine is checked too, in case of rot."""
        ctx, block, signers = self._ctx, decode_block(own.block), rival.certificate.signers
        if rival.block != own.block and signers not in self._reported:
            linked = parent and digest(parent.block) == block.parent
            voters = (
                bitmap.pack(proofs.seated_by(parent)) if parent and linked else certifiers(ctx, ctx.view, own)
            )
            with suppress(Invalid):
                for commit in rival, own:
                    proofs.check_certificates(ctx.view, [commit], voters)
                self._reported.add(signers)
                peers = bitmap.unpack(signers)
                reason = f"{name_peers(peers)} signed a second ledger, with another block {block.height:,}"
                ctx.note("rival", height=block.height, peers=peers, reason=reason)

    def _read(
        self,
        peer: PeerId,
        height: int,
        then: Callable[[Commit], None],
        otherwise: Callable[[], None] = lambda: None,
        lane: str = "search",
    ) -> None:
        """One at a time in each lane. What is dropped comes up again with the next stray block."""

        def read(commits: list[Commit]) -> None:
            return then(commits[0]) if commits else otherwise()

        is_held = 1 <= height < self._ctx.view.height
        if is_held and self._errands.run(peer, lane, PAUSE_SECONDS, ReadCommits(height, 1), read):
            busy = {other: end for other, end in self._busy_until.items() if end > self._ctx.now}
            self._busy_until = busy | {peer: self._ctx.now + SEARCH_SECONDS}
