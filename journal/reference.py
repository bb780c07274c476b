"""The two rivals that the swarm is measured against, one process per peer on torch.distributed with gloo.

    python journal/reference.py --method btard --peers 16 --floats 10_000_000 --steps 5

`btard` is the aggregation of yandex-research/btard, written from a description of it. `all_reduce` is
the unprotected limit. Neither pays for encryption, audits, disk writes or an optimizer.

Only the exchange is timed: start-up, one warm-up step and making gradients are left out. A step lasts
from the first peer's start to the last peer's end. The result is one line of JSON.
"""

import argparse
import json
import math
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from datetime import timedelta
from pathlib import Path

import msgspec
import psutil
import torch
import torch.distributed as dist
from shaped_network import INTERFACE, read_links, shaped_network

from swarmgrad.errors import UserError

TOLERANCE = 1e-6
# float32 rounding can keep the change above the tolerance for ever.
MAX_PASSES = 20
# Each coordinate of a gradient is a shared signal plus noise, and each has this norm over the vector.
NOISE_NORM = 1.0


class Sample(msgspec.Struct):
    """What one peer measured in one step. The monotonic clock is shared by a machine's processes."""

    start_s: float
    end_s: float
    cpu_s: float
    upload_bytes: int
    clipping_passes: int
    checksum: float


def centered_clip(inputs: torch.Tensor, radius: float) -> tuple[torch.Tensor, int]:
    """Return the fixed point of centered clipping over the rows, and the passes that it took."""
    center = inputs.median(dim=0).values
    passes, change = 0, math.inf
    while change >= TOLERANCE and passes < MAX_PASSES:
        offsets = inputs - center
        scales = (radius / offsets.norm(dim=1, keepdim=True)).clamp(max=1.0)
        move = (offsets * scales).mean(dim=0)
        center += move
        passes, change = passes + 1, float(move.norm())
    return center, passes


def btard(gradient: torch.Tensor) -> int:
    """Each peer clips one slice of all gradients, and then all gather the slices."""
    peers, me = dist.get_world_size(), dist.get_rank()
    slices = list(gradient.view(peers, -1))
    inputs = torch.empty(peers, len(slices[0]))
    scatters = [
        dist.scatter(inputs[sender], slices if sender == me else None, src=sender, async_op=True)
        for sender in range(peers)
    ]
    for scatter in scatters:
        scatter.wait()
    # The radius is the typical distance of an honest slice from the mean.
    center, passes = centered_clip(inputs, radius=NOISE_NORM / math.sqrt(peers))
    dist.barrier()
    dist.all_gather(slices, center)
    return passes


def all_reduce(gradient: torch.Tensor) -> int:
    dist.all_reduce(gradient)
    gradient /= dist.get_world_size()
    return 0


# A method replaces the gradient with the aggregate, and returns its number of clipping passes.
METHODS: dict[str, Callable[[torch.Tensor], int]] = {"btard": btard, "all_reduce": all_reduce}


def make_gradient(floats: int, peers: int, rank: int) -> torch.Tensor:
    padded = math.ceil(floats / peers) * peers
    gradient = torch.randn(padded, generator=torch.Generator().manual_seed(0))
    gradient += torch.randn(padded, generator=torch.Generator().manual_seed(1 + rank))
    return gradient.mul_(NOISE_NORM / math.sqrt(padded))


def timed_step(method: str, gradient: torch.Tensor) -> Sample:
    process = psutil.Process()
    # gloo writes to its sockets with writev, so the kernel's count of written bytes is the upload.
    dist.barrier()
    written, cpu_s, start_s = process.io_counters().write_chars, time.process_time(), time.monotonic()
    passes = METHODS[method](gradient)
    end_s, cpu_s = time.monotonic(), time.process_time() - cpu_s
    upload_bytes = process.io_counters().write_chars - written
    # A peer that ran ahead would take processor time from those that are still being timed.
    dist.barrier()
    return Sample(start_s, end_s, cpu_s, upload_bytes, passes, float(gradient.sum()))


