"""A migrated folder still exports the steps that it holds of its old run."""

import pytest
from safetensors import safe_open

from swarmgrad.cli.main import main
from swarmgrad.lab.local.watch import Tail
from swarmgrad.node.home import Home
from swarmgrad.node.migration.procedure import migrate


@pytest.mark.parametrize("release", [3, 4, 5, 6])
def test_a_step_before_the_migration_has_the_hash_that_its_release_logged(released):
    home, target = Home(released / "text/peers/0"), released / "third.safetensors"
    events = Tail(home.path / "events.jsonl").read()
    logged = {event["step"]: event["state_hash"] for event in events if event["event"] == "applied"}
    migrate(home)
    assert main(["export", str(home.path), str(target), "--step", "3"]) == 0
    with safe_open(target, "numpy") as file:
        assert file.metadata()["state_hash"] == logged[3]


@pytest.mark.parametrize("release", [3, 4, 5, 6])
def test_verify_fails_an_unmigrated_folder_that_has_lost_its_last_steps(released, capsys):
    home = Home(released / "text/peers/0")
    last = max(event["step"] for event in Tail(home.events_file).read() if event["event"] == "applied")
    for path in [*home.packs.glob(f"aggregate.{last}.*"), *home.packs.glob(f"checkpoint.{last}.*")]:
        path.unlink()
    assert main(["verify", str(home.path)]) == 1
    assert f"had taken step {last}" in capsys.readouterr().err
