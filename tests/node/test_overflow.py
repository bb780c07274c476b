"""A store that holds its writes in memory reads like one that has written them, and ends up like it."""

import errno
import random
from contextlib import suppress

import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import DiskError
from swarmgrad.node.storage.overflow import Overflow
from swarmgrad.node.storage.store import Store


def contents(store):
    packs = {number: store.pack_digests("aggregate", number) for number, _ in store.packs("aggregate")}
    blobs = [bytes(store.read(digest).data) for digests in packs.values() for digest in digests]
    rows = [store.records(height, 3) for height in range(1, store.height() + 2)]
    return store.first(), store.height(), store.kept(), rows, packs, blobs, store.get("name")


def change(store, chance):
    height, data = store.height(), chance.randbytes(8)
    match chance.randrange(8):
        case 0 if height:
            below = chance.randint(store.first(), height)
            store.prune(below, {at for at in range(1, below) if chance.random() < 0.8})
        case 1:
            store.delete_packs("aggregate", chance.randint(0, height), {chance.randint(0, height)})
        case 2:
            store.put("name", data)
        case 3 if chance.random() < 0.2:
            store.begin_at(height + 3, [data])
        case _:
            store.write_pack("aggregate", height + 1, [Blob.of(data)])
            store.append_many(height + 1, [data] * chance.randint(1, 2))


@pytest.mark.parametrize("seed", range(4))
def test_held_writes_are_read_back_and_survive_attempts_that_run_out_of_room(tmp_path, monkeypatch, seed):
    plain, disk = Store(tmp_path / "plain"), Store(tmp_path / "full")
    store, chances, room = Overflow(disk), (random.Random(seed), random.Random(seed)), [10**6]

    def write_if_it_fits():
        room[0] -= 1
        if room[0] < 0:
            raise DiskError(errno.ENOSPC, "full")

    monkeypatch.setattr(disk, "_require_writable", write_if_it_fits)
    for turn in range(60):
        if turn == 15:
            before = contents(disk)
            store.hold()
        for each, chance in zip((plain, store), chances, strict=True):
            change(each, chance)
        if turn == 30:
            assert contents(disk) == before
        if turn > 30 and turn % 3 == 0:
            room[0] = turn // 10
            with suppress(DiskError):
                store.release()
            room[0] = 10**6
            store.hold()
        assert contents(store) == contents(plain)
    store.release()
    assert contents(disk) == contents(plain)
    plain.close()
    disk.close()


def test_a_promise_is_on_the_disk_with_all_that_came_before_it(tmp_path):
    store = Overflow(disk := Store(tmp_path))
    store.hold()
    store.write_pack("aggregate", 1, [blob := Blob.of(b"slice")])
    store.append_many(1, [b"block"])
    assert not disk.height() and not disk.has(blob.digest)
    store.promise("vote", b"yes")
    assert (disk.get("vote"), disk.height(), disk.has(blob.digest)) == (b"yes", 1, True)
    disk.close()
