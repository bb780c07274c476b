"""Each attack by 15% of a swarm, singly and all at once, at each size. Prints one JSON line for each cell.

    python benchmarks/attacks.py --jobs 4                         the whole matrix
    python benchmarks/attacks.py --real 100 --shard 1/6           a sixth of one column
    python benchmarks/attacks.py sign-flip 'cry-wolf{"gross": false}' --simulated 20 --seeds 3
    python benchmarks/attacks.py --summarise lines.jsonl          a table of earlier output

A cell is faulty at a fork, an honest ban, an unaudited commit, a stall, a crash, a shift above the radius, a
ban that `swarmgrad verify` does not confirm, or tampering that it accepts. A run goes on past `--steps` while
a peer that has signed a provable lie is unbanned, and lists under "free" those that outlast `--max-steps`.
The exit status is 1 if a cell is faulty, and otherwise 2 if a liar is free.
"""

import argparse
import json
import resource
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import asdict, dataclass
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from statistics import mean
from typing import Any
from unittest.mock import patch

import attack_checks as checks
from launching import events_of, home_of, local, report_of, synthetic, table
from swarmgrad.protocol.disputes.exhibits import Exhibits

from swarmgrad.errors import UserError
from swarmgrad.lab.attacks import BUILT_IN, check_attack
from swarmgrad.lab.attacks.skirmish import FIRST_STEP, Skirmish
from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.records import open_records, simulated_records
from swarmgrad.protocol.quorums import most_hostile

CALM = "calm"
COLUMNS = [("real", 8), ("real", 20), ("real", 100), ("simulated", 1000)]
Line = dict[str, Any]


def usual_steps(peers: int) -> tuple[int, int]:
    """The fewest and the most. The one attacker among 8 peers needs 92 steps to play every kind."""
    return (100, 400) if peers <= 20 else (20, 160) if peers <= 200 else (8, 30)


@dataclass(frozen=True)
class Cell:
    host: str
    peers: int
    attack: str
    seed: int
    min_steps: int
    max_steps: int
    floats: int
    gradient_seconds: float

    @property
    def attackers(self) -> set[int]:
        return set(range(self.peers - most_hostile(self.peers), self.peers))


@dataclass
class Outcome:
    steps: int
    goodput: float
    """Honest gradients a second, over the first `min_steps`."""
    banned: set[int]
    suspended: set[int]
    lies: dict[int, list[Line]]
    shifts: dict[str, float]
    witness: Path
    faults: list[str]


def parse_attack(text: str) -> tuple[str, dict[str, Any]]:
    name, brace, settings = text.partition("{")
    return name, json.loads(brace + settings or "{}")


def in_simulator(cell: Cell, folder: Path) -> Outcome:
    name, settings = parse_attack(cell.attack)
    skirmish = Skirmish(
        None if name == CALM else name, cell.peers, cell.max_steps, cell.seed, settings,
        gradient_seconds=cell.gradient_seconds, task_options={"floats": cell.floats}, archive=True,
        true_id=True,
    )  # fmt: skip

    liars: set[int] = set()
    """Those who had lied when the last step was chosen. One who begins after that is given no time."""

    def nearly_done() -> bool:
        """The blocks after the last step finish the open cases, and cost less to simulate than steps."""
        liars.update(skirmish.lies)
        if cell.min_steps - 2 not in skirmish.applied_at:
            return False
        state = skirmish.checker.view.state
        parties = {peer for case in state.trials.cases.values() for peer in (case.accuser, *case.accused)}
        return liars <= state.membership.banned | parties

    # Every owner archives its tiles, for the shifts. Only the witness also seeks out what others do not keep.
    with patch.object(Exhibits, "archiving", property(lambda exhibits: exhibits._ctx.me == 0)):
        skirmish.run_until(nearly_done, further=2)
    lies = {peer: told for peer, told in skirmish.lies.items() if peer in liars or peer in skirmish.banned}
    checks.export(skirmish.simulation, folder / "witness")
    shifts = checks.measure_shifts(simulated_records(skirmish.simulation), cell.attackers)
    return Outcome(
        skirmish.steps, skirmish.goodput_through(cell.min_steps), set(skirmish.banned),
        set(skirmish.suspended), lies, shifts, folder / "witness", [],
    )  # fmt: skip


