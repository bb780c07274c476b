"""An error in reading is never proof of damage, so no spell of them may cost a folder anything."""

import os
import random
import shutil
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from swarmgrad.lab.local.sites import Loopback
from swarmgrad.node.marks import INNER

HERE = Path(__file__).parent
CHORES = "start", "patrol", "mend_a_block", "follow", "shelve_under_a_stale_limit", "repair", "prune"
RUN = """name = "test"
steps = 100
[task]
name = "records:make"
data = ["data"]
[rules]
checkpoint_steps = 4
"""


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """With the stopped only member of a run, and the library that fails reads."""
    folder = tmp_path_factory.mktemp("spells")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "shim.so", HERE / "failing_reads.c"], check=True)
    shutil.copy(HERE.parents[1] / "examples" / "records.py", folder)
    (folder / "data").write_bytes(random.Random(0).randbytes(2048 * 64))
    (folder / "run.toml").write_text(RUN)
    with closing(Loopback()) as site:
        for words in (
            ("init", "run.toml", "--address", site.address(0)),
            ("join", "--steps", "14", "--archive"),
        ):
            line = [sys.executable, "-m", "swarmgrad", *words, "--home", "home"]
            subprocess.run(line, cwd=folder, stdin=subprocess.DEVNULL, check=True, timeout=120)
    return folder


@pytest.mark.real
@pytest.mark.parametrize("chore", [*CHORES, f"start:{INNER}"])
def test_no_spell_of_failing_reads_loses_anything(folder, tmp_path, chore):
    line = [sys.executable, HERE / "read_spells.py", chore, folder / "home", tmp_path.resolve() / "copy"]
    environment = os.environ | {"LD_PRELOAD": str(folder / "shim.so"), "PYTHONPATH": str(folder)}
    done = subprocess.run(line, env=environment, capture_output=True, text=True, check=False)
    assert (done.returncode, done.stdout) == (0, ""), done.stdout + done.stderr
