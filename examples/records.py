"""A custom task that streams its data: it learns the mean of each byte in files of fixed-size records."""

from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from swarmgrad.tasks import BatchData, Setup, Task, Vector, task_factory

RECORD_BYTES = 256
BATCH_RECORDS = 8


class Means(Task):
    bit_reproducible = True

    def __init__(self, setup: Setup) -> None:
        self._setup = setup

    def initial(self) -> Vector:
        return np.zeros(RECORD_BYTES, np.float32)

    def gradient(self, parameters: Vector, seed: bytes, share: float) -> Vector:
        return parameters - _mean(self._setup.batch(seed)[: RECORD_BYTES * int(BATCH_RECORDS * share)])

    def loss(self, parameters: Vector) -> float:
        return float(np.mean((parameters - _mean(self._setup.shard(0))) ** 2))


def _mean(data: bytes) -> Vector:
    records = np.frombuffer(data, np.uint8).reshape(-1, RECORD_BYTES)
    return (records.sum(0) / (255 * len(records))).astype(np.float32)


@task_factory
def make(setup: Setup) -> Task:
    return Means(setup)


@make.sharder
def cut(files: Sequence[Path]) -> Iterator[bytes]:
    """The first batch of each file is held out, in a plain shard. An incomplete last one is left out."""
    size, held_out = RECORD_BYTES * BATCH_RECORDS, b""
    for path in files:
        with path.open("rb") as file:
            held_out += file.read(size)
            while len(batch := file.read(size)) == size:
                yield BatchData(batch)
    yield held_out
