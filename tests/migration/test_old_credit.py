"""Credit survives a migration."""

import tarfile
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from swarmgrad.node.events import recent_events
from swarmgrad.node.home import Home
from swarmgrad.node.migration.procedure import migrate, open_old
from swarmgrad.node.overview.watcher import Watcher


@pytest.mark.parametrize(("release", "name"), [(3, "custom"), (4, "custom"), (5, "custom"), (5, "rounds")])
def test_the_leaderboard_has_the_gradients_that_the_old_release_logged_and_their_checks(released, name):
    home = Home(released / name / "peers" / "0")
    logged = sum(e["gradients"] for e in recent_events(home.events_file) if e["event"] == "applied")
    with closing(open_old(home, home)) as old:
        given, length = old.folder.hand_on(old.steps), old.run.task.local_steps
    assert sum(given.credit) == pytest.approx(logged * length) != 0
    migrate(home)
    with closing(Watcher(home)) as watcher:
        rows = watcher.look().peers
    assert sum(row.batches for row in rows) == pytest.approx(
        sum(given.credit + given.checked), abs=len(rows) * length
    )


@pytest.mark.parametrize("release", [3, 4])
def test_credit_counts_the_same_gradients_after_rounds_have_ended(release, tmp_path):
    with tarfile.open(Path(__file__).with_name(f"format{release}_rounds.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    home = Home(sorted(tmp_path.glob("*/peers/0"))[0])
    with closing(open_old(home, home)) as old:
        given, single = old.folder.hand_on(old.steps), replace(old.run.task, local_steps=1)
        credit = old.origin(old.steps, single, old.run.seed).credit
    assert old.has_rounds and sum(credit.values()) == round(sum(given.credit + given.checked)) > 0
