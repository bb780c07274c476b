"""Seeded schedules of a collective's life: it grows from one founder, sleeps, and loses members for good.

`schedules` strikes a swarm that is complete, mostly dialable and some dozen blocks old. These last until
members have lost their seats or expired. The attackers come first, never sleep and can be dialled.
"""

import random
from collections.abc import Callable, Collection
from dataclasses import dataclass, replace
from functools import partial

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.promises import BrokenPromise, Checker
from swarmgrad.lab.simulator import Host, Profile, Simulation
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.core import NOBODY
from swarmgrad.protocol.leaving import LEAVE_SECONDS
from swarmgrad.protocol.rules import workers
from swarmgrad.protocol.rules.clock import HEARD_TICKS, MIN_TICK_SECONDS
from swarmgrad.protocol.types.run import PeerId, Rules

SIZES = 4, 5, 7, 8, 10, 14, 16, 20
ATTACKS = "bide", "bide", "purge", "purge", "censor", "stall", "lurk", "silent", "sign-flip", ""
ABSENCE_SECONDS = (HEARD_TICKS + 4) * MIN_TICK_SECONDS
"""A member that is silent for so long has lost its seat."""
EXPIRY_SECONDS = 120
PATIENCE_STEPS = 300
"""A swarm that could go on must do so within the time of this many calm steps."""
PILLARS = 2
"""So many honest peers can be dialled, and neither leave nor drift away."""


@dataclass(frozen=True)
class Setting:
    peers: int
    hostile: frozenset[int]
    attack: str
    hidden: frozenset[int]
    """Behind NAT."""
    closed: frozenset[int]
    """They give an address at which nobody can reach them."""
    grows: bool
    """Host 0 founds the run alone, and invites all the others."""
    gradient_seconds: float
    rules: Rules


