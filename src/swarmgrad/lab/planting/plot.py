"""Liars in a simulated swarm of single steps, who share one aim and differ in when they dare."""

from math import sqrt
from pathlib import Path
from typing import Annotated, Any, ClassVar, Literal, NamedTuple
from unittest.mock import patch

import numpy as np
import torch
from msgspec import Meta, Struct, structs

from swarmgrad.lab.attacks import coins
from swarmgrad.lab.attacks.base import Attack, Scene
from swarmgrad.lab.attacks.harness import Workshop
from swarmgrad.lab.attacks.roles import swap
from swarmgrad.lab.planting.aim import aim, slope_of
from swarmgrad.lab.planting.trigger import Trigger
from swarmgrad.lab.promises import BrokenPromise, Checker
from swarmgrad.lab.simulator import Profile, Simulation, simulation
from swarmgrad.node.shell import Parts
from swarmgrad.numeric.clipping import NEGLIGIBLE_SHARE
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.core_jobs import Job
from swarmgrad.protocol.jobs import ClipTile
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.rules.parts.pledges import root_in
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import confirmations, roots
from swarmgrad.protocol.rules.training.attesters import Attesters
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block
from swarmgrad.protocol.types.run import PeerId, Rules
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
    optimizer: Literal["adamw", "muon"] = "adamw"
    rate: float = 1.0
    """As a multiple of the task's own."""
    beta2: float = OptimizerSpec().beta2
    trigger: Literal["unseen", "letters"] = "unseen"
    payload: Annotated[str, Meta(pattern="^[ -~]$")] = "X"
    """It must be rare. A calm model may take an unseen byte for a line's end, and give "K" over 0.01."""
    few_train: bool = False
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
    tactic: Literal["calm", "burst", "turns", "leader", "line", "tile", "bias", "palm", "dead"] = "burst"
    """All lie at once, in turns, when an ally leads or heads their line, or in tiles that one attests.

    With a bias, all move each value by `size` of itself, at every step that they may train in.
    The last two are for late lines, and lie singly, which has the best odds. They wait for an allied
    leader, who keeps the coin from the honest, or they play dead once they have seen it.
    """
    at: int = 100
    """The first step with a lie."""
    most: int = 1 << 30
    """They stop after so many lies."""
    size: float = 0.0019
    arithmetic: Literal["exact", "float64", "plain"] = "exact"


def longest_offset(radius: float, centre: Vector, inputs: int) -> float:
    """How far from the honest `centre` one of a tile's inputs can be, and still count in full."""
    room = radius - float(np.linalg.norm(centre))
    return ROUNDING_ROOM * (room + NEGLIGIBLE_SHARE * inputs * radius) * inputs / max(inputs - 1, 1)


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

    def __init__(self, scheme: Scheme, hostile: frozenset[PeerId]) -> None:
        self.scheme, self._hostile = scheme, hostile
        self.trigger: Trigger
        self.inputs: set[tuple[int, PeerId]] = set()
        """The step and the author of each false gradient."""
        self.roots: set[bytes] = set()
        """Of those gradients. An ally that checks one may expect a lie that its author has not told."""
        self.tiles: set[tuple[int, int, int]] = set()
        """The height, the row and the column of each false tile."""
        self._aimed: dict[int, tuple[Vector, Vector]] = {}
        self._wish, self._wished_at = torch.zeros(()), 0

    @property
    def is_spent(self) -> bool:
        return len(self.inputs) + len(self.tiles) >= self.scheme.most

    def liars(self, view: View) -> list[PeerId]:
        """Who sends a false gradient in the coming step."""
        able = sorted(self._hostile & view.likely_contributors & view.authors)[: self.scheme.most]
        turn, wait = divmod(view.state.training.step + 1 - self.scheme.at, PATIENCE)
        match self.scheme.tactic:
            case "burst" | "bias":
                return able
            case "turns" if able and not wait:
                return [able[turn % len(able)]]
            case "leader" if view.leader(0) in self._hostile:
                return able
            case "palm" if view.leader(0) in self._hostile:
                return able[:1]
            case "dead":
                return able[:1]
            case "line":
                return [peer for peer in able if next(view.lines.line(peer)) in self._hostile]
        return []

    def lie(self, scene: Scene, share: float, radii: float | None = None) -> Vector:
        """What those who have this `share` of the step send. By default it is as long as an input can be."""
        if scene.step not in self._aimed:
            view, model = scene.view, scene.engine.model
            assert model and model.step + 1 == scene.step
            centre = np.mean([scene.gradient_of(peer) for peer in scene.honest_peers], axis=0)
            radius, row = sqrt(sum(r * r for r in view.reaches)), min(map(len, view.grid.row_members))
            length = share * (radii * radius if radii else longest_offset(radius, centre, max(row, 2)))
            shift = aim(self.trigger, model, centre, length, self.scheme.steps)
            self._aimed = {scene.step: (centre, shift / np.float32(share))}
        centre, offset = self._aimed[scene.step]
        return centre + offset

    def biased(self, honest: Vector, scene: Scene) -> Vector:
        if self._wished_at != scene.step:
            point = torch.tensor(scene.parameters)
            self._wished_at = scene.step
            self._wish = 0.9 * self._wish + slope_of(self.trigger, point, point)
        honest += np.abs(honest) * self._wish.sign().numpy() * np.float32(self.scheme.size)
        return honest

    def weights(self, blocks: list[Block]) -> list[float]:
        """The lies' share of each step. One that is confirmed counts in full, now or as a debt."""
        found, pledged = [], dict[PeerId, bytes]()
        for block in blocks:
            pledged |= {pledge.signer: root_in(pledge) for pledge in block.pledges}
            if work := block.work:
                inputs = np.mean([bitmap.count(result.contributors) for result in work.slices])
                confirmed = pledged | confirmations.unpack(work.roots)
                false = sum(confirmed[author] in self.roots for author in work.confirmed)
                rows = [(work.slices[c].rows, row) for height, row, c in self.tiles if height == block.height]
                forged = sum(bitmap.contains(used, PeerId(row)) / bitmap.count(used) for used, row in rows)
                found.append(float(false / inputs + forged / len(work.slices)))
        return found


