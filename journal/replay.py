"""What held-out loss does a run file reach? One process stands for a calm swarm, so load changes nothing.

    python journal/replay.py run.toml --jobs 4

The run is founded as by `init` at a public address. Its batches, arithmetic, rounding, clipping and
optimizers are the product's. With `--unprotected` each step takes the plain mean at 8 bits, with no radius.
"""

import argparse
import json
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import numpy as np

from swarmgrad.crypto.hashing import derive
from swarmgrad.crypto.keys import Identity
from swarmgrad.node.setup.founding import found
from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.numeric.bounded import BoundedModel
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.inputs import pack_update
from swarmgrad.numeric.radii import Radii
from swarmgrad.numeric.slices import compute_slice
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.rules.order import seed_at
from swarmgrad.protocol.types.run import FULL_EFFORT
from swarmgrad.protocol.types.signing import member_of

LOADED = []
"""Each worker's task."""


def load(shards, spec):
    LOADED.append(Shelf(shards).load_task(spec))


def update(parameters, step, seed):
    return LOADED[0].contribution(parameters, seed, FULL_EFFORT, step + 1).copy()


def protected_step(model, codec, updates):
    packed = [pack_update(codec, derive("update", model.step, n), each) for n, each in enumerate(updates)]
    slices = []
    for column in range(codec.columns):
        inputs, name = [each.inputs[column] for each in packed], derive("slice", model.step, column)
        slices.append(compute_slice(codec, model.radii, name, column, inputs, [1] * len(inputs), len(inputs)))
    model.take_step(codec, [each.data for each in slices])


def plain_step(model, codec, updates):
    codec = Codec(codec.floats, 1, Precision(8, 8))
    model.apply(codec, codec.encode(np.mean(updates, 0), derive("slice", model.step)), [1e30])


def replay(file, shards, jobs, take_step):
    charter = RunFile(file).charter(shards, network="internet")
    run, _ = found(charter, shards, [member_of(Identity(bytes(32)), "")])
    task, batches, measured = (
        Shelf(shards).load_task(run.task),
        run.rules.workload.step_batches,
        run.calibration,
    )
    radii = Radii.initial(measured.floats, measured.radius)
    model = BoundedModel(run.optimizer, measured.trainable, task.initial().copy(), radii)
    codec = Codec(measured.floats, min(batches, 5), run.precision)
    with ProcessPoolExecutor(jobs, get_context("spawn"), load, (shards, run.task)) as pool:
        for step in range(run.steps):
            seeds = [seed_at(run, step * batches + place) for place in range(batches)]
            take_step(model, codec, list(pool.map(partial(update, model.parameters, step), seeds)))
    plan = f"{run.steps} x {run.task.local_steps} x {batches}"
    return {"file": file.name, "steps": plan, "loss": round(task.loss(model.parameters), 4)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--jobs", type=int, default=1, help="processes for a step's batches")
    parser.add_argument("--unprotected", action="store_true")
    given = parser.parse_args()
    take_step = plain_step if given.unprotected else protected_step
    for file in given.files:
        with tempfile.TemporaryDirectory() as shards:
            print(json.dumps(replay(file, Path(shards), given.jobs, take_step)), flush=True)


if __name__ == "__main__":
    main()
