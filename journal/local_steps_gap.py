"""How far apart are two honest machines' contributions with local steps, all along a run?

    python journal/local_steps_gap.py TEXT gelu 4

One process trains. Another, which rounds as an old processor would, repeats each of its contributions.
"""

import os
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from multiprocessing import get_context
from pathlib import Path

import numpy as np

from swarmgrad.crypto.hashing import derive
from swarmgrad.lab.simulator.fakes import FakeIdentity
from swarmgrad.node.setup import founding
from swarmgrad.numeric.model import learning_rate
from swarmgrad.protocol.types.run import decode_run
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.tasks import Machine
from swarmgrad.tasks.registry import default_optimizer, load_task, prepare_task
from swarmgrad.tasks.twin import OLD_PROCESSOR

STEPS, SLICES = 300, 16


@cache
def task_of(run, folder):
    return load_task(decode_run(run).task, Machine(lambda digest: folder / digest.hex()))


def contribution(run, folder, parameters, step):
    return task_of(run, folder).gradient(parameters, derive("gap", step), 1.0).copy()


def main(text, activation, count, folder):
    options = {"width": 64, "layers": 2, "batch": 8, "activation": activation, "local_steps": int(count)}
    spec = prepare_task("text", options, [Path(text)], folder, 0)
    charter = founding.Charter("gaps", 0, STEPS, spec, default_optimizer(spec, STEPS))
    founding.require_smooth = lambda _: None  # This measures why it refuses ReLU.
    run, _ = founding.found(charter, folder, [member_of(FakeIdentity(bytes(32)), "")])
    parameters, velocity, gaps = task_of(run.encode(), folder).initial().copy(), 0, []
    os.environ.update(OLD_PROCESSOR)
    with ProcessPoolExecutor(1, get_context("spawn")) as other:
        for step in range(STEPS):
            given = run.encode(), folder, parameters, step
            ours, theirs = contribution(*given), other.submit(contribution, *given).result()
            pairs = zip(np.array_split(ours, SLICES), np.array_split(theirs, SLICES), strict=True)
            gaps.append(max(np.linalg.norm(a - b) / np.linalg.norm(a) for a, b in pairs))
            # A lone peer's path is noisier than a swarm's, so it goes half as far.
            velocity = run.optimizer.momentum * velocity + ours / 2
            parameters = parameters - learning_rate(run.optimizer, step) * velocity
    loss, allowed = task_of(run.encode(), folder).loss(parameters), run.calibration.suspend_gap
    print(f"{activation} x {count}: worst slice's gap, median {np.median(gaps):.1e}, largest {max(gaps):.1e}")
    print(f"suspension at {allowed:.1e}, loss {loss:.3f}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(*sys.argv[1:], Path(scratch))
