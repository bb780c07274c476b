"""Follows events.jsonl across restarts and rotations, in bounded memory."""

import os
import re
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from math import inf
from pathlib import Path
from statistics import median
from typing import BinaryIO

import msgspec
from msgspec.structs import replace

from swarmgrad.node.events import Event, older, parse_events, summary, switch_runs
from swarmgrad.node.overview.alarms import Alarms
from swarmgrad.node.overview.own_work import OwnWork
from swarmgrad.node.overview.report import Condition, Happening, Resources, Step
from swarmgrad.node.overview.timing import Stopwatch
from swarmgrad.node.sectors import open_despite_errors
from swarmgrad.protocol.rules.clock import MIN_TICK_SECONDS

RECENT_STEPS = 120
CURVE_POINTS = 600
HAPPENINGS = 30
MOST_METRICS = 32
DETAILED_BYTES = 1 << 20
"""Further back than this, the lines that every step writes are skipped unparsed, except for the loss."""
CHUNK_BYTES = 4 << 20
STALL_SECONDS, STALL_STEPS = 10, 3
"""A wait is a stall once it is this long, and this many times the usual step."""
SILENT_SECONDS = 60
"""However slow its steps, a healthy ledger gets a block well within this time."""
USUAL_STEPS = 20
LACK_SECONDS = 12
"""A peer that still waits for data says so twice in this time."""
LAGGING_STEPS = 4
"""A slow peer's model is often a little behind its ledger. Only beyond this is it said to be catching up."""
FETCHING, STALLED = "fetching a checkpoint", "no step has come"

_ROUTINE = ("applied", "replayed", "committed", "computed", "planned", "phases", "round", "downloaded")
_NOT_ROUTINE = re.compile(rb'\n(\{"event":"(?!%b).*)' % "|".join(_ROUTINE).encode())
_CONDITIONS: dict[str, Condition] = {
    "started": "starting",
    "downloading": "starting",
    "resumed": "training",
    "finished": "finished",
    "failed": "failed",
}


