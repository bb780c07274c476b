"""A prototype of undoing a convicted liar's lies: how much of the drift does each remedy remove?

    python benchmarks/drift_undo.py TEXT --seeds 3

One process trains a small transformer with 16 peers' gradients and the real clipping rule. One peer adds a
bias as large as the noise for 9 steps and is then banned. Drift is the distance along its direction from a
twin run that did without it from its first lie on, which is where a rewind and retraining would arrive.
"""

import argparse
import copy
import tempfile
from dataclasses import dataclass, field
from pathlib import Path
from statistics import mean

import numpy as np
import torch

from swarmgrad.crypto.hashing import Buffer, derive
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision
from swarmgrad.tasks.base import Machine, Task, Vector
from swarmgrad.tasks.registry import load_task, prepare_task

OPTIONS = {"width": 32, "layers": 2, "context": 32, "batch": 8}
PEERS, ROW = 16, 4
FIRST_LIE, LIES, AFTERWARDS = 100, 9, 40
RATE = 3e-3


@dataclass
class Training:
    task: Task = field(repr=False)
    optimizer: torch.optim.AdamW
    codec: Codec

    @property
    def parameters(self) -> Vector:
        return self.optimizer.param_groups[0]["params"][0].numpy()

    def fork(self) -> "Training":
        return Training(self.task, copy.deepcopy(self.optimizer), self.codec)

    def gradients(self, step: int) -> list[Vector]:
        batches = (derive("batch", step, peer) for peer in range(PEERS))
        return [self.task.gradient(self.parameters, batch, 1).copy() for batch in batches]

    def aggregate(self, step: int, gradients: list[Vector], *, with_liar: bool) -> Vector:
        """The liar is the last peer."""
        codec, radius = self.codec, 2 * noise_of(gradients)
        inputs: list[Buffer] = [codec.encode(g, derive("input", step, p))[0] for p, g in enumerate(gradients)]
        rows = [inputs[: PEERS - (not with_liar)][start : start + ROW] for start in range(0, PEERS, ROW)]
        tiles = [codec.tile(0, row, radius, derive("tile", step, i)).data for i, row in enumerate(rows)]
        final = codec.slice(0, tiles, [len(row) for row in rows], radius, derive("slice", step))
        return codec.aggregate([final.data], radius)

    def apply(self, aggregate: Vector) -> None:
        self.optimizer.param_groups[0]["params"][0].grad = torch.from_numpy(aggregate)
        self.optimizer.step()

    def train(self, steps: range, corrections: list[Vector], *, with_liar: bool = False) -> None:
        for step in steps:
            aggregate = self.aggregate(step, self.gradients(step), with_liar=with_liar)
            self.apply(aggregate + corrections.pop() if corrections else aggregate)


def noise_of(gradients: list[Vector]) -> float:
    honest = np.stack(gradients[:-1])
    return float(np.median(np.linalg.norm(honest - honest.mean(axis=0), axis=1)))


def experiment(task: Task, seed: int) -> dict[str, tuple[float, float]]:
    """Each remedy's drift and held-out loss."""
    weights = torch.tensor(task.initial())
    optimizer = torch.optim.AdamW([weights], RATE, betas=(0.9, 0.95))
    before = Training(task, optimizer, Codec(len(weights), 1, Precision()))
    before.train(range(FIRST_LIE), [], with_liar=True)
    direction = np.random.default_rng(seed).choice(np.float32([-1, 1]), len(weights)) / len(weights) ** 0.5

    poisoned, replayed, twin, corrections = before.fork(), before.fork(), before.fork(), []
    lying = range(FIRST_LIE, FIRST_LIE + LIES)
    for step in lying:
        gradients = poisoned.gradients(step)
        gradients[-1] += direction * noise_of(gradients)
        committed, cleaned = (poisoned.aggregate(step, gradients, with_liar=used) for used in (True, False))
        corrections.append(cleaned - committed)
        poisoned.apply(committed)
        replayed.apply(cleaned)
    twin.train(lying, [])

    remedies = {
        "rewind and retrain": (twin, []),
        "nothing": (poisoned.fork(), []),
        "one correction": (poisoned.fork(), [sum(corrections)]),
        "a correction for each lie": (poisoned.fork(), corrections),
        "replay without its inputs": (replayed, []),
    }
    found = {}
    for name, (training, owed) in remedies.items():
        training.train(range(lying.stop, lying.stop + AFTERWARDS), owed)
        found[name] = (
            float((twin.parameters - training.parameters) @ direction),
            task.loss(training.parameters),
        )
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("text", type=Path)
    parser.add_argument("--seeds", type=int, default=3)
    args, results = parser.parse_args(), []
    for seed in range(args.seeds):
        with tempfile.TemporaryDirectory() as name:
            spec = prepare_task("text", OPTIONS, [args.text], Path(name), seed)
            task = load_task(spec, Machine(lambda digest, name=name: Path(name, digest.hex())))
            results.append(experiment(task, seed))
    for name in results[0]:
        drifts, losses = zip(*(result[name] for result in results), strict=True)
        print(f"{name}: drift {' '.join(f'{drift:+.3f}' for drift in drifts)}, loss {mean(losses):.4f}")


if __name__ == "__main__":
    main()
