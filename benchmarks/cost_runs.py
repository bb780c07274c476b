"""Measure one real swarm on this machine, and print it as a line for cost_runs.jsonl.

python benchmarks/cost_runs.py --peers 16 --floats 4000000 --mbit 2 10 --use fit
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import home_links


def scenario(options: argparse.Namespace) -> str:
    precision = "[precision]\ninput_bits = {}\ntile_bits = {}\nslice_bits = {}\n".format(*options.bits)
    if not options.mbit:
        return precision
    home_links.RATE_MBIT = options.mbit
    return f"{home_links.scenario(options.peers, options.seed)}\n{precision}"


def measure(folder: Path, options: argparse.Namespace) -> dict[str, object]:
    path, run = folder / "scenario.toml", folder / "run"
    path.write_text(scenario(options), encoding="utf-8")
    sizes = [f"--{name}={getattr(options, name)}" for name in ("peers", "floats", "steps")]
    local = ["swarmgrad", "local", "--task=synthetic", f"--dir={run}", f"--scenario={path}", *sizes]
    subprocess.run([sys.executable, "-m", *local], check=True, stdout=subprocess.DEVNULL)
    report = json.loads((run / "report.json").read_bytes())
    job = {"peers": options.peers, "floats": options.floats, "bits": options.bits}
    measured = {
        "upload": round(report["upload_bytes_per_peer_step"]),
        "memory": report["peak_memory_bytes"],
        "disk": sum(pack.stat().st_size for pack in run.glob("peers/0/packs/*.pack")) // options.steps,
    }
    # Emulating a link costs CPU of its own, and without links a step's time says nothing of them.
    if options.mbit:
        job["mbit"], measured["step"] = options.mbit, round(report["median_step_seconds"], 3)
    else:
        measured["cpu"] = round(report["cpu_seconds_per_peer_step"], 4)
    return {"use": options.use, "job": job, "measured": measured}


def main() -> None:
    parser = argparse.ArgumentParser(description="Measure one run for the cost model.")
    parser.add_argument("--peers", type=int, required=True)
    parser.add_argument("--floats", type=int, required=True)
    parser.add_argument("--bits", type=int, nargs=3, default=(3, 3, 4), help="for inputs, tiles and slices")
    parser.add_argument("--mbit", type=int, nargs=2, help="emulate home links in this range of rates")
    parser.add_argument("--steps", type=int, default=10, help="fewer than 32, which saves a checkpoint")
    parser.add_argument("--seed", type=int, default=0, help="of the links")
    parser.add_argument("--use", choices=("fit", "test"), required=True)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        print(json.dumps(measure(Path(folder), options)))


if __name__ == "__main__":
    main()
