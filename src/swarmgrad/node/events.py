"""events.jsonl: one JSON object a line, for people, dashboards and outside checks."""

import os
import re
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from swarmgrad.node.sectors import has_bad_sector, open_despite_errors, read_despite_errors

ROTATE_BYTES, VOLUNTEERS_BYTES = 64 << 20, 2 << 20
SUMMARY_BYTES = 256 << 10
KEPT_ERRORS = 8
POSTPONEMENTS = 8
"""While reads fail, a file of the log grows so many times by an equal part, to twice its limit."""
T = TypeVar("T")
_LASTING = re.compile(rb'^\{"event":"(?:loss|continued|rival|batch_failed)".*', re.MULTILINE)
_HOLDINGS = re.compile(
    rb'^\{"event":"(applied|replayed|committed|started|repaired|pruned|continued)",'
    rb'(?:(?:"pid":\d+,)?"(?:step|height)":(\d{1,18}))?',
    re.MULTILINE,
)
_SYNCED = "started", "repaired", "pruned"
"""They tell which steps a folder need not hold, so without them `verify` would fault a sound one."""
Event = dict[str, Any]


def parse_events(data: bytes) -> Iterator[Event]:
    """A crash, a full disk or a bad sector may have spoilt a line. Such lines are skipped."""
    for line in data.splitlines():
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            yield msgspec.json.decode(line, type=Event)


def recent_events(path: Path, size: int = 1 << 20) -> list[Event]:
    """The events in the log's last `size` bytes."""
    data = b""
    for part in path, older(path):
        with suppress(OSError), open_despite_errors(part) as file:
            file.seek(max(0, os.fstat(file.fileno()).st_size - size + len(data)))
            data = file.read() + b"\n" + data
    return list(parse_events(data))


def lost_until(path: Path) -> int:
    """The height at which its peer began this log anew, having lost the earlier one. Otherwise zero."""
    if older(path).exists() or not path.exists():
        return 0
    events = list(parse_events(read_despite_errors(path)))
    continued = any(event.get("event") == "continued" for event in events)
    return 0 if continued else next(iter(numbers(events, "started", "height")), 0)


def events_of_run(path: Path, run_id: bytes) -> Iterator[Event]:
    """The recent events of the folder's present run, newest first, also from before it last left that run."""
    is_own = True
    for event in reversed(recent_events(path)):
        if event.get("event") == "continued":
            is_own = event.get("left") == run_id.hex()
        elif is_own:
            yield event


def switch_runs(kept: dict[str, T], continued: Event, present: T) -> T | None:
    """Keep what is known of the run that the event leaves. Returns what was kept of one that it returns to.

    Earlier releases named neither run, and returned only to the last one.
    """
    found = kept.pop(str(continued.get("run")), None) if continued.get("undone") else None
    kept[str(continued.get("left"))] = present
    return found


def last_request(path: Path, height: int) -> int:
    """The latest height at which a peer whose ledger has this one may have asked to join, or zero."""
    if asked := numbers(recent_events(path), "asking", "height"):
        return asked[-1]
    unknown = lost_until(path) if path.exists() else height
    return unknown and unknown + 1


def numbers(events: Iterable[Event], name: str, field: str) -> list[int]:
    """That field of the events with that name. A damaged line may parse without it."""
    values = (event.get(field) for event in events if event.get("event") == name)
    return [value for value in values if isinstance(value, int)]


def older(path: Path) -> Path:
    return path.with_suffix(".jsonl.1")


def summary(path: Path) -> Path:
    """What lasts of the lines before those of the `older` file: what `lasting_events` gives, thinned."""
    return path.with_name("losses.jsonl")


def lasting_events(path: Path) -> Iterator[Event]:
    """The changes of run, rivals, losses and failed batches in the summary and both files, oldest first."""
    for part in summary(path), older(path), path:
        with suppress(OSError):
            yield from parse_events(b"\n".join(_LASTING.findall(read_despite_errors(part))))


class _Held(msgspec.Struct, tag_field="event", tag="held"):
    """The summary's last line: the steps that were last taken without a gap, and the ledger's height."""

    first: int = 0
    last: int = -1
    height: int = 0


