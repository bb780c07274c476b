"""SIGTERM ends a peer with status 0 at any moment of a break. The peer signals itself, to hit each one."""

import signal

import pytest

from swarmgrad.node.home import Home

HOOK = """
import os, pathlib, signal, sys
moment, home = os.environ["MOMENT"], pathlib.Path(os.environ["HOME"], "organizer")
returning = "--returning" in sys.orig_argv

def terminate():
    (home.parent / "signalled").touch()
    os.kill(os.getpid(), signal.SIGTERM)

def watch(event, _):
    if event == "os.exec" and moment == "before exec":
        terminate()
    if event == "sqlite3.connect" and returning and moment.startswith("after a"):
        terminate()

if returning and moment == "after exec":
    terminate()
if returning and moment == "after a short break":
    os.unlink(os.environ["PAUSE_FILE"])
sys.addaudithook(watch)
"""


class Mishandled(Exception):
    """Only this counts as the known bug."""


def known(moment):
    mark = pytest.mark.xfail(strict=True, raises=Mishandled, reason="no handler of the peer's is in force")
    return pytest.param(moment, marks=mark)


@pytest.mark.parametrize(
    "moment", [known("before exec"), known("after exec"), known("after a short break"), "after a long break"]
)
def test_sigterm_ends_a_peer_cleanly(collective, cli, moment):
    collective.found(steps=3)
    (collective.folder / "sitecustomize.py").write_text(HOOK)
    pause_file = Home(collective.folder / "organizer").pause_file
    peer = collective.join("organizer", "--stay", MOMENT=moment, PAUSE_FILE=str(pause_file))
    peer.until(lambda: peer.events("lingering"))
    cli("pause", peer.home)
    if moment == "after a long break":
        peer.until(lambda: "Taking a break: you paused it" in peer.output)
        cli("resume", peer.home)
    peer.until((collective.folder / "signalled").exists)
    if moment == "before exec":
        peer.until(lambda: peer.process.poll() is not None or "Taking a break" in peer.output)
        if peer.process.poll() is None:
            raise Mishandled("the signal was lost, and the break has begun")
    if (status := peer.wait()) == -signal.SIGTERM:
        raise Mishandled("the signal killed it")
    assert status == 0, peer.output
