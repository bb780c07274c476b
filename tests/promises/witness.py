"""A task that writes down every gradient that it is asked for.

The logs are what peers say. This shows what they do: which parameters they really train on, and whose
batches they really recompute.
"""

import json
import os
import time
from pathlib import Path

import numpy as np
from blake3 import blake3

from swarmgrad.tasks import Setup, Task, task_factory

FLOATS = 20_000
ROUNDING = 1e-15
"""How much each machine errs in its own way, if the task is not exact."""


def _uniform(seed: bytes, floats: int) -> np.ndarray:
    return np.frombuffer(blake3(seed).digest(length=floats), np.int8).astype(np.float32) / np.float32(128)


class Bowl(Task):
    def __init__(self, floats, exact=True):
        self.bottom, self.bit_reproducible = _uniform(b"bottom", floats), exact
        self.in_float64 = not exact

    def initial(self):
        return np.zeros_like(self.bottom)

    def slope(self, parameters, seed):
        return parameters - self.bottom + _uniform(seed, len(parameters))

    def gradient(self, parameters, seed, share):
        line = {
            "event": "gradient",
            "pid": os.getpid(),
            "parameters": blake3(parameters.tobytes()).hexdigest(),
            "seed": seed.hex(),
            "share": share,
            "time": time.time(),
        }
        with open(os.environ["WITNESS_FILE"], "a") as file:
            file.write(json.dumps(line) + "\n")
        if (folder := os.environ.get("WITNESS_STATES")) and not Path(folder, line["parameters"]).exists():
            draft = Path(folder, str(os.getpid()))
            parameters.tofile(draft)
            draft.replace(Path(folder, line["parameters"]))
        slope = self.slope(parameters, seed)
        if not self.bit_reproducible and (machine := os.environ.get("WITNESS_MACHINE")):
            slope += ROUNDING * _uniform(seed + machine.encode(), len(slope))
        return slope

    def loss(self, parameters):
        return float(np.mean((parameters - self.bottom) ** 2))


@task_factory
def make(setup: Setup) -> Task:
    return Bowl(setup.options.get("floats", FLOATS), setup.options.get("exact", True))


make.tests_protocol = True
