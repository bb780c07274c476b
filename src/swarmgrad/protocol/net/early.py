"""Messages that have come before I am ready for their height."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import NamedTuple

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.core import NOBODY
from swarmgrad.protocol.types.net_messages import MAX_MESSAGE_BYTES
from swarmgrad.protocol.types.records import Record, encode
from swarmgrad.protocol.types.run import PeerId

MAX_MESSAGES, MAX_BYTES = 256, MAX_MESSAGE_BYTES
"""What I keep for one neighbour, besides blobs."""
MAX_DISTANT_BYTES = MAX_BYTES // 16
"""What I keep for any other member. A block that I have yet to see may have made it my neighbour."""


class _Kept(NamedTuple):
    height: int
    message: Record
    blob: Blob | None
    size: int
    account: PeerId


class Early:
    def __init__(self, blob_room: Callable[[], int]) -> None:
        """`blob_room` gives the bytes of blobs that I keep for one neighbour."""
        self._blob_room = blob_room
        self._queues: defaultdict[PeerId, list[_Kept]] = defaultdict(list)
        self._blob_bytes: defaultdict[PeerId, int] = defaultdict(int)
        """For each neighbour, and under `NOBODY` for all other members together."""

    def keep(self, sender: PeerId, height: int, message: Record, blob: Blob | None, *, near: bool) -> None:
        queue, size, account = self._queues[sender], len(encode(message)), sender if near else NOBODY
        room = MAX_BYTES if near else MAX_DISTANT_BYTES
        if len(queue) >= MAX_MESSAGES or size + sum(kept.size for kept in queue) > room:
            return
        if blob:
            if self._blob_bytes[account] + blob.size > self._blob_room() * (1 if near else 2):
                return
            self._blob_bytes[account] += blob.size
        queue.append(_Kept(height, message, blob, size, account))

    def forget(self, sender: PeerId) -> None:
        for kept in self._queues.pop(sender, ()):
            self._refund(kept)

    def expire(self, below: int, opened: int = -1) -> None:
        """The work of the exchange that was `opened` at some height is kept."""
        for queue in self._queues.values():
            for kept in queue:
                if opened != kept.height < below:
                    self._refund(kept)
            queue[:] = [kept for kept in queue if not opened != kept.height < below]

    def _refund(self, kept: _Kept) -> None:
        if kept.blob:
            self._blob_bytes[kept.account] -= kept.blob.size

    def take(self) -> Iterator[tuple[PeerId, Record, Blob | None]]:
        queues, self._queues = self._queues, defaultdict(list)
        self._blob_bytes.clear()
        return ((sender, kept.message, kept.blob) for sender, queue in queues.items() for kept in queue)
