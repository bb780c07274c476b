"""Run the real protocol for thousands of peers on simulated home links.

    python benchmarks/large_simulation.py --peers 1800 --steps 3

The vector is short, and each blob takes as long to send as it would with `--floats`. Uplinks and delays are
simulated. Downlinks are unlimited, and clipping, signatures and the optimizer take next to no time.
"""

import argparse
import json
import random
import resource
import statistics
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterable

import numpy as np
from home_links import DELAY_MS, RATE_MBIT

from swarmgrad.lab.simulator import Host, Profile, Simulation
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol import peer
from swarmgrad.protocol.context import Pace
from swarmgrad.protocol.effects import Effect, Note
from swarmgrad.protocol.rules.grid import column_count
from swarmgrad.protocol.step import tiles

SLICE_FLOATS = 256
ENDLESS = 1_000_000
"""A run that ended would mix its closing blocks into the last step's figures."""
SIMULATED_LIMIT_SECONDS = 7 * 86_400


class FullSizePace(Pace):
    """A peer's first guesses go by the vector's length, so they must be those for the full one."""

    def __init__(self, floats: int, slice_bytes: int) -> None:
        super().__init__()
        self._factors = {"step": (3 + floats / 1e6) / 3, "fetch": 1 + slice_bytes / 2**18}

    def typical(self, name: str, default: float, fewest_samples: int = 1) -> float:
        return super().typical(name, default * self._factors.get(name, 1), fewest_samples)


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
    precision = Precision().for_floats(options.floats)
    full, short = (Codec(floats, columns, precision) for floats in (options.floats, SLICE_FLOATS * columns))
    scale = full.size("input") / short.size("input")
    simulation = Simulation(
        profiles, options.seed, steps=ENDLESS, options={"floats": short.floats}, scale=scale
    )
    tiles.SMALL_TILE_BYTES = int(tiles.SMALL_TILE_BYTES / scale)
    for host in simulation.hosts:
        if host.peer:
            host.peer.ctx.pace = FullSizePace(options.floats, full.size("slice"))
    return simulation


def spread(values: Iterable[float]) -> dict[str, float]:
    ordered = sorted(values)
    return {"mean": statistics.fmean(ordered), "median": statistics.median(ordered), "max": ordered[-1]}


class Steps:
    """Follows the log. A step lasts from the first peer's applying the one before to its applying this."""

    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._totals = self._take_totals()
        self.figures: dict[int, dict[str, object]] = {}
        self.hashes: defaultdict[int, Counter[str]] = defaultdict(Counter)
        self.news: Counter[str] = Counter()
        simulation.observers.append(self._observe)

    def _take_totals(self) -> tuple[float, np.ndarray]:
        hosts = self._simulation.hosts
        return self._simulation.now, np.array([(host.sent_messages, host.sent_bytes) for host in hosts])

    def _observe(self, host: Host, effect: Effect) -> None:
        if not isinstance(effect, Note) or host.peer is None:
            return
        if host.number == 0 and "jury" in effect.fields:
            self.news[f"{effect.event}: {effect.fields['reason']}"] += 1
        if effect.event != "applied":
            return
        step, view = effect.fields["step"], host.peer.ctx.view
        self.hashes[step][effect.fields["state_hash"]] += 1
        if step not in self.figures:
            (start, before), self._totals = self._totals, self._take_totals()
            sent = self._totals[1] - before
            self.figures[step] = {
                "step": step,
                "blocks": view.state.height,
                "grid": (view.grid.rows, view.grid.columns),
                "seconds": self._simulation.now - start,
                "gradients_used": effect.fields["gradients"],
                "messages": spread(sent[:, 0]),
                "upload_bytes": spread(sent[:, 1]),
                "links": spread(len(other.links) for other in self._simulation.hosts),
            }

    def run(self, step: int) -> dict[str, object]:
        """Until every peer has applied `step`."""
        simulation, hashes = self._simulation, self.hashes[step]
        if not simulation.run_until(lambda: hashes.total() == len(simulation.hosts), SIMULATED_LIMIT_SECONDS):
            sys.exit(f"only {hashes.total()} peers applied step {step}")
        return self.figures[step] | {
            "state_hashes": len(hashes),
            "news": self.news,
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
        "--heartbeat-seconds", type=float, default=20, help=f"real peers use {peer.HEARTBEAT_SECONDS}"
    )
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    peer.HEARTBEAT_SECONDS = options.heartbeat_seconds
    steps = Steps(build(options))
    for step in range(1, options.steps + 1):
        print(json.dumps({"peers": options.peers} | steps.run(step)), flush=True)


if __name__ == "__main__":
    main()
