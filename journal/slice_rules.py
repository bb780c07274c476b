"""Which rule should clip the inputs and set the radii? See journal/slices.md.

    python journal/slice_rules.py learn --seeds 3 --jobs 3
    BATCHES=16 python journal/slice_rules.py learn --scenes rare liar
    python journal/slice_rules.py capture --rules product crews

Everything runs in one process. `learn` prints each rule's excess loss over plain PyTorch on the same batches.
`capture` prints how far a ring that forges every slice moves the trained weights.
"""

import argparse
import functools
import itertools
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import torch

from swarmgrad.crypto.hashing import derive
from swarmgrad.numeric.aggregation import rule_named
from swarmgrad.numeric.braking import widening, with_brakes
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.inputs import pack_update
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.pieces import Shape
from swarmgrad.numeric.radii import CAP, FLOOR, Radii
from swarmgrad.numeric.rates import learning_rate
from swarmgrad.numeric.slices import compute_slice
from swarmgrad.numeric.specs import CENTERED_CLIPPING, OptimizerSpec, Precision

sys.path.insert(0, str(Path(__file__).parents[1] / "tests" / "parity"))
import steep
import zoo

torch.set_num_threads(1)
B = int(os.environ.get("BATCHES", 4))
"""The batches of a full step. Each is an update by itself."""
norm = np.linalg.norm


class Rare:
    """Logistic regression with batches of 16 and few positives."""

    trainable = 9

    def __init__(self, share):
        self.share = share

    def initial(self):
        return np.zeros(9, np.float32)

    def points(self, random, labels):
        return np.c_[random.normal(size=(len(labels), 8)) + 0.5 * labels[:, None], np.ones(len(labels))]

    def gradient(self, weights, random):
        x = self.points(random, labels := random.random(16) < self.share)
        return (0.5 + np.tanh(x @ weights / 2) / 2 - labels) @ x / 16

    def loss(self, weights):
        usual, rare = (self.points(np.random.default_rng(0), np.full(20_000, y)) @ weights for y in (0, 1))
        return (1 - self.share) * np.logaddexp(0, usual).mean() + self.share * np.logaddexp(0, -rare).mean()


class Loud:
    """One batch in 200 weighs 200 times as much as the others, and has another optimum."""

    trainable = 64

    def initial(self):
        return np.zeros(64, np.float32)

    def gradient(self, weights, random):
        return 200 * (weights - 1) if random.random() < 1 / 200 else weights + 0.1 * random.normal(size=64)

    def loss(self, weights):
        return np.mean(weights**2 + (weights - 1) ** 2)


class Saddle:
    """A product of two weights that start near zero, so the gradient grows ten thousand times."""

    trainable = 32

    def initial(self):
        return np.full(32, 1e-4, np.float32)

    def gradient(self, weights, random):
        left, right = weights.reshape(2, -1)
        error = left * right - 1 + 0.1 * random.normal(size=16)
        return np.r_[error * right, error * left]

    def loss(self, weights):
        return np.mean((weights[:16] * weights[16:] - 1) ** 2) + 0.01


class Steep(steep.Regression):
    trainable = 9

    def __init__(self):
        pass

    def gradient(self, weights, random):
        return super().gradient(weights, random.bytes(8), 1)


class Zoo:
    """A problem of tests/parity as a flat vector: the weights, and then the running statistics."""

    def __init__(self, name):
        torch.manual_seed(0)
        self.problem = zoo.PROBLEMS[name]()
        self.model = self.problem.build()
        self.weights = list(self.model.parameters())
        self.buffers = [buffer for buffer in self.model.buffers() if buffer.is_floating_point()]
        self.trainable = sum(weight.numel() for weight in self.weights)
        self.start = self.flat(self.weights + self.buffers)

    def flat(self, tensors):
        return np.concatenate([tensor.detach().numpy().ravel() for tensor in tensors] or [[]])

    def initial(self):
        return self.start.copy()

    def load(self, vector):
        torch.nn.utils.vector_to_parameters(torch.tensor(vector), self.weights + self.buffers)

    def gradient(self, vector, random):
        self.load(vector)
        rows = random.integers(self.problem._split, size=self.problem.batch)
        loss = self.problem.loss(self.model.train(), *(column[rows] for column in self.problem._columns))
        slopes = self.flat(torch.autograd.grad(loss, self.weights))
        return np.r_[slopes, vector[self.trainable :] - self.flat(self.buffers)]

    def loss(self, vector):
        self.load(vector)
        return self.problem.held_out_loss(self.model.eval()).item()


