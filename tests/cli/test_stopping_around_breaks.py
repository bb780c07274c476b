"""SIGTERM ends a peer with status 0 at any moment of a break. The peer signals itself, to hit each one."""

import pytest

from swarmgrad.node.home import Home

HOOK = """
import os, pathlib, select, signal, sys, threading
moment, home = os.environ["MOMENT"], pathlib.Path(os.environ["HOME"], "organizer")
returning = "--returning" in sys.orig_argv

def terminate():
    (home.parent / "signalled").touch()
    os.kill(os.getpid(), signal.SIGTERM)

def start_a_thread_that_never_runs_a_handler():
    before = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    if signal.SIGTERM not in before:  # Or the kernel would never choose it.
        starved.start()
    signal.pthread_sigmask(signal.SIG_SETMASK, before)

starved = threading.Thread(target=threading.Event().wait, daemon=True)

def watch(event, arguments):
    if event == "os.exec" and "--returning" not in arguments[1]:  # It only takes its hash seed.
        return
    if event == "sqlite3.connect" and moment == "at exec" and not starved.ident:
        start_a_thread_that_never_runs_a_handler()
    if event == "os.exec" and moment == "at exec":
        signal.pthread_kill(starved.ident, signal.SIGTERM) if starved.ident else terminate()
    if event == "os.exec" and moment == "before exec":
        terminate()
        # Another thread may take it, and exec ends that thread whether or not its handler has run.
        relay = os.environ.get("SWARMGRAD_SIGNALS")
        select.select([int(relay)] if relay else [], [], [], 5)
    if event == "sqlite3.connect" and returning and moment.startswith("after a"):
        if sys.modules["asyncio"]._get_running_loop():  # It also reads its ledger before the break.
            terminate()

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


class Lost(Exception):
    """Only this counts as the known bug, so a set-up that goes wrong fails the test."""


@pytest.mark.xfail(strict=True, raises=Lost, reason="exec ends that thread, and its signal with it")
def test_a_sigterm_that_another_thread_has_just_taken_ends_the_peer(collective, cli):
    """A thread that blocks the signal stands in for one that gets no processor in time."""
    peer = pause(collective, cli, "at exec")
    peer.until(lambda: peer.process.poll() is not None or "Taking a break" in peer.output)
    if "Taking a break" in peer.output:
        raise Lost
    assert peer.wait() == 0, peer.output
