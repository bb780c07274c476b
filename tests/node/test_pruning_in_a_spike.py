"""Pruning spares the step with the lowest measured loss, and no more. Simulated peers have no room at all."""

import numpy as np
import pytest

from swarmgrad.lab.simulator import simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.sync import stripes
from swarmgrad.protocol.types.run import OptimizerSpec


def train(swarm, host, steps, loss=None):
    """The host measures every fourth step, and finds `loss` if that is given. Returns the last of them."""
    if loss is not None:
        swarm.task.metrics = lambda _: {"loss": loss}
    for _ in range(steps // 4):
        swarm.advance(4, [host])
        step, _ = host.engine.metrics()
    return step


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("high", [1e6, np.nan, -np.inf])
def test_the_best_step_is_pruned_only_once_there_is_a_better(restarts, high):
    swarm = WatchedSwarm(1, options={"floats": 300}, rules={"checkpoint_steps": 8})
    (host,) = swarm.hosts
    good = train(swarm, host, 60, 0.2)
    usual = len(host.engine.store.packs("checkpoint"))
    assert host.engine.history.model_at(10) is None
    for _ in range(12):
        train(swarm, host, 8, high)
        if restarts:
            swarm.restart([host])
    train(swarm, host, 8)
    assert host.engine.history.model_at(good) and host.engine.history.model_at(good + 8) is None
    assert len(host.engine.store.packs("checkpoint")) <= usual + 1
    train(swarm, host, 8, 0.1)
    assert host.engine.history.model_at(good) is None


@pytest.mark.parametrize("good", [31, 32, 33])
def test_a_checkpoint_that_was_taken_over_several_steps_keeps_those_too(monkeypatch, good):
    monkeypatch.setattr(stripes, "CHUNK_BYTES", 256)
    swarm = WatchedSwarm(1, options={"floats": 300}, rules={"checkpoint_steps": 16})
    (host,) = swarm.hosts
    assert stripes.first_step(swarm.run, 32) < 32
    swarm.run_until(lambda: host.engine.model and host.engine.model.step == good, 600)
    assert host.engine.metrics()[0] == good
    state_hash = host.engine.model.state_hash()
    train(swarm, host, 100, 1e6)
    assert host.engine.history.model_at(good).state_hash() == state_hash


def test_a_peer_that_restarts_far_behind_keeps_its_best_step():
    swarm = WatchedSwarm(4, options={"floats": 300}, rules={"checkpoint_steps": 8})
    host = swarm.hosts[3]
    good = train(swarm, host, 60, 0.2)
    train(swarm, host, 24, 1e6)
    swarm.crash(host)
    swarm.advance(80)
    swarm.start(host)
    swarm.advance(1, [host])
    assert host.engine.history.model_at(good) and host.engine.history.model_at(good + 8) is None


def test_a_loss_that_was_measured_on_a_full_disk_is_recorded_later():
    swarm = WatchedSwarm(1, options={"floats": 300}, rules={"checkpoint_steps": 8})
    (host,) = swarm.hosts
    swarm.advance(20, [host])
    host.engine.store.full = True
    good, _ = host.engine.metrics()
    host.engine.store.full = False
    train(swarm, host, 8, 1e6)
    swarm.restart([host])
    train(swarm, host, 80)
    assert host.engine.history.model_at(good)


@pytest.mark.parametrize("decay", [0.0, 0.999])
def test_the_best_step_is_kept_while_a_moving_average_is_still_good(monkeypatch, decay):
    optimizer = OptimizerSpec(learning_rate=0.001, warmup_steps=0, average_decay=decay)
    monkeypatch.setattr(simulation, "default_optimizer", lambda *_: optimizer)
    swarm = WatchedSwarm(1, options={"floats": 300}, rules={"checkpoint_steps": 8})
    (host,) = swarm.hosts

    def way(parameters):
        return np.linalg.norm(parameters - swarm.task.initial())

    good = train(swarm, host, 60, 0.0)
    cliff = way(host.engine.model.parameters)
    swarm.task.metrics = lambda point: {"loss": 1e6 * (way(point) > cliff)}
    train(swarm, host, 64)
    assert way(host.engine.model.parameters) > cliff
    assert host.engine.history.model_at(good)
