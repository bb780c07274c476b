"""Messages that have come before I am ready for their height."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.blocks import encode
from swarmgrad.protocol.messages import MAX_MESSAGE_BYTES, Message
from swarmgrad.protocol.run import PeerId

MAX_MESSAGES, MAX_BLOBS, MAX_BYTES = 256, 8, MAX_MESSAGE_BYTES
"""What I keep for one neighbour."""


class _Kept(NamedTuple):
    height: int
    message: Message
    blob: Blob | None
    size: int


class Early:
    def __init__(self) -> None:
        self._queues: defaultdict[PeerId, list[_Kept]] = defaultdict(list)

    def keep(self, sender: PeerId, height: int, message: Message, blob: Blob | None) -> None:
        queue, size = self._queues[sender], len(encode(message))
        if (
            len(queue) < MAX_MESSAGES
            and size + sum(kept.size for kept in queue) <= MAX_BYTES
            and (not blob or sum(bool(kept.blob) for kept in queue) < MAX_BLOBS)
        ):
            queue.append(_Kept(height, message, blob, size))

    def forget(self, sender: PeerId) -> None:
        self._queues.pop(sender, None)

    def expire(self, below: int) -> None:
        for queue in self._queues.values():
            queue[:] = [kept for kept in queue if kept.height >= below]

    def take(self) -> Iterator[tuple[PeerId, Message, Blob | None]]:
        queues, self._queues = self._queues, defaultdict(list)
        return ((sender, kept.message, kept.blob) for sender, queue in queues.items() for kept in queue)
