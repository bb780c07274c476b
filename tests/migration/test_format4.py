"""The reader of formats 4 and 5 agrees with what each release worked out for itself."""

import re
import shutil
import sqlite3
from contextlib import closing

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace
from safetensors.numpy import load_file

from swarmgrad.cli.main import main
from swarmgrad.crypto.keys import Verifier
from swarmgrad.errors import UserError
from swarmgrad.node.formats.format4 import ledger
from swarmgrad.node.formats.format4.folder import Folder
from swarmgrad.node.formats.records import Commit, decode
from swarmgrad.node.home import Home
from swarmgrad.node.inspect import salvage
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.migration.procedure import check_old_ledgers, migrate, needs_migration, open_old
from swarmgrad.node.storage.store import Store
from swarmgrad.node.succession.lineage import continues, earlier
from swarmgrad.node.succession.swap import CLEARED, READY
from swarmgrad.protocol.types.run import origin_of


@pytest.fixture(params=[4, 5])
def release(request):
    return request.param


def first_peer(released, name):
    return Home(released / name / "peers" / "0")


def test_the_state_is_the_one_that_the_release_cached(released):
    home = first_peer(released, "rounds")
    with closing(Folder(home.path)) as old:
        cached, state = msgpack.decode(old.store.get("state-3")), ledger.genesis(old.state.run, old.run_id)
        for row in old.store.records(1, cached["height"]):
            _, state = ledger.accept(state, decode(row, Commit), old.run_id, Verifier())
    assert state.banned and state.away and state.hands
    for name in "step", "tip", "seen", "away_since", "hands", "dealt", "returned":
        assert getattr(state, name) == cached[name], name
    assert (state.banned, state.away) == (set(cached["banned"]), set(cached["away"]))
    assert list(state.layout.seats) == cached["layout"]["seats"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rules of earlier formats are gone")
def test_verify_recomputes_the_evidence_for_a_ban(released, capsys):
    if main(["verify", str(first_peer(released, "synthetic").path)]):
        pytest.fail("the folder is sound")
    assert re.search(r"Peer 6 was banned in block \d+: recomputed", capsys.readouterr().out)


def test_the_optimizer_the_members_and_the_bans_are_kept(released):
    home = first_peer(released, "synthetic")
    with closing(open_old(home, home)) as old:
        before = old.models.latest(21)
    migrate(home)
    with closing(Reader(home)) as reader:
        view = reader.view()
        model = reader.latest_model(view)
    assert model.step == 21 and all(array.any() for array in model.arrays)
    assert [array.tobytes() for array in model.arrays] == [array.tobytes() for array in before.arrays]
    keys = [Home(path).identity().key for path in sorted(home.path.parent.iterdir())]
    assert [member.key for member in view.membership.members] == keys and view.membership.banned == {6}


@pytest.mark.parametrize(("name", "steps"), [("successor", [4, 7]), ("diverged", [12])])
def test_a_successor_and_a_diverged_run_export_what_they_did(released, name, steps):
    home, target = first_peer(released, name), released / "now.safetensors"
    migrate(home)
    assert main(["export", str(home.path), str(target)]) == 0
    before, now = load_file(released / f"{name}.safetensors"), load_file(target)
    assert before and all(np.array_equal(now[key], tensor) for key, tensor in before.items())
    assert [checked.steps for checked in check_old_ledgers(home)] == steps
    assert main(["verify", str(home.path)]) == 0


def test_a_member_is_not_held_to_the_block_that_its_old_invitation_named(released):
    """It would take the successor's ledger for a rival, and stop at that height."""
    founder, follower = (Home(released / "synthetic" / "peers" / number) for number in "01")
    for home in founder, follower:
        home.save_settings(replace(home.settings(), anchor=(3, bytes(32))))
    migrate(founder), migrate(follower, founder.run_file.read_bytes())
    assert founder.settings().anchor is follower.settings().anchor is None


def test_the_first_invitation_still_names_a_run_that_was_succeeded_and_then_migrated(released):
    home = first_peer(released, "successor")
    first = origin_of(home.run_file.read_bytes()).run_id
    migrate(home)
    assert continues(home, first) and first in home.run().origin.lineage


def test_a_swap_that_the_old_release_left_unfinished_is_finished_first(released):
    home = first_peer(released, "successor")
    old, ready = earlier(home, origin_of(home.run_file.read_bytes()).run_id), home.path / READY
    # The successor's ledger has been moved in, and its run file is still to come.
    ready.mkdir()
    (ready / CLEARED).touch()
    home.run_file.rename(ready / home.run_file.name)
    shutil.copy(old.run_file, home.run_file)
    migrate(home)
    assert home.run().start == 7


@pytest.mark.parametrize("staying", [set(), {0}])
def test_voters_that_left_together_and_still_took_the_last_step_keep_their_seats(released, staying):
    home = first_peer(released, "text")
    with closing(open_old(home, home)) as old:
        for state in old.folder.at_last_step, old.folder.state:
            state.away, state.away_since = {0, 1} - staying, dict.fromkeys({0, 1} - staying, 0)
        assert old.folder.roll().absent == []


def test_a_trial_that_is_open_lapses_and_bans_nobody(released):
    home = first_peer(released, "synthetic")
    with closing(Folder(home.path)) as old:
        state = ledger.genesis(old.state.run, old.run_id)
        while not state.cases:
            (row,) = old.store.records(state.height + 1, 1)
            _, state = ledger.accept(state, decode(row, Commit), old.run_id, Verifier())
    with closing(Store(home.path)) as store:
        store.truncate(state.height + 1)
    with closing(sqlite3.connect(home.path / "ledger.sqlite")) as database, database:
        database.execute("DELETE FROM named")  # Its later votes.
    home.events_file.unlink()
    migrate(home)
    assert (home.run().start, home.run().origin.banned) == (state.step, ())
    assert main(["verify", str(home.path)]) == 0


def test_a_voter_that_had_left_loses_its_seat_if_the_others_were_a_quorum(released):
    home = first_peer(released, "synthetic")
    with closing(open_old(home, home)) as old:
        last = old.folder.at_last_step
        last.away, last.away_since = {1}, {1: 10}
        assert 1 in last.voters and 1 in old.folder.roll().absent


def test_the_absentees_keep_the_order_in_which_they_left(released):
    home = first_peer(released, "synthetic")
    with closing(open_old(home, home)) as old:
        last = old.folder.at_last_step
        last.away, last.away_since = {1, 2, 3}, {1: 10, 2: 30, 3: 20}
        last.voters -= last.away
        assert old.folder.roll().absent[:3] == [2, 3, 1]


@pytest.fixture
def spike(released, monkeypatch):
    """A folder whose loss has blown up in its last steps only, of which the run has more to take."""
    home, opened = first_peer(released, "synthetic"), Folder.__init__
    with closing(open_old(home, home)) as old:
        high = {old.task.loss(old.models.latest(step).parameters) for step in (19, 20, 21)}

    def unfinished(self, *arguments):
        opened(self, *arguments)
        self.fields["steps"] = 1000

    monkeypatch.setattr(Folder, "__init__", unfinished)
    monkeypatch.setattr(salvage, "has_grown", lambda _, loss: loss in high)
    return home


@pytest.mark.parametrize("choice", [0, 1])
def test_the_owner_chooses_whether_a_migration_keeps_a_spike(spike, choice):
    with pytest.raises(UserError, match="blown up") as refusal:
        migrate(spike)
    steps = [int(step) for step in re.findall(r"--at-step (\d+)", str(refusal.value))]
    assert needs_migration(spike) and steps[0] < steps[1] == 21
    assert main(["migrate", str(spike.path), "--at-step", str(steps[choice])]) == 0
    assert spike.run().start == steps[choice]


def test_a_migration_names_the_steps_that_it_gives_up(released, capsys):
    assert main(["migrate", str((home := first_peer(released, "diverged")).path)]) == 0
    assert f"(steps {home.run().start + 1} to 12" in capsys.readouterr().out


def test_a_member_that_saw_no_divergence_follows_a_migration_on_its_owners_word(released, spike, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(salvage, "PATIENCE_STEPS", 2)
        migrate(spike)
    member, start = Home(released / "synthetic" / "peers" / "1"), spike.run().start
    with pytest.raises(UserError, match=f"with --at-step {start}"):
        migrate(member, spike.run_file.read_bytes())
    migrate(member, spike.run_file.read_bytes(), (told := []).extend, start)
    assert member.run() == spike.run() and f"(steps {start + 1} to 21" in " ".join(told)


def test_a_migration_that_keeps_a_spike_still_exports_the_step_before_it(spike, tmp_path, capsys):
    with closing(open_old(spike, spike)) as old:
        good = old.models.latest(18).state_hash().hex()
    migrate(spike, at_step=21)
    assert main(["export", str(spike.path), str(tmp_path / "m.safetensors")]) == 0
    assert f"Wrote step 18, with state hash {good}" in capsys.readouterr().out


def test_steps_that_a_missed_run_gave_up_are_not_held_against_its_successor(released):
    home = first_peer(released, "synthetic")
    with closing(open_old(home, home)) as old:
        run = old.successor()[0]
    origin = replace(run.origin, run_id=b"missed", step=20, ancestors=((run.origin.run_id, 18),))
    migrate(home, replace(run, origin=origin).encode(), at_step=18, trusted=True)
    assert home.run().start == 20


def test_a_run_that_began_trained_is_held_to_the_loss_of_the_untrained_model(released, monkeypatch):
    home = first_peer(released, "migrated")
    with closing(open_old(home, home)) as old:
        old.run = replace(old.run, task=replace(old.run.task, portable_initial=False))
        untrained = old.task.initial().copy()
        monkeypatch.setattr(old.task, "loss", lambda at: 9.5 if np.array_equal(at, untrained) else 0.02)
        assert old.run.start and old.successor()[0].calibration.initial_loss == 9.5


def test_a_first_loss_on_which_members_would_differ_is_left_out(released, monkeypatch):
    home, losses = first_peer(released, "migrated"), iter(range(1, 100))
    with closing(open_old(home, home)) as old:
        monkeypatch.setattr(old.task, "loss", lambda _: next(losses))
        assert old.successor()[0].calibration.initial_loss == np.inf
