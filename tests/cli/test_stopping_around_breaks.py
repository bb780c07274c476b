"""SIGTERM ends a peer at any moment of a break. The peer signals itself, to hit each one."""

import signal

import pytest

from swarmgrad.node.home import Home

HOOK = """
import ctypes, os, pathlib, signal, sys, time
moment, home = os.environ["MOMENT"], pathlib.Path(os.environ["HOME"], "organizer")
returning = "--returning" in sys.orig_argv

def terminate():
    (home.parent / "signalled").touch()
    os.kill(os.getpid(), signal.SIGTERM)

def terminate_and_starve_the_handler():
    if callable(signal.getsignal(signal.SIGTERM)):
        libc = ctypes.CDLL(None)
        libc.signal(signal.SIGTERM, libc.pause)
    terminate()
    time.sleep(0.5)

def watch(event, arguments):
    if event == "os.exec" and "--returning" in arguments[1] and moment == "at exec":
        terminate_and_starve_the_handler()
    if event == "sqlite3.connect" and returning and moment.startswith("after a"):
        if sys.modules["asyncio"]._get_running_loop():  # It also reads its ledger before the break.
            terminate()

if moment == "before exec":
    from swarmgrad.cli.signals import Relay
    Relay.hand_over = lambda relay, hand_over=Relay.hand_over: (terminate(), hand_over(relay))
if returning and moment == "after exec":
    terminate()
if returning and moment == "after a short break":
    os.unlink(os.environ["PAUSE_FILE"])
sys.addaudithook(watch)
"""


def pause(collective, cli, moment):
    collective.found(steps=3)
    (collective.folder / "sitecustomize.py").write_text(HOOK)
    pause_file = Home(collective.folder / "organizer").pause_file
    peer = collective.join("organizer", "--stay", MOMENT=moment, PAUSE_FILE=str(pause_file))
    peer.until(lambda: peer.events("lingering"))
    cli("pause", peer.home)
    return peer


@pytest.mark.parametrize("moment", ["before exec", "after exec", "after a short break", "after a long break"])
def test_sigterm_ends_a_peer_cleanly(collective, cli, moment):
    peer = pause(collective, cli, moment)
    if moment == "after a long break":
        peer.until(lambda: "Taking a break: you paused it" in peer.output)
        cli("resume", peer.home)
    peer.until((collective.folder / "signalled").exists)
    assert peer.wait() == 0, peer.output
    assert moment != "before exec" or "Taking a break" not in peer.output


def test_a_sigterm_that_another_thread_has_just_taken_ends_the_peer(collective, cli):
    """A handler that never returns stands in for one that gets no processor before `exec` ends its thread."""
    peer = pause(collective, cli, "at exec")
    peer.until(lambda: peer.process.poll() is not None or "Taking a break" in peer.output)
    assert "Taking a break" not in peer.output and peer.wait() == -signal.SIGTERM, peer.output


def test_ctrl_c_ends_a_break_cleanly(collective, cli):
    peer = pause(collective, cli, "never")
    peer.until(lambda: "Taking a break" in peer.output)
    peer.leave(signal.SIGINT)
