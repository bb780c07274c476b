"""Home connections and partitions on loopback, for kernels and users without netem."""

import asyncio
import socket
import time
from collections import deque
from collections.abc import Iterable
from typing import Any, cast

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.node.net.link import Link
from swarmgrad.node.net.pacing import TIMER_S, Pace, turn_bytes

_BYTES_PER_MBIT = 125_000
_WINDOW_BYTES = 4 * 2**20
"""Like TCP's window, this bounds what one connection has in flight."""
_HEAL_POLL_S = 0.05


def lets_through(odds: float, own_key: bytes, other_key: bytes) -> bool:
    """Whether a peer's router lets it punch a link to another. Both routers must."""
    return draws.fraction(derive("router", own_key, other_key)) < odds


class EmulatedLink:
    """One peer's connection to the internet. Pass it to that peer's `Transport` as the shaper.

    The rates are totals over all its links. What it sends arrives `delay_s` later. Traffic to and
    from a key in `blocked` stalls, as it does when packets vanish, and resumes if the key is removed
    before the link is given up. For a key in `muted`, only the traffic to it stalls. Loss and TCP's slow
    start are not emulated.
    """

    def __init__(self, upload_mbit: float | None, download_mbit: float | None, delay_s: float) -> None:
        download_bytes_per_s = download_mbit * _BYTES_PER_MBIT if download_mbit else None
        self.upload_bytes_per_s = upload_mbit * _BYTES_PER_MBIT if upload_mbit else None
        self.delay_s = delay_s
        self.blocked: set[bytes] = set()
        self.muted: set[bytes] = set()
        self.download = Pace(download_bytes_per_s) if download_bytes_per_s else None
        self.inlet = memoryview(bytearray(turn_bytes(download_bytes_per_s)))

    def wrap(self, link: Link) -> asyncio.BaseProtocol:
        return _Incoming(self, link)

    def reaches(self, key: bytes) -> bool:
        return key not in self.blocked


class _Incoming(asyncio.BufferedProtocol):
    """Faces the socket. It holds one read at a time, so links share the download by turns."""

    def __init__(self, line: EmulatedLink, link: Link) -> None:
        self._line = line
        self._link = link
        self._held = memoryview(b"")
        self._waiting = self._lost = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._stream = cast(asyncio.Transport, transport)
        if self._line.download and (tcp := transport.get_extra_info("socket")):
            # Megabytes would otherwise wait in the kernel, where urgent messages cannot overtake.
            size = max(2**16, 2 * len(self._line.inlet))
            tcp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, size)
        self._outgoing = _Outgoing(self._line, self._link, self._stream, self)
        self._link.connection_made(self._outgoing)

    def connection_lost(self, exc: Exception | None) -> None:
        self._lost = True
        self.deliver()

    def pause_writing(self) -> None:
        self._outgoing.release()

    def resume_writing(self) -> None:
        self._outgoing.release()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._line.inlet

    def buffer_updated(self, nbytes: int) -> None:
        self._held = self._line.inlet[:nbytes]
        if download := self._line.download:
            download.wait_s(2 * TIMER_S)
            download.spend(nbytes)
            # Rounding down to the timer's resolution leaves the debt to the next read.
            if (wait_s := download.wait_s(2 * TIMER_S)) > 3 * TIMER_S:
                self._wait(wait_s - 2 * TIMER_S)
        self.deliver()
        self._held = memoryview(bytes(self._held))

    def deliver(self) -> None:
        if not self._waiting and not self._line.reaches(self._link.key) and not self._link.reason:
            self._wait(_HEAL_POLL_S)
        while self._held and not self._waiting and self._outgoing.is_reading():
            target = self._link.get_buffer(-1)
            size = min(len(target), len(self._held))
            target[:size], self._held = self._held[:size], self._held[size:]
            self._link.buffer_updated(size)
        if self._held or self._waiting:
            if not self._stream.is_closing():
                self._stream.pause_reading()
        elif self._lost:
            self._link.connection_lost(None)
        elif not self._stream.is_closing():
            self._stream.resume_reading()

    def _wait(self, wait_s: float) -> None:
        self._waiting = True
        asyncio.get_running_loop().call_later(wait_s, self._wake)

    def _wake(self) -> None:
        self._waiting = False
        self.deliver()


class _Outgoing(asyncio.Transport):
    """Faces the link, and holds each write back until it is due."""

    def __init__(
        self, line: EmulatedLink, link: Link, stream: asyncio.Transport, incoming: _Incoming
    ) -> None:
        self._line = line
        self._link = link
        self._stream = stream
        self._incoming = incoming
        self._in_flight: deque[tuple[float, list[Any]]] = deque()
        self._in_flight_bytes = 0
        self._timer: asyncio.TimerHandle | None = None
        self._reading = True
        self._full = self._closing = self._aborted = False

    def writelines(self, list_of_data: Iterable[Any]) -> None:
        parts = list(list_of_data)
        self._in_flight.append((time.monotonic() + self._line.delay_s, parts))
        self._in_flight_bytes += sum(map(len, parts))
        self.release()

    def release(self) -> None:
        if self._aborted or self._stream.is_closing():
            return
        reachable = self._line.reaches(self._link.key) and self._link.key not in self._line.muted
        while reachable and self._in_flight and self._in_flight[0][0] < time.monotonic() + TIMER_S / 2:
            _, parts = self._in_flight.popleft()
            self._in_flight_bytes -= sum(map(len, parts))
            if not self._stream.is_closing():
                self._stream.writelines(parts)
        if self._closing and not (reachable and self._in_flight):
            self._stream.abort()
        elif self._in_flight and not self._timer:
            wait_s = self._in_flight[0][0] - time.monotonic() if reachable else _HEAL_POLL_S
            self._timer = asyncio.get_running_loop().call_later(max(wait_s, TIMER_S), self._wake)
        full = self._in_flight_bytes > _WINDOW_BYTES or self._stream.get_write_buffer_size() > 0
        if full != self._full:
            self._full = full
            (self._link.pause_writing if full else self._link.resume_writing)()

    def _wake(self) -> None:
        self._timer = None
        self.release()

    def is_reading(self) -> bool:
        return self._reading

    def pause_reading(self) -> None:
        self._reading = False

    def resume_reading(self) -> None:
        self._reading = True
        self._incoming.deliver()

    def close(self) -> None:
        self._closing = True
        self.release()

    def abort(self) -> None:
        # uvloop closes the socket of a cancelled dial, but its transport then denies that it is closing.
        self._aborted = True
        self._stream.abort()

    def is_closing(self) -> bool:
        return self._closing or self._aborted or self._stream.is_closing()

    def get_write_buffer_size(self) -> int:
        return 0

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._stream.set_write_buffer_limits(high, low)

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return default if self._stream.is_closing() else self._stream.get_extra_info(name, default)
