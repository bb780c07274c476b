"""The wide-area benchmark: home links, NAT, uneven gradients, churn and attackers.

    python benchmarks/wide_area.py simulate home home-attacked --seeds 3
    python benchmarks/wide_area.py run home-attacked --peers 40 --floats 2000000
    python benchmarks/wide_area.py scenario far-attacked > far.toml
    python benchmarks/wide_area.py show far-attacked --report report.json

cases.py has the cases, and an option changes any of their settings. `run` starts real processes on this
machine, with emulated links. To compare with a release, give that release's interpreter as `--python`.
`shaped` runs them behind real routers and queues, in network namespaces, and needs root.
`scenario` and `show` serve a run on several machines, by swarm.py.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import redirect_stdout
from dataclasses import fields, replace
from io import StringIO
from math import ceil
from pathlib import Path

import msgspec
from cases import CASES, Case
from launching import local, report_of, synthetic
from simulating import precision_of, simulate

from swarmgrad.cli import local as local_command
from swarmgrad.lab.internet import Line, internet
from swarmgrad.lab.local.plan import Plan
from swarmgrad.lab.local.report import Report
from swarmgrad.lab.local.scenario import Scenario, Traits
from swarmgrad.lab.local.sites import Houses
from swarmgrad.node.setup import workload
from swarmgrad.numeric.codec import Codec
from swarmgrad.protocol.types.run import Rules

FEWEST_ROUND_TRIPS = 3
"""Shares, inputs, shares again, slices, and a vote there and back."""


def plan_of(case: Case) -> Plan:
    scenario = msgspec.toml.decode(case.scenario(), type=Scenario)
    return Plan(peers=case.peers, floats=case.floats, steps=case.steps, seed=case.seed, scenario=scenario)


def roofline_seconds(case: Case, honest: list[Traits]) -> float:
    """The shortest step of one batch for each peer that the honest links allow, with no time for sums.

    Each crew computes its share of the batches. On average a member then uploads one update and one
    aggregate. Bytes and round trips can overlap.
    """
    crews = workload.crews(Rules(), case.peers, case.peers)
    bits = 8 * Codec(case.floats, 1, precision_of(plan_of(case))).size("input") * (1 - 1 / crews)
    rate = statistics.fmean(1e6 * (peer.upload_mbit or float("inf")) for peer in honest)
    computing = statistics.fmean(case.gradient_seconds) * (
        1 if case.local_steps > 1 else ceil(case.peers / crews)
    )
    return computing + max(2 * bits / rate, FEWEST_ROUND_TRIPS * round_trip(case))


def round_trip(case: Case) -> float:
    return 2 * statistics.fmean(case.delay_ms) / 1000


def describe(name: str, case: Case, report: Report, *, marks: bool) -> str:
    scenario, seconds = plan_of(case).scenario, report["step_seconds"]
    honest = [scenario.traits(number) for number in range(case.honest)]
    best, median = roofline_seconds(case, honest), report["median_step_seconds"]
    upload, most = report["upload_bytes_per_peer_step"], max(report["honest_gradients"])
    lines = [
        f"{name}, {case.peers} x {case.floats:,}, seed {case.seed}: goodput {report['goodput']:.2f}/s "
        f"(roofline {most / best:.1f}), {report['honest_share']:.1%} of honest work used, "
        f"{report.get('working_share') or float('nan'):.0%} of honest members at work",
        f"  step: median {median:.2f} s (roofline {best:.2f}), p99 {report['p99_step_seconds']:.2f}, "
        f"longest {max(seconds):.2f}; {report['late_rounds']} blocks needed a later round",
        f"  {report['failed_tries']} tries failed; {len(report['suspended'])} peers convicted, "
        f"{len(report['banned'])} banned",
        f"  per peer and step: {upload / 1e6:.2f} MB sent; {report['median_links']:.0f} links",
    ]
    if cpu := report["cpu_seconds_per_peer_step"]:
        lines[-1] += f"; {cpu:.3f} CPU-s"
    if all(peer.upload_mbit for peer in honest):
        capacity = statistics.fmean(peer.upload_mbit for peer in honest) * 1e6 / 8
        lines[-1] += f"; uplinks {upload / statistics.fmean(seconds) / capacity:.0%} busy"
    if round_trip(case):
        lines[-1] += f"; {median / round_trip(case):.1f} round trips"
    if marks:
        lines.append("  marks: " + ", ".join(f"{k} {at:.2f}" for k, at in report["median_marks"].items()))
        lines.append("  steps: " + " ".join(f"{took:.1f}" for took in seconds))
    return "\n".join([*lines, *(f"  BROKEN: {violation}" for violation in report["violations"])])


def run_in_houses(case: Case, options: argparse.Namespace, words: list[str]) -> None:
    """`swarmgrad local`, with the kernel's TCP, NAT and queues in place of the emulated links."""

    def line(peer: Traits) -> Line:
        router = "open" if not peer.nat else "drop" if peer.punch_odds else "random"
        return Line(
            router, peer.upload_mbit, peer.download_mbit, peer.delay_ms, options.loss, not options.cubic
        )

    parser, scenario = argparse.ArgumentParser(), plan_of(case).scenario
    local_command.configure(parser)
    with (
        internet([line(scenario.traits(n)) for n in range(case.peers)]) as houses,
        redirect_stdout(StringIO()),
    ):
        local_command.run(parser.parse_args(words), Houses(houses))


