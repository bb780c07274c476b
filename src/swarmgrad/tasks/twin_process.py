"""The process that a `Twin` starts. It loads the task afresh, and answers one request.

Its arguments name modules to import before that request comes.
"""

import os
import sys
from collections.abc import Callable
from contextlib import redirect_stdout
from importlib import import_module
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from swarmgrad.protocol.types.run import TaskSpec
from swarmgrad.tasks import small_batches
from swarmgrad.tasks.base import Machine, Task, Vector
from swarmgrad.tasks.custom.configuration import names_read
from swarmgrad.tasks.custom.outside import displace
from swarmgrad.tasks.custom.traces import probe
from swarmgrad.tasks.registry import founding_threads, load_task
from swarmgrad.tasks.sketch import summarize
from swarmgrad.tasks.survey import survey


def _repeat(task: Task, parameters: Vector, batch: bytes, surveyed: int, name: str) -> object:
    summary = summarize(task, task.gradient(parameters, batch, 1.0))
    return (
        summary.sketch.tobytes(),
        summary.digest,
        survey(task, surveyed),
        names_read(name),
        task.built_table_digests,
    )


def _probes(task: Task, parameters: Vector, *seeds: bytes) -> object:
    found = (probe(task.gradient, parameters, seed) for seed in seeds)
    return [None if each is None else each.tobytes() for each in found]


_JOBS: dict[str, Callable[..., object]] = {
    "repeat": _repeat,
    "probes": _probes,
    "small batches": small_batches.record,
}


def _answer() -> None:
    with redirect_stdout(sys.stderr):
        for module in sys.argv[1:]:
            import_module(module)
    source = sys.stdin.buffer
    request = source.read(int(source.readline()))
    spec, (folder, threads, device), job, arguments = msgspec.msgpack.decode(
        request, type=tuple[TaskSpec, tuple[bytes, int, str], str, list[Any]]
    )
    with open(os.dup(1), "wb") as reply:
        os.dup2(2, 1)  # Whatever the task prints must stay out of the reply.
        if _JOBS[job] is small_batches.record:
            displace()
        threads = threads or founding_threads(spec) + 1
        task = load_task(
            spec, Machine(lambda digest: Path(os.fsdecode(folder), digest.hex()), threads, device)
        )
        reply.write(
            msgspec.msgpack.encode(_JOBS[job](task, np.frombuffer(source.read(), np.float32), *arguments))
        )


if __name__ == "__main__":
    _answer()
