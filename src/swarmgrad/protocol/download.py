"""Fetching the pieces of one checkpoint onto my disk."""

from collections import deque
from collections.abc import Callable, Iterable

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.context import Context, Scope
from swarmgrad.protocol.fetch import Fetcher
from swarmgrad.protocol.jobs import CHUNK_BYTES, SaveBlobs

PIECES_AHEAD = 8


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
        self._pending = 0
        self._progress_at = ctx.now

    @property
    def idle(self) -> bool:
        return not self._queue and not self._pending

    def want(self, digests: Iterable[bytes]) -> None:
        self._queue.extend(digests)

    def pump(self) -> None:
        while self._queue and self._pending < PIECES_AHEAD:
            if not self._pending:
                self._progress_at = self._ctx.now
            self._pending += 1
            self._fetcher.get(self._queue.popleft(), range(CHUNK_BYTES + 1), self._scope, self._store)

    def stuck_for(self, seconds: float) -> bool:
        return self._pending > 0 and self._ctx.now - self._progress_at > seconds

    def _store(self, blob: Blob) -> None:
        self._progress_at = self._ctx.now
        self._scope.run(SaveBlobs("checkpoint", self.step, [blob]), self._stored)

    def _stored(self, _: None) -> None:
        self._pending -= 1
        self._on_piece()
