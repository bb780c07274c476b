"""A folder whose ledger has been pruned: what stays in it, and that every reader still works on it."""

import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from swarmgrad.cli.main import main
from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.local.chronicle import UNKNOWN, Chronicler, read_chronicle
from swarmgrad.lab.records import Records
from swarmgrad.lab.simulator import Profile, Simulation, simulation
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.node.compute import bases, horizon, librarian
from swarmgrad.node.compute.history import SNAPSHOT, History, remember
from swarmgrad.node.events import EventLog
from swarmgrad.node.home import Home
from swarmgrad.node.inspect import offline
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.inspect.salvage import course_of
from swarmgrad.node.inspect.shrinking import shrink
from swarmgrad.node.inspect.verification import verify
from swarmgrad.node.overview.watcher import Watcher
from swarmgrad.node.setup import ledger_size
from swarmgrad.node.storage import records
from swarmgrad.node.storage.records import cast_suspicion
from swarmgrad.node.storage.store import DATABASE, EARLIER, Store
from swarmgrad.protocol.rules import ledger, steps
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.run import Origin, Rules

from ..promises.checker.power import Power
from .keepers import keeper_without_room

STEPS, BEST, LIAR = 140, 43, 6
KEPT_STEPS = 32
"""As if the peer had room for so many, which leaves something for later pruning."""


class OnDisk(Simulation):
    """One of its hosts has a real store."""

    keeper = 0

    def __init__(self, home, profiles, true_id=True, **more):
        self.home = home
        super().__init__(
            profiles, seed=1, steps=STEPS, rules=Rules(checkpoint_steps=8), true_id=true_id, **more
        )
        home.save_run(self.run.encode())
        self.chronicler = Chronicler.for_run(home)

    def _add(self, profile):
        host = super()._add(profile)
        host.store = Store(self.home.path) if host.number == self.keeper else host.store
        return host


@pytest.fixture(scope="module")
def swarm(tmp_path_factory):
    profiles = [Profile() for _ in range(LIAR + 1)]
    profiles[LIAR].parts = parts_for("sign-flip", first_step=12, settings={}, allies=[LIAR])
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(horizon, "RECENT_BLOCKS", 8)
        patch.setattr(steps, "oldest_needed", lambda _, step: step - KEPT_STEPS)
        swarm = OnDisk(Home(tmp_path_factory.mktemp("pruned")), profiles)
        host = swarm.hosts[0]
        host.engine._keeper.note_loss(BEST, 0.0)
        for step in range(20, STEPS + 1, 20):
            assert swarm.run_until(lambda: swarm.step_of(host) >= step, 120)  # noqa: B023
            swarm.chronicler.read(swarm.home)
        swarm.run_until(lambda: False, 2)
    swarm.state = host.peer.ctx.view.state
    assert swarm.state.roll.banned.keys() == {LIAR} and host.store.first() > 2 * BEST
    host.store.close()
    with closing(EventLog(swarm.home.events_file)) as log:
        for note in (note for _, number, note in swarm.notes if number == 0):
            log.write(note.event, note.fields)
    return swarm


@pytest.fixture(autouse=True)
def _simulated_keys(monkeypatch):
    monkeypatch.setattr(offline, "Verifier", FakeVerifier)


@pytest.fixture
def home(swarm, tmp_path):
    return Home(shutil.copytree(swarm.home.path, tmp_path / "home"))


def edit(home, statement, *values):
    with closing(sqlite3.connect(home.path / DATABASE)) as database, database:
        assert database.execute(statement, values).rowcount


def heights(home):
    with closing(Store(home.path, readonly=True)) as store:
        return store.kept(), store.first()


def restart(swarm, home):
    cast_suspicion(home.path / DATABASE)
    with closing(Store(home.path)) as store:
        return remember(store, swarm.run, swarm.run_id, FakeVerifier())


def test_verify_says_what_is_pruned_and_checks_an_old_ban(swarm, home, capsys):
    report = verify(home)
    assert report.steps == report.replayed[-1] == STEPS and BEST in report.replayed
    assert report.bans[0].height < heights(home)[1]
    assert not main(["verify", str(home.path)])
    said = capsys.readouterr().out
    assert (
        "has pruned" in said and f"Peer {LIAR} was banned in block {report.bans[0].height}: checked" in said
    )


def test_verify_ties_a_pruned_folder_to_the_founders(home, capsys):
    assert not main(["verify", str(home.path)])
    assert capsys.readouterr().out.endswith("No fault found.\n")


