import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.node.compute.librarian import Librarian
from swarmgrad.node.storage.overflow import Overflow
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.core_jobs import ReadBlobs, SaveBlobs

SLICE = Blob.of(b"a slice")


@pytest.fixture
def store(tmp_path):
    yield (store := Store(tmp_path))
    store.close()


def after_saving(store):
    librarian = Librarian(Overflow(store), None)
    librarian.perform(SaveBlobs("aggregate", 1, [SLICE]))
    return lambda: librarian.perform(ReadBlobs([SLICE.digest]))[0]


def test_only_the_first_look_for_a_new_aggregate_skips_the_disk(store):
    read = after_saving(store)
    assert read() is SLICE
    assert (again := read()) == SLICE and again is not SLICE


def test_an_aggregate_that_has_left_the_disk_is_not_taken_for_stored(store):
    read = after_saving(store)
    store.delete_packs("aggregate", 2)
    assert read() is None
