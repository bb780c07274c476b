"""The costs that people agree to include a pretrained model that is not trained."""

import re

import pytest
from msgspec.structs import replace

from swarmgrad.cli.preview import costs
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup import capacity
from swarmgrad.numeric.specs import TensorSpec

BASE = TensorSpec("base", (50_000, 10_000), "fixed")
"""It takes 2 GB in memory, and 1 GB in the shards."""


@pytest.fixture
def run(cli, tmp_path):
    (tmp_path / "run.toml").write_text('name = "n"\nsteps = 10\n[task]\nname = "synthetic"\nfloats = 1000\n')
    cli("init", tmp_path / "run.toml", "--home", tmp_path / "home", "--address", "127.0.0.1:7433")
    small = Home(tmp_path / "home").run()
    options = {"batch": 4, "micro_batch": 2, "context": 500}
    sizes = {"shards": (bytes(32),), "data_bytes": 10**9, "plain_bytes": 10**9}
    task = replace(small.task, name="hf", options=options, tensors=(*small.task.tensors, BASE), **sizes)
    return replace(small, task=task)


def test_a_volunteer_is_told_of_the_base_model(run):
    settings = capacity.with_disk_limit(Settings(), run)
    told = dict(costs(run, settings))
    assert told["Download"].startswith("up to 1.0 GB at the start")
    assert told["Writes"] == "about 1.0 GB to the disk in all"
    assert told["Memory"] == "about 3.7 GB"  # The base, 0.64 GB of activations, libraries, and a fifth more.
    assert dict(costs(run, replace(settings, device="cuda")))["GPU"].startswith("at least 2.0 GB")
    assert "after 1.0 GB at the start" in dict(costs(replace(run, steps=10**9), settings))["Writes"]


def test_a_machine_without_room_for_the_base_is_turned_away_before_it_downloads(run, monkeypatch):
    monkeypatch.setattr(capacity, "free_memory", lambda: 10**9)
    with pytest.raises(UserError, match=r"at least 2\.0 GB of memory"):
        capacity.fit_memory(run, Settings())


def test_the_organizer_is_told_what_its_volunteers_will_fetch(cli, tmp_path):
    pytest.importorskip("torch")
    (tmp_path / "a.txt").write_text("".join(f"{n:09}," for n in range(300_000)))
    task = '[task]\nname = "text"\ndata = "a.txt"\nwidth = 16\nlayers = 1\nlocal_steps = 1\n'
    (tmp_path / "run.toml").write_text(f'name = "n"\nsteps = 10\n{task}[expect]\npeers = 11\n')
    said = cli("init", tmp_path / "run.toml", "--home", tmp_path / "home", "--address", "127.0.0.1:7433")
    held = sum(path.stat().st_size for path in (tmp_path / "home/shards").iterdir()) / 1e6
    assert 10 * held <= int(re.search(r"upload all of that: (\d+) MB", said)[1]) <= 15 * held


def test_a_volunteer_is_told_the_traffic_of_a_lone_crews_run_if_more_members_come(run):
    """Two members exchange nothing. Five sent up to two bytes for each float and step."""
    task = replace(run.task, tensors=(TensorSpec("weights", (10**6,), "trained"),))
    run = replace(run, task=task, steps=1000, step_seconds=1.0)
    told = dict(costs(run, Settings()))
    assert told["Upload"].startswith("only small messages")
    assert re.fullmatch(r"about 2\.\d GB each way in all, if more than 2 members come", told["Traffic"])
    assert dict(costs(run, Settings(monthly_upload_bytes=10**9)))["Traffic"].startswith("about 1.0 GB")
    assert "Traffic" not in dict(costs(replace(run, expected_peers=16), Settings()))
