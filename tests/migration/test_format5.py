"""Folders of format 5: scripts, runs that had been migrated before, and rounds that must end."""

import json
import subprocess
import sys
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from swarmgrad.cli.main import main
from swarmgrad.crypto.hashing import derive
from swarmgrad.node.formats.format4.folder import Folder
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.migration.procedure import check_old_ledgers, migrate, open_old
from swarmgrad.node.migration.single_steps import single_steps
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.rates import learning_rate, momentum
from swarmgrad.numeric.specs import Group, OptimizerSpec, Precision
from swarmgrad.protocol.types.run import TaskSpec
from swarmgrad.tasks.base import Machine
from swarmgrad.tasks.factory import Setup
from swarmgrad.tasks.rounds.rounds import default_outer, seed_of_step

ROUNDS = TaskSpec("any", local_steps=8)


@pytest.fixture
def release():
    return 5


def peer(released, name, number=0):
    return Home(released / name / "peers" / str(number))


def test_a_folder_that_has_been_through_every_format_has_each_ledger_checked(released):
    migrate(home := peer(released, "twice_migrated"))
    assert [(old.format, old.steps) for old in check_old_ledgers(home)] == [(3, 4), (4, 6), (5, 8)]
    assert list(home.run().origin.lineage.values())[:2] == [8, 6]


def test_what_a_successor_had_inherited_is_passed_on(released):
    home = peer(released, "successor")
    with closing(open_old(home, home)) as old:
        run = old.folder.state.run
        old.folder.state.run = replace(run, origin=replace(run.origin, data_since=3, admitted=5))
        successor = old.successor()[0]
        assert (successor.data_since, successor.admitted) == (3, 5)


def test_the_batches_of_steps_that_a_migration_gives_up_are_dealt_again(released):
    def used(step):
        return old.origin(step, old.run.task, old.run.seed).place.next

    home = peer(released, "inexact_text")
    with closing(open_old(home, home)) as old:
        assert used(0) < used(2) < used(old.steps)


def test_exact_rounds_go_on_as_they_were(released):
    home = peer(released, "rounds")
    with closing(open_old(home, home)) as old:
        before = old.run
    migrate(home)
    assert (home.run().task, home.run().optimizer) == (before.task, before.optimizer)


def test_sgd_with_momentum_gets_what_keeps_a_new_run_from_diverging(released):
    migrate(home := peer(released, "custom"))
    assert home.run().optimizer.brakes
    home, local = peer(released, "rounds"), OptimizerSpec("sgd")
    with closing(open_old(home, home)) as old:
        run = old.run = replace(old.run, task=replace(old.run.task, local_optimizer=local))
        outer = default_outer(local, 2, run.steps, script=False)
        assert old.successor()[0].optimizer == outer != run.optimizer
        old.run = replace(run, optimizer=(chosen := replace(run.optimizer, momentum=0.5)))
        assert old.successor()[0].optimizer == chosen


@pytest.mark.parametrize("name", ["inexact_script", "inexact_text"])
def test_rounds_that_are_not_exact_become_single_steps_that_lower_the_loss(released, name, capsys):
    home, follower, told = peer(released, name), peer(released, name, 1), []
    with closing(open_old(home, home)) as old:
        local, loss = old.run.task.local_optimizer, old.task.loss(old.models.latest(6).parameters)
    opened = Folder.__init__

    def unfinished(self, *arguments):
        opened(self, *arguments)
        self.fields["steps"] = 11
        self.fields["task"]["local_optimizer"] |= {"schedule": "linear", "decay_steps": 11}

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Folder, "__init__", unfinished)
        migrate(home), migrate(follower, home.run_file.read_bytes(), told.extend)
    assert "single steps up to step 26" in capsys.readouterr().out
    assert told[0].startswith("it starts from step 6,") and "single steps up to step 26" in told[1]
    assert not home.run().task.has_rounds and home.run().optimizer.name == local.name
    subprocess.run(
        [sys.executable, "-m", "swarmgrad", "local", "--dir", released / name, "--steps", "26"], check=True
    )
    assert not json.loads((released / name / "report.json").read_text())["banned"]
    with closing(Reader(home)) as reader:
        assert reader.task.loss(reader.latest().model.parameters) < loss


def test_single_steps_read_every_part_of_a_batch_that_was_cut_for_rounds(released):
    migrate(home := peer(released, "inexact_text"))
    dataset, machine = home.run().task.dataset, Machine(Shelf(home.shards).path)
    single, rounds = (
        Setup({}, 0, (), machine, dataset),
        Setup({}, 0, (), machine, replace(dataset, parts=1), 4),
    )
    parts = {rounds.batch(seed_of_step(bytes(32), number)) for number in range(4)}
    assert len(parts) == 4 and {single.batch(derive("seed", n)[:26] + bytes(6)) for n in range(40)} == parts


@pytest.mark.parametrize("schedule", ["linear", "cosine", "wsd", ((0, 0.1), (50, 1), (100, 0.2))])
@pytest.mark.parametrize("taken", [0, 4, 40])
def test_single_steps_go_through_the_rest_of_the_schedules(schedule, taken):
    group = Group(("head",), schedule=((0, 1), (100, 0)))
    local = OptimizerSpec(
        "sgd", 1.0, warmup_steps=10, decay_steps=100, schedule=schedule,
        momentum_schedule=((0, 0.9), (60, 0.6), (100, 0.8)), groups=(group,),
    )  # fmt: skip
    _, single, steps = single_steps(ROUNDS, local, taken, 100)
    assert steps == taken + (100 - taken) * 8
    for step in range(taken, steps):
        time = taken + (step - taken) / 8
        assert learning_rate(single, step) == pytest.approx(learning_rate(local, time, 1 / 8), abs=0.04)
        assert momentum(single, step) == pytest.approx(momentum(local, time))
        own = replace(single, schedule=single.groups[0].schedule)
        assert learning_rate(own, step) == pytest.approx(1 - time / 100, abs=0.001)


def test_adamw_takes_no_longer_steps_for_beginning_afresh_late_in_a_run():
    single = single_steps(ROUNDS, OptimizerSpec(beta2=0.999, weight_decay=0), 5000, 6000).optimizer
    model, codec = Model(single, 8, np.zeros(8, "f"), 5000), Codec(8, 1, Precision())
    gradient = codec.slice(0, codec.encode(np.ones(8, "f"), b"key"), [1], 100.0, b"slice")
    for _ in range(100):
        before = model.parameters[0]
        model.apply(codec, [gradient], 100.0)
        assert 0 < (stride := before - model.parameters[0]) < 1.05 * single.learning_rate
    assert stride > 0.9 * single.learning_rate


def test_a_successor_keeps_the_muon_that_rounds_had_by_default(released):
    migrate(home := peer(released, "inexact_text"))
    (file := released / "more.toml").write_text('name = "more"\nsteps = 99\n')
    assert not main(["init", str(file), "--from", str(home.path)])
    assert (home.run().steps, home.run().optimizer.name) == (99, "muon")
