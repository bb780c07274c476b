"""Seeded schedules in which the organizer keeps amending the run, and members change their releases."""

import random
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import numpy as np
from msgspec import structs

from swarmgrad.lab.schedules import Schedule, Setting
from swarmgrad.lab.simulator import Host, Profile, Simulation
from swarmgrad.lab.simulator.simulation import ENDLESS
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.lifecycle import Turn
from swarmgrad.protocol.rules import revisions
from swarmgrad.protocol.types.amendments import NO_CHANGE, Change, Data, Motion, Rates
from swarmgrad.protocol.types.records import encode
from swarmgrad.tasks import BatchData, Setup, Task, Vector, task_factory
from swarmgrad.tasks.shards import write_data

FLOATS = 64
AMENDING_ODDS = 0.15
"""At each block, if nothing is pending."""


class _Bytes(Task):
    bit_reproducible = True

    def __init__(self, setup: Setup) -> None:
        self._setup = setup

    def initial(self) -> Vector:
        return np.zeros(FLOATS, np.float32)

    def gradient(self, parameters: Vector, seed: bytes, share: float) -> Vector:
        return parameters - np.frombuffer(self._setup.batch(seed), np.int8).astype(np.float32)

    def loss(self, parameters: Vector) -> float:
        return float(parameters @ parameters)


@task_factory
def streamed(setup: Setup) -> Task:
    return _Bytes(setup)


@streamed.sharder
def _first_data(files: Sequence[Path]) -> Iterator[bytes]:
    return _batches(400)


def _batches(count: int) -> Iterator[bytes]:
    chance = random.Random(count)
    return (BatchData(chance.randbytes(FLOATS)) for _ in range(count))


class AmendingSchedule(Schedule):
    """The usual faults. A host installs the next release, or goes back to its own, as it restarts."""

    def _draw(self) -> Setting:
        return replace(super()._draw(), steps=ENDLESS, local_steps=self._random.choice([1, 1, 1, 2]))

    def _found(self, profiles: list[Profile], seed: int) -> Simulation:
        setting, task = self.setting, f"{__name__}:streamed"
        options = {"local_steps": setting.local_steps}
        return Simulation(
            profiles, seed, steps=setting.steps, rules=setting.rules, task=task, options=options
        )

    def run(self) -> None:
        self._healing, self._height = False, 0
        self.simulation.observers.append(self._observe)
        with patch.object(revisions, "KNOWN", revisions.KNOWN + 1):
            self._propose()
            super().run()

    def _observe(self, host: Host, effect: fx.Effect) -> None:
        view, chance = self.checker.view, self._random
        if isinstance(effect, fx.Stop) and effect.turn is Turn.OUTDATED:
            host.profile.revision = revisions.KNOWN
            self.simulation.at(chance.uniform(0.1, 20), lambda: self.mishaps.restart([host]))
        if view.height == self._height:
            return
        self._height, record = view.height, view.state.amendments
        if self._healing:
            self._lift()
            return
        for each in self.simulation.hosts:
            each.profile.revision = revisions.KNOWN - (chance.random() < 0.1)
        if chance.random() < (1 if record.paused_at else AMENDING_ODDS) / (5 if record.pending else 1):
            self._propose()

    def _propose(self) -> None:
        view, chance, change = self.checker.view, self._random, Change()
        if chance.random() < 0.6:
            own = view.run.task.local_optimizer or view.run.optimizer
            rates = structs.replace(Rates.of(own), learning_rate=chance.uniform(1e-4, 1e-2), warmup_steps=0)
            change = Change(local_optimizer=rates) if view.run.task.has_rounds else Change(optimizer=rates)
        if chance.random() < 0.5:
            count = chance.randint(10, 900)
            _, dataset = write_data(_batches(count), self.simulation.shards, view.run.task.local_steps)
            change = structs.replace(change, data=Data(0, (), dataset, count * FLOATS, 0, 0, 1e9))
        change = structs.replace(change, steps=chance.choice([None, ENDLESS // 2, 10 * ENDLESS]))
        at = chance.choice([None, view.state.training.step + chance.randrange(6)])
        motion = Motion(view.state.amendments.proposed + 1, encode(change), at)
        motion = structs.replace(motion, then=chance.choice(["train", "train", "pause"]))
        self.mishaps.log.append(f"{self.simulation.now:.3f} amendment {motion.number} at {at} {motion.then}")
        self.simulation.wish(self.simulation.hosts[0], motion=motion)

    def _lift(self) -> None:
        """Every owner asks for the end of any pause."""
        record = self.checker.view.state.amendments
        for host in self.simulation.hosts:
            if record.paused_at not in (0, host.wishes.lifts):
                self.simulation.wish(host, lifts=record.paused_at)

    def _expect_healing(self) -> None:
        self._healing, count = True, self.checker.view.state.amendments.proposed
        motion = self._random.choice([None, Motion(count + 1, NO_CHANGE)])
        self.simulation.wish(self.simulation.hosts[0], motion=motion)
        self.setting.usual.revision = revisions.KNOWN
        self._lift()
        super()._expect_healing()
