"""Data that an amendment brings may ruin the model, whose good steps must then still be there."""

from contextlib import closing
from math import nan

import msgspec
import pytest
from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.node.compute.lowest import Lowest, read_lowest, recover_lowest, save_lowest
from swarmgrad.node.events import EventLog
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.types.amendments import Change, Data, Edition, with_edition

from .keepers import keeper_without_room


def with_new_data(*changes):
    """A run whose data changes after each of these steps, with this first loss."""
    run = Simulation([Profile()], seed=1).run
    run = replace(run, task=replace(run.task, shards=(bytes(32),)))
    for number, (after, first_loss) in enumerate(changes, 1):
        data = Data(0, (bytes([number]) * 32,), None, 0, 0, 0, first_loss)
        run = with_edition(run, Edition(number, after, msgspec.msgpack.encode(Change(data=data))))
    return run


@pytest.mark.parametrize(
    ("changes", "losses", "best"),
    [
        ([(100, 0.03)], [64.0, 63.0, nan], 90),
        ([(100, 0.03)], [0.2, 0.19, 0.9, 64.0], 90),
        ([(100, 1.0)], [0.2, 0.9, 64.0, 63.0], 90),
        ([(100, 0.03), (115, 0.03)], [64.0, 63.0, 62.0], 90),
        ([(100, 0.001)], [0.02, 0.01, 64.0], 90),
        ([(100, 5.0)], [4.0, 3.0, 2.0, 64.0], 130),
    ],
    ids=["at once", "slowly", "drafted early", "twice", "easier held-out data", "harder and learned"],
)
def test_the_best_step_stays_until_new_data_has_lowered_its_own_loss(tmp_path, changes, losses, best):
    run, path = with_new_data(*changes), tmp_path / "events.jsonl"
    with closing(Store(tmp_path)) as store, closing(EventLog(path)) as log:
        keeper = keeper_without_room(store, run)
        for step, loss in (10, 0.5), (90, 0.03), *zip(range(110, 200, 10), losses, strict=False):
            store.write_pack("aggregate", step, [Blob.of(b"%d" % step)])
            log.write("loss", {"step": step, "loss": loss})
            keeper.note_loss(step, loss)
        assert read_lowest(store).step == best
        save_lowest(store, Lowest())
        recover_lowest(store, path, run)
        assert read_lowest(store).step == best
