"""Real peers whose data goes bad while they train. Both tasks are exact, so one wrong byte would convict."""

import random
import shutil
from contextlib import suppress
from pathlib import Path

import pytest

from swarmgrad.node.setup.capacity import LEAST_LEDGER_ROOM

MAPPED = """
import numpy as np
from swarmgrad.tasks import Task, task_factory

class Mapped(Task):
    bit_reproducible = True

    def __init__(self, setup):
        self.files = [np.memmap(setup.machine.shard(name), np.uint8, "r") for name in setup.shards]

    def initial(self):
        return np.zeros(256, np.float32)

    def gradient(self, parameters, seed, share):
        rows = self.files[seed[0] % len(self.files)].reshape(-1, 256)
        return parameters - np.asarray(rows.sum(0) / (255 * len(rows)), np.float32)

    def loss(self, parameters):
        return float(np.mean((parameters - 0.5) ** 2))

@task_factory
def make(setup):
    return Mapped(setup)
"""


def spoil(folder, chance):
    for path in folder.glob("*"):
        with suppress(FileNotFoundError):
            if chance.random() < 0.3:
                path.unlink()
            else:
                with path.open("r+b") as file:
                    file.write(bytes(path.stat().st_size // 2))


@pytest.mark.parametrize(("task", "file_bytes"), [("records:make", 1 << 20), ("mapped:make", 1 << 14)])
def test_a_peer_whose_data_goes_bad_fetches_it_again_and_is_never_convicted(collective, task, file_bytes):
    chance, folder = random.Random(0), collective.folder
    shutil.copy(Path(__file__).parents[2] / "examples/records.py", folder)
    (folder / "mapped.py").write_text(MAPPED)
    (folder / "data").mkdir()
    for number in range(4):
        (folder / f"data/{number}").write_bytes(chance.randbytes(file_bytes))
    collective.found(task={"name": task, "data": "data"}, min_peers=4)
    organizer = collective.join("organizer")
    organizer.until(lambda: organizer.events("started"))
    limit = 0.001 + LEAST_LEDGER_ROOM / 1e9
    peers = [
        collective.join(f"peer{number}", invite, "--address", collective.address(), "--disk-gb", limit)
        for number, invite in enumerate(collective.invite(3))
    ]
    victim = peers[0]
    victim.advances(10)
    for _ in range(8):
        spoil(victim.home / "shards", chance)
        victim.advances(4)
    computed = len(victim.events("computed"))
    victim.until(lambda: len(victim.events("computed")) >= computed + 10)
    assert not organizer.events("convicted") and not victim.events("batch_failed")
    for peer in peers:
        peer.process.kill()
        peer.wait()
        assert sum(path.stat().st_size for path in (peer.home / "shards").iterdir()) < 1_000_000


NATIVE = """
import ctypes
import numpy as np
import torch
from torch.utils.data import DataLoader
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

libc = ctypes.CDLL(None)
libc.fopen.restype = ctypes.c_void_p

class Records:
    def __init__(self, folder):
        self.folder, self.labels = folder, np.memmap(folder / "labels", np.uint8, "r")

    def __len__(self):
        return 64

    def __getitem__(self, at):
        row = ctypes.create_string_buffer(16)
        if file := libc.fopen(bytes(self.folder / str(at)), b"rb"):  # As `cv2.imread`, it raises nothing.
            libc.fread(row, 1, 16, ctypes.c_void_p(file))
            libc.fclose(ctypes.c_void_p(file))
        return torch.tensor([byte / 256 for byte in row.raw]), torch.tensor([int(self.labels[at]) / 256])

@training_script
def main(setup):
    model, loader = torch.nn.Linear(16, 1), DataLoader(Records(setup.folder / "data"), 8)
    loss = lambda batch: torch.nn.functional.mse_loss(model(batch[0]), batch[1])
    return ScriptTask(setup, model, loss, loader, loader, torch.optim.SGD(model.parameters(), 0.01))
"""


def test_a_script_whose_native_reader_meets_damaged_files_is_never_convicted(collective):
    pytest.importorskip("torch")
    chance, folder = random.Random(0), collective.folder
    (folder / "native.py").write_text(NATIVE)
    (folder / "data").mkdir()
    for name in *range(64), "labels":
        (folder / f"data/{name}").write_bytes(chance.randbytes(64))
    collective.found(
        task={"name": "native:main", "data": "data", "arithmetic": "exact", "without_loop": True}, min_peers=4
    )
    organizer = collective.join("organizer")
    organizer.until(lambda: organizer.events("started"))
    victim, *_ = [collective.join(f"peer{at}", invite) for at, invite in enumerate(collective.invite(3))]
    victim.advances(10)
    for _ in range(8):
        spoil(victim.home / "files/data", chance)
        victim.advances(8)
    computed = len(victim.events("computed"))
    victim.until(lambda: len(victim.events("computed")) >= computed + 10)
    assert (
        not organizer.events("convicted") and not victim.events("batch_failed") and not victim.events("unfit")
    )
