"""How far apart are honest packings on unlike machines, in float32 and in float64?

    python journal/float64_gaps.py

The models train here, and other processes repeat 8 batches at several steps. A row gives, for one kind of
machine, how many packings of 8 bits are the same, how many would count, and the median and the worst share
of levels that differ. In float32, "count" means that each value is within 4e-5 of its size.
"""

import os
import pickle
import subprocess
import sys
import time
from collections import Counter
from contextlib import nullcontext
from itertools import product

import numpy as np
import torch
from fitted_gaps import BATCHES, LABELS, MODELS, POINTS
from torch import nn
from torch.nn.utils import parameters_to_vector, vector_to_parameters
from torch.utils._python_dispatch import TorchDispatchMode

from swarmgrad.node.compute.counting import counts, without_noise
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.rules.trials.claims import slack
from swarmgrad.tasks.builtin.text_model import ByteTransformer
from swarmgrad.tasks.builtin.text_options import TextOptions
from swarmgrad.tasks.pytorch.float64 import widening
from swarmgrad.tasks.twin import OLD_PROCESSOR

MACHINES = {
    "3 threads": {"THREADS": "3"},
    "AVX2": {"ATEN_CPU_CAPABILITY": "avx2", "MKL_CBWR": "AVX2", "ONEDNN_MAX_CPU_ISA": "AVX2"},
    "SSE4.1": OLD_PROCESSOR,
    "TF32": {"BITS": "10"},
    "bfloat16": {"BITS": "7"},
}


class Tokens(nn.Embedding):
    """Most rows serve few examples, so some of a gradient's values vanish long before others."""

    def forward(self, x):
        return super().forward((x[:, :4] * 256).long() % 1000).flatten(1)


MODELS["tokens"] = nn.Sequential(Tokens(1000, 32), nn.Linear(128, 64), nn.ReLU(), nn.Linear(64, 20))
STEPS = dict.fromkeys(MODELS, (1, 100, 200, 400, 800, 3000)) | dict.fromkeys(
    ("gelu", "relu", "conv"), (1, 50, 300)
)
TEXT = torch.tensor([*(os.__doc__ * 9).encode()][: 256 * 33]).view(256, 33)
MODELS |= {kind: ByteTransformer(TextOptions(64, 2, 32, activation=kind), 0) for kind in ("gelu", "relu")}
MODELS["conv"] = nn.Sequential(
    *(nn.Unflatten(1, (1, 4, 4)), nn.ConvTranspose2d(1, 32, 4, 4), nn.BatchNorm2d(32), nn.ReLU()),
    *(nn.Conv2d(32, 32, 3), nn.ReLU(), nn.MaxPool2d(2), nn.Flatten(), nn.Linear(32 * 49, 20)),
)


class Coarse(TorchDispatchMode):
    """Rounds the float32 operands of each product, as a GPU's tensor cores may."""

    def __torch_dispatch__(self, op, types, args=(), kwargs=None):
        def cut(x):
            if not (isinstance(x, torch.Tensor) and x.dtype == torch.float32):
                return x
            unit = 1 << 23 - int(os.environ["BITS"])
            return (x.view(torch.int32) + unit // 2 & -unit).view(torch.float32)

        multiplies = any(word in op.__name__ for word in ("mm", "convolution"))
        return op(*(map(cut, args) if multiplies else args), **(kwargs or {}))


def loss(model, batch):
    if isinstance(model, ByteTransformer):
        windows = TEXT[batch::BATCHES]
        return nn.functional.cross_entropy(model(windows[:, :-1]).flatten(0, 1), windows[:, 1:].flatten())
    return nn.functional.cross_entropy(model(POINTS[batch::BATCHES]), LABELS[batch::BATCHES])


def gradient(name, point, batch, wide):
    weights = list(MODELS[name].parameters())
    vector_to_parameters(torch.tensor(point, dtype=torch.float64 if wide else None), weights)
    with Coarse() if "BITS" in os.environ else nullcontext(), widening() if wide else nullcontext():
        found = parameters_to_vector(
            x.contiguous() for x in torch.autograd.grad(loss(MODELS[name], batch), weights)
        )
    return found.float().numpy()


def points(name):
    point = parameters_to_vector(MODELS[name].parameters()).detach()
    optimizer = torch.optim.AdamW([point], 3e-3, betas=(0.9, 0.95), weight_decay=0)
    for step in range(1, max(STEPS[name]) + 1):
        if step in STEPS[name]:
            yield point.numpy().copy()
        point.grad = torch.from_numpy(gradient(name, point.numpy(), step % BATCHES, wide=True))
        optimizer.step()


def compare(own, theirs, wide, unsure):
    codec = Codec(len(own), 1, Precision(8, 8, 8))
    (mine,), (given,) = (codec.encode(without_noise(x, len(x)) if wide else x, b"") for x in (own, theirs))
    differing = np.mean(codec.decode("input", 0, mine) != codec.decode("input", 0, given))
    if wide:
        return not differing, counts(codec, own, len(own), [given], b"", lambda: unsure), differing
    near = codec.gaps(0, values := codec.take(0, own), given) <= slack(values, 4e-5)
    return not differing, near.all() or not differing, differing


def main():
    jobs = [(name, *rest) for name in MODELS for rest in product(list(points(name)), range(BATCHES), (0, 1))]
    own, seconds, lengths = [], Counter(), {}
    for job in jobs:
        began = time.process_time()
        own.append(gradient(*job))
        seconds[job[0], job[3]] += (time.process_time() - began) * (job[2] > 0)
        lengths.setdefault(job[0], []).append(float(np.linalg.norm(own[-1].astype(float))))
    for name, sizes in lengths.items():
        cost = seconds[name, 1] / seconds[name, 0]
        print(
            f"{name}: float64 takes {cost:.1f} times as long; gradients fall to {min(sizes) / sizes[0]:.0e}"
        )
    for machine, variables in MACHINES.items():
        command, rows = [sys.executable, __file__, "serve"], {}
        reply = subprocess.check_output(command, input=pickle.dumps(jobs), env=os.environ | variables)
        for (name, *_, wide), mine, theirs in zip(jobs, own, pickle.loads(reply), strict=True):
            rows.setdefault(name, ([], []))[wide].append(compare(mine, theirs, wide, lengths[name][0]))
        for name, kinds in rows.items():
            cells = (
                f"{int(same.sum()):2} {int(near.sum()):2} {np.median(share):7.1e} {share.max():7.1e}"
                for same, near, share in map(np.transpose, kinds)
            )
            print(f"{machine:9} {name:11} of {len(kinds[0])}: float32", "  float64 ".join(cells), flush=True)


if __name__ == "__main__":
    torch.set_num_threads(int(os.environ.get("THREADS", "1")))
    if sys.argv[1:]:
        pickle.dump([gradient(*job) for job in pickle.load(sys.stdin.buffer)], sys.stdout.buffer)
    else:
        main()
