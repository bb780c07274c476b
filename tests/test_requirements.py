"""No library may be older than the release of it on which the tests run."""

import re
import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[1]


def series(version):
    return [int(number) for number in f"{version}.0".split(".")[:2]]


def test_each_lower_bound_is_the_series_that_the_tests_pin():
    """PyTorch is not among the pins, since each machine's own test vouches for it."""
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    wanted = str([project["dependencies"], project["optional-dependencies"]]).lower()
    pins = dict(re.findall(r"(\S+)==(\S+)", (ROOT / "scripts/dev-constraints.txt").read_text().lower()))
    bounds = {name: bound for name, bound in re.findall(r"([\w.-]+)>=([\d.]+)", wanted) if name in pins}
    assert "transformers" in bounds
    assert [name for name, bound in bounds.items() if series(bound) < series(pins[name])] == []