class Curve:
    """At most `CURVE_POINTS` evenly spaced points, and the latest."""

    def __init__(self) -> None:
        self._stride = 1
        self._kept: dict[int, tuple[int, float]] = {}
        self._latest: list[tuple[int, float]] = []

    def add(self, step: int, value: float) -> None:
        self._latest = [(step, value)]
        self._kept.setdefault(step // self._stride, (step, value))
        if len(self._kept) > CURVE_POINTS:
            self._stride *= 2
            points = sorted(self._kept.values(), reverse=True)
            self._kept = {point[0] // self._stride: point for point in points}

    def until(self, last: int) -> "Curve":
        curve = Curve()
        curve._stride = self._stride
        for step, value in self.points():
            if step <= last:
                curve.add(step, value)
        return curve

    def points(self) -> list[tuple[int, float]]:
        return sorted(dict([*self._kept.values(), *self._latest]).items())


class Log:
    def __init__(self, path: Path, *, watching: bool = False) -> None:
        self._path, self._watching = path, watching
        self._inode: int | None = None
        self._offset = 0
        self._stopwatch = Stopwatch()
        self._condition: tuple[Condition, str] = "starting", ""
        self._paused = ""
        self._lack = "", 0.0
        """The data that it has last said it waits for, and when."""
        self._block_time = self._step_time = 0.0
        """When its ledger last got a block and a step, unless it has begun to take part since."""
        self._step = self._applied = 0
        self._has_waited = False
        self.own_work, self.alarms = OwnWork(), Alarms()
        self.pid: int | None = None
        """The process that wrote the latest lines."""
        self.refusal = ""
        self.missing: list[int] = []
        self.alone = False
        """It last said that it has no link."""
        self.loss: float | None = None
        self.curve = Curve()
        self.metrics: dict[str, Curve] = {}
        self._left: dict[str, tuple[float | None, Curve, dict[str, Curve]]] = {}
        """What each run that the folder has left had shown, by its id, for `swarmgrad switch`."""
        self.steps: deque[Step] = deque(maxlen=RECENT_STEPS)
        self.happenings: deque[Happening] = deque(maxlen=HAPPENINGS)
        self.resources: Resources | None = None
        self.last_commit_time: float | None = None

    def condition(self, now: float, *, resting: bool = False) -> tuple[Condition, str]:
        """What the peer last said of itself. A run that is `resting` needs no blocks."""
        condition, reason = self._state(now, resting=resting)
        lack, since = self._lack
        starved = condition not in ("finished", "failed") and now < since + LACK_SECONDS
        return condition, "; ".join(filter(None, (reason, lack * starved)))

    def _state(self, now: float, *, resting: bool) -> tuple[Condition, str]:
        if self._condition[0] in ("finished", "failed"):
            return self._condition
        if self._paused:
            return "paused", self._paused
        # Voters that are frozen or overloaded keep their links, so the peer does not miss them.
        waited = now - self._step_time
        following = self._condition[0] == "training" or (self._watching and not self.fetching)
        if following and not resting and (self._is_stall(waited) or now > self._block_time + SILENT_SECONDS):
            return "paused", f"{STALLED} for {waited:.0f} seconds"
        return self._condition

    def _is_stall(self, seconds: float) -> bool:
        """The usual step is the median, so that an earlier pause does not hide the next."""
        recent = [step.seconds for step in self.steps][-USUAL_STEPS:]
        return bool(recent) and seconds > max(STALL_SECONDS, STALL_STEPS * median(recent))

    @property
    def is_live(self) -> bool:
        """Whether it has seen the run move, as opposed to fetching old blocks in one go."""
        return bool(self.steps) or self._has_waited

    @property
    def fetching(self) -> bool:
        return self._condition[1].startswith(FETCHING)

    def refresh(self) -> None:
        with suppress(FileNotFoundError), open_despite_errors(self._path) as file:
            status = os.fstat(file.fileno())
            if status.st_ino != self._inode or status.st_size < self._offset:
                self._finish_rotated(status.st_size)
                self._inode, self._offset = status.st_ino, 0
            self._read(file, following=0)

    def _finish_rotated(self, following: int) -> None:
        if self._inode is None:
            with suppress(FileNotFoundError), open_despite_errors(summary(self._path)) as file:
                self._read(file, following)
        with suppress(FileNotFoundError), open_despite_errors(older(self._path)) as file:
            if os.fstat(file.fileno()).st_ino != self._inode:
                self._offset = 0
            self._read(file, following)

    def _read(self, file: BinaryIO, following: int) -> None:
        """`following` bytes of the log come after this file."""
        detail_from = os.fstat(file.fileno()).st_size + following - DETAILED_BYTES
        for data in self._whole_lines(file, detail_from):
            for event in parse_events(data):
                # Somebody may have edited the file.
                with suppress(KeyError, TypeError, ValueError, msgspec.ValidationError):
                    self._observe(event)

    def _whole_lines(self, file: BinaryIO, detail_from: int) -> Iterator[bytes]:
        file.seek(self._offset)
        while True:
            old = max(0, min(CHUNK_BYTES, detail_from - self._offset))
            data = file.read(old or CHUNK_BYTES) + file.readline()
            # The peer may be in the middle of the last line.
            if not (whole := data[: data.rfind(b"\n") + 1]):
                return
            self._offset += len(whole)
            yield b"\n".join(_NOT_ROUTINE.findall(b"\n" + whole)) if old else whole
            if old:
                self._stopwatch = Stopwatch()
            if len(whole) < len(data):
                return

    def _observe(self, event: Event) -> None:
        name = event["event"]
        if name == "loss":
            # JSON has no NaN or infinity, so they were written as null.
            self.loss = None if event["loss"] is None else float(event["loss"])
            if self.loss is not None:
                self.curve.add(int(event["step"]), self.loss)
            for metric, value in dict(event.get("metrics", {})).items():
                if value is not None and (metric in self.metrics or len(self.metrics) < MOST_METRICS):
                    self.metrics.setdefault(metric, Curve()).add(int(event["step"]), float(value))
            return
        self.own_work.observe(event)
        self.alarms.observe(event)
        if name == "continued":
            self._change_run(int(event["step"]), event)
        if name == "started":
            self.pid = event.get("pid")
        if name in ("paused", "unreachable", "unpaused", "started", "committed", "resumed", "downloading"):
            self.alone = name == "unreachable" or (name == "paused" and event.get("links") == 0)
        if name in ("started", "paused", "unpaused"):
            self.missing = msgspec.convert(event.get("missing", []), list[int])
        if name in ("started", "awaiting_data"):
            self._lack = str(event.get("reason", "")), float(event["time"])
        if name == "loaded" and self.fetching:
            self._condition = "starting", "catching up"
        if name == "resumed":
            self._block_time = self._step_time = float(event["time"])
        if name in ("applied", "replayed", "loaded", "resumed"):
            self._applied = int(event["step"])
        if name == "committed":
            self._on_block(int(event["step"]), float(event["time"]))
        if step := self._stopwatch.observe(event):
            self.steps.append(replace(step, paused=step.paused or self._is_stall(step.seconds)))
        if name == "downloaded":
            self._condition = "starting", f"{FETCHING}: {event['pieces']:,} pieces are left"
        if name == "applied":
            self.resources = msgspec.convert(event, Resources)
        elif name not in _ROUTINE:
            reason = event.get("reason") or ""
            # The ledger's news follows its block's "committed" line, and both name the height.
            is_live = self._condition == ("training", "") or (self._watching and self.is_live)
            old = {"time": None} if not is_live and "height" in event and "peer" in event else {}
            self._note(msgspec.convert({"peer": None} | event | {"reason": reason} | old, Happening))

    def _on_block(self, step: int, time: float) -> None:
        self._has_waited |= time > (self.last_commit_time or inf) + MIN_TICK_SECONDS / 2
        self.last_commit_time = self._block_time = time
        if step != self._step:
            self._step, self._step_time = step, time
        if self._condition[0] == "training":
            self._condition = "training", "catching up" if step > self._applied + LAGGING_STEPS else ""
        elif self._condition[0] != "finished" and not self.fetching:
            self._condition = "starting", "catching up"

    def _change_run(self, start: int, event: Event) -> None:
        """A successor shares only the steps up to its start with the run before, and not how that ended."""
        self._condition, self._paused, self.refusal = ("starting", ""), "", ""
        shown = switch_runs(self._left, event, (self.loss, self.curve, self.metrics))
        if shown:
            self.loss, self.curve, self.metrics = shown
            return
        self.curve = self.curve.until(start)
        curves = {metric: curve.until(start) for metric, curve in self.metrics.items()}
        self.metrics = {metric: curve for metric, curve in curves.items() if curve.points()}
        self.loss = points[-1][1] if (points := self.curve.points()) else None
        self.steps = deque((step for step in self.steps if step.step <= start), RECENT_STEPS)

    def _note(self, happening: Happening) -> None:
        name, reason = happening.event, happening.reason
        last = self.happenings[-1] if self.happenings else None
        # A download says so again and again, which would push out all other news.
        if not last or (last.event, last.peer, last.reason) != (name, happening.peer, reason):
            self.happenings.append(happening)
        if name in ("started", "paused", "unpaused"):
            self._paused = reason
        if name == "refused":
            self.refusal = reason
        elif name in _CONDITIONS:
            self._condition = _CONDITIONS[name], FETCHING if name == "downloading" else reason
        elif name == "unreachable" and self._condition[0] in ("starting", "waiting"):
            self._condition = "waiting", reason
