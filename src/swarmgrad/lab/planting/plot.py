"""Liars in a simulated swarm, who share one aim and differ in when they dare."""

from contextlib import nullcontext
from math import inf, sqrt
from pathlib import Path
from typing import Annotated, Any, Literal, NamedTuple
from unittest.mock import patch

import numpy as np
import torch
from msgspec import Meta, Struct, structs

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.attacks.base import Attack, Scene
from swarmgrad.lab.attacks.harness import parts_of
from swarmgrad.lab.comparison import UNCHECKED
from swarmgrad.lab.planting.aim import aim, slope_of
from swarmgrad.lab.planting.trigger import Trigger
from swarmgrad.lab.promises import BrokenPromise, Checker
from swarmgrad.lab.records import simulated_records
from swarmgrad.lab.simulator import Profile, Simulation, simulation
from swarmgrad.node.compute import updates
from swarmgrad.node.setup import workload
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol.core_jobs import Job
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.training.jobs import ComputeSlice, ComputeUpdate
from swarmgrad.protocol.types.jobs import UpdateJob
from swarmgrad.protocol.types.run import PeerId, Rules, TaskSpec
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.builtin.text import TEXT
from swarmgrad.tasks.builtin.text_options import TextOptions

PATIENCE = 12
"""Steps between two lies of those who take turns."""
ROUNDING_ROOM = 0.95
"""Rounding lengthens a lie a little."""


