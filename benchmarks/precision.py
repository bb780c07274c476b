"""How much held-out loss does each precision cost, against the plain mean in fp32 on the same batches?

    python benchmarks/precision.py TEXT --peers 16 --bits 444 344 --seeds 3 --jobs 8
    python benchmarks/precision.py TEXT --peers 99 --bits 444 444x11

The peers are simulated in one process for each run. They use the real codec, optimizer and `text` task.
"""

import argparse
import json
import statistics
import tempfile
from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, dataclass
from itertools import product
from pathlib import Path

import numpy as np

from swarmgrad.crypto.hashing import Buffer, derive
from swarmgrad.numeric.braking import widening
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model, learning_rate
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol.rules.parts import radius
from swarmgrad.protocol.rules.trials.evidence import outcome_of
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import SliceResult
from swarmgrad.protocol.types.run import Calibration, PeerId
from swarmgrad.tasks import Machine, Task, Vector
from swarmgrad.tasks.founding.calibrate import calibrate
from swarmgrad.tasks.registry import default_optimizer, load_task, prepare_task

LAYOUT_STEPS = 48
COLUMNS = {6: 2, 8: 2, 16: 2, 32: 4, 64: 4, 99: 15}


@dataclass(frozen=True)
class Case:
    text: str
    options: str
    steps: int
    seed: int
    peers: int
    bits: str

    @property
    def each(self) -> int:
        """A trainer's batches."""
        return int(self.bits[4:] or 1)

    def batches(self, step: int) -> list[bytes]:
        return [derive("batch", self.seed, step, peer) for peer in range(self.peers)]


def train(case: Case) -> float:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        spec = prepare_task("text", json.loads(case.options), [Path(case.text)], folder, case.seed)
        task = load_task(spec, Machine(lambda digest: folder / digest.hex()))
        optimizer = default_optimizer(spec, case.steps)
        if case.bits == "fp32":
            return task.loss(train_in_fp32(task, optimizer, map(case.batches, range(case.steps))))
        return task.loss(train_in_swarm(case, task, optimizer))


def gradients(task: Task, parameters: Vector, seeds: list[bytes]) -> list[Vector]:
    return [task.gradient(parameters, seed, 1.0).copy() for seed in seeds]


def train_in_fp32(task: Task, spec: OptimizerSpec, batches: Iterable[list[bytes]]) -> Vector:
    """PyTorch's AdamW on the plain mean. `batches` gives the seeds of each step's batches."""
    import torch

    weights = torch.tensor(task.initial())
    betas = spec.momentum, spec.beta2
    optimizer = torch.optim.AdamW([weights], betas=betas, eps=spec.epsilon, weight_decay=spec.weight_decay)
    for step, seeds in enumerate(batches):
        weights.grad = torch.from_numpy(np.mean(gradients(task, weights.numpy(), seeds), axis=0))
        optimizer.param_groups[0]["lr"] = learning_rate(spec, step)
        optimizer.step()
    return weights.numpy()


def train_in_swarm(case: Case, task: Task, spec: OptimizerSpec) -> Vector:
    initial = task.initial().copy()
    model = Model(spec, len(initial), initial)
    codec = Codec(len(initial), COLUMNS[case.peers], Precision(*map(int, case.bits[:3])))
    calibration = calibrate(task, case.seed)
    radii = radius.first(calibration, b"")
    for step in range(case.steps):
        vectors = gradients(task, model.parameters, case.batches(step))
        vectors = [np.mean(vectors[at : at + case.each], 0) for at in range(0, case.peers, case.each)]
        radii = swarm_step(model, codec, calibration, radii, vectors, step, case.each)
    return model.parameters


def swarm_step(
    model: Model,
    codec: Codec,
    calibration: Calibration,
    radii: radius.Radii,
    vectors: list[Vector],
    step: int,
    batches: int = 1,
) -> radius.Radii:
    """Apply the aggregate of each peer's vector, and return the next step's radii."""
    inputs = [codec.encode(vector, derive("input", step, peer)) for peer, vector in enumerate(vectors)]
    radii = radius.for_layout(radii, codec.columns, step // LAYOUT_STEPS)
    sampled = radius.sample(radii, [PeerId(peer) for peer in range(len(vectors))])
    made = [exchange(codec, j, inputs, gauge.reach, sampled, step) for j, gauge in enumerate(radii.gauges)]
    published = [widening(model.spec) * gauge.radius for gauge in radii.gauges]
    model.apply(codec, [data for data, _ in made], published)
    return radius.follow(radii, calibration, sampled, [result for _, result in made], b"%d" % step, batches)


def exchange(
    codec: Codec, column: int, inputs: Sequence[list[Buffer]], limit: float, sampled: list[PeerId], step: int
) -> tuple[Buffer, SliceResult]:
    """One slice, and what a block would say of it. No rounding error is carried."""
    peers = [PeerId(peer) for peer in range(len(inputs))]
    rows = [peers[start : start + codec.columns] for start in range(0, len(peers), codec.columns)]
    tiles = [
        codec.tile(column, [inputs[peer][column] for peer in row], limit, derive("tile", step, index))
        for index, row in enumerate(rows)
    ]
    final = codec.slice(
        column, [tile.data for tile in tiles], list(map(len, rows)), limit, derive("slice", step)
    )
    lengths = radius.report(sampled, zip(rows, (outcome_of(tile).lengths for tile in tiles), strict=True))
    return final.data, SliceResult(b"", bitmap.pack(peers), bytes(32), outcome_of(final), lengths)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("text")
    parser.add_argument("--peers", type=int, nargs="+", default=[16], choices=COLUMNS)
    parser.add_argument(
        "--bits", nargs="+", default=["444"], help="of input, tile and slice, x a trainer's batches"
    )
    parser.add_argument("--options", default="{}", help="the text task's options, as JSON")
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    cases = [
        Case(args.text, args.options, args.steps, *varied)
        for varied in product(range(args.seeds), args.peers, ["fp32", *args.bits])
    ]
    losses = {}
    with ProcessPoolExecutor(args.jobs) as pool:
        for case, loss in zip(cases, pool.map(train, cases), strict=True):
            losses[case.peers, case.bits, case.seed] = loss
            print(json.dumps({**asdict(case), "loss": round(loss, 4)}), flush=True)
    for peers, bits in product(args.peers, args.bits):
        excess = [losses[peers, bits, seed] / losses[peers, "fp32", seed] - 1 for seed in range(args.seeds)]
        each = " ".join(f"{value:+.2%}" for value in excess)
        print(f"{peers} peers, {bits} bits: {statistics.mean(excess):+.2%} (seeds: {each})")


if __name__ == "__main__":
    main()
