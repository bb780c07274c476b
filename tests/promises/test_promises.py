"""Real peers keep every promise in tests/promises/README.md while faults strike and one of them attacks."""

import json

import pytest
from checker import trials
from checker.swarm import Swarm
from checker.verdict import broken

ALWAYS = {"same-state", "two-thirds", "progress", "export", "verify", "no-suspension"}
WITNESSED = {"trains-on-state", "gradient-audit"}
ARCHIVED = {"tile-audit", "shift", "signs-its-gradient", "radius", "contributors", "archive"}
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
    trials.slow_machine: {*ARCHIVED, "effort"},
    trials.absent_archive: {*ARCHIVED, "saved-steps"},
    trials.lost_exhibits: {*ARCHIVED, "ban-evidence"},
    trials.local_steps: {*ARCHIVED, "round-audit", "ban-evidence"},
    trials.few_train: {*ARCHIVED, "saved-steps"},
    trials.storm: {*ARCHIVED, "no-honest-ban", "ban-evidence"},
    trials.wrong_tiles: {*ARCHIVED, "ban-evidence"},
    trials.allied_tiles: ARCHIVED,
    trials.wrong_gradients: {*ARCHIVED, "ban-evidence"},
    trials.shared_seats: {*ARCHIVED, "ban-evidence"},
    trials.false_accusations: {*ARCHIVED, "no-honest-ban", "ban-evidence"},
}
"""What each trial must really put to the test, so that none passes for want of observations."""


@pytest.mark.timeout(900, func_only=True)
@pytest.mark.parametrize("trial", TRIED, ids=lambda trial: trial.__name__)
def test_promises_are_kept(trial, turn, tmp_path):
    with Swarm(tmp_path) as swarm:
        verdicts = trial(swarm)
    print(*verdicts, sep="\n")
    assert not broken(verdicts)
    due = ALWAYS | TRIED[trial] | (set() if trial is trials.local_steps else WITNESSED)
    assert {verdict.promise for verdict in verdicts if verdict.observations} >= due


def test_gradients_without_noise_still_train(tmp_path):
    """The radius follows the inputs' spread, which is then only their rounding."""
    swarm, scenario = Swarm(tmp_path), tmp_path / "scenario.toml"
    scenario.write_text("[task]\nnoise = 0\n")
    options = "--task=synthetic", "--floats=20000", "--steps=100", "--attack=sign-flip:1"
    result = swarm.command("local", *options, f"--scenario={scenario}", f"--dir={swarm.directory}")
    assert result.returncode == 0, result.stderr
    report = json.loads((swarm.directory / "report.json").read_text())
    assert report["last_loss"] < report["first_loss"] / 100
