"""What do stale gradients and local steps cost in held-out loss? Real codec, optimizer and `text` task.

    python benchmarks/staleness.py TEXT fresh:300 stale:300 ahead:300 local4:100:rate=0.5

A case is MODE:STEPS[:rate=FACTOR][:momentum=M][:seed=S]. The modes say where a gradient is taken:

    fresh    at the latest parameters
    stale    at the parameters one step older
    ahead    at those older parameters, moved on by the update that led to them
    batchN   fresh, on N batches
    localN   N steps of AdamW from the latest parameters, and their sum goes to Nesterov momentum
    resetN   N steps of `LocalSteps`, which keeps no state (inner=RATE, epsilon=E), under the swarm's `sgd`
"""

import argparse
import json
import math
import tempfile
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from precision import COLUMNS, RADIUS_CHANGE, exchange

from swarmgrad.crypto.hashing import derive
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model, learning_rate
from swarmgrad.numeric.specs import Precision
from swarmgrad.tasks import Machine
from swarmgrad.tasks.local_steps import LocalSteps
from swarmgrad.tasks.registry import default_optimizer, load_task, prepare_task


def train(task, spec, mode, steps, peers, seed):
    kind = mode.rstrip("0123456789")
    batches = int(mode[len(kind) :] or 1)
    model = Model(spec, len(initial := task.initial().copy()), initial)
    codec = Codec(len(initial), COLUMNS[peers], Precision())
    old = older = initial.copy()
    moments = np.zeros((peers, 2, len(initial)), np.float32)
    velocity, radius = np.zeros_like(initial), 0.0

    def gradient(point, step, peer):
        return task.gradient(point, derive("batch", seed, step, peer), 1.0).copy()

    def wander(step, peer):
        """The moments are private, which is what an auditor could not repeat."""
        point, (first, second) = model.parameters.copy(), moments[peer]
        for inner in range(step * batches, (step + 1) * batches):
            found = gradient(point, inner, peer)
            first += (1 - spec.momentum) * (found - first)
            second += (1 - spec.beta2) * (found * found - second)
            scale = np.sqrt(second / (1 - spec.beta2 ** (inner + 1))) + spec.epsilon
            move = first / (1 - spec.momentum ** (inner + 1)) / scale + spec.weight_decay * point
            point -= learning_rate(spec, step) * move
        return model.parameters - point

    for step in range(steps):
        point = {"stale": old, "ahead": old + (old - older)}.get(kind, model.parameters)
        if kind == "local":
            vectors = [wander(step, peer) for peer in range(peers)]
        else:
            inner = range(step * batches, (step + 1) * batches)
            vectors = [np.mean([gradient(point, i, peer) for i in inner], axis=0) for peer in range(peers)]
        inputs = [codec.encode(vector, derive("input", step, peer)) for peer, vector in enumerate(vectors)]
        radius = radius or exchange(codec, inputs, math.inf, step)[1]
        slices, wanted = exchange(codec, inputs, radius, step)
        older, old = old, model.parameters.copy()
        if kind == "local":
            change = codec.aggregate(slices, radius)
            velocity = 0.5 * velocity + change
            model.parameters -= change + 0.5 * velocity
        else:
            model.apply(codec, slices, radius)
        radius = min(max(wanted, radius / RADIUS_CHANGE), radius * RADIUS_CHANGE)
    return task.loss(model.parameters)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("text", type=Path)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--peers", type=int, default=8, choices=COLUMNS)
    parser.add_argument("--options", type=json.loads, default={"width": 64, "layers": 2, "batch": 8})
    args = parser.parse_args()
    for case in args.cases:
        mode, steps, *rest = case.split(":")
        given = {key: float(value) for key, value in (item.split("=") for item in rest)}
        seed, start = int(given.get("seed", 0)), time.process_time()
        with tempfile.TemporaryDirectory() as name:
            spec = prepare_task("text", args.options, [args.text], Path(name), seed)
            task = load_task(spec, Machine(lambda digest, folder=Path(name): folder / digest.hex()))
            optimizer = default_optimizer(spec, int(steps))
            if mode.startswith("reset"):
                task = LocalSteps(task, int(mode[5:]), given.get("inner", 0.004), given.get("epsilon", 1e-4))
                mode, optimizer = "fresh", replace(optimizer, name="sgd", learning_rate=1.0, weight_decay=0.0)
            optimizer = replace(
                optimizer,
                learning_rate=optimizer.learning_rate * given.get("rate", 1),
                momentum=given.get("momentum", optimizer.momentum),
            )
            loss = train(task, optimizer, mode, int(steps), args.peers, seed)
        print(f"{case} loss {loss:.4f} cpu {time.process_time() - start:.0f}", flush=True)


if __name__ == "__main__":
    main()
