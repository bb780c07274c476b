"""One TCP connection: its greeting, then encrypted records in both directions."""

import asyncio
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from ipaddress import IPv4Address
from math import inf
from typing import cast

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.node.memory import uninitialised
from swarmgrad.node.net.failures import Cause, LinkError
from swarmgrad.node.net.frames import (
    BATCH,
    MAX_PIECE_BYTES,
    PREFIX,
    Farewell,
    Inbox,
    Lane,
    Outbox,
    Signal,
    ends_with_a_batch,
    record_size,
)
from swarmgrad.node.net.gauge import DISTANT_S, prefer_bbr, progress
from swarmgrad.node.net.greeting import Credentials, Greeting
from swarmgrad.node.net.noise import TAG_BYTES
from swarmgrad.node.net.pacing import TIMER_S, Pace, Uplink
from swarmgrad.node.net.turnstile import Tab, Turnstile

FRAMES_PER_S = 5000
FRAME_BURST_S = 1.0
SCRATCH_BYTES = 2 * MAX_PIECE_BYTES
"""A record that one read brings whole is not copied."""

_PIECE_COST = 0.25
_READ_AHEAD_BYTES = 2048
_SMALL_RECORD_BYTES = 2048
"""`FRAMES_PER_S` bounds what these cost."""
_MIN_PIECE_BYTES = 16 * 1024
_SLOW_WRITE_S = 0.1
_KEEPALIVE_TICKS = 5
_UNWANTED_TICKS = 5
_DEAD_TICKS = 14
_NOTSENT_LOWAT = getattr(socket, "TCP_NOTSENT_LOWAT", 25)
"""Some builds of Python for Linux lack the name."""
_FLOW_S = 0.25
"""A blob that has been coming for so long tells the speed of its line."""
_FALSE_ENDS = 2
"""An unfinished record may look so often as if it ended with another."""
_FAREWELLS = {farewell.value: Cause[farewell.name] for farewell in Farewell}

Endpoint = tuple[str, int]


@dataclass(frozen=True)
class Hub:
    """What the links of one transport share, and how they report to it."""

    credentials: Credentials
    uplink: Uplink
    scratch: memoryview
    """Reads land here unless a record is half received, so an idle link holds no buffer."""
    greeted: Callable[["Link"], None]
    """The link is authenticated and, if we dialled, accepted. It is now to be started or closed."""
    closed: Callable[["Link", LinkError], None]
    limits: Callable[[bytes], tuple[int, int]]
    received: Callable[[bytes, bytes, Blob | None], None]
    turnstile: Callable[["Link"], Turnstile]
    """Where a link waits for the processor."""
    holds: Callable[["Link"], None]
    """Its `held_bytes` have risen by much."""
    seen_as: Callable[[bytes, Endpoint], None]
    """A peer that we have dialled says where the call came from."""
    was_due: Callable[[bytes, int], bool] = lambda _, __: False
    """Whether the blob of this size that a neighbour has just brought was asked for, or within its share."""


