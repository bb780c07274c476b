import fcntl
import sys
import tempfile
from pathlib import Path

import pytest

# As when check.py runs as a script.
sys.path.insert(0, str(Path(__file__).parent))

GREEDY = {
    "striped_power_cuts": "disk",
    "striped_disks": "disk",
    "biding_allies": "cores",
}
"""The trials that need gigabytes, or 40 peers."""


@pytest.fixture
def turn(trial):
    """Trials with one greed take turns. Ask for it before `tmp_path`, to hold it until that has gone."""
    greed = GREEDY.get(trial.__name__)
    with Path(tempfile.gettempdir(), f"swarmgrad-{greed}.lock").open("w") as lock:
        if greed:
            fcntl.flock(lock, fcntl.LOCK_EX)
        yield