def _scenario(cell: Cell) -> str:
    name, settings = parse_attack(cell.attack)
    machines = table("peer", gradient_seconds=cell.gradient_seconds)
    attack = table("attack", settings, name=name, count=len(cell.attackers), first_step=FIRST_STEP)
    return machines if name == CALM else machines + attack


def on_processes(cell: Cell, folder: Path) -> Outcome:
    run = folder / "run"

    def train(steps: int) -> Line:
        """A later call resumes the same run."""
        options = *synthetic(cell.peers, cell.floats, steps), "--seed", cell.seed, "--archive"
        patience = 120 + steps * (5 + 10 * cell.gradient_seconds + cell.peers / 10)
        command = ["timeout", str(patience), *local(run, *options, scenario=_scenario(cell))]
        ran = subprocess.run(command, capture_output=True, text=True)
        if ran.returncode:
            raise BrokenPromise(f"exit {ran.returncode}: {(ran.stdout + ran.stderr)[-300:]}")
        return report_of(run)

    def lies() -> dict[int, list[Line]]:
        logs = {peer: events_of(home_of(run, peer)) for peer in cell.attackers}
        told = {peer: [e for e in log if e["event"] == "lied"] for peer, log in logs.items()}
        return {peer: events for peer, events in told.items() if events}

    report = train(steps := cell.min_steps)
    # Attackers add nothing to goodput, so their calm stand-ins must not either.
    goodput = report["goodput"] * (1 - len(cell.attackers) / cell.peers if cell.attack == CALM else 1)
    while steps < cell.max_steps and lies().keys() - set(report["banned"]):
        report = train(steps := min(2 * steps, cell.max_steps))
    crashed = [log.parent.name for log in run.glob("peers/*/output.log") if "Traceback" in log.read_text()]
    with open_records(run) as records:
        shifts = checks.measure_shifts(records, cell.attackers)
    return Outcome(
        steps, goodput, set(report["banned"]), set(report["suspended"]), lies(), shifts, run / "peers/0",
        [f"peer {number} crashed" for number in crashed],
    )  # fmt: skip


def judge(cell: Cell, outcome: Outcome) -> Line:
    command = checks.VERIFY_REAL if cell.host == "real" else checks.VERIFY_SIMULATED
    evidence, faults = checks.check_evidence(outcome.witness, command, len(outcome.banned))
    if outcome.shifts["worst_shift"] > 1:
        faults.append("a slice moved by more than its radius")
    free = [lies for peer, lies in outcome.lies.items() if peer not in outcome.banned]
    return {
        "faults": outcome.faults + faults,
        "steps": outcome.steps,
        "goodput": round(outcome.goodput, 2),
        **outcome.shifts,
        "liars": len(outcome.lies),
        "banned": len(outcome.banned),
        "free": Counter(lies[-1]["attack"] for lies in free),
        **evidence,
        "attackers_suspended": len(outcome.suspended & cell.attackers),
        "honest_suspended": len(outcome.suspended - cell.attackers),
    }


