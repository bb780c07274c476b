"""Steps of a simulated collective whose members sleep, against the same number of members that stay awake.

python benchmarks/nights.py --local-steps 8 --gradient-seconds 3600 --days 2
python benchmarks/nights.py --gradient-seconds 10 --day-seconds 14400 --days 1
python benchmarks/nights.py --local-steps 8 --vanish 0.25 --days 0.4
python benchmarks/nights.py --members 14 --day-seconds 900 --gradient-seconds 20 --scenario >nights.toml
swarmgrad local --peers 14 --task synthetic --floats 4096 --scenario nights.toml
"""

import argparse
import random
import resource
import sys
import time
from dataclasses import fields
from functools import partial
from unittest.mock import patch

from swarmgrad.lab.nights import Habits, Nights, timeline
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import peer

VANISHING_SECONDS = 60
LINES_PER_DAY = 24
KEYLESS_STEPS = 5
"""The first steps may lack late lines, and would make a calm step seem slow."""


def show_progress(swarm: WatchedSwarm, every: float) -> None:
    """It also drops the peers' notes, which nobody reads after the first step."""
    view, awake = swarm.checker.view, sum(host.peer is not None for host in swarm.hosts)
    print(
        f"{swarm.now / 3600:6.2f} h: step {swarm.step}, block {view.state.height}, {awake} awake, "
        f"{len(view.grid.voters)} seated, {len(view.state.membership.banned)} banned; "
        f"{time.process_time():.0f} CPU s, {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MB",
        file=sys.stderr,
    )
    if swarm.step:
        swarm.notes.clear()
    swarm.at(every, partial(show_progress, swarm, every))


def measure(habits: Habits, days: float, calm_steps: int, vanish: float) -> str:
    nights = Nights(habits, partial(show_progress, every=habits.day_seconds / LINES_PER_DAY))
    chance = random.Random(habits.seed)
    swarm = nights.swarm
    ample = 60 + 40 * habits.gradient_seconds
    if not swarm.checker.view.few_train:
        swarm.advance(KEYLESS_STEPS, seconds=KEYLESS_STEPS * ample)
    usual = swarm.advance(calm_steps, seconds=calm_steps * ample) / calm_steps
    if vanish:
        awake, moment = [host for host in swarm.hosts if host.peer], chance.uniform(0, usual)
        for host in chance.sample(awake, round(vanish * len(awake))):
            swarm.at(moment + chance.uniform(0, VANISHING_SECONDS), partial(swarm.crash, host, power=True))
    else:
        nights.plan_days(days * habits.day_seconds)
    before = len(swarm.checker.blocks)
    *steps, rest = nights.gaps(days * habits.day_seconds)
    blocks = swarm.checker.blocks[before:]
    share = (len(steps) * usual + min(rest, usual)) / (days * habits.day_seconds)
    counted = sum(b.work.share_of(peer) for b in blocks if b.work for peer in range(habits.members))
    return (
        f"{len(steps)} steps with {counted:.0f} gradients, {share:.0%} of those at {usual:.1f} s; "
        f"longest gap {max([*steps, rest]) / usual:.2f} steps; {len(blocks)} blocks, "
        f"{sum(not (b.interlude or b.state_hash) for b in blocks)} regroup, "
        f"{sum(block.redraw for block in blocks)} redraw"
    )


def scenario(habits: Habits, days: float) -> str:
    tables = [
        f"[task]\nlocal_steps = {habits.local_steps}",
        f"[rules]\nhostile_percent = {habits.hostile_percent}",
        f"[[peer]]\ngradient_seconds = {habits.gradient_seconds}",
    ]
    if hidden := sorted(set(habits.hidden) - {0}):
        tables.append(f"[[peer]]\nnumbers = {hidden}\nnat = true\npunch_odds = 0.8")
    if habits.attack:
        tables.append(f'[[attack]]\nname = "{habits.attack}"\ncount = {habits.members - len(habits.honest)}')
    for seconds, number, action in timeline(habits, days * habits.day_seconds):
        tables.append(f'[[event]]\naction = "{action}"\nnumber = {number}\nstep = 1\nseconds = {seconds:.0f}')
    return "\n\n".join(tables)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for field in fields(Habits):
        parser.add_argument(f"--{field.name.replace('_', '-')}", type=field.type, default=field.default)
    parser.add_argument("--days", type=float, default=1)
    parser.add_argument("--calm-steps", type=int, default=3, help="these time a step, before anybody sleeps")
    parser.add_argument("--vanish", type=float, default=0, help="in place of days, this share goes at once")
    parser.add_argument("--heartbeat-seconds", type=float, default=4, help="the real 0.5 takes far longer")
    parser.add_argument("--scenario", action="store_true", help="only print these days for real peers")
    options = parser.parse_args()
    habits = Habits(**{field.name: getattr(options, field.name) for field in fields(Habits)})
    if options.scenario:
        print(scenario(habits, options.days))
        return
    with patch.object(peer, "HEARTBEAT_SECONDS", options.heartbeat_seconds):
        print(measure(habits, options.days, options.calm_steps, options.vanish))


if __name__ == "__main__":
    main()
