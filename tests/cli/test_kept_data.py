"""No start deletes data that may be the last copy, unless its owner has lowered the limit."""

import random
import shutil
from argparse import ArgumentParser
from pathlib import Path

import pytest

from swarmgrad.cli import enrolment, join
from swarmgrad.errors import UserError
from swarmgrad.node.amending.consent import reshared
from swarmgrad.node.home import Home
from swarmgrad.node.setup import capacity
from swarmgrad.node.storage.shelf import Shelf, shelved_bytes
from swarmgrad.protocol.core_jobs import ListData


@pytest.fixture
def home(tmp_path, monkeypatch, cli):
    """A volunteer's, which holds all the data."""

    async def fetch_run(*_):
        return bytes(organizer.run_blob().data)

    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")
    monkeypatch.setattr(enrolment, "fetch_run", fetch_run)
    (tmp_path / "data").write_bytes(random.Random(0).randbytes(2048 * 8000))
    (file := tmp_path / "run.toml").write_text(
        'name = "n"\nsteps = 9\n[task]\nname = "records:make"\ndata = ["data"]'
    )
    organizer, member = Home(tmp_path / "organizer"), Home(tmp_path / "member")
    cli("init", file, "--home", organizer.path, "--address", "198.51.100.1:1")
    line = cli("invite", "--home", organizer.path).split()[0]
    least = capacity.least_disk(organizer.run(), organizer.settings())
    enrol(member, line, "--disk-gb", (least + 5 * organizer.run().task.disk_bytes) / 1e9)
    shutil.copytree(organizer.shards, member.shards)
    assert member.settings().data_bytes >= organizer.run().task.disk_bytes
    return member


def enrol(home, *words):
    join.configure(parser := ArgumentParser())
    options = "--home", home.path, "--temporary", "--private-network"
    enrolment.enrol(parser.parse_args(list(map(str, words + options))))


def share_after_a_start(home):
    run = home.run()
    settings = reshared(home.settings(), run, shelved_bytes(home.shards, run.task))
    Shelf(home.shards, lambda _: None, settings.data_bytes, run.task).perform(ListData())
    held = shelved_bytes(home.shards, run.task)
    assert held <= settings.data_bytes
    return held / run.task.disk_bytes


def run_short_of_memory(monkeypatch, mapped_bytes):
    monkeypatch.setattr(capacity, "free_memory", lambda: capacity.OWN_BYTES // 4)
    monkeypatch.setattr(capacity, "mapped_bytes", lambda _, settings: int(settings.mapped * mapped_bytes))


def test_the_files_of_a_peer_that_is_short_of_memory_take_their_room_from_the_history(home, monkeypatch):
    limit = home.settings().disk_limit
    run_short_of_memory(monkeypatch, 3.9 * home.run().task.disk_bytes)
    enrol(home)
    assert home.settings().mapped and home.settings().disk_limit == limit and share_after_a_start(home) == 1


def test_if_that_is_not_enough_it_names_the_limit_that_is(home, monkeypatch):
    run_short_of_memory(monkeypatch, 4.8 * home.run().task.disk_bytes)
    with pytest.raises(UserError, match="may be the last copy") as refusal:
        enrol(home)
    assert not home.settings().mapped
    enrol(home, "--disk-gb", str(refusal.value).split("--disk-gb to ")[1].split(",")[0])
    assert home.settings().mapped and share_after_a_start(home) == 1


def test_a_lower_limit_deletes_data_once_its_owner_has_been_told(home, monkeypatch, capsys):
    limit = (home.settings().disk_limit - 4.8 * home.run().task.disk_bytes) / 1e9
    with monkeypatch.context() as patch, pytest.raises(UserError, match="nothing was deleted"):
        patch.setattr(enrolment, "confirm", lambda _: False)
        enrol(home, "--disk-gb", limit)
    assert share_after_a_start(home) == 1 and "may be the last copy" in str(capsys.readouterr())
    enrol(home, "--disk-gb", limit)
    assert 0 < share_after_a_start(home) < 1


def test_a_repair_keeps_a_damaged_shard_and_its_peer_asks_for_a_good_one(home, capsys):
    path = home.shards / (name := home.run().task.shard_names[-1]).hex()
    path.write_bytes(damaged := path.read_bytes()[:-1])
    enrol(home, "--repair")
    assert path.read_bytes() == damaged and f"{path} is damaged" in str(capsys.readouterr())
    Shelf(home.shards, (asked := []).append, None, home.run().task).perform(ListData())
    assert asked == [name]
