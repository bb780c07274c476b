"""Getting an owed slice to its owner before it falls due, so that a slow uplink delays nobody.

A slice that missed its step is due again some steps later. Its sender uploads it in between, behind all that
a step waits for, and then has only to sign for it.
"""

from collections import Counter
from collections.abc import Callable, Iterable
from typing import NamedTuple

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.context import Context, Scope
from swarmgrad.protocol.rules.parts.debts import LANES, RESEND_STEPS, onward, unpaid
from swarmgrad.protocol.types.messages import Deposit, Kept
from swarmgrad.protocol.types.run import PeerId

KEPT_HEIGHTS = LANES + 2
"""How long an owner keeps a deposited slice."""


class _Left(NamedTuple):
    height: int
    confirmed: bool


class Deposits:
    """Both sides: what I have left with owners, and what I keep as one."""

    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._left: dict[tuple[bytes, PeerId], _Left] = {}
        """By a slice's digest and its owner."""
        self._kept: dict[bytes, PeerId] = {}
        """The sender of each slice that I keep."""
        self._awaited: dict[tuple[PeerId, bytes], tuple[Scope, Callable[[Blob], None]]] = {}

    def leave(self, blob: Blob, owner: PeerId) -> None:
        if not self.is_left(blob, owner):
            self._left[blob.digest, owner] = _Left(self._ctx.exchanges, confirmed=False)
            self._ctx.send([owner], Deposit(), blob, "background", relay=True)

    def is_left(self, blob: Blob, owner: PeerId) -> bool:
        return (blob.digest, owner) in self._left

    def is_under_way(self, blob: Blob, owner: PeerId) -> bool:
        return self.is_left(blob, owner) and not self._left[blob.digest, owner].confirmed

    def on_kept(self, owner: PeerId, kept: Kept) -> None:
        """It may be about an input that came late, and that I have yet to learn was not used."""
        view = self._ctx.view
        if (kept.digest, owner) in self._left or len(self._left) < KEPT_HEIGHTS * view.grid.columns:
            self._left[kept.digest, owner] = _Left(self._ctx.exchanges, confirmed=True)

    def sweep(self, slices: Iterable[Blob]) -> None:
        """Forget all but these of mine, and what their owners will have dropped."""
        ctx, digests = self._ctx, {blob.digest for blob in slices}
        oldest = ctx.exchanges - KEPT_HEIGHTS
        self._left = {k: left for k, left in self._left.items() if k[0] in digests and left.height > oldest}
        self._kept = {digest: sender for digest, sender in self._kept.items() if ctx.blobs.held(digest)}
        self._awaited = {key: waiter for key, waiter in self._awaited.items() if waiter[0].open}

    def keep(self, sender: PeerId, blob: Blob) -> None:
        """Only for a member whose inputs or debts may come to my tiles."""
        ctx, view, grid = self._ctx, self._ctx.view, self._ctx.view.grid
        reach = onward(0, RESEND_STEPS) if unpaid(view.state.training.lanes, sender) else 0
        rows = [row for row, _ in grid.tiles_owned(ctx.me)] if sender in grid.place else []
        tiles = sum((row - grid.place[sender][0]) % grid.rows <= reach for row in rows)
        room = Counter(self._kept.values())[sender] < tiles * KEPT_HEIGHTS
        if room and blob.size == view.codec().size("input") and blob.digest not in self._kept:
            self._kept[blob.digest] = sender
        if tiles and self._kept.get(blob.digest) == sender:
            # Also for a second copy, since its sender computes nothing until it has my word.
            ctx.blobs.hold(blob, view.height + KEPT_HEIGHTS)
            ctx.send([sender], Kept(blob.digest), relay=True)
        scope, then = self._awaited.pop((sender, blob.digest), (None, None))
        if scope and then and scope.open:
            then(blob)

    def withdraw(self, sender: PeerId, digest: bytes, scope: Scope, then: Callable[[Blob], None]) -> None:
        """Call `then` with a deposit, now or when it comes."""
        if blob := self._ctx.blobs.held(digest):
            then(blob)
        else:
            self._awaited[sender, digest] = scope, then
