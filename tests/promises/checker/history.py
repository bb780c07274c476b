"""What the peers reported. The logs are parsed here, so a fault in the product's reader hides nothing."""

import gzip
import json
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec

Event = dict[str, Any]
HOLDING = ("applied", "replayed")
DISK_FAULTS = ("lose-disk", "restore-disk", "truncate-disk", "corrupt-disk")


@dataclass
class Life:
    """One process of one peer, from its `started` line to its last."""

    peer: int
    events: list[Event]

    @property
    def start(self) -> Event:
        return self.events[0]

    def of(self, *kinds: str) -> list[Event]:
        return [event for event in self.events if event["event"] in kinds]

    def highest(self, key: str, *kinds: str) -> int:
        return max((event[key] for event in self.of(*kinds)), default=0)


@dataclass
class History:
    founders: int
    attackers: set[int]
    lives: dict[int, list[Life]]
    """Of the honest peers only: an attacker's log proves nothing."""
    crashes: list[str] = field(default_factory=list)
    damaged: set[int] = field(default_factory=set)
    """Peers whose disks were emptied, rolled back or corrupted on purpose."""
    down: set[int] = field(default_factory=set)
    """Peers that were stopped for good."""
    skew: float = 0.0
    """The most that two peers' clocks differ, in seconds."""
    complete: bool = True
    """False where logs can be lost with a machine or its power."""

    def each_life(self) -> Iterator[Life]:
        for lives in self.lives.values():
            yield from lives

    def of(self, *kinds: str) -> Iterator[tuple[int, Event]]:
        for life in self.each_life():
            for event in life.of(*kinds):
                yield life.peer, event

    def earliest(self, key: str, *kinds: str) -> dict[int, float]:
        """When any honest peer first logged each step or height."""
        times: dict[int, float] = {}
        for _, event in self.of(*kinds):
            times[event[key]] = min(event["time"], times.get(event[key], event["time"]))
        return times

    @property
    def last_step(self) -> int:
        return max((event["step"] for _, event in self.of(*HOLDING)), default=0)

    @property
    def hashes(self) -> dict[int, str]:
        return {event["step"]: event["state_hash"] for _, event in self.of(*HOLDING)}


def parse(text: bytes) -> list[Event]:
    """A crash can tear a line, and a power cut can leave zeros in its place."""
    events = []
    for line in text.replace(b"\0", b"\n").splitlines():
        with suppress(ValueError):
            events.append(json.loads(line))
    return [event for event in events if isinstance(event, dict) and "event" in event]


def read_events(path: Path) -> list[Event]:
    return parse(path.read_bytes()) if path.exists() else []


def _lives(logs: Iterable[tuple[int, list[Event]]], attackers: set[int]) -> dict[int, list[Life]]:
    """A peer has several logs if its machine was replaced, or if one log was collected twice."""
    found: dict[int, dict[tuple[int, float], Life]] = defaultdict(dict)
    for peer, events in sorted((log for log in logs if log[1]), key=lambda log: log[1][0]["time"]):
        if peer in attackers:
            continue
        starts = [index for index, event in enumerate(events) if event["event"] == "started"]
        for first, end in zip(starts, [*starts[1:], len(events)], strict=False):
            life = Life(peer, events[first:end])
            name = (life.start["pid"], life.start["time"])
            if name not in found[peer] or len(life.events) > len(found[peer][name].events):
                found[peer][name] = life
    return {peer: list(found[peer].values()) for peer in sorted(found)}


def read_local(directory: Path, founders: int, attackers: set[int]) -> History:
    """The folder of `swarmgrad local`."""
    logs = [(int(home.name), read_events(home / "events.jsonl")) for home in directory.glob("peers/[0-9]*")]
    history = History(founders, attackers, _lives(logs, attackers))
    for event in read_events(directory / "faults.jsonl"):
        fault = event.get("fault", {})
        if fault.get("action") in DISK_FAULTS:
            history.damaged |= {fault["number"]} if "number" in fault else set(fault["numbers"])
    return history


def read_collected(folders: Iterable[Path]) -> History:
    """The folders that `benchmarks/swarm.py run --output` left on separate machines, at any depth."""
    files = sorted({path.resolve() for folder in folders for path in folder.rglob("*.gz")})
    hosts = [
        msgspec.msgpack.decode(gzip.decompress(path.read_bytes()))
        for path in files
        if path.name == "host.msgpack.gz"
    ]
    if len({host["run_id"] for host in hosts}) != 1:
        raise ValueError("give the folders of exactly one run, with at least one host.msgpack.gz")
    logs = [
        (int(path.name.split(".")[0].removeprefix("events-")), parse(gzip.decompress(path.read_bytes())))
        for path in files
        if path.match("events-*.jsonl.gz")
    ]
    attackers = set(hosts[0]["attackers"])
    crashes = [crash for host in hosts for crash in host["crashes"]]
    return History(hosts[0]["founders"], attackers, _lives(logs, attackers), crashes, complete=False)
