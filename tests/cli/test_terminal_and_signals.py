"""A peer among a terminal, its own breaks, and the processes that its task starts."""

import os
import pty
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

TASK = """
import multiprocessing
import os
import time
from pathlib import Path

import numpy as np

from swarmgrad.tasks import Task, task_factory


class Bowl(Task):
    def initial(self):
        return np.ones(50, np.float32)

    def gradient(self, parameters, seed, share):
        return parameters + np.random.default_rng(list(seed)).standard_normal(50, np.float32)

    def loss(self, parameters):
        if "POOL" in os.environ:
            worker = multiprocessing.get_context("fork").Process(target=time.sleep, args=[60])
            worker.start()
            worker.terminate()
            worker.join()
            Path(os.environ["POOL"]).touch()
        return float(parameters @ parameters)


@task_factory
def make(setup):
    if "BUILDING" in os.environ and not (mark := Path(os.environ["BUILDING"])).exists():
        mark.touch()
        time.sleep(60)
    if "WORKER" in os.environ:
        worker = multiprocessing.get_context("fork").Process(target=time.sleep, args=[200])
        worker.start()
        Path(os.environ["WORKER"], str(worker.pid)).touch()
    if "MOVE" in os.environ:
        os.chdir("/")
    return Bowl()
"""


def found_bowl(collective):
    (collective.folder / "bowl.py").write_text(TASK)
    collective.found(task={"name": "bowl:make"})


def test_a_piped_invitation_does_not_answer_for_the_person_at_the_terminal(collective):
    found_bowl(collective)
    collective.join("organizer").takes_part()
    screen, terminal = pty.openpty()
    home = collective.folder / "volunteer"
    # The shell leads a session, so the first terminal that it opens becomes the session's own.
    line = f'exec 2<>{os.ttyname(terminal)}; exec "$0" -m swarmgrad join - --home "$1" --steps 1'
    os.write(screen, b"y\nn\n")  # The first question is about calling this machine.
    result = subprocess.run(
        ["sh", "-c", line, sys.executable, home],
        input=collective.invite()[0].encode(),
        env=collective.environment,
        start_new_session=True,
        timeout=180,
    )
    shown = os.read(screen, 1 << 16)
    os.close(screen), os.close(terminal)
    assert result.returncode == 2 and b"Run it?" in shown and not (home / "events.jsonl").exists()


def test_a_signal_to_a_tasks_own_worker_is_not_one_to_the_peer(collective):
    found_bowl(collective)
    peer = collective.join("organizer", POOL=str(ended := collective.folder / "ended")).takes_part()
    peer.until(lambda: ended.exists() or "Leaving" in peer.output)
    assert "Leaving" not in peer.output
    peer.advances()


def test_a_break_may_begin_while_the_task_is_being_built(collective):
    found_bowl(collective)
    collective.join("organizer").takes_part()
    building = collective.folder / "building"
    peer = collective.join("volunteer", *collective.invite(), "--threads", 1, BUILDING=str(building))
    peer.until(building.exists)
    collective.succeed("pause", "--home", peer.home)
    peer.until(lambda: "Taking a break" in peer.output)
    collective.succeed("resume", "--home", peer.home)
    peer.advances()


def test_a_peer_starts_although_its_terminal_has_gone(collective):
    """As it must after each break."""
    collective.found(steps=3)
    screen, terminal = pty.openpty()
    os.close(screen)
    words = ["join", "--home", collective.folder / "organizer", "--dashboard", collective.address()]
    line = [sys.executable, "-m", "swarmgrad", *words]
    result = subprocess.run(line, stdout=terminal, stderr=terminal, timeout=180)
    os.close(terminal)
    assert result.returncode == 0


ASK = '"$0" -c "from swarmgrad.terminal import confirm; exit(3 - confirm(str()))"'


@pytest.mark.parametrize(
    ("line", "asked"),
    [
        (f"echo y | {ASK}", True),
        (f"{ASK} < /dev/null > /dev/null", True),
        (f"{ASK} < /dev/null > /dev/null 2>&1", False),
        (f"{ASK} & wait $!", False),
        (f"set -m; {ASK} < /dev/null & wait $!", False),
    ],
    ids=["piped", "as under xargs", "captured", "in a script's background", "in a shell's background"],
)
def test_a_person_who_watches_is_asked_whatever_standard_input_is(line, asked):
    screen, terminal = pty.openpty()
    os.write(screen, b"n\n")
    line = f"exec 2<>{os.ttyname(terminal)} >&2; {line}"
    # The suite may itself run in a script's background, where SIGINT is ignored.
    command = ["env", "--default-signal=INT", "bash", "-c", line, sys.executable]
    result = subprocess.run(command, start_new_session=True, timeout=180)
    os.close(screen), os.close(terminal)
    assert result.returncode == (3 if asked else 2)


@pytest.mark.parametrize("end", ["break", "SIGTERM", "SIGKILL"])
def test_a_tasks_worker_does_not_keep_the_folder_or_the_port(collective, end):
    found_bowl(collective)
    (pids := collective.folder / "pids").mkdir()
    collective.join("organizer").takes_part()
    words = *collective.invite(), "--address", collective.address()
    peer = collective.join("volunteer", *words, WORKER=str(pids)).takes_part()
    peer.advances()
    workers = [psutil.Process(int(path.name)) for path in pids.iterdir()]
    try:
        if end == "break":
            collective.succeed("pause", "--home", peer.home)
            peer.until(lambda: "Taking a break" in peer.output)
        else:
            peer.process.send_signal(getattr(signal, end))
            peer.wait()
            collective.join("volunteer").takes_part()
        assert workers and any(worker.is_running() for worker in workers) == (end == "SIGKILL")
    finally:
        for worker in workers:
            with suppress(psutil.Error):
                worker.kill()


def test_a_task_may_change_the_working_folder(collective, monkeypatch):
    monkeypatch.chdir(collective.folder)
    (code := collective.folder / "code").mkdir()
    (code / "moving.py").write_text(TASK)
    collective.environment |= {"PYTHONPATH": f"code:{collective.environment['PYTHONPATH']}", "MOVE": "1"}
    collective.folder = Path()
    collective.found(task={"name": "moving:make"})
    collective.folder = code.parent
    collective.join("organizer").takes_part()
    peer = collective.join("volunteer", *collective.invite()).takes_part()
    peer.advances()
    collective.succeed("pause", "--home", peer.home)
    peer.until(lambda: "Taking a break" in peer.output)
    collective.succeed("resume", "--home", peer.home)
    peer.advances()


def test_so_may_that_of_a_local_swarm(collective, monkeypatch):
    monkeypatch.chdir(collective.folder)
    (collective.folder / "moving.py").write_text(TASK)
    collective.environment["MOVE"] = "1"
    collective.succeed("local", "--task", "moving:make", "--peers", 2, "--steps", 2)
    assert list(collective.folder.glob("runs/*/report.json"))


def test_the_log_names_the_signal_on_which_a_peer_left(collective):
    collective.found()
    (peer := collective.join("organizer")).takes_part().leave(signal.SIGTERM)
    assert [event["signal"] for event in peer.events("signalled")] == ["SIGTERM"]
