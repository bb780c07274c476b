"""From a host's name to a connected socket, without letting one slow name or address hold up the rest."""

import asyncio
import socket
import struct
import threading
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from typing import Any

STAGGER_S = 0.25
"""An address has this long before the next is tried beside it, as in RFC 8305."""
ROUTER_S = 0.15
"""A machine's own router answers well within this."""


class Resolver:
    """Each lookup has a thread of its own, since a few dead name servers would fill any pool."""

    def __init__(self) -> None:
        self._lookups: dict[str, Future[list[str]]] = {}

    async def resolve(self, host: str) -> list[str]:
        """A lookup cannot be stopped, so a later dial joins one that is under way."""
        self._lookups = {name: lookup for name, lookup in self._lookups.items() if not lookup.done()}
        if (lookup := self._lookups.get(host)) is None:
            lookup = self._lookups[host] = Future()
            lookup.set_running_or_notify_cancel()
            threading.Thread(target=_look_up, args=(host, lookup), daemon=True).start()
        return await asyncio.wrap_future(lookup)


def _look_up(host: str, lookup: Future[list[str]]) -> None:
    try:
        found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        lookup.set_exception(error)
    else:
        lookup.set_result(list(dict.fromkeys(str(info[4][0]) for info in found)))


async def first_of(connect: Callable[[str], Awaitable[socket.socket]], ips: Sequence[str]) -> socket.socket:
    """The first address to connect, or the error of the last to fail."""
    if len(ips) == 1:
        return await connect(ips[0])
    untried, running = list(ips), set[asyncio.Future[socket.socket]]()
    try:
        while True:
            if untried:
                running.add(asyncio.ensure_future(connect(untried.pop(0))))
            timeout = STAGGER_S if untried else None
            done, _ = await asyncio.wait(running, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
            for attempt in done:
                running.remove(attempt)
                if not attempt.exception() or not (running or untried):
                    return attempt.result()
    finally:
        for attempt in running:
            if not attempt.cancel() and not attempt.exception():
                attempt.result().close()


async def open_socket(
    ip: str, port: int, options: Sequence[tuple[int, int, Any]] = (), from_port: int = 0
) -> socket.socket:
    stream = socket.socket(socket.AF_INET6 if ":" in ip else socket.AF_INET)
    try:
        stream.setblocking(False)
        for option in options:
            stream.setsockopt(*option)
        if from_port:
            stream.bind(("", from_port))
        await asyncio.get_running_loop().sock_connect(stream, (ip, port))
    except BaseException:
        stream.close()
        raise
    return stream


async def answers_at_first_hop(ip: str, port: int) -> bool:
    """Whether a packet that may pass no router is answered. A port that the router forwards is not."""
    options = [
        (socket.IPPROTO_IP, socket.IP_TTL, 1),
        (socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)),
    ]
    if hasattr(socket, "TCP_DEFER_ACCEPT"):
        # Linux then holds back the handshake's last packet, so no program on the router sees the call.
        options.append((socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1))
    with suppress(OSError):
        async with asyncio.timeout(ROUTER_S):
            (await open_socket(ip, port, options)).close()
        return True
    return False
