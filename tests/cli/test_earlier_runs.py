"""What a folder keeps of the runs that it has held."""

import sqlite3
from contextlib import closing

import pytest
from msgspec.structs import replace

from swarmgrad.errors import Invalid
from swarmgrad.node.compute.history import SNAPSHOT
from swarmgrad.node.home import Home
from swarmgrad.node.inspect import inventory, verification
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.inspect.repairing import repair
from swarmgrad.node.storage.store import Store
from swarmgrad.node.succession import founding
from swarmgrad.protocol.types.canonical import canonical
from tests.cli.test_successor_starts import Lone


@pytest.fixture
def home(collective):
    """Of a peer that has taken a run of 12 steps to its end, and has founded a successor."""
    collective.found(steps=12)
    peer = collective.join("organizer")
    assert peer.wait() == 0
    (more := collective.folder / "more.toml").write_text('name = "test"\nsteps = 30\n')
    collective.succeed("init", more, "--from", peer.home)
    return peer.home


def test_verify_checks_the_earlier_runs(home, cli, collective):
    (earlier,) = home.glob("earlier/*")
    assert "No fault found" in cli("verify", home)
    for path in earlier / "run.bin", next(earlier.glob("packs/aggregate.5.*")):
        sound = path.read_bytes()
        path.write_bytes(sound[:100] + bytes([sound[100] ^ 1]) + sound[101:])
        assert path.name in cli("verify", home, fails=True)
        if path.suffix == ".pack":
            assert collective.join("organizer", "--repair").wait() == 0
        else:
            path.write_bytes(sound)
        assert "No fault found" in cli("verify", home)
    with closing(sqlite3.connect(earlier / "ledger.sqlite")) as database, database:
        database.execute("UPDATE ledger SET checksum = x'00' WHERE height = 5")
    assert "record 5" in cli("verify", home, fails=True)
    (earlier / "ledger.sqlite").unlink()
    assert "holds no ledger" in cli("verify", home, fails=True)


@pytest.mark.parametrize("lost", ["aggregate.5.*", "aggregate.12.*"])
def test_verify_names_a_step_that_an_earlier_run_has_lost_until_it_is_given_up(home, cli, lost):
    (earlier,) = home.glob("earlier/*")
    for path in earlier.glob(f"packs/{lost}"):
        path.unlink()
    for folder in home, earlier:
        assert f"aggregate of step {lost.split('.')[1]} is missing" in cli("verify", folder, fails=True)
    repair(Home(home))
    assert "No fault found" in cli("verify", home)


def test_an_earlier_run_is_not_held_to_steps_that_its_peer_never_had(collective, cli):
    collective.found(steps=12)
    peer = collective.join("organizer")
    assert peer.wait() == 0
    for path in peer.home.glob("packs/aggregate.3.*"):
        path.unlink()
    repair(Home(peer.home))
    (more := collective.folder / "more.toml").write_text('name = "test"\nsteps = 30\n')
    cli("init", more, "--from", peer.home, "--at-step", 2)
    assert "No fault found" in cli("verify", *peer.home.glob("earlier/*"))


@pytest.mark.parametrize("array", [None, 0, 1], ids=["sound", "parameters", "moments"])
def test_verify_joins_a_successor_to_the_model_of_its_source(collective, cli, monkeypatch, array):
    collective.found(steps=12)
    peer = collective.join("organizer")
    assert peer.wait() == 0
    (more := collective.folder / "more.toml").write_text('name = "test"\nsteps = 30\n')
    true = founding._model_to_start_from

    def changed(*arguments, **options):
        model = true(*arguments, **options)
        if array is not None:
            model.arrays[array][0] += 0.25
        return model

    monkeypatch.setattr(founding, "_model_to_start_from", changed)
    cli("init", more, "--from", peer.home)
    said = cli("verify", peer.home, fails=array is not None)
    assert ("begins with step 12" if array is None else "does not begin with step 12") in said


def test_verify_sees_an_earlier_ledger_that_was_cut_with_its_votes_and_the_log(home, cli):
    (home / "events.jsonl").write_text("")
    assert "No fault found" in cli("verify", home)
    with closing(sqlite3.connect(*home.glob("earlier/*/ledger.sqlite"))) as database:
        database.executescript("DELETE FROM ledger WHERE height > 5; DELETE FROM named")
    assert "ends at block 5, but had reached" in cli("verify", home, fails=True)


