"""However many members come, a run exports about what one PyTorch process with full steps would."""

import random
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from swarmgrad.lab.simulator import simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.numeric.rates import FULL_STEP, resized
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol.rules import filling, order
from swarmgrad.protocol.training.exchange import Exchange
from swarmgrad.protocol.types.amendments import Change, Rates
from swarmgrad.protocol.types.run import Workload
from tests.parity.noisy_bowl import FLOATS, slope

torch = pytest.importorskip("torch")

FULL, TOTAL = 8, 640
SGD = {"name": "sgd", "momentum": 0.3, "weight_decay": 0}
ADAM = {"learning_rate": 0.04, "momentum": 0.5, "beta2": 0.95, "weight_decay": 0}
RECIPES = {
    "decay": (1, SGD | {"learning_rate": 0.05, "weight_decay": 1}),
    "clipping": (0.2, SGD | {"learning_rate": 0.05, "clip_norm": 2}),
    "average": (1, SGD | {"learning_rate": 0.02, "average_decay": 0.97}),
    "adamw": (30, ADAM | {"name": "adamw", "weight_decay": 0.5}),
    "adam": (30, ADAM | {"name": "adam", "weight_decay": 2}),
    "large epsilon": (1, ADAM | {"name": "adamw", "learning_rate": 1, "epsilon": 100}),
}
"""Each has the noise of its batches. Adam's is large, as it is in a run whose batch is not too large."""


@pytest.fixture
def start(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parent)

    def start(peers, spec, workload, options, **others):
        monkeypatch.setattr(simulation, "default_optimizer", lambda *_: spec)
        task = {"task": "noisy_bowl:make", "options": options, "precision": Precision()}
        return WatchedSwarm(peers, rules={"workload": workload, "checkpoint_steps": 8}, **task, **others)

    return start


@pytest.fixture
def large_batches(monkeypatch):
    """No more than `job_batches` of them fit in memory, so too few crews make short steps."""
    monkeypatch.setattr(filling, "JOB_BYTES", 0)


def export_of(swarm):
    swarm.expect(lambda: swarm.view.state.training.ending, 3000)
    swarm.advance(0, swarm.hosts)
    return swarm.hosts[-1].engine.model.averaged()


def alone(run, noise, sizes):
    """`sizes` gives the batches of a step from each place in the data on. The schedule goes by that place."""
    spec, weights, place = run.optimizer, torch.zeros(FLOATS, requires_grad=True), 0
    if spec.name == "sgd":
        optimizer = torch.optim.SGD([weights], momentum=spec.momentum, weight_decay=spec.weight_decay)
    else:
        kind = torch.optim.AdamW if spec.name == "adamw" else torch.optim.Adam
        optimizer = kind([weights], 1, (spec.momentum, spec.beta2), spec.epsilon, spec.weight_decay)
    average = None
    while place < TOTAL:
        batches = range(place, min(TOTAL, place + sizes[max(at for at in sizes if at <= place)]))
        slopes = [slope(weights.detach().numpy(), order.seed_at(run, batch), noise) for batch in batches]
        weights.grad = torch.tensor(np.mean(slopes, 0))
        torch.nn.utils.clip_grad_norm_([weights], spec.clip_norm or np.inf)
        optimizer.param_groups[0]["lr"] = spec.learning_rate * np.interp(
            place / FULL, *zip(*spec.schedule, strict=True)
        )
        optimizer.step()
        now, place = weights.detach().numpy().copy(), batches.stop
        average = now if average is None else now + spec.average_decay * (average - now)
    return average


def distance(ours, theirs):
    return np.linalg.norm(ours - theirs) / np.linalg.norm(theirs)


