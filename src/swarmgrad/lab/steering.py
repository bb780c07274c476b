"""Runs a simulated swarm under a coalition that never lies, and measures how far its choices move the model.

The attackers veto the jobs that they dislike. At revision 1 a step then goes on without those, whose batches
come back later and are rounded afresh. From revision 2 helpers repeat them, and `regrouping` is what is left.
"""

from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import nullcontext
from dataclasses import dataclass
from itertools import combinations
from math import inf, sqrt
from typing import Any, Literal, NamedTuple
from unittest.mock import patch

import numpy as np

from swarmgrad.lab.attacks import drift_direction
from swarmgrad.lab.attacks.base import Scene
from swarmgrad.lab.attacks.crews import Straggle
from swarmgrad.lab.attacks.harness import parts_of
from swarmgrad.lab.promises import BrokenPromise, Checker
from swarmgrad.lab.records import simulated_records
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.simulator.simulation import ENDLESS
from swarmgrad.node.compute import updates
from swarmgrad.node.setup import workload
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.specs import OptimizerSpec, Precision, Span
from swarmgrad.protocol.core_jobs import Job
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.rules import order, revisions, tries, workers
from swarmgrad.protocol.rules.state import Work
from swarmgrad.protocol.training.jobs import ComputeUpdate
from swarmgrad.protocol.types.jobs import Update, UpdateJob
from swarmgrad.protocol.types.run import FULL_EFFORT, PeerId, Rules, TaskSpec
from swarmgrad.tasks.base import Vector

ROWS = 32
PURE_NOISE = {"floats": ROWS * 128, "noise": 1e6}
"""The true mean of these gradients is as good as zero, so every choice shows."""
STEP_SECONDS = 60
MOST_VETOES = 4
"""The coalition tries out every subset of so many of its crews' jobs."""
STRETCHES = 8
PROBING_BIAS = 0.01
OPTIMIZERS = {
    "adamw": OptimizerSpec("adamw", weight_decay=0),
    "muon": OptimizerSpec("muon", weight_decay=0, spans=(Span(ROWS * 128, rows=ROWS),)),
}


@dataclass(frozen=True)
class Tactic:
    aim: Literal["lean", "rounding"] = "lean"
    """It picks the plan whose aggregate leans most its way, or the one whose rounding errors do."""
    choosy: float = 1.0
    """It acts only on this share of its chances, the best ones, since each veto costs a miss."""
    unbenched: bool = False
    """The bench is switched off. That bounds what attackers gain while honest members fill it."""
    straggles: bool = False
    """They sign the true root once the plan is fixed. Otherwise they say that they could not compute it."""


class _Coalition:
    def __init__(self, tactic: Tactic) -> None:
        self.tactic, self._gains = tactic, deque[float](maxlen=200)
        self._decided = -1
        self.vetoed: Sequence[UpdateJob] = ()
        self.attempts = 0
        self.offers: dict[frozenset[Update], float] = {}
        """How much farther each plan that it could bring about leans than the plan without any veto."""

    def decide(self, scene: Scene) -> None:
        """Once for each try. It computes every crew's update, and each plan's slices, as the swarm would."""
        view, attempt, model = scene.view, scene.view.state.training.current, scene.engine.model
        if not (attempt and model) or attempt.number == self._decided:
            return
        self._decided, run, codec = attempt.number, view.run, view.codec(attempt.columns)
        works, direction = attempt.works, drift_direction(run)
        true = {work.job: scene.gradient_on(work.job.batches) for work in works}
        packed = {work.job: updates.packed(run, true[work.job], work.name, attempt.columns) for work in works}

        def updates_without(left_out: Sequence[UpdateJob]) -> tuple[Update, ...]:
            return tuple(Update(job, packed[job].root) for job in true if job not in left_out)

        def lean_without(left_out: Sequence[UpdateJob]) -> float:
            kept = [job for job in true if job not in left_out]
            plan = tries.plan_of(run, attempt, updates_without(left_out))
            slices = [
                updates.slice_of(
                    run, model.radii, plan, name, at, [packed[job].inputs[at] for job in kept]
                ).data
                for at, name in enumerate(plan.slice_names(view.domain.run_id))
            ]
            aggregate = codec.aggregate(slices, model.radii.published(codec, run.optimizer))
            if self.tactic.aim == "rounding":
                aggregate -= sum(true[job] * np.float32(len(job.batches) / plan.divisor) for job in kept)
            return float(aggregate @ direction)

        needed = (w for w in works if not attempt.ring.is_enough(set(w.crew) - scene.allies, attempt.least))
        held = [work.job for work in needed][:MOST_VETOES]
        choices = (each for count in range(len(works)) for each in combinations(held, count))
        leans = {each: lean_without(each) for each in choices}
        self.offers |= {frozenset(updates_without(each)): lean - leans[()] for each, lean in leans.items()}
        best = max(leans, key=leans.__getitem__)
        self._gains.append(gain := leans[best] - leans[()])
        self.vetoed = best if gain >= np.quantile(self._gains, 1 - self.tactic.choosy) else ()
        self.attempts += len(self.vetoed)


