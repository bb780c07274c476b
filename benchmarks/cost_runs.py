"""Measure the runs behind the cost model on this machine, and show how well the refitted model does.

    python benchmarks/cost_runs.py              # all of them: about 20 minutes, and best on an idle machine
    python benchmarks/cost_runs.py --peers 1 40 --cost cpu

Each result replaces its predecessor in cost_runs.jsonl. Other lines stay if they have a note,
which says where they come from.
"""

import argparse
import tempfile
from itertools import chain
from pathlib import Path

import cost_model
import msgspec
from cost_model import Job, Record
from launching import run_swarm, synthetic

STEPS = 10
"""Too few for a checkpoint."""
M = 1_000_000
SERIES = {
    "fit": [
        Job(8, M), Job(8, 10 * M), Job(16, 4 * M, (4, 4, 4)), Job(32, 2 * M, (2, 3, 3)), Job(40, 5 * M),
        Job(64, M // 2), Job(128, M), Job(128, 4 * M), Job(400, M // 4),
        Job(8, M // 5, mbit=(20, 100)), Job(32, M // 10, mbit=(20, 100), seed=1),
        Job(8, M, mbit=(2, 10), seed=2), Job(16, M, (4, 4, 4), (2, 10), seed=3),
        Job(24, 2 * M, (2, 3, 3), (4, 20), seed=4), Job(20, M, mbit=(5, 6), seed=5),
        Job(36, M, mbit=(3, 30), seed=6), Job(64, M, mbit=(4, 20), seed=7),
    ],
    "test": [
        Job(12, 20 * M), Job(48, 5 * M), Job(100, M), Job(128, 10 * M), Job(1000, M),
        Job(12, 2 * M, mbit=(4, 20), seed=10), Job(40, M, mbit=(2, 10), seed=11),
        Job(100, M // 2, mbit=(2, 10), seed=12), Job(30, M, mbit=(8, 10), seed=13),
        Job(16, 10 * M, mbit=(20, 100), seed=14),
    ],
}  # fmt: skip


def measure(job: Job, folder: Path) -> dict[str, float]:
    run = folder / "run"
    precision = "[precision]\ninput_bits = {}\ntile_bits = {}\nslice_bits = {}\n".format(*job.bits)
    report = run_swarm(run, *synthetic(job.peers, job.floats, STEPS), scenario=job.scenario + precision)
    measured = {
        "upload": round(report["upload_bytes_per_peer_step"]),
        "memory": report["peak_memory_bytes"],
        "disk": sum(pack.stat().st_size for pack in run.glob("peers/0/packs/*.pack")) // STEPS,
    }
    # Emulating a link costs CPU of its own, and without links a step's time says nothing of them.
    if job.mbit:
        return measured | {"step": round(report["median_step_seconds"], 3)}
    return measured | {"cpu": round(report["cpu_seconds_per_peer_step"], 4)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peers", type=int, nargs=2, default=(1, 1000), help="only runs in this range")
    parser.add_argument("--cost", choices=("cpu", "step"), help="only runs without links, or with them")
    options = parser.parse_args()
    for use, jobs in SERIES.items():
        for job in jobs:
            cost = "step" if job.mbit else "cpu"
            if options.peers[0] <= job.peers <= options.peers[1] and options.cost in (None, cost):
                with tempfile.TemporaryDirectory() as folder:
                    record = Record(use, job, measure(job, Path(folder)))
                runs = (old for old in cost_model.read_runs() if old.machine or old.job != job)
                kept = [old for old in runs if old.note or old.job in chain(*SERIES.values())]
                cost_model.RUNS.write_bytes(msgspec.json.Encoder().encode_lines([*kept, record]))
    cost_model.print_errors(cost_model.read_runs())


if __name__ == "__main__":
    main()