def adamw(rate, steps):
    return OptimizerSpec(learning_rate=rate, decay_steps=steps), steps


def sgd(rate, momentum, steps):
    return OptimizerSpec("sgd", rate, momentum, weight_decay=0), steps


SCENES = {
    "rare": (lambda: Rare(3e-4), *adamw(0.05, 1600)),
    "rarer": (lambda: Rare(1e-4), *adamw(0.05, 1600)),
    "loud": (Loud, *sgd(0.002, 0, 1600)),
    "saddle": (Saddle, *sgd(0.1, 0.9, 120)),
    "steep": (Steep, *sgd(0.73 * 3.8, 0.9, 100)),
    "swing": (Steep, *sgd(0.11 * 3.96, 0.98, 250)),
    "quarter": (lambda: Zoo("HeavyTails"), *sgd(0.003, 0.9, 150)),
    "tails": (lambda: Zoo("HeavyTails"), *adamw(0.01, 150)),
    "scales": (lambda: Zoo("MixedScales"), *adamw(0.01, 150)),
    "statistics": (lambda: Zoo("RunningStatistics"), *adamw(0.01, 150)),
    "units": (lambda: Zoo("StatisticsInALargerModel"), *adamw(0.003, 120)),
    "sparse": (lambda: Zoo("SparseEmbeddings"), *adamw(0.01, 100)),
    "glitch": (Steep, *sgd(0.05, 0.9, 300)),
    "liar": (Steep, *sgd(0.05, 0.9, 300)),
    "late-liar": (Steep, *sgd(0.05, 0.9, 300)),
}
FALSE_STEPS = {"glitch": range(0, 300, 40), "liar": range(300), "late-liar": range(50, 300)}
"""In these steps one input is multiplied by -1,000. PyTorch gets the true one."""


@functools.cache
def task_of(scene):
    return SCENES[scene][0]()


@functools.cache
def codec_of(floats, step):
    """The number of columns changes in every step."""
    return Codec(floats, min((1, 4, 2, 15, 3)[step], Shape.of(floats, 1).pieces), Precision(8, 8))


def updates(scene, weights, seed, step):
    count = B // 4 if scene == "quarter" and step // 50 % 2 else B
    random = np.random.default_rng([seed, step])
    return np.array([task_of(scene).gradient(weights, random) for _ in range(count)], np.float32)


def calibration(scene):
    """The first radius is chosen as founding chooses it."""
    task = task_of(scene)
    found = np.concatenate([updates(scene, task.initial(), seed, 0) for seed in range(100, 108)])
    first = float(max(2 * np.median(norm(found - found.mean(0), axis=1)), 2.5 * norm(found.mean(0))))
    return SimpleNamespace(floats=found.shape[1], radius=first)


