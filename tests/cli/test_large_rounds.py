"""Real peers whose rounds each read more than an ordinary shard holds, as rounds of images do."""

import random

from swarmgrad.node.setup.capacity import LEAST_LEDGER_ROOM
from swarmgrad.protocol.types.run import MAX_SHARD_BYTES

PICTURES = """
import numpy as np
from swarmgrad.tasks import BatchData, Task, task_factory

class Pictures(Task):
    bit_reproducible = True

    def __init__(self, setup):
        self.setup = setup

    def initial(self):
        return np.zeros(250, np.float32)

    def gradient(self, parameters, seed, share):
        rows = np.frombuffer(self.setup.batch(seed), np.uint8).reshape(-1, 250)
        return parameters - (rows.sum(0) / (255 * len(rows))).astype(np.float32)

    def loss(self, parameters):
        return float(np.mean((parameters - 0.5) ** 2))

@task_factory
def make(setup):
    return Pictures(setup)

make.tests_protocol = True

@make.sharder
def cut(files):
    with files[0].open("rb") as file:
        yield from map(BatchData, iter(lambda: file.read(1_000_000), b""))
"""


def test_rounds_of_ten_megabytes_are_fetched_repeated_and_verified(collective):
    folder, task = collective.folder, {"name": "pictures:make", "data": "data", "local_steps": 10}
    (folder / "pictures.py").write_text(PICTURES)
    (folder / "data").write_bytes(random.Random(0).randbytes(80_000_000))
    collective.found(steps=8, task=task, min_peers=4)
    assert min(path.stat().st_size for path in (folder / "organizer/shards").iterdir()) > 2 * MAX_SHARD_BYTES
    organizer = collective.join("organizer")
    organizer.until(lambda: organizer.events("started"))
    limit = 0.045 + LEAST_LEDGER_ROOM / 1e9
    peers = [
        collective.join(f"peer{number}", invite, "--address", collective.address(), "--disk-gb", limit)
        for number, invite in enumerate(collective.invite(3))
    ]
    for peer in organizer, *peers:
        peer.until(lambda peer=peer: peer.step == 8)
    assert all(peer.events("computed") for peer in peers)
    assert not organizer.events("convicted")
    assert "No fault found" in collective.succeed("verify", organizer.home)


def test_a_round_that_no_member_could_hold_is_refused(collective):
    folder = collective.folder
    (folder / "pictures.py").write_text(PICTURES)
    (folder / "data").write_bytes(bytes(1_000_000))
    task = '[task]\nname = "pictures:make"\ndata = "data"\nlocal_steps = 65\n'
    (folder / "run.toml").write_text(f'name = "n"\nsteps = 8\n{task}')
    result = collective.command("init", folder / "run.toml", "--address", collective.address())
    assert result.returncode and "65,000,000 bytes" in result.stderr and "local_steps" in result.stderr