def _held(kept: bytes, dropped: bytes = b"") -> _Held:
    held = _Held()
    with suppress(msgspec.DecodeError, UnicodeDecodeError):
        held = msgspec.json.decode(kept.rstrip().rpartition(b"\n")[2], type=_Held)
    for line in _HOLDINGS.finditer(dropped):
        name, number = line[1], int(line[2] or 0)
        if name in (b"applied", b"replayed"):
            held.first = held.first if number <= held.last + 1 and held.first else number
            held.last = max(held.last, number)
        elif name == b"committed":
            held.height = number
        elif name != b"started" or number < held.height:
            held = _Held()
    return held


def held_steps(path: Path) -> range:
    """By the lines that the log has dropped."""
    held = _held(read_despite_errors(summary(path)) if summary(path).exists() else b"")
    return range(held.first, held.last + 1)


def summarize(path: Path, dropped: bytes) -> None:
    """Add to the summary. Its losses are thinned evenly, so that it always spans the whole run."""
    target, draft = summary(path), summary(path).with_suffix(".draft")
    # A crash may have come between the summary and the dropping.
    kept = read_despite_errors(target) if target.exists() else b""
    lines = dict.fromkeys(_LASTING.findall(kept + b"\n" + dropped))
    events, stride = list(parse_events(b"\n".join(lines))), 1
    while len(data := msgspec.json.Encoder().encode_lines(events)) > SUMMARY_BYTES and stride < 1 << 32:
        stride *= 2
        events = list(_thinned(events, stride))
    if (held := _held(kept, dropped)).first:
        data += msgspec.json.encode(held) + b"\n"
    with draft.open("wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(target)


def cannot_be_read(path: Path) -> bool:
    """Whether turning the log over now would lose lines that may be sound."""
    return any(part.exists() and has_bad_sector(part) for part in (summary(path), older(path)))


def _thinned(events: list[Event], stride: int) -> Iterator[Event]:
    """The lowest loss stays, since it names the step that pruning spares. So do any signers' last rivals."""
    losses = (event for event in events if isinstance(event.get("loss"), float))
    last, lowest = None, min(losses, key=lambda event: event["loss"], default=None)
    rivals = {str(event.get("peers")): event for event in events if event["event"] == "rival"}
    errors = [event for event in events if event["event"] == "batch_failed"][:KEPT_ERRORS]
    for event in events:
        if event["event"] == "batch_failed" and event not in errors:
            continue
        if event["event"] == "rival" and event is not rivals[str(event.get("peers"))]:
            continue
        if event["event"] != "loss" or not isinstance(step := event.get("step"), int):
            yield event
        elif step // stride != last or event is lowest:
            last = step // stride
            yield event


def _in_utf8(value: Any) -> Any:
    """An error may name a file whose name is not UTF-8."""
    return value.encode(errors="backslashreplace").decode() if isinstance(value, str) else value


def file_limit(room: int) -> int:
    return min(VOLUNTEERS_BYTES, room // 4) or ROTATE_BYTES


class EventLog:
    """A log that cannot be written loses lines, and never stops the peer."""

    def __init__(self, path: Path, room: int = 0) -> None:
        """It is kept short if it has only a limited `room`."""
        self._path, self._most = path, file_limit(room)
        self._due, self._postponed = self._most, 0
        self._file = self._open()
        self._size = os.fstat(self._file).st_size
        with open_despite_errors(path) as file:
            file.seek(max(0, self._size - 1))
            self._torn = file.read(1) not in (b"", b"\n")

    def _open(self) -> int:
        return os.open(self._path, os.O_RDWR | os.O_APPEND | os.O_CREAT, 0o644)

    def write(self, name: str, fields: Event) -> Event:
        event = {"event": name, **{key: _in_utf8(fields[key]) for key in fields}, "time": time.time()}
        with suppress(OSError, UnicodeEncodeError):
            line = b"\n" * self._torn + msgspec.json.encode(event) + b"\n"
            self._torn = os.write(self._file, line) < len(line)
            self._size += len(line)
            if name in _SYNCED:
                self._sync()
            if self._size > self._due:
                self._turn_over()
        return event

    def _turn_over(self) -> None:
        with suppress(OSError):
            if self._postponed < POSTPONEMENTS and cannot_be_read(self._path):
                self._due, self._postponed = self._size + self._most // POSTPONEMENTS, self._postponed + 1
                return
            summarize(self._path, read_despite_errors(older(self._path)))
        self._path.replace(older(self._path))
        old, self._file, self._size = self._file, self._open(), 0
        self._due, self._postponed = self._most, 0
        os.close(old)

    def _sync(self) -> None:
        os.fsync(self._file)
        folder = os.open(self._path.parent, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)

    def close(self) -> None:
        os.close(self._file)
