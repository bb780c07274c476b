"""Following the peers' events, and keeping what a report needs of them."""

from array import array
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass, field
from pathlib import Path

from swarmgrad.node.events import Event, older, parse_events


class Tail:
    """The events that a file has gained since the last call."""

    def __init__(self, path: Path) -> None:
        self._path, self._offset = path, 0
        self._rotated = older(path)
        self._inode: int | None = None

    def read(self) -> list[Event]:
        try:
            status = self._path.stat()
        except FileNotFoundError:
            return []
        events = []
        if status.st_ino != self._inode:
            events = self._take(self._rotated) if self._rotated.exists() else []
            self._inode, self._offset = status.st_ino, 0
        return events + self._take(self._path) if status.st_size > self._offset else events

    def _take(self, path: Path) -> list[Event]:
        with path.open("rb") as file:
            file.seek(self._offset)
            data = file.read()
        whole = data[: data.rfind(b"\n") + 1]
        self._offset += len(whole)
        return list(parse_events(whole))


@dataclass
class Life:
    """One process of one peer."""

    started: float
    last_heard: float
    first_applied: Event | None = None
    last_applied: Event | None = None
    finished: bool = False


@dataclass
class Step:
    time: float
    """When an honest peer first applied it."""
    state_hash: str
    witness: int
    batches: float


@dataclass
class Trace:
    """What honest peers have logged. Each peer's events must come in their order."""

    attackers: Collection[int]
    steps: dict[int, Step] = field(default_factory=dict)
    last_step: int = 0
    lives: defaultdict[int, list[Life]] = field(default_factory=lambda: defaultdict(list))
    applied: defaultdict[int, int] = field(default_factory=lambda: defaultdict(int))
    losses: dict[int, float | None] = field(default_factory=dict)
    metrics: dict[int, dict[str, float | None]] = field(default_factory=dict)
    """The task's other figures, by step."""
    marks: defaultdict[str, "array[float]"] = field(default_factory=lambda: defaultdict(lambda: array("f")))
    links: "array[int]" = field(default_factory=lambda: array("I"))
    memory_bytes: int = 0
    banned: set[int] = field(default_factory=set)
    """Ledger ids, as the peers log them."""
    violations: dict[str, str] = field(default_factory=dict)
    """The first breach of each promise by each peer."""

    def take(self, number: int, event: Event) -> None:
        name, lives = event["event"], self.lives[number]
        if name == "started" or not lives:
            lives.append(Life(event["time"], event["time"]))
        lives[-1].last_heard = event["time"]
        if name == "finished":
            lives[-1].finished = True
        if number in self.attackers:
            return
        match name:
            case "applied" | "replayed":
                self._applied(number, event)
            case "committed":
                for mark, seconds in event["marks"].items():
                    self.marks[mark].append(seconds)
            case "loss":
                self.losses[event["step"]] = event["loss"]
                self.metrics[event["step"]] = event.get("metrics", {})
            case "banned":
                self.banned.add(event["peer"])
            case "resumed" if event["step"] < self.applied[number]:
                self.violations.setdefault(
                    f"resumed {number}",
                    f"peer {number} resumed at step {event['step']} after applying {self.applied[number]}",
                )

    def _applied(self, number: int, event: Event) -> None:
        step, life = event["step"], self.lives[number][-1]
        known = self.steps.setdefault(
            step, Step(event["time"], event["state_hash"], number, event.get("batches", 0))
        )
        if known.state_hash != event["state_hash"]:
            self.violations.setdefault(
                f"hash {number}", f"peers {known.witness} and {number} have different hashes at step {step}"
            )
        known.time = min(known.time, event["time"])
        self.last_step, self.applied[number] = max(self.last_step, step), max(self.applied[number], step)
        # The steps from before a migration were logged with other figures.
        if event["event"] == "applied" and "batches" in event:
            life.first_applied, life.last_applied = life.first_applied or event, event
            self.links.append(event["links"])
            self.memory_bytes = max(self.memory_bytes, event["peak_memory_bytes"])
