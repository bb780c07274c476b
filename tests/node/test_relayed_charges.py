"""What a member has others pass on must not use up the time of their links."""

import time
from collections import Counter
from types import SimpleNamespace

from swarmgrad.node.net.crowd import Crowd
from swarmgrad.node.shell import Shell
from swarmgrad.protocol.types.net_messages import Parcel
from swarmgrad.protocol.types.records import Signed, encode

from .loopback import Peer, linked, on_uvloop, until

RELAY, HONEST, LIAR = 1, 2, 3


class Reader(Peer):
    """It reads as a shell does."""

    def __init__(self, name):
        super().__init__(name)
        self.read = Counter()
        self.peer = SimpleNamespace(progress=0, ctx=SimpleNamespace(view=SimpleNamespace(hostile=1)))

    def received(self, key, header, blob):
        self._ids = {key: RELAY}
        Shell._receive(self, key, header, blob)

    def feed(self, event):
        self.read[event.message.signed.signer] += 1


@on_uvloop
async def test_costly_letters_hold_up_neither_their_relay_nor_its_other_senders(monkeypatch):
    reader, relay = await linked(Reader(1), Peer(2))
    monkeypatch.setattr(time, "thread_time", lambda: 0.1 * reader.read[LIAR])
    for author in [*[LIAR] * 20, HONEST] * 10 + [RELAY]:
        relay.send(reader, encode(Parcel(0, Signed(author, bytes(8), b"letter", bytes(64)))))
    await until(lambda: reader.read[RELAY])
    assert reader.read[HONEST] == 10 and 0 < reader.read[LIAR] < 100


def test_an_author_has_little_time_beyond_its_reserves_although_its_relays_have_plenty(monkeypatch):
    """A reader that is short of a processor falls behind before any link has used its share."""
    reads, links = [], {bytes([n]): SimpleNamespace(key=bytes([n]), up=True, wanted=True) for n in range(5)}
    crowd = Crowd(links, bool, bool, lambda _: (0, 0))
    monkeypatch.setattr(time, "thread_time", lambda: 0.01 * len(reads))
    for tick in range(1000, 11_000):
        monkeypatch.setattr(time, "monotonic", lambda tick=tick: tick / 100)
        crowd.read_relayed(links[bytes([tick % 5])], LIAR, 20, 0, lambda: reads.append(LIAR))
    crowd.read_relayed(links[b"\0"], HONEST, 20, 0, lambda: reads.append(HONEST))
    assert 1000 < len(reads) < 2500 and reads[-1] == HONEST
