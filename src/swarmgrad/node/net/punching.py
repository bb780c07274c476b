"""TCP hole punching: two peers behind NAT dial each other at once, each from a port that the other knows.

The protocol decides when, and carries the endpoints. They are a member's word, so they get a dial's guards.
"""

import asyncio
import socket
import time
from collections.abc import Callable, Coroutine, Sequence
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from ipaddress import IPv4Address
from math import inf
from random import SystemRandom
from typing import Any

from swarmgrad.node.net.addresses import GuardedLoop
from swarmgrad.node.net.backoff import Backoff
from swarmgrad.node.net.connecting import open_socket
from swarmgrad.node.net.dialer import anonymous
from swarmgrad.node.net.failures import Cause, LinkError
from swarmgrad.node.net.link import FRAMES_PER_S, Endpoint, Hub, Link
from swarmgrad.node.net.pacing import Pace
from swarmgrad.protocol.types.net_messages import MAX_ENDPOINTS

FRESH_S, LIFE_S = 3.0, 20.0
"""How long a port is given to further members, and how long it stays open."""
OBSERVING_S, STRAGGLING_S = 4.0, 0.4
"""How long I wait for the first neighbour to say where my call came from, and then for the others."""
PUNCH_S = 5.0
"""For the connection, whose first packet is sent three times by then, and for the greeting."""
REFUSALS, REFUSED_S = 8, 0.05
"""A router may refuse a dial that comes before its own peer's, so it is repeated."""
LOWEST_PORT = 1024
DIALS_PER_S, DIAL_BURST_S = 0.5, 32.0
"""To one public address that has not answered, whichever members name it."""
MAX_EARLY_CALLS = 128

_SHARED = [(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1), (socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)]


class _Port:
    """All of a port's dials leave from it, so that the router maps them alike.

    It also listens, for the case that nothing stops the other's dial. Only an expected caller is ever read.
    """

    def __init__(self) -> None:
        self.opened_at = time.monotonic()
        self.given_to: set[bytes] = set()
        self.seen_as: dict[Endpoint, None] = {}
        self.observed = asyncio.Event()
        self._calls: dict[Endpoint, socket.socket] = {}
        self._called = asyncio.Event()
        with ExitStack() as opened:
            self._listener = listener = opened.enter_context(socket.socket())
            listener.setblocking(False)
            for option in _SHARED:
                listener.setsockopt(*option)
            listener.bind(("", 0))
            listener.listen(MAX_EARLY_CALLS)
            opened.pop_all()
        self._number: int = listener.getsockname()[1]
        asyncio.get_running_loop().add_reader(listener, self._accept)

    def _accept(self) -> None:
        try:
            stream, caller = self._listener.accept()
        except OSError:
            return
        if len(self._calls) >= MAX_EARLY_CALLS:
            self._calls.pop(next(iter(self._calls))).close()
        if stale := self._calls.pop(caller, None):
            stale.close()
        self._calls[caller] = stream
        self._called.set()

    async def dial(self, endpoint: Endpoint) -> socket.socket:
        return await open_socket(*endpoint, _SHARED, from_port=self._number)

    async def meet(self, endpoint: Endpoint) -> socket.socket:
        """Two ports can have only one connection, whichever end's dial makes it."""
        for _ in range(REFUSALS):
            if endpoint not in self._calls:
                with suppress(OSError):
                    return await self.dial(endpoint)
                await asyncio.sleep(REFUSED_S)
        while endpoint not in self._calls:
            self._called.clear()
            await self._called.wait()
        return self._calls.pop(endpoint)

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._listener)
        for stream in self._listener, *self._calls.values():
            stream.close()


