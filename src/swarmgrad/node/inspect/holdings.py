"""What a peer's folder ought to hold, by its own event log, and whether its files are whole."""

from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from swarmgrad.errors import DiskError, Diverged, Invalid
from swarmgrad.node.events import held_steps, older, parse_events, recent_events
from swarmgrad.node.home import Home
from swarmgrad.node.sectors import Fault, read_despite_errors, read_whole
from swarmgrad.node.storage.packs import check_packs
from swarmgrad.node.storage.shelf import is_right
from swarmgrad.node.storage.store import EARLIER
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import Run

_GAPS = ("repaired", "pruned")
_MILESTONES = ("started", "resumed", "loaded", "applied", "replayed", "diverged", "finished", *_GAPS)


class Milestone(msgspec.Struct, gc=False):
    """An event that is logged only once what it reports is on disk, unless it is `unsaved`."""

    event: str
    step: int = 0
    height: int = 0
    state_hash: str = ""
    unsaved: bool = False


def milestones(home: Home) -> list[Milestone]:
    """Those of the present ledger, which begins where the run last gave way to a successor."""
    return _milestones_by_run(home)[-1]


def milestones_of_kept(folder: Home) -> list[Milestone]:
    """Those of the peer's last stay in a run under `earlier/`, as far as the peer's log still has them."""
    path = folder.path.resolve()
    stays = reversed(_stays(Home(path.parent.parent))) if path.parent.name == EARLIER else ()
    return next((log for log, end in stays if str(end.get("left"))[:12] == path.name), [])


def _stays(home: Home) -> list[tuple[list[Milestone], Mapping[str, object]]]:
    """The milestones of each stay in a run, oldest first, with the event that ended it."""
    found: list[tuple[list[Milestone], Mapping[str, object]]] = []
    log: list[Milestone] = []
    for path in (older(home.events_file), home.events_file):
        with suppress(FileNotFoundError):
            for event in parse_events(read_despite_errors(path)):
                if event.get("event") == "continued":
                    found.append((log, event))
                    log = []
                elif event.get("event") in _MILESTONES:
                    try:
                        log.append(msgspec.convert(event, Milestone))
                    except msgspec.ValidationError as error:
                        raise Invalid(f"{path} has an altered line: {error}") from error
    return [*found, (log, {})]


def _milestones_by_run(home: Home) -> list[list[Milestone]]:
    """Oldest first. What came before a return to a kept run may be the present run's, and is left out."""
    found: list[list[Milestone]] = []
    for log, end in _stays(home):
        is_deleted = "left" in end and not (home.path / EARLIER / str(end["left"])[:12]).exists()
        found = [] if end.get("undone") else [*found, [] if is_deleted else log]
    return found


def rotated_steps(home: Home) -> range:
    """Those of the present run that its peer took without a gap, up to the oldest line that is left."""
    path = home.events_file
    whole = older(path).exists() and path.exists()
    if not whole or any(b'"continued"' in read_despite_errors(part) for part in (older(path), path)):
        return range(0)
    return held_steps(path)


def last_logged_step(home: Home) -> int:
    """The log outlasts a ledger that has lost its end."""
    return _last_applied(milestones(home))


def check_earlier_steps(home: Home, ends: Collection[int]) -> None:
    """`ends` are the last steps of the ledgers under `earlier/`. The log does not say which run was which."""
    logs = ([entry for entry in log if not entry.unsaved] for log in _milestones_by_run(home)[:-1])
    reached = max(map(_last_applied, logs), default=0)
    require(
        reached <= (last := max(ends, default=reached)),
        f"the ledgers in {home.path / EARLIER} end at step {last}, but this peer had reached step {reached}",
    )


def _last_applied(log: list[Milestone]) -> int:
    return max((entry.step for entry in log if entry.event == "applied"), default=0)


def has_given_up(home: Home) -> bool:
    """Whether the peer has stopped because its run had diverged, and has taken no step since."""
    for event in reversed(recent_events(home.events_file)):
        if event.get("event") == "failed" and event.get("type") == Diverged.__name__:
            return True
        if event.get("event") in ("applied", "continued"):
            break
    return False


@dataclass
class Duty:
    """What the peer has had on its present disk, and so must still have unless it pruned it."""

    aggregates: set[int] = field(default_factory=set)
    checkpoints: set[int] = field(default_factory=set)
    hashes: dict[int, str] = field(default_factory=dict)
    """The state hash that it logged for each step."""


def duty_of(
    log: list[Milestone],
    step_at: Callable[[int], int],
    unlogged: Collection[int] = (),
    rotated: range = range(0),
) -> Duty:
    """`step_at` gives the number of steps that were committed at a height.

    Nothing shows that the peer skipped any of the steps whose log is lost, so it is held to those `unlogged`.
    """
    duty, reached = Duty({*unlogged, *rotated}), rotated.stop - 1 if rotated else 0
    for entry in log:
        if entry.event in ("applied", "replayed"):
            duty.aggregates.add(entry.step)
            # A checkpoint is written while the next step is under way.
            duty.checkpoints.add(entry.step - 1)
            duty.hashes[entry.step] = entry.state_hash
            reached = max(reached, entry.step)
        elif entry.event == "loaded":
            duty.checkpoints.add(entry.step)
        elif entry.event == "diverged":
            duty.hashes.clear()
        elif entry.event in _GAPS or (entry.event == "started" and step_at(entry.height) < reached):
            # After a repair, or with an old or empty disk, a peer does not fetch again what it can skip.
            duty, reached = Duty(hashes=duty.hashes), 0
    return duty


def fault_of_shard(path: Path) -> Fault | None:
    try:
        return None if is_right(bytes.fromhex(path.name), read_whole(path)) else Fault.DAMAGED
    except DiskError:
        return Fault.UNREADABLE


def held_shards(home: Home, run: Run) -> dict[Path, Fault | None]:
    paths = {home.shards / name.hex(): None for version in run.versions for name in version.task.shard_names}
    return {path: fault_of_shard(path) for path in paths if path.exists()}


def earlier_runs(home: Home) -> list[Home]:
    return [Home(path.parent) for path in sorted(home.path.glob(f"{EARLIER}/*/{home.packs.name}"))]


def check_files(home: Home, run: Run) -> int:
    """Hash every byte of every pack and data shard, and return how many files that was."""
    shards = held_shards(home, run)
    try:
        for path, fault in shards.items():
            require(not fault, f"{path} {fault}")
        return len(shards) + check_packs(home.packs)
    except Invalid as error:
        raise Invalid(f"{error}: `swarmgrad join --repair` asks the other members for it") from error
