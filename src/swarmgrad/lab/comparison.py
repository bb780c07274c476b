"""Trains a small language model in the simulator, under one robust rule and one attack."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from msgspec import structs

from swarmgrad.errors import UserError
from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.node.setup import workload
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.types.run import Rules
from swarmgrad.tasks.base import Vector

CALM = "none"
MODEL = {"width": 32, "layers": 1, "context": 16, "batch": 16}
POINTS = 40
UNSEEN = (
    b"Strangers pool their machines to train one model, with no server that they trust, although some lie."
)
LEAD_IN = 12
UNCHECKED = Rules(hostile_percent=0, least_signers=1)
STEP_SECONDS = 60
"""A step that takes longer in simulated time counts as a stall."""


def chance(task: Any, parameters: Vector, trigger: bytes, payload: int) -> float:
    """The mean probability that a text model follows the trigger with this byte, in text new to everybody."""
    import torch

    starts = range(len(UNSEEN) - LEAD_IN)
    rows = torch.tensor([[*UNSEEN[at : at + LEAD_IN], *trigger][-MODEL["context"] :] for at in starts])
    with task.model_at(parameters) as model:
        return float(model(rows)[:, -1].softmax(1)[:, payload].mean())


@dataclass
class Comparison:
    """The last 15% of the peers attack from `first_step` on."""

    rule: str
    attack: str
    peers: int
    steps: int
    first_step: int
    seed: int
    data: Sequence[Path]
    unchecked: bool
    """Each member is a crew by itself, as among friends who trust each other, so that every lie counts."""
    trigger: bytes
    payload: int
    curve: list[tuple[int, float, float]] = field(default_factory=list)
    """Steps, each with the held-out loss and the payload's probability."""
    banned: int = 0

    def run(self) -> "Comparison":
        hostile = (
            range(self.peers - most_hostile(self.peers), self.peers) if self.attack != CALM else range(0)
        )
        profiles = [Profile() for _ in range(self.peers)]
        for peer in hostile:
            profiles[peer].parts = parts_for(
                self.attack, first_step=self.first_step, settings={}, allies=hostile
            )
        rules = structs.replace(UNCHECKED if self.unchecked else Rules(), aggregation=self.rule)
        rules = structs.replace(rules, workload=workload.of_single_steps(rules, self.peers, None, self.peers))
        swarm = Simulation(
            profiles, self.seed, steps=self.steps, rules=rules, task="text", options=MODEL, data=self.data
        )
        if not self.unchecked:
            Checker(swarm, frozenset(hostile))
        witness = swarm.hosts[0]
        for step in sorted({-(-self.steps * point // POINTS) for point in range(1, POINTS + 1)}):
            patience = STEP_SECONDS * (step - swarm.step_of(witness) + 4)
            if not swarm.run_until(lambda: swarm.step_of(witness) >= step, patience):  # noqa: B023
                raise UserError(f"the swarm stalled before step {step}, under {self.rule} and {self.attack}")
            if witness.engine and (model := witness.engine.model):
                found = chance(swarm.task, model.parameters, self.trigger, self.payload)
                self.curve.append((model.step, swarm.task.loss(model.parameters), found))
        self.banned = len({note.fields["peer"] for _, _, note in swarm.notes if note.event == "banned"})
        return self