@dataclass(frozen=True)
class Rival:
    """A rule in plain floats. Only its slices are rounded."""

    pieces: bool = True
    """Whether each piece has a radius. Otherwise the whole aggregate is projected into one."""
    clip: str = ""
    """Inputs are cut to the radius ("tight"), or so that their part of the sum fits it ("loose")."""
    centred: bool = False
    spread: bool = False
    """Whether the radii follow this step's inputs, or else the longest recent slices."""
    half_life: float = 128
    margin: float = 4
    growth: float = 1.25
    reach: float = 0
    """A slice that stands out may ask for so many times the radius, which then grows over several steps."""
    rare_half_life: float = 2048
    budget: float = 0
    """If given, a radius is what is left of so many usual slices, and each step gives `margin` back."""
    brakes: bool = False

    def start(self, model, measured):
        shape = Shape.of(measured.floats, 1)
        piece = np.arange(shape.floats) // shape.width % shape.pieces
        group, groups = (piece, shape.pieces) if self.pieces else (0 * piece, 1)
        radii = usual = np.full(groups, measured.radius / groups**0.5)
        rare, centre = 0 * radii, np.zeros(shape.floats)
        model.spec = with_brakes(model.spec) if self.brakes else model.spec

        def advance(codec, vectors, step, forged=None):
            nonlocal radii, usual, rare, centre
            spans = [len(codec.shape.span(column)) for column in range(codec.columns)]
            owner = np.repeat(range(codec.columns), spans) if self.pieces else np.zeros(1, int)
            limits, column = np.sqrt(np.bincount(owner, radii**2)), owner[group]
            offsets = vectors - centre
            squares = np.mean([np.bincount(group, offset**2) for offset in offsets], 0)
            for offset in offsets if self.clip else ():
                offset *= shortening(offset, column, limits * (B / 2 if self.clip == "loose" else 1))
            total = (offsets + centre).sum(0) / B if forged is None else forged
            projected = total * shortening(total, column, limits / 2)
            sent, published = (total, limits * widening(model.spec)) if self.pieces else (projected, [1e30])
            slices = codec.encode(sent, derive("slice", step))
            model.apply(codec, slices, np.resize(published, codec.columns).tolist())
            centre = projected * B / len(vectors) * self.centred
            lengths = np.sqrt(np.bincount(group, (vectors.sum(0) / B if forged is None else forged) ** 2))
            if self.spread:
                wanted = np.maximum(2 * np.sqrt(squares), 2.5 * lengths * B / len(vectors))
                radii = np.clip(wanted, radii / self.growth, radii * self.growth)
            elif self.budget:
                spent = np.minimum(2 * lengths, radii)
                usual = usual + (spent - usual) / self.half_life
                radii = np.minimum(radii - spent + self.margin * usual, self.budget * usual)
            else:
                asked = self.margin * lengths
                stood_out = np.minimum(asked, self.reach * radii) * (2 * lengths > usual)
                rare = np.maximum(rare * 0.5 ** (1 / self.rare_half_life), stood_out)
                usual = np.clip(asked, usual * 0.5 ** (1 / self.half_life), usual * self.growth)
                radii = np.minimum(np.maximum(usual, rare), self.growth * radii)
            radii = np.clip(radii, FLOOR * measured.radius / groups**0.5, CAP * measured.radius / groups**0.5)
            return np.resize(limits, codec.columns)

        return advance


def shortening(vector, column, limits):
    return np.minimum(1, limits / np.maximum(np.sqrt(np.bincount(column, vector**2)), 1e-300))[column]


@dataclass(frozen=True)
class Product:
    """The real arithmetic, with rounded inputs."""

    rule: str = CENTERED_CLIPPING
    brakes: bool = True
    bits: tuple[int, int] = 8, 8
    """Of the inputs and the slices."""

    def start(self, model, measured):
        model.spec = with_brakes(model.spec) if self.brakes else model.spec
        radii, rule = Radii.initial(measured.floats, measured.radius), rule_named(self.rule, b"")

        def advance(codec, vectors, step, forged=None):
            nonlocal radii
            codec = Codec(
                codec.floats, codec.columns, Precision(input_bits=self.bits[0], slice_bits=self.bits[1]), rule
            )
            packed = [pack_update(codec, derive("update", step, n), each) for n, each in enumerate(vectors)]
            slices = []
            for column in range(codec.columns):
                inputs, name = [update.inputs[column] for update in packed], derive("slice", step, column)
                slices.append(compute_slice(codec, radii, name, column, inputs, [1] * len(inputs), B).data)
            slices = slices if forged is None else codec.encode(forged, b"")
            model.apply(codec, slices, published := radii.published(codec, model.spec))
            radii = radii.after(codec, slices)
            return published

        return advance


TWO = Rival(half_life=32, reach=64)
RULES = {
    "nothing-cut": Rival(pieces=False, half_life=1e30, margin=1e30, growth=1e6),
    "crews": Rival(clip="tight", centred=True, spread=True, brakes=True),
    "spread": Rival(spread=True, brakes=True),
    "peak-128": Rival(),
    "peak-2048": Rival(half_life=2048),
    "peak-doubling": Rival(half_life=512, growth=2),
    "budget": Rival(budget=128),
    "two": TWO,
    "two-brakes": replace(TWO, brakes=True),
    "two-reach-8": replace(TWO, reach=8),
    "two-whole": replace(TWO, pieces=False),
    "two-loose": replace(TWO, clip="loose"),
    "two-tight": replace(TWO, clip="tight"),
    "two-centred": replace(TWO, clip="tight", centred=True),
    "product": Product(),
    "product-no-brakes": Product(brakes=False),
    "product-6-bits": Product(bits=(6, 6)),
    "product-8-6-bits": Product(bits=(8, 6)),
    "product-4-bits": Product(bits=(4, 4)),
    "product-2-bits": Product(bits=(2, 2)),
    "product-2-4-bits": Product(bits=(2, 4)),
    "product-4-8-bits": Product(bits=(4, 8)),
    "product-mean": Product("mean"),
    "product-trimmed": Product("trimmed-mean"),
}


