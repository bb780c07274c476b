"""Pruned history that stays in memory for a while, since a quick swarm could outrun a distant newcomer."""

from collections.abc import Container

from swarmgrad.crypto.hashing import Blob
from swarmgrad.node.storage.store import Store

MOST_BYTES = 32 << 20
"""About what a home link carries in two long round trips. A larger backlog is the link's fault."""
STEPS, SECONDS = 1024, 60.0
"""After a request for a checkpoint's manifest I keep what I prune, until either has passed without a use."""


class Leftovers:
    """They take no disk, and the oldest go first. So an asker can pin only `MOST_BYTES`, and nothing old."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._manifests: dict[bytes, int] = {}
        self._step, self._until = 0, -1
        self._blobs: dict[bytes, Blob] = {}
        self._bytes = 0
        self._used_at, self._stale = 0.0, False

    def published(self, step: int, manifest: bytes) -> None:
        recent = {name: old for name, old in self._manifests.items() if old + STEPS > step}
        self._step, self._manifests = step, recent | {manifest: step}

    def asked_for(self, digest: bytes, now: float) -> Blob | None:
        """Call for each request of another peer, from any thread."""
        if now > self._used_at + SECONDS:
            self._until, self._stale = -1, True
        blob = None if self._stale else self._blobs.get(digest)
        if blob or digest in self._manifests:
            self._until, self._used_at = self._step + STEPS, now
        return blob

    def prune(self, kind: str, below: int, kept: Container[int] = ()) -> None:
        store, wanted = self._store, self._step <= self._until
        for number, size in store.packs(kind) if wanted else ():
            if number < below and number not in kept and size <= MOST_BYTES:
                for blob in filter(None, map(store.read, store.pack_digests(kind, number))):
                    self._keep(blob)
        store.delete_packs(kind, below, kept)

    def expire(self) -> None:
        if self._stale or self._step > self._until:
            self._blobs, self._bytes, self._stale = {}, 0, False

    def _keep(self, blob: Blob) -> None:
        if blob.digest not in self._blobs:
            self._blobs[blob.digest] = blob
            self._bytes += blob.size
        while self._bytes > MOST_BYTES:
            self._bytes -= self._blobs.pop(next(iter(self._blobs))).size
