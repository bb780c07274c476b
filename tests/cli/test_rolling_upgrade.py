"""Real peers go over to a release with another rule, one by one, while they train."""

import runpy
import subprocess
import sys
from contextlib import closing
from importlib.metadata import version
from pathlib import Path

import pytest

from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.protocol.rules.revisions import KNOWN

LAST_RELEASE = "00a47b9d"
next_release = runpy.run_path(Path(__file__).parents[1] / "promises/checker/release.py")["next_release"]


def last_release(folder):
    """Built from the repository's history."""
    packed = subprocess.run(
        ["git", "archive", LAST_RELEASE], cwd=Path(__file__).parents[2], capture_output=True
    )
    if packed.returncode:
        pytest.skip(f"this clone lacks commit {LAST_RELEASE}")
    folder.mkdir()
    subprocess.run(["tar", "--extract"], input=packed.stdout, cwd=folder, check=True)
    install = [sys.executable, "-m", "pip", "install", "--quiet", "--no-deps", "--target", "installed", "."]
    subprocess.run(install, cwd=folder, check=True)
    return str(folder / "installed")


@pytest.mark.timeout(600)
def test_a_run_of_the_last_release_goes_over_to_this_one(collective):
    present = collective.environment["PYTHONPATH"]
    collective.environment["PYTHONPATH"] = last_release(collective.folder / "release")
    upgrade(collective, present, KNOWN, f"install swarmgrad {version('swarmgrad')}")


def test_the_run_goes_on_through_an_upgrade_and_a_laggard_is_told_what_to_install(collective):
    upgrade(collective, next_release(collective.folder / "release"), KNOWN + 1, "install swarmgrad 9.1")


def upgrade(collective, release, revision, advice):
    names = ["organizer", *"abcdef"]
    collective.found(min_peers=7, checkpoint_steps=8, task={"name": "synthetic", "floats": 50_000})
    lines = dict(zip(names[1:], collective.invite(6), strict=True))
    peers = {"organizer": collective.join("organizer", "--archive")}
    peers |= {n: collective.join(n, line, "--address", collective.address()) for n, line in lines.items()}
    lives, laggard = list(peers.values()), peers["f"]
    laggard.advances(10)
    for number, name in enumerate(names[:6]):
        assert not laggard.events("upgrading")
        peers[name].leave() if number % 2 else peers[name].process.kill()
        peers[name].wait()
        lives.append(peer := collective.join(name, PYTHONPATH=release))
        peer.until(lambda peer=peer: any(event["share"] for event in peer.events("applied")))
        peers[name] = peer

    assert laggard.wait() == 2 and advice in laggard.output
    with closing(Reader(Home(laggard.home))) as reader:
        state = reader.view().state
        assert reader.history.block(state.height).checkpoint and state.revision.number == revision
    assert advice in collective.command("join", "--home", laggard.home).stderr
    assert advice in collective.succeed("status", "--home", laggard.home)
    peers["a"].advances(20)
    lives.append(laggard := collective.join("f", PYTHONPATH=release))
    laggard.takes_part().until(lambda: any(event["share"] for event in laggard.events("applied")[-1:]))

    hashes = {}
    for event in (event for peer in lives for event in peer.events("applied")):
        assert hashes.setdefault(event["step"], event["state_hash"]) == event["state_hash"]
    assert not any(peer.events(name) for peer in lives for name in ("accused", "banned", "diverged"))
    assert "later swarmgrad" in collective.command("verify", peers["organizer"].home).stderr
    collective.environment["PYTHONPATH"] = release
    assert "No fault found" in collective.succeed("verify", peers["organizer"].home)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the line has the version of 0.3.0's")
def test_a_successors_line_makes_the_last_release_ask_for_an_upgrade(cli, tmp_path):
    """It does so for a line of a later version, and shows no words that a peer sends it."""
    (file := tmp_path / "run.toml").write_text('name = "n"\nsteps = 9\n[task]\nname = "synthetic"')
    cli("init", file, "--home", home := tmp_path / "organizer", "--address", "127.0.0.1:1")
    if "swarmgrad join swarmgrad1-" in cli("init", file, "--from", home):
        pytest.fail("0.3.0 takes that line, and then says that the peer broke a rule")
