"""What a lab run is to be: the options that ask for it, and the file that lets it resume."""

import argparse
import hashlib
from math import inf
from pathlib import Path
from statistics import median

import msgspec
from msgspec import Struct, structs

from swarmgrad.arguments import between
from swarmgrad.errors import UserError
from swarmgrad.lab.local.scenario import Attack, Scenario, read_scenario
from swarmgrad.node.setup.forecast import Expectation
from swarmgrad.tasks.sources import find_files

FORMAT = 1
PLAN_FILE = "plan.json"
MAX_PEERS = 4096


class Plan(Struct, frozen=True, kw_only=True):
    format: int = FORMAT
    peers: int = 8
    task: str = "text"
    data: str = ""
    """A digest of the data's files."""
    floats: int | None = None
    steps: int = 500
    seed: int = 0
    attack: tuple[Attack, ...] = ()
    scenario: Scenario = Scenario()

    def attackers(self) -> dict[int, Attack]:
        """They take the highest numbers among the founders, in the order given."""
        attacks = [attack for attack in (*self.scenario.attack, *self.attack) for _ in range(attack.count)]
        return dict(enumerate(attacks, self.peers - len(attacks)))

    def expectation(self) -> Expectation:
        """The scenario's `[expect]`, or else its middle peer, if that has a slow uplink."""
        if given := self.scenario.expect:
            return msgspec.structs.replace(given, peers=given.peers or self.peers)
        traits = list(map(self.scenario.traits, range(self.peers)))
        if (mbit := median(peer.upload_mbit or inf for peer in traits)) == inf:
            return Expectation()
        round_trip_ms = max(2 * median(peer.delay_ms for peer in traits), 1)
        seconds = median(peer.gradient_seconds for peer in traits)
        return Expectation(self.peers, mbit, round_trip_ms, gradient_seconds=seconds or None)


def _attack(text: str) -> Attack:
    name, _, count = text.rpartition(":")
    if not name or not count.isdecimal():
        raise argparse.ArgumentTypeError(f"write NAME:COUNT, such as sign-flip:2, not {text!r}")
    return Attack(name=name, count=between(1, MAX_PEERS)(count))


def add_options(parser: argparse.ArgumentParser) -> None:
    """An option that is left out stays None, so that a resumed run keeps its own value."""
    add, usual = parser.add_argument, Plan()
    add("--peers", type=between(1, MAX_PEERS), help=f"attackers included (default: {usual.peers})")
    add("--task", help=f"text, synthetic, hf or module:factory (default: {usual.task})")
    add("--data", type=Path, action="append", metavar="PATH", help="a file or folder to train on")
    add("--floats", type=between(1, 1 << 34), help="the length of the synthetic task's vector")
    add("--steps", type=between(1, 1 << 40), help=f"the last step (default: a script's, or {usual.steps})")
    add("--attack", type=_attack, action="append", metavar="NAME:COUNT", help="make COUNT peers attack")
    add("--scenario", type=Path, metavar="FILE", help="a TOML file of speeds, links, attacks and faults")
    add("--seed", type=between(0, (1 << 63) - 1), help=f"(default: {usual.seed})")
    add("--dir", type=Path, help="the same folder again resumes the run (default: a new one in ./runs)")
    add("--archive", action="store_true", help="keep all history, for checks after the run")


def _digest(paths: list[Path]) -> str:
    whole = hashlib.sha256()
    for path in find_files(paths, follow_links=True).files:
        with path.open("rb") as file:
            whole.update(hashlib.file_digest(file, "sha256").digest())
    return whole.hexdigest()


def read_plan(folder: Path) -> Plan:
    try:
        plan = msgspec.json.decode((folder / PLAN_FILE).read_bytes(), type=Plan)
    except msgspec.DecodeError as error:
        raise UserError(f"{folder / PLAN_FILE} is not a run's plan ({error}): use another folder") from error
    if plan.format != FORMAT:
        raise UserError(f"{folder} holds a run of format {plan.format}: upgrade swarmgrad")
    return plan


def _fixed(plan: Plan) -> dict[str, object]:
    """What cannot change once a run is founded."""
    options = {f"--{name}": getattr(plan, name) for name in ("peers", "task", "data", "floats", "seed")}
    names = "task", "optimizer", "precision", "expect"
    tables = {f"[{name}]": getattr(plan.scenario, name) for name in names} | {
        "[rules]": plan.scenario.read_rules()
    }
    return options | tables | {"set of attacks": plan.attackers()}


def plan_from(options: argparse.Namespace, earlier: Plan | None) -> Plan:
    given = {name: getattr(options, name) for name in ("peers", "task", "floats", "steps", "seed")} | {
        "data": options.data and _digest(options.data),
        "attack": options.attack and tuple(options.attack),
        "scenario": options.scenario and read_scenario(options.scenario),
    }
    plan = structs.replace(earlier or Plan(), **{key: new for key, new in given.items() if new is not None})
    if plan.floats and plan.task != "synthetic":
        raise UserError("--floats sets the length of the synthetic task: add --task synthetic")
    attacks = (*plan.scenario.attack, *plan.attack)
    if (count := sum(attack.count for attack in attacks)) >= plan.peers:
        raise UserError(f"{count} attackers leave no honest peer among {plan.peers}: raise --peers")
    for attack in attacks:
        from swarmgrad.lab.attacks import check_attack

        check_attack(attack.name, attack.settings)
    if earlier and (changed := [name for name, old in _fixed(earlier).items() if old != _fixed(plan)[name]]):
        raise UserError(f"{options.dir} holds a run with another {changed[0]}: keep it, or use another --dir")
    return plan
