import errno
import os
import random

import numpy as np
import pytest

from swarmgrad.crypto import merkle
from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import UserError
from swarmgrad.node.storage import borrowed, files
from swarmgrad.node.storage.shelf import SHED, Shelf, is_right, room_for
from swarmgrad.protocol.core_jobs import LayOut, ListData, Shelve
from swarmgrad.protocol.types.run import TaskSpec
from swarmgrad.tasks import BatchData
from swarmgrad.tasks.shards import write_data

BATCHES = [random.Random(n).randbytes(500) for n in range(100)]
FILES = [random.Random(-n).randbytes(8000) for n in range(1, 21)]
DAMAGE = {
    "flipped": lambda path: path.write_bytes(path.read_bytes()[:99] + b"?!" + path.read_bytes()[101:]),
    "cut": lambda path: os.truncate(path, 10),
    "longer": lambda path: path.write_bytes(path.read_bytes() + bytes(32)),
    "deleted": lambda path: path.unlink(),
}


@pytest.fixture
def source(tmp_path):
    (folder := tmp_path / "source").mkdir()
    shards, dataset = write_data([*FILES, *map(BatchData, BATCHES)], folder)
    spec = TaskSpec("any", shards=shards, dataset=dataset)
    return spec, Shelf(folder, shared=spec)


def volunteer(source, folder, limit=None):
    def fetch(name, needed=True, spares=()):
        asked.append(name)
        shelf.perform(Shelve(Blob(name, source[1].serve(name).data), needed, frozenset(spares)))

    asked, shelf = [], Shelf(folder, fetch, limit, source[0])
    return shelf, fetch, asked


def test_each_batch_proves_itself_and_no_change_to_it_passes(source):
    spec, shelf = source
    for number, batch in enumerate(BATCHES):
        name = spec.dataset.batch(number.to_bytes(32)).name
        data = bytes(shelf.serve(name).data)
        assert is_right(name, data) and merkle.leaf_of(data, 0) == batch
    for at in range(len(data)):
        assert not is_right(name, data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :])
        assert not is_right(name, data[:at])
    other = spec.dataset.batch(bytes(32)).name
    assert not is_right(other, other + data[32:])


def test_only_the_runs_own_data_is_served(source, tmp_path):
    spec, shelf = source
    (stray,), _ = write_data([b"left by an earlier init"], tmp_path / "source")
    beyond = merkle.Part(spec.dataset.root, 0, len(BATCHES)).name
    assert shelf.serve(stray) is shelf.serve(beyond) is shelf.serve(beyond[:4] + b"\xff" + beyond[5:]) is None


@pytest.mark.parametrize("damage", DAMAGE)
def test_damaged_data_is_never_read_or_served_and_is_fetched_again(source, tmp_path, damage):
    spec, (shelf, fetch, _) = source[0], volunteer(source, tmp_path / "mine")
    shard, batch = spec.dataset.shard(0).name, spec.dataset.batch(bytes(32)).name
    for name in spec.shards[0], shard:
        fetch(name)
        DAMAGE[damage](tmp_path / "mine" / name.hex())
    assert Shelf(tmp_path / "mine", shared=spec).serve(batch) is None
    assert shelf.content(spec.shards[0]) == FILES[0]
    assert merkle.leaf_of(shelf.content(batch), 0) == BATCHES[0]
    assert all(
        is_right(name, (tmp_path / "mine" / name.hex()).read_bytes()) for name in (spec.shards[0], shard)
    )


@pytest.mark.parametrize("damage", DAMAGE)
@pytest.mark.parametrize("calls_later", [0, 3])
def test_damage_to_a_file_that_the_task_has_open_is_noticed(source, tmp_path, damage, calls_later):
    shelf, _, _ = volunteer(source, tmp_path / "mine")
    paths = [shelf.path(name) for name in source[0].shards]
    assert all(shelf.loans_were_sound() for _ in range(calls_later))
    DAMAGE[damage](paths[9])
    assert not shelf.loans_were_sound()
    assert np.fromfile(shelf.path(source[0].shards[9]), "u1").tobytes() == FILES[9]
    assert shelf.loans_were_sound()


def test_the_limit_holds_at_every_moment_and_spares_the_shards_in_use(source, tmp_path):
    spec, folder = source[0], tmp_path / "mine"
    shelf, fetch, _ = volunteer(source, folder, 30_000)
    spares = [spec.dataset.shard(0).name]
    for name in spec.shard_names[len(FILES) :]:
        fetch(name, False, spares)
        assert sum(path.stat().st_blocks * 512 for path in folder.iterdir()) <= 30_000
    assert spares[0] in shelf.perform(ListData())
    for name, content in 2 * list(zip(spec.shards, FILES, strict=True)):
        assert shelf.path(name).read_bytes() == content
        assert shelf.loans_were_sound()
        assert sum(path.stat().st_size for path in folder.iterdir()) <= 30_000
    (folder / SHED).touch()
    assert len(Shelf(folder, limit=10_000).perform(ListData())) == len(list(folder.iterdir())) == 1