def test_verify_does_not_pass_a_pruned_ledger_that_no_member_has_signed(tmp_path, capsys):
    """A stranger has put itself on the roll of a run of one, and has trained alone."""
    genesis, home = ledger.genesis, Home(tmp_path)

    def with_the_stranger(run, run_id, verifier):
        view = genesis(replace(run, origin=Origin(run_id, 0, former=(0,))), run_id, verifier)
        return View(run, view.domain, verifier, view.state, run_id)

    forged = Simulation([Profile(), Profile()], seed=1, steps=STEPS, rules=Rules(checkpoint_steps=8)).run
    true = replace(forged, founders=forged.founders[:1]).encode()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(horizon, "RECENT_BLOCKS", 8)
        patch.setattr(steps, "oldest_needed", lambda _, step: step - KEPT_STEPS)
        patch.setattr(ledger, "genesis", with_the_stranger)
        patch.setattr(simulation, "seeded_id", lambda _: Blob.of(true).digest)
        patch.setattr(OnDisk, "keeper", 1)
        swarm = OnDisk(home, [Profile(), Profile()], true_id=False)
        swarm.crash(swarm.hosts[0])
        assert swarm.run_until(lambda: swarm.step_of(swarm.hosts[1]) == STEPS, 600)
        swarm.wait(2)
    swarm.hosts[1].store.close()
    home.save_run(true)
    with closing(EventLog(home.events_file)) as log:
        log.write("started", {})
    assert not main(["verify", str(home.path)])
    said = capsys.readouterr().out
    assert "No fault found" not in said and f"whether step {STEPS} has the state hash" in said


@pytest.mark.parametrize("which", ["kept", "first", "later"])
def test_verify_tells_a_lost_block_from_a_pruned_one(home, which):
    kept, first = heights(home)
    lost = {"kept": kept[0], "first": first, "later": first + 9}[which]
    edit(home, "DELETE FROM ledger WHERE height = ?", lost)
    with pytest.raises(Invalid, match="lost"):
        verify(home)


@pytest.mark.parametrize("which", ["kept", "first"])
def test_verify_checks_the_signatures_of_blocks_before_the_oldest_state(home, which):
    kept, first = heights(home)
    height = kept[0] if which == "kept" else first
    with closing(Store(home.path)) as store:
        (record,) = store.records(height, 1)
        store.append(height, record[:-1] + bytes([record[-1] ^ 1]))
    with pytest.raises(Invalid, match=f"block {height} is not valid"):
        verify(home)


def test_verify_checks_an_earlier_run_that_was_pruned(swarm, home):
    earlier = Home(shutil.copytree(swarm.home.path, home.path / EARLIER / swarm.run_id.hex()[:12]))
    assert [link.steps for link in verify(home).earlier] == [STEPS]
    edit(earlier, "DELETE FROM ledger WHERE height = ?", swarm.state.height - 9)
    with pytest.raises(Invalid, match="earlier run"):
        verify(home)


def test_the_overview_has_the_ban_and_the_credit_for_all_steps(swarm, home):
    with closing(Watcher(home)) as watcher:
        seen = watcher.look()
    assert seen.step == STEPS and [ban.peer for ban in seen.bans] == [LIAR]
    assert all(0.9 * STEPS < row.batches <= STEPS for row in seen.peers[:LIAR])


def test_the_last_step_and_the_best_one_can_be_exported(swarm, home, tmp_path, capsys):
    assert not main(["export", str(home.path), str(tmp_path / "model.safetensors")])
    assert swarm.hosts[1].engine.model.state_hash().hex() in capsys.readouterr().out
    with closing(Reader(home)) as reader:
        reader.check_published(next(course_of(reader, reader.task).models_from(BEST)))
        assert reader.history.model_at(2 * BEST) is None


def test_a_report_has_every_step_that_was_read_in_time(swarm, home):
    followed, late = read_chronicle(home, swarm.chronicler), read_chronicle(home)
    assert len(followed.steps) == len(late.steps) == STEPS and followed.banned == late.banned
    assert UNKNOWN not in followed.steps and late.steps[0] == UNKNOWN
    assert followed.steps[-24:] == late.steps[-24:]


def test_records_begin_at_the_oldest_state(home):
    with closing(Reader(home)) as reader:
        steps = [
            block.step for _, block in Records(reader.genesis(), [reader.store], None).blocks() if block.work
        ]
    assert steps[-24:] == list(range(STEPS - 23, STEPS + 1))


def lose_states(home):
    for path in home.packs.glob(f"{bases.KIND}.*"):
        path.unlink()


def spoil(home, height):
    edit(home, "UPDATE ledger SET value = x'00' WHERE height = ?", height)


