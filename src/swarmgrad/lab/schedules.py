"""Seeded schedules: a random swarm, random faults, and then a test that it heals. A seed repeats exactly."""

import random
from dataclasses import dataclass, replace

from msgspec import structs

from swarmgrad.lab.attacks import BUILT_IN, coins, colluders, parts_for
from swarmgrad.lab.mishaps import Mishaps, Remedy
from swarmgrad.lab.promises import BrokenPromise, Checker
from swarmgrad.lab.simulator import Host, Profile, Simulation
from swarmgrad.protocol.quorums import fewest_voters, most_hostile, quorum
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.run import Rules

SIZES = range(1, 26)
HEALING_SECONDS, HEALING_BLOCKS = 600, 100
OWNER_SECONDS = 30
"""How often the owners look whether their peers ask for `--moved`."""
QUIET_SECONDS = 60
ENDLESS = 10_000
FAULTS = {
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
    Mishaps.leave: 1,
    Mishaps.destroy: 1,
}
"""How often each is drawn."""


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


def _draw_setting(chance: random.Random) -> Setting:
    # Small swarms have the least slack and cost the least, so they come up most.
    peers = chance.choices(SIZES, [1 / max(size, 7) ** 2.5 * min(size, 4) for size in SIZES])[0]
    others = range(2, peers)
    hostile = chance.sample(others, most_hostile(peers) if chance.random() < 0.7 else 0)
    hidden = chance.sample(
        others, chance.randint(0, peers // 2) if peers > 3 and chance.random() < 0.4 else 0
    )
    usual = Profile(gradient_seconds=0.2, delay_seconds=chance.choice([0.0005, 0.0005, 0.02, 0.15]))
    rules = Rules(
        admission=chance.choice(["invitation", "open"]),
        layout_blocks=chance.choice([4, 7, 48]),
        absence_blocks=16,
        checkpoint_steps=chance.choice([1, 3, 8]),
        mesh_peers=chance.choice([100, 100, 4]),
    )
    steps = chance.choice([chance.randint(1, 10), ENDLESS, ENDLESS, ENDLESS, ENDLESS])
    attack, uneven = chance.choice(sorted(BUILT_IN)) if hostile else "", chance.random() < 0.4
    return Setting(peers, frozenset(hidden), frozenset(hostile), attack, usual, uneven, steps, rules)


class Schedule:
    kind_of_mishaps = Mishaps
    patience = 1
    """A factor on the time and the blocks for healing."""

    def __init__(self, seed: int) -> None:
        self._random = random.Random(f"schedule {seed}")
        self.setting = setting = self._draw()
        profiles = [self._profile(number) for number in range(setting.peers)]
        self.simulation = self._found(profiles, seed)
        self.healing_seconds = 0.0
        self._unwell: list[int] = []
        self.checker = Checker(self.simulation, setting.hostile)
        self.mishaps = self.kind_of_mishaps(self.simulation, self.checker, setting.hostile, setting.usual)

    def _draw(self) -> Setting:
        return _draw_setting(self._random)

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
            if remedy := self._strike(chance):
                remedies.append(remedy)
            while remedies and chance.random() < 0.5:
                self._wait()
                remedies.pop(chance.randrange(len(remedies)))()
        self._wait()
        for remedy in remedies:
            remedy()
        self._expect_healing()

    def _strike(self, chance: random.Random) -> Remedy | None:
        return chance.choices(list(FAULTS), list(FAULTS.values()))[0](self.mishaps)

    def _wait(self) -> None:
        """Until a random instant, the moment of a commit, or for long enough to time links out and evict."""
        chance, step = self._random, 0.25 + 12 * self.setting.usual.delay_seconds
        seconds, blocks = chance.choices(
            [
                (chance.uniform(0, step / 10), 1),
                (chance.uniform(0, 2 * step), 3),
                (3 * step, 1),
                (12, 3),
                (40, 22),
            ],
            [4, 10, 4, 2, 1],
        )[0]
        end = self.checker.view.height + blocks
        self.simulation.run_until(lambda: self.checker.view.height >= end, seconds)

    def _expect_healing(self) -> None:
        """Stragglers are meant to be dropped, so all machines first become equally fast."""
        simulation, checker, usual = self.simulation, self.checker, self.setting.usual
        for host in simulation.hosts:
            host.profile = replace(usual, dialable=host.profile.dialable, parts=host.profile.parts)
        self._await_recovery()
        if self._unwell and self._too_few_to_begin():
            self._expect_pause()
            self.mishaps.come_back()
            self._await_recovery()
        if self._unwell:
            raise BrokenPromise(f"hosts {self._unwell} have not recovered by height {checker.view.height}")

    def _too_few_to_begin(self) -> bool:
        """Any member may be hostile once the roll has one, so the first step needs a quorum of its floor."""
        state = self.checker.view.state
        awake = {
            host.identity.key for host in self.simulation.hosts if host.number not in self.mishaps.leaving
        }
        members = [
            member.key
            for peer, member in enumerate(state.membership.members)
            if peer not in state.membership.probation
        ]
        needed = quorum(fewest_voters(most_hostile(len(members))))
        return (
            bool(self.mishaps.leaving)
            and not state.training.step
            and len(awake.intersection(members)) < needed
        )

    def _expect_pause(self) -> None:
        simulation, height = self.simulation, self.checker.view.height
        simulation.run_until(lambda: False, QUIET_SECONDS)
        if self.checker.view.height > height:
            raise BrokenPromise(f"a run that cannot begin still makes blocks at height {height}")
        said = {number: note.fields for _, number, note in simulation.notes if note.event.endswith("paused")}
        if silent := [n for n in self._unwell if "missing" not in said.get(n, {}).get("reason", "")]:
            raise BrokenPromise(f"hosts {silent} do not say whom they wait for")

    def _await_recovery(self) -> None:
        simulation, checker = self.simulation, self.checker
        start, left_out = checker.view.height, self.setting.hostile | self.mishaps.gone
        self.mishaps.log.append(f"{simulation.now:.3f} h{start} healed")
        waiting = [host for host in simulation.hosts if host.number not in left_out]

        def done() -> bool:
            while waiting and self._is_well(waiting[-1], start):
                waiting.pop()
            return not waiting or checker.view.height > start + self.patience * HEALING_BLOCKS

        healed_at = simulation.now
        for _ in range(self.patience * HEALING_SECONDS // OWNER_SECONDS):
            if simulation.run_until(done, OWNER_SECONDS):
                break
            if hosts := self.mishaps.awaiting_owners():
                self.mishaps.give_word(hosts)
        self.healing_seconds = simulation.now - healed_at
        self._unwell = [host.number for host in waiting if not self._is_well(host, start)]

    def _is_well(self, host: Host, healed: int) -> bool:
        """It has left if it wanted to, finished if the run has, and else contributed since the healing."""
        state, simulation = self.checker.view.state, self.simulation
        if host.peer is None or host.number in self.checker.corrupted:
            return False
        me, step = host.peer.ctx.me, simulation.step_of(host)
        if step >= self.setting.steps:
            return (
                state.training.hashed_step == step and host.peer.ctx.view.state.training.hashed_step == step
            )
        if host.number in self.mishaps.leaving:
            return host.peer.attendance.leaver.wait(simulation.now) is None
        return me >= 0 and any(
            block.work
            and block.step <= step
            and any(bitmap.contains(s.contributors, me) for s in block.work.slices)
            for block in self.checker.blocks[healed:]
        )


class RoundsSchedule(Schedule):
    """The same faults in a run of rounds, where half of the attacks are on the checks."""

    def _draw(self) -> Setting:
        setting, chance = super()._draw(), self._random
        rules = structs.replace(setting.rules, trainers=chance.choice([32, 32, max(3, setting.peers // 2)]))
        attack = chance.choice(
            [setting.attack, f"{colluders.__name__}:{chance.choice(colluders.ALL).__name__}"]
        )
        return replace(setting, rules=rules, attack=attack if setting.hostile else "", local_steps=2)


class FewSchedule(Schedule):
    """The same faults in single steps in which few train. The smallest swarms change between both ways."""

    def _draw(self) -> Setting:
        setting, chance = super()._draw(), self._random
        peers = setting.peers + 4
        hostile = frozenset(chance.sample(range(2, peers), most_hostile(peers) * (chance.random() < 0.7)))
        kinds = (
            chance.choice(sorted(BUILT_IN)),
            f"{colluders.__name__}:{chance.choice(colluders.ALL).__name__}",
        )
        attack, rules = (
            chance.choice(kinds) if hostile else "",
            structs.replace(setting.rules, few_train=True),
        )
        return replace(setting, peers=peers, hostile=hostile, attack=attack, rules=rules)


class PledgingSchedule(Schedule):
    """The same faults in a swarm with late lines, where half of the attacks are on the coin."""

    def _draw(self) -> Setting:
        setting, chance = super()._draw(), self._random
        peers = chance.randint(34, 40)
        hostile = frozenset(range(peers - most_hostile(peers) * (chance.random() < 0.7), peers))
        kinds = chance.choice(sorted(BUILT_IN)), f"{coins.__name__}:{chance.choice(coins.ALL).__name__}"
        usual = replace(setting.usual, gradient_seconds=0.2 + 10 * setting.usual.delay_seconds)
        attack, steps = chance.choice(kinds) if hostile else "", setting.steps + 3
        return replace(setting, peers=peers, hostile=hostile, attack=attack, usual=usual, steps=steps)

    def run(self) -> None:
        self.simulation.run_until(lambda: self.checker.view.state.training.step >= 2, QUIET_SECONDS)
        super().run()
