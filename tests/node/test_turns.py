"""A capped uplink wakes seldom while a step's blobs are queued, and often again as its votes draw near."""

import asyncio

from swarmgrad.crypto.hashing import Blob
from swarmgrad.node.net.frames import Lane, Outbox
from swarmgrad.node.net.pacing import Uplink, turn_bytes

RATE = 10**6


class Sink:
    writable = True

    def __init__(self):
        self.outbox, self.turns = Outbox(), []

    def write_some(self, size, lane):
        self.turns.append(size // turn_bytes(RATE))
        self.outbox.take(size, lane)


async def turns_in(lane):
    sink = Sink()
    for _ in range(10):
        sink.outbox.put(lane, b"", Blob.of(bytes(8 * turn_bytes(RATE))), None)
    Uplink(RATE).request_turn(sink)
    await asyncio.sleep(0)
    return sink.turns


def test_only_the_start_of_a_steps_upload_has_long_turns():
    assert asyncio.run(turns_in(Lane.STEP)) == [4] * 8 + [1] * 48
    assert asyncio.run(turns_in(Lane.BACKGROUND)) == [1] * 80
