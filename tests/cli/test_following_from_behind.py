"""A voter that crashed some steps before a successor's founder stopped checks the successor's model."""

import re
from contextlib import closing

import pytest

from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import stored_view
from swarmgrad.node.storage.store import Store
from swarmgrad.node.succession import continuation


@pytest.fixture
def found_successor(collective, cli):
    """The missed aggregates are more than a voter may fetch in one step."""
    task = {"name": "synthetic", "floats": 2_000_000}
    collective.found(task=task, min_peers=4, absence_blocks=10_000)
    organizer = collective.join("organizer")
    organizer.until(lambda: organizer.events("started"))
    lines = zip("abc", collective.invite(3), strict=True)
    late, *others = (collective.join(*pair, "--disk-gb", 8) for pair in lines)
    late.advances(2)
    late.process.kill()
    late.wait()
    organizer.advances(8)
    organizer.leave()
    for peer in others:
        peer.process.kill()
        peer.wait()

    def found(*words):
        # No later checkpoint comes soon, which the member might rightly download.
        tables = "[rules]\ncheckpoint_steps = 1024\n[expect]\ngradient_seconds = 600\n"
        (more := collective.folder / "more.toml").write_text(f'name = "test"\nsteps = 200000\n{tables}')
        # It may have voted for one more step.
        last = "--at-step", stored_view(Home(organizer.home)).state.training.step
        line = re.search(r"swarmgrad1-\S+", cli("init", more, "--from", organizer.home, *last, *words))[0]
        founder = collective.join("organizer")
        founder.until(lambda: founder.events("committed" if words else "started"))
        return line

    return found


def test_it_follows_a_true_model_without_a_download(collective, found_successor):
    member = collective.join("a", found_successor())
    member.until(lambda: member.events("loaded"))
    assert "cannot check" not in member.output and not member.events("downloading")


def test_it_refuses_a_model_that_the_missed_steps_do_not_give(collective, found_successor, monkeypatch):
    def tampered(reader, latest, at_step, gave_up):
        latest.parameters[0] += 1
        return latest

    monkeypatch.setattr(continuation, "model_to_found_on", tampered)
    before = (home := Home(collective.folder / "a")).run_file.read_bytes()
    member = collective.join("a", found_successor())
    member.until(lambda: member.events("started") or member.process.poll() is not None)
    assert "has another model at step" in member.output and home.run_file.read_bytes() == before


FAR_BEHIND = """
from swarmgrad.node.compute import horizon, upkeep
from swarmgrad.node.succession import last_steps
last_steps.MOST_STEPS, upkeep.HISTORY_STEPS, horizon.RECENT_BLOCKS = 0, 8, 8
"""


def test_it_takes_a_model_whose_steps_are_withheld_only_on_its_owners_word(collective, found_successor):
    (collective.folder / "sitecustomize.py").write_text(
        "from swarmgrad.node.succession import last_steps\nlast_steps.LastSteps.serve = lambda *_: None"
    )
    before = (home := Home(collective.folder / "a")).run_file.read_bytes()
    member = collective.join("a", line := found_successor())
    member.until(lambda: member.events("started") or member.process.poll() is not None)
    assert "nobody has proved" in member.output and home.run_file.read_bytes() == before
    member = collective.join("a", line, re.search(r"add (--\S+)", member.output)[1])
    member.until(lambda: member.events("started"))
    assert "cannot check" in member.output


@pytest.mark.parametrize("pruned", [False, True])
def test_from_far_behind_it_goes_by_the_votes_of_those_who_had_the_say(collective, cli, pruned):
    (collective.folder / "sitecustomize.py").write_text(FAR_BEHIND)
    collective.found(min_peers=2)
    organizer = collective.join("organizer")
    assert collective.join("a", *collective.invite(), "--steps", 2).wait() == 0
    organizer.advances(8)
    organizer.leave()
    (more := collective.folder / "more.toml").write_text(
        f"name='test'\nsteps=200000\nrules.checkpoint_steps={4 if pruned else 1024}"
    )
    line = re.search(r"swarmgrad1-\S+", cli("init", more, "--from", organizer.home))[0]
    (founder := collective.join("organizer")).advances(1)

    def has_pruned():
        with closing(Store(founder.home, readonly=True)) as store:
            return store.first() > 1

    founder.until(lambda: not pruned or has_pruned())
    member = collective.join("a", line)
    member.until(lambda: member.events("started"))
    assert "cannot check" not in member.output


def leave_an_archive_behind(collective):
    """The organizer, which has stopped some steps after the archive, and those steps."""
    collective.found(min_peers=2, checkpoint_steps=4)
    organizer = collective.join("organizer")
    archive = collective.join("a", *collective.invite(), "--archive", "--steps", 2)
    assert archive.wait() == 0
    organizer.advances(8)
    organizer.leave()
    return organizer, range(archive.step + 1, organizer.step + 1)


def start_a_successor(collective, cli):
    (more := collective.folder / "more.toml").write_text("name='test'\nsteps=200000")
    line = re.search(r"swarmgrad1-\S+", cli("init", more, "--from", collective.folder / "organizer"))[0]
    (founder := collective.join("organizer")).advances(2)
    return founder, line


def check_archive(collective, cli, line, organizer, steps):
    (archive := collective.join("a", line)).advances(1)
    archive.leave()
    hashes = {event["step"]: event["state_hash"] for event in organizer.events("applied")}
    for step in steps:
        file = collective.folder / f"{step}.safetensors"
        assert hashes[step][:12] in cli("export", archive.home, file, "--step", step)
    assert "No fault found" in cli("verify", archive.home)


REFUSES_ONCE = """
from swarmgrad.node.succession import last_steps
last_steps.RETRY_SECONDS, asked = 0, []

def serve(self, name, sound=last_steps.LastSteps.serve):
    if (blob := sound(self, name)) and name.endswith(bytes(4)):
        asked.append(name)
    return None if len(asked) == 4 else blob

last_steps.LastSteps.serve = serve
"""


@pytest.mark.parametrize("patch", ["", FAR_BEHIND, FAR_BEHIND + REFUSES_ONCE], ids=["near", "far", "refused"])
def test_an_archive_stores_the_steps_that_it_has_missed(collective, cli, patch):
    (collective.folder / "sitecustomize.py").write_text(patch)
    organizer, missed = leave_an_archive_behind(collective)
    _, line = start_a_successor(collective, cli)
    check_archive(collective, cli, line, organizer, [missed[0], missed[-2]])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the last run's steps are served")
def test_so_does_one_that_has_missed_a_whole_successor(collective, cli):
    organizer, missed = leave_an_archive_behind(collective)
    start_a_successor(collective, cli)[0].leave()
    _, line = start_a_successor(collective, cli)
    check_archive(collective, cli, line, organizer, [missed[-2], missed[-1] + 1])


def test_the_votes_of_a_founder_who_has_left_the_others_out_prove_nothing(collective, found_successor):
    (collective.folder / "sitecustomize.py").write_text(FAR_BEHIND)
    member = collective.join("a", found_successor("--without", 1, 2, 3))
    member.until(lambda: member.events("started") or member.process.poll() is not None)
    assert "nobody has proved" in member.output
