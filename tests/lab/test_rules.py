"""Other robust rules than centered clipping: the built-in ones, and one from outside the package."""

import json
import os
import subprocess
import sys

import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.numeric.aggregation import mean, prove_rule, trimmed_mean
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.types.run import Rules

MEDIAN = """
import numpy as np
from swarmgrad.numeric.aggregation import aggregation_rule

@aggregation_rule
def median(values, weights, radius):
    return np.median(values, axis=0)

@aggregation_rule
def jitter(values, weights, radius):
    return values[0] + np.random.rand()

@aggregation_rule
def scalar(values, weights, radius):
    return values.mean()

def unmarked(values, weights, radius):
    return values[0]
"""


@pytest.fixture
def command(tmp_path):
    (tmp_path / "my_rules.py").write_text(MEDIAN)

    def run(*words):
        line, settings = [sys.executable, "-m", "swarmgrad", *map(str, words)], {"PYTHONPATH": str(tmp_path)}
        return subprocess.run(line, capture_output=True, text=True, env=os.environ | settings, timeout=300)

    return run


def test_the_trimmed_mean_counts_a_weight_as_so_many_inputs():
    values = np.random.default_rng(0).standard_normal((4, 30), np.float32)
    repeated = np.sort(np.repeat(values, [1, 2, 3, 4], axis=0), axis=0)
    found = trimmed_mean(values, np.float32([1, 2, 3, 4]), 1)
    np.testing.assert_allclose(found, repeated[2:8].mean(axis=0), atol=1e-6)


def test_a_slice_holds_what_the_rule_makes_of_its_inputs():
    vectors = np.random.default_rng(0).standard_normal((5, 1000), np.float32)
    vectors[0] = 1000
    for rule, truth in (mean, vectors.mean(0)), (trimmed_mean, np.sort(vectors, 0)[1:4].mean(0)):
        codec = Codec(1000, 3, Precision(input_bits=8, slice_bits=8), rule)
        inputs = [codec.encode(vector, b"%d" % peer)[2] for peer, vector in enumerate(vectors)]
        packed, wanted = codec.slice(2, inputs, [1] * 5, 1.0, b"seed"), codec.take(2, truth)
        assert np.linalg.norm(codec.decode("slice", 2, packed) - wanted) < 0.03 * np.linalg.norm(wanted)


@pytest.mark.parametrize("rule", ["trimmed-mean", "mean"])
def test_crews_hold_their_members_to_the_runs_rule(rule):
    fight = Skirmish("bad-tile", 14, 60, rules=Rules(aggregation=rule)).run_until_caught()
    assert fight.banned == fight.attackers


def test_a_rule_of_ones_own_trains_on_real_peers_and_verify_repeats_it(command, tmp_path):
    (scenario := tmp_path / "a.toml").write_text('[rules]\naggregation = "my_rules:median"\n')
    done = command(
        "local", "--peers", 8, "--task", "synthetic", "--floats", 2000, "--steps", 40,
        "--attack", "bad-tile:1",
        "--scenario", scenario, "--dir", tmp_path / "run",
    )  # fmt: skip
    assert done.returncode == 0, done.stderr
    report = json.loads((tmp_path / "run/report.json").read_text())
    assert report["banned"] == report["attackers"] and report["last_loss"] < report["first_loss"] / 2
    assert command("verify", tmp_path / "run/peers/0").returncode == 0
    (tmp_path / "my_rules.py").write_text(MEDIAN.replace("np.median", "np.mean"))
    assert "differs from the run's" in command("verify", tmp_path / "run/peers/0").stderr


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("median", "no rule"),
        ("my_rules:jitter", "two results"),
        ("my_rules:scalar", "50 floats"),
        ("my_rules:unmarked", "marked @aggregation_rule"),
    ],
)
def test_a_rule_that_cannot_serve_is_refused(command, tmp_path, monkeypatch, name, message):
    monkeypatch.syspath_prepend(tmp_path)
    with pytest.raises(UserError, match=message):
        prove_rule(name)


def test_one_command_plots_rules_against_attacks(command, tmp_path):
    pytest.importorskip("torch")
    choices = "--rules", "mean", "my_rules:median", "--attacks", "none", "backdoor"
    done = command("compare", tmp_path / "plot.svg", *choices, "--peers", 7, "--steps", 12, "--jobs", 2)
    assert done.returncode == 0, done.stderr
    rows = [line.split() for line in done.stdout.splitlines()[1:5]]
    assert all(float(row[2]) < 5 for row in rows)
    # The liar is banned and its job is repeated, so only the rule changes the loss.
    assert len({row[2] for row in rows}) == len({(row[0], row[2]) for row in rows}) == 2
    assert [(row[1], row[-1]) for row in rows] == [("none", "0"), ("backdoor", "1")] * 2
    assert "my_rules:median, backdoor" in (tmp_path / "plot.svg").read_text()
