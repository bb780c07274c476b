"""A simulated collective whose members sleep for a part of each day, each from an hour of its own."""

import random
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from math import cos, pi, sin, tau

from swarmgrad.lab.simulator import Host
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.quorums import most_hostile


@dataclass(frozen=True)
class Habits:
    members: int = 60
    day_seconds: float = 86_400
    awake_share: float = 0.5
    swing: float = 1.0
    """So many times more are awake at the best hour than at the worst."""
    founders: int = 0
    """The first so many, the organizer among them, never wake again."""
    unannounced_share: float = 0.5
    """Of the members, those who switch off without notice. Their links die silently."""
    hidden_share: float = 0.0
    """Of the honest, those behind NAT."""
    gradient_seconds: float = 3600
    local_steps: int = 1
    hostile_percent: int = 8
    attack: str = ""
    """If there is one, that share of the members plays it, and never sleeps."""
    seed: int = 0

    @property
    def honest(self) -> range:
        return range(self.members - (most_hostile(self.members, self.hostile_percent) if self.attack else 0))

    @property
    def hidden(self) -> list[int]:
        chance = random.Random(f"habits {self.seed}")
        return chance.sample(self.honest, round(self.hidden_share * len(self.honest)))


def _bedtime(habits: Habits, chance: random.Random) -> float:
    """As a share of the day. Long stays smooth the swing, so bedtimes must swing by more."""
    arc = pi * habits.awake_share
    depth = (habits.swing - 1) / (habits.swing + 1) * arc / sin(arc)
    if not 0 <= depth <= 1:
        raise ValueError(f"stays of that length cannot make a swing of {habits.swing:g}")
    while True:
        share = chance.random()
        if not depth or chance.uniform(0, 1 + depth) < 1 + depth * cos(tau * share):
            return share


def timeline(habits: Habits, seconds: float) -> list[tuple[float, int, str]]:
    """When each honest member does what, in the words of a scenario. Those whose night it is leave at 0."""
    chance, day, events = random.Random(habits.seed), habits.day_seconds, []
    for number in habits.honest:
        bedtime = day * _bedtime(habits, chance)
        way = "kill" if number < habits.unannounced_share * len(habits.honest) else "leave"
        if bedtime > habits.awake_share * day:
            events.append((0.0, number, "leave"))
        if number < habits.founders:
            events += [(bedtime, number, way)] * (bedtime <= habits.awake_share * day)
            continue
        for night in (bedtime + count * day for count in range(int(seconds / day) + 2)):
            events += [(night - habits.awake_share * day, number, "restart"), (night, number, way)]
    return sorted(event for event in events if 0 <= event[0] <= seconds)


class Nights:
    def __init__(self, habits: Habits, on_founding: Callable[[WatchedSwarm], None] = lambda _: None) -> None:
        """Returns after the first step, with those asleep whose night it is."""
        self._habits = habits
        self.swarm = swarm = WatchedSwarm(
            habits.members,
            hostile=range(len(habits.honest), habits.members),
            attack=habits.attack,
            hidden=habits.hidden,
            delay=0.04,
            seed=habits.seed,
            rules={"hostile_percent": habits.hostile_percent},
            options={"floats": 64, "local_steps": habits.local_steps},
        )
        for host in swarm.hosts:
            host.profile.gradient_seconds, host.profile.punch_odds = habits.gradient_seconds, 0.8
            host.profile.backs_off = True
        on_founding(swarm)
        swarm.wait(5)
        swarm.leave([swarm.hosts[number] for _, number, _ in timeline(habits, 0)], 60)
        swarm.advance(1, seconds=600 + 40 * habits.gradient_seconds)

    def plan_days(self, seconds: float) -> None:
        swarm = self.swarm
        actions: dict[str, Callable[[Host], None]] = {
            "kill": partial(swarm.crash, power=True),
            "leave": lambda host: swarm.feed(host, fx.Leave()),
            "restart": lambda host: swarm.restart([host]),
        }
        for delay, number, action in timeline(self._habits, seconds):
            if delay:
                swarm.at(delay, partial(actions[action], swarm.hosts[number]))

    def gaps(self, seconds: float) -> list[float]:
        """Run for so long. Returns the time that each step took, and last the time since the last step."""
        swarm, times = self.swarm, [self.swarm.now]
        end, first = swarm.now + seconds, swarm.step
        while swarm.run_until(lambda: swarm.step >= first + len(times), end - swarm.now):
            times.append(swarm.now)
        return [later - earlier for earlier, later in pairwise([*times, end])]
