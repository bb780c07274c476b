"""Damage that takes a whole row away, so that no checksum is left to fail."""

import sqlite3
from contextlib import closing

from swarmgrad.node.history import PROMISES
from swarmgrad.node.records import RECENT
from swarmgrad.node.store import DATABASE, Store

CELL_COUNT_OFFSET = 3
"""In the header of a page of SQLite's."""


def test_promises_that_vanish_from_a_long_ledger_count_as_a_lost_disk(tmp_path):
    with closing(Store(tmp_path)) as store:
        store.append_many(1, [b"block"] * (RECENT + 1))
        store.put(PROMISES, b"a vote")
    with closing(sqlite3.connect(tmp_path / DATABASE)) as database:
        (page,) = database.execute("SELECT rootpage FROM sqlite_master WHERE name = 'named'").fetchone()
        (size,) = database.execute("PRAGMA page_size").fetchone()
    with (tmp_path / DATABASE).open("r+b") as file:
        file.seek((page - 1) * size + CELL_COUNT_OFFSET)
        file.write(bytes(2))
    with closing(Store(tmp_path)) as store:
        assert store.created
