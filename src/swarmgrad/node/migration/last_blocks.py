"""Bringing a folder of an earlier format up to date, from members who have migrated theirs.

Only blocks with the old run's certificates are stored, each after its slices. So nobody's word is taken, and
the folder is at all times one that the earlier release could have left.
"""

import time
from collections.abc import Sequence
from contextlib import closing, suppress

from swarmgrad.errors import Invalid
from swarmgrad.node.home import Home
from swarmgrad.node.migration.old_runs import OldRun
from swarmgrad.node.settings import Contact
from swarmgrad.node.storage.store import Store
from swarmgrad.node.succession.caller import Caller
from swarmgrad.node.succession.last_steps import SMALL_BYTES, block_name, slice_name
from swarmgrad.protocol.types.blocks import require
from swarmgrad.protocol.types.messages import MAX_MESSAGE_BYTES

MOST_BLOCKS = 1024
TURN_SECONDS = 60.0
"""No further block is asked of one member after so long, since others may be quicker."""


async def fetch_last_blocks(home: Home, old: OldRun, successor_id: bytes, holders: Sequence[Contact]) -> bool:
    """Returns whether there were any. `old` has been closed, and is out of date afterwards."""
    whole, height = 4 * old.floats, old.blocks
    room, end = max(whole, SMALL_BYTES), time.monotonic() + TURN_SECONDS
    caller = Caller(home.identity(), successor_id, holders, 2 * MAX_MESSAGE_BYTES + whole)
    try:
        with suppress(Invalid):
            while room > 0 and height < old.blocks + MOST_BLOCKS and time.monotonic() < end:
                record = bytes((await caller.get(block_name(height + 1), MAX_MESSAGE_BYTES)).data)
                step, names = old.accept(record)
                slices = [
                    await caller.get(slice_name(step, name), old.floats // len(names)) for name in names
                ]
                require([blob.digest for blob in slices] == list(names), "a slice is not its block's")
                with closing(Store(home.path)) as store:
                    require(store.height() == height, "the ledger is damaged")
                    if slices:
                        store.write_pack("aggregate", step, slices)
                    store.append(height + 1, record)
                height, room = height + 1, room - sum(blob.size for blob in slices)
    finally:
        await caller.transport.close()
    return height > old.blocks
