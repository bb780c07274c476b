"""A successor from the file with which its run has trained can be founded, and trains."""

import re

import numpy as np
import pytest
from msgspec.structs import replace

from swarmgrad.node.home import Home
from swarmgrad.node.succession.following import follow

CENTRED = """
import numpy as np, torch
from torch.utils.data import DataLoader
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

@training_script
def main(setup):
    points = torch.tensor(np.loadtxt(setup.folder / "points.txt"), dtype=torch.float32)
    model = torch.nn.Linear(4, 4)
    model.register_buffer("centre", points.mean(0))
    def loss(batch):
        return (model(batch - model.centre) - batch).square().mean()
    loaders = DataLoader(points[8:], batch_size=4, shuffle=True), DataLoader(points[:8], batch_size=8)
    return ScriptTask(setup, model, loss, *loaders, torch.optim.AdamW(model.parameters()), epochs=9)
"""


def continued(collective, *words):
    file = collective.folder / "run.toml"
    file.write_text(re.sub(r"\nsteps = \d+", "\nsteps = 200_000", file.read_text()))
    told = collective.succeed("init", file, "--from", collective.folder / "organizer", *words)
    return re.search(r"swarmgrad join (swarmgrad1-\S+)", told)[1]


@pytest.mark.parametrize(("count", "planned"), [(3, 1), (7, 7)])
def test_it_does_not_wait_for_those_who_are_left_out(collective, count, planned):
    collective.found(steps=5, min_peers=count, planned_peers=planned)
    peers = [collective.join("organizer"), *map(collective.join, "abcdef", collective.invite(count - 1))]
    assert [peer.wait() for peer in peers] == [0] * count
    continued(collective, "--without", *range(1, count))
    collective.join("organizer").advances()


def test_one_with_too_few_members_says_why_it_waits_and_begins_once_the_invited_are_given_up(collective, cli):
    collective.found()
    organizer = collective.join("organizer", "--steps", 3)
    assert organizer.wait() == 0
    continued(collective, "--home", elsewhere := collective.folder / "elsewhere")
    run, home = Home(elsewhere).run(), Home(organizer.home)
    follow(home, replace(run, origin=replace(run.origin, counted=7, invited=6)).encode(), print)
    organizer = collective.join("organizer", "--moved")
    organizer.until(lambda: "1 of the 7 peers" in organizer.output)
    assert "--withdraw-unused" in cli("status", home.path) and not organizer.step
    cli("invite", "--withdraw-unused", "--home", home.path)
    organizer.advances()


@pytest.mark.parametrize("amended", [True, False])
def test_it_keeps_a_buffer_that_was_made_from_data_which_has_been_replaced(collective, amended):
    pytest.importorskip("torch")
    (collective.folder / "centred.py").write_text(CENTRED)
    np.savetxt(points := collective.folder / "points.txt", np.random.default_rng(0).random((40, 4)))
    collective.found(task={"name": "centred:main", "data": [points.name], "without_loop": True})
    (organizer := collective.join("organizer")).advances()
    first = Home(organizer.home).run().task
    np.savetxt(points, np.random.default_rng(1).random((80, 4)))
    if amended:
        collective.succeed("amend", collective.folder / "run.toml", "--home", organizer.home)
        organizer.until(lambda: organizer.events("amended"))
    organizer.advances()
    organizer.leave()
    continued(collective)
    task = Home(organizer.home).run().task
    assert task.tensors == first.tensors and task.data_shards != first.data_shards
    collective.join("organizer").advances()


def test_its_founder_and_its_followers_are_told_of_the_pending_amendment_that_it_drops(collective):
    collective.found(min_peers=2)
    organizer, member = collective.join("organizer"), collective.join("a", *collective.invite(1))
    member.advances()
    collective.succeed("amend", "--end", "--at-step", 50_000, "--home", organizer.home)
    member.until(lambda: member.events("proposed"))
    member.leave()
    organizer.leave()
    told = collective.succeed("init", collective.folder / "run.toml", "--from", organizer.home)
    follow(Home(member.home), Home(organizer.home).run_file.read_bytes(), (shown := []).extend, trusted=True)
    line = "it drops amendment 1, which was pending: the run ends"
    assert line in told and line in shown
