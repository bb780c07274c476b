"""Record a swarm on separate machines, and give it every verdict in tests/promises/README.md.

    python tests/promises/machines.py run large --hosts a,b,c --host-index 0 --dir /data/run --record part-a
    python tests/promises/machines.py judge large part-a part-b part-c

Strike the machines as you like while they run, and repeat `run` to restart one. Keep `--record` on a disk
that no fault reaches: it holds what the peers said, which a power cut must not erase. When all have ended,
copy each record to one machine, following its links. `judge` exits with 1 if a promise is broken.
"""

import argparse
import os
import sys
import tempfile
from pathlib import Path

from checker import archives, trials
from checker.logs import remarks
from checker.machines import DESIGNS, Gathered
from checker.swarm import Swarm, toml
from checker.verdict import broken

from swarmgrad.lab.local.plan import add_options
from swarmgrad.lab.local.sites import SPREAD_PORTS, Spread
from swarmgrad.lab.local.swarm import open_swarm

LAUNCHER = Path(__file__).parents[2] / "benchmarks" / "swarm.py"
PORTS_PER_DESIGN = 380


def link(name: Path, target: Path) -> None:
    if not name.is_symlink():
        name.parent.mkdir(exist_ok=True)
        name.symlink_to(target.absolute())


def run(options: argparse.Namespace) -> None:
    design, record, hosts = DESIGNS[options.design], options.record, options.hosts.split(",")
    (record / "states").mkdir(parents=True, exist_ok=True)
    (record / "scenario.toml").write_text(toml(design.tables))
    os.environ |= Swarm(record).environment(archived=design.archived)
    port = SPREAD_PORTS[0] + PORTS_PER_DESIGN * list(DESIGNS).index(options.design)
    plan = [f"--peers={design.founders}", f"--steps={design.steps}", f"--task={design.task}"]
    plan += [f"--scenario={record / 'scenario.toml'}", f"--dir={options.dir}"] + [
        "--archive"
    ] * design.archived
    add_options(parser := argparse.ArgumentParser())
    with open_swarm(parser.parse_args(plan), site := Spread(hosts, options.host_index, port, 0)) as swarm:
        for number in filter(site.holds, [*range(design.founders), *swarm.plan.scenario.joiners]):
            (log := record / f"events-{number}.jsonl").touch()
            link(swarm.home(number).events_file, log)
    os.environ["WITNESS_MACHINE"] = str(options.host_index)  # Only now, since all must found the same run.
    (record / "faults.jsonl").touch()
    link(options.dir / "faults.jsonl", record / "faults.jsonl")
    link(record / "run", options.dir)
    place = [f"--hosts={options.hosts}", f"--host-index={options.host_index}", f"--first-port={port}"]
    rest = [f"--output={record / 'logs'}", f"--start-at={options.start_at}", "--linger=40"]
    os.execv(sys.executable, [sys.executable, LAUNCHER, "run", *plan, *place, *rest])


def judge(options: argparse.Namespace) -> None:
    design = DESIGNS[options.design]
    with tempfile.TemporaryDirectory() as folder:
        swarm = Gathered(Path(folder), design, options.records)
        swarm.skew = options.skew
        verdicts = trials.judge(swarm, witnessed=design.witnessed)
        print(*verdicts, "", *remarks(swarm.history()), sep="\n", flush=True)
        if design.archived and design.witnessed:
            verdicts += (more := archives.audit(swarm, swarm.history()))
            print("", *more, sep="\n")
    sys.exit(bool(broken(verdicts)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)
    running, judging = commands.add_parser("run"), commands.add_parser("judge")
    for command, action in (running, run), (judging, judge):
        command.set_defaults(action=action)
        command.add_argument("design", choices=DESIGNS)
    running.add_argument("--hosts", required=True, help="every machine's name, with commas between")
    running.add_argument("--host-index", type=int, required=True, help="this machine's place among them")
    running.add_argument("--dir", type=Path, required=True, help="the peers' folders")
    running.add_argument("--record", type=Path, required=True, help="their logs, and the task's notes")
    running.add_argument("--start-at", type=float, default=0.0, help="hold the peers until this Unix time")
    judging.add_argument("records", type=Path, nargs="+")
    judging.add_argument(
        "--skew", type=float, default=0.1, help="the most that two clocks differ, in seconds"
    )
    options = parser.parse_args()
    options.action(options)


if __name__ == "__main__":
    main()
