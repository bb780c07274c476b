"""Whether this machine can hold a swarm, asked before the swarm starts."""

import shutil
from pathlib import Path

from swarmgrad.errors import UserError
from swarmgrad.node.net.descriptors import open_file_limit
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup.capacity import amount, data_needed, free_memory
from swarmgrad.protocol.types.run import MAX_SHARD_BYTES, Run

PROCESS_BYTES = 20 << 20
"""A peer's own pages before it holds a model."""
MODEL_BYTES_PER_FLOAT = 16
"""Parameters, the optimizer's moments, a gradient and the slices in flight: a lower bound."""
CHECKPOINT_BYTES_PER_FLOAT = 8
DESCRIPTORS = 256
DISK_SHARE = 0.25
DATA_SHARE = 0.01


def check_memory(peers: int, floats: int) -> None:
    needed, free = peers * (PROCESS_BYTES + MODEL_BYTES_PER_FLOAT * floats), free_memory()
    if needed > free:
        raise UserError(
            f"{peers} peers need at least {amount(needed)} of memory and {amount(free)} is free: "
            "use fewer peers or a smaller model"
        )


def claim_descriptors(peers: int) -> None:
    """The launcher holds two sockets for each peer, and a peer may link to all. Peers inherit the limit."""
    if open_file_limit() < (needed := 3 * peers + DESCRIPTORS):
        raise UserError(f"{peers} peers need {needed} open files: raise `ulimit -Hn`, or use fewer peers")


def check_disk(folder: Path, run: Run, peers: int, *, archive: bool) -> None:
    """Refuse a new run whose unavoidable history would not fit."""
    every, free = run.rules.checkpoint_steps, shutil.disk_usage(folder).free
    # Pruning drops a checkpoint's worth of steps at a time, so up to two such spans are always kept.
    kept = run.steps if archive else min(run.steps, 2 * every)
    per_float = kept * run.precision.slice_bits / 8 + kept // every * CHECKPOINT_BYTES_PER_FLOAT
    if (needed := peers * run.calibration.floats * per_float) > free:
        raise UserError(
            f"{peers} peers need {amount(needed)} of disk and {amount(free)} is free: "
            "use fewer peers or steps, or another --dir"
        )


def data_bytes(run: Run) -> int:
    """As in a real run, a volunteer has room for little of the data, unless that is tiny."""
    least = data_needed(run) if run.task.dataset else max(data_needed(run), 2 * MAX_SHARD_BYTES)
    return max(int(DATA_SHARE * run.task.data_bytes), least)


def history_bytes(folder: Path, peers: int) -> int:
    """How much each peer may store."""
    return min(Settings().disk_bytes, int(shutil.disk_usage(folder).free * DISK_SHARE) // peers)
