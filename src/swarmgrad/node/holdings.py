"""What a peer's folder ought to hold, by its own event log, and whether its files are whole."""

from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from dataclasses import dataclass, field

import msgspec

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid
from swarmgrad.node.events import parse_events
from swarmgrad.node.home import Home
from swarmgrad.node.packs import _ENTRY, _MAGIC, _TRAILER, _load
from swarmgrad.node.store import Store
from swarmgrad.protocol.blocks import require
from swarmgrad.protocol.cases import LIMITATION_BLOCKS
from swarmgrad.protocol.run import Run

_MILESTONES = ("started", "resumed", "loaded", "applied", "replayed", "diverged", "finished")


class Milestone(msgspec.Struct, gc=False):
    """An event that is logged only once what it reports is on disk."""

    event: str
    step: int = 0
    height: int = 0
    state_hash: str = ""


def milestones(home: Home) -> Iterator[Milestone]:
    for path in (home.events_file.with_suffix(".jsonl.1"), home.events_file):
        with suppress(FileNotFoundError):
            for event in parse_events(path.read_bytes()):
                if event.get("event") in _MILESTONES:
                    try:
                        yield msgspec.convert(event, Milestone)
                    except msgspec.ValidationError as error:
                        raise Invalid(f"{path} has an altered line: {error}") from error


@dataclass
class Duty:
    """What the peer has had on its present disk, and so must still have unless it pruned it."""

    aggregates: set[int] = field(default_factory=set)
    checkpoints: set[int] = field(default_factory=set)
    hashes: dict[int, str] = field(default_factory=dict)
    """The state hash that it logged for each step."""


def duty_of(log: list[Milestone], step_at: Callable[[int], int]) -> Duty:
    """`step_at` gives the number of steps that were committed at a height."""
    duty, reached = Duty(), 0
    for entry in log:
        if entry.event in ("applied", "replayed"):
            duty.aggregates.add(entry.step)
            duty.checkpoints.add(entry.step)
            duty.hashes[entry.step] = entry.state_hash
            reached = max(reached, entry.step)
        elif entry.event == "loaded":
            duty.checkpoints.add(entry.step)
        elif entry.event == "diverged":
            duty.hashes.clear()
        elif entry.event == "started" and step_at(entry.height) < reached:
            # The peer came back with an old or empty disk, and need not fetch again what it can skip.
            duty, reached = Duty(hashes=duty.hashes), 0
    return duty


def pruned_through(home: Home, run: Run) -> int:
    """The step of the oldest checkpoint, if pruning explains what is missing before it. Otherwise 0."""
    with closing(Store(home.path, readonly=True)) as store:
        checkpoints, aggregates, size = store.packs("checkpoint"), store.packs("aggregate"), store.size()
    if not checkpoints or not aggregates or checkpoints[0][0] > aggregates[-1][0] - LIMITATION_BLOCKS:
        return 0
    oldest, oldest_bytes = checkpoints[0]
    if aggregates[0][0] > oldest:
        return oldest
    # Older aggregates are left only if pruning was interrupted, and it starts only on a full store.
    settings = home.settings()
    before = size + 3 * oldest_bytes + (run.rules.checkpoint_steps + 2) * aggregates[-1][1]
    return oldest if not settings.archive and before > settings.disk_bytes else 0


def check_files(home: Home, run: Run) -> int:
    """Hash every byte of every pack and data shard, and return how many files that was."""
    count = 0
    for path in sorted((home.path / "packs").glob("*.pack")):
        try:
            pack = _load(path)
            framing = len(_MAGIC) + len(pack.extents) * _ENTRY.size + _TRAILER.size
            whole = pack.size == framing + sum(size for _, size in pack.extents.values())
            require(whole and all(map(pack.read, pack.extents)), f"{path} is damaged")
            count += 1
        except (Invalid, FileNotFoundError):
            # A running peer may have pruned it just now.
            if path.exists():
                raise
    for shard in set(run.task.shards):
        path = home.shards / shard.hex()
        if path.exists():
            require(digest(path.read_bytes()) == shard, f"{path} is damaged")
            count += 1
    return count
