"""Fetching the pieces of one checkpoint onto my disk."""

from collections import deque
from collections.abc import Callable, Iterable

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.context import Context, Scope
from swarmgrad.protocol.jobs import CHUNK_BYTES, SaveBlobs
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.sync import stripes

MANIFEST_BYTES, MANIFEST_BYTES_PER_STRIPE = 1 << 16, 128
"""The most that a manifest may have: a base, and so much for each stripe. The wait for it follows this."""


class Download:
    def __init__(
        self,
        ctx: Context,
        fetcher: Fetcher,
        scope: Scope,
        checkpoint: tuple[int, bytes],
        on_piece: Callable[[], None],
    ) -> None:
        self._ctx, self._fetcher, self._scope, self._on_piece = ctx, fetcher, scope, on_piece
        self.step, self.manifest = checkpoint
        self._queue: deque[bytes] = deque()
        self._pending, self._window = 0, stripes.pieces_at_once(ctx.view.run)
        floats = ctx.view.run.calibration.floats
        self._manifests = self.manifest, ctx.view.run.checkpoint
        self._manifest_bytes = MANIFEST_BYTES + MANIFEST_BYTES_PER_STRIPE * len(stripes.cut(floats))
        self._piece_bytes = min(CHUNK_BYTES, max(4 * floats, MANIFEST_BYTES))
        self._progress_at = ctx.now

    @property
    def idle(self) -> bool:
        return not self._queue and not self._pending

    def want(self, digests: Iterable[bytes]) -> None:
        self._queue.extend(digests)

    def pump(self) -> None:
        while self._queue and self._pending < self._window:
            if not self._pending:
                self._progress_at = self._ctx.now
            self._pending += 1
            digest = self._queue.popleft()
            most = self._manifest_bytes if digest in self._manifests else self._piece_bytes
            self._fetcher.get(digest, range(most + 1), self._scope, self._store, bulk=True)

    def stuck_for(self, seconds: float) -> bool:
        return self._pending > 0 and self._ctx.now - self._progress_at > seconds

    def _store(self, blob: Blob) -> None:
        self._progress_at = self._ctx.now
        self._scope.run(SaveBlobs("checkpoint", self.step, [blob]), self._stored)

    def _stored(self, _: None) -> None:
        self._pending -= 1
        self._on_piece()
