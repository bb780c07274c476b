"""Finding out whether my key has voted on another ledger of this run, which only a copy of me can have done.

Nothing else about a rival ledger stops a peer, since whoever was the only voter can sign one at any time.
"""

from collections.abc import Callable

from swarmgrad.crypto.hashing import digest
from swarmgrad.protocol.context import NOBODY, Context
from swarmgrad.protocol.jobs import ReadCommits
from swarmgrad.protocol.lifecycle import Turn
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Commit, Phase, decode_block
from swarmgrad.protocol.types.messages import Compare, Rival, Status
from swarmgrad.protocol.types.run import PeerId

VOTED_ELSEWHERE = "this peer's key has voted on another ledger of this run"
PAUSE_SECONDS = 0.1
"""Before each read for a peer, which bounds what a liar can cost me."""
FAR_BLOCKS = 16
"""No vote of a peer that takes part is so far ahead of its ledger."""
SEARCH_SECONDS = 3.0
"""A search that has been quiet for so long is over, and may begin again."""


class Rivals:
    """Two peers bisect their ledgers, and show each other the second block after the last common one.

    The first could hold an honest vote from a round that failed. The second has a parent that the other peer
    never had, and is early enough for that peer to know the keys of its voters. A block that either has
    pruned counts as common, so the search ends among those that both hold.
    """

    def __init__(self, ctx: Context, has_resumed: Callable[[], bool]) -> None:
        self._ctx, self._has_resumed = ctx, has_resumed
        self._reading: set[tuple[PeerId, bool]] = set()
        self._busy_until: dict[PeerId, float] = {}
        self._stranger = NOBODY
        """The one guest that I compare with. A ledger that is old enough lists none of the members."""

    def on_stray(self, peer: PeerId, commit: Commit) -> None:
        """`peer` has offered a next block that my ledger rejects."""
        state = self._ctx.view.state
        quiet = self._ctx.now >= self._busy_until.get(peer, 0)
        if quiet and state.height and decode_block(commit.block).parent != state.tip:
            self._stranger = self._stranger if self._ctx.serves(peer) else peer
            self._narrow(peer, 0, state.height)

    def on_status(self, peer: PeerId, status: Status, last: Commit | None) -> None:
        """A copy that is far behind its own key's last vote may hold no block that I could compare."""
        behind = peer >= 0 and not status.blank and status.height + FAR_BLOCKS < self._ctx.view.height
        if behind and last and bitmap.contains(last.certificate.signers, peer):
            self._show(peer, self._ctx.view.state.height)

    def on_message(self, peer: PeerId, message: Compare | Rival) -> None:
        if self._ctx.serves(peer) or peer == self._stranger:
            if isinstance(message, Rival):
                self._judge(peer, message.commit)
            else:
                self._compare(peer, message)

    def _compare(self, peer: PeerId, asked: Compare) -> None:
        common, parted = asked.common, asked.parted
        middle = (common + parted) // 2

        def compare(own: Commit) -> None:
            self._narrow(peer, *((middle, parted) if digest(own.block) == asked.block else (common, middle)))

        if middle > common:
            self._read(peer, middle, compare, lambda: self._narrow(peer, middle, parted))
        else:
            self._show(peer, parted + 1)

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
            self._show(peer, parted + 1)

    def _show(self, peer: PeerId, height: int) -> None:
        if self._ctx.serves(peer):
            self._read(peer, height, lambda own: self._ctx.send([peer], Rival(own)))

    def _judge(self, peer: PeerId, commit: Commit) -> None:
        ctx, view, certificate = self._ctx, self._ctx.view, commit.certificate
        block, signers = decode_block(commit.block), bitmap.unpack(certificate.signers)

        def judge(parent: Commit | None) -> None:
            vote = view.domain.vote(block.height, certificate.round, Phase.PRECOMMIT, digest(commit.block))
            foreign = parent is None or block.parent != digest(parent.block)
            if foreign and view.certificates.verify_bls(signers, vote, certificate.signature):
                ctx.refused(VOTED_ELSEWHERE, Turn.VOTED_ELSEWHERE)

        if ctx.me in signers and signers[-1] < len(view.state.membership.members):
            if block.height <= view.height + FAR_BLOCKS:
                self._read(peer, block.height - 1, judge, judging=True)
            elif self._has_resumed():
                self._read(peer, view.state.height, lambda _: judge(None), judging=True)

    def _read(
        self,
        peer: PeerId,
        height: int,
        then: Callable[[Commit], None],
        otherwise: Callable[[], None] = lambda: None,
        judging: bool = False,
    ) -> None:
        """What is dropped here comes up again with the next stray block."""
        scope, turn = self._ctx.forever, (peer, judging)

        def read(commits: list[Commit]) -> None:
            self._reading.discard(turn)
            return then(commits[0]) if commits else otherwise()

        if turn not in self._reading and 1 <= height < self._ctx.view.height:
            self._reading.add(turn)
            busy = {other: end for other, end in self._busy_until.items() if end > self._ctx.now}
            self._busy_until = busy | {peer: self._ctx.now + SEARCH_SECONDS}
            scope.after(PAUSE_SECONDS, lambda: scope.run(ReadCommits(height), read))