def test_verify_reads_an_earlier_runs_ledger_and_finds_a_forged_state(home, cli):
    assert "earlier blocks of format 7, with 12 steps" in cli("verify", home)
    (earlier,) = home.glob("earlier/*")
    with closing(Reader(Home(earlier))) as reader:
        state = reader.view().state
    for stored, said in (
        (state, "No fault found"),
        (
            replace(state, training=replace(state.training, tries=state.training.tries + 1)),
            "snapshot is not the state",
        ),
    ):
        with closing(Store(earlier)) as store:
            store.put(SNAPSHOT, canonical(stored))
        assert said in cli("verify", home, fails=stored is not state)


def test_all_of_an_earlier_run_counts_towards_the_disk_limit(home):
    assert not list(home.glob("earlier/*/*-wal"))
    with closing(Store(home, readonly=True)) as store:
        assert store.size() == sum(path.stat().st_size for path in home.rglob("*") if path.is_file())


def test_verify_hashes_the_packs_of_an_earlier_run_in_an_older_format(home, monkeypatch):
    monkeypatch.setattr(verification, "FORMAT", verification.FORMAT + 1)
    next(home.glob("earlier/*/packs/aggregate.5.*")).write_bytes(bytes(200))
    with pytest.raises(Invalid, match=r"aggregate\.5"):
        verification.verify(Home(home))


def test_verify_sees_that_an_earlier_ledger_is_an_old_copy(collective, cli):
    collective.found(steps=12)
    home, more = collective.folder / "organizer", collective.folder / "more.toml"
    assert collective.join("organizer", "--steps", 5).wait() == 0
    old = {path.name: path.read_bytes() for path in home.glob("ledger.sqlite*")}
    assert collective.join("organizer").wait() == 0
    more.write_text('name = "test"\nsteps = 30\n')
    cli("init", more, "--from", home)
    (earlier,) = home.glob("earlier/*")
    with closing(Reader(Home(earlier))) as reader:
        last = reader.view().last_height
    for name, content in old.items():
        (earlier / name).write_bytes(content)
    assert f"had reached block {last}\n" in cli("verify", home, fails=True)
    next(earlier.glob("ledger.sqlite.ended.*")).unlink()  # Earlier releases left only the log.
    assert "had reached step 12" in cli("verify", home, fails=True)


def test_a_run_that_was_left_without_an_inventory_is_held_to_its_peers_log(home, cli):
    (earlier,) = home.glob("earlier/*")
    (earlier / inventory.FILE).unlink()
    for folder in home, earlier:
        assert "No fault found" in cli("verify", folder)
    for path in earlier.glob("packs/aggregate.5.*"):
        path.unlink()
    for folder in home, earlier:
        assert "aggregate of step 5 is missing" in cli("verify", folder, fails=True)
    repair(Home(home))
    assert "No fault found" in cli("verify", home)


def test_a_successor_is_not_blamed_where_its_sources_task_is_not_installed(collective):
    (lone := Lone(collective)).train("--steps", 5)
    lone.successor()
    assert "Checked that run" in collective.succeed("verify", lone.home.path)
    (collective.folder / "ramp.py").unlink()
    assert "Did not check that run" in collective.succeed("verify", lone.home.path)


@pytest.mark.parametrize(
    ("archive", "step", "is_owed"),
    [(False, 12, False), (False, 11, True), (False, 4, True), (True, 12, True)],
)
def test_a_leave_fails_while_an_earlier_run_may_have_the_last_copy_of_a_step(
    collective, cli, monkeypatch, archive, step, is_owed
):
    collective.found(steps=12)
    peer = collective.join("organizer", "--archive" if archive else "--no-archive")
    assert peer.wait() == 0
    (more := collective.folder / "more.toml").write_text('name = "test"\nsteps = 30\n')
    collective.succeed("init", more, "--from", peer.home, "--at-step", step)
    monkeypatch.setattr("swarmgrad.cli.join.run", lambda _: None)
    (earlier,) = peer.home.glob("earlier/*")
    assert str(earlier) in cli("leave", "--home", peer.home, fails=is_owed)
    earlier.rename(collective.folder / "kept")
    cli("leave", "--home", peer.home)
