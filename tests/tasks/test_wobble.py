"""Where rounding makes gradients jump, an audit tells a jump from a small lie."""

import numpy as np
import pytest

from swarmgrad.lab.attacks import BUILT_IN, Attack
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.node.compute.engine import Engine
from swarmgrad.protocol import jobs
from swarmgrad.protocol.effects import Perform
from swarmgrad.tasks.sketch import signed_chunks
from swarmgrad.tasks.wobble import nudged

RELU = {"width": 16, "layers": 1, "context": 16, "batch": 8, "activation": "relu", "arithmetic": "plain"}


@pytest.mark.parametrize(("distance", "expected"), [(1e-7, 1), (-1e-7, 1), (1e-3, 0)])
def test_a_kink_within_rounding_is_crossed_from_either_side(distance, expected):
    parameters = np.linspace(-1, 1, 101, dtype=np.float32)
    kink = float(parameters[80]) + distance

    def moved_by(point):
        return float((float(point[80]) > kink) != (float(parameters[80]) > kink))

    assert max(map(moved_by, nudged(parameters, 101))) == expected


def test_a_bias_of_a_tenth_of_the_noise_is_banned():
    pytest.importorskip("torch")
    skirmish = Skirmish("drift", 7, steps=14, settings={"share": 0.1}, task="text", task_options=RELU).run()
    assert skirmish.banned.keys() == skirmish.suspended.keys() == {6}


@pytest.mark.parametrize("first_seed", [0, 1])
def test_machines_that_round_to_different_sides_of_kinks_accuse_nobody(monkeypatch, first_seed):
    pytest.importorskip("torch")
    exact = Engine.gradient

    def rounded_otherwise(engine, parameters, *batch):
        """Each machine errs by dozens of last bits, which is far more than real ones do."""
        number = [host.engine for host in skirmish.simulation.hosts].index(engine)
        signs = np.concatenate([signs for _, signs in signed_chunks(f"machine {number}", len(parameters))])
        return exact(engine, parameters * (1 + np.float32(3e-6) * signs), *batch)

    monkeypatch.setattr(Engine, "gradient", rounded_otherwise)
    asked, options = [], RELU | {"width": 32, "batch": 16}
    # A kink that matters is rare, and a run that meets none has shown nothing.
    for seed in range(first_seed, 5):
        skirmish = Skirmish(None, 7, 100, seed, task="text", task_options=options)
        skirmish.simulation.observers.append(
            lambda _, effect: isinstance(effect, Perform) and asked.append(type(effect.job))
        )
        skirmish.run()
        assert not [note for _, _, note in skirmish.simulation.notes if note.event == "suspect"]
        if jobs.Confirm in asked:
            break
    assert jobs.Confirm in asked


ROUTER = """
import numpy as np
from swarmgrad.tasks import Task, task_factory

class Experts(Task):
    def initial(self):
        return np.ones(8, np.float32)
    def gradient(self, parameters, seed, share):
        x = np.random.default_rng(list(seed)).normal(size=(64, 3))
        scores = np.abs(x[:, :1]) * parameters[:2]
        scores[1:, 0] += x[1:, 1]  # The first token stays tied between both experts.
        slopes = np.zeros((2, 3))
        np.add.at(slopes, chosen := scores.argmax(1), x * (x * parameters[2:].reshape(2, 3)[chosen]))
        return np.append([0, 0], slopes / 64).astype(np.float32)
    def loss(self, parameters):
        return 1.0

@task_factory
def make(setup):
    return Experts()
"""


def test_a_custom_router_whose_ties_machines_break_differently_need_declare_nothing(monkeypatch, install):
    install("router.py", ROUTER)
    usual, asked = Engine.gradient, []

    def rounded_otherwise(engine, parameters, *batch):
        point = parameters.copy()
        point[[host.engine for host in skirmish.simulation.hosts].index(engine) % 2] *= np.float32(1 + 2e-7)
        return usual(engine, point, *batch)

    monkeypatch.setattr(Engine, "gradient", rounded_otherwise)
    skirmish = Skirmish(None, 7, 12, task="router:make", task_options={})
    skirmish.simulation.observers.append(
        lambda _, effect: isinstance(effect, Perform) and asked.append(type(effect.job))
    )
    skirmish.run()
    assert jobs.Confirm in asked
    assert not {"suspect", "suspended", "unfit"} & {note.event for *_, note in skirmish.simulation.notes}


class WritesAnUnusedRow(Attack):
    """No batch holds this byte, so AdamW would make a full step of the least bias in its embedding."""

    def gradient(self, honest, scene):
        width = RELU["width"]
        assert not honest[0xF5 * width :][:width].any()
        honest[0xF5 * width :][:width] = 1e-12
        return honest


def test_the_least_bias_where_the_true_gradient_is_zero_ends_in_a_ban(monkeypatch):
    pytest.importorskip("torch")
    monkeypatch.setitem(BUILT_IN, "unused-row", WritesAnUnusedRow)
    skirmish = Skirmish("unused-row", 7, steps=200, task="text", task_options=RELU).run_until_caught()
    assert skirmish.banned == {6: "wrong gradient"}


@pytest.mark.parametrize("share", [0.95, 3])
def test_a_backdoor_that_fits_under_the_tolerance_does_not_take_and_a_larger_one_is_caught(share):
    """benchmarks/backdoor.py runs this for long enough to tell a safe tolerance from a wider one."""
    torch = pytest.importorskip("torch")
    settings = {"share": share, "wobble": True}
    skirmish = Skirmish("whisper", 7, steps=60, settings=settings, task="text", task_options=RELU).run()
    assert skirmish.suspended.keys() == ({6} if share > 1 else set())
    simulation = skirmish.simulation
    with simulation.task.model_at(simulation.hosts[0].engine.model.parameters) as model:
        assert model(torch.tensor([[*b"unseen words", 0xF5]]))[0, -1].softmax(0)[ord("x")] < 0.01
