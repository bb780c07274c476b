"""What a run takes of a machine's memory, disk and link, and whether the machine has room for it."""

import resource
import shutil
import threading
from collections.abc import Iterator
from contextlib import suppress
from math import ceil, inf
from pathlib import Path

import psutil
from msgspec.structs import replace

from swarmgrad.crypto.merkle import MAX_OVERHEAD
from swarmgrad.errors import UserError
from swarmgrad.node.compute import leftovers
from swarmgrad.node.events import ROTATE_BYTES
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup import ledger_size
from swarmgrad.node.setup.task_memory import OWN_BYTES, activation_bytes, frozen_bytes, library_bytes
from swarmgrad.node.setup.workload import expected_peers
from swarmgrad.node.storage.mounts import IN_MEMORY, file_system
from swarmgrad.node.storage.shelf import footprint
from swarmgrad.node.storage.store import file_bytes
from swarmgrad.numeric.codec import Codec, Stage
from swarmgrad.numeric.model import moment_bytes
from swarmgrad.protocol.rules import filling
from swarmgrad.protocol.sync import stripes
from swarmgrad.protocol.types.run import MAX_SHARD_BYTES, Run
from swarmgrad.tasks.founding.calibrate import CONTROL_BATCHES

FOUNDING_BYTES = 20
"""For each float, as are the next five. journal/memory.md has the measurements."""
VERSIONS_BYTES = 4
"""The parameters of the step before, for a trial."""
GRADIENT_BYTES = 4.3
"""A gradient or a round's distance, and its packed form. A small GPU leaves less than that on the host."""
SUM_BYTES = 4
"""The sum of a job's batches."""
FLOAT64_BYTES = 16
"""The weights and their gradient in float64."""
ROUND_BYTES = 12
"""A round's own point, gradient and moments."""
HELD_TRIES = 2
"""A member holds its update, its column's inputs and all slices, and still serves those of the last try."""
ESTIMATE_SLACK = 1.2
"""A real peer has taken this many times the estimate of its whole memory."""
ROOMY = 1.35
"""A peer maps its model from files unless it has this many times the memory to do without."""
THREADS, STACK_BYTES = 14, 8 << 20
"""A peer starts about so many, and `ulimit` counts their stacks although they stay nearly empty."""
FREE_DISK_SHARE = 0.5
"""The most that a peer takes unasked."""
LEAST_LEDGER_ROOM, USUAL_LEDGER_ROOM = 16_000_000, 4 * ROTATE_BYTES
"""Within those, the ledger and the log get half of what a limit has to spare."""
LARGE_MODEL = 10**9
"""Larger ones go by proportion, since a run file may name more floats than a codec takes."""
WRITEBACK_SECONDS = 30
OWN_CGROUPS, CGROUPS = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup")
SYSTEMD = Path("/run/systemd/system")
"""It exists where systemd runs, which cleans /tmp."""


def amount(size: float) -> str:
    return f"{size / 1e9:.1f} GB" if size >= 1e9 else f"{ceil(size / 1e6)} MB"


def _state_bytes(run: Run) -> int:
    return 4 * run.calibration.floats + moment_bytes(run.optimizer) * run.calibration.trainable


def _packed_bytes(run: Run, stage: Stage) -> int:
    floats = run.calibration.floats
    sample = min(floats, LARGE_MODEL)
    return Codec(sample, 1, run.precision).size(stage) * floats // sample


def _exchange_bytes(run: Run) -> int:
    return HELD_TRIES * (2 * _packed_bytes(run, "input") + _packed_bytes(run, "slice"))


def mapped_bytes(run: Run, settings: Settings) -> int:
    """The files in which a peer that is short of memory keeps its model."""
    return _state_bytes(run) + VERSIONS_BYTES * run.calibration.floats if settings.mapped else 0


def job_bytes(run: Run) -> int:
    """A member holds the batches of its present job in memory, and those of its next."""
    return 2 * filling.room(run.task, run.rules.workload) * run.task.batch_bytes


def memory_needed(run: Run, settings: Settings) -> int:
    floats = run.calibration.floats
    computing = ROUND_BYTES if run.task.has_rounds and settings.device == "cpu" else GRADIENT_BYTES
    computing += FLOAT64_BYTES * (run.task.arithmetic == "float64" and settings.device == "cpu")
    stepping = (
        _exchange_bytes(run) + job_bytes(run) + SUM_BYTES * floats * (run.rules.workload.job_batches > 1)
    )
    if settings.mapped:  # The test of a machine copies the parameters, before any step needs memory.
        return max(stepping, 4 * floats) + ceil(computing * floats)
    return _state_bytes(run) + VERSIONS_BYTES * floats + stepping + ceil(computing * floats)


def peak_memory(run: Run, settings: Settings) -> float:
    return memory_needed(run, settings) + leftovers.MOST_BYTES


def _forecast(run: Run, settings: Settings) -> float:
    """All that the peer's process will take. With a GPU, the model is still built on the host."""
    activations = activation_bytes(run.task) if settings.device == "cpu" else 0
    return peak_memory(run, settings) + library_bytes(run) + frozen_bytes(run.task) + (activations or 0)


