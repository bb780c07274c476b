"""When a volunteer wants the peer to stand aside: paused, out of hours, over a limit, or in the way."""

import re
import time
from collections import deque
from contextlib import suppress
from datetime import datetime

import msgspec
import psutil

from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.settings import Settings
from swarmgrad.node.storage.files import write_durably
from swarmgrad.node.storage.store import EARLIER, file_bytes, folders_of_runs, ledger_bytes

DAY_MINUTES = 24 * 60
SAVE_SECONDS = 30.0
UPLOAD_RESERVE = 0.05
"""This share of a month's upload is left for giving up the seat, and for the headers of packets."""
BUSY_SECONDS, CALM_SECONDS = 10.0, 120.0
"""Other programs' load is averaged over the first, and must then stay low for the second."""
_RANGE = re.compile(r"(\d\d?)(?::([0-5]\d))?-(\d\d?)(?::([0-5]\d))?")


def parse_hours(text: str) -> tuple[tuple[int, int], ...]:
    """From "22:00-7:30,12-13" to the minutes after midnight at which each range starts and ends."""
    ranges = []
    for part in () if text == "always" else text.replace(" ", "").split(","):
        found = _RANGE.fullmatch(part)
        hour, minute, last_hour, last_minute = map(int, found.groups("0")) if found else (0, 0, 0, 0)
        start, end = 60 * hour + minute, 60 * last_hour + last_minute
        if start == end or max(start, end) > DAY_MINUTES or (start, end) == (DAY_MINUTES, 0):
            raise UserError(f"{part!r} is no range of hours: give them as 22:00-07:00, or `always`")
        ranges.append((start, end))
    return tuple(ranges)


def hours_per_day(settings: Settings) -> float:
    return sum(_is_working_minute(settings, minute) for minute in range(DAY_MINUTES)) / 60


def _is_working_minute(settings: Settings, minute: int) -> bool:
    return not settings.hours or any(
        start <= minute < end if start < end else not end <= minute < start for start, end in settings.hours
    )


class _Usage(msgspec.Struct):
    month: str = ""
    uploaded_bytes: int = 0
    other_months: dict[str, int] = {}
    """A clock that was wrong comes back to a month that has begun."""

    def turn_to(self, month: str) -> None:
        if month != self.month:
            if self.uploaded_bytes:
                self.other_months[self.month] = self.uploaded_bytes
            self.month, self.uploaded_bytes = month, self.other_months.pop(month, 0)


class Breaks:
    """Ask it about once a second."""

    def __init__(
        self, home: Home, settings: Settings, *, pruned_bytes: int = 0, returning: bool = False
    ) -> None:
        """`pruned_bytes` is the history that pruning must spare.

        A peer `returning` from a break takes the machine to be busy until it has seen otherwise.
        """
        self._home, self._settings = home, settings
        self._ledger_room = max(settings.disk_bytes - pruned_bytes, 0) + settings.ledger_bytes
        self._usage = _Usage()
        with suppress(OSError, msgspec.DecodeError):
            self._usage = msgspec.json.decode(home.usage_file.read_bytes(), type=_Usage)
        self._counted, self._saved_at = 0, time.monotonic()
        self._loads: deque[tuple[float, float]] = deque()
        """When, and how many seconds of processor time other programs had used by then."""
        self._returning, self._busy_until = returning, 0.0

    def reason(self, uploaded_bytes: int = 0) -> str:
        """Why the peer should not take part now, if anything. The bytes count from this process's start."""
        now, settings = datetime.now(), self._settings
        self._count(uploaded_bytes, now)
        if self._home.pause_file.exists():
            return "you paused it, and `swarmgrad resume` ends that"
        if not _is_working_minute(settings, minute := 60 * now.hour + now.minute):
            start = min((start for start, _ in settings.hours), key=lambda at: (at - minute) % DAY_MINUTES)
            return f"its working hours begin at {start // 60 % 24:02}:{start % 60:02}"
        limit = settings.monthly_upload_bytes
        if limit and self._usage.uploaded_bytes >= limit * (1 - UPLOAD_RESERVE):
            return f"it has used this month's upload of {limit / 1e9:g} GB"
        if self.outgrown:
            kept = f", with those in {EARLIER}/," if (self._home.path / EARLIER).exists() else ""
            return f"the ledger{kept} has outgrown its disk limit: stop it, and join with a larger --disk-gb"
        return "other programs are using the machine" if self._is_busy() else ""

    @property
    def outgrown(self) -> bool:
        return not self._settings.archive and _ledgers(self._home) > self._ledger_room

    def save(self, uploaded_bytes: int) -> None:
        self._count(uploaded_bytes, datetime.now(), always_save=True)

    def _count(self, uploaded_bytes: int, now: datetime, *, always_save: bool = False) -> None:
        self._usage.turn_to(f"{now:%Y-%m}")
        self._usage.uploaded_bytes += uploaded_bytes - self._counted
        self._counted = uploaded_bytes
        if uploaded_bytes and (always_save or time.monotonic() > self._saved_at + SAVE_SECONDS):
            self._saved_at = time.monotonic()
            with suppress(OSError):
                write_durably(self._home.usage_file, msgspec.json.encode(self._usage))

    def _is_busy(self) -> bool:
        if not (percent := self._settings.yield_percent):
            return False
        now, loads = time.monotonic(), self._loads
        loads.append((now, others_cpu_seconds()))
        while len(loads) > 1 and loads[1][0] <= now - BUSY_SECONDS:
            loads.popleft()
        if (seconds := now - loads[0][0]) < BUSY_SECONDS:
            return self._returning
        if 100 * (loads[-1][1] - loads[0][1]) > percent * seconds * (psutil.cpu_count() or 1):
            self._busy_until = now + CALM_SECONDS
        return now < self._busy_until


def _ledgers(home: Home) -> int:
    """With their states, evidence and logs. Earlier runs keep theirs too."""
    folders = folders_of_runs(home.path)
    packs = (file_bytes(folder, f"packs/{kind}*") for folder in folders for kind in ("evidence", "state"))
    return sum(map(ledger_bytes, folders)) + sum(packs)


def others_cpu_seconds() -> float:
    """The workers that a task starts are the peer's own, whether they have ended or not."""
    times, me, own = psutil.cpu_times(), psutil.Process(), 0.0
    for process in me, *me.children(recursive=True):
        with suppress(psutil.Error):
            own += sum(process.cpu_times()[:4])
    return times.user + times.nice + times.system - own