def spoil_header(home):
    with (home.path / DATABASE).open("r+b") as file:
        file.write(bytes(100))


HARMS = {
    "none": lambda home: None,
    "cache": lambda home: edit(home, "DELETE FROM named WHERE name = ?", SNAPSHOT.encode()),
    "boundary": lambda home: edit(home, "UPDATE named SET value = x'00' WHERE name = ?", b"state-first"),
    "states": lose_states,
    "kept block": lambda home: spoil(home, heights(home)[0][0]),
    "old block": lambda home: spoil(home, heights(home)[1] + 1),
    "header": spoil_header,
}


@pytest.mark.parametrize("harm", HARMS)
def test_a_restart_waits_for_nothing_that_others_may_have_pruned(swarm, home, harm):
    HARMS[harm](home)
    for _ in range(2):
        memory = restart(swarm, home)
        assert memory.view.state == swarm.state and not memory.gaps.blocks


@pytest.mark.parametrize("noticed", ["never", "before the snapshot", "after it"])
def test_an_archive_has_the_steps_around_a_damaged_block_that_a_snapshot_has_passed(tmp_path, noticed):
    swarm = OnDisk(home := Home(tmp_path), [Profile()], archive=True)
    assert swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) == STEPS, 120)
    history, steps = swarm.hosts[0].engine.history, [*range(1, 55), *range(80, STEPS)]
    hashes = [history.model_at(step).state_hash() for step in steps]
    with closing(swarm.hosts[0].store) as store:
        spoil(home, 121)  # Where a search among the first 240 looks first.
        store.gaps = (121,) if noticed == "before the snapshot" else ()
        store.begin_at(240)
    if noticed == "after it":
        restart(swarm, home)
    with closing(Reader(home)) as reader:
        assert [model and model.state_hash() for model in map(reader.history.model_at, steps)] == hashes
    if noticed == "never":
        with pytest.raises(Invalid, match="damaged"):
            verify(home)
    else:
        assert set(steps) <= set(verify(home).replayed)


def test_a_restart_stops_before_a_recent_block_that_is_damaged(swarm, home):
    spoil(home, damaged := swarm.state.height - 1)
    memory = restart(swarm, home)
    assert memory.view.height == damaged and list(memory.gaps.blocks) == [damaged]


def test_a_peer_that_has_lost_every_state_keeps_its_blocks_and_may_not_vote(swarm, home):
    first = heights(home)[1]
    HARMS["cache"](home)
    lose_states(home)
    with pytest.raises(Invalid, match="the state that it began with"):
        verify(home)
    memory = restart(swarm, home)
    assert memory.view.state.height == 0 and memory.gaps.end == swarm.state.height
    with closing(Store(home.path)) as store:
        assert store.sound_heights() >= set(range(first, swarm.state.height + 1))


def test_pruning_that_is_cut_short_at_any_point_loses_nothing(swarm, home, tmp_path, monkeypatch):
    power = Power(tmp_path, kept=0.5)
    line = [sys.executable, Path(__file__).with_name("dying_pruner.py"), home.path, tmp_path / "cut"]
    subprocess.run(line, env=os.environ | power.environment, check=True)
    shutil.copytree(tmp_path / "cut", tmp_path / "killed")
    power.cut(sorted(tmp_path.glob("cut/*")))
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 1)
    firsts = set()
    for hurt in map(Home, [*tmp_path.glob("cut/*"), *tmp_path.glob("killed/*")]):
        memory, report = restart(swarm, hurt), verify(hurt)
        assert memory.view.state == swarm.state and not memory.gaps.blocks and not memory.blank
        assert {BEST, STEPS} <= set(report.replayed) and report.bans
        firsts.add(heights(hurt)[1])
    assert len(firsts) > 2 and min(firsts) == heights(home)[1]


def test_a_former_archive_shrinks_to_its_new_limit_before_it_starts(tmp_path, monkeypatch):
    swarm = OnDisk(home := Home(tmp_path), [Profile()], archive=True)
    assert swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) == STEPS, 120)
    swarm.hosts[0].store.close()
    before = (home.path / DATABASE).stat().st_size
    assert heights(home) == ([], 1)
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 8)
    monkeypatch.setattr(records, "_FEW_PAGES", 0)
    shrink(home, 0)
    assert (home.path / DATABASE).stat().st_size < before / 2
    with closing(Store(home.path, readonly=True)) as store:
        assert History(store, swarm.run, lambda: None).model_at(STEPS)


