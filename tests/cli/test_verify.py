import dataclasses
import json
import os
import random
import shutil
import sqlite3
from contextlib import closing

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from safetensors import safe_open
from safetensors.numpy import save_file

from swarmgrad.crypto.hashing import Blob, digest
from swarmgrad.errors import Invalid
from swarmgrad.node.compute import bases
from swarmgrad.node.compute.history import SNAPSHOT, commits
from swarmgrad.node.events import EventLog, recent_events
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.bans import Ban, Dispute, recompute
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.inspect.verification import verify
from swarmgrad.node.storage.store import Store
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.events import Conviction
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import decode_commit
from swarmgrad.protocol.types.jobs import Plan
from swarmgrad.protocol.types.records import encode

STEPS = 70


@pytest.fixture(scope="module")
def original(shared_collective):
    """An honest peer's folder, from a run with two bans. One liar began with a wrong sum."""
    folder = shared_collective.folder / "swarm"
    attacks = [word for name in ("sign-flip", "bad-slice") for word in ("--attack", f"{name}:1")]
    options = ["--task", "synthetic", "--floats", 600, "--peers", 14, "--steps", STEPS, "--dir", folder]
    shared_collective.succeed("local", *options, *attacks)
    report = msgspec.json.decode((folder / "report.json").read_bytes())
    assert sorted(report["banned"]) == sorted(report["attackers"])
    return folder / "peers" / str(min(set(range(14)) - set(report["attackers"])))


@pytest.fixture
def home(original, tmp_path):
    copy = shutil.copytree(original, tmp_path / "home")
    Store(copy).close()  # Folds SQLite's log into the database.
    return copy


def flip(path, offset):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


def remove(home, *patterns):
    for pattern in patterns:
        paths = list(home.glob(f"packs/{pattern}.*"))
        assert paths, pattern
        for path in paths:
            path.unlink()


def prune(home, below):
    with closing(Store(home)) as store:
        store.delete_packs("aggregate", below)


