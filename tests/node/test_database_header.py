"""One flipped bit in the header of the database costs no block, nor the step with the lowest loss."""

from contextlib import closing

import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.node.compute.lowest import Lowest, read_lowest, recover_lowest, save_lowest
from swarmgrad.node.events import EventLog
from swarmgrad.node.storage.store import Store

BLOCKS = [b"block %d" % number for number in range(40)]
PAGE_SIZE, WRITE_VERSION, READ_VERSION, FORMAT = 16, 18, 19, range(60, 64)


@pytest.fixture
def database(tmp_path):
    with closing(Store(tmp_path)) as store:
        store.append_many(1, BLOCKS)
    return tmp_path / "ledger.sqlite"


@pytest.mark.parametrize("bit", range(8))
@pytest.mark.parametrize("offset", [PAGE_SIZE, READ_VERSION, WRITE_VERSION, *FORMAT])
def test_a_peer_keeps_its_blocks_and_can_add_to_them(database, offset, bit):
    data = bytearray(database.read_bytes())
    data[offset] ^= 1 << bit
    database.write_bytes(data)
    with closing(Store(database.parent)) as store:
        store.append(len(BLOCKS) + 1, b"the next")
        assert store.records(1, 100) == [*BLOCKS, b"the next"]


def test_a_rescue_keeps_the_record_of_the_lowest_loss(database):
    with closing(Store(database.parent)) as store:
        save_lowest(store, Lowest(7, 0.5))
    database.write_bytes(b"R" + database.read_bytes()[1:])
    with closing(Store(database.parent)) as store:
        assert store.created and read_lowest(store) == (7, 0.5)


def test_without_that_record_a_long_log_names_the_best_step_that_is_held(tmp_path):
    with closing(EventLog(path := tmp_path / "events.jsonl", 400_000)) as log:
        log.write("loss", {"step": 19_999, "loss": 1.5})
        log.write("continued", {})
        for step in range(20_000):
            log.write("loss", {"step": step, "loss": 1.0 + abs(step - 777)})
    with closing(Store(tmp_path)) as store:
        for step in 776, 777, 19_998, 19_999:
            store.write_pack("aggregate", step, [Blob.of(b"%d" % step)])
        recover_lowest(store, path, Simulation([Profile()], seed=1).run)
        assert read_lowest(store).step == 777