class Puncher:
    def __init__(
        self,
        hub: Hub,
        wrap: Callable[[Link], asyncio.BaseProtocol],
        neighbours: Callable[[], list[Link]],
    ) -> None:
        """`neighbours` gives the links that I have dialled, whose far ends can be dialled again."""
        self._hub, self._wrap, self._neighbours = hub, wrap, neighbours
        self._newest: _Port | None = None
        self._ports: dict[bytes, _Port] = {}
        """The port that was opened for each member, until it is used."""
        self._backoff = Backoff()
        self._destinations: dict[str, Pace] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    def _spawn(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self._tasks.add(task := asyncio.get_running_loop().create_task(work))
        task.add_done_callback(self._tasks.discard)
        return task

    def stop(self) -> None:
        for task in self._tasks:
            task.cancel()

    def open_port(self, key: bytes, then: Callable[[tuple[str, ...]], None]) -> None:
        """A second attempt needs another port, since a router may remember a failed dial for minutes."""
        port = self._newest
        if port is None or key in port.given_to or time.monotonic() > port.opened_at + FRESH_S:
            try:
                port = self._newest = _Port()
            except OSError:
                return
            self._spawn(self._keep(port))
        port.given_to.add(key)
        self._ports[key] = port

        async def report(port: _Port) -> None:
            await port.observed.wait()
            if self._ports.get(key) is port:
                then(tuple(f"{ip}:{number}" for ip, number in port.seen_as))

        self._spawn(report(port))

    async def _keep(self, port: _Port) -> None:
        """Any neighbour may lie about what it sees, so several are asked and all their answers passed on."""
        neighbours = [link for link in self._neighbours() if ":" not in link.host]
        asked = SystemRandom().sample(neighbours, min(MAX_ENDPOINTS, len(neighbours)))
        with ExitStack() as held:
            held.enter_context(closing(port))
            calls = [self._spawn(self._observe(port, link, held)) for link in asked]
            deadline = time.monotonic() + OBSERVING_S
            while (waiting := [call for call in calls if not call.done()]) and time.monotonic() < deadline:
                timeout = deadline - time.monotonic()
                await asyncio.wait(waiting, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
                deadline = min(deadline, time.monotonic() + STRAGGLING_S if port.seen_as else inf)
            for call in calls:
                call.cancel()
            port.observed.set()
            await asyncio.sleep(LIFE_S)
            self._ports = {key: other for key, other in self._ports.items() if other is not port}
            self._destinations = {
                ip: p for ip, p in self._destinations.items() if p.wait_s(inf) > -DIAL_BURST_S
            }

    async def _observe(self, port: _Port, neighbour: Link, held: ExitStack) -> None:
        """The call stays open, which keeps the router's mapping alive."""
        seen: asyncio.Queue[Endpoint | None] = asyncio.Queue()
        hub = replace(
            anonymous(self._hub),
            greeted=lambda link: link.start(Pace(FRAMES_PER_S)),
            closed=lambda *_: seen.put_nowait(None),
            seen_as=lambda _, endpoint: seen.put_nowait(endpoint) if seen.empty() else None,
        )
        link = Link(hub, neighbour.key)
        held.callback(link.close, Cause.LOCAL)
        with suppress(OSError):
            await self._attach(link, await port.dial((neighbour.host, neighbour.port)))
            if endpoint := await seen.get():
                port.seen_as[endpoint] = None

    async def _attach(self, link: Link, stream: socket.socket) -> None:
        stream.setblocking(False)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await asyncio.get_running_loop().create_connection(lambda: self._wrap(link), sock=stream)

    def punch(self, key: bytes, addresses: Sequence[str]) -> None:
        if (port := self._ports.pop(key, None)) is None:
            return
        own = {ip for ip, _ in port.seen_as if IPv4Address(ip).is_global}
        named = dict.fromkeys(filter(None, map(_parse, addresses)))
        endpoints = [(ip, number) for ip, number in named if ip not in own and self._may_dial(key, ip)]
        for ip in {ip for ip, _ in endpoints}:
            self._backoff.failed(key, ip)
        for endpoint in endpoints:
            self._spawn(self._punch(key, port, endpoint))

    def _may_dial(self, key: bytes, ip: str) -> bool:
        if self._backoff.wait_s(key, ip) > 0:
            return False
        if IPv4Address(ip).is_global:
            pace = self._destinations.setdefault(ip, Pace(DIALS_PER_S))
            if pace.wait_s(DIAL_BURST_S) > 0:
                return False
            pace.spend(1)
        return True

    async def _punch(self, key: bytes, port: _Port, endpoint: Endpoint) -> None:
        """Both ends have dialled, so the lower key greets as the caller."""
        ended = asyncio.Event()

        def greeted(link: Link) -> None:
            ended.set()
            if link.key != key:
                return link.close(Cause.LOCAL)
            self._backoff.answered(key, endpoint[0])
            self._destinations.pop(endpoint[0], None)
            return self._hub.greeted(link)

        link = Link(replace(self._hub, greeted=greeted), key if self._hub.credentials.key < key else None)
        link.punched = True
        try:
            async with asyncio.timeout(PUNCH_S):
                if isinstance(loop := asyncio.get_running_loop(), GuardedLoop):
                    await loop.vet(*endpoint)
                await self._attach(link, await port.meet(endpoint))
            async with asyncio.timeout(PUNCH_S):
                await ended.wait()
        except (OSError, LinkError):
            pass
        finally:
            if not link.up:
                link.close(Cause.LOCAL)


def _parse(address: str) -> Endpoint | None:
    """Only what a router could have given out: an IPv4 address, and no port of a well-known service."""
    host, _, port = address.rpartition(":")
    with suppress(ValueError):
        if LOWEST_PORT <= int(port) < 1 << 16:
            return str(IPv4Address(host)), int(port)
    return None
