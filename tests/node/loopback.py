"""Real transports on loopback. Tests wait for conditions, and assert order and counts, not speed."""

import asyncio
import functools

import uvloop

from swarmgrad.crypto.keys import Identity
from swarmgrad.node.net.transport import Transport

RUN = b"r" * 32
MB = 2**20
PEERS = []


class Peer:
    """A handler that records what it hears and checks the order of it."""

    def __init__(self, name, run=RUN, **options):
        identity = Identity(name.to_bytes(32))
        self.key = identity.key
        self.transport = Transport(identity, run, self, **options)
        self.up, self.members = set(), set()
        self.changes, self.failures, self.inbox = [], [], []
        self.sizes = (4 * MB, 64 * MB)
        self.address = ""
        PEERS.append(self)

    async def listen(self, port=0):
        self.port = await self.transport.listen("127.0.0.1", port)
        self.address = f"127.0.0.1:{self.port}"
        return self

    def want(self, *others):
        self.transport.want({other.key: other.address for other in others})

    def send(self, other, *message, **options):
        return self.transport.send(other.key, *message, **options)

    @property
    def headers(self):
        return [header for _, header, _ in self.inbox]

    def link_up(self, key):
        assert key not in self.up
        self.up.add(key)
        self.changes.append("up")

    def link_down(self, key):
        self.up.remove(key)
        self.changes.append("down")

    def dial_failed(self, key, reason):
        self.failures.append(str(reason))

    def received(self, key, header, blob):
        assert key in self.up
        self.inbox.append((key, header, blob))

    def limits(self, key):
        return self.sizes

    def is_member(self, key):
        return key in self.members


def on_uvloop(test):
    async def run(**arguments):
        errors = []
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
        try:
            await test(**arguments)
        finally:
            await asyncio.gather(*(peer.transport.close() for peer in PEERS))
            PEERS.clear()
        assert not errors

    return functools.wraps(test)(lambda **arguments: uvloop.run(run(**arguments)))


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.002)


async def linked(caller, listener):
    if not listener.address:
        await listener.listen()
    caller.want(listener)
    await until(lambda: listener.key in caller.up and caller.key in listener.up)
    return caller, listener
