"""A run is continued with other settings, and its members follow."""

import re
from argparse import ArgumentParser
from contextlib import closing

import pytest
from msgspec.structs import replace

from swarmgrad.cli.init import configure
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.node.succession.following import follow


def state_of(home):
    with closing(Reader(Home(home))) as reader:
        view = reader.view()
        return view.state, [array.tobytes() for array in reader.latest_model(view).arrays]


@pytest.fixture
def finished(collective):
    """Four peers have taken a run of 12 steps to its end."""
    collective.found(steps=12, min_peers=4)
    invitations = dict(zip("abc", collective.invite(3), strict=True))
    peers = [
        collective.join("organizer"),
        *(collective.join(name, line) for name, line in invitations.items()),
    ]
    assert [peer.wait() for peer in peers] == [0] * 4
    (collective.folder / "more.toml").write_text(
        'name = "test"\nsteps = 30\n[optimizer]\nlearning_rate = 0.01\n'
    )
    return collective


def continue_run(collective, *words):
    folder = collective.folder
    told = collective.succeed("init", folder / "more.toml", "--from", folder / "organizer", *words)
    return re.search(r"swarmgrad join (swarmgrad1-\S+)", told)[1]


def test_members_follow_without_the_lost_and_without_a_download(finished):
    folder = finished.folder
    before, arrays = state_of(folder / "organizer")
    keys = [member.key for member in before.roll.members]
    lost = [keys.index(Home(folder / name).identity().key) for name in "bc"]
    link = continue_run(finished, "--without", *lost)
    after, kept = state_of(folder / "organizer")
    assert (after.training.step, after.roll.members, kept) == (12, before.roll.members, arrays)
    assert after.workers.credit == before.workers.credit != {}

    organizer = finished.join("organizer")
    organizer.until(lambda: organizer.events("started"))
    volunteer = finished.join("a", link)
    assert [peer.wait() for peer in (organizer, volunteer)] == [0, 0]
    assert "steps: 12 becomes 30" in volunteer.output and "optimizer.learning_rate" in volunteer.output
    assert not volunteer.events("downloading")
    assert [event["step"] for event in volunteer.events("applied")] == list(range(13, 31))
    assert state_of(folder / "a")[1] == state_of(folder / "organizer")[1] != arrays
    assert "No fault found" in finished.succeed("verify", folder / "a")


@pytest.mark.parametrize(("given", "warmup"), [("", 12), ("[optimizer]\nwarmup_steps = 150", 150)])
def test_a_longer_successor_does_not_warm_up_again_unless_asked(collective, given, warmup):
    pytest.importorskip("torch")
    collective.found(steps=120, task={"name": "text", "width": 16, "layers": 1})
    (more := collective.folder / "more.toml").write_text(f'name = "test"\nsteps = 2500\n{given}')
    home = Home(collective.folder / "organizer")
    assert RunFile(more).charter(home.shards, earlier=home.run()).optimizer.warmup_steps == warmup


def test_a_successor_with_another_model_or_an_earlier_step_is_refused(finished):
    folder = finished.folder
    continue_run(finished, "--home", folder / "next")
    assert state_of(folder / "organizer")[0].height > 0
    run, home = Home(folder / "next").run(), Home(folder / "a")
    before = home.run_blob()
    for false, complaint in (
        (replace(run, checkpoint=bytes(32)), "another model"),
        (replace(run, calibration=replace(run.calibration, initial_digest=bytes(32))), "another model"),
        (replace(run, origin=replace(run.origin, step=11)), "another model at step 11"),
        (replace(run, founders=run.founders[:2]), "lacks members"),
        (replace(run, origin=None), "another run"),
    ):
        with pytest.raises(UserError, match=complaint):
            follow(home, false.encode(), print)

    def refuse(changes):
        raise UserError("no")

    with pytest.raises(UserError, match="no"):
        follow(home, run.encode(), refuse)
    assert home.run_blob() == before

    (folder / "more.toml").write_text('name = "t"\nsteps = 30\n[task]\nname = "synthetic"\nfloats = 9\n')
    assert (
        "keep the model"
        in finished.command(
            "init", folder / "more.toml", "--from", folder / "a", "--address", finished.address()
        ).stderr
    )


def test_the_command_that_joined_still_resumes_after_two_successors(collective):
    """A service or a container repeats its first command at every start."""
    collective.found(steps=4, min_peers=2)
    (first,) = collective.invite()
    peers = [collective.join("organizer"), collective.join("a", first)]
    assert [peer.wait() for peer in peers] == [0, 0]
    for steps in 8, 12:
        (collective.folder / "more.toml").write_text(f'name = "test"\nsteps = {steps}\n')
        link = continue_run(collective)
        peers = [collective.join("organizer"), collective.join("a", link)]
        assert [peer.wait() for peer in peers] == [0, 0]
        again = collective.join("a", first, "--stay")
        again.until(lambda again=again: again.events("started"))
        again.process.kill()
        again.wait()
    assert state_of(collective.folder / "a")[0].training.step == 12


def test_a_repeated_without_names_all_of_its_members():
    configure(parser := ArgumentParser())
    assert list(parser.parse_args(["--without", "1", "--without", "2", "3"]).without) == [1, 2, 3]