@pytest.mark.parametrize("seed", [0, 1])
@pytest.mark.parametrize("recipe", RECIPES)
def test_short_steps_and_amendments_give_the_model_of_full_steps(start, large_batches, recipe, seed):
    (noise, settings), chance = RECIPES[recipe], random.Random(f"{recipe} {seed}")
    spec = msgspec.convert(settings | {"schedule": [(0, 0.2), (8, 1), (40, 1), (80, 0.2)]}, OptimizerSpec)
    peers = chance.choice([2, 4])
    workload = Workload(FULL, chance.choice([4, 6, 8]) // peers, TOTAL)
    swarm = start(peers, spec, workload, {"noise": noise}, seed=seed)
    swarm.advance(chance.randrange(20, 40))
    swarm.restart(swarm.hosts[-1:])
    workload = replace(workload, step_batches=FULL << seed, job_batches=chance.choice([8, 12]) // peers)
    rates = Rates.of(resized(spec, FULL, workload.step_batches, 0))
    swarm.propose(Change(optimizer=rates, workload=workload), at=(at := swarm.step + 12))
    ours = export_of(swarm)
    before = sum(note["batches"] for note in swarm.noted("applied", swarm.hosts[0]) if note["step"] <= at)
    sizes = {0: FULL, before: workload.step_batches}
    assert swarm.step > 1.2 * TOTAL / FULL, "too few steps were short"
    assert distance(ours, alone(swarm.run, noise, sizes)) < (0.15 if noise > 1 else 0.02)


def test_short_steps_of_a_run_by_steps_are_those_of_adamw_with_a_smaller_batch(start, large_batches):
    spec = OptimizerSpec(**RECIPES["adamw"][1], schedule=((0, 1),), clip_norm=150)
    swarm = start(2, spec, Workload(FULL, 4), {"noise": 30}, steps=TOTAL // 4)
    assert distance(export_of(swarm), alone(swarm.run, 30, {0: 4})) < 0.03


def test_rounds_move_the_model_as_far_however_many_crews_were_expected():
    def trained(expected):
        rules, options = {"workload": Workload(expected)}, {"floats": FLOATS, "local_steps": 4}
        return export_of(WatchedSwarm(2, steps=10, rules=rules, options=options))

    assert np.array_equal(trained(1), trained(6))


def test_a_run_goes_over_from_the_first_revision_as_its_members_upgrade(start):
    spec = msgspec.convert(RECIPES["decay"][1] | {"average_decay": 0.9}, OptimizerSpec)
    swarm = start(4, spec, Workload(FULL, 1, TOTAL), {"noise": 1}, revision=1)
    for host in swarm.hosts:
        swarm.advance(9, swarm.hosts)
        assert swarm.view.state.training.last_step.size == FULL_STEP
        host.profile.revision = 2
        swarm.restart([host])
    swarm.expect(lambda: swarm.view.state.training.last_step.size == (0.25, 0.25))
    swarm.restart(swarm.hosts[:1], wipe=True)
    swarm.restart(swarm.hosts[1:2])
    swarm.advance(20, swarm.hosts)
    hashes = {(note["step"], note["state_hash"]) for note in swarm.noted("applied")}
    assert len(hashes) == len(dict(hashes)) and not swarm.noted("convicted")


@pytest.mark.parametrize("revision", [1, 2])
def test_members_begin_on_the_very_plan_that_the_ledger_then_fixes(monkeypatch, revision):
    """Two plans with the same jobs would give their slices the same names in transit, and stall the try."""
    plans, begin = defaultdict(set), Exchange._begin

    def noting(self, plan):
        plans[self._stage.number, plan.updates].add(plan)
        begin(self, plan)

    monkeypatch.setattr(Exchange, "_begin", noting)
    rules = {"workload": Workload(7), "checkpoint_steps": 2}
    swarm = WatchedSwarm(4, rules=rules, options={"floats": FLOATS, "local_steps": 4}, revision=revision)
    swarm.advance(2)
    for host in swarm.hosts if revision == 1 else ():
        host.profile.revision = 2
        swarm.restart([host])
        swarm.advance(1, swarm.hosts)
    swarm.advance(10)
    assert swarm.view.state.training.last_step.planned == 2
    assert all(len(each) == 1 for each in plans.values())


@pytest.mark.parametrize(
    ("noise", "settings"),
    [
        (3, SGD | {"learning_rate": 0.01, "clip_norm": 2}),
        (0.1, ADAM | {"name": "adamw", "learning_rate": 0.005}),
    ],
    ids=["noisy clipping", "quiet adamw"],
)
def test_half_of_the_crews_train_the_model_of_full_steps_whatever_the_noise(start, noise, settings):
    spec = OptimizerSpec(**settings, schedule=((0, 1),))
    swarm = start(2, spec, Workload(FULL, FULL // 2, TOTAL), {"noise": noise})
    assert distance(export_of(swarm), alone(swarm.run, noise, {0: FULL})) < 0.01


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("recipe", RECIPES)
def test_any_turnout_gives_pytorchs_model(start, recipe, seed):
    (noise, settings), chance = RECIPES[recipe], random.Random(f"{recipe} {seed}")
    spec = msgspec.convert(settings | {"schedule": [(0, 0.2), (8, 1), (40, 1), (80, 0.2)]}, OptimizerSpec)
    swarm = start(chance.choice([2, 3, 4, 7]), spec, Workload(FULL, 2, TOTAL), {"noise": noise}, seed=seed)
    assert distance(export_of(swarm), alone(swarm.run, noise, {0: FULL})) < 0.02
    assert swarm.step == TOTAL / FULL
