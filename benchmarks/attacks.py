"""Each attack by 15% of a swarm: does it break a promise, who is banned, and what does it cost?

    python benchmarks/attacks.py simulate --peers 100 --steps 40 --seeds 3 [ATTACK ...]
    python benchmarks/attacks.py processes --peers 20 --steps 40 [ATTACK ...]

An attack may carry settings, as in 'cry-wolf{"gross": false}'. The exit status is 1 if a promise broke.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import product
from pathlib import Path
from statistics import mean

from swarmgrad.lab.attacks import BUILT_IN
from swarmgrad.lab.attacks.skirmish import FIRST_STEP, Skirmish
from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.protocol.grid import HOSTILE_PERCENT
from swarmgrad.protocol.run import Rules

CALM = "calm"
SWARMGRAD = [sys.executable, "-m", "swarmgrad"]


@dataclass
class Result:
    goodput: float
    banned: int
    honest_suspended: int
    violations: list[str]


def parse_attack(text: str) -> tuple[str, dict]:
    name, brace, settings = text.partition("{")
    return name, json.loads(brace + settings or "{}")


def simulate(options: argparse.Namespace, attack: str, seed: int) -> Result:
    name, settings = parse_attack(attack)
    skirmish = Skirmish(
        None if name == CALM else name, options.peers, options.steps, seed, settings,
        Rules(mesh_peers=options.mesh_peers), options.gradient_seconds,
        task_options={"floats": options.floats},
    )  # fmt: skip
    try:
        skirmish.run()
    except BrokenPromise as error:
        return Result(0, len(skirmish.banned), 0, [str(error)])
    suspended = skirmish.suspended.keys() - skirmish.attackers
    return Result(skirmish.goodput, len(skirmish.banned), len(suspended), [])


def processes(options: argparse.Namespace, attack: str, seed: int) -> Result:
    """Runs `swarmgrad local`, and then `swarmgrad verify` on an honest peer."""
    (name, settings), hostile = parse_attack(attack), options.peers * HOSTILE_PERCENT // 100
    lines = ["[rules]", f"mesh_peers = {options.mesh_peers}"]
    lines += ["[[peer]]", f"gradient_seconds = {options.gradient_seconds}"]
    if name != CALM:
        lines += ["[[attack]]", f"name = {name!r}", f"count = {hostile}", f"first_step = {FIRST_STEP}"]
        lines += [f"settings.{key} = {json.dumps(value)}" for key, value in settings.items()]
    with tempfile.TemporaryDirectory() as folder:
        scenario, run = Path(folder, "scenario.toml"), Path(folder, "run")
        scenario.write_text("\n".join(lines))
        given = {"floats": options.floats, "peers": options.peers, "steps": options.steps, "seed": seed}
        command = [*SWARMGRAD, "local", "--task", "synthetic", "--scenario", scenario, "--dir", run]
        command += [f"--{key}={value}" for key, value in given.items()]
        ran = subprocess.run(["timeout", str(options.timeout), *command], capture_output=True, text=True)
        if ran.returncode:
            return Result(0, 0, 0, [f"exit {ran.returncode}: {(ran.stdout + ran.stderr)[-300:]!r}"])
        report = json.loads((run / "report.json").read_text())
        checked = subprocess.run([*SWARMGRAD, "verify", run / "peers/0"], capture_output=True, text=True)
        crashed = [
            log.parent.name for log in run.glob("peers/*/output.log") if "Traceback" in log.read_text()
        ]
    violations = report["violations"] + [f"peer {number} crashed" for number in crashed]
    if checked.returncode:
        violations.append(f"verify: {checked.stderr.strip()}")
    if "does not hold" in checked.stdout:
        violations.append("verify could not recompute a ban")
    # Attackers add nothing to goodput, so their calm stand-ins must not either.
    goodput = report["goodput"] * (1 - hostile / options.peers if name == CALM else 1)
    suspended = set(report["suspended"]) - set(report["attackers"])
    return Result(goodput, len(report["banned"]), len(suspended), violations)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("host", choices=["simulate", "processes"])
    parser.add_argument("attacks", nargs="*")
    parser.add_argument("--peers", type=int, default=20)
    parser.add_argument("--steps", type=int, default=40)
    parser.add_argument("--floats", type=int, default=300)
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--mesh-peers", type=int, default=Rules().mesh_peers)
    parser.add_argument("--gradient-seconds", type=float, default=0.05)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--timeout", type=int, default=600, help="seconds for one run on real processes")
    options = parser.parse_intermixed_args()

    attacks, broken, calm = [CALM, *(options.attacks or BUILT_IN)], False, 0.0
    run = partial(simulate if options.host == "simulate" else processes, options)
    print(f"{'attack':32} goodput  banned  honest suspended")
    with ProcessPoolExecutor(options.jobs) as pool:
        pending = pool.map(run, *zip(*product(attacks, range(options.seeds)), strict=True))
        for attack in attacks:
            results = [next(pending) for _ in range(options.seeds)]
            goodput = mean(result.goodput for result in results)
            calm = calm or goodput
            banned = (
                f"{sum(r.banned for r in results)}/{options.peers * HOSTILE_PERCENT // 100 * len(results)}"
            )
            suspended = sum(result.honest_suspended for result in results)
            faults = [f"seed {seed}: {fault}" for seed, r in enumerate(results) for fault in r.violations]
            broken |= bool(faults)
            print(
                f"{attack:32} {goodput / calm:7.0%} {banned:>7} {suspended:5}  {'; '.join(faults)}",
                flush=True,
            )
    return int(broken)


if __name__ == "__main__":
    sys.exit(main())
