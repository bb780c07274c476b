"""Peers that give up on a diverged run leave nobody waiting for their votes."""

import asyncio
from math import nan
from types import SimpleNamespace

import numpy as np
import pytest

from swarmgrad.errors import Diverged
from swarmgrad.lab.simulator import simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import evaluation
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.effects import Milestone


def gives_up(losses, pauses, weight=0.0, stored=None):
    """Whether a peer stops that has measured `losses` by step, and then has its swarm pause or go on."""
    engine = SimpleNamespace(
        run=WatchedSwarm(1, options={"floats": 300}).run, model=SimpleNamespace(parameters=np.zeros(1))
    )
    engine.losses_from = lambda first: [each for each in (stored or {}).items() if each[0] >= first]
    jobs = []
    evaluator = evaluation.Evaluator(engine, SimpleNamespace(submit=jobs.append), print)
    for step, loss in losses.items():
        engine.metrics = lambda step=step, loss=loss: (step, {"loss": loss})
        evaluator.measure()

    engine.model.parameters += weight

    async def pause():
        for paused in pauses:
            evaluator.on_pause(paused=paused)
        await asyncio.sleep(0.01)

    asyncio.run(pause())
    try:
        for _ in jobs:
            evaluator.measure()
    except Diverged:
        return True
    return False


@pytest.fixture(autouse=True)
def no_wait(monkeypatch):
    monkeypatch.setattr(evaluation, "DESERTED_SECONDS", 0)


@pytest.mark.parametrize(
    ("losses", "weight"),
    [({9: 0, 13: nan, 42: nan}, 0), ({13: 1e9, 42: 1e9}, 0), ({9: 0, 42: nan}, nan), ({42: nan}, nan)],
)
def test_a_peer_gives_up_on_a_diverged_run_that_the_others_have_left(losses, weight):
    """They first saw it at step 10. With them went the quorum, so a later step never comes."""
    assert gives_up(losses, [True], weight)


def test_a_pause_stops_no_peer_of_a_sound_run_or_in_a_short_spike():
    assert not gives_up({9: 0, 42: 0}, [True])
    assert not gives_up({38: 0, 42: nan}, [True])
    assert not gives_up({9: 0, 42: nan}, [True, False])


@pytest.mark.parametrize("losses", [{1: 1e9}, {42: 1e9}, {42: nan}, {9: 0, 42: 1e9}])
def test_one_bad_loss_after_a_restart_or_a_gap_may_be_a_short_spike(losses):
    assert not gives_up(losses, [True])


def test_a_member_that_is_in_no_crew_measures_the_loss_too():
    jobs, engine = [], SimpleNamespace(run=WatchedSwarm(1).run)
    evaluator = evaluation.Evaluator(engine, SimpleNamespace(submit=jobs.append), print)
    for step in 1, 2, 3:
        evaluator.consider(SimpleNamespace(milestone=Milestone.APPLIED, step=step))
    assert len(jobs) == 1


@pytest.mark.parametrize(("steps", "has_lasted"), [(12, False), (24, True)])
def test_a_peer_that_restarts_in_a_divergence_gives_up_like_a_witness(monkeypatch, steps, has_lasted):
    ruinous = OptimizerSpec("sgd", learning_rate=100)
    monkeypatch.setattr(simulation, "default_optimizer", lambda *_: ruinous)
    swarm = WatchedSwarm(1, archive=True, options={"floats": 300})
    engine, workers = swarm.hosts[0].engine, SimpleNamespace(submit=id)
    witness, restarted = (evaluation.Evaluator(engine, workers, print) for _ in range(2))
    for _ in range(steps):
        swarm.advance(1, swarm.hosts)
        witness.measure()

    def stops_in_a_pause(evaluator):
        evaluator._measure_last()
        try:
            evaluator.measure()
        except Diverged:
            return True
        return False

    assert stops_in_a_pause(restarted) == stops_in_a_pause(witness) == has_lasted


@pytest.mark.parametrize("sound_step", [25, 33, 41])
def test_one_sound_step_among_the_replayed_ones_shows_a_new_spike(sound_step):
    assert gives_up({42: 1e9}, [True], stored=dict.fromkeys(range(43), 1e9))
    assert not gives_up({42: 1e9}, [True], stored=dict.fromkeys(range(43), 1e9) | {sound_step: 0})
