"""Run the real protocol for thousands of peers on simulated home links.

    python benchmarks/large_simulation.py --peers 1800 --steps 3

The vector is short, and each blob takes as long to send as it would with `--floats`. Uplinks and delays are
simulated. Downlinks are unlimited, and clipping, signatures and the optimizer take next to no time.
"""

import argparse
import gc
import json
import random
import resource
import statistics
import sys
import time
from collections import Counter
from collections.abc import Iterable
from functools import lru_cache

from home_links import DELAY_MS, RATE_MBIT

from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol import messages, peer, tiles
from swarmgrad.protocol.context import Pace
from swarmgrad.protocol.grid import column_count

SLICE_FLOATS = 256
SIMULATED_LIMIT_SECONDS = 7 * 86_400


class FullSizePace(Pace):
    """A peer's first guesses go by the vector's length, so they must be those for the full one."""

    def __init__(self, floats: int, slice_bytes: int) -> None:
        super().__init__()
        self._factors = {"step": (3 + floats / 1e6) / 3, "fetch": 1 + slice_bytes / 2**18}

    def typical(self, name: str, default: float) -> float:
        return super().typical(name, default * self._factors.get(name, 1))


def build(options: argparse.Namespace) -> Simulation:
    draws = random.Random(options.seed)
    profiles = [
        Profile(
            gradient_seconds=options.gradient_seconds,
            upload_bytes_per_second=draws.uniform(*options.mbit) * 1e6 / 8,
            delay_seconds=draws.uniform(*DELAY_MS) / 1000,
        )
        for _ in range(options.peers)
    ]
    columns = column_count(options.peers, options.peers)
    full, short = (Codec(floats, columns, Precision()) for floats in (options.floats, SLICE_FLOATS * columns))
    scale = full.size("input") / short.size("input")
    simulation = Simulation(
        profiles, options.seed, steps=options.steps, options={"floats": short.floats}, scale=scale
    )
    tiles.SMALL_TILE_BYTES = int(tiles.SMALL_TILE_BYTES / scale)
    for host in simulation.hosts:
        if host.peer:
            host.peer.ctx.pace = FullSizePace(options.floats, full.size("slice"))
    return simulation


def spread(values: Iterable[float]) -> dict[str, float]:
    ordered = sorted(values)
    return {"mean": statistics.fmean(ordered), "median": statistics.median(ordered), "max": ordered[-1]}


def summarise(simulation: Simulation, step: int) -> dict[str, object]:
    """The figures per step are means over all steps so far."""
    hosts = simulation.hosts
    applied = [(when, note.fields) for when, _, note in simulation.notes if note.event == "applied"]
    first = {fields["step"]: when for when, fields in reversed(applied)}
    view = next(host.peer.ctx.view for host in hosts if host.peer and simulation.step_of(host) >= step)
    return {
        "peers": len(hosts),
        "step": step,
        "rows": view.grid.rows,
        "columns": view.grid.columns,
        "step_seconds": first[step] - first.get(step - 1, 0),
        "state_hashes": len({fields["state_hash"] for _, fields in applied if fields["step"] == step}),
        "gradients_used": next(fields["gradients"] for _, fields in applied if fields["step"] == step),
        "blocks": view.state.height,
        "news": Counter(
            f"{note.event}: {note.fields['reason']}"
            for _, number, note in simulation.notes
            if number == 0 and "jury" in note.fields
        ),
        "messages_per_step": spread(host.sent_messages / step for host in hosts),
        "upload_bytes_per_step": spread(host.sent_bytes / step for host in hosts),
        "links": spread(len(host.links) for host in hosts),
        "simulator_cpu_seconds": time.process_time(),
        "simulator_peak_bytes": 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss,
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description="Simulate a large swarm, and print a JSON line for each step."
    )
    parser.add_argument("--peers", type=int, default=1800)
    parser.add_argument("--steps", type=int, default=3)
    parser.add_argument("--floats", type=int, default=1_300_000_000)
    parser.add_argument("--mbit", type=float, nargs=2, default=RATE_MBIT, help="the range of uplinks")
    parser.add_argument("--gradient-seconds", type=float, default=30)
    parser.add_argument(
        "--heartbeat-seconds",
        type=float,
        default=peer.HEARTBEAT_SECONDS,
        help="more makes the simulator faster",
    )
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    peer.HEARTBEAT_SECONDS = options.heartbeat_seconds
    # A column's members then share one decoded copy of each tile's list of inputs.
    messages.read_sent = lru_cache(4 * options.peers)(messages.read_sent)
    # Full collections would walk every peer's objects again and again, so collect once a step.
    gc.disable()
    simulation = build(options)
    applied, read = [0] * (options.steps + 1), 0

    def all_applied(step: int) -> bool:
        nonlocal read
        for _, _, note in simulation.notes[read:]:
            if note.event == "applied":
                applied[note.fields["step"]] += 1
        read = len(simulation.notes)
        return applied[step] == options.peers

    for step in range(1, options.steps + 1):
        if not simulation.run_until(lambda: all_applied(step), SIMULATED_LIMIT_SECONDS):  # noqa: B023
            sys.exit(f"only {applied[step]} peers applied step {step}")
        print(json.dumps(summarise(simulation, step)), flush=True)
        gc.collect()


if __name__ == "__main__":
    main()
