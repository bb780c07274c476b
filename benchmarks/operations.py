"""Time start-up, catch-up, `verify` and `export`, at a usual size and at ten times that.

    python benchmarks/operations.py                      # all four cases
    python benchmarks/operations.py --case 1000000 208   # floats, steps

Each case trains four peers, then launches them again for one more step, one of them with an empty disk.
The default cases end 16 steps after a checkpoint, so that each has as much to replay.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from launching import command, events_of, home_of, run_swarm, synthetic

from swarmgrad.lab.local.faults import lose_disk
from swarmgrad.node.home import Home

CASES = [(1_000_000, 208), (10_000_000, 208), (10_000, 1008), (10_000, 10_000)]
PEERS = 4
Figures = dict[str, float]


def timed(line: list[str]) -> Figures:
    start = time.monotonic()
    with subprocess.Popen(line, stdout=subprocess.DEVNULL) as process:
        _, status, usage = os.wait4(process.pid, 0)
    if status:
        sys.exit(f"failed: {' '.join(line)}")
    return {
        "seconds": time.monotonic() - start,
        "cpu_seconds": usage.ru_utime + usage.ru_stime,
        "memory_bytes": 1024 * usage.ru_maxrss,
    }


def last_start(home: Home, steps: int) -> Figures:
    """From the peer's last launch until it applies a step past `steps`. Wall time omits opening its disk."""
    events = events_of(home)
    started = [event for event in events if event["event"] == "started"][-1]
    applied = next(event for event in events if event["event"] == "applied" and event["step"] > steps)
    return {
        "seconds": applied["time"] - started["time"],
        "cpu_seconds": applied["cpu_seconds"],
        "memory_bytes": applied["memory_bytes"],
    }


def measure(folder: Path, floats: int, steps: int) -> dict[str, Figures]:
    run = folder / "run"
    keeper, loser = home_of(run, 1), home_of(run, PEERS - 1)
    run_swarm(run, *synthetic(PEERS, floats, steps))
    figures = {
        "verify": timed(command("verify", keeper.path)),
        "export": timed(command("export", keeper.path, folder / "model.safetensors")),
    }
    lose_disk(loser)
    run_swarm(run, "--steps", steps + 1)
    return figures | {"start-up": last_start(keeper, steps), "catch-up": last_start(loser, steps)}


def main() -> None:
    parser = argparse.ArgumentParser(description="Time the operations around training.")
    parser.add_argument("--case", type=int, nargs=2, action="append", metavar=("FLOATS", "STEPS"))
    parser.add_argument("--scratch", type=Path, help="needs 8 GB (default: the system's temporary folder)")
    options = parser.parse_args()
    for floats, steps in options.case or CASES:
        with tempfile.TemporaryDirectory(dir=options.scratch) as folder:
            for operation, figures in measure(Path(folder), floats, steps).items():
                rounded = {name: round(value, 2) for name, value in figures.items()}
                print(
                    json.dumps({"floats": floats, "steps": steps, "operation": operation} | rounded),
                    flush=True,
                )


if __name__ == "__main__":
    main()