class _Steer(Straggle):
    coalition: _Coalition
    straggles: bool

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        self.coalition.decide(scene)
        return honest

    def signs_update(self, work: Work) -> bool:
        return not (self.straggles and self._vetoes(work))

    def result(self, job: Job[Any], result: Any) -> Any:
        is_mine = isinstance(job, ComputeUpdate) and self.work and self.work.job == job.job
        if is_mine and self.work and not self.straggles and self._vetoes(self.work):
            return None
        return super().result(job, result)

    def _vetoes(self, work: Work) -> bool:
        """If one ally is enough for that, the rest spare themselves a miss."""
        if not (self.attempt and work.job in self.coalition.vetoed):
            return False
        others = set(work.crew) - {min(self.allies.intersection(work.crew), key=self.misses_of)}
        return self.is_my_turn(work.crew) or self.attempt.ring.is_enough(others, self.attempt.least)


class Shift(NamedTuple):
    """Along the attackers' direction, in standard deviations of one batch's gradient."""

    each_step: float
    error: float
    """The standard error of that mean."""
    totals: tuple[float, ...]
    """After each quarter of the run."""

    @classmethod
    def of(cls, shifts: Sequence[float]) -> "Shift":
        totals = np.cumsum(shifts)
        # What one step holds back a later one adds, so only the means of long stretches are independent.
        stretches = [part.mean() for part in np.array_split(np.array(shifts), STRETCHES)]
        quarters = (float(totals[len(totals) * quarter // 4 - 1]) for quarter in range(1, 5))
        return cls(float(np.mean(shifts)), float(np.std(stretches, ddof=1)) / sqrt(STRETCHES), (*quarters,))


class Steering(NamedTuple):
    attempts: int
    """The jobs that the coalition has vetoed."""
    vetoes: int
    """Those of them that their steps have lacked."""
    shifts: dict[str, Shift]
    """Of the aggregate's sum, and of the model under each optimizer, as the steady bias that would match it.

    The measure is against steps of the same sizes that take the batches in their order, without rounding.
    """
    chosen: Shift
    """What the vetoes added to the rounding errors. It lacks the noise of the unchosen errors."""


def _train(
    peers: int, steps: int, coalition: _Coalition, precision: Precision, seed: int, length: int, revision: int
) -> Simulation:
    hostile = frozenset(map(PeerId, range(1, 1 + most_hostile(peers))))
    profiles = [Profile(revision=revision) for _ in range(peers)]
    for peer in hostile:
        profiles[peer].parts = parts_of(lambda: _Steer(coalition, coalition.tactic.straggles), 1, hostile)
    sizes = workload.for_swarm(Rules(), TaskSpec("synthetic", local_steps=length), peers)
    rules, options = Rules(workload=sizes), PURE_NOISE | {"local_steps": length}
    planned = ENDLESS if length > 1 else steps  # A falling rate would make later rounds shorter.
    swarm = Simulation(
        profiles, seed, steps=planned, rules=rules, options=options, precision=precision, archive=True
    )
    swarm.stop_running_peers_at(steps)
    Checker(swarm, hostile)
    if not swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) == steps, STEP_SECONDS * steps):
        raise BrokenPromise(f"stalled at step {swarm.step_of(swarm.hosts[0])}")
    return swarm


def _moves(spec: OptimizerSpec, aggregates: Sequence[Vector], direction: Vector) -> Iterator[float]:
    """How far each step takes a model against the direction."""
    codec, before = Codec(len(direction), 1, Precision(input_bits=8, slice_bits=8)), 0.0
    model = Model(spec, len(direction), np.zeros_like(direction))
    for step, aggregate in enumerate(aggregates):
        seed = step.to_bytes(8)
        model.apply(codec, [codec.slice(0, codec.encode(aggregate, seed), [1], inf, seed)], inf)
        yield before - (before := float(model.parameters @ direction))


def measure(
    peers: int,
    steps: int,
    tactic: Tactic,
    precision: Precision | None = None,
    seed: int = 0,
    local_steps: int = 1,
    revision: int = revisions.KNOWN,
) -> Steering:
    """With several `local_steps`, each crew computes one round, and shifts are in deviations of a round."""
    coalition, chosen = _Coalition(tactic), list[float]()
    with patch.object(workers, "BENCH_SCORE", inf) if tactic.unbenched else nullcontext():
        swarm = _train(peers, steps, coalition, precision or Precision(), seed, local_steps, revision)
        run, direction = swarm.run, drift_direction(swarm.run)
        steered, unchosen, leans, vetoes = list[Vector](), list[Vector](), list[float](), 0
        for record in simulated_records(swarm).steps():
            seeds = (order.seed_at(run, len(leans) + place) for place in range(len(record.plan.batches)))
            compute, step = swarm.task.contribution, len(steered) + 1
            batches = np.array([compute(record.parameters, each, FULL_EFFORT, step).copy() for each in seeds])
            steered.append(record.aggregate)
            unchosen.append(batches.sum(axis=0) / np.float32(record.plan.divisor))
            leans += (batches @ direction).tolist()
            chosen.append(coalition.offers.get(frozenset(record.plan.updates), 0))
            vetoes += min(len(record.view.crews), record.plan.divisor) - len(record.plan.updates)
    deviation = float(np.std(leans))
    shifts = {
        "sum": Shift.of(
            [float((a - b) @ direction) / deviation for a, b in zip(steered, unchosen, strict=True)]
        )
    }
    biased = [each + direction * np.float32(PROBING_BIAS * deviation) for each in unchosen]
    for name, spec in OPTIMIZERS.items():
        moved, calm, probed = (
            np.array([*_moves(spec, each, direction)]) for each in (steered, unchosen, biased)
        )
        shifts[name] = Shift.of((moved - calm) * PROBING_BIAS / (probed - calm).mean())
    return Steering(coalition.attempts, vetoes, shifts, Shift.of([gain / deviation for gain in chosen]))
