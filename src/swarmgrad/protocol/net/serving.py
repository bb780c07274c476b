"""Giving others the blobs and blocks that they ask for, within limits that keep a step from paying for it."""

from collections import Counter, deque

from swarmgrad.crypto import merkle
from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.context import Context
from swarmgrad.protocol.effects import Urgency
from swarmgrad.protocol.jobs import CHUNK_BYTES, ReadBlobs
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.types.blocks import MAX_BLOCK_BYTES
from swarmgrad.protocol.types.messages import Give, Lack
from swarmgrad.protocol.types.run import PeerId

REPEATS = 3
"""How often one peer may have the same blob from me within a minute."""
READS_PER_PEER = 8
"""The reads from disk that one peer may have under way."""
WAITING_READS = 256
"""So many more wait their turn, since a refusal would send a downloader to peers that have less."""
RATION_BATCHES = 4
"""The batches that a voter may fetch in a step: one to refill its hand, and the rounds that it repeats."""
URGENT_BLOBS = 2
"""The blobs that one neighbour gets at once in a step. It spreads its requests, so the rest can wait."""


class Server:
    """Answers requests from memory or disk. Old data goes out behind the step's own traffic."""

    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._served = Quota(REPEATS)
        self._reading: Counter[PeerId] = Counter()
        self._waiting: dict[PeerId, deque[bytes]] = {}
        self._given: dict[tuple[PeerId, bytes], int] = {}
        """The unhurried blobs that I have sent, each with the height at which its link came up."""
        self._shards = frozenset(ctx.view.run.task.shards)
        self._since = 0.0
        self._spent: Counter[PeerId] = Counter()
        self._urgent = Quota(URGENT_BLOBS)
        self._renewed = -1, 0.0
        """The height of the present rations, and the time from which they last for a step."""

    def _is_rationed(self, peer: PeerId) -> bool:
        """A peer that votes is not catching up, unless it has restarted since, which a newer link shows."""
        view = self._ctx.view
        if peer not in view.grid.voters or peer in view.quiet:
            return False
        # A vote shows in the block after its own. Before the first block there is nothing to have missed.
        linked = self._ctx.linked.get(peer, 0)
        return linked == 1 or view.state.seen[peer] > linked + 1

    def _renew(self) -> None:
        ctx = self._ctx
        fresh = self._renewed[0] != ctx.view.height
        if fresh or ctx.now > self._renewed[1] + ctx.step_seconds:
            # Half of all steps outlast the usual one, and should not bring two rations for that.
            self._renewed = ctx.view.height, ctx.now + fresh * ctx.step_seconds / 2
            self._spent.clear()
            self._urgent.refill()

    def _has_ration(self, peer: PeerId) -> bool:
        """A rationed peer needs no more of me than about one aggregate a step, or a few batches."""
        self._renew()
        view = self._ctx.view
        aggregate = view.grid.columns * view.codec().size("slice")
        ration = max(aggregate, CHUNK_BYTES, RATION_BATCHES * view.run.task.batch_bytes)
        return not self._is_rationed(peer) or self._spent[peer] < ration

    def lane(self, peer: PeerId) -> Urgency:
        """For one more blob of this step that a neighbour has asked for."""
        self._renew()
        return "step" if self._urgent.spend(peer) else "background"

    def allow(self, peer: PeerId, what: bytes) -> bool:
        if self._ctx.now - self._since > 60:
            self._served.refill()
            self._since = self._ctx.now
        return self._served.spend((peer, what))

    def allow_page(self, peer: PeerId, start: int) -> bool:
        """A page of the ledger counts like a blob of the largest size that it may have."""
        allowed = self._has_ration(peer) and self.allow(peer, b"page" + start.to_bytes(8))
        self._spent[peer] += allowed * MAX_BLOCK_BYTES
        return allowed

    def want(self, sender: PeerId, digest: bytes) -> None:
        busy = self._reading[sender] >= READS_PER_PEER and not self._ctx.blobs.held(digest)
        if busy and len(waiting := self._waiting.setdefault(sender, deque())) < WAITING_READS:
            waiting.append(digest)
        else:
            self._serve(sender, digest)

    def _serve(self, sender: PeerId, digest: bytes) -> None:
        ctx, part = self._ctx, merkle.part_named(digest)
        # A voter with a small disk drops data and wants it again, and a gradient waits for a single batch.
        repeatable = (part is not None or digest in self._shards) and self._is_rationed(sender)
        awaited = repeatable and part is not None and part.level == 0
        # A task may read any number of plain shards. A step that waited for its own ration would never end.
        free = repeatable and part is None and self.allow(sender, digest)

        def answer(blob: Blob | None, *, fresh: bool) -> None:
            due = blob and (free or self._has_ration(sender)) and not self._is_under_way(sender, digest)
            if blob and due and (repeatable or self.allow(sender, digest)):
                if digest in ctx.blobs.unhurried and sender in ctx.links:
                    self._given[sender, digest] = ctx.linked[sender]
                self._spent[sender] += 0 if free else blob.size
                lane: Urgency = self.lane(sender) if fresh else "background"
                ctx.send([sender], Give(), blob, "step" if awaited else lane, relay=True)
            else:
                ctx.send([sender], Lack(digest), relay=True)

        def read(blobs: list[Blob | None]) -> None:
            self._reading -= Counter([sender])
            answer(blobs[0], fresh=False)
            while self._reading[sender] < READS_PER_PEER and sender in self._waiting:
                following = self._waiting[sender].popleft()
                if not self._waiting[sender]:
                    del self._waiting[sender]
                self._serve(sender, following)

        if (blob := ctx.blobs.held(digest)) or self._reading[sender] >= READS_PER_PEER:
            answer(blob, fresh=self._is_neighbour(sender) and digest not in ctx.blobs.unhurried)
        elif not (free or self._has_ration(sender)) or (
            not repeatable and self._served.is_spent((sender, digest)) and not self.allow(sender, digest)
        ):
            answer(None, fresh=False)
        else:
            self._reading[sender] += 1
            ctx.forever.run(ReadBlobs([digest]), read)

    def _is_under_way(self, peer: PeerId, digest: bytes) -> bool:
        """A link loses nothing. Copies of a bundle that waits behind my steps would hold up the others."""
        ctx = self._ctx
        self._given = {key: link for key, link in self._given.items() if key[1] in ctx.blobs.unhurried}
        return self._given.get((peer, digest), -1) == ctx.linked.get(peer)

    def _is_neighbour(self, peer: PeerId) -> bool:
        """Any member may dial me, but no step waits for what I send to the others."""
        ctx, grid = self._ctx, self._ctx.view.grid
        return peer in grid.place and (ctx.view.meshed or (ctx.seated and peer in grid.neighbours(ctx.me)))
