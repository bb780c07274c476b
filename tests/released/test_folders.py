"""The stored folders of format 6, of both revisions, open whole, migrate and train on."""

import json
import os
import shutil
import subprocess
import sys
from collections import Counter
from contextlib import closing
from hashlib import sha256
from pathlib import Path

import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file

from swarmgrad.cli.main import main
from swarmgrad.errors import UserError
from swarmgrad.node.amending.answers import Answers, save_answers
from swarmgrad.node.formats import dealing
from swarmgrad.node.formats.format6.folder import CACHED_STATE
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.migration.procedure import migrate, needs_migration, open_old
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.rules import order, roll
from swarmgrad.tasks.founding.calibrate import self_test

HERE = Path(__file__).parent
RUNS = [
    (path.stem, home) for path in sorted(HERE.glob("folders/*.json")) for home in json.loads(path.read_text())
]
RUNS += [("revision_1", home) for home in json.loads((HERE / "revision_1.json").read_text())]
TRAINING = """
    admitted amended_data_late amended_rate banned few paused pruned rounds script script_rounds streamed
    striped upgraded chat revision_1:muon revision_1:float64 revision_1:twice_migrated
"""


def exported(home, file, *words):
    file.unlink(missing_ok=True)
    assert main(["export", str(home), str(file), *map(str, words)]) == 0
    return {name: tensor.tobytes() for name, tensor in load_file(file).items()}


def check_members(view, said):
    listed, length = view.state.roll, view.run.task.local_steps
    assert [[member.key.hex(), member.address] for member in view.membership.members] == said["members"]
    assert (sorted(listed.banned), sorted(listed.census.members)) == (said["banned"], said["on_roll"])
    assert set(said["voters"]) - set(said["away"]) <= view.voters <= set(said["on_roll"])
    assert (listed.census.size, roll.expected(view.rules, view.state)) == (said["counted"], said["invited"])
    for peer, both in enumerate(zip(said["credit"], said["checked"], strict=True)):
        assert view.state.workers.credit.get(peer, 0) == round(sum(both) / length)
    assert sorted(view.state.workers.notices) == said["marked"]


@pytest.mark.parametrize(("name", "folder"), RUNS)
def test_a_folder_verifies_and_exports_the_same_before_and_after_its_migration(
    name, folder, unpack, tmp_path
):
    home, file = Home(tmp_path / folder), tmp_path / "now.safetensors"
    said, key = unpack(name)[home.path], home.key_file.read_bytes()
    assert main(["verify", str(home.path)]) == 0
    before = exported(home.path, file)
    assert sha256(file.read_bytes()).hexdigest() == said["export_sha256"]
    with closing(open_old(home, home)) as old:
        for gradient in said["gradients"]:
            parameters = old.model_at(gradient["parameters_of_step"]).parameters
            seeds = list(map(bytes.fromhex, gradient["seeds"]))
            computed = old.task.mean(parameters, seeds, gradient["effort"], gradient["step"])
            assert sha256(computed.tobytes()).hexdigest() == gradient["sha256"]

    # A volunteer need not hold the batch on which machines are tested.
    assert migrate(home, lenders=[Home(home.path.with_name("0"))])
    assert main(["verify", str(home.path)]) == 0 and home.key_file.read_bytes() == key
    assert exported(home.path, file) == exported(home.path / "earlier" / said["run_id"][:12], file) == before
    with closing(Reader(home, home.path.with_name("0") / "shards")) as reader:
        (view, model, _), run = reader.latest(), reader.run
        assert [sha256(array.tobytes()).hexdigest() for array in model.arrays] == said["arrays_sha256"]
        assert (run.start, run.steps, run.data_since) == (said["step"], said["last_step"], said["data_since"])
        assert run.task == old.run.task and run.optimizer == old.run.optimizer
        check_members(view, said)
        if run.task.arithmetic != "plain":  # Such a task's references depend on the processor.
            self_test(
                reader.task, None if run.start_is_prunable else model.parameters, run.calibration, run.seed
            )


