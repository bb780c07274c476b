"""Spread one lab run over many machines that share nothing but the swarm's own links.

    python benchmarks/swarm.py run --hosts a,b,c --host-index 0 --dir run --output logs --peers 12 ...
    python benchmarks/swarm.py merge logs-a logs-b logs-c --report report.json

Give every machine the same `swarmgrad local` options. Each derives the same run and the same keys, which
anyone can compute, so keep to a private network. Peer i runs on host i modulo the number of hosts.
"""

import argparse
import gzip
import sys
from pathlib import Path

import msgspec

from swarmgrad.arguments import between
from swarmgrad.errors import Invalid, UserError
from swarmgrad.lab.local.faults import lose_disk
from swarmgrad.lab.local.launcher import Launcher
from swarmgrad.lab.local.plan import PLAN_FILE, add_options
from swarmgrad.lab.local.report import Chronicle, build_report, summary, write_report
from swarmgrad.lab.local.sites import SPREAD_PORTS, Spread
from swarmgrad.lab.local.swarm import open_swarm
from swarmgrad.lab.local.watch import Tail, Trace
from swarmgrad.node.events import parse_events
from swarmgrad.node.storage.files import write_durably

FORMAT = 1
HOST_FILE = "host.msgpack.gz"
LEDGER_HOSTS = 3
"""One ledger is enough for a report. The others are there in case a machine is lost."""


class Host(msgspec.Struct):
    """What one machine leaves, besides its peers' events."""

    format: int
    run_id: bytes
    founders: int
    attackers: list[int]
    joiner_keys: dict[int, bytes]
    startup_seconds: float
    crashes: list[str]
    chronicle: Chronicle | None


def _compact(value: object) -> object:
    """Digits below a tenth of a millisecond are noise, which does not compress."""
    if isinstance(value, dict):
        exact = ("loss", "radius")
        return {key: item if key in exact else _compact(item) for key, item in value.items()}
    return round(value, 4) if isinstance(value, float) else value


def leave_logs(launcher: Launcher, output: Path, with_ledger: bool) -> None:
    swarm = launcher.swarm
    for number in swarm.numbers:
        events = Tail(swarm.home(number).events_file).read()
        lines = msgspec.json.Encoder().encode_lines(map(_compact, events))
        write_durably(output / f"events-{number}.jsonl.gz", gzip.compress(lines))
    host = Host(
        FORMAT, swarm.run_blob.digest, swarm.plan.peers, list(swarm.attackers), launcher.joiner_keys(),
        launcher.startup_seconds, launcher.crashes, launcher.chronicle()[1] if with_ledger else None,
    )  # fmt: skip
    write_durably(output / HOST_FILE, gzip.compress(msgspec.msgpack.encode(host)))


def run(options: argparse.Namespace) -> None:
    hosts = options.hosts.split(",")
    if options.dir is None or not all(hosts) or options.host_index >= len(hosts):
        raise UserError("give --dir, --hosts as a,b,c, and a --host-index that counts among them from 0")
    founded = (options.dir / PLAN_FILE).exists()
    if options.command == "collect" and not founded:
        raise UserError(f"{options.dir} holds no run: give the --dir of an earlier `run`")
    options.output.mkdir(parents=True, exist_ok=True)
    site = Spread(hosts, options.host_index, options.first_port, options.linger)
    with open_swarm(options, site) as swarm:
        if options.replaced and not founded:
            for number in swarm.numbers:
                lose_disk(swarm.home(number))
        if options.archives:
            for number in swarm.numbers:
                home, archive = swarm.home(number), options.archive or number in options.archives
                home.save_settings(msgspec.structs.replace(home.settings(), archive=archive))
        launcher = Launcher(swarm)
        print(f"run {swarm.run_blob.digest.hex()[:12]}: {len(swarm.numbers)} peers here", flush=True)
        try:
            if options.command == "run":
                launcher.run(options.start_at, options.timeout)
        finally:
            leave_logs(launcher, options.output, options.host_index < LEDGER_HOSTS)
    print(f"done at step {launcher.trace.last_step}")
    if problems := [*launcher.trace.violations.values(), *launcher.crashes]:
        raise Invalid(problems[0])


def merge(options: argparse.Namespace) -> None:
    paths = sorted({path for folder in options.folders for path in folder.rglob(HOST_FILE)})
    hosts = [msgspec.msgpack.decode(gzip.decompress(path.read_bytes()), type=Host) for path in paths]
    chronicles = [host.chronicle for host in hosts if host.chronicle]
    if not chronicles:
        raise UserError(f"no ledger is among these logs: add those of one of the first {LEDGER_HOSTS} hosts")
    if len({(host.format, host.run_id) for host in hosts}) > 1 or hosts[0].format != FORMAT:
        raise UserError("these logs are of different runs: use the same options and version on every machine")
    trace = Trace(set(hosts[0].attackers))
    logs = [
        (int(log.name.split(".")[0].removeprefix("events-")), lines)
        for path in paths
        for log in path.parent.glob("events-*.jsonl.gz")
        if (lines := gzip.decompress(log.read_bytes()))
    ]
    # A replaced machine leaves a second log of the same peer.
    for number, lines in sorted(logs, key=lambda log: next(parse_events(log[1]))["time"]):
        for event in parse_events(lines):
            trace.take(number, event)
    report = build_report(
        trace,
        max(chronicles, key=lambda chronicle: len(chronicle.steps)),
        {number: key for host in hosts for number, key in host.joiner_keys.items()},
        max(host.startup_seconds for host in hosts),
    )
    report["violations"] += [crash for host in hosts for crash in host.crashes]
    report["peers_without_logs"] = sorted(set(range(hosts[0].founders)) - trace.lives.keys())
    write_report(options.report, report)
    print(summary(report))
    if missing := report["peers_without_logs"]:
        print(f"{len(missing)} peers left no log, so the shares are of the others")
    if report["violations"]:
        raise Invalid(f"the run broke a promise: {'; '.join(report['violations'][:3])}")


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    purposes = {"run": "run this machine's peers", "collect": "write the logs of a `run` that was killed"}
    for name, purpose in purposes.items():
        command = commands.add_parser(name, help=purpose)
        command.set_defaults(action=run)
        add_options(command)
        add = command.add_argument
        add("--hosts", required=True, help="every machine's name, with commas between")
        add("--host-index", type=between(0, 1 << 16), required=True, help="this machine's place in it")
        add("--output", type=Path, required=True, help="the folder for this machine's logs")
        add("--first-port", type=int, default=SPREAD_PORTS[0], help="peer i listens on this plus i")
        add("--start-at", type=float, default=0.0, help="hold the peers until this Unix time")
        add("--timeout", type=float, default=float("inf"), help="give up after this many seconds")
        add("--linger", type=float, default=10.0, help="seconds to serve other machines after the end")
        add("--archives", type=int, nargs="+", metavar="PEER", help="only these peers keep all history")
        add("--replaced", action="store_true", help="these peers ran before, on a disk that is lost")
    command = commands.add_parser("merge", help="make report.json from the machines' logs")
    command.set_defaults(action=merge)
    command.add_argument("folders", type=Path, nargs="+", help="searched at any depth")
    command.add_argument("--report", type=Path, default=Path("report.json"))
    return parser


if __name__ == "__main__":
    chosen = _parser().parse_args()
    try:
        chosen.action(chosen)
    except (UserError, Invalid, OSError) as error:
        sys.exit(f"swarm.py: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
