"""The benchmark of large swarms replaces parts of a peer, so a change to those parts can break it."""

import json
import subprocess
import sys
from pathlib import Path


def test_every_peer_applies_each_full_size_step():
    script = Path(__file__).parents[2] / "benchmarks" / "large_simulation.py"
    output = subprocess.check_output([sys.executable, script, "--peers", "40", "--steps", "2"])
    steps = [json.loads(line) for line in output.splitlines()]
    assert [(step["step"], step["state_hashes"], step["news"]) for step in steps] == [(1, 1, {}), (2, 1, {})]
