"""The seconds that one member's arithmetic takes in a step, besides its gradient.

    python benchmarks/native_kernels.py --floats 1e7 --columns 12 --processes 32
    python benchmarks/native_kernels.py --floats 1.317e9 --rounds --threads 8 --steps 3

With several processes, all run at once and compete for the memory bus. Each needs up to 19 bytes a float.
"""

import argparse
import multiprocessing
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from threading import Barrier

import numpy as np

from swarmgrad.numeric import _kernels
from swarmgrad.numeric.bounded import BoundedModel
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.inputs import input_opens, pack_update
from swarmgrad.numeric.model import checksum_of
from swarmgrad.numeric.radii import Radii
from swarmgrad.numeric.slices import compute_slice
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.numeric.threads import use_threads
from swarmgrad.numeric.vectors import is_finite
from swarmgrad.tasks.rounds.rounds import OUTER

NAME = b"job"


def run_member(args: argparse.Namespace, start: Barrier) -> dict[str, list[float]]:
    _kernels.use_build(args.build)
    use_threads(args.threads)
    floats, crews, bits = int(args.floats), args.columns, args.bits or (2 if args.rounds else 8)
    codec, seconds = Codec(floats, crews, Precision(bits, bits)), defaultdict(list)
    gradient = np.resize(np.random.default_rng(0).standard_normal(1_000_003, np.float32), floats)
    spec, radii = OUTER if args.rounds else OptimizerSpec(clip_norm=1), Radii.initial(floats, 4 * floats**0.5)
    model, spare = BoundedModel(spec, floats, gradient.copy(), radii), gradient.copy()

    @contextmanager
    def timing(name: str) -> Iterator[None]:
        began = time.perf_counter()
        yield
        seconds[name].append(time.perf_counter() - began)

    start.wait()
    for _ in range(args.steps):
        with timing("checks"):
            is_finite(gradient)
            checksum_of(model.parameters)
        with timing("pack"):
            root, inputs, paths = pack_update(codec, NAME, gradient)
        with timing("open"):
            for column in range(1, crews):
                input_opens(codec, NAME, root, column, paths[column], inputs[column].data)
        # Any bytes of the right size are an input or a slice, so the update stands in for those of others.
        with timing("slice"):
            compute_slice(codec, model.radii, NAME, 0, inputs, [1] * crews, crews)
        with timing("apply"):
            prepared, spare = (
                model.prepare_step(codec, [blob.data for blob in inputs], spare),
                model.parameters,
            )
            model.finish_step(prepared)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--floats", type=float, default=1e7)
    parser.add_argument("--rounds", action="store_true", help="2 bits and SGD, in place of 8 bits and AdamW")
    parser.add_argument("--build", choices=_kernels.builds(), default=_kernels.builds()[-1])
    for name, default in {"columns": 4, "bits": 0, "threads": 1, "processes": 1, "steps": 20}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    with multiprocessing.Manager() as manager, multiprocessing.Pool(args.processes) as pool:
        start = manager.Barrier(args.processes)
        members = pool.starmap(run_member, [(args, start)] * args.processes, chunksize=1)
    medians = {name: statistics.median(t for each in members for t in each[name]) for name in members[0]}
    medians["step"] = sum(medians.values())
    print(", ".join(f"{name} {value:.3g} s" for name, value in medians.items()))


if __name__ == "__main__":
    main()
