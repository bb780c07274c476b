"""How many honest gradients fail an audit on another kind of processor, as classifiers come to fit.

    python journal/fitted_gaps.py

Each row has the gradient's length as a share of the first, and then how many of 8 batches fail: with slack
and wobble alone, with an even room of 2e-6 of the first radius, and with today's room. The first three counts
compare whole values, and the last three compare inputs of 8 bits, as an audit does.
"""

import os
import pickle
import subprocess
import sys

import numpy as np
import torch
from torch import nn
from torch.nn.utils import parameters_to_vector, vector_to_parameters

from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.rules.trials.claims import slack
from swarmgrad.tasks.fitted import FITTED_LENGTH, lasting_errors
from swarmgrad.tasks.founding.calibrate import TOLERANCE
from swarmgrad.tasks.twin import OLD_PROCESSOR
from swarmgrad.tasks.wobble import nudged

STEPS, BATCHES = (50, 100, 200, 400, 800, 3000), 8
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


def loss(model: nn.Module, batch: int) -> torch.Tensor:
    return nn.functional.cross_entropy(model(POINTS[batch::BATCHES]), LABELS[batch::BATCHES])


def gradient(name: str, point: np.ndarray, batch: int) -> np.ndarray:
    vector_to_parameters(torch.tensor(point), weights := list(MODELS[name].parameters()))
    return torch.cat(
        [part.ravel() for part in torch.autograd.grad(loss(MODELS[name], batch), weights)]
    ).numpy()


def train(model: nn.Module) -> dict[int, np.ndarray]:
    optimizer, points = torch.optim.Adam(model.parameters(), 0.003, (0.9, 0.95)), {}
    for step in range(STEPS[-1] + 1):
        if step in (0, *STEPS):
            points[step] = parameters_to_vector(model.parameters()).detach().numpy()
        optimizer.zero_grad()
        loss(model, step % BATCHES).backward()
        optimizer.step()
    return points


def row(name: str, first: np.ndarray, point: np.ndarray, batch: int, theirs: np.ndarray) -> list[float]:
    ours, norm = gradient(name, point, batch), np.linalg.norm
    wobble = np.max([np.abs(gradient(name, near, batch) - ours) for near in nudged(point, len(point))], 0)
    start = norm(gradient(name, first, batch))
    short, long = sorted([norm(ours), norm(theirs)])
    gross = not (theirs.astype(float) @ ours > 0 and long < 8 * short)
    even = 5e-6 * start / len(ours) ** 0.5 * (norm(ours) < 0.025 * start and not gross)
    unsure, room = lasting_errors(point, len(point), lambda at: gradient(name, at, batch), 2.5 * start)
    room *= (ours != 0) * (norm(ours) < FITTED_LENGTH * unsure)
    allowed = [np.float32(slack(ours, TOLERANCE, wobble) + more) for more in (0, even, room)]
    codec, key = Codec(len(ours), 1, Precision(8, 8, 8)), bytes(32)
    (sent,) = codec.encode(theirs, key)
    rounded = [not codec.fits(0, codec.take(0, ours), codec.take(0, most), sent, key) for most in allowed]
    return [
        norm(ours) / start / BATCHES,
        *((np.abs(theirs - ours) > most).any() for most in allowed),
        *rounded,
    ]


if __name__ == "__main__":
    if sys.argv[1:]:
        pickle.dump([gradient(*job) for job in pickle.load(sys.stdin.buffer)], sys.stdout.buffer)
        sys.exit()
    for name, model in MODELS.items():
        points = train(model)
        jobs = [(name, points[step], batch) for step in STEPS for batch in range(BATCHES)]
        line = [sys.executable, __file__, "old"]
        others = iter(
            pickle.loads(
                subprocess.check_output(line, input=pickle.dumps(jobs), env=os.environ | OLD_PROCESSOR)
            )
        )
        for step in STEPS:
            rows = [row(name, points[0], points[step], batch, next(others)) for batch in range(BATCHES)]
            share, *counts = np.sum(rows, 0)
            print(f"{name:12}{step:5}{share:9.1e}", *map(int, counts))