def _draw_setting(chance: random.Random) -> Setting:
    peers, attack, expires = chance.choice(SIZES), chance.choice(ATTACKS), chance.random() < 0.2
    hostile = range(1, 1 + (peers * 15 // 100 if attack else 0))
    others = range(len(hostile) + PILLARS, peers)
    honest = peers - len(hostile)
    hidden = chance.sample(others, min(len(others), round(chance.choice([0, 0.5, 0.85, 0.85]) * honest)))
    closed = chance.sample(hidden, min(len(hidden), chance.choice([0, 0, 2])))
    rules = Rules(
        mesh_peers=chance.choice([100, 100, 4]),
        expiry_days=EXPIRY_SECONDS / 86_400 if expires else 14,
    )
    seconds = 5 if expires else chance.choice([2, 2, 2, 20])
    hiding = frozenset(hidden) - frozenset(closed), frozenset(closed)
    return Setting(peers, frozenset(hostile), attack, *hiding, chance.random() < 0.5, seconds, rules)


class Lifetime:
    def __init__(self, seed: int) -> None:
        self._random = random.Random(f"lifetime {seed}")
        self.setting = setting = _draw_setting(self._random)
        founders = [self._profile(number) for number in range(1 if setting.grows else setting.peers)]
        self.simulation = Simulation(founders, seed, steps=10**6, rules=setting.rules, options={"floats": 64})
        self.checker = Checker(self.simulation, setting.hostile)
        self.log: list[str] = []
        self.healing_seconds = 0.0
        self._gone: set[int] = set()
        self._step_seconds = setting.gradient_seconds + 0.2

    def _profile(self, number: int) -> Profile:
        setting = self.setting
        profile = Profile(setting.gradient_seconds, dialable=number not in setting.hidden)
        if number in setting.closed:
            return replace(profile, closed=True)
        if number in setting.hostile:
            # Some attacks would keep a newcomer from applying.
            first, allies = 1 + setting.grows, sorted(setting.hostile)
            profile.parts = parts_for(setting.attack, first_step=first, settings={}, allies=allies)
        return profile

    def run(self) -> None:
        """Raises `BrokenPromise`, or whatever a peer has raised."""
        if self.setting.grows:
            self._grow()
        self._expect_steps("the start")
        # With so short an expiry, a night would take honest members off the roll and leave the hostile on it.
        episodes = [self._drift] if self.setting.rules.expiry_days < 1 else [self._night, self._exodus]
        for _ in range(self._random.randint(1, 2)):
            self._random.choice(episodes)()
            self._wake()

    def _note(self, what: str, hosts: Collection[Host] = ()) -> None:
        numbers = [host.number for host in hosts]
        self.log.append(f"{self.simulation.now:.3f} h{self.checker.view.height} {what} {numbers}")

    def _within(self, steps: float, done: Callable[[], bool]) -> bool:
        return self.simulation.run_until(done, steps * self._step_seconds)

    def _pass(self, steps: int) -> None:
        self.simulation.wait(steps * self._step_seconds)

    def _has_expired(self, member: PeerId) -> bool:
        return self.checker.view.has_left(member)

    def _expect_steps(self, after: str) -> None:
        goal = self.checker.view.step + 3
        if not self._within(PATIENCE_STEPS, lambda: self.checker.view.step >= goal):
            raise BrokenPromise(f"no steps after {after}")

    def _awake(self, *, pillars: bool) -> list[Host]:
        """The honest hosts that are running, in a random order."""
        spared = self.setting.hostile if pillars else range(len(self.setting.hostile) + PILLARS)
        hosts = [host for host in self.simulation.hosts if host.peer and host.number not in spared]
        return self._random.sample(hosts, len(hosts))

    def _could_carry(self) -> bool:
        """The running honest peers alone are a quorum of the fewest seats that are safe."""
        members, honest = len(self.simulation.hosts) - len(self._gone), len(self._awake(pillars=True))
        hostile = members * 15 // 100
        floor = 3 * (hostile + (hostile + 5) // 6) + 1
        return 3 * honest > 2 * max(floor, honest + len(self.setting.hostile))

    def _grow(self) -> None:
        simulation = self.simulation
        self.checker.invited = self.setting.peers - 1
        simulation.feed(simulation.hosts[0], fx.Issued(self.checker.invited))
        for number in range(1, self.setting.peers):
            self._note("join", [simulation.join(self._profile(number))])
            # Once steps have begun, a short expiry would strike off invitations that are about to be used.
            gap = self._random.choice([0, 0, 2]) * (self.setting.rules.expiry_days >= 1)
            self._pass(12 if number == len(self.setting.hostile) else gap)

    def _night(self) -> None:
        """Honest peers switch off a few at a time, unannounced. The swarm may pause, and must stay safe."""
        chance, awake = self._random, self._awake(pillars=True)
        sleepers = awake[: round(chance.choice([0.3, 0.5, 0.8, 1]) * len(awake))]
        while sleepers:
            count = max(1, len(self.checker.view.voters) // chance.choice([4, 6]))
            group, sleepers = sleepers[:count], sleepers[count:]
            self._note("sleep", group)
            for host in group:
                self.simulation.crash(host, power=chance.random() < 0.5)
            self.simulation.wait(chance.choice([4, ABSENCE_SECONDS, ABSENCE_SECONDS]))

    def _exodus(self) -> None:
        """Many stop their peers at once, perhaps after a crash. Each exits as a volunteer's peer does."""
        simulation, chance, awake = self.simulation, self._random, self._awake(pillars=False)
        spare = (len(self.checker.view.voters) - 1) // 3 - len(self.setting.hostile)
        if spare > 0 and len(awake) > 1 and chance.random() < 0.5:
            self._note("crash", [awake[-1]])
            simulation.crash(awake.pop())
            self._pass(3)
        leavers = awake[: chance.randint(1, len(awake))]
        self._note("leave", leavers)
        seen = len(simulation.notes)
        for host in leavers:
            simulation.feed(host, fx.Leave())
        simulation.run_until(lambda: not any(host.peer for host in leavers), LEAVE_SECONDS)
        departed = {number for _, number, note in simulation.notes[seen:] if note.event == "departed"}
        if late := [host.number for host in leavers if host.peer or host.number not in departed]:
            raise BrokenPromise(f"hosts {late} could not leave in {LEAVE_SECONDS:.0f} s")
        if self._could_carry():
            self._expect_steps("a polite leave")

    def _drift(self) -> None:
        """Members vanish one by one. Where there are attackers, as many join, to keep their share down."""
        simulation, checker = self.simulation, self.checker
        for host in self._awake(pillars=False)[: self._random.randint(1, 3)]:
            if self.setting.hostile:
                self._note("join", [simulation.join(Profile(self.setting.gradient_seconds, dialable=False))])
            elif len(checker.view.voters) < 4:
                return
            self._note("vanish", [host])
            me = host.peer.ctx.me if host.peer else NOBODY
            self._gone.add(host.number)
            simulation.crash(host, power=True)

            if not self._within(PATIENCE_STEPS, partial(self._has_expired, me)):
                raise BrokenPromise(f"host {host.number} has not expired")
            self._expect_steps("an expiry")

    def _wake(self) -> None:
        """Everybody who has not gone for good comes back, and must be of use again."""
        simulation, checker = self.simulation, self.checker
        hosts = [host for host in simulation.hosts if host.number not in self._gone | self.setting.hostile]
        self._note("wake", asleep := [host for host in hosts if host.peer is None])
        for host in self._random.sample(asleep, len(asleep)):
            simulation.start(host)
            self._pass(self._random.choice([0, 0, 1]))
        start, step = simulation.now, checker.view.step

        def is_of_use(host: Host) -> bool:
            view, me = checker.view, host.peer.ctx.me if host.peer else NOBODY
            return checker.trained.get(me, 0) > step or me in workers.benched(view.rules, view.state)

        if not self._within(PATIENCE_STEPS, lambda: all(map(is_of_use, hosts))):
            raise BrokenPromise(f"hosts {[h.number for h in hosts if not is_of_use(h)]} have not recovered")
        self.healing_seconds = max(self.healing_seconds, simulation.now - start)
