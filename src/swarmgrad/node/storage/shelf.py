"""The data shards that a peer holds, and getting the ones that it lacks."""

import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import UserError
from swarmgrad.node.storage.files import write_durably


class Shelf:
    """Safe from several threads."""

    def __init__(self, folder: Path, request: Callable[[bytes], None] | None = None) -> None:
        """`request` asks the swarm for a shard, which then comes to `deliver`. Without it, I am offline."""
        self._folder, self._request = folder, request
        self._verified: set[bytes] = set()
        self._awaited: set[bytes] = set()
        self._delivered: dict[bytes, Blob] = {}
        self._changed = threading.Condition()

    def read(self, digest: bytes) -> Blob | None:
        with suppress(FileNotFoundError):
            blob = Blob.of((self._folder / digest.hex()).read_bytes())
            return blob if blob.digest == digest else None
        return None

    def deliver(self, blob: Blob) -> None:
        with self._changed:
            self._delivered[blob.digest] = blob
            self._changed.notify_all()

    def path(self, digest: bytes) -> Path:
        """A verified file. Blocks while it is fetched."""
        path = self._folder / digest.hex()
        if digest in self._verified or self.read(digest):
            self._verified.add(digest)
            return path
        if self._request is None:
            raise UserError(f"this peer lacks the data shard {digest.hex()[:12]}: let it run until it has it")
        with self._changed:
            if digest not in self._awaited:
                self._awaited.add(digest)
                self._request(digest)
            self._changed.wait_for(lambda: digest in self._delivered or digest in self._verified)
            if digest in self._delivered:
                self._folder.mkdir(exist_ok=True)
                write_durably(path, bytes(self._delivered[digest].data))
                del self._delivered[digest]
                self._verified.add(digest)
                self._changed.notify_all()
        return path

    def stock(self, digests: list[bytes], limit_bytes: int) -> None:
        """Fetch shards ahead of need, so that the data outlives the founder."""
        with suppress(OSError):
            # What is here counts first, or each restart would fetch another limit's worth.
            for digest in sorted(digests, key=lambda digest: not (self._folder / digest.hex()).exists()):
                limit_bytes -= self.path(digest).stat().st_size
                if limit_bytes <= 0:
                    return
