"""The longest gap between steps in a short day, among attackers who keep their seats but never vote.

python benchmarks/turnover.py --real DIR          # 100 real peers
python benchmarks/turnover.py --members 1800      # simulated, with the time that blobs and reports take

Each honest member sleeps for a third of the day, and half of them freeze without notice. The same swarm's
steps before anybody comes or goes are the calm ones. It fails if a gap is longer than three of those.
"""

import argparse
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import pairwise
from pathlib import Path
from unittest.mock import patch

import msgspec
from launching import home_of, local, synthetic, table
from simulating import ENDLESS, at_full_size, profile_of

from swarmgrad.lab.local.plan import Plan
from swarmgrad.lab.local.scenario import Scenario
from swarmgrad.lab.local.watch import Tail, Trace
from swarmgrad.lab.nights import Habits, timeline
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Host, Simulation
from swarmgrad.protocol import peer
from swarmgrad.protocol.effects import Leave

FIRST_CALM_STEP, DUSK = 4, 8
"""Those whose night it is leave after the first step, and the day begins after the last calm one."""
LONGEST_GAP = 3
PATIENCE_SECONDS = 1800
"""For the calm steps."""

Times = dict[int, float]
Wait = Callable[[float], tuple[float, Times]]
"""Lets so many seconds pass. Returns the time, and when each step came."""


def scenario(habits: Habits, options: argparse.Namespace) -> str:
    text = f"[rules]\nhostile_percent = {habits.hostile_percent}\n"
    text += f"few_train = {options.few_train}\n" if options.few_train else ""
    seconds, mbit = habits.gradient_seconds, options.upload_mbit
    text += table("peer", gradient_seconds=seconds, upload_mbit=mbit, delay_ms=options.delay_ms)
    if hidden := sorted(set(habits.hidden) - {0}):
        text += table("peer", numbers=hidden, nat=True, punch_odds=0.8)
    if habits.attack:
        text += table("attack", name=habits.attack, count=habits.members - len(habits.honest))
    for seconds, number, action in timeline(habits, options.days * habits.day_seconds):
        way = "pause" if action == "kill" else action
        text += table("event", action=way, number=number, step=DUSK if seconds else 1, seconds=seconds)
    # The launcher gives up on a paused swarm unless an event is still to come.
    return text + table("event", action="restart", number=0, seconds=1e6)


@contextmanager
def real(plan: Plan, text: str, folder: Path) -> Iterator[Wait]:
    trace = Trace(plan.attackers())
    tails = [Tail(home_of(folder, number).events_file) for number in range(plan.peers)]

    def wait(seconds: float) -> tuple[float, Times]:
        time.sleep(seconds)
        for number, tail in enumerate(tails):
            for event in tail.read():
                trace.take(number, event)
        if broken := [*trace.violations.values(), *trace.banned - plan.attackers().keys()]:
            sys.exit(f"broken promises, or honest peers that were banned: {broken}")
        if launcher.poll() is not None:
            sys.exit("the launcher has ended")
        return time.time(), {number: step.time for number, step in trace.steps.items()}

    line = local(folder, *synthetic(plan.peers, plan.floats, 10_000), "--seed", plan.seed, scenario=text)
    with subprocess.Popen(line, stdout=subprocess.DEVNULL) as launcher:
        try:
            yield wait
        finally:
            launcher.terminate()


@contextmanager
def simulated(plan: Plan, cores: float) -> Iterator[Wait]:
    times: Times = {}
    profiles = [profile_of(plan, number) for number in range(plan.peers)]
    for profile in profiles:
        profile.backs_off = True

    def strike(action: str, host: Host) -> None:
        if action == "leave":
            swarm.feed(host, Leave())
            return
        checker.count_saved()
        swarm.crash(host, power=action == "pause")
        if action == "restart":
            swarm.start(host)

    def note_step() -> bool:
        if (step := checker.view.state.training.step) not in times:
            times[step] = swarm.now
            for fault in (fault for fault in plan.scenario.timeline if fault.step == step):
                swarm.at(fault.seconds, partial(strike, fault.action, swarm.hosts[fault.number]))
        return False

    def wait(seconds: float) -> tuple[float, Times]:
        swarm.run_until(note_step, seconds)
        swarm.notes.clear()
        return swarm.now, times

    with at_full_size(plan) as settings:
        swarm = Simulation(profiles, plan.seed, cores=cores, **settings | {"steps": ENDLESS})
        checker = Checker(swarm, frozenset(plan.attackers()))
        yield wait


def measure(wait: Wait, seconds: float) -> bool:
    began, times = wait(0)
    now, shown = began, 0
    while now < (times[DUSK] + seconds if DUSK in times else began + PATIENCE_SECONDS):
        now, times = wait(1)
        if (step := max(times, default=0)) > shown:
            print(f"{times[step] - began:5.0f} s: step {step}", file=sys.stderr)
            shown = step
    if DUSK not in times:
        sys.exit(f"the calm swarm has not reached step {DUSK}")
    dusk = times[DUSK]
    calm = (dusk - times[FIRST_CALM_STEP]) / (DUSK - FIRST_CALM_STEP)
    gaps = [b - a for a, b in pairwise([*sorted(at for at in times.values() if at >= dusk), now])]
    print(
        f"{len(gaps) - 1} steps in the time of {seconds / calm:.0f} calm ones of {calm:.1f} s; "
        f"the longest gap took {max(gaps):.0f} s, or {max(gaps) / calm:.1f} calm steps"
        + ", and goes on"
        * (gaps[-1] == max(gaps))
    )
    return max(gaps) <= LONGEST_GAP * calm


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--real", type=Path, metavar="DIR", help="run real peers in this new folder")
    add("--members", type=int, default=100)
    add("--day-seconds", type=float, default=600)
    add("--days", type=float, default=1)
    add("--floats", type=int, default=1_000_000)
    add("--gradient-seconds", type=float, default=2)
    add("--upload-mbit", type=float, default=100)
    add("--delay-ms", type=float, default=40)
    add("--hidden-share", type=float, default=0.85, help="of the honest, those behind NAT")
    add("--few-train", choices=("true", "false"), help="by default as founding would choose")
    add("--attack", default="swarmgrad.lab.attacks.network:Abstain", help="of 15%%, or nothing for none")
    add("--cores", type=float, default=0.5, help="for each simulated member")
    add("--heartbeat-seconds", type=float, default=2, help="simulated; the real 0.5 takes far longer")
    add("--seed", type=int, default=0)
    options = parser.parse_args()
    same = "members", "day_seconds", "gradient_seconds", "hidden_share", "attack", "seed"
    habits = Habits(awake_share=2 / 3, hostile_percent=15, **{name: getattr(options, name) for name in same})
    tables = msgspec.convert(tomllib.loads(text := scenario(habits, options)), Scenario)
    plan = Plan(peers=habits.members, floats=options.floats, seed=habits.seed, scenario=tables)
    swarm = real(plan, text, options.real) if options.real else simulated(plan, options.cores * plan.peers)
    with patch.object(peer, "HEARTBEAT_SECONDS", options.heartbeat_seconds), swarm as wait:
        held = measure(wait, options.days * habits.day_seconds)
    sys.exit(not held)


if __name__ == "__main__":
    main()
