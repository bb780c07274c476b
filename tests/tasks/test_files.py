"""Damage to a script's files."""

import os
import time

import numpy as np
import pytest

from swarmgrad.node.storage import shelf as shelves
from swarmgrad.tasks.custom import files
from swarmgrad.tasks.custom.files import PIECE_BYTES, Files
from swarmgrad.tasks.shards import write_data

FILES = 400


def overwrite_and_hide(path):
    status = path.stat()
    path.write_bytes(bytes(status.st_size))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def harm_and_mend(path):
    content = path.read_bytes()
    path.write_bytes(b"")
    path.write_bytes(content)


HARM = {
    "overwritten": overwrite_and_hide,
    "mended": harm_and_mend,
    "deleted": lambda path: path.unlink(),
    "renamed": lambda path: path.rename(path.with_suffix(".old")),
    "joined": lambda path: path.with_name(".DS_Store").touch(),
    "moved with its folder": lambda path: path.parent.rename(path.parents[2] / "elsewhere"),
}


@pytest.fixture
def root(tmp_path):
    (tmp_path / "root/small").mkdir(parents=True)
    for number in range(FILES):
        (tmp_path / f"root/small/{number}").write_text(str(number))
    (tmp_path / "root/large").write_bytes(b"\1" * 9 * PIECE_BYTES)
    time.sleep(0.02)  # The clock of file times is coarse.
    return tmp_path / "root"


@pytest.fixture
def disk(monkeypatch):
    """Records the pieces that are hashed. Those in `rotten` read wrongly, as from a failing disk."""

    class Disk:
        read, rotten = [], set()

    def digest(*piece, real=files._digest):
        Disk.read.append(piece)
        return b"rot" if piece in Disk.rotten else real(*piece)

    monkeypatch.setattr(files, "_digest", digest)
    return Disk


@pytest.mark.parametrize("harm", HARM)
def test_any_change_is_noticed_within_a_few_looks(root, harm):
    watch = Files(root)
    assert not watch.harmed()
    HARM[harm](root / "small/7")
    assert (watch.harmed() or watch.harmed()) and watch.harmed()


def test_a_write_through_a_memory_map_is_noticed_at_once(root):
    mapped, watch = np.memmap(root / "large"), Files(root)
    assert mapped.sum() and not watch.harmed()
    mapped[-1] = 0
    assert watch.harmed() == root / "large"


def test_a_check_reads_a_bounded_part_and_in_time_all(root, disk):
    watch = Files(root)
    everything = set(disk.read)
    seen = set()
    for _ in everything:
        disk.read.clear()
        assert not watch.harmed() and len(disk.read) == 1
        seen.update(disk.read)
    assert seen == everything


def test_a_thorough_check_finds_rot_anywhere(root, disk):
    watch = Files(root)
    disk.rotten.add((root / "large", 3))
    assert watch.harmed(thorough=True) == root / "large"


def test_a_thorough_check_finds_rot_in_a_shard_that_a_task_keeps_mapped(tmp_path, monkeypatch):
    monkeypatch.setattr(shelves, "stamp", lambda _: None)  # A failing disk changes no file's times.
    names, _ = write_data([bytes([number]) * 9000 for number in range(20)], tmp_path)
    shelf = shelves.Shelf(tmp_path)
    mapped = [np.memmap(shelf.path(name)) for name in names]
    assert shelf.loans_were_sound(thorough=True)
    mapped[7][-1] ^= 1
    assert not shelf.loans_were_sound(thorough=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it hashes only one piece")
def test_a_quick_check_finds_rot_in_what_a_task_has_just_read(root, disk):
    watch = Files(root)
    disk.rotten.add((root / "large", 3))
    (root / "large").read_bytes()
    assert watch.harmed() == root / "large"