def run_cell(cell: Cell) -> Line:
    start = time.monotonic()
    with tempfile.TemporaryDirectory() as folder:
        try:
            found = judge(cell, (on_processes if cell.host == "real" else in_simulator)(cell, Path(folder)))
        except (BrokenPromise, UserError) as error:
            found = {"faults": [str(error)]}
        except Exception:
            found = {"faults": [traceback.format_exc(limit=-3)]}
    peak = max(resource.getrusage(who).ru_maxrss for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    cost = {"seconds": round(time.monotonic() - start), "largest_process_mb": peak >> 10}
    return asdict(cell) | found | cost


def _total(lines: list[Line], name: str) -> int:
    return sum(line.get(name, 0) for line in lines)


def _free(lines: list[Line]) -> int:
    return sum(sum(line.get("free", {}).values()) for line in lines)


def _goodput(lines: list[Line]) -> float | None:
    measured = [line["goodput"] for line in lines if "goodput" in line]
    return mean(measured) if measured else None


def _shift(line: Line) -> float:
    return line.get("worst_shift", 0)


def _grouped(lines: list[Line], *names: str) -> dict[Any, list[Line]]:
    key = itemgetter(*names)
    return {found: list(group) for found, group in groupby(sorted(lines, key=key), key)}


def summarise(lines: list[Line]) -> None:
    """Goodput is a share of the calm cell's in the same column, and seeds are taken together."""
    columns = _grouped(lines, "host", "peers", "gradient_seconds", "min_steps")
    for (host, peers, seconds, steps), column in columns.items():
        print(f"\n{peers} {host} peers, {seconds} s gradients, at least {steps} steps")
        print(f"{'':28} goodput  shift  banned  liars  free  honest suspended")
        calm = _goodput([line for line in column if line["attack"] == CALM])
        for attack, cells in _grouped(column, "attack").items():
            share = f"{goodput / calm:.1%}" if calm and (goodput := _goodput(cells)) else "-"
            print(
                f"{attack:28} {share:>7} {max(map(_shift, cells)):6.2f} {_total(cells, 'banned'):7}",
                f"{_total(cells, 'liars'):6} {_free(cells):5} {_total(cells, 'honest_suspended'):5} ",
                *(fault for line in cells for fault in line["faults"]),
            )
        worst = max(column, key=_shift)
        print(
            f"{len(column)} cells, {sum(bool(line['faults']) for line in column)} faulty,",
            f"{_free(column)} liars free, {_total(column, 'bans_verified')} bans verified,",
            f"{_total(column, 'honest_suspended')} honest peers suspended,",
            f"worst shift {_shift(worst):.2f} ({worst['attack']})",
        )


def shard(text: str) -> slice:
    index, count = map(int, text.split("/"))
    if not 1 <= index <= count:
        raise ValueError(text)
    return slice(index - 1, None, count)


def cells_of(options: argparse.Namespace) -> list[Cell]:
    asked = [("real", n) for n in options.real] + [("simulated", n) for n in options.simulated]
    cells = []
    for host, peers in asked or COLUMNS:
        fewest = options.steps or usual_steps(peers)[0]
        most = max(fewest, options.max_steps or usual_steps(peers)[1])
        cells += [
            Cell(host, peers, attack, seed, fewest, most, options.floats, options.gradient_seconds)
            for attack in options.attacks or [CALM, *BUILT_IN]
            for seed in range(options.seeds)
        ]
    return cells[options.shard]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("attacks", nargs="*", help=f"default: {CALM} and every built-in one")
    add("--real", type=int, nargs="+", default=[], metavar="PEERS", help="sizes to run on real processes")
    add("--simulated", type=int, nargs="+", default=[], metavar="PEERS", help="sizes to simulate")
    add("--steps", type=int, help="default: 100 up to 20 peers, 20 up to 200, and then 8")
    add("--max-steps", type=int, help="default: 400, 160 and 30")
    add("--floats", type=int, default=2000)
    add("--gradient-seconds", type=float, default=0.05)
    add("--seeds", type=int, default=1)
    add("--jobs", type=int, default=1, help="cells to run at once")
    add("--shard", type=shard, default="1/1", metavar="I/N", help="run every Nth cell, from the Ith on")
    add("--summarise", type=Path, nargs="+", metavar="FILE", help="run nothing, and tabulate these outputs")
    options = parser.parse_args()
    for name, settings in map(parse_attack, set(options.attacks) - {CALM}):
        check_attack(name, settings)

    lines = []
    if options.summarise:
        lines = [json.loads(line) for path in options.summarise for line in path.read_text().splitlines()]
        summarise(lines)
    else:
        # A process for each cell gives its memory back, and keeps its peak apart.
        with ProcessPoolExecutor(options.jobs, max_tasks_per_child=1) as pool:
            for done in as_completed([pool.submit(run_cell, cell) for cell in cells_of(options)]):
                lines.append(done.result())
                print(json.dumps(lines[-1]), flush=True)
    return 1 if any(line["faults"] for line in lines) else 2 * bool(_free(lines))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except UserError as error:
        sys.exit(str(error))
