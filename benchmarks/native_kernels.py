"""The CPU time of one peer's arithmetic in one step: an encode, two tiles, a slice and a preview.

    python benchmarks/native_kernels.py --floats 10000000 --columns 6 --processes 32

With several processes, all run at once and compete for the memory bus.
"""

import argparse
import multiprocessing
import statistics
import time
from collections import defaultdict
from threading import Barrier

import numpy as np

from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.specs import OptimizerSpec, Precision

STEP = {"encode": 1, "slice": 1, "preview": 1}
"""How often a peer makes each call in a step."""
RADIUS = 1e9


def run_peer(args: argparse.Namespace, start: Barrier) -> dict[str, list[float]]:
    if args.build:
        from swarmgrad.numeric import _kernels

        _kernels.use_build(args.build)
    codec = Codec(args.floats, args.columns, Precision(*map(int, args.bits)))
    gradient = np.random.default_rng(0).standard_normal(args.floats, np.float32)
    model, twin = (Model(OptimizerSpec(), args.floats, gradient.copy()) for _ in range(2))
    inputs, weights = (
        [codec.encode(gradient, b"%d" % crew)[0] for crew in range(args.columns)],
        [1] * args.columns,
    )
    slices = [bytearray(codec.slice(0, inputs, weights, RADIUS, b"")) for _ in range(args.columns)]
    spare = gradient.copy()

    def preview() -> None:
        nonlocal spare
        ahead, spare = model.preview(codec, slices, RADIUS, spare), model.parameters
        model.adopt(ahead)

    calls = {
        "encode": lambda: codec.encode(gradient, b""),
        "slice": lambda: codec.slice(0, inputs, weights, RADIUS, b""),
        "preview": preview,
        "apply": lambda: twin.apply(codec, slices, RADIUS),
        "hash alone": model.state_hash,
    }
    seconds = defaultdict(list)
    start.wait()
    for _ in range(args.steps):
        for name, call in calls.items():
            before = time.process_time()
            call()
            seconds[name].append(time.process_time() - before)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--floats", type=int, default=10_000_000)
    parser.add_argument("--columns", type=int, default=6)
    parser.add_argument("--bits", default="", help="input and slice bits, such as 48")
    parser.add_argument("--build", help="scalar, vector128, avx2 or avx512; the fastest by default")
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--steps", type=int, default=20)
    args = parser.parse_args()
    with multiprocessing.Manager() as manager, multiprocessing.Pool(args.processes) as pool:
        start = manager.Barrier(args.processes)
        peers = pool.starmap(run_peer, [(args, start)] * args.processes, chunksize=1)
    medians = {name: statistics.median(t for peer in peers for t in peer[name]) for name in peers[0]}
    medians["step"] = sum(count * medians[name] for name, count in STEP.items())
    print("CPU ms:", ", ".join(f"{name} {1e3 * value:.3g}" for name, value in medians.items()))


if __name__ == "__main__":
    main()
