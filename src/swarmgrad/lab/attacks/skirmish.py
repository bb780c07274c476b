"""One attack on a simulated swarm, and what came of it."""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count
from typing import Any

from msgspec import structs

from swarmgrad.errors import UserError
from swarmgrad.lab.attacks import check_attack, parts_for
from swarmgrad.lab.promises import BrokenPromise, Checker
from swarmgrad.lab.simulator import Host, Profile, Simulation
from swarmgrad.node.setup import workload
from swarmgrad.protocol.effects import Effect, Note
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.types.run import Rules, Workload

FIRST_STEP = 2
STALL_SECONDS, STALL_GRADIENTS = 4.5, 10
"""A swarm whose mean step takes longer than these two together counts as stalled."""


@dataclass
class Skirmish:
    """The last 15% of the peers attack. With `attack=None` they are honest."""

    attack: str | None
    peers: int
    steps: int
    seed: int = 0
    first_step: int = field(default=FIRST_STEP, kw_only=True)
    settings: dict[str, Any] = field(default_factory=dict)
    rules: Rules = field(default_factory=Rules)
    """Unless they name a workload, a step has one batch for each peer."""
    gradient_seconds: float = 0.05
    task: str = "synthetic"
    task_options: dict[str, Any] | None = None
    floats: int = 0
    """With these the simulation runs on sizes alone, and a lie is only another root."""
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
        self.banned: set[int] = set()
        self.suspended: set[int] = set()
        """Those who have been convicted, and so put on notice."""
        self.applied: dict[int, tuple[float, int]] = {}
        """For each step, when an honest peer first applied it, and its batches."""
        self._finished: set[int] = set()
        profiles = self.machines or [Profile(self.gradient_seconds) for _ in range(self.peers)]
        for peer in self.attackers if self.attack else ():
            profiles[peer].parts = parts_for(
                str(self.attack),
                first_step=self.first_step,
                settings=self.settings,
                allies=sorted(self.attackers),
            )
        rules = self.rules
        if rules.workload == Workload() and (self.task_options or {}).get("local_steps", 1) == 1:
            rules = structs.replace(
                rules, workload=workload.of_single_steps(rules, self.peers, None, self.peers)
            )
        self.simulation = Simulation(
            profiles, self.seed, steps=self.steps, rules=rules, task=self.task, options=self.task_options,
            floats=self.floats, scale=self.scale, archive=self.archive, true_id=self.true_id,
        )  # fmt: skip
        self.simulation.observers.append(self._observe)
        self.checker = Checker(self.simulation, frozenset(self.attackers if self.attack else ()))

    def _observe(self, host: Host, effect: Effect) -> None:
        if not isinstance(effect, Note) or host.number in self.attackers:
            return
        fields = effect.fields
        if effect.event == "finished":
            self._finished.add(host.number)
        elif effect.event == "applied":
            self.applied.setdefault(fields["step"], (self.simulation.now, fields["batches"]))
        elif effect.event in ("banned", "convicted"):
            (self.banned if effect.event == "banned" else self.suspended).add(fields["peer"])

    def _all_finished(self) -> bool:
        return len(self._finished) >= self.peers - len(self.attackers)

    @property
    def _patience(self) -> float:
        sent_bytes = self.simulation.run.calibration.floats * self.scale
        slowest = max(
            host.profile.gradient_seconds + sent_bytes / host.profile.upload_bytes_per_second
            for host in self.simulation.hosts
        )
        return (STALL_SECONDS + STALL_GRADIENTS * slowest) * (self.steps + 4)

    def run(self) -> "Skirmish":
        """Raises `BrokenPromise` at a fork, an honest conviction, an unchecked result or a stall."""
        if not self.simulation.run_until(self._all_finished, self._patience):
            raise BrokenPromise(f"stalled at step {max(self.applied, default=0)}")
        return self

    def run_until_caught(self) -> "Skirmish":
        """End the run a few steps after the last attacker's ban, if that comes before `steps`."""
        return self.run_until(lambda: self.banned >= self.attackers, further=3)

    def run_until(self, done: Callable[[], bool], further: int) -> "Skirmish":
        """End the run `further` steps after `done` first holds, if that comes before `steps`."""
        simulation = self.simulation
        simulation.run_until(lambda: done() or self._all_finished(), self._patience)
        self.steps = min(self.steps, max(self.applied, default=0) + further)
        simulation.stop_running_peers_at(self.steps)
        return self.run()

    @property
    def goodput(self) -> float:
        """The batches that have counted, for each simulated second of the attack."""
        batches = sum(self.applied[step][1] for step in range(FIRST_STEP, self.steps + 1))
        return batches / (self.applied[self.steps][0] - self.applied[FIRST_STEP - 1][0])
