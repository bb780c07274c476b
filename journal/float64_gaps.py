"""How often do unlike machines pack a gradient in float64 to different bytes?

    python journal/float64_gaps.py

The models train here, and other processes repeat 8 batches at several steps. A row gives, for one kind of
machine, how many packings of 8 bits differ without a grain and with it. That is too rare to count, so it also
gives the chance of it, from each value's true difference and the width of its level, at the first step and at
the worst.
"""

import os
import pickle
import subprocess
import sys
from itertools import product
from types import SimpleNamespace

import numpy as np
import torch
from torch import nn
from torch.nn.utils import parameters_to_vector, vector_to_parameters

from swarmgrad.node.compute import updates
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.tasks.builtin.text_model import ByteTransformer
from swarmgrad.tasks.builtin.text_options import TextOptions
from swarmgrad.tasks.pytorch.float64 import widening
from swarmgrad.tasks.twin import OLD_PROCESSOR

LEVEL = 0.03
"""A level of 8 bits is about this share of its value wide."""
MACHINES = {
    "AVX2": {"THREADS": "2", "ATEN_CPU_CAPABILITY": "avx2", "MKL_CBWR": "AVX2", "ONEDNN_MAX_CPU_ISA": "AVX2"},
    "SSE4.1": OLD_PROCESSOR,
}
BATCHES = 8
torch.manual_seed(1)
LABELS = torch.arange(256) % 20
POINTS = torch.randint(-64, 64, (20, 16))[LABELS] / 32 + torch.randint(-64, 64, (256, 16)) / 256
MODELS = {
    "shallow": [nn.Linear(16, 64), nn.Tanh()],
    "deep": [nn.Linear(16, 64), *(part for _ in range(5) for part in (nn.GELU(), nn.Linear(64, 64)))],
    "transformer": [
        *(nn.Unflatten(1, (4, 4)), nn.Linear(4, 16)),
        *(nn.TransformerEncoderLayer(16, 2, 64, 0.0, "gelu", batch_first=True), nn.Flatten()),
    ],
    "wide": [nn.Linear(16, 512), nn.GELU(), nn.Linear(512, 512), nn.GELU(), nn.Linear(512, 64), nn.Tanh()],
}
MODELS = {name: nn.Sequential(*parts, nn.Linear(64, 20)) for name, parts in MODELS.items()}


class Cosines(nn.Linear):
    def forward(self, x: torch.Tensor) -> torch.Tensor:
        return 30 * nn.functional.normalize(x) @ nn.functional.normalize(self.weight).T


MODELS["cosine"] = nn.Sequential(nn.Linear(16, 64), nn.LayerNorm(64), Cosines(64, 20, bias=False))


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
MODELS["10M"], STEPS["10M"] = ByteTransformer(TextOptions(384, 6, 32), 0), (1,)


def loss(model, batch):
    if isinstance(model, ByteTransformer):
        windows = TEXT[batch::BATCHES]
        return nn.functional.cross_entropy(model(windows[:, :-1]).flatten(0, 1), windows[:, 1:].flatten())
    return nn.functional.cross_entropy(model(POINTS[batch::BATCHES]), LABELS[batch::BATCHES])


def gradient(name, point, batch):
    vector_to_parameters(torch.tensor(point).double(), weights := list(MODELS[name].parameters()))
    with widening():
        parts = torch.autograd.grad(loss(MODELS[name], batch), weights)
    return torch.cat([part.ravel() for part in parts]).numpy()


def points(name):
    point = parameters_to_vector(MODELS[name].parameters()).detach()
    optimizer = torch.optim.AdamW([point], 3e-3, betas=(0.9, 0.95), weight_decay=0)
    for step in range(1, max(STEPS[name]) + 1):
        if step in STEPS[name]:
            yield point.numpy().copy()
        point.grad = torch.from_numpy(gradient(name, point.numpy(), step % BATCHES)).float()
        optimizer.step()


def compare(own, theirs, radius):
    run = SimpleNamespace(
        task=SimpleNamespace(arithmetic="float64"),
        calibration=SimpleNamespace(radius=radius, trainable=len(own)),
        optimizer=OptimizerSpec(),
    )

    def packed(values):
        return bytes(Codec(len(own), 1, Precision(8, 8)).encode(values, b"")[0])

    pair = own.astype(np.float32), theirs.astype(np.float32)
    mine, given = (packed(updates.settled(run, each)) for each in pair)
    gaps, sizes = np.abs(own - theirs), np.abs(own)
    grain = updates.COARSEST_GRAIN
    chance = (gaps / np.maximum(sizes * LEVEL, grain))[sizes > grain / 4].sum()
    return packed(pair[0]) != packed(pair[1]), mine != given, chance


def main():
    trained = {name: list(points(name)) for name in MODELS}
    for name, (machine, variables) in product(MODELS, MACHINES.items()):
        jobs = list(product([name], trained[name], range(BATCHES)))
        command = [sys.executable, __file__, "serve"]
        reply = subprocess.check_output(command, input=pickle.dumps(jobs), env=os.environ | variables)
        radius = 2 * np.linalg.norm(gradient(*jobs[0]))
        rows = [compare(gradient(*job), x, radius) for job, x in zip(jobs, pickle.loads(reply), strict=True)]
        raw, settled, chance = np.transpose(rows)
        chances = chance.reshape(-1, BATCHES).mean(1)
        print(
            f"{name:11} {len(jobs[0][1]):10,} {machine:6} of {len(jobs):2}:",
            f"{raw.sum():2.0f} {settled.sum():2.0f}",
            f"{chances[0]:.0e} {chances.max():.0e}",
            flush=True,
        )


if __name__ == "__main__":
    torch.set_num_threads(int(os.environ.get("THREADS", "1")))
    if sys.argv[1:]:
        pickle.dump([gradient(*job) for job in pickle.load(sys.stdin.buffer)], sys.stdout.buffer)
    else:
        main()
