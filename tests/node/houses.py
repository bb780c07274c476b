"""Real transports in the houses of `lab.internet`, whose addresses exist only in the test's namespaces."""

import asyncio
import threading
import time
from concurrent.futures import Future
from itertools import count

import pytest

from swarmgrad.lab.internet import inside, is_available
from swarmgrad.node.net import addresses

from . import loopback

needs_houses = pytest.mark.skipif(not is_available(), reason="it needs root, iproute2 and nftables")

PORT = 7433
NAMES = count(1)


class Machine:
    """A transport on a thread of its own, which lives in one house."""

    def __init__(self, house, stack):
        self.house, started = house, Future()

        async def live():
            self._loop, self._stop = asyncio.get_running_loop(), asyncio.Event()
            self.peer = loopback.Peer(next(NAMES))
            loopback.PEERS.remove(self.peer)
            started.set_result(None)
            await self._stop.wait()
            await self.peer.transport.close()

        def run():
            with inside(house.machine), addresses.runner("internet") as runner:
                runner.run(live())

        thread = threading.Thread(target=run)
        thread.start()
        started.result(30)
        stack.callback(thread.join)
        stack.callback(self.do, self._stop.set)
        self.key, self.transport, self.address = self.peer.key, self.peer.transport, ""

    def do(self, action, *arguments):
        self._loop.call_soon_threadsafe(action, *arguments)

    def listen(self):
        asyncio.run_coroutine_threadsafe(self.transport.listen("0.0.0.0", PORT), self._loop).result(30)
        self.address = f"{self.house.address}:{PORT}"

    def want(self, *others):
        self.do(self.peer.want, *others)
        until(lambda: all(other.key in self.peer.up for other in others if other.address))

    def open_port(self, other):
        found = Future()
        self.do(self.transport.open_port, other.key, found.set_result)
        return found.result(30)

    def punch(self, other, endpoints):
        self.do(self.transport.punch, other.key, endpoints)


def until(condition, seconds=30):
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)
