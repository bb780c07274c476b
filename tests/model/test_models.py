"""Exhaustive Spin searches of the agreement and membership rules, and of broken versions of them.

The switches are explained at the top of each model. journal/model-checking.md has the larger searches.
"""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

pytestmark = pytest.mark.skipif(not shutil.which("spin"), reason="spin is not installed")

FORK = "committed[0]&&committed[1]"
HOSTILE_THIRD = "3*bad"
OTHER_VOTERS, STRANDED = "==dealt", "carried"


def search(model, switches, folder, optimization):
    """Return the assertion that some run breaks, or None if a complete search finds no such run."""
    source = shutil.copy(Path(__file__).with_name(f"{model}.pml"), folder)
    subprocess.run(["spin", *(f"-D{s}" for s in switches.split()), "-a", source], cwd=folder, check=True)
    subprocess.run(["gcc", optimization, "-DSAFETY", "-DNOREDUCE", "-opan", "pan.c"], cwd=folder, check=True)
    report = subprocess.run(["./pan", "-n", "-m100000"], cwd=folder, capture_output=True, text=True).stdout
    if broken := re.search(r"assertion violated (.*) \(at depth", report):
        assert "invalid array index" not in broken[1]
        return broken[1]
    assert "errors: 0" in report, report
    assert not re.search("too small|not completed|out of memory", report), report
    return None


@pytest.mark.parametrize(
    ("model", "switches"),
    [
        ("agreement", ""),
        ("agreement", "CRASHES"),
        ("agreement", "HOSTILE=0 LOSSES=1 ROUNDS=2"),
        ("agreement", "LOSSES=1 FENCED CLOSING"),
        ("roll", ""),
        ("roll", "PLANNED=7"),
        ("lifecycle", "HEIGHTS=3 LOSSES=0"),
        ("lifecycle", "HEIGHTS=2 LOSSES=2"),
        ("seats", ""),
        ("seats", "DEAD=1"),
        ("seats", "HOSTILE=1"),
        ("stored", ""),
    ],
)
def test_the_rules_are_safe(model, switches, tmp_path):
    assert search(model, switches, tmp_path, "-O1") is None


@pytest.mark.parametrize(
    ("model", "switches", "broken"),
    [
        ("agreement", "QUORUM=2", FORK),
        ("agreement", "NO_LOCK", FORK),
        ("agreement", "STALE_JUSTIFICATION", FORK),
        ("agreement", "LATE_PRECOMMIT", FORK),
        ("agreement", "CRASHES VOTE_BEFORE_DISK", FORK),
        ("agreement", "LOSSES=1 FENCED ASK_ONCE", FORK),
        ("roll", "NO_FLOOR", HOSTILE_THIRD),
        ("roll", "NO_PLAN", HOSTILE_THIRD),
        ("roll", "ANY_EXPIRY", HOSTILE_THIRD),
        ("roll", "NO_ROLL_CALL", "(awake+bad)>="),
        ("lifecycle", "HEIGHTS=2 ASK_VOTERS", OTHER_VOTERS),
        ("lifecycle", "HEIGHTS=2 ANY_ENTRY", OTHER_VOTERS),
        ("lifecycle", "LOSSES=0 GO_AT_DEAL", STRANDED),
        ("lifecycle", "LOSSES=0 GO_UNNOTICED", STRANDED),
        ("lifecycle", "LOSSES=0 ANY_LAYOUT", STRANDED),
        ("seats", "HOSTILE=1 OWN_VOTERS", "forked"),
        ("seats", "HOSTILE=1 NO_FLOOR", "forked"),
        ("seats", "ONE_SEAT", "lone_voter"),
        ("seats", "DEAD=1 ANY_HEARD", "stranded"),
        ("seats", "GO_EARLY", "stranded"),
        ("stored", "SIGN_BEFORE_SYNC", "unsaved"),
        ("stored", "ANY_SIGNERS", "unsaved"),
        ("stored", "FIRST_VOTERS", "unsaved"),
        ("stored", "MAJORITY", "unsaved"),
        ("stored", "NO_TRY", "unsaved"),
        ("stored", "OWN_DEADLINE", "unsaved"),
    ],
)
def test_each_mutant_is_caught(model, switches, broken, tmp_path):
    assert broken in search(model, switches, tmp_path, "-O0")


def test_asking_once_after_a_lost_disk_can_fork_when_hostile_voters_are_at_their_limit(tmp_path):
    assert FORK in search("agreement", "LOSSES=1 ROUNDS=2", tmp_path, "-O0")


@pytest.mark.parametrize(
    ("model", "switches", "reached"),
    [
        ("agreement", "HOSTILE=0 LOSSES=1 ROUNDS=2 WITNESS", "me>=losses"),
        ("roll", "WITNESS", "asleep>0"),
        ("lifecycle", "LOSSES=1 WITNESS", "once_lost"),
        ("seats", "WITNESS", "stopped"),
        ("stored", "WITNESS", "attempt"),
    ],
)
def test_the_models_are_not_safe_merely_by_standing_still(model, switches, reached, tmp_path):
    assert reached in search(model, switches, tmp_path, "-O0")