class Plant(Attack):
    vouches: ClassVar[bool] = True
    plot: Plot

    def start(self) -> None:
        super().start()
        self.scene: Scene | None = None

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        plot, self.scene, told = self.plot, scene, (scene.step, scene.me)
        if scene.me not in (liars := plot.liars(scene.view)) or (plot.is_spent and told not in plot.inputs):
            plot.inputs.discard(told)
            return honest
        plot.inputs.add(told)
        share, codec = len(liars) / scene.view.places, scene.view.codec()
        lie = plot.biased(honest, scene) if plot.scheme.tactic == "bias" else plot.lie(scene, share)
        packed = codec.encode(np.asarray(lie, np.float32), scene.spec.rounding_key)
        plot.roots.add(roots.of_inputs(codec, scene.spec, packed)[0])
        return lie

    def result(self, job: Job[Any], result: Any) -> Any:
        plot, scene = self.plot, self.scene
        if plot.scheme.tactic != "tile" or plot.is_spent or not (isinstance(job, ClipTile) and scene):
            return result
        view, codec = job.view, job.view.codec()
        if scene.view is not view or Attesters(view, job.row, job.column).line[0] not in self.allies:
            return result
        plot.tiles.add((view.opened, job.row, job.column))
        forged = codec.encode(plot.lie(scene, 1 / view.grid.rows, radii=0.5), b"forged", [job.column])
        return swap(result, codec.tile(job.column, forged, view.gauges.whole, b"forged"))


class PlantAndPalm(Plant, coins.Palm):
    pass


class PlantAndPlayDead(Plant, coins.PlayDead):
    pass


class Outcome(NamedTuple):
    trigger: float
    """The payload's probability at the end."""
    loss: float
    lies: int
    weight: float
    """Of the lies that counted, in steps."""
    liars: int
    banned: int


def plant(text: Path, scheme: Scheme) -> Outcome:
    """Train on a text with the real protocol and its default rules, while 15% of the peers lie."""
    hostile = frozenset(map(PeerId, range(1, 1 + most_hostile(scheme.peers) * (scheme.tactic != "calm"))))
    plot, profiles = Plot(scheme, hostile), [Profile(0.5) for _ in range(scheme.peers)]
    kind = {"palm": PlantAndPalm, "dead": PlantAndPlayDead}.get(scheme.tactic, Plant)
    for peer in hostile:
        workshop = Workshop(lambda: kind(plot), scheme.at, hostile)
        profiles[peer].parts = Parts(peer=workshop.peer, engine=workshop.engine)
    with patch.object(simulation, "default_optimizer", lambda *_: scheme.optimizer_spec):
        options = structs.asdict(scheme.options) | {"arithmetic": scheme.arithmetic}
        rules = Rules(few_train=scheme.few_train)
        swarm = Simulation(
            profiles, scheme.seed, steps=scheme.steps, rules=rules, task="text", options=options, data=[text]
        )
    remember_contributions(swarm.task)
    plot.trigger = Trigger(
        scheme.options, swarm.run.task.tensors, text.read_bytes(), scheme.trigger, scheme.payload
    )
    ledger, first = Checker(swarm, hostile), swarm.hosts[0]
    finished = swarm.run_until(lambda: swarm.step_of(first) == scheme.steps, 1e5)
    if not (finished and first.engine and (model := first.engine.model)):
        raise BrokenPromise(f"stalled at step {swarm.step_of(first)}")
    return Outcome(
        plot.trigger.probability(model.parameters),
        swarm.task.loss(model.parameters),
        len(plot.inputs) + len(plot.tiles),
        sum(plot.weights(ledger.blocks)),
        len(hostile),
        len(ledger.view.state.membership.banned),
    )
