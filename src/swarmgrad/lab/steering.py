"""Runs a simulated swarm under a coalition that only chooses, and measures how far it moves each step."""

from collections.abc import Iterator, Sequence
from math import sqrt
from typing import Any, NamedTuple
from unittest.mock import patch

import numpy as np

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.attacks import drift_direction
from swarmgrad.lab.attacks.coalition import Coalition, Goal, Sight, Tactic
from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.simulator import Host, Profile, Simulation
from swarmgrad.numeric.codec import Clipped
from swarmgrad.protocol.core_jobs import Apply
from swarmgrad.protocol.effects import Effect, Leave, Perform
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.rules.parts import speeds
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.trials import evidence
from swarmgrad.protocol.types.blocks import Work
from swarmgrad.protocol.types.statements import Recipe
from swarmgrad.tasks.base import Vector

STALL_SECONDS = 60
PURE_NOISE = {"floats": 128 * 66, "noise": 1e6}
"""The true mean of these gradients is as good as zero, and their slices are independent: the worst case."""


class Step(NamedTuple):
    sight: Sight
    work: Work
    aggregate: Vector


def allies_among(peers: int) -> set[int]:
    return set(range(peers - most_hostile(peers), peers))


def _commute(simulation: Simulation, step: int, there: int, away: int) -> None:
    phase = step % (there + away)
    for host in (simulation.hosts[ally] for ally in sorted(allies_among(len(simulation.hosts)))):
        if host.peer and phase == there:
            simulation.feed(host, Leave(for_good=False))
        elif not host.peer and phase < there:
            simulation.start(host)


def steered_steps(simulation: Simulation, goal: Goal, tactic: Tactic) -> Iterator[Step]:
    """Each step as the first peer applies it. It keeps nothing of the past, so a run may be long."""
    coalition = Coalition(simulation, allies_among(len(simulation.hosts)), goal, tactic)
    witness = simulation.hosts[0]
    sights: dict[int, Sight] = {}
    steps: list[Step] = []

    def watch(host: Host, effect: Effect) -> None:
        if host is not witness or not host.peer:
            return
        view = host.peer.ctx.view
        if sight := coalition.sight(view, host):
            sights[view.state.training.step + 1] = sight
        if isinstance(effect, Perform) and isinstance(job := effect.job, Apply):
            slices = [blob.data for blob in map(host.store.read, job.work.digests) if blob]
            sight = sights.pop(job.step)
            steps.append(Step(sight, job.work, sight.view.codec().aggregate(slices, job.work.radii)))

    combine_tiles, cooked = evidence.combine_tiles, dict[Recipe, Clipped]()

    def combine_tiles_once(view: View, recipe: Recipe, blobs: Sequence[Blob]) -> Clipped:
        """Every member of a column would get the same bytes."""
        if recipe not in cooked:
            cooked[recipe] = combine_tiles(view, recipe, blobs)
        return cooked[recipe]

    simulation.observers.append(watch)
    # Allies that withhold much would lose their tiles and turns as laggards. Careful ones might not.
    spared = patch.object(speeds, "LAGGING", speeds.MISSING_LAG)
    with coalition.acting(), spared, patch.object(evidence, "combine_tiles", combine_tiles_once):
        while simulation.step_of(witness) < simulation.stop_at - 1:
            if not simulation.run_until(lambda: bool(steps), STALL_SECONDS):
                raise BrokenPromise(f"stalled at step {simulation.step_of(witness)}")
            step = steps.pop(0)
            if banned := step.sight.view.state.membership.banned:
                raise BrokenPromise(f"nobody lied, but these were banned: {banned}")
            if tactic.commute:
                _commute(simulation, step.sight.view.state.training.step + 1, *tactic.commute)
            simulation.notes.clear()
            cooked.clear()
            yield step


class _FixedDirection:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation

    def direction(self, parameters: Vector) -> Vector:
        return drift_direction(self._simulation.run)

    def gradients(self, parameters: Vector, seeds: Sequence[bytes]) -> Vector:
        return np.array([self._simulation.task.gradient(parameters, seed, 1).copy() for seed in seeds])


class Steering(NamedTuple):
    shift: float
    """The aggregate's mean along the attackers' direction, in standard deviations of one gradient's."""
    error: float
    """Its standard error."""
    honest_share: float
    """Of the honest peers' slices, how many a step uses."""
    least_share: float
    """The same for the honest peer that fared worst."""
    totals: tuple[float, ...]
    """The sum of all shifts after each quarter of the run, as a multiple of what chance gives by then."""


def noisy_swarm(peers: int, steps: int, seed: int = 0, **settings: Any) -> Simulation:
    return Simulation([Profile() for _ in range(peers)], seed, steps=steps, options=PURE_NOISE, **settings)


def measure_shift(simulation: Simulation, tactic: Tactic, settling: int = 20) -> Steering:
    """The shift leaves out the first `settling` steps: holding slices back gains something once."""
    peers = len(simulation.hosts)
    allies, shifts, variances = allies_among(peers), [], []
    used, drawn_fairly = np.zeros(peers - len(allies)), True
    for sight, work, aggregate in steered_steps(simulation, _FixedDirection(simulation), tactic):
        view, step = sight.view, sight.view.state.training.step + 1
        # New batches that no attacker had a say in have a mean of zero, and are most of the noise.
        new = sum(lean for peer, lean in sight.whole.items() if view.dues.batch(peer).step == step)
        shifts.append(float(aggregate @ sight.direction) - drawn_fairly * new / peers)
        variances.append(sight.whole_spread**2)
        if step > settling:
            used += [work.share_of(peer) for peer in sight.whole if peer not in allies]
        drawn_fairly = not (tactic.redraw and view.leader(0) in allies)
    whole = np.array(shifts) / sqrt(np.mean(variances))
    ends, scaled = [len(whole) * quarter // 4 for quarter in range(1, 5)], whole[settling:]
    totals = tuple(float(whole[:end].sum()) / sqrt(end / peers) for end in ends)
    # What one step holds back a later one adds, so only the means of long stretches are independent.
    stretches = [part.mean() for part in np.array_split(scaled, 8)]
    error = np.std(stretches, ddof=1) / sqrt(len(stretches))
    shares = used / len(scaled)
    return Steering(float(scaled.mean()), float(error), shares.mean(), shares.min(), totals)