@pytest.mark.parametrize("name", ["streamed", "amended_data", "successor", "upgraded", "rounds", "chat"])
def test_a_migrated_run_finishes_the_old_epoch_with_exactly_the_batches_that_it_had_left(
    name, unpack, capsys
):
    (path, said), *_ = unpack(name).items()
    migrate(home := Home(path))
    run, stored = home.run(), said["last_stored_state"]
    dataset, turns, left = run.task.dataset, stored["dealt_shards"], Counter(stored["unused_batches"])
    for shard in dealing.rest_of_epoch(run.seed, dataset.shards, turns) if turns % dataset.shards else ():
        left.update(range(shard << dataset.shard_level, dataset.batches)[: 1 << dataset.shard_level])
    end = -(-turns // dataset.shards) * dataset.batches
    assert Counter(order.batch_at(run, position) for position in range(run.origin.place.next, end)) == left
    again = f"the batches of steps {stored['step'] + 1} to {said['step']} are dealt again"
    assert (again in capsys.readouterr().out) == (stored["step"] + 1 < said["step"])


def test_the_steps_of_every_earlier_run_are_exported_with_the_hashes_that_were_logged(
    unpack, tmp_path, capsys
):
    (home,) = unpack("successor")
    logged = map(json.loads, (home / "events.jsonl").read_text().splitlines())
    hashes = {event["step"]: event["state_hash"] for event in logged if event["event"] == "applied"}
    for _ in "before", "after":
        for step in 3, 9, 12:
            exported(home, tmp_path / "step.safetensors", "--step", step)
            assert f"Wrote step {step}, with state hash {hashes[step]}" in capsys.readouterr().out
        migrate(Home(home))


def test_a_member_is_asked_before_it_migrates_into_an_amendment_that_it_refused(unpack):
    def refuse(changes):
        raise UserError("|".join(changes))

    (path,) = unpack("amended_rate")
    organizer, member = Home(path), Home(path.with_name("1"))
    save_answers(member, Answers(run_id=member.run_blob().digest.hex(), refused=2))
    migrate(organizer, consent=refuse)
    for followed in None, organizer.run_file.read_bytes():
        with pytest.raises(UserError, match=r"optimizer.learning_rate: 0.02 becomes 0.005"):
            migrate(member, followed, refuse)
    assert needs_migration(member)


def test_an_archive_keeps_every_pack_however_low_its_limit(unpack):
    (path,) = unpack("amended_rate")
    archive, other = Home(path), Home(path.with_name("1"))
    held = {}
    for home in archive, other:
        home.save_settings(replace(home.settings(), archive=home == archive, disk_bytes=1))
        before = {pack.name for pack in home.packs.glob("*.pack")}
        migrate(home)
        held[home == archive] = before == {pack.name for pack in home.path.glob("earlier/*/packs/*.pack")}
        assert main(["verify", str(home.path)]) == 0
    assert held == {True: True, False: False}


@pytest.mark.parametrize("name", TRAINING.split())
def test_a_whole_swarm_migrates_and_trains_on(name, unpack, tmp_path):
    name, _, folder = name.partition(":")
    swarm = tmp_path / (folder or "run")
    said = unpack(name)[swarm / "peers/0"]
    assert main(["migrate", str(swarm)]) == 0
    words = sys.executable, "-m", "swarmgrad", "local", "--dir", swarm, "--steps", str(said["step"] + 4)
    subprocess.run(words, check=True, env=os.environ | {"PYTHONPATH": str(tmp_path)})
    report = json.loads((swarm / "report.json").read_text())
    assert (report["steps"], report["banned"]) == (said["step"] + 4, said["banned"])
    assert main(["verify", str(swarm / "peers/0")]) == 0


def test_a_successor_that_had_ended_migrates_and_trains_on_in_a_further_one(unpack, tmp_path):
    ((home, said),) = unpack("successor").items()
    assert main(["migrate", str(home)]) == 0
    (file := tmp_path / "longer.toml").write_text(f'name = "longer"\nsteps = {said["step"] + 4}\n')
    for words in ("init", file, "--from", home), ("join", "--moved"):
        command = sys.executable, "-m", "swarmgrad", *words, "--home", home
        subprocess.run(command, check=True, env=os.environ | {"PYTHONPATH": str(tmp_path)})
    with closing(Reader(Home(home))) as reader:
        assert (reader.run.start, reader.latest().model.step) == (said["step"], said["step"] + 4)
    assert main(["verify", str(home)]) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the place comes from each one's last state")
def test_members_at_one_step_migrate_alike_whichever_state_they_have_stored(unpack):
    """The second folder's last stored state is an older one."""
    (path, _), *_ = unpack("streamed").items()
    other = Home(shutil.copytree(path, path.with_name("caught up")))
    with closing(Store(other.path)) as store:
        store.put(CACHED_STATE, b"")
    max(other.packs.glob("state.*"), key=lambda pack: int(pack.name.split(".")[1])).unlink()
    for home in Home(path), other:
        migrate(home)
    assert Home(path).run_blob().digest == other.run_blob().digest
