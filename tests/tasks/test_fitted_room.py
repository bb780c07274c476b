"""Lies that the room for a fitted model's rounding must not cover."""

import pytest

from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.node.compute.engine import Engine

TASK = """
import numpy as np
from swarmgrad.tasks import Task, task_factory

class Sized(Task):
    def initial(self):
        return np.float32([1000] + [0.25] * 4095)
    def gradient(self, parameters, seed, share):
        bias = float(parameters[0])
        return np.float32(np.random.default_rng(list(seed)).uniform(-1, 1, 4096) * (SIZE))
    def loss(self, parameters):
        return 1.0

@task_factory
def make(setup):
    return Sized()
"""


@pytest.fixture
def is_caught(monkeypatch, install):
    """Peer 6 sends so many `times` its gradient, whose `size` follows from the bias."""

    def run(size, times):
        install("sized.py", TASK.replace("SIZE", size))
        usual = Engine.gradient

        def sent(engine, *given):
            return usual(engine, *given) * (times if engine is skirmish.simulation.hosts[6].engine else 1)

        monkeypatch.setattr(Engine, "gradient", sent)
        skirmish = Skirmish(None, 7, 12, task="sized:make", task_options={})
        return skirmish.run().suspended.keys() == {6}

    return run


def test_a_regression_whose_bias_is_far_from_zero_leaves_liars_no_room(is_caught):
    assert is_caught("1 + 4 * abs(bias - 1000)", 1.2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the room is wider than the gradient")
def test_a_flipped_gradient_is_caught_however_well_the_model_fits(is_caught):
    assert is_caught("1e-5 if bias > 900 else 1", -1)
