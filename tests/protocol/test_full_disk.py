"""A real peer whose writes fail. tests/promises has the empty, old, truncated and corrupted disks."""

import json
import subprocess
import sys
import time

import psutil
import pytest

from swarmgrad.node.events import recent_events
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.verification import verify


def last_step(home):
    events = recent_events(home.events_file)
    return max((event["step"] for event in events if event.get("event") == "applied"), default=0)


@pytest.mark.skipif(not hasattr(psutil, "RLIMIT_FSIZE"), reason="needs another process's limits")
def test_a_peer_waits_out_a_full_disk_and_catches_up(tmp_path):
    words = ["--task", "synthetic", "--floats", "400000", "--peers", "4", "--steps", "80", "--dir", tmp_path]
    victim, witness = (Home(tmp_path / "peers" / name) for name in "12")
    launcher = subprocess.Popen(
        [sys.executable, "-m", "swarmgrad", "local", *words], stdout=subprocess.DEVNULL
    )

    def wait_for(condition):
        while not condition():
            assert launcher.poll() is None
            time.sleep(0.01)

    try:
        wait_for(lambda: last_step(victim) >= 2)
        process = psutil.Process(int(victim.pid_file.read_text()))
        # Below the size of an aggregate, and above that of the log.
        process.rlimit(psutil.RLIMIT_FSIZE, (100_000, psutil.RLIM_INFINITY))
        wait_for(lambda: any(event["event"] == "disk" for event in recent_events(victim.events_file)))
        goal = last_step(witness) + 10
        wait_for(lambda: last_step(witness) >= goal)
        assert last_step(victim) < goal - 5
        process.rlimit(psutil.RLIMIT_FSIZE, (psutil.RLIM_INFINITY, psutil.RLIM_INFINITY))
        assert launcher.wait() == 0
    finally:
        launcher.kill()
    assert json.loads((tmp_path / "report.json").read_text())["violations"] == []
    assert verify(victim).steps == last_step(victim) == 80
