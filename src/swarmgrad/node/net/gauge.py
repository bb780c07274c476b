"""Finding the rate of this machine's uplink, so that the queue stays in the process and not in the router.

Left to themselves, a peer's connections share the uplink evenly and fill the router's buffer. Every blob then
arrives last, and votes wait behind them. The figures are Linux's. Elsewhere nothing is measured or held back.
"""

import asyncio
import socket
import struct
import sys
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from math import inf
from typing import NamedTuple, Protocol

TICK_S, SAMPLE_TICKS = 0.1, 3
"""Acknowledgements come in bunches, so a rate is taken over several ticks."""
SAMPLE_BYTES, MOST_SAMPLE_TICKS = 24 * 1024, 30
"""On a slow line it is taken over as many as deliver these bytes, since one packet would sway it."""
SAMPLES, QUANTILE = 200, 0.9
"""The line's rate is taken to be this quantile of so many samples. The highest are bunches."""
DISTANT_S = 0.004
"""Links with a shorter round trip stay within a building, where no queue lasts."""
QUEUE_S = 0.03
"""So much more than its shortest round trip, on every busy link, shows a queue that they have in common."""
STANDING_TICKS, FORGET_TICKS = 4, 60
"""A busy processor makes short queues too. So pacing begins once a queue has stood for the first number of
ticks, and ends when none has for the second."""
BUSY_BYTES = 8192
"""Delivered in a tick. A quieter link's round trips include its receiver's delay in acknowledging."""
ACKNOWLEDGING_S = 0.1
"""That delay. No link of a slow line is busy, so there the quiet ones show a queue by what exceeds it."""
SLOWEST_BYTES_PER_S = 4096
"""Receivers that read slowly can hold the rate no lower."""
LOW, HIGH, GROWTH = 0.85, 1.1, 1.05
"""While there is a queue, the rate swings between these multiples of the line's."""
BACKLOG_S, DRAINING = 0.5, 0.4
"""No vote can overtake the kernel's backlog. While that is longer than this, the rate is this multiple."""
ALLOW_BBR = "sudo modprobe tcp_bbr; sudo sysctl net.ipv4.tcp_allowed_congestion_control='reno cubic bbr'"

_INFO = struct.Struct("=16xI4xII36xI48xQ16xII")


class Socket(Protocol):
    def getsockopt(self, level: int, option: int, size: int, /) -> bytes: ...


class Progress(NamedTuple):
    delivered_bytes: int
    idle: bool
    round_trip_s: float
    shortest_s: float
    unsent_bytes: int
    """It is 0 while nothing is in flight, since the receiver is then what holds them back."""


def progress(tcp: Socket) -> Progress | None:
    with suppress(OSError, ValueError, AttributeError, struct.error):
        info = tcp.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _INFO.size)
        segment, flying, sacked, round_trip, acked, unsent, shortest = _INFO.unpack(info)
        delivered, backlog = acked + sacked * segment, unsent if flying else 0
        return Progress(delivered, not (flying or unsent), round_trip / 1e6, shortest / 1e6, backlog)
    return None


def prefer_bbr(tcp: socket.socket) -> bool:
    """Most systems' default restarts slowly after each pause, and halves its rate at each lost packet."""
    with suppress(OSError, ValueError, AttributeError):
        tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
        return True
    return False


def may_use_bbr() -> bool:
    """False only where `ALLOW_BBR` would help."""
    with socket.socket() as tcp:
        return sys.platform != "linux" or prefer_bbr(tcp)


class Gauge:
    """The rate never falls far below what has lately been delivered, so slow receivers cannot hold it down.

    It grows for as long as it is what holds data back, and so finds a line that has become faster.
    """

    def __init__(self, on_rate: Callable[[float], None]) -> None:
        self._on_rate = on_rate
        self.bytes_per_s = inf
        self.limiting = False
        """Set this whenever data has to wait for the rate."""
        self._queued_ticks = self._calm_ticks = 0
        self._watched: dict[Socket, int] = {}
        self._totals: deque[tuple[float, int]] = deque(maxlen=MOST_SAMPLE_TICKS + 1)
        self._rates: deque[float] = deque(maxlen=SAMPLES)

    def watch(self, tcp: Socket) -> None:
        """Call before bulk data is written to a distant link."""
        if tcp not in self._watched and (now := progress(tcp)):
            if not self._totals:
                self._totals.append((time.monotonic(), 0))
                asyncio.get_running_loop().call_later(TICK_S, self._tick)
            self._watched[tcp] = now.delivered_bytes

    def _tick(self) -> None:
        total, queues, quiet, limiting = self._totals[-1][1], [], [], self.limiting
        watched, self._watched, unsent = self._watched, {}, 0
        for tcp, before in watched.items():
            if now := progress(tcp):
                total += now.delivered_bytes - before
                unsent += now.unsent_bytes
                if now.delivered_bytes - before >= BUSY_BYTES:
                    queues.append(now.round_trip_s - now.shortest_s)
                elif not now.idle:
                    quiet.append(now.round_trip_s - now.shortest_s - ACKNOWLEDGING_S)
                if not now.idle:
                    self._watched[tcp] = now.delivered_bytes
        self._totals.append((time.monotonic(), total))
        if len(self._totals) > SAMPLE_TICKS:
            starts = list(self._totals)[:-SAMPLE_TICKS]
            ample = [start for start in starts if total - start[1] >= SAMPLE_BYTES]
            (start, earlier), end = ample[-1] if ample else starts[0], self._totals[-1][0]
            self.adjust((total - earlier) / (end - start), min(queues or quiet, default=0), unsent)
        # At a rate that is far too low, every link is idle between its turns.
        if self._watched or limiting:
            asyncio.get_running_loop().call_later(TICK_S, self._tick)
        else:
            self._totals.clear()
            self._queued_ticks = 0

    def adjust(self, delivered_per_s: float, queue_s: float, unsent_bytes: int = 0) -> None:
        self._rates.append(delivered_per_s)
        before, line = self.bytes_per_s, sorted(self._rates)[int(QUANTILE * len(self._rates))]
        self._queued_ticks = self._queued_ticks + 1 if queue_s > QUEUE_S else 0
        standing = self._queued_ticks >= STANDING_TICKS
        self._calm_ticks = 0 if standing else self._calm_ticks + 1
        if self._calm_ticks > FORGET_TICKS:
            self.bytes_per_s = inf
        elif standing and unsent_bytes > BACKLOG_S * line > 0:
            self.bytes_per_s = max(DRAINING * line, SLOWEST_BYTES_PER_S)
        elif self._queued_ticks and before > HIGH * line > 0 and (standing or before < inf):
            self.bytes_per_s = max(LOW * line, SLOWEST_BYTES_PER_S)
        elif self.limiting:
            self.bytes_per_s *= GROWTH
        self.limiting = False
        if self.bytes_per_s != before:
            self._on_rate(self.bytes_per_s)
