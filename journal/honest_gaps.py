"""Trains a task while a differently configured process recomputes every gradient, and records the gaps.

python journal/honest_gaps.py TASK OPTIONS_JSON LEARNING_RATE STEPS OUT.npy [DATA...]
"""

import json
import multiprocessing
import os
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

import numpy as np

from swarmgrad.crypto.hashing import derive
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision
from swarmgrad.tasks import Machine
from swarmgrad.tasks.registry import load_task, prepare_task

OTHER_MACHINES = [
    (2, {"ATEN_CPU_CAPABILITY": "avx2", "MKL_CBWR": "AVX2", "ONEDNN_MAX_CPU_ISA": "AVX2"}),
    (1, {"ATEN_CPU_CAPABILITY": "default", "MKL_CBWR": "COMPATIBLE", "ONEDNN_MAX_CPU_ISA": "SSE41"}),
]
FIELDS = "step share difference gap_4 gap_32 bias_0.1% bias_1%"


def serve(pipe, spec, folder, threads):
    task = load_task(spec, Machine(lambda digest: folder / digest.hex(), threads))
    with suppress(EOFError):
        while True:
            pipe.send(task.gradient(*pipe.recv()))


def start(spec, folder, threads, environment):
    os.environ.update(environment, OMP_WAIT_POLICY="PASSIVE")
    context = multiprocessing.get_context("spawn")
    near, far = context.Pipe()
    context.Process(target=serve, args=(far, spec, folder, threads), daemon=True).start()
    for key in environment:
        del os.environ[key]
    return near


def gaps(columns, sent, recomputed, seed):
    codec = Codec(len(sent), columns, Precision())
    return [
        codec.gap(j, codec.take(j, recomputed), packed, seed)
        for j, packed in enumerate(codec.encode(sent, seed))
    ]


def report_wobbles(task, parameters, batch, own, found):
    """For each nudge and number of directions, how far the worst column's gap exceeds 1.5 wobbles."""
    codec, trainable = Codec(len(own), len(found), Precision()), len(own) - task.buffer_floats
    scale = np.abs(parameters[:trainable]) + np.sqrt(np.mean(parameters[:trainable] ** 2)) / 10
    lengths = np.linalg.norm(codec.take_all(own), axis=1)
    for nudge in 3e-7, 1e-6, 3e-6, 1e-5:
        wobbles = np.zeros(len(found))
        for direction in range(3):
            signs = np.random.default_rng(direction).choice(np.float32([-1, 1]), trainable)
            for side in nudge, -nudge:
                point = parameters.copy()
                point[:trainable] += np.float32(side) * signs * scale
                moved = np.linalg.norm(codec.take_all(task.gradient(point, *batch) - own), axis=1)
                wobbles = np.maximum(wobbles, moved / lengths)
            print(f"nudge {nudge}, {direction + 1} directions: excess {max(found - 1.5 * wobbles):.1e}")


def main(folder, name, options, rate, steps, out, *data):
    spec = prepare_task(name, json.loads(options), [Path(path) for path in data], folder, 1)
    others = [start(spec, folder, *machine) for machine in OTHER_MACHINES]
    import torch

    task = load_task(spec, Machine(lambda digest: folder / digest.hex()))
    parameters = task.initial()
    trainable = len(parameters) - task.buffer_floats
    weights = torch.from_numpy(parameters[:trainable])
    optimizer = torch.optim.AdamW([weights], float(rate), betas=(0.9, 0.95))
    direction = np.random.default_rng(0).standard_normal(len(parameters), np.float32)
    direction /= np.linalg.norm(direction)
    rows = []
    for step in range(int(steps)):
        for other, share in zip(others, (1, 0.125) if step % 2 else (0.125, 1), strict=True):
            other.send((parameters, derive("batch", step, int(share)), share))
        for other, share in zip(others, (1, 0.125) if step % 2 else (0.125, 1), strict=True):
            seed = derive("batch", step, int(share))
            own, theirs = task.gradient(parameters, seed, share).copy(), other.recv()
            length = np.linalg.norm(own)
            row = [step, share, np.linalg.norm(own - theirs) / length]
            row += [max(gaps(columns, theirs, own, seed)) for columns in (4, 32)]
            if row[-1] > 1e-4:
                report_wobbles(task, parameters, (seed, share), own, gaps(32, theirs, own, seed))
            for bias in 1e-3, 1e-2:
                lie = own + np.float32(bias * length) * direction
                row.append(np.median(gaps(4, lie, own, seed)) if step % 10 == 0 else np.nan)
            rows.append(row)
            if share == 1:
                full = own
        weights.grad = torch.from_numpy(full[:trainable])
        optimizer.param_groups[0]["lr"] = float(rate) * min((step + 1) / 50, 1 - 0.9 * step / int(steps))
        optimizer.step()
        parameters[trainable:] -= full[trainable:]
        if step % 10 == 9:
            np.save(out, rows)
    print(f"held-out loss {task.loss(parameters):.4f}; columns of {out}: {FIELDS}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch), *sys.argv[1:])
