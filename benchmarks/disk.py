"""Ways to save one pack per step, when many peers share one disk.

    python benchmarks/disk.py DIRECTORY

`store` is the real store. The others are bare system calls, so they show the most that each could gain.
"""

import mmap
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from swarmgrad.crypto.hashing import Blob
from swarmgrad.node.storage.files import sync_directory
from swarmgrad.node.storage.store import Store

PEERS, STEPS, KEPT = 32, 16, 2
DATA = mmap.mmap(-1, 6 * 2**20)
DATA.write(os.urandom(len(DATA)))
BLOB = Blob.of(bytes(DATA))


def with_store(directory):
    with closing(Store(directory)) as store:
        for step in range(STEPS):
            store.write_pack("step", step, [BLOB])
            store.delete_packs("step", step + 1 - KEPT)


def with_files(flags=0, allocate=False, reuse=False):
    def save(directory):
        directory.mkdir()
        for step in range(STEPS):
            oldest, unfinished = directory / str(step - KEPT), directory / "unfinished"
            if reuse and step >= KEPT:
                oldest.rename(unfinished)
            descriptor = os.open(unfinished, os.O_WRONLY | os.O_CREAT | flags)
            if allocate:
                os.posix_fallocate(descriptor, 0, len(DATA))
            os.write(descriptor, DATA)
            os.fsync(descriptor)
            os.close(descriptor)
            unfinished.rename(directory / str(step))
            sync_directory(directory)
            oldest.unlink(missing_ok=True)

    return save


WAYS = {
    "warm-up": with_files(),  # Memory that a virtual machine touches first costs far more.
    "store": with_store,
    "plain": with_files(),
    "fallocate": with_files(allocate=True),
    "reuse": with_files(reuse=True),
    "O_DIRECT": with_files(os.O_DIRECT),
    "O_DIRECT, reuse": with_files(os.O_DIRECT, reuse=True),
}

if __name__ == "__main__":
    for name, save in WAYS.items():
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as root, ThreadPoolExecutor(PEERS) as pool:
            started, cpu_s = time.monotonic(), time.process_time()
            list(pool.map(save, [Path(root, str(peer)) for peer in range(PEERS)]))
            megabytes = PEERS * STEPS * len(DATA) / 1e6
            rate, cost = megabytes / (time.monotonic() - started), (time.process_time() - cpu_s) / megabytes
            print(f"{name:16} {rate:5.0f} MB/s {cost * 1e3:5.2f} ms of CPU per MB")
