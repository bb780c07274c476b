"""Each attack by 15% of a swarm of real peers. It prints one line for each attack and size.

    python benchmarks/attacks.py --peers 8 20                     every attack
    python benchmarks/attacks.py sign-flip 'drift{"share": 0.001}' --peers 14 --jobs 2

A run is faulty at a fork, a crash, a stall, an honest conviction, a step that differs when it is computed
again, a folder that `swarmgrad verify` refuses, or a liar that is not banned. The exit status is then 1.
"""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

from launching import command, home_of, local, report_of, synthetic, table

from swarmgrad.lab.attacks import BUILT_IN, HEIRS
from swarmgrad.lab.local.report import Report
from swarmgrad.lab.records import open_records
from swarmgrad.protocol.quorums import most_hostile

CALM, FIRST_STEP = "calm", 2


def faults_in(folder: Path, name: str, report: Report) -> list[str]:
    attackers, found = set(report["attackers"]), list(report["violations"])
    if honest := set(report["suspended"]) - attackers:
        found.append(f"honest peers {sorted(honest)} were convicted")
    kind = BUILT_IN.get(HEIRS.get(name, name))
    if kind and kind.punishable and (free := attackers - set(report["banned"])):
        found.append(f"liars {sorted(free)} are not banned")
    with open_records(folder) as records:
        for record in records.steps():
            if not all(part.sound for part in (*record.updates, *record.slices)):
                found.append(f"step {record.step} holds a lie")
    verified = subprocess.run(command("verify", home_of(folder, 0).path), capture_output=True, text=True)
    return [*found, verified.stderr.strip()] if verified.returncode else found


def fight(given: argparse.Namespace, cell: tuple[int, str]) -> tuple[str, bool]:
    peers, attack = cell
    name, brace, settings = attack.partition("{")
    scenario = table("peer", gradient_seconds=given.gradient_seconds, delay_ms=given.delay_ms)
    if name != CALM:
        keys = {"name": name, "count": most_hostile(peers), "first_step": FIRST_STEP}
        scenario += table("attack", json.loads(brace + settings or "{}"), **keys)
    with tempfile.TemporaryDirectory() as scratch:
        folder = (given.dir or Path(scratch)) / f"{name}-{peers}"
        line = local(folder, *synthetic(peers, given.floats, given.steps), "--archive", scenario=scenario)
        with subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as run:
            try:
                complaint = run.communicate(timeout=given.timeout)[1].strip()
            except subprocess.TimeoutExpired:
                run.send_signal(signal.SIGINT)
                complaint = "the time was up"
        report = report_of(folder)
        faults = [complaint] * bool(run.returncode) + faults_in(folder, name, report)
    longest = max(report["step_seconds"], default=0)
    figures = (
        f"{attack:18}{peers:4} peers {report['steps']:4} steps, goodput {report['goodput'] or 0:5.1f}, "
        f"longest step {longest:4.1f} s, {len(report['suspended'])} convicted, {len(report['banned'])} banned"
    )
    return "\n  FAULT: ".join([figures, *faults]), bool(faults)


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("attacks", nargs="*", default=[CALM, *BUILT_IN], help="each may end with its settings in JSON")
    add("--peers", type=int, nargs="+", default=[8, 20])
    add("--steps", type=int, default=20)
    add("--floats", type=int, default=20_000)
    add("--gradient-seconds", type=float, default=0.05)
    add("--delay-ms", type=float, default=0)
    add("--timeout", type=float, default=300, help="the seconds after which a run counts as stalled")
    add("--jobs", type=int, default=1)
    add("--dir", type=Path, help="keep the runs' folders here")
    given, is_faulty = parser.parse_args(), False
    with ProcessPoolExecutor(given.jobs) as pool:
        for line, has_faults in pool.map(partial(fight, given), product(given.peers, given.attacks)):
            print(line, flush=True)
            is_faulty |= has_faults
    return is_faulty


if __name__ == "__main__":
    sys.exit(main())
