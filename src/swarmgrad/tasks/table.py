"""Puts a model's table of tensors in the run, and holds each peer's model to it.

The fixed tensors travel as the run's last shards. A peer reads them only where its own copy differs.
"""

from collections.abc import Callable
from itertools import accumulate
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from swarmgrad.crypto.hashing import derive, digest
from swarmgrad.errors import UserError
from swarmgrad.numeric.specs import TensorSpec
from swarmgrad.protocol.types.run import FULL_EFFORT, TaskSpec
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.shards import MAX_SHARD_BYTES, even_pieces, write_shards

TRIAL_BATCHES = (b"probe", 1.0), *((derive("probe", number), 1 / FULL_EFFORT) for number in range(64))
"""The seeds and shares that show what changes. They find a write by one batch in ten 999 times in 1,000."""


def with_table(spec: TaskSpec, task: Task, shard_dir: Path) -> TaskSpec:
    """The spec with the founder's table, whose fixed tensors are written to `shard_dir`."""
    fixed = write_shards(even_pieces(task.fixed_bytes(), MAX_SHARD_BYTES), shard_dir)
    return replace(
        spec,
        shards=spec.data_shards + fixed,
        fixed_shards=len(fixed),
        tensors=task.table(),
        portable_initial=task.portable_initial,
    )


def adopt_table(spec: TaskSpec, task: Task, read: Callable[[bytes], bytes]) -> None:
    task.adopt(spec.tensors, shipped_reader(spec, read))


def tensors_by_table(spec: TaskSpec, parameters: Vector, read: Callable[[bytes], bytes]) -> dict[str, Vector]:
    """The model's saved tensors from the run alone, for when the task's code is not to be had."""
    founders_bytes, start = shipped_reader(spec, read), 0
    tensors: dict[str, Vector] = {}
    for entry in spec.tensors:
        if entry.role in ("trained", "averaged"):
            values, start = parameters[start : start + entry.size], start + entry.size
            if entry.name.endswith("running_var"):
                values = values.clip(min=0)
        elif entry.saved:
            values = np.frombuffer(founders_bytes(entry) if entry.size else b"", entry.dtype)
        else:
            continue
        tensors |= dict.fromkeys((entry.name, *entry.aliases), values.reshape(entry.shape))
    return tensors


def shipped_reader(spec: TaskSpec, read: Callable[[bytes], bytes]) -> Callable[[TensorSpec], bytes]:
    shipped = [entry for entry in spec.tensors if entry.shipped]
    ends = dict(zip(shipped, accumulate(entry.shipped for entry in shipped), strict=True))

    def founders_bytes(entry: TensorSpec) -> bytes:
        if entry not in ends:
            raise UserError(f"the run holds no copy of {entry.name!r}: install the founder's task")
        first, offset = divmod(ends[entry] - entry.shipped, MAX_SHARD_BYTES)
        names = spec.shards[len(spec.data_shards) :][first : -(-ends[entry] // MAX_SHARD_BYTES)]
        data = b"".join(map(read, names))[offset : offset + entry.shipped]
        if digest(data) != entry.digest:
            raise UserError(
                f"the run's copy of {entry.name!r} does not match its hash: get the run file again"
            )
        return data

    return founders_bytes
