"""The wide-area benchmark replaces parts of a peer, so a change to those parts can break it."""

import re
import subprocess
import sys
from pathlib import Path


def test_a_simulated_swarm_at_full_size_comes_near_its_roofline():
    script = Path(__file__).parents[2] / "benchmarks" / "wide_area.py"
    line = [sys.executable, script, "simulate", "home", "--peers", "24", "--steps", "4"]
    output = subprocess.check_output([*line, "--floats", "1300000000"], text=True)
    median, roofline = map(float, re.search(r"median (\S+) s \(roofline (\S+)\)", output).groups())
    assert roofline < median < 10 * roofline
    assert "BROKEN" not in output
