"""Telling a leaver which shards and steps are sound on my disk, and taking over shards that nobody else has.

Each request is for a blob whose name follows from a shard's or from a step. So they need no message of their
own, and a release that does not know them answers that it lacks the blob.
"""

from collections import deque
from collections.abc import Collection
from functools import partial

from swarmgrad.crypto.hashing import Blob, derive
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import CHUNK_BYTES, CheckStart, CheckSteps, ReadBlobs
from swarmgrad.protocol.data.loader import Loader
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.sync.download import Download
from swarmgrad.protocol.types.net_messages import Give, Lack
from swarmgrad.protocol.types.run import PeerId

OPEN_REQUESTS = 256
"""The most that one leaver has with one member, beside one for steps."""
MOST_STEPS = 256
"""One receipt covers so many, or as many as fill a chunk."""
START_SECONDS = 120.0
"""An archive gives up fetching the first model once no piece has come for so long."""
_STEPS = b"the steps that you hold:"


def receipt(name: bytes) -> Blob:
    """Whoever sends this has just read and checked that shard. For the run's id, it gives receipts at all."""
    return Blob.of(b"held:" + name)


def plea(name: bytes) -> bytes:
    """Whoever wants this asks me to keep that shard."""
    return derive("keep", name)


def from_step(first: int) -> bytes:
    """An archive answers with this name's receipt, and then a byte for each step: 1 if it is sound.

    The step at which the run begins stands for the model that it begins with.
    """
    return _STEPS + first.to_bytes(8)


class Receipts:
    def __init__(self, ctx: Core, loader: Loader, fetcher: Fetcher) -> None:
        self._ctx, self._loader, self._fetcher = ctx, loader, fetcher
        self._download: Download | None = None
        self._hello, self._leavers = receipt(ctx.view.domain.run_id), set[PeerId]()
        """Each leaver first asks for this, so no other request makes me work out the digests."""
        self._shards: Collection[bytes] = ()
        self._receipts: dict[bytes, bytes] = {}
        self._pleas: dict[bytes, bytes] = {}
        self._waiting: dict[PeerId, deque[bytes]] = {}
        """In the order of their turns."""
        self._is_reading = False

    def takes(self, sender: PeerId, digest: bytes) -> bool:
        """Whether a member's request is for a receipt, or is a plea."""
        ctx = self._ctx
        if digest == self._hello.digest:
            self._leavers.add(sender)
            ctx.send([sender], Give(), self._hello, relay=True)
            return True
        if digest.startswith(_STEPS):
            self._enter(sender, digest, digest, may_vouch=ctx.options.archive)
            return True
        if sender not in self._leavers:
            return False
        if (shards := self._loader.known) is not self._shards:
            self._shards, self._pleas = shards, {plea(name): name for name in shards}
            self._receipts = {receipt(name).digest: name for name in shards}
        if digest in self._pleas:
            self._loader.adopt(self._pleas[digest], sender)
        elif digest in self._receipts:
            self._enter(sender, digest, self._receipts[digest])
        return digest in self._pleas or digest in self._receipts

    def _enter(self, sender: PeerId, digest: bytes, name: bytes, *, may_vouch: bool = True) -> None:
        ctx = self._ctx
        if ctx.membership.for_good or not may_vouch or len(self._waiting.get(sender, ())) > OPEN_REQUESTS:
            ctx.send([sender], Lack(digest), relay=True)
        else:
            self._waiting.setdefault(sender, deque()).append(name)
            if not self._is_reading:
                self._read()

    def _read(self) -> None:
        self._is_reading = bool(self._waiting)
        if self._is_reading:
            names = self._waiting.pop(peer := next(iter(self._waiting)))
            name = names.popleft()
            self._waiting |= {peer: names} if names else {}
            if name.startswith(_STEPS):
                self._read_steps(peer, name)
            else:
                self._ctx.forever.run(ReadBlobs([name]), partial(self._answer, peer, name, self._ctx.now))

    def _read_steps(self, peer: PeerId, name: bytes) -> None:
        ctx, began, codec = self._ctx, self._ctx.now, self._ctx.view.codec()
        first = min(int.from_bytes(name[len(_STEPS) :]), ctx.view.step + 1)
        count = min(MOST_STEPS, 1 + CHUNK_BYTES // (codec.columns * codec.size("slice")))
        steps = range(first, min(first + count, ctx.view.step + 1))

        def answer(sound: set[int]) -> None:
            ctx.forever.after(ctx.now - began, self._read)
            flags = bytes(step in sound for step in steps)
            ctx.send([peer], Give(), Blob.of(bytes(receipt(name).data) + flags), relay=True)

        def answer_for_start(lacking: list[bytes]) -> None:
            answer(set() if lacking else {first})
            if lacking and (first or not ctx.view.run.task.portable_initial):
                self._fetch_start(lacking)

        if first == ctx.view.run.start:
            steps = steps[:1]
            ctx.forever.run(CheckStart(), answer_for_start)
        else:
            ctx.forever.run(CheckSteps(steps), answer)

    def _fetch_start(self, lacking: list[bytes]) -> None:
        """An archive that came late has begun with a later checkpoint."""
        ctx, run = self._ctx, self._ctx.view.run
        if self._download and not self._download.idle:
            return
        download = Download(
            ctx,
            self._fetcher,
            scope := ctx.forever.child(),
            (run.start, run.checkpoint),
            lambda: download.pump(),
        )

        def watch() -> None:
            if download.stuck_for(START_SECONDS):
                scope.close()
                self._download = None
            elif not download.idle:
                scope.after(START_SECONDS, watch)

        self._download = download
        download.want(lacking)
        download.pump()
        watch()

    def _answer(self, peer: PeerId, name: bytes, began: float, found: list[Blob | None]) -> None:
        ctx = self._ctx
        # Any member may ask without end, so the disk rests for as long as it has worked.
        ctx.forever.after(ctx.now - began if found[0] else 0, self._read)
        if found[0] and not self._loader.relies_on(peer, name):
            ctx.send([peer], Give(), receipt(name), relay=True)
        else:
            ctx.send([peer], Lack(receipt(name).digest), relay=True)