def keep_events(home, wanted):
    events = [event for event in recent_events(home / "events.jsonl", 1 << 30) if wanted(event)]
    (home / "events.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(events))


def test_a_sound_home_is_recomputed_in_full_and_left_untouched(original, cli):
    before = {path: path.read_bytes() for path in original.rglob("*") if path.is_file()}
    report = verify(Home(original))
    assert report.replayed == list(range(1, STEPS + 1)) and report.checkpoints == [32, 64]
    assert [ban.obstacle for ban in report.bans] == ["", ""]
    assert "Not recomputed" not in cli("verify", original)
    assert before == {path: path.read_bytes() for path in original.rglob("*") if path.is_file()}


@pytest.mark.parametrize("pattern", ["aggregate.17.*", "checkpoint.32.*"])
def test_any_change_to_a_pack_is_a_fault(home, cli, pattern):
    assert_any_change_is_a_fault(home, cli, pattern)


def assert_any_change_is_a_fault(home, cli, pattern):
    path = next(home.glob(f"packs/{pattern}"))
    data = path.read_bytes()
    for offset in (0, 7, 8, len(data) // 2, -81, -41, -40, -33, -32, -1):
        flip(path, offset)
        assert path.name in (said := cli("verify", home, fails=True)) and "join --repair" in said
        path.write_bytes(data)
    index = 40 + 40 * int.from_bytes(data[-40:-32], "little")
    for changed in (b"", data[:-1], data + b"\0", data[:-index] + b"\0" + data[-index:]):
        path.write_bytes(changed)
        assert path.name in cli("verify", home, fails=True)


def test_any_change_to_the_run_file_is_a_fault(home, cli):
    path = home / "run.bin"
    data = path.read_bytes()
    for offset in random.Random(1).sample(range(len(data)), 150):
        path.write_bytes(data[:offset] + bytes([data[offset] ^ 0x81]) + data[offset + 1 :])
        cli("verify", home, fails=True)
    path.write_bytes(data[:-1])
    cli("verify", home, fails=True)


@pytest.mark.parametrize("table", ["ledger", "named"])
def test_a_changed_record_is_a_fault(home, cli, table):
    with closing(sqlite3.connect(home / "ledger.sqlite")) as database:
        value = database.execute(f"SELECT value FROM {table}").fetchall()[-1][0]
        changed = value[:-1] + bytes([value[-1] ^ 1])
        database.execute(f"UPDATE {table} SET value = ? WHERE value = ?", (changed, value))
        database.commit()
    assert "damaged" in cli("verify", home, fails=True)


@pytest.mark.parametrize("forgery", ["seal", "tick", "certificate"])
def test_a_forged_record_with_a_right_checksum_is_a_fault(home, cli, forgery):
    with closing(Store(home)) as store:
        commit, other = map(decode_commit, store.records(store.height() - 5, 2))
        block = decode_block(commit.block)
        forged = {
            "seal": replace(commit, block=encode(replace(block, seal=replace(block.seal, state=bytes(32))))),
            "tick": replace(commit, block=encode(replace(block, seconds=block.seconds + 10))),
            "certificate": replace(commit, certificate=other.certificate),
        }
        store.append(block.height, encode(forged[forgery]))
    assert f"block {block.height} is not valid" in cli("verify", home, fails=True)


def test_a_forged_snapshot_is_a_fault(home, cli):
    with closing(Store(home)) as store:
        state = msgspec.msgpack.decode(store.get(SNAPSHOT), type=State)
        state.roll.banned.clear()
        store.put(SNAPSHOT, encode(state))
    assert "snapshot" in cli("verify", home, fails=True)


@pytest.mark.parametrize(
    "pack", ["aggregate.1", "aggregate.33", f"aggregate.{STEPS}", "checkpoint.32", "checkpoint.64"]
)
def test_a_missing_pack_is_a_fault(home, cli, pack):
    remove(home, pack)
    assert f"{pack.replace('.', ' of step ')} is missing" in cli("verify", home, fails=True)


def test_a_well_formed_pack_with_other_contents_is_a_fault(home, cli):
    remove(home, "aggregate.9")
    with closing(Store(home)) as store:
        store.write_pack("aggregate", 9, [Blob.of(bytes(600))])
    assert "step 9 is missing" in cli("verify", home, fails=True)


@pytest.mark.parametrize("blocks", [1, 3, 50])
def test_a_ledger_cut_short_is_a_fault(home, cli, blocks):
    with closing(Store(home)) as store:
        store.truncate(store.height() + 1 - blocks)
        store.put(SNAPSHOT, b"")
        store.put("promises", b"")
    assert "the ledger" in cli("verify", home, fails=True)


def test_a_truncated_database_is_a_fault(home, cli):
    path = home / "ledger.sqlite"
    for size in (path.stat().st_size - 4096, 100, 0):
        os.truncate(path, size)
        cli("verify", home, fails=True)


def test_a_false_hash_in_the_log_is_a_fault(home, cli):
    path = home / "events.jsonl"
    logged = next(event for event in recent_events(path) if event["event"] == "applied")["state_hash"]
    path.write_text(path.read_text().replace(logged, "0" * 64))
    assert "wrong state hash for step 1" in cli("verify", home, fails=True)


def test_what_a_kill_leaves_behind_is_no_fault(home, cli):
    keep_events(home, lambda event: event.get("step", 0) < 64)
    with (home / "events.jsonl").open("a") as log:
        log.write('{"event": "applied", "st')
    (home / "packs" / "0123456789abcdef.unfinished").write_bytes(b"SGPACK")
    remove(home, "checkpoint.64", "aggregate.66")
    assert f"steps 66 to {STEPS} (this peer never held" in cli("verify", home)


def test_steps_that_were_deleted_up_to_a_checkpoint_do_not_pass_for_pruned(home, cli):
    remove(home, *(f"aggregate.{step}" for step in range(1, 33)))
    assert "step 1 is missing" in cli("verify", home, fails=True)


def test_missing_steps_are_a_fault_without_the_event_log_too(home, cli):
    remove(home, "aggregate.5")
    (home / "events.jsonl").unlink()
    assert "step 5 is missing" in cli("verify", home, fails=True)


@pytest.mark.parametrize("later", ["stopped", "repaired", "continued"])
def test_a_new_log_excuses_no_missing_step(home, cli, later):
    height = verify(Home(home)).blocks
    remove(home, "aggregate.5")
    events = {"event": "started", "height": height}, {"event": later, "undone": True}
    (home / "events.jsonl").write_text("".join(f"{json.dumps(event)}\n" for event in events))
    fails = later == "stopped"
    assert ("step 5 is missing" in cli("verify", home, fails=fails)) == fails


@pytest.mark.parametrize("gap", [False, True])
def test_a_step_whose_lines_the_log_has_dropped_is_still_missed(home, cli, gap):
    with closing(EventLog(home / "events.jsonl", room=4096)) as log:
        log.write("repaired" if gap else "stopped", {"files": 0})
        for _ in range(100):
            log.write("stopped", {})
    assert "applied" not in {event["event"] for event in recent_events(home / "events.jsonl")}
    assert "No fault found" in cli("verify", home)
    remove(home, "aggregate.5")
    assert ("step 5 is missing" in cli("verify", home, fails=not gap)) != gap


def test_pruned_history_is_no_fault_and_is_named(home, cli):
    prune(home, 33)
    output = cli("verify", home)
    assert f"hashes of steps 33 to {STEPS}" in output and "certificates alone: steps 1 to 32" in output
    remove(home, "aggregate.33")
    assert "step 33 is missing" in cli("verify", home, fails=True)


def test_a_checkpoint_taken_over_two_steps_needs_the_second_ones_aggregate(collective, cli, tmp_path):
    folder, scenario = collective.folder / "swarm", tmp_path / "rules.toml"
    scenario.write_text("[rules]\ncheckpoint_steps = 8\n")
    options = ["--task", "synthetic", "--floats", 1_100_000, "--peers", 2, "--steps", 42, "--dir", folder]
    collective.succeed("local", *options, "--scenario", scenario)
    home = folder / "peers" / "0"
    assert len(list(home.glob("packs/checkpoint.8.*"))) == 2
    prune(home, 8)
    report = verify(Home(home))
    assert report.replayed == list(range(9, 43)) and report.checkpoints == [8, 16, 24, 32, 40]
    remove(home, "aggregate.8")
    assert "step 8 is missing" in cli("verify", home, fails=True)


def test_each_ban_is_proved_by_computing_its_job_again(home, cli):
    assert cli("verify", home).count("recomputed the gradient, and the one that it signed is wrong") == 2


def test_a_wrong_sum_can_be_computed_again_too(original):
    with closing(Reader(Home(original))) as reader:
        view, disputes = reader.genesis(), []
        for commit in commits(reader.store):
            before, view = view, ledger.apply(view, commit.block, is_committed=True)
            disputes += [
                Dispute.of(each, before, view) for each in view.events if isinstance(each, Conviction)
            ]
        dispute = next(each for each in disputes if isinstance(each.work, Plan))
        recompute(ban := Ban(13, 0, dispute), reader, reader.history.model_at(dispute.step))
    assert not ban.obstacle


@pytest.mark.parametrize(
    ("kept", "verdict"),
    [(True, "checked its signature, but did not recompute"), (False, "this peer never held that block")],
)
def test_a_ban_in_a_pruned_ledger_is_checked_by_its_signature(home, cli, kept, verdict):
    heights = [ban.height for ban in verify(Home(home)).bans]
    with closing(Store(home)) as store:
        store.prune(bases.heights(store)[-1] - 4, set(heights) if kept else set())
        store.delete_packs("aggregate", 65)
        store.delete_packs("checkpoint", 64)
    said = cli("verify", home)
    assert said.count(verdict) == 2 and all(f"block {height}: {verdict}" in said for height in heights)


def test_a_ban_for_the_result_that_this_machine_gets_is_a_fault(original):
    with closing(Reader(Home(original))) as reader:
        for ban in verify(Home(original)).bans:
            found, model = ban.dispute.conviction, reader.history.model_at(ban.dispute.step)
            swapped = found._replace(signed_root=found.certified_root, certified_root=found.signed_root)
            ban.dispute = dataclasses.replace(ban.dispute, conviction=swapped)
            with pytest.raises(Invalid, match="for a result that this machine gets too"):
                recompute(ban, reader, model)
            ban.dispute = dataclasses.replace(
                ban.dispute, conviction=found._replace(certified_root=bytes(32))
            )
            recompute(ban, reader, model)
            assert "a third result" in ban.obstacle


def test_a_ban_whose_model_is_pruned_rests_on_its_signature(home, cli):
    with closing(Store(home)) as store:
        store.delete_packs("aggregate", 65)
        store.delete_packs("checkpoint", 64)
    assert cli("verify", home).count("checked its signature, but did not recompute the result") == 2


def exported(path):
    with safe_open(path, "numpy") as file:
        return file.get_tensor("parameters"), file.metadata()


@pytest.mark.parametrize("name", ["model.safetensors", "model"])
def test_the_export_is_the_last_step(home, cli, tmp_path, name):
    cli("export", home, tmp_path / name)
    parameters, facts = exported(tmp_path / name)
    last = [event for event in recent_events(home / "events.jsonl") if event["event"] == "applied"][-1]
    assert digest(parameters.view(np.uint8).data).hex() == facts["state_hash"] == last["state_hash"]
    assert facts["step"] == str(STEPS)
    assert {path.name for path in tmp_path.iterdir()} == {"home", name}


def test_a_run_of_rounds_verifies_with_a_liars_ban(collective):
    scenario, home = collective.folder / "rounds.toml", collective.folder / "run" / "peers" / "0"
    scenario.write_text("[task]\nlocal_steps = 3\n")
    options = ("--dir", home.parents[1], "--peers", 7, "--task", "synthetic", "--floats", 2000, "--steps", 40)
    collective.succeed("local", *options, "--scenario", scenario, "--attack", "sign-flip:1")
    said = collective.succeed("verify", home)
    assert "Peer 6 was banned" in said and "recomputed the gradient" in said


def test_local_steps_do_not_turn_an_export_into_a_folder(collective, cli, tmp_path):
    collective.found(task={"name": "synthetic", "floats": 500, "local_steps": 2})
    cli("export", collective.folder / "organizer", tmp_path / "model")
    assert exported(tmp_path / "model")[0].shape == (500,)


def test_an_export_says_when_it_is_behind_the_ledger(home, cli, tmp_path):
    remove(home, "aggregate.67")
    assert f"has reached step {STEPS}" in cli("export", home, tmp_path / "m.safetensors")
    assert exported(tmp_path / "m.safetensors")[1]["step"] == "66"


def test_an_export_overwrites_nothing_of_the_peers(home, cli, tmp_path):
    key = (home / "key").read_bytes()
    assert "belongs to the peer" in cli("export", home, home / "key", "--force", fails=True)
    assert "no adapter" in cli("export", home, tmp_path / "m", "--merge", fails=True)
    assert "no folder" in cli("export", home, tmp_path / "absent" / "m.safetensors", fails=True)
    assert "not a peer's folder" in cli("export", tmp_path, tmp_path / "m.safetensors", fails=True)
    assert (home / "key").read_bytes() == key


@pytest.mark.parametrize("name", ["notes.txt", "other.safetensors"])
@pytest.mark.parametrize("facts", ["text", None, {"run": "ab" * 32, "step": "1"}])
def test_an_export_replaces_an_unrelated_file_only_if_forced(home, cli, tmp_path, name, facts):
    (target := tmp_path / name).write_text("the only copy")
    if facts != "text":
        save_file({"weight": np.ones(3)}, target, facts)
    before = target.read_bytes()
    assert "add --force" in cli("export", home, target, fails=True)
    assert target.read_bytes() == before
    cli("export", home, target, "--force")
    assert exported(target)[1]["step"] == str(STEPS)


def test_an_export_replaces_an_earlier_export_of_its_run(home, cli, tmp_path):
    (tmp_path / "model").touch()
    for _ in range(2):
        cli("export", home, tmp_path / "model")
    assert exported(tmp_path / "model")[1]["step"] == str(STEPS)


def test_the_steps_that_the_radii_have_shortened_are_named(original, cli, monkeypatch):
    def count(model, taken, usual=Model._count):
        usual(model, taken)
        model.kept = 0.25 if model.step in (3, 4) else 1.0

    monkeypatch.setattr(Model, "_count", count)
    assert "The clipping radii shortened steps 3 to 4, at worst a slice to 25%." in cli("verify", original)
