"""What `swarmgrad local` reports of its batches agrees with an outside count, also under faults."""

import json
import os
import subprocess
import sys

import pytest

from tests.counting.count import FOLDER, OPTIMIZER, Count

FAULTS = [("kill", 2, 4), ("pause", 5, 6), ("resume", 5, 9), ("restart", 2, 10), ("kill", 7, 13)]
FAULTS += [("pause", 3, 15), ("resume", 3, 17), ("restart", 7, 18), ("kill", 4, 21)]


def swarmgrad(*words):
    line, environment = [sys.executable, "-m", "swarmgrad", *map(str, words)], {"PYTHONPATH": str(FOLDER)}
    return subprocess.run(line, capture_output=True, text=True, env=os.environ | environment, timeout=600)


@pytest.fixture
def one_epoch(tmp_path):
    """Trains for as many steps as calm peers need. Returns the command's result, its usage and the count."""

    def train(peers, steps, scenario="", attacks=(), rules="", spare_batches=0):
        (tmp_path / "data").write_text(str(peers * steps + spare_batches))
        optimizer = "".join(f"{key} = {json.dumps(value)}\n" for key, value in OPTIMIZER.items())
        workload = f"[rules]\nstep_batches = {peers}\njob_batches = 8\n{rules}"
        (tmp_path / "scenario.toml").write_text(f"[optimizer]\n{optimizer}{workload}{scenario}")
        result = swarmgrad(
            "local", "--task", "tally:make", "--data", tmp_path / "data", "--peers", peers, "--steps", steps,
            "--scenario", tmp_path / "scenario.toml", "--dir", tmp_path / "run",
            *(f"--attack={name}:1" for name in attacks),
        )  # fmt: skip
        report = json.loads((tmp_path / "run/report.json").read_text())
        assert (report["steps"], report["violations"]) == (steps, []), result.stderr
        exported = swarmgrad("export", tmp_path / "run/peers/0", model := tmp_path / "model.safetensors")
        assert f"Wrote step {steps}," in exported.stdout, exported.stderr
        return result, report["usage"], Count.of_export(model)

    return train


def test_a_calm_run_counts_each_batch_once_whole_and_at_one_weight(one_epoch):
    result, usage, count = one_epoch(1, 40)
    assert (
        result.returncode == 0 and "has used 40 batches, and one pass over its data has 40" in result.stdout
    )
    assert (count.never, count.false_figures(usage)) == (set(), [])


def test_each_batch_counts_once_whole_and_at_one_weight_under_kills_pauses_and_attackers(one_epoch):
    scenario = "[[peer]]\ngradient_seconds = 0.05\n"
    scenario += "[[peer]]\nnumber = 6\nslowdown = 20\n"
    for action, number, step in FAULTS:
        scenario += f'[[event]]\naction = "{action}"\nnumber = {number}\nstep = {step}\n'
    result, usage, count = one_epoch(20, 24, scenario, ["sign-flip", "selective", "unpunishable"])
    assert usage["used"] > 240 and count.false_figures(usage) == [], usage
    # A run by steps promises no batch, and nothing that an attacker does counts as the task's failure.
    assert (result.returncode, usage["failed"]) == (0, 0), result.stderr


@pytest.mark.parametrize(("allowed", "code"), [(0, 2), (1, 2), (2, 0)])
def test_batches_that_raise_are_named_and_fail_the_run_unless_it_allows_so_many(one_epoch, allowed, code):
    rules = f"max_left_out = {allowed}\n" if allowed else ""
    result, usage, count = one_epoch(2, 29, "[task]\nfailing = [5, 30]\n", rules=rules, spare_batches=2)
    assert result.returncode == code
    assert (usage["left_out_numbers"], count.false_figures(usage)) == ([5, 30], [])
    said = result.stderr if code else result.stdout
    assert all(words in said for words in ("failed on 2 batches", "are 5, 30.", "KeyError: 'a rare class'"))