@pytest.mark.parametrize("limit", [1, 10_000, 100_000])
def test_a_limit_under_what_the_shelf_holds_deletes_no_shard(source, tmp_path, limit):
    spec, folder = source[0], tmp_path / "source"
    (folder / spec.shards[0].hex()).unlink()
    shelf = Shelf(folder, lambda _: None, limit, spec)
    assert shelf.perform(ListData()) == set(spec.shard_names[1:])
    shelf.perform(Shelve(Blob.of(FILES[0]), False, frozenset()))
    assert shelf.perform(ListData()) == set(spec.shard_names[1:])


@pytest.mark.parametrize("held", [1, 10])
def test_a_file_that_the_task_must_have_displaces_no_last_copy(source, tmp_path, held):
    spec, (shelf, fetch, _) = source[0], volunteer(source, folder := tmp_path / "mine")
    for name in spec.shards[:held]:
        fetch(name)
    shelf.share([spec], 10_000)
    for name, content in zip(spec.shards, FILES, strict=True):
        assert shelf.path(name).resolve().read_bytes() == content and shelf.loans_were_sound()
    assert set(filter(shelf.serve, spec.shards)) == shelf.perform(ListData()) == set(spec.shards[:held])
    assert len(list(folder.iterdir())) == held


def test_nor_does_a_file_of_earlier_data_on_which_each_start_tests_the_machine(source, tmp_path):
    spec, (shelf, fetch, _) = source[0], volunteer(source, tmp_path / "mine", 10_000)
    fetch(spec.shards[1])
    shelf.perform(Shelve(Blob.of(FILES[0]), True, frozenset(), task=TaskSpec("any", shards=spec.shards[1:])))
    assert shelf.perform(ListData()) == set(spec.shards[:2])


def test_borrowed_files_take_little_memory_and_a_crash_leaves_none_for_good(source, tmp_path, monkeypatch):
    monkeypatch.setattr(borrowed, "MEMORY", memory := tmp_path / "memory")
    monkeypatch.setattr(borrowed, "IDLE_BYTES", 20_000)
    memory.mkdir()
    shelves = []
    for _ in range(2):
        shelves.append(shelf := volunteer(source, tmp_path / "mine", 42_000)[0])
        for name in source[0].shards:
            assert shelf.path(name).exists() and shelf.loans_were_sound()
            assert len(list(memory.glob("*/*"))) <= 2
    assert all(path.exists() for path in list(map(shelf.path, source[0].shards[10:15])))


@pytest.mark.parametrize("ending", ["an exit", "a kill and a start"])
def test_no_borrowed_file_outlasts_its_peer(source, tmp_path, monkeypatch, ending):
    monkeypatch.setattr(borrowed, "MEMORY", memory := tmp_path / "memory")
    memory.mkdir()
    (shelf, fetch, _), names = volunteer(source, tmp_path / "mine", 10_000), source[0].shards
    fetch(names[0])
    path = shelf.path(names[1])
    Shelf(tmp_path / "mine"), volunteer(source, tmp_path / "another peer's")
    assert path.is_relative_to(memory) and path.exists()
    borrowed.give_back() if ending == "an exit" else volunteer(source, tmp_path / "mine")
    assert not list(memory.iterdir())


@pytest.mark.parametrize("damage", DAMAGE)
def test_damage_to_a_borrowed_file_is_noticed_too(source, tmp_path, damage):
    (shelf, fetch, _), names = volunteer(source, tmp_path / "mine", 10_000), source[0].shards
    fetch(names[0])
    DAMAGE[damage](shelf.path(names[1]))
    assert shelf.path(names[1]).read_bytes() == FILES[1] and not shelf.loans_were_sound()


@pytest.mark.parametrize("was_named_earlier", [False, True])
def test_data_that_a_damaged_ledger_does_not_name_yet_is_kept(source, tmp_path, was_named_earlier):
    shelf = Shelf(tmp_path / "source", lambda _: None, 1, TaskSpec("any"))
    shelf.share([source[0]] * was_named_earlier, 1)
    shelf.knows_all_data = False
    assert shelf.perform(ListData()) == set(source[0].shard_names)


def test_a_damaged_shard_stays_until_a_good_one_is_written_and_is_asked_for_at_each_start(
    source, tmp_path, monkeypatch
):
    def full(*_):
        raise OSError(errno.ENOSPC, "full")

    name, (shelf, fetch, _) = source[0].shards[0], volunteer(source, folder := tmp_path / "mine", 10_000)
    fetch(name)
    DAMAGE["flipped"](path := folder / name.hex())
    damaged = path.read_bytes()
    with monkeypatch.context() as patch, pytest.raises(OSError, match="full"):
        patch.setattr(files, "sync", full)
        shelf.serve(name)
    assert path.read_bytes() == damaged
    shelf, _, asked = volunteer(source, folder, 10_000)
    shelf.perform(ListData())
    assert asked == [name] and path.read_bytes() == FILES[0] and list(folder.iterdir()) == [path]


