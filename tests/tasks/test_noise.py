"""Audits allow for the rounding errors of a model that fits its data, and for no more."""

import numpy as np
import pytest
from msgspec.structs import replace

from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.simulator import simulation
from swarmgrad.node.compute.engine import Engine
from swarmgrad.node.setup.founding import Inheritance, found
from swarmgrad.protocol.types.run import Origin

FUSED = """
import numpy as np
from swarmgrad.tasks import Task, task_factory

class Fused(Task):
    def initial(self):
        return np.full(4096, 0.25, np.float32)
    def gradient(self, parameters, seed, share):
        return np.float32(np.append(np.random.default_rng(list(seed)).normal(size=2048), np.zeros(2048)))
    def loss(self, parameters):
        return 1.0

@task_factory
def make(setup):
    return Fused()
"""


@pytest.mark.parametrize(("error", "suspended"), [(3e-7, set()), (3e-4, {6})])
def test_a_model_that_fits_its_data_keeps_the_rounding_errors_of_its_start(
    monkeypatch, install, error, suspended
):
    """A sure softmax's gradient is 1 less nearly 1. Machines differ in its last digit, whatever the nudge."""
    install("fused.py", FUSED)
    usual = Engine.gradient

    def fitted(engine, parameters, *batch):
        gradient, own = usual(engine, parameters, *batch), engine is skirmish.simulation.hosts[6].engine
        return gradient * np.float32(1e-4) + np.sign(gradient) * np.float32(error * own)

    monkeypatch.setattr(Engine, "gradient", fitted)
    skirmish = Skirmish(None, 7, 12, task="fused:make", task_options={})
    skirmish.run()
    assert skirmish.suspended.keys() == suspended


SURE = """
import numpy as np
from swarmgrad.numeric.specs import TensorSpec
from swarmgrad.tasks import Task, task_factory

class Sure(Task):
    size, error = 1, 0
    def initial(self):
        return np.full(4096, 0.25, np.float32)
    def gradient(self, parameters, seed, share):
        true, noise = np.random.default_rng(list(seed)).uniform(-1, 1, (2, 4096))
        size = 1e-4 if parameters.min() > 4 else self.size if parameters.mean() > 0.2 else 1
        return np.float32(true * size + noise * self.error)
    def loss(self, parameters):
        return 1.0
    def table(self):
        return (TensorSpec("weight", (64, 64), "trained"),)

@task_factory
def make(setup):
    return Sure()
"""


@pytest.fixture
def suspended_with(monkeypatch, install):
    """Once the run is founded its gradients shrink to `size`, and those of peer 6 have an `error`."""
    install("sure.py", SURE)
    usual = Engine.gradient

    def run(size, error, times=1, steps=12):
        def fitted(engine, *given):
            task = engine.task
            own = engine is skirmish.simulation.hosts[6].engine
            type(task).size, type(task).error = size, error * own
            return usual(engine, *given) * np.float32(times if own else 1)

        monkeypatch.setattr(Engine, "gradient", fitted)
        skirmish = Skirmish(None, 7, steps, task="sure:make", task_options={})
        return skirmish.run().suspended.keys()

    return run


def test_nor_is_an_honest_peer_suspended_once_the_gradient_is_all_rounding(suspended_with):
    assert not suspended_with(1e-8, 3e-7)


@pytest.mark.parametrize(("error", "suspended"), [(3e-7, set()), (3e-4, {6})])
def test_a_successor_that_starts_from_a_fitted_model_allows_them_too(
    monkeypatch, suspended_with, error, suspended
):
    def calibrated_as_successor(charter, shards, founders):
        fitted = Inheritance(Origin(bytes(32), 1, (), ()), np.full(4096, 8, np.float32), [], founders[0].key)
        successor, _ = found(charter, shards, founders, fitted)
        run, blobs = found(charter, shards, founders)
        start = {"initial_digest": run.calibration.initial_digest, "references": ()}
        return replace(run, calibration=replace(successor.calibration, **start)), blobs

    monkeypatch.setattr(simulation, "found", calibrated_as_successor)
    assert suspended_with(1e-4, error) == suspended


def test_a_task_whose_own_start_is_fitted_allows_them_too(suspended_with, install):
    install("sure.py", SURE.replace("0.25", "8"))
    assert not suspended_with(1e-4, 3e-7)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the whole gradient is too long to get any room"
)
def test_a_model_that_is_sure_of_only_some_examples_allows_them_too(suspended_with):
    """A wholly fitted model allows this error. With a smaller one, the batches would decide."""
    assert not suspended_with(np.repeat([0.06, 1e-6], 2048), 1e-6, steps=48)


def test_a_lie_that_a_juror_would_barely_convict_draws_no_accusation(suspended_with):
    """Or a liar could get an accuser suspended whose machine rounds otherwise than the jury's."""
    assert not suspended_with(1e-4, 4e-5)


def test_a_wild_start_leaves_liars_no_room(suspended_with, install):
    install("sure.py", SURE.replace("parameters.mean() > 0.2", "True"))
    assert suspended_with(1e-6, 3e-7) == {6}


@pytest.mark.parametrize("times", [-1, 0, 10])
def test_a_gross_lie_is_caught_in_a_gradient_that_has_shrunk_to_a_thousandth(suspended_with, times):
    assert suspended_with(1e-3, 0, times) == {6}