def run_peer(options: argparse.Namespace) -> None:
    torch.set_num_threads(1)
    file_store = f"file://{options.folder}/store"
    dist.init_process_group(
        "gloo", file_store, rank=options.rank, world_size=options.peers, timeout=timedelta(minutes=15)
    )
    original = make_gradient(options.floats, options.peers, options.rank)
    gradient = torch.empty_like(original)
    samples = [timed_step(options.method, gradient.copy_(original)) for _ in range(1 + options.steps)]
    (options.folder / f"{options.rank}.json").write_bytes(msgspec.json.encode(samples[1:]))
    dist.destroy_process_group()


def run_swarm(options: argparse.Namespace) -> list[list[Sample]]:
    """Start the peers and return each one's samples. Nothing is left behind, even after a failure."""
    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        prefixes: list[list[str]] = [[]] * options.peers
        if options.links:
            prefixes = cleanup.enter_context(shaped_network(read_links(options.links, options.peers)))
        environment = os.environ | {
            "GLOO_SOCKET_IFNAME": INTERFACE if options.links else "lo",
            "OMP_NUM_THREADS": "1",
            "OPENBLAS_NUM_THREADS": "1",
        }
        processes = []
        for rank, prefix in enumerate(prefixes):
            command = [*prefix, sys.executable, *sys.argv, f"--rank={rank}", f"--folder={folder}"]
            processes.append(cleanup.enter_context(subprocess.Popen(command, env=environment)))
            cleanup.callback(processes[-1].kill)
        wait_for(processes)
        return [
            msgspec.json.decode((folder / f"{rank}.json").read_bytes(), type=list[Sample])
            for rank in range(options.peers)
        ]


def wait_for(processes: list[subprocess.Popen[bytes]]) -> None:
    """Stop at the first failure, since gloo would keep the others waiting until its timeout."""
    while True:
        codes = [process.poll() for process in processes]
        if any(codes):
            raise UserError("a peer failed: see its error above, or try fewer peers if memory ran out")
        if None not in codes:
            return
        time.sleep(0.2)


def summarize(by_peer: list[list[Sample]]) -> dict[str, float]:
    steps = list(zip(*by_peer, strict=True))
    if any(len({sample.checksum for sample in step}) > 1 for step in steps):
        raise RuntimeError("peers ended a step with different aggregates")
    seconds = sorted(max(s.end_s for s in step) - min(s.start_s for s in step) for step in steps)
    samples = [sample for step in steps for sample in step]
    return {
        "median_step_s": round(statistics.median(seconds), 4),
        "p99_step_s": round(seconds[math.ceil(0.99 * len(seconds)) - 1], 4),
        "gradients_per_s": round(len(samples) / sum(seconds), 3),
        "cpu_s_per_peer_step": round(statistics.fmean(s.cpu_s for s in samples), 4),
        "upload_bytes_per_peer_step": round(statistics.fmean(s.upload_bytes for s in samples)),
        "clipping_passes": round(statistics.fmean(s.clipping_passes for s in samples), 2),
    }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description="Time btard's method or plain all_reduce over gloo.")
    parser.add_argument("--method", choices=METHODS, default="btard")
    parser.add_argument("--peers", type=int, default=8)
    parser.add_argument("--floats", type=int, default=10_000_000)
    parser.add_argument("--steps", type=int, default=3)
    parser.add_argument("--links", type=Path, help="from wide_area.py: applies its rates, no delay")
    parser.add_argument("--rank", type=int, help=argparse.SUPPRESS)
    parser.add_argument("--folder", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.peers < 2 or options.floats < 1 or options.steps < 1:
        parser.error("give at least 2 peers, 1 float and 1 step")
    return options


def main() -> None:
    options = parse_options()
    if options.rank is not None:
        run_peer(options)
        return
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that clean-up runs
    try:
        figures = summarize(run_swarm(options))
    except UserError as error:
        sys.exit(str(error))
    except KeyboardInterrupt:
        sys.exit("interrupted")
    case = {name: getattr(options, name) for name in ("method", "peers", "floats", "steps")}
    print(json.dumps(case | {"links": "rates, no delay" if options.links else "loopback"} | figures))


if __name__ == "__main__":
    main()