def train(scene, rule, seed):
    task, (_, spec, steps) = task_of(scene), SCENES[scene]
    model = Model(spec, task.trainable, task.initial())
    advance = RULES[rule].start(model, calibration(scene))
    for step in range(steps):
        vectors = updates(scene, model.parameters, seed, step)
        if step in FALSE_STEPS.get(scene, ()):
            vectors[0] *= -1000
        advance(codec_of(len(model.parameters), step % 5), vectors, step)
    return model.parameters


def train_in_pytorch(scene, seed):
    task, (_, spec, steps) = task_of(scene), SCENES[scene]
    vector = task.initial()
    weights = torch.from_numpy(vector[: task.trainable])
    if spec.name == "sgd":
        optimizer = torch.optim.SGD([weights], 0, spec.momentum)
    else:
        betas = spec.momentum, spec.beta2
        optimizer = torch.optim.AdamW([weights], 0, betas, spec.epsilon, spec.weight_decay)
    for step in range(steps):
        total = updates(scene, vector, seed, step).sum(0) / B
        weights.grad = torch.from_numpy(total[: task.trainable])
        optimizer.param_groups[0]["lr"] = learning_rate(spec, step)
        optimizer.step()
        vector[task.trainable :] -= total[task.trainable :]
    return vector


def final_loss(case):
    scene, rule, seed = case
    with np.errstate(all="ignore"):
        vector = train(scene, rule, seed) if rule else train_in_pytorch(scene, seed)
        return float(task_of(scene).loss(vector))


def learn(options):
    print("Mean excess loss in percent, and that of the worst seed")
    with ProcessPoolExecutor(options.jobs) as pool:
        for scene in options.scenes or SCENES:
            cases = itertools.product([scene], ["", *options.rules], range(options.seeds))
            alone, *rows = np.reshape(list(pool.map(final_loss, cases)), (-1, options.seeds))
            excess = zip(options.rules, 100 * (rows / alone - 1), strict=True)
            print(scene, *(f"{rule} {row.mean():.3g} ({row.max():.3g})" for rule, row in excess), sep=" | ")
            sys.stdout.flush()


def capture(options):
    """After 170 honest steps, the ring forges very long steps in one direction of the trained weights."""
    print(
        "The median slice's radius in honest slices. The distance after 1, 10 and 50 forged steps, in honest"
    )
    optimizers = OptimizerSpec("sgd", 0.03, 0, weight_decay=0), OptimizerSpec(learning_rate=0.01)
    for scene, spec, rule in itertools.product(
        options.scenes or ["tails", "statistics"], optimizers, options.rules
    ):
        task = task_of(scene)
        model, moves, widths = Model(spec, task.trainable, task.initial()), [], []
        advance = RULES[rule].start(model, calibration(scene))
        weights, floats = model.parameters[: model.trainable], len(model.parameters)
        for step in range(170):
            codec, before = codec_of(floats, step % 5), weights.astype(float)
            radii = advance(codec, vectors := updates(scene, model.parameters, 0, step), step)
            moves.append(norm(weights - before))
            if step % 5 == 3:
                widths.append(np.median(radii / norm(codec.take_all(vectors.mean(0)), axis=1)))
        forged = np.r_[np.full(len(weights), 1e14), np.zeros(floats - len(weights))]
        before, usual, found = weights.astype(float), np.median(moves[-20:]), [np.median(widths[-4:])]
        for step in range(50):
            advance(codec_of(floats, step % 5), vectors, 170 + step, forged)
            found += [norm(weights - before) / usual] * (step + 1 in (1, 10, 50))
        print(scene, spec.name, rule, *(f"{figure:.2g}" for figure in found), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("command", choices=["learn", "capture"])
    parser.add_argument("--rules", nargs="+", default=list(RULES), choices=RULES)
    parser.add_argument("--scenes", nargs="+", choices=SCENES)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=3)
    options = parser.parse_args()
    {"learn": learn, "capture": capture}[options.command](options)


if __name__ == "__main__":
    main()