class Link(asyncio.BufferedProtocol):
    def __init__(self, hub: Hub, dialled_key: bytes | None = None) -> None:
        self.key = dialled_key or b""
        self.dialled = dialled_key is not None
        self.greeting = Greeting(hub.credentials, dialled_key)
        self.punched = False
        """Both ends have dialled, and `dialled` says only which of them greets first."""
        self.host, self.port = "", 0
        self.outbox = Outbox()
        self.inbox = Inbox(self._limits, self._on_message, self._on_signal, self._on_open)
        self.up = self.writable = self.wanted = self.wanted_by_peer = False
        self.reason: LinkError | None = None
        """Why the link closed."""
        self._hub = hub
        self._stream: asyncio.Transport | None = None
        self._ticks = self._heard_at = self._spoke_at = self._wanted_at = 0
        self._frame_pace = Pace(FRAMES_PER_S)
        self._throttled = False
        self._unread = b""
        """What has come and waits for a turn."""
        self._tab, self._last_cost_s = Tab(), 0.0
        self._partial: memoryview | None = None
        self._filled = self._needed = 0
        self._ends: set[int] = set()
        """Where later records have seemed to end within the unfinished one."""
        self._piece_bytes = 4 * _MIN_PIECE_BYTES
        self._blocked_at = self._opened_at = 0.0
        self._bytes_since = 0
        """What has come since a large message last began to."""
        self._tcp: socket.socket | None = None
        self._distant = False
        """The other end is far enough away for queues to matter."""

    def start(self, frame_pace: Pace) -> None:
        self.up = True
        self._frame_pace, self._wanted_at = frame_pace, self._ticks
        tcp = self._tcp = self._stream.get_extra_info("socket") if self._stream else None
        if tcp and (path := progress(tcp)) and path.shortest_s > DISTANT_S:
            self._distant = True
            prefer_bbr(tcp)
            self._set_piece_bytes(_MIN_PIECE_BYTES)
        if not self.dialled:
            self.outbox.signal(Signal.ACCEPT, next(self._hub.credentials.serials))
            if self.host and ":" not in self.host:
                self.outbox.signal(Signal.SEEN, self.port << 32 | int(IPv4Address(self.host)))
            self.write_some(0, Lane.CONTROL)

    def set_wanted(self, wanted: bool) -> None:
        if wanted != self.wanted:
            self.wanted = wanted
            self.signal(Signal.WANT, wanted)

    def signal(self, kind: Signal, value: int) -> None:
        """Signals do not wait for a turn: a full upload must not look like a dead link."""
        self.outbox.signal(kind, value)
        self.write_some(0, Lane.CONTROL)

    def tick(self) -> None:
        """Called each second. Counting calls, not time, keeps our own stalls from being the peer's."""
        self._ticks = now = self._ticks + 1
        if self.wanted or self.wanted_by_peer:
            self._wanted_at = now
        if self._throttled:
            self._heard_at += 1
        if now - (self._heard_at if self.up else 0) >= _DEAD_TICKS:
            self.close(Cause.SILENT)
        elif self._swallows_records():
            self.close(LinkError(Cause.BROKEN_RULE, "a record's length is damaged"))
        elif now - self._wanted_at >= _UNWANTED_TICKS and self._is_idle():
            self.dismiss(Farewell.UNWANTED)
        elif now - self._spoke_at >= _KEEPALIVE_TICKS and self.up:
            self.signal(Signal.WANT, self.wanted)

    @property
    def held_bytes(self) -> int:
        """The memory of all that has begun to arrive and has not been handed over."""
        return self.inbox.open_bytes + len(self._unread) + len(self._partial or b"")

    def seconds_per_byte(self) -> float:
        """Of a large message that is still coming, or 0."""
        seconds = time.monotonic() - self._opened_at
        flowing = self.inbox.unfinished and self._bytes_since and seconds > _FLOW_S and not self._throttled
        return seconds / self._bytes_since if flowing else 0

    def _swallows_records(self) -> bool:
        """A length is authenticated only with its record, which takes minutes if damage has raised it."""
        if self._partial is not None and ends_with_a_batch(self._partial[: self._filled]):
            self._ends.add(self._filled)
        return len(self._ends) > _FALSE_ENDS

    def _is_idle(self) -> bool:
        return self.up and not self.inbox.unfinished and self.outbox.first_lane() is None

    def dismiss(self, farewell: Farewell) -> None:
        self.signal(Signal.CLOSE, farewell)
        self.close(Cause.LOCAL)

    def close(self, reason: Cause | LinkError) -> None:
        if self.reason:
            return
        self.reason = LinkError(reason) if isinstance(reason, Cause) else reason
        self.writable = False
        self.outbox, self._partial, self._unread = Outbox(), None, b""
        self.inbox.unfinished.clear()
        # Closing gently delivers a farewell, but would wait for ever on a peer that does not read.
        if self._stream and (self._stream.get_write_buffer_size() or (self.dialled and self.greeting.needs)):
            self._stream.abort()
        elif self._stream:
            self._stream.close()
        self._hub.closed(self, self.reason)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._stream = stream = cast(asyncio.Transport, transport)
        address = stream.get_extra_info("peername")
        # Dialling a free port on one's own machine can connect a socket to itself.
        if self.reason or address is None or address == stream.get_extra_info("sockname"):
            stream.abort()
            return
        self.host, self.port = address[:2]
        self.writable = True
        stream.set_write_buffer_limits(0)
        self._set_piece_bytes(self._piece_bytes)
        self._send_greeting()

    def connection_lost(self, exc: Exception | None) -> None:
        self._stream = None
        self.close(Cause.NO_GREETING if self.dialled and self.greeting.needs else Cause.LOST)

    def write_some(self, max_piece_bytes: int, last_lane: int) -> None:
        if not self.writable:
            return
        gauge = self._hub.uplink.gauge
        # The gauge's rate holds back near links too, and rises only while it watches some link.
        gauged = self._distant or gauge.bytes_per_s < inf
        if self._tcp and gauged and sum(self.outbox.queued_bytes) >= _MIN_PIECE_BYTES:
            gauge.watch(self._tcp)
        parts: list[bytes] = []
        for channel, plaintext in self.outbox.take(min(max_piece_bytes, self._piece_bytes), last_lane):
            prefix = PREFIX.pack(channel << 24 | len(plaintext))
            parts += prefix, self._sending.encrypt(prefix, plaintext)
        if self._write(parts) >= self._piece_bytes < MAX_PIECE_BYTES and self.writable:
            # The kernel takes a few pieces at once, however slow the line.
            path = progress(self._tcp) if self._tcp and self._distant else None
            if not path or path.delivered_bytes >= 4 * self._piece_bytes:
                self._set_piece_bytes(2 * self._piece_bytes)

    def pause_writing(self) -> None:
        self.writable = False
        self._blocked_at = time.monotonic()

    def resume_writing(self) -> None:
        self.writable = not self.reason
        if time.monotonic() - self._blocked_at > _SLOW_WRITE_S:
            self._set_piece_bytes(max(_MIN_PIECE_BYTES, self._piece_bytes // 2))
        self._hub.uplink.request_turn(self)

    def _set_piece_bytes(self, size: int) -> None:
        """Large pieces save CPU, but an urgent message waits behind one here and one in the kernel."""
        self._piece_bytes = size
        if self._stream and (tcp := self._stream.get_extra_info("socket")):
            with suppress(OSError):
                tcp.setsockopt(socket.IPPROTO_TCP, _NOTSENT_LOWAT, size)

    def _send_greeting(self) -> None:
        output, self.greeting.output = self.greeting.output, b""
        self._write([output])

    def _write(self, parts: list[bytes]) -> int:
        size = sum(map(len, parts))
        if size and self._stream and not self._stream.is_closing():
            self._spoke_at = self._ticks
            self._hub.uplink.count(size)
            self._stream.writelines(parts)
        elif size:
            self.writable = False
        return size

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._partial is not None:
            return self._partial[self._filled :]
        # No budget counts a caller before its greeting, so it may leave only a little unread.
        return self._hub.scratch if self.up else self._hub.scratch[:_READ_AHEAD_BYTES]

    def buffer_updated(self, nbytes: int) -> None:
        self._heard_at = self._ticks
        self._bytes_since += nbytes
        if self._partial is None:
            self._consume(self._hub.scratch[:nbytes])
            return
        self._filled += nbytes
        if self._filled >= self._needed:
            data, self._partial = self._partial[: self._filled], None
            self._ends.clear()
            self._consume(data)

    def _consume(self, data: memoryview) -> None:
        try:
            while data and not self.reason:
                needed = self.greeting.needs or record_size(data)
                if len(data) < needed:
                    self._partial = uninitialised(needed + _READ_AHEAD_BYTES)
                    self._partial[: len(data)] = data
                    self._filled, self._needed = len(data), needed
                    self._report_held(needed)
                    return
                if (wait_s := self._frame_pace.wait_s(FRAME_BURST_S)) > 0:
                    asyncio.get_running_loop().call_later(max(wait_s, 10 * TIMER_S), self._pause(data))
                    return
                if self.dialled and not self.up:
                    self._read(data[:needed])
                elif not (turnstile := self._hub.turnstile(self)).admits():
                    turnstile.wait(self._pause(data), self._last_cost_s)
                    return
                elif self.wanted:
                    self._read_on_credit(data[:needed], turnstile)
                else:
                    self._last_cost_s = turnstile.meter(partial(self._read, data[:needed]))
                data = data[needed:]
        except Invalid as error:
            self.close(error if isinstance(error, LinkError) else LinkError(Cause.BROKEN_RULE, str(error)))
        except Exception:
            # The rest of `data` is lost, and loss must always show as a link going down.
            self.close(Cause.LOCAL)
            raise

    def _read_on_credit(self, record: memoryview, turnstile: Turnstile) -> None:
        """A neighbour pays for the bytes that are neither part of a due blob nor of an unfinished message."""
        if len(record) > _SMALL_RECORD_BYTES:
            self._tab.meter(len(record), partial(self._read, record))
        else:
            self._read(record)
        if self._tab.bytes and (seconds := self._tab.settle(self._tab.bytes - self.inbox.open_bytes)):
            turnstile.charge(seconds)

    def _pause(self, data: memoryview) -> Callable[[], None]:
        """Stop reading until the result is called."""
        self._unread = bytes(data)
        if self._stream:
            self._throttled = True
            self._stream.pause_reading()
        self._report_held(len(data))
        return self._resume

    def _resume(self) -> None:
        unread, self._unread, self._throttled = self._unread, b"", False
        self._consume(memoryview(unread))
        if self._stream and not self._throttled and not self.reason:
            self._stream.resume_reading()

    def _report_held(self, size: int) -> None:
        if size > _MIN_PIECE_BYTES:
            self._hub.holds(self)

    def _read_greeting(self, data: bytes) -> None:
        try:
            self.greeting.read(data)
        finally:
            # A caller with the wrong version is still told ours.
            self._send_greeting()
        if not self.greeting.needs:
            self._sending, self._receiving = self.greeting.noise.split()
            self.key = self.greeting.remote.key
            if not self.dialled:
                self._hub.greeted(self)

    def _read(self, record: memoryview) -> None:
        prefix, ciphertext = record[: PREFIX.size], record[PREFIX.size :]
        if self.greeting.needs:
            self._read_greeting(bytes(record))
        elif prefix[0] == BATCH:
            frames = self.inbox.read_batch(self._receiving.decrypt(prefix, ciphertext))
            self._frame_pace.spend(frames or 1)
        else:
            fill = partial(self._receiving.decrypt_into, prefix, ciphertext)
            self.inbox.read_piece(prefix[0], len(ciphertext) - TAG_BYTES, fill)
            self._frame_pace.spend(_PIECE_COST)

    def _on_message(self, header: bytes, blob: Blob | None) -> None:
        self._tab.beside(partial(self._hub.received, self.key, header, blob))
        if blob and self._hub.was_due(self.key, blob.size):
            self._tab.settle(blob.size)

    def _limits(self) -> tuple[int, int]:
        """Asked as each message begins."""
        if self.reason or not self.up:
            raise Invalid("a message came before the link was accepted")
        return self._hub.limits(self.key)

    def _on_open(self) -> None:
        self._opened_at, self._bytes_since = time.monotonic(), 0
        self._hub.holds(self)

    def _on_signal(self, kind: Signal, value: int) -> None:
        if kind is Signal.CLOSE:
            self.close(_FAREWELLS.get(value, Cause.CLOSED))
        elif kind is Signal.WANT:
            self.wanted_by_peer = bool(value)
        elif kind is Signal.SEEN:
            if self.dialled:
                self._hub.seen_as(self.key, (str(IPv4Address(value % 2**32)), (value >> 32) % 2**16))
        elif self.up or self.reason:
            raise Invalid("the link was accepted twice")
        else:
            self.greeting.remote = self.greeting.remote._replace(serial=value)
            self._hub.greeted(self)