def test_a_ledger_of_mostly_beats_is_pruned_and_keeps_to_its_forecast(tmp_path, monkeypatch):
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 8)
    swarm = OnDisk(home := Home(tmp_path), [Profile(gradient_seconds=70) for _ in range(2)])
    host = swarm.hosts[0]
    assert swarm.run_until(lambda: swarm.step_of(host) == 60, 100_000)
    with closing(host.store) as store:
        assert store.height() > 180 and store.first() > 40
        steps = 60 - host.engine.history.block(store.first()).hashed_step
        size = sum(map(len, store.records(store.first(), store.height())))
    assert size <= steps * ledger_size.step_bytes(replace(swarm.run, step_seconds=swarm.now / 60), 2)
    assert restart(swarm, home).view.state.training.step == 60
    assert verify(home).replayed[-12:] == list(range(49, 61)), "the last two checkpoints always stay"


def test_the_last_step_before_a_hole_can_be_exported_although_its_hash_is_in_the_hole(tmp_path):
    swarm = OnDisk(home := Home(tmp_path), [Profile()], archive=True)
    assert swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) == STEPS, 120)
    publisher = swarm.hosts[0].engine.history.publisher(60)
    with closing(swarm.hosts[0].store) as store:
        store.prune(120, range(publisher.height))
    with closing(Reader(home)) as reader:
        assert reader.model_at(60).state_hash() == publisher.state_hash


def test_a_reader_follows_a_ledger_whose_start_has_moved_since_it_was_opened(tmp_path, monkeypatch):
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 8)
    swarm = OnDisk(home := Home(tmp_path), [Profile() for _ in range(7)])
    with closing(swarm.hosts[0].store) as store, closing(Reader(home)) as reader:
        assert swarm.run_until(lambda: store.first() > 1, 120)
        store.put(SNAPSHOT, b"")  # A peer that has just taken a snapshot has cached no later state.
        assert reader.view().state.height == store.height()


def test_pruning_spares_an_older_checkpoint_if_the_one_that_would_stay_is_damaged(tmp_path):
    swarm = OnDisk(home := Home(tmp_path), [Profile()], archive=True)
    assert swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) == STEPS, 120)
    swarm.hosts[0].store.close()
    shrink(Home(shutil.copytree(tmp_path, tmp_path / "trial", ignore=shutil.ignore_patterns("trial"))), 0)
    left = [path.name for path in tmp_path.glob("trial/packs/checkpoint.*")]
    for path in map(home.packs.joinpath, left):
        path.write_bytes(path.read_bytes()[:20] + b"rot" + path.read_bytes()[23:])
    shrink(home, 0)
    assert len(list(home.packs.glob("checkpoint.*"))) < len(left) + 3
    with closing(Store(home.path, readonly=True)) as store:
        assert History(store, swarm.run, lambda: None).model_at(STEPS)


def test_unfinished_downloads_never_displace_the_last_whole_model(swarm, home):
    for step in 200, 280, 360:
        with closing(Store(home.path)) as store:
            saved = remember(store, swarm.run, swarm.run_id, FakeVerifier()).view
            keeper = keeper_without_room(store, swarm.run, saved)
            assert keeper.restore(step, bytes(32)) == [bytes(32)]
            keeper.tidy(step - 64)
            store.write_pack("checkpoint", step, [Blob.of(b"a piece of %d" % step)])
    assert not list(home.packs.glob("checkpoint.200.*"))
    with closing(Reader(home)) as reader:
        assert reader.latest().model.step == STEPS


def test_a_running_peer_deletes_nothing_of_an_earlier_run(tmp_path):
    run = Simulation([Profile()], seed=1, steps=STEPS, rules=Rules(checkpoint_steps=8)).run
    (pack := tmp_path / EARLIER / "run" / "packs" / "aggregate.1.pack").parent.mkdir(parents=True)
    pack.write_bytes(b"a step")
    with closing(Store(tmp_path)) as store:
        keeper = keeper_without_room(store, run)
        keeper.tidy(0)
        assert keeper.restore(16, bytes(32)) == [bytes(32)]
        keeper.tidy(0)
    assert pack.exists()


def test_a_peer_without_room_that_loses_its_bases_still_has_a_state_to_start_from(tmp_path, monkeypatch):
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 8)
    monkeypatch.setattr(librarian, "SNAPSHOT_BLOCKS", 1000)
    swarm = OnDisk(home := Home(tmp_path), [Profile()])
    with closing(swarm.hosts[0].store) as store:
        assert swarm.run_until(lambda: store.first() > 1, 120)
        height = store.height()
    lose_states(home)
    assert restart(swarm, home).view.last_height == height
