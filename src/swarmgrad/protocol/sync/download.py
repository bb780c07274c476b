"""Fetching the pieces of one checkpoint onto my disk."""

from collections import deque
from collections.abc import Callable, Iterable

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.core import Core, Scope
from swarmgrad.protocol.core_jobs import CHUNK_BYTES, SaveBlobs
from swarmgrad.protocol.net.fetch import HEDGE_SECONDS, HEDGES, Fetcher
from swarmgrad.protocol.sync import stripes

MANIFEST_BYTES, MANIFEST_BYTES_PER_STRIPE = 1 << 16, 256
"""The most that a manifest may have: a base, and so much for each stripe. The wait for it follows this."""
REPORT_SECONDS = 10.0


class Download:
    def __init__(
        self,
        ctx: Core,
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
        self._progress_at = self._reported_at = ctx.now
        self._awaited: list[bytes] = []
        self._has_begun = False
        self._probes, self._timer = 0, scope.child()

    @property
    def idle(self) -> bool:
        return not self._queue and not self._pending

    def want(self, digests: Iterable[bytes]) -> None:
        self._queue.extend(digests)

    def pump(self) -> None:
        window = self._window + (0 if self._fetcher.knows_link else self._probes)
        while self._queue and self._pending < window:
            if not self._awaited:
                self._progress_at = self._ctx.now
            self._pending += 1
            digest = self._queue.popleft()
            most = self._manifest_bytes if digest in self._manifests else self._piece_bytes
            self._awaited.append(digest)
            self._probe_later()
            self._fetcher.get(digest, range(most + 1), self._scope, self._store, bulk=True)

    def _probe_later(self) -> None:
        self._timer.close()
        self._timer = self._scope.child()
        self._timer.after(HEDGE_SECONDS, self._probe)

    def _probe(self) -> None:
        """One more request tells silent sources from a slow link. A further piece wastes nothing."""
        if len(self._awaited) > 1 and self._probes < HEDGES and not self._fetcher.knows_link:
            self._probes += 1
            if self._queue:
                self.pump()
            else:
                self._fetcher.hedge(self._awaited[self._probes - 1])
                self._probe_later()

    def has_gained_within(self, seconds: float) -> bool:
        return self._ctx.now - self._progress_at <= seconds

    def stuck_for(self, seconds: float) -> bool:
        """Another checkpoint is no cure for a slow disk."""
        return bool(self._awaited) and not self.has_gained_within(seconds)

    @property
    def is_gone(self) -> bool:
        """Nobody gives me its first piece, so I lose nothing by turning to a later one."""
        return not self._has_begun and any(map(self._fetcher.is_refused_by_all, self._awaited))

    def _store(self, blob: Blob) -> None:
        self._progress_at, self._has_begun = self._ctx.now, True
        self._awaited.remove(blob.digest)
        self._scope.run(SaveBlobs("checkpoint", self.step, [blob]), self._stored)

    def _stored(self, _: None) -> None:
        self._pending -= 1
        if self._ctx.now >= self._reported_at + REPORT_SECONDS:
            self._reported_at = self._ctx.now
            self._ctx.note("downloaded", step=self.step, pieces=len(self._queue) + self._pending)
        self._on_piece()
