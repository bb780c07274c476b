"""Real peers keep every promise in tests/promises/README.md while faults strike and one of them attacks."""

import json

import pytest
from checker import trials
from checker.swarm import Swarm
from checker.verdict import broken

ALWAYS = {"same-state", "two-thirds", "progress", "export", "verify", "no-suspension", "batches-once"}
ALWAYS |= {"gradient-audit"}
ARCHIVED = {"slice-audit", "shift", "signs-its-gradient", "one-weight", "radius", "contributors", "archive"}
TRIED = {
    trials.signals: {"saved-steps", "durable", "pause-says-why", "status-says-why"},
    trials.even_partition: {"pause-says-why"},
    trials.narrow_partition: {"pause-says-why"},
    trials.unsteady_partitions: set(),
    trials.disks: {"saved-steps", "durable"},
    trials.churn: {"saved-steps", "seats"},
    trials.long_steps: {"saved-steps", "work-survives"},
    trials.power_cuts: {"saved-steps", "durable", "on-disk"},
    trials.torn_power_cuts: {"saved-steps", "durable", "on-disk"},
    trials.striped_power_cuts: {"saved-steps", "durable", "on-disk"},
    trials.striped_disks: {"saved-steps", "durable"},
    trials.slow_machine: ARCHIVED,
    trials.absent_archive: {*ARCHIVED, "saved-steps"},
    trials.local_steps: {*ARCHIVED, "round-audit", "ban-evidence"},
    trials.storm: {*ARCHIVED, "no-honest-ban", "ban-evidence"},
    trials.wrong_slices: {*ARCHIVED, "ban-evidence"},
    trials.allied_pair: {*ARCHIVED, "ban-evidence"},
    trials.biding_allies: ARCHIVED,
    trials.wrong_gradients: {*ARCHIVED, "ban-evidence"},
    trials.uneven_crews: {*ARCHIVED, "ban-evidence"},
    trials.false_accusations: {*ARCHIVED, "no-honest-ban", "ban-evidence"},
    trials.forged_evidence: {*ARCHIVED, "no-honest-ban"},
}
"""What each trial must really put to the test, so that none passes for want of observations."""


@pytest.mark.timeout(900, func_only=True)
@pytest.mark.parametrize("trial", TRIED, ids=lambda trial: trial.__name__)
def test_promises_are_kept(trial, turn, tmp_path):
    with Swarm(tmp_path) as swarm:
        verdicts = trial(swarm)
    print(*verdicts, sep="\n")
    assert not broken(verdicts)
    due = ALWAYS | TRIED[trial] | (set() if trial is trials.local_steps else {"trains-on-state"})
    assert {verdict.promise for verdict in verdicts if verdict.observations} >= due


@pytest.mark.parametrize(
    ("attack", "rounds"), [("allies:Giant", False), ("allies:GiantSlices", False), ("allies:Giant", True)]
)
def test_the_radius_bounds_lies_that_get_past_the_crews(attack, rounds, tmp_path):
    with Swarm(tmp_path) as swarm:
        verdicts = trials.captured_crews(swarm, attack, rounds=rounds)
    print(*verdicts, sep="\n")
    assert not broken(verdicts)
    assert all(verdict.observations for verdict in verdicts)


def test_gradients_without_noise_still_train(tmp_path):
    """The radius must leave room for them, although all crews' gradients are the same."""
    swarm, scenario = Swarm(tmp_path), tmp_path / "scenario.toml"
    scenario.write_text("[task]\nnoise = 0\n")
    options = "--task=synthetic", "--floats=20000", "--steps=100", "--attack=sign-flip:1"
    result = swarm.command("local", *options, f"--scenario={scenario}", f"--dir={swarm.directory}")
    assert result.returncode == 0, result.stderr
    report = json.loads((swarm.directory / "report.json").read_text())
    assert report["last_loss"] < report["first_loss"] / 100