def measure(options: argparse.Namespace, case: Case) -> Report:
    if options.command == "show":
        return json.loads(options.report.read_bytes())
    if options.command == "simulate":
        return simulate(plan_of(case))[0]
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.dir or Path(scratch, "run")
        size = synthetic(case.peers, case.floats, case.steps)
        _, *line = local(folder, *size, "--seed", case.seed, scenario=case.scenario())
        if options.command == "shaped":
            run_in_houses(case, options, line[line.index("local") + 1 :])
        else:
            subprocess.run([options.python, *line], check=True, stdout=subprocess.DEVNULL)
        return report_of(folder)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("command", choices=["simulate", "run", "shaped", "scenario", "show"])
    add("cases", nargs="+", choices=CASES)
    add("--seeds", type=int, default=1, help="repeat each case with this many seeds")
    add("--jobs", type=int, default=1, help="how many to run at once")
    add("--marks", action="store_true", help="also print where a step's time goes, and each step's time")
    add("--python", default=sys.executable, help="the interpreter that `run` starts the swarm with")
    add("--loss", type=float, default=0.001, help="the share of packets that a `shaped` line loses")
    add("--cubic", action="store_true", help="the `shaped` machines do not let programs choose BBR")
    add("--dir", type=Path, help="keep the folder of a `run` here")
    add("--report", type=Path, default=Path("report.json"), help="what `show` reads")
    for setting in fields(Case):
        pair = isinstance(setting.default, tuple)
        kind = {"type": float, "nargs": 2} if pair else {"type": setting.type}
        add(f"--{setting.name.replace('_', '-')}", **kind)
    return parser


def main() -> None:
    parser = _parser()
    options = parser.parse_args()
    changes = {s.name: value for s in fields(Case) if (value := getattr(options, s.name)) is not None}
    chosen = [(name, replace(CASES[name], **changes)) for name in options.cases]
    runs = [(name, replace(case, seed=case.seed + n)) for name, case in chosen for n in range(options.seeds)]
    if len(runs) > 1 and (options.dir or options.command in ("scenario", "show")):
        parser.error("give one case and one seed")
    if options.command == "scenario":
        print(runs[0][1].scenario(), end="")
        return
    with ProcessPoolExecutor(options.jobs) as pool:
        reports = [pool.submit(measure, options, case) for _, case in runs]
        for (name, case), report in zip(runs, reports, strict=True):
            print(describe(name, case, report.result(), marks=options.marks), flush=True)


if __name__ == "__main__":
    main()