def test_a_shard_over_the_limit_is_read_from_memory_or_refused(source, tmp_path):
    shelf, _, _ = volunteer(source, tmp_path / "mine", 4096)
    assert shelf.content(source[0].shards[0]) == FILES[0]
    with pytest.raises(UserError, match="raise --disk-gb"):
        shelf.path(source[0].shards[0])
    assert not (tmp_path / "mine").exists()


def test_a_shard_gets_its_name_only_once_its_bytes_would_survive_a_power_cut(source, tmp_path, monkeypatch):
    (_, fetch, _), name = volunteer(source, tmp_path / "mine"), source[0].shards[0]
    path, synced = tmp_path / "mine" / name.hex(), []
    monkeypatch.setattr(files, "sync", lambda file: synced.append((os.fstat(file).st_size, path.exists())))
    fetch(name)
    assert synced == [(path.stat().st_size, False)]


def test_shards_that_are_put_back_beside_a_running_peer_are_served(source, tmp_path):
    spec, name = source[0], source[0].dataset.batch(bytes(32)).name
    shelf = Shelf(tmp_path / "restored", shared=spec)
    shelf.serve(name)
    (tmp_path / "source").rename(tmp_path / "restored")
    assert shelf.serve(name)


def test_an_earlier_runs_shards_give_way_to_the_present_runs(source, tmp_path):
    (folder := tmp_path / "volunteer").mkdir()
    write_data([bytes([number]) * 8000 for number in range(40)], folder)
    shelf, fetch, _ = volunteer(source, folder, limit=200_000)
    wanted = {source[0].dataset.shard(number).name for number in range(source[0].dataset.shards)}
    for name in wanted:
        fetch(name, needed=False)
    assert wanted <= shelf.perform(ListData())


def offer(shelf, source, names, **plan):
    """As a loader does for a peer with room for all the data."""
    spec, holder = source
    for name in names:
        blob = Blob(name, holder.serve(name).data)
        shelf.perform(Shelve(blob, False, frozenset(spec.shard_names), task=spec, **plan))


def batch_names(spec, numbers):
    return [spec.dataset.batch(number.to_bytes(32)).name for number in numbers]


def test_single_batches_cost_a_peer_with_room_for_all_the_data_no_shard(source, tmp_path):
    spec, limit = source[0], room_for((tmp_path / "source").iterdir())
    shelf, fetch, _ = volunteer(source, tmp_path / "mine", limit)
    for name in batch_names(spec, [0, 20, 40]):
        shelf.content(name)
    shelf.starting = False
    offer(shelf, source, 2 * spec.shard_names)
    for name in batch_names(spec, range(100)):
        fetch(name)
    assert shelf.perform(ListData()) == set(spec.shard_names)


@pytest.mark.parametrize("restarts", [False, True])
def test_what_a_machine_is_tested_on_outlives_new_data_and_nothing_else_does(source, tmp_path, restarts):
    spec, tested = source[0], batch_names(source[0], [0, 1, 40])
    limit = room_for((tmp_path / "source").iterdir()) + len(FILES) * 8192 + len(tested) * 4096
    shelf, _, _ = volunteer(source, tmp_path / "mine", limit)
    offer(shelf, source, spec.shard_names)
    versions = [spec]
    for number in 1, 2, 3:
        (folder := tmp_path / str(number)).mkdir()
        contents = [*(file + bytes([number]) for file in FILES), *map(BatchData, BATCHES[number:])]
        shards, dataset = write_data(contents, folder)
        versions.insert(0, new := TaskSpec("any", shards=shards, dataset=dataset))
        shelf = volunteer(source, tmp_path / "mine", limit)[0] if restarts else shelf
        shelf.share(versions, limit)
        offer(shelf, holder := (new, Shelf(folder, shared=new)), new.shard_names * restarts)
        assert all(map(shelf.serve, tested)) and all(map(shelf.content, tested))
        shelf.starting = False
        offer(shelf, holder, new.shard_names)
        assert all(map(shelf.serve, [*tested, *spec.shards, *new.shard_names]))


def test_batches_stay_in_memory_until_their_jobs_have_read_them(source, tmp_path):
    shelf, names = volunteer(source, tmp_path / "mine")[0], batch_names(source[0], range(100))
    offer(shelf, source, names, in_use=frozenset(names[:40]))
    assert shelf.perform(LayOut(names, frozenset(names[:40]))) == names[40:]


def test_a_shard_of_one_batch_is_served_only_from_the_disk(tmp_path):
    """Whoever is sent a shard may delete its own copy."""
    (folder := tmp_path / "source").mkdir()
    _, dataset = write_data([BatchData(bytes([number]) * 2_100_000) for number in range(2)], folder)
    spec = TaskSpec("any", dataset=dataset)
    shelf, fetch, _ = volunteer((spec, Shelf(folder, shared=spec)), tmp_path / "mine")
    kept, checked = spec.shard_names
    fetch(kept)
    fetch(checked, needed=False)
    assert shelf.content(checked) and shelf.serve(kept) and not shelf.serve(checked)
