import sys

import numpy as np
import pytest

from swarmgrad.tasks import Machine
from swarmgrad.tasks.registry import load_task, prepare_task


class Founder:
    """Prepares and loads tasks, and records which shards they fetch."""

    def __init__(self, folder):
        self.folder = folder
        self.fetched = []

    def prepare(self, name, *data, seed=1, **options):
        return prepare_task(name, options, data, self.folder, seed)

    def load(self, spec, **machine):
        return load_task(spec, Machine(self.fetch, **machine))

    def task(self, name, *data, **options):
        return self.load(self.prepare(name, *data, **options))

    def fetch(self, digest):
        self.fetched.append(digest)
        return self.folder / digest.hex()


@pytest.fixture
def founder(tmp_path):
    return Founder(tmp_path / "new" / "shards")


@pytest.fixture
def story(tmp_path):
    path = tmp_path / "story.txt"
    path.write_text("".join(f"Line {n} tells of a café.\n" for n in range(400)), encoding="utf-8")
    return path


@pytest.fixture
def install(tmp_path, monkeypatch):
    """Writes a module where Python finds it, and forgets it after the test."""
    site, names = tmp_path / "site", set()

    def write(relative, source):
        path = site / relative
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(source.encode())
        # Python would reuse the bytecode of a file of the same size from the same second.
        for cached in path.parent.glob(f"__pycache__/{path.stem}.*.pyc"):
            cached.unlink()
        monkeypatch.syspath_prepend(site)
        names.add(relative.split("/")[0].removesuffix(".py"))

    yield write
    for name in [name for name in sys.modules if name.split(".")[0] in names - {"__main__"}]:
        del sys.modules[name]


@pytest.fixture
def train():
    """Plain Adam on one peer's gradients."""

    def run(task, steps, rate):
        parameters = task.initial().copy()
        split = len(parameters) - task.buffer_floats
        mean = square = 0
        for step in range(1, steps + 1):
            gradient = task.gradient(parameters, b"%32d" % step, 1)
            mean, square = 0.9 * mean + 0.1 * gradient, 0.95 * square + 0.05 * gradient**2
            update = rate * mean / (1 - 0.9**step) / (np.sqrt(square / (1 - 0.95**step)) + 1e-8)
            parameters -= np.concatenate([update[:split], gradient[split:]])
        return parameters

    return run
