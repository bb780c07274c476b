"""Messages that have come before I am ready for their height, their try or their plan."""

from contextlib import suppress
from itertools import count
from math import inf

from swarmgrad.errors import Invalid
from swarmgrad.protocol import wire
from swarmgrad.protocol.net.budget import Keep
from swarmgrad.protocol.types.net_messages import MAX_MESSAGE_BYTES
from swarmgrad.protocol.types.records import Record, encode
from swarmgrad.protocol.types.run import PeerId

MAX_MESSAGES, MAX_BYTES = 256, MAX_MESSAGE_BYTES
"""What I keep for one neighbour."""
MAX_DISTANT_BYTES = MAX_BYTES // 16
"""What I keep for any other member. A block that I have yet to see may have made it my neighbour."""
TOTAL_BYTES = 16 << 20


class Early:
    """They are kept encoded, since a decoded list of numbers takes many times the bytes that it came in."""

    def __init__(self, most_each: int = MAX_MESSAGES) -> None:
        self._kept, self._serials = Keep[tuple[int, int], bytes](TOTAL_BYTES, most_each), count()

    def keep(self, sender: PeerId, number: int, message: Record, *, near: bool = False) -> None:
        """`number` is that of the height or the try."""
        data, room = encode(message), MAX_BYTES if near else MAX_DISTANT_BYTES
        self._kept.put(sender, (number, next(self._serials)), data, len(data), room)

    def forget(self, sender: PeerId) -> None:
        self._kept.forget(sender)

    def expire(self, below: int) -> None:
        for _, key, _ in self._kept.items():
            if key[0] < below:
                self._kept.drop(key)

    def take(self, through: float = inf) -> list[tuple[PeerId, Record]]:
        taken: list[tuple[PeerId, Record]] = []
        for sender, key, data in self._kept.items():
            if key[0] <= through:
                self._kept.drop(key)
                with suppress(Invalid):
                    taken.append((PeerId(sender), wire.decode_message(data)))
        return taken
