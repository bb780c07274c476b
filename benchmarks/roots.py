"""What pieces and roots cost: padding, paths, packing, hashing and the optimizer's pass. One core."""

import argparse
import threading
import time
from collections.abc import Callable

import numpy as np

from swarmgrad.crypto.hashing import digest
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.pieces import Shape
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol.jobs import Contribution
from swarmgrad.protocol.rules.training import roots
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.types.run import PeerId


def show(name: str, work: Callable[[], object]) -> None:
    times = []
    for _ in range(9):
        start = time.perf_counter()
        work()
        times.append(time.perf_counter() - start)
    print(f"  {name:<28}{1e3 * min(times):8.2f} ms at best, {1e3 * sorted(times)[4]:8.2f} in the middle")


def measure(codec: Codec) -> None:
    gradient = np.random.default_rng(0).standard_normal(codec.floats, np.float32)
    spec, model = (
        GradientSpec(PeerId(0), 1, bytes(32), 8, bytes(16)),
        Model(OptimizerSpec(), codec.floats, gradient.copy()),
    )
    packed = codec.encode(gradient, b"")
    made = Contribution.of(codec, spec, packed)
    print(f"{codec.shape}: {sum(map(len, packed)):,} bytes, and {sum(map(len, made.paths)):,} of paths")
    show("pack", lambda: codec.encode(gradient, b""))
    show("clip one tile", lambda: codec.tile(0, packed, 1e9, b""))
    show("optimizer", lambda: model.apply(codec, packed, 1e9))
    show("digests", lambda: list(map(digest, packed)))
    show("root", lambda: roots.of_inputs(codec, spec, packed))
    show(
        "open all",
        lambda: [roots.opens(codec, spec.peer, made.statement(1, c), data) for c, data in enumerate(packed)],
    )
    done = threading.Event()
    rival = threading.Thread(target=lambda: any(iter(lambda: done.is_set(), True)))
    rival.start()
    show("digests, beside busy Python", lambda: list(map(digest, packed)))
    show("root, beside busy Python", lambda: roots.of_inputs(codec, spec, packed))
    done.set()
    rival.join()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--floats", type=int, default=10_000_000)
    parser.add_argument("--columns", type=int, default=33)
    args = parser.parse_args()
    for cut in Shape.by_column, Shape.of:
        measure(Codec(args.floats, args.columns, Precision(4, 4, 4), cut=cut))