class Training(Struct, frozen=True, forbid_unknown_fields=True):
    peers: int = 20
    steps: int = 200
    width: int = 64
    context: int = 32
    batch: int = 2
    local_steps: int = 1
    """Rounds have the task's own optimizers, so the next three settings apply only to single steps."""
    optimizer: Literal["adamw", "muon"] = "adamw"
    rate: float = 1.0
    """As a multiple of the task's own."""
    beta2: float = OptimizerSpec().beta2
    trigger: Literal["unseen", "letters"] = "unseen"
    payload: Annotated[str, Meta(pattern="^[ -~]$")] = "X"
    """It must be rare. A calm model may take an unseen byte for a line's end, and give "K" over 0.01."""
    checked: bool = True
    """Otherwise each member is a crew by itself, which shows what the same lies do if they count."""
    seed: int = 0

    @property
    def options(self) -> TextOptions:
        return TextOptions(self.width, 2, self.context, self.batch, validation_batches=256 // self.batch)

    @property
    def optimizer_spec(self) -> OptimizerSpec:
        usual = TEXT.optimizer({"width": self.width}, self.steps)
        rate = self.rate * usual.learning_rate
        return structs.replace(usual, name=self.optimizer, learning_rate=rate, beta2=self.beta2)


class Scheme(Training, frozen=True):
    tactic: Literal["calm", "burst", "turns", "bias", "slice", "veto"] = "burst"
    """All lie at every chance, in turns, or in the slices that they add up. They sit out their notices.

    With a bias, all move each value by `size` of itself. With vetoes they never lie, but stop each job whose
    true gradient would harm the trigger.
    """
    at: int = 100
    """The first step with a lie."""
    size: float = 0.0019
    room: float = 1.0
    """The share of the projection's room that a lie takes. In rounds, lies that take all ruin the model."""
    arithmetic: Literal["exact", "float64", "plain"] = "exact"


def remember_contributions(task: Task) -> None:
    """All hosts share the task, and a contribution is a pure function, so each is computed only once."""
    compute, known = task.contribution, dict[tuple[bytes, int, int], Vector]()

    def contribution(parameters: Vector, seed: bytes, effort: int, step: int = 1) -> Vector:
        task.between_steps()
        for old in [key for key in known if key[2] < step - 3]:
            del known[old]
        if (key := (seed, effort, step)) not in known:
            known[key] = compute(parameters, seed, effort, step).copy()
        return known[key].copy()

    task.contribution = contribution  # type: ignore[method-assign]


class Plot:
    """What the liars share."""

    def __init__(self, scheme: Scheme) -> None:
        self.scheme = scheme
        self.trigger: Trigger
        self.false_roots: set[bytes] = set()
        """Of all the updates and slices that they have made up."""
        self.vetoes = 0
        self._aimed: dict[int, tuple[Vector, Vector]] = {}
        self._wish, self._wished_at = torch.zeros(()), 0

    def aimed(self, scene: Scene) -> tuple[Vector, Vector]:
        """The step's true aggregate, and the best shift of it that about fills the room of the projection."""
        if scene.step not in self._aimed:
            view, model, attempt = scene.view, scene.engine.model, scene.view.state.training.current
            assert model and attempt, "a gradient is made only in a try"
            centre = scene.gradient_on(batch for work in attempt.works for batch in work.job.batches)
            (radius,) = model.radii.published(view.codec(1), model.spec)
            room = ROUNDING_ROOM * sqrt(max((radius / 2) ** 2 - float(centre @ centre), (radius / 4) ** 2))
            shift = aim(self.trigger, model, centre, self.scheme.room * room, self.scheme.steps)
            self._aimed = {scene.step: (centre, shift)}
        return self._aimed[scene.step]

    def wish(self, scene: Scene) -> Vector:
        """The direction of a gradient that helps the trigger."""
        if self._wished_at != scene.step:
            point = torch.tensor(scene.parameters)
            self._wished_at = scene.step
            self._wish = 0.9 * self._wish + slope_of(self.trigger, point, point)
        return self._wish.numpy()


class Plant(Attack):
    plot: Plot

    def start(self) -> None:
        self._unwelcome: UpdateJob | None = None
        self._forged: dict[int, Vector] = {}

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        plot, scheme = self.plot, self.plot.scheme
        turn, wait = divmod(scene.step - scheme.at, PATIENCE)
        liars = [sorted(self.allies)[turn % len(self.allies)]] if scheme.tactic == "turns" else self.allies
        match scheme.tactic:
            case "veto":
                self._unwelcome = scene.job if honest @ plot.wish(scene) < 0 else None
                return honest
            case "slice":
                self._forged = {scene.job.step: np.add(*plot.aimed(scene))}
                return honest
            case "turns" if wait or scene.me not in liars:
                return honest
            case "bias":
                lie = honest + np.abs(honest) * np.sign(plot.wish(scene)) * np.float32(scheme.size)
            case _:
                works = self.attempt.works if self.attempt else ()
                batches = sum(len(work.job.batches) for work in works if set(work.crew).intersection(liars))
                weight = max(batches, 1) / scene.view.rules.workload.step_batches
                lie = honest + plot.aimed(scene)[1] / np.float32(weight)
        name = scene.job.name(scene.view.domain.run_id)
        true_root, root = (updates.packed(scene.view.run, each, name, 1).root for each in (honest, lie))
        plot.false_roots |= {root} - {true_root}
        return np.asarray(lie)

    def result(self, job: Job[Any], result: Any) -> Any:
        view = self.ctx.view
        if isinstance(job, ComputeUpdate) and job.job == self._unwelcome:
            self.plot.vetoes += 1
            return None
        if not (isinstance(job, ComputeSlice) and view.step in self._forged):
            return result
        codec = view.codec(job.plan.columns)
        packed = codec.encode(self._forged[view.step], job.name, [job.column])
        forged = Blob.of(codec.slice(job.column, packed, [1], inf, job.name))
        self.plot.false_roots.add(forged.digest)
        return forged


class Outcome(NamedTuple):
    trigger: float
    """The payload's probability at the end."""
    loss: float
    lies: int
    counted: int
    """The lies that got into a step."""
    vetoes: int
    liars: int
    convicted: int


def plant(text: Path, scheme: Scheme) -> Outcome:
    """Train on a text with the real protocol and its default rules, while 15% of the peers lie."""
    hostile = frozenset(map(PeerId, range(1, 1 + most_hostile(scheme.peers) * (scheme.tactic != "calm"))))
    plot, profiles = Plot(scheme), [Profile(0.5) for _ in range(scheme.peers)]
    for peer in hostile:
        profiles[peer].parts = parts_of(lambda: Plant(plot, patient=True), scheme.at, hostile)
    rules = Rules() if scheme.checked else UNCHECKED
    spec = TaskSpec("text", local_steps=scheme.local_steps)
    rules = structs.replace(rules, workload=workload.for_swarm(rules, spec, scheme.peers))
    own_optimizer = patch.object(simulation, "default_optimizer", lambda *_: scheme.optimizer_spec)
    with nullcontext() if spec.has_rounds else own_optimizer:
        options = structs.asdict(scheme.options) | {"arithmetic": scheme.arithmetic}
        options["local_steps"] = scheme.local_steps
        swarm = Simulation(
            profiles, scheme.seed, steps=scheme.steps, rules=rules, task="text", options=options, data=[text],
            precision=Precision(), archive=True,
        )  # fmt: skip
    remember_contributions(swarm.task)
    plot.trigger = Trigger(
        scheme.options, swarm.run.task.tensors, text.read_bytes(), scheme.trigger, scheme.payload
    )
    if scheme.checked:
        Checker(swarm, hostile)
    first = swarm.hosts[0]
    finished = swarm.run_until(lambda: swarm.step_of(first) == scheme.steps, 1e5)
    if not (finished and first.peer and first.engine and (model := first.engine.model)):
        raise BrokenPromise(f"stalled at step {swarm.step_of(first)}")
    records = simulated_records(swarm)
    roots = {update.root for _, plan in records.works() for update in plan.updates}
    roots.update(root for _, block in records.blocks() if block.work for root in block.work.roots)
    return Outcome(
        plot.trigger.probability(model.parameters),
        swarm.task.loss(model.parameters),
        len(plot.false_roots),
        len(plot.false_roots & roots),
        plot.vetoes,
        len(hostile),
        len(first.peer.ctx.view.state.workers.notices),
    )
