"""A store that is open takes a good copy of a block whose page of SQLite's is damaged."""

import random
from contextlib import closing

import pytest

from swarmgrad.node.storage.store import DATABASE, Store

BLOCKS, PAGE = 1200, 4096


@pytest.mark.parametrize("seed", range(4))
def test_a_block_on_a_zeroed_page_is_written_again_and_the_vote_stays(tmp_path, seed):
    draw = random.Random(seed)
    rows, lost = [draw.randbytes(900) for _ in range(BLOCKS)], draw.randrange(10, 100)
    with closing(Store(tmp_path)) as store:
        store.append_many(1, rows)
        store.put("promises", b"a vote")
    with closing(Store(tmp_path)) as store:
        with (tmp_path / DATABASE).open("r+b") as file:
            file.seek(file.read().index(rows[lost]) // PAGE * PAGE)
            file.write(bytes(PAGE))
        store.append_many(lost - 5, rows[lost - 6 : lost + 6])
        assert store.records(1, BLOCKS) == rows
    with closing(Store(tmp_path)) as store:
        assert not store.created and store.get("promises") == b"a vote" and store.records(1, BLOCKS) == rows
