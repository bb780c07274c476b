"""The blobs that a peer keeps in memory, each until some height is committed."""

from swarmgrad.crypto.hashing import Blob


class BlobCache:
    def __init__(self) -> None:
        self._blobs: dict[bytes, tuple[Blob, int]] = {}

    def hold(self, blob: Blob, until: int) -> None:
        """Keep a blob in memory until height `until` is committed."""
        self._blobs[blob.digest] = blob, max(until, self._blobs.get(blob.digest, (blob, 0))[1])

    def held(self, digest: bytes) -> Blob | None:
        entry = self._blobs.get(digest)
        return entry[0] if entry else None

    def sweep(self, height: int) -> None:
        self._blobs = {name: held for name, held in self._blobs.items() if held[1] >= height}
