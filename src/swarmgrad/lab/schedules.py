"""Seeded schedules: a random swarm, random faults, and then a test that it heals. A seed repeats exactly."""

import random
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import ClassVar

from swarmgrad.lab.attacks import BUILT_IN, parts_for
from swarmgrad.lab.mishaps import Mishaps, Remedy
from swarmgrad.lab.promises import BrokenPromise, Checker
from swarmgrad.lab.simulator import Host, Profile, Simulation
from swarmgrad.lab.simulator.simulation import ENDLESS
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.rules import course, workers
from swarmgrad.protocol.types.run import Rules

HEALING_SECONDS = 600
OWNER_SECONDS = 30
"""How often the owners look whether their peers ask for `--moved`."""
Faults = dict[Callable[[Mishaps], Remedy | None], int]


@dataclass(frozen=True)
class Setting:
    peers: int
    hidden: frozenset[int]
    """Behind NAT."""
    hostile: frozenset[int]
    attack: str
    usual: Profile
    uneven: bool
    steps: int
    rules: Rules
    local_steps: int = 1


class Schedule:
    sizes: ClassVar = range(1, 26)
    faults: ClassVar[Faults] = {
        Mishaps.crash: 8,
        Mishaps.partition: 5,
        Mishaps.ambush: 4,
        Mishaps.relapse: 2,
        Mishaps.pause: 3,
        Mishaps.wipe_disk: 4,
        Mishaps.restore_disk: 3,
        Mishaps.back_up: 2,
        Mishaps.rot_disk: 1,
        Mishaps.fill_disk: 1,
        Mishaps.corrupt_model: 1,
        Mishaps.move: 1,
        Mishaps.join: 3,
        Mishaps.take_a_break: 1,
        Mishaps.destroy: 1,
    }
    """How often each is drawn."""
    patience = 1
    """A factor on the time for healing."""

    def __init__(self, seed: int) -> None:
        self._random = random.Random(f"schedule {seed}")
        self.setting = setting = self._draw()
        profiles = [self._profile(number) for number in range(setting.peers)]
        self.simulation = self._found(profiles, seed)
        self.healing_seconds = 0.0
        self.checker = Checker(self.simulation, setting.hostile)
        self.mishaps = Mishaps(self.simulation, self.checker, setting.usual)
        self.log = self.mishaps.log

    def _draw(self) -> Setting:
        chance, sizes = self._random, self.sizes
        # Small swarms have the least slack and cost the least, so they come up most.
        peers = chance.choices(sizes, [1 / max(size, 7) ** 2.5 * min(size, 4) for size in sizes])[0]
        others = range(2, peers)
        hostile = chance.sample(others, most_hostile(peers) if chance.random() < 0.7 else 0)
        hidden = chance.sample(
            others, chance.randint(0, peers // 2) if peers > 3 and chance.random() < 0.4 else 0
        )
        usual = Profile(gradient_seconds=1, delay_seconds=chance.choice([0.0005, 0.0005, 0.02, 0.15]))
        rules = Rules(checkpoint_steps=chance.choice([1, 3, 8]), mesh_peers=chance.choice([100, 100, 4]))
        steps = chance.choice([chance.randint(1, 10), ENDLESS, ENDLESS, ENDLESS, ENDLESS])
        attack, uneven = chance.choice(sorted(BUILT_IN)) if hostile else "", chance.random() < 0.4
        return Setting(peers, frozenset(hidden), frozenset(hostile), attack, usual, uneven, steps, rules)

    def _found(self, profiles: list[Profile], seed: int) -> Simulation:
        options = {"floats": 64, "local_steps": self.setting.local_steps}
        return Simulation(profiles, seed, steps=self.setting.steps, rules=self.setting.rules, options=options)

    def _profile(self, number: int) -> Profile:
        setting, chance = self.setting, self._random
        profile = replace(setting.usual, dialable=number not in setting.hidden)
        if setting.uneven:
            profile.gradient_seconds *= chance.choice([0.3, 1, 1, 2, 8])
            profile.disk_seconds *= chance.choice([1, 1, 10, 50])
            profile.delay_seconds = chance.choice([0.0005, 0.02, 0.15])
        if number in setting.hostile:
            profile.parts = parts_for(
                setting.attack, first_step=1, settings={}, allies=sorted(setting.hostile)
            )
        return profile

    def run(self) -> None:
        """Raises `BrokenPromise`, or whatever a peer has raised."""
        chance, remedies = self._random, list[Remedy]()
        for _ in range(chance.randint(1, 7)):
            self._wait()
            if remedy := chance.choices(list(self.faults), list(self.faults.values()))[0](self.mishaps):
                remedies.append(remedy)
            while remedies and chance.random() < 0.5:
                self._wait()
                remedies.pop(chance.randrange(len(remedies)))()
        self._wait()
        for remedy in remedies:
            remedy()
        self._expect_healing()

    def _wait(self) -> None:
        """Until a random instant, the moment of a commit, or for long enough that links and seats go."""
        chance, step = self._random, 1 + 17 * self.setting.usual.delay_seconds
        waits = (
            (chance.uniform(0, step / 10), 1),
            (chance.uniform(0, 2 * step), 4),
            (12, 1),
            (12, 8),
            (90, 200),
        )
        seconds, blocks = chance.choices(waits, [4, 10, 4, 2, 1])[0]
        end = self.checker.view.height + blocks
        self.simulation.run_until(lambda: self.checker.view.height >= end, seconds)

    def _expect_healing(self) -> None:
        """Stragglers are meant to be left out, so all machines first become equally fast."""
        simulation, view = self.simulation, self.checker.view
        for host in simulation.hosts:
            host.profile = replace(
                self.setting.usual, dialable=host.profile.dialable, parts=host.profile.parts
            )
        self.log.append(f"{simulation.now:.3f} h{view.height} healed")
        left_out, healed_at = self.setting.hostile | self.mishaps.gone, simulation.now
        waiting = [host for host in simulation.hosts if host.number not in left_out]

        def are_well() -> bool:
            while waiting and self._is_well(waiting[-1], view.step):
                waiting.pop()
            return not waiting

        for _ in range(self.patience * HEALING_SECONDS // OWNER_SECONDS):
            if simulation.run_until(are_well, OWNER_SECONDS):
                self.healing_seconds = simulation.now - healed_at
                return
            self.mishaps.give_word()
        unwell = [host.number for host in waiting if not self._is_well(host, view.step)]
        raise BrokenPromise(f"hosts {unwell} have not recovered by height {self.checker.view.height}")

    def _is_well(self, host: Host, healed_step: int) -> bool:
        """It has finished if the run has. Otherwise it votes, follows the steps, and trains if it may."""
        view, step = self.checker.view, self.simulation.step_of(host)
        if host.peer is None or host.number in self.checker.corrupted:
            return False
        if view.state.training.ending:
            return step == view.step and course.is_complete(host.peer.ctx.view.state)
        me, ring = host.peer.ctx.me, view.state.rings.ring
        if me not in view.voters or step < healed_step + 2 or not host.peer.ctx.life.resumed:
            return False
        # A new shuffled ring spends odds, so one member alone may have to wait an hour for it.
        sits_out = me not in workers.free(view.rules, view.state) or (ring is not None and ring.allowance > 0)
        return self.checker.trained.get(me, 0) > healed_step or (sits_out and me in view.state.workers.ready)


class RoundsSchedule(Schedule):
    """The same faults in a run of local rounds."""

    def _draw(self) -> Setting:
        return replace(super()._draw(), local_steps=2)


class LargeSchedule(Schedule):
    """The same faults in swarms that need a shuffled ring."""

    sizes: ClassVar = range(40, 301)


class VolunteersSchedule(Schedule):
    """Volunteers sleep, take breaks and leave for good, while others lose their disks."""

    faults: ClassVar[Faults] = {
        Mishaps.take_a_break: 10,
        Mishaps.sleep: 5,
        Mishaps.resign: 3,
        Mishaps.join: 2,
        Mishaps.back_up: 3,
        Mishaps.wipe_disk: 5,
        Mishaps.restore_disk: 5,
        Mishaps.crash: 2,
        Mishaps.partition: 2,
        Mishaps.ambush: 1,
    }

    def _draw(self) -> Setting:
        return replace(super()._draw(), steps=ENDLESS)


class SlowSchedule(VolunteersSchedule):
    """The same faults at any time of steps that last for several ticks."""

    patience = 4

    def _draw(self) -> Setting:
        setting, seconds = super()._draw(), self._random.choice([7, 15, 30])
        return replace(setting, usual=replace(setting.usual, gradient_seconds=seconds))

    def _wait(self) -> None:
        self.simulation.wait(self._random.uniform(0, self._random.choice([1, 5, 30, 90, 200])))
