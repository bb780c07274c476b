"""The rules of slice_rules.py on a small language model: under AdamW, under Muon, and in local rounds.

    python journal/text_slices.py rounds --rules nothing-cut product product-2-bits --seeds 3

For each rule it prints the held-out loss of each seed, and the mean excess over the first rule. Then come the
usual radius as a multiple of its honest slice, and the share of steps in which the median slice was cut. A
forged slice can be half as long as the radius. See journal/slices.md.
"""

import argparse
import functools
import itertools
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from slice_rules import RULES, B, codec_of, norm

from swarmgrad.crypto.keys import Identity
from swarmgrad.node.setup.founding import Charter, found
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.rules.order import seed_at
from swarmgrad.protocol.types.run import FULL_EFFORT
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.tasks.registry import default_optimizer, prepare_task

OPTIONS = {"width": 48, "layers": 2, "context": 32, "batch": 8}
WAYS = {"adamw": (300, 1), "muon": (300, 1), "rounds": (30, 10)}
"""The steps, and the local steps in each."""


@functools.cache
def founded(way, seed):
    (steps, local_steps), shards = WAYS[way], tempfile.TemporaryDirectory()
    options = OPTIONS | {"local_steps": local_steps} | ({} if local_steps > 1 else {"arithmetic": "plain"})
    spec = prepare_task("text", options, [], Path(shards.name), seed)
    optimizer = default_optimizer(spec, steps)
    optimizer = replace(optimizer, name="muon") if way == "muon" else optimizer
    founder = member_of(Identity(bytes(32)), "")
    run, _ = found(Charter("race", seed, steps, spec, optimizer), Path(shards.name), [founder])
    return run, Shelf(Path(shards.name)).load_task(run.task), shards


def race(case):
    way, seed, rule = case
    run, task, _ = founded(way, seed)
    model = Model(run.optimizer, run.calibration.trainable, task.initial().copy())
    advance, widths = RULES[rule].start(model, run.calibration), []
    for step in range(run.steps):
        seeds = ([seed_at(run, step * B + place)] for place in range(B))
        vectors = np.array([task.mean(model.parameters, one, FULL_EFFORT, step + 1).copy() for one in seeds])
        codec = codec_of(len(model.parameters), step % 5)
        widths.append(
            np.median(advance(codec, vectors, step) / norm(codec.take_all(vectors.mean(0)), axis=1))
        )
    loss, middle = task.loss(model.parameters), slice(run.steps // 3, 2 * run.steps // 3)
    return loss, np.median(widths[middle]), np.mean(np.array(widths) < 2)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("ways", nargs="+", choices=WAYS)
    parser.add_argument("--rules", nargs="+", default=["nothing-cut", "crews", "product"], choices=RULES)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=3)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        for way in options.ways:
            cases = itertools.product([way], range(options.seeds), options.rules)
            results = np.reshape(list(pool.map(race, cases)), (options.seeds, len(options.rules), -1))
            for rule, (losses, widths, cuts) in zip(options.rules, results.transpose(1, 2, 0), strict=True):
                excess = np.mean(losses / results[:, 0, 0] - 1)
                print(
                    way,
                    rule,
                    losses.round(4),
                    f"{excess:+.2%} {widths.mean():.3g} {cuts.mean():.1%}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
