"""The scripts that run the tests lose no test and no failure, and leave nothing behind."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
CASES = """
import os
import sys

import pytest

@pytest.fixture(autouse=True)
def note(request):
    with open("ran", "a") as ran:
        print(request.node.name, file=ran)
    assert request.node.name != os.environ["FAILING"]

@pytest.fixture
def collective(): pass

def test_peers(collective): pass
def test_many_peers(collective): pass
def test_plain(): pass
def test_long(): pass
"""
ALL = ["test_plain", "test_long", "test_many_peers", "test_peers"]
NAMESAKES = """
import pytest

FOLDERS = []

@pytest.mark.parametrize("number", range(2))
def test_with_a_name_so_long_that_its_folders_name_lacks_the_number(number, tmp_path, monkeypatch):
    (tmp_path / "own.py").write_text(f"NUMBER = {number}")
    monkeypatch.syspath_prepend(tmp_path)
    import own
    assert own.NUMBER == number and tmp_path not in FOLDERS
    FOLDERS.append(tmp_path)
"""
LITTER = """
import os, pathlib, subprocess, sys, tempfile
pathlib.Path(tempfile.gettempdir(), "litter").write_bytes(os.urandom(3 << 20))
print(subprocess.Popen(["sleep", "600"], start_new_session=True).pid, flush=True)
sys.exit(int(sys.argv[1]))
"""


@pytest.fixture
def stages(tmp_path):
    """Runs the stages in a project of one test file."""
    for name in "pyproject.toml", "scripts/test-stages", "tests/conftest.py":
        (tmp_path / name).parent.mkdir(exist_ok=True)
        shutil.copy(ROOT / name, tmp_path / name)
    (tmp_path / "tests/slow.txt").write_text("90 test_many_peers\n9 test_long\n")
    (tmp_path / ".venv").symlink_to(sys.prefix)

    def run(cases, *options, failing=""):
        (tmp_path / "tests/test_cases.py").write_text(cases)
        command = [tmp_path / "scripts/test-stages", *options, "--numprocesses=0"]
        return subprocess.run(command, env=os.environ | {"FAILING": failing}).returncode

    return run


@pytest.mark.parametrize(
    ("options", "failing", "status", "ran"),
    [
        ("", "", 0, ALL),
        ("", "test_plain", 1, ALL),
        ("", "test_peers", 1, ALL),
        ("--quick", "", 0, ["test_plain"]),
        ("-k plain", "", 0, ["test_plain"]),
        ("-k absent", "", pytest.ExitCode.NO_TESTS_COLLECTED, []),
    ],
)
def test_each_test_runs_in_one_stage_and_any_failure_counts(stages, tmp_path, options, failing, status, ran):
    (tmp_path / "ran").touch()
    assert stages(CASES, *options.split(), failing=failing) == status
    names = (tmp_path / "ran").read_text().split()
    # The stages run side by side, and each keeps its own order.
    assert sorted(names, key=lambda name: "peers" in name) == ran


def test_no_test_inherits_a_module_or_a_folder(stages):
    assert stages(NAMESAKES, "--quick") == 0


def contained(folder, *command, first="pass"):
    program = f"import contained, sys; {first}; sys.exit(contained.main(sys.argv[1:]))"
    line, environment = [sys.executable, "-c", program, *command], os.environ | {"TMPDIR": str(folder)}
    return subprocess.run(line, cwd=ROOT / "scripts", env=environment, capture_output=True, text=True)


def test_a_run_leaves_no_process_and_only_the_files_of_the_last_failure(tmp_path):
    for status, kept in (0, 0), (1, 1), (2, 1), (0, 1):
        result = contained(tmp_path, sys.executable, "-c", LITTER, str(status), first="contained.PEAK_MB = 9")
        assert result.returncode == status
        assert len(list(tmp_path.iterdir())) == len(list(tmp_path.glob("*/litter"))) == kept
        assert int(re.search(r"([\d,]+) MB at the peak", result.stdout)[1].replace(",", "")) >= 3
        # That process held the output open, so it has ended.
        assert f"Ending process {result.stdout.split()[0]}," in result.stdout


def test_a_run_without_room_does_not_start(tmp_path):
    result = contained(tmp_path, "touch", tmp_path / "started", first="contained.PEAK_MB = 2**50")
    assert result.returncode == 1 and "Make room" in result.stderr
    assert not list(tmp_path.iterdir())
