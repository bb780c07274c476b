"""Whether a machine has room for a run. These are lower bounds: a task's activations come on top."""

import shutil
from contextlib import suppress
from math import ceil
from pathlib import Path

import psutil
from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.node.settings import Settings
from swarmgrad.numeric.model import state_arrays
from swarmgrad.protocol.rules.batches import hand_bytes
from swarmgrad.protocol.rules.cases import LIMITATION_BLOCKS
from swarmgrad.protocol.types.run import Run

WORKING_BYTES_PER_FLOAT = 16
"""Beside the state: the next parameters, a gradient, an audit's, and the quantized slices in flight."""
ROUND_BYTES_PER_FLOAT = 8
"""A round's own point and momentum."""
IN_MEMORY = ("tmpfs", "ramfs", "devtmpfs")
SYSTEMD = Path("/run/systemd/system")
"""It exists where systemd runs, which cleans /tmp."""


def amount(size: float) -> str:
    return f"{size / 1e9:.1f} GB" if size >= 1e9 else f"{ceil(size / 1e6)} MB"


def _state_bytes(run: Run) -> int:
    return 4 * (run.calibration.floats + (state_arrays(run.optimizer) - 1) * run.calibration.trainable)


def memory_needed(run: Run) -> int:
    working = WORKING_BYTES_PER_FLOAT + ROUND_BYTES_PER_FLOAT * run.task.has_rounds
    return _state_bytes(run) + working * run.calibration.floats


def history_needed(run: Run) -> int:
    """The initial parameters, and the checkpoints and aggregates that pruning must spare."""
    floats, interval = run.calibration.floats, run.rules.checkpoint_steps
    steps = min(run.steps, LIMITATION_BLOCKS + 2 * interval)
    checkpoints = min(run.steps // interval, steps // interval + 1)
    return 4 * floats + checkpoints * _state_bytes(run) + steps * floats * run.precision.slice_bits // 8


def data_needed(run: Run) -> int:
    """Two shards of training data. Beside a dataset, the plain shards are the model's, and all stay."""
    total, dataset = run.task.disk_bytes, run.task.dataset
    if run.task.folder_bytes:
        return total + run.task.folder_bytes
    if dataset is None:
        return min(total, (2 + run.task.fixed_shards) * total // max(len(run.task.shards), 1))
    plain = run.task.plain_bytes
    return min(total, plain + 2 * (total - plain) // dataset.shards)


def data_wanted(run: Run) -> int:
    """With this much, a member has each of its own batches before it is drawn."""
    return data_needed(run) + (hand_bytes(run, run.task.dataset) if run.task.dataset else 0)


def with_disk_limit(settings: Settings, run: Run, limit: int | None = None) -> Settings:
    """Share a volunteer's disk between history and data. The default limit grows to what the run needs."""
    history, data = history_needed(run), data_needed(run)
    if limit is None:
        limit = max(Settings().disk_bytes, 2 * history, 2 * data_wanted(run))
    if limit < history + data:
        raise UserError(
            f"this run must keep {amount(history)} of history and {amount(data)} of data: raise --disk-gb"
        )
    data = min(
        run.task.disk_bytes + run.task.folder_bytes, limit - history, max(data_wanted(run), limit // 2)
    )
    return replace(settings, disk_bytes=limit - data, data_bytes=data)


def data_limit(run: Run, key: bytes, settings: Settings) -> int | None:
    """None for a peer that keeps all the data."""
    if settings.archive or any(run.founders[peer].key == key for peer in run.rules.sources):
        return None
    return settings.disk_bytes if settings.data_bytes is None else settings.data_bytes


def free_memory() -> int:
    """A container or a systemd unit may allow less than the machine has."""
    limits = [psutil.virtual_memory().available]
    with suppress(OSError):
        group = Path(Path("/proc/self/cgroup").read_text().rpartition(":")[2].strip().lstrip("/"))
        for folder in (group, *group.parents):
            with suppress(OSError, ValueError):
                limits.append(int(("/sys/fs/cgroup" / folder / "memory.max").read_text()))
    return min(limits)


def check_founders_memory(floats: int) -> None:
    """Linux would grant the memory, and kill this process or another once it is used."""
    needed, free = floats * (4 + WORKING_BYTES_PER_FLOAT), free_memory()
    if needed > free:
        raise UserError(
            f"this model needs at least {amount(needed)} of memory and {amount(free)} is "
            "free: make it smaller, freeze part of it, or use a larger machine"
        )


def check_memory(run: Run) -> None:
    if (free := free_memory()) < (needed := memory_needed(run)):
        raise UserError(
            f"this run needs at least {amount(needed)} of memory and {amount(free)} is free: "
            "close other programs, or use a larger machine"
        )


def check_disk(run: Run, home: Path) -> None:
    existing = next(folder for folder in (home.resolve(), *home.resolve().parents) if folder.exists())
    held = sum(path.stat().st_size for path in home.glob("packs/*.pack"))
    if (free := shutil.disk_usage(existing).free + held) < (needed := history_needed(run)):
        raise UserError(
            f"this run needs at least {amount(needed)} of disk and {home} has room for {amount(free)}: "
            "free some space, or choose another --home"
        )


def check_lasting(home: Path) -> None:
    """A peer that loses its folder loses its key, and the swarm then waits for a member that is gone."""
    path = home.resolve()
    mounts = [m for m in psutil.disk_partitions(all=True) if path.is_relative_to(m.mountpoint)]
    # Of several at one place, the last hides the others.
    kind = max(reversed(mounts), key=lambda mount: len(mount.mountpoint)).fstype if mounts else ""
    if kind in IN_MEMORY or (path.is_relative_to("/tmp") and SYSTEMD.exists()):
        raise UserError(
            f"a reboot would empty {home}, and this peer's key with it: choose another --home, "
            "or add --temporary"
        )
