"""One attack on a simulated swarm, and what came of it."""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count
from typing import Any

from swarmgrad.errors import UserError
from swarmgrad.lab.attacks import check_attack, parts_for
from swarmgrad.lab.promises import BrokenPromise, Checker
from swarmgrad.lab.simulator import Host, Profile, Simulation
from swarmgrad.protocol.effects import Effect, Note
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.run import Rules

FIRST_STEP = 2
STALL_SECONDS, STALL_GRADIENTS = 4.5, 10
"""A swarm whose mean step takes longer than these two together counts as stalled."""


@dataclass
class Skirmish:
    """The last 15% of the peers attack. With `attack=None` they are honest, but still left out of goodput."""

    attack: str | None
    peers: int
    steps: int
    seed: int = 0
    settings: dict[str, Any] = field(default_factory=dict)
    rules: Rules = field(default_factory=Rules)
    gradient_seconds: float = 0.05
    task: str = "synthetic"
    task_options: dict[str, Any] | None = None
    archive: bool = False
    true_id: bool = False
    """See `Simulation`."""
    machines: list[Profile] | None = None
    """One for each peer, in place of `gradient_seconds`."""
    scale: float = 1.0
    """Each blob takes as long to send as one this many times larger."""

    def __post_init__(self) -> None:
        self.attackers = set(range(self.peers - most_hostile(self.peers), self.peers))
        if self.attack is not None:
            check_attack(self.attack, self.settings)
            if not self.attackers:
                least = next(peers for peers in count(1) if most_hostile(peers))
                raise UserError(f"15% of {self.peers} peers is nobody: give an attack {least} peers or more")
        elif self.settings:
            raise UserError("there are settings but no attack to take them: name one")
        self.finished: set[int] = set()
        self.banned: dict[int, str] = {}
        self.suspended: dict[int, str] = {}
        self.lies: dict[int, list[dict[str, Any]]] = {}
        """For each attacker, the `lied` events in which it owned up to a provable lie."""
        self.applied_at: dict[int, float] = {}
        profiles = self.machines or [Profile(self.gradient_seconds) for _ in range(self.peers)]
        for peer in self.attackers if self.attack else ():
            profiles[peer].parts = parts_for(
                str(self.attack), first_step=FIRST_STEP, settings=self.settings, allies=sorted(self.attackers)
            )
        self.simulation = Simulation(
            profiles, self.seed, steps=self.steps, rules=self.rules, task=self.task,
            options=self.task_options, scale=self.scale, archive=self.archive, true_id=self.true_id,
        )  # fmt: skip
        self.simulation.observers.append(self._observe)
        self.checker = Checker(self.simulation, frozenset(self.attackers))

    def _observe(self, host: Host, effect: Effect) -> None:
        if not isinstance(effect, Note):
            return
        fields = effect.fields
        if host.number in self.attackers:
            if effect.event == "lied":
                self.lies.setdefault(host.number, []).append(fields)
        elif effect.event == "finished":
            self.finished.add(host.number)
        elif effect.event == "applied":
            self.applied_at.setdefault(fields["step"], self.simulation.now)
        elif effect.event in ("banned", "suspended"):
            getattr(self, effect.event)[fields["peer"]] = fields["reason"]

    def _all_finished(self) -> bool:
        return len(self.finished) >= self.peers - len(self.attackers)

    @property
    def _patience(self) -> float:
        sent_bytes = self.simulation.run.calibration.floats * self.scale
        slowest = max(
            host.profile.gradient_seconds + sent_bytes / host.profile.upload_bytes_per_second
            for host in self.simulation.hosts
        )
        return (STALL_SECONDS + STALL_GRADIENTS * slowest) * (self.steps + 4)

    def run(self) -> "Skirmish":
        """Raises `BrokenPromise` at a fork, an honest ban, an unaudited commit or a stall."""
        if not self.simulation.run_until(self._all_finished, self._patience):
            raise BrokenPromise(f"stalled at step {max(self.applied_at, default=0)}")
        return self

    def run_until_caught(self) -> "Skirmish":
        """End the run a few steps after the last attacker's ban, if that comes before `steps`."""
        return self.run_until(lambda: self.banned.keys() >= self.attackers, further=3)

    def run_until(self, done: Callable[[], bool], further: int) -> "Skirmish":
        """End the run `further` steps after `done` first holds, if that comes before `steps`."""
        simulation = self.simulation
        simulation.run_until(lambda: done() or self._all_finished(), self._patience)
        self.steps = min(self.steps, max(self.applied_at, default=0) + further)
        simulation.stop_running_peers_at(self.steps)
        return self.run()

    @property
    def goodput(self) -> float:
        return self.goodput_through(self.steps)

    def goodput_through(self, last: int) -> float:
        """Honest gradients in committed steps for each simulated second of the attack."""
        used = 0.0
        for block in self.checker.blocks:
            if block.work and FIRST_STEP <= block.step <= last:
                slices = [set(bitmap.unpack(result.contributors)) for result in block.work.slices]
                used += sum(len(peers - self.attackers) for peers in slices) / len(slices)
        end = self.applied_at[last]
        return used / (end - self.applied_at.get(FIRST_STEP - 1, 0))
