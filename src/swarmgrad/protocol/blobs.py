"""The blobs that a peer keeps in memory, each until some height is committed."""

from typing import NamedTuple

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.types.run import PeerId


class Offered(NamedTuple):
    sources: list[PeerId]
    due: float
    """When the copy that may be on its way should be here."""
    patience: float
    """The seconds that one of the sources may take."""


class BlobCache:
    def __init__(self) -> None:
        self._blobs: dict[bytes, tuple[Blob, int]] = {}
        self.offered: dict[bytes, Offered] = {}
        """The slices that I still lacked as the last exchange ended."""
        self.owed: frozenset[PeerId] = frozenset()
        """My neighbours in that exchange, who may lack slices too."""

    def hold(self, blob: Blob, until: int) -> None:
        """Keep a blob in memory until height `until` is committed."""
        self._blobs[blob.digest] = blob, max(until, self._blobs.get(blob.digest, (blob, 0))[1])

    def held(self, digest: bytes) -> Blob | None:
        entry = self._blobs.get(digest)
        return entry[0] if entry else None

    def sweep(self, height: int) -> None:
        self._blobs = {name: held for name, held in self._blobs.items() if held[1] >= height}
