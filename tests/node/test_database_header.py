"""One flipped bit in the header of the database costs no block."""

from contextlib import closing

import pytest

from swarmgrad.errors import DiskError, UserError
from swarmgrad.node.storage.store import Store

BLOCKS = [b"block %d" % number for number in range(40)]
PAGE_SIZE, WRITE_VERSION, READ_VERSION, FORMAT = 16, 18, 19, 63


def known(error, reason):
    return pytest.mark.xfail(strict=True, raises=error, reason=reason)


@pytest.fixture
def database(tmp_path):
    try:
        with closing(Store(tmp_path)) as store:
            store.append_many(1, BLOCKS)
    except (DiskError, UserError) as error:
        pytest.fail(f"a sound store was refused: {error}")
    return tmp_path / "ledger.sqlite"


@pytest.mark.parametrize(
    "offset",
    [
        PAGE_SIZE,
        READ_VERSION,
        pytest.param(WRITE_VERSION, marks=known(DiskError, "it is taken for a read-only disk")),
        pytest.param(FORMAT, marks=known(UserError, "it is taken for a later release's database")),
    ],
)
def test_a_peer_keeps_its_blocks_and_can_add_to_them(database, offset):
    data = bytearray(database.read_bytes())
    data[offset] ^= 0x40
    database.write_bytes(data)
    with closing(Store(database.parent)) as store:
        store.append(len(BLOCKS) + 1, b"the next")
        assert store.records(1, 100) == [*BLOCKS, b"the next"]
