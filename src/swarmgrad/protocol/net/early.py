"""Messages that have come before I am ready for their height."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from swarmgrad.protocol.types.net_messages import MAX_MESSAGE_BYTES
from swarmgrad.protocol.types.records import Record, encode
from swarmgrad.protocol.types.run import PeerId

MAX_MESSAGES, MAX_BYTES = 256, MAX_MESSAGE_BYTES
"""What I keep for one neighbour."""
MAX_DISTANT_BYTES = MAX_BYTES // 16
"""What I keep for any other member. A block that I have yet to see may have made it my neighbour."""


class _Kept(NamedTuple):
    height: int
    message: Record
    size: int


class Early:
    def __init__(self) -> None:
        self._queues: defaultdict[PeerId, list[_Kept]] = defaultdict(list)

    def keep(self, sender: PeerId, height: int, message: Record, *, near: bool) -> None:
        queue, size = self._queues[sender], len(encode(message))
        room = MAX_BYTES if near else MAX_DISTANT_BYTES
        if len(queue) < MAX_MESSAGES and size + sum(kept.size for kept in queue) <= room:
            queue.append(_Kept(height, message, size))

    def forget(self, sender: PeerId) -> None:
        self._queues.pop(sender, None)

    def expire(self, below: int) -> None:
        for queue in self._queues.values():
            queue[:] = [kept for kept in queue if kept.height >= below]

    def take(self) -> Iterator[tuple[PeerId, Record]]:
        queues, self._queues = self._queues, defaultdict(list)
        return ((sender, kept.message) for sender, queue in queues.items() for kept in queue)