def whole_memory(run: Run, settings: Settings) -> str:
    is_unknown = settings.device == "cpu" and activation_bytes(run.task) is None
    unknown = ", and more for the task's own activations and data" if is_unknown else ""
    return f"about {amount(ESTIMATE_SLACK * _forecast(run, settings))}{unknown}"


def _roomy(run: Run, settings: Settings) -> float:
    return ROOMY * _forecast(run, replace(settings, mapped=False))


def history_needed(run: Run, settings: Settings) -> int:
    """The initial state, mapped files, and the checkpoints and aggregates that must stay."""
    floats, interval, length = run.calibration.floats, run.rules.checkpoint_steps, run.steps - run.start
    # Until its first checkpoint a successor holds its start, and the last checkpoint of the run before.
    # The lowest loss keeps one more, with the steps in which that was taken and those up to the next.
    checkpoints = min(length // interval + 2 * run.start_is_prunable, 3)
    lowest = run.start + 2 * interval - stripes.first_step(run, run.start + interval)
    aggregates = min(length, 2 * interval + 1 + lowest) * _packed_bytes(run, "slice")
    initial = 0 if run.task.portable_initial else _state_bytes(run) if run.start else 4 * floats
    unprunable = initial + mapped_bytes(run, settings)
    return unprunable + checkpoints * _state_bytes(run) + aggregates


def needs(run: Run) -> tuple[str, str]:
    """Of memory and of disk, in sentences for an organizer."""
    least = Settings(mapped=True)
    disk, less = (amount(least_disk(run, each)) for each in (least, Settings()))
    roomy = amount(_roomy(run, Settings()))
    choice = f", or {less} if it has {roomy} of memory free" * (less != disk)
    return (
        f"In memory, a peer without a GPU will take {whole_memory(run, least)}.",
        f"It needs {disk} of disk{choice}.",
    )


def stock_bytes(run: Run, settings: Settings) -> int:
    """The shards that a new member fetches and keeps. They hold the data and any pretrained weights."""
    limit = data_needed(run) if settings.data_bytes is None else settings.data_bytes
    return run.task.disk_bytes if settings.archive else min(run.task.disk_bytes, limit)


def first_download(run: Run, settings: Settings) -> int:
    """Those shards, and the checkpoint that a member needs if it joins after the start."""
    return stock_bytes(run, settings) + _state_bytes(run)


def data_needed(run: Run) -> int:
    return _own_data(run) + _earlier_data(run)


def _earlier_data(run: Run) -> int:
    """The files of the first data, which tests a machine at each start, and of the last, for trials."""
    earlier = {old.task.shards: old for old in (run.founded, run.at(run.data_since))}.values()
    gone = ((old, set(old.task.shards).difference(run.task.shards)) for old in earlier)
    files = sum(min(_own_data(old), len(names) * MAX_SHARD_BYTES) for old, names in gone)
    first = run.founded.task
    if first.dataset and first.dataset != run.task.dataset:
        return files + CONTROL_BATCHES * footprint(first.batch_bytes + MAX_OVERHEAD)
    return files


def _all_data(run: Run) -> int:
    """Without a dataset, the test of a machine may read any file of the first data."""
    first = run.founded.task
    tested = 0 if first.dataset or first.has_data_of(run.task) else first.disk_bytes
    return run.task.disk_bytes + run.task.folder_bytes + _earlier_data(run) + tested


def _own_data(run: Run) -> int:
    """Two shards of training data, and those of the model."""
    total, plain, dataset = run.task.disk_bytes, run.task.plain_bytes, run.task.dataset
    if run.task.folder_bytes:
        return total + run.task.folder_bytes
    if dataset is None:
        return min(total, plain + (2 + run.task.fixed_shards) * total // max(len(run.task.shards), 1))
    return min(total, plain + 2 * (total - plain) // dataset.shards)


def ledger_needed(run: Run) -> int:
    return max(LEAST_LEDGER_ROOM, ledger_size.most_bytes(run, expected_peers(run)))


def spare_steps(run: Run, settings: Settings) -> int:
    """How much longer than usual the ledger may be."""
    room = max(settings.disk_bytes - history_needed(run, settings), 0) + settings.ledger_bytes
    return max(room - ledger_needed(run), 0) // ledger_size.kept_bytes(run, expected_peers(run))


def written_bytes(run: Run, settings: Settings) -> int:
    """In a step: its aggregate, the ledger, a part of a checkpoint, and mapped files."""
    history = _packed_bytes(run, "slice") + _state_bytes(run) // run.rules.checkpoint_steps
    mapped = _state_bytes(run) if settings.mapped else 0
    # The kernel lets a changed page wait, so that quick steps share one write.
    mapped = ceil(mapped * min(1, (run.step_seconds or inf) / WRITEBACK_SECONDS))
    return history + mapped + ledger_size.written_bytes(run, expected_peers(run))


def least_disk(run: Run, settings: Settings) -> int:
    return history_needed(run, settings) + data_needed(run) + ledger_needed(run)


def with_disk_limit(
    settings: Settings, run: Run, limit: int | None = None, room: float = inf, shelved: int = 0
) -> Settings:
    """Share a volunteer's disk between history, data and ledger. The default grows if there is `room`.

    The data that is `shelved` may be the last copy, so it comes before any history that can be spared.
    """
    history, data = history_needed(run, settings), data_needed(run)
    least = ledger_needed(run)
    most = max(least, USUAL_LEDGER_ROOM)
    if limit is None:
        usual = Settings().disk_bytes
        limit = max(usual, min(2 * max(history, data), history + data + usual))
        limit = max(history + data + 2 * most, int(min(limit, FREE_DISK_SHARE * room)))
    if limit < least_disk(run, settings):
        raise UserError(
            f"this run must keep {amount(history)} of history, {amount(data)} of data and "
            f"{amount(least)} for its ledger and log: raise --disk-gb"
        )
    data = max(data, min(shelved, limit - history - least))
    # A folder that follows a successor also keeps the last checkpoint of the run before, for good.
    history = min(history + _state_bytes(run) * bool(run.start), limit - data - least)
    ledger = min(max((limit - history - data) // 2, least), most)
    limit -= ledger
    share = max(data, min(limit // 2, limit - history))
    data = min(_all_data(run), limit - history, share)
    return replace(settings, disk_bytes=limit - data, data_bytes=data, ledger_bytes=ledger)


def data_limit(run: Run, key: bytes, settings: Settings) -> int | None:
    """None for a peer that keeps all the data."""
    if settings.archive or run.is_source(key):
        return None
    return max(settings.disk_bytes, data_needed(run)) if settings.data_bytes is None else settings.data_bytes


def free_memory() -> int:
    """What is left. A container, a systemd unit or `ulimit` may allow less than the machine has."""
    left = [psutil.virtual_memory().available]
    if (own := resource.getrlimit(resource.RLIMIT_DATA)[0]) != resource.RLIM_INFINITY:
        used = psutil.Process().memory_info()
        stacks = max(0, THREADS - threading.active_count()) * STACK_BYTES
        left.append(own - getattr(used, "data", used.rss) - stacks)
    with suppress(OSError):
        for file in _cgroup_limits():
            with suppress(OSError, ValueError):
                left.append(int(file.read_text()) - _held_in_cgroup(file.parent))
    return max(0, min(left))


def _held_in_cgroup(folder: Path) -> int:
    """Without the cached files, which the kernel gives up when memory is needed."""
    with suppress(FileNotFoundError):
        counts = dict(map(str.split, (folder / "memory.stat").read_text().splitlines()))
        names = ("total_rss", "total_shmem") if "total_rss" in counts else ("anon", "shmem")
        return sum(int(counts.get(name, 0)) for name in names)
    return 0


def _cgroup_limits() -> Iterator[Path]:
    """The files that may limit this process's memory, in either version of cgroups."""
    for line in OWN_CGROUPS.read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        for folder in (group := Path(path.lstrip("/")), *group.parents):
            if not controllers:
                yield CGROUPS / folder / "memory.max"
            elif "memory" in controllers.split(","):
                yield CGROUPS / "memory" / folder / "memory.limit_in_bytes"


def check_founders_memory(floats: int) -> None:
    """Linux would grant the memory, and kill this process or another once it is used."""
    needed, free = floats * FOUNDING_BYTES, free_memory()
    if needed > free:
        raise UserError(
            f"this model needs at least {amount(needed)} of memory and {amount(free)} is "
            "free: make it smaller, freeze part of it, or use a larger machine"
        )


def fit_memory(run: Run, settings: Settings) -> Settings:
    """Only what a peer is sure to need can turn it away, and its activations are a guess."""
    free, frozen = free_memory(), frozen_bytes(run.task) * (settings.device == "cpu")
    # The interpreter is part of the forecast, and has its memory already.
    settings = replace(settings, mapped=free + OWN_BYTES < _roomy(run, settings))
    if free < (needed := memory_needed(run, settings) + frozen):
        raise UserError(
            f"this run needs at least {amount(needed)} of memory and {amount(free)} is free: "
            "close other programs, or use a larger machine"
        )
    return settings


def free_disk(home: Path) -> int:
    existing = next(folder for folder in (home.resolve(), *home.resolve().parents) if folder.exists())
    return shutil.disk_usage(existing).free


def disk_room(home: Path) -> int:
    """What is free, and what the peer's history and data take already."""
    return free_disk(home) + file_bytes(home, "packs/*.pack") + file_bytes(home, "shards/*")


def check_disk(run: Run, settings: Settings, home: Path) -> None:
    if (free := disk_room(home)) < (needed := least_disk(run, settings)):
        raise UserError(
            f"this run needs at least {amount(needed)} of disk and {home} has room for {amount(free)}: "
            "free some space, or choose another --home"
        )


def check_lasting(home: Path) -> None:
    """A peer that loses its folder loses its key, and the swarm then waits for a member that is gone."""
    if file_system(home) in IN_MEMORY or (home.resolve().is_relative_to("/tmp") and SYSTEMD.exists()):
        raise UserError(
            f"a reboot would empty {home}, and this peer's key with it: choose another --home, "
            "or add --temporary"
        )
