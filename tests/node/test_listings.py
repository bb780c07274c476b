"""A folder that cannot be listed for a moment is not empty, and ends no peer."""

import errno
import os
from contextlib import closing

import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import DiskError
from swarmgrad.node import sectors
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.node.storage.store import Store, file_bytes
from swarmgrad.protocol.core_jobs import ListData

BLOB = Blob.of(b"saved")


@pytest.fixture
def spell(tmp_path, monkeypatch):
    """Returns a list. Each listing takes one of its items, and fails, until it is empty."""
    with closing(Store(tmp_path)) as store:
        store.write_pack("aggregate", 1, [BLOB])
    (tmp_path / "earlier").mkdir()
    (tmp_path / "shards").mkdir()
    (tmp_path / "shards" / BLOB.digest.hex()).write_bytes(BLOB.data)
    failures = []

    def failing(call):
        def listed(folder):
            if failures and failures[-1] in str(folder) and failures.pop():
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return call(folder)

        return listed

    for name in "listdir", "scandir":
        monkeypatch.setattr(os, name, failing(getattr(os, name)))
    monkeypatch.setattr(sectors, "LISTING_PAUSES", [0] * 5, raising=False)
    yield failures
    failures.clear()


def test_a_start_outlasts_a_spell(tmp_path, spell):
    spell += ["/packs"] * 3
    with closing(Store(tmp_path)) as store:
        assert store.has(BLOB.digest) and not spell
    spell += ["/shards"] * 3
    assert Shelf(tmp_path / "shards").perform(ListData()) == {BLOB.digest}


def test_an_error_that_lasts_names_the_folder(tmp_path, spell):
    spell += ["/packs"] * 99
    with pytest.raises(DiskError) as raised:
        Store(tmp_path)
    assert raised.value.filename == str(tmp_path / "packs")


def test_a_running_peer_measures_its_folder_without_waiting(tmp_path, spell):
    with closing(Store(tmp_path)) as store:
        spell += ["/"] * 99
        assert store.size() >= BLOB.size and file_bytes(tmp_path, "packs/*") == 0
