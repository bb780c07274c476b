"""Dials each missing peer until it is linked or no longer wanted."""

import asyncio
import errno
import os
import random
import socket
from collections.abc import Callable
from dataclasses import dataclass

from swarmgrad.node.net.frames import FAREWELLS, Farewell
from swarmgrad.node.net.link import Hub, Link

_FIRST_BACKOFF_S = 0.05
_MAX_BACKOFF_S = 2.0
_CONNECT_TIMEOUT_S = 6.0


@dataclass(slots=True)
class _Dial:
    task: asyncio.Task[None]
    link: Link | None = None
    ended: asyncio.Event | None = None


class Dialer:
    def __init__(
        self,
        hub: Hub,
        wrap: Callable[[Link], asyncio.BaseProtocol],
        failed: Callable[[bytes, str], None],
    ) -> None:
        self._hub = hub
        self._wrap = wrap
        self._failed = failed
        self._dials: dict[bytes, _Dial] = {}

    def start(self, key: bytes, address: str, delay_s: float) -> None:
        self.stop(key)
        self._dials[key] = _Dial(asyncio.get_running_loop().create_task(self._persist(key, address, delay_s)))

    def stop(self, key: bytes) -> None:
        """Give up on `key`. A link that is already up is left alone."""
        if dial := self._dials.pop(key, None):
            dial.task.cancel()
            if dial.link and not dial.link.up:
                dial.link.close("the dial was abandoned")

    def attempt(self, key: bytes) -> Link | None:
        """The link on which `key` is being greeted."""
        dial = self._dials.get(key)
        return dial.link if dial else None

    def attempts(self) -> list[Link]:
        return [dial.link for dial in self._dials.values() if dial.link]

    def closed(self, link: Link) -> None:
        dial = self._dials.get(link.key)
        if dial and dial.link is link and dial.ended:
            dial.link = None
            dial.ended.set()

    async def _persist(self, key: bytes, address: str, delay_s: float) -> None:
        backoff_s = _FIRST_BACKOFF_S
        while True:
            await asyncio.sleep(delay_s)
            reason = await self._try_once(key, address)
            if reason != FAREWELLS[Farewell.DUPLICATE]:
                try:
                    self._failed(key, f"cannot link to {address!r}: {reason}")
                except Exception as error:
                    context = {"message": "dial_failed raised", "exception": error}
                    asyncio.get_running_loop().call_exception_handler(context)
            delay_s = backoff_s * random.SystemRandom().uniform(0.5, 1)
            backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)

    async def _try_once(self, key: bytes, address: str) -> str:
        """Returns why the attempt failed. Success cancels the task."""
        dial = self._dials[key]
        dial.link = link = Link(self._hub, key)
        dial.ended = ended = asyncio.Event()
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT_S):
                await asyncio.get_running_loop().create_connection(lambda: self._wrap(link), *_split(address))
        except TimeoutError:
            link.close("nothing answers: the machine may be off or behind a firewall")
        except OSError as error:
            link.close(describe(error))
        except ValueError:
            link.close("the address is not of the form host:port")
        await ended.wait()
        return link.reason


def describe(error: OSError | UnicodeError) -> str:
    if isinstance(error, socket.gaierror | UnicodeError):
        return "the host name is unknown"
    if error.errno == errno.EACCES and error.strerror:
        return error.strerror.lower()
    return os.strerror(error.errno).lower() if error.errno else "no address of that host works"


def _split(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    host = host.strip("[]")
    if not host or not host.isprintable() or not 0 < int(port) < 65536:
        raise ValueError(address)
    return host, int(port)
