"""Each slice's radius follows its honest inputs, and nothing else."""

import math
from pathlib import Path

import numpy as np
import pytest
from msgspec import structs

from swarmgrad.errors import Invalid
from swarmgrad.lab.attacks import Attack, parts_for
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.records import simulated_records
from swarmgrad.lab.simulator import Profile, Simulation, simulation
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.rules.parts import radius
from swarmgrad.protocol.step.column import Column
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Outcome, SliceResult
from swarmgrad.protocol.types.statements import Claim

CALIBRATION = Simulation([Profile()], steps=1).run.calibration


class Swarm:
    """The rule alone, on inputs that are orthogonal to each other, and dealt anew every 48 steps."""

    def __init__(self, peers=20, columns=4, first=2.0):
        whole = first * math.sqrt(columns)
        self.calibration = structs.replace(CALIBRATION, radius=whole, radius_floor=1e-9, radius_cap=1e9)
        self.peers, self.columns, self.steps = peers, columns, 0
        self.radii = radius.first(self.calibration, b"")

    def step(self, lengths):
        """`lengths` has a row for each column and a length for each peer. Returns the next radii."""
        radii, peers = radius.for_layout(self.radii, self.columns, self.steps // 48), range(self.peers)
        sampled, slices = radius.sample(radii, peers), []
        for gauge, row in zip(
            radii.gauges, np.broadcast_to(lengths, (self.columns, self.peers)), strict=True
        ):
            outcome = Outcome(bytes(32), b"", np.linalg.norm(np.minimum(row, gauge.reach)) / self.peers)
            report = radius.report(sampled, [(peers, radius.pack_lengths(row))])
            slices.append(SliceResult(b"", bitmap.pack(peers), bytes(32), outcome, report))
        self.steps += 1
        self.radii = radius.follow(radii, self.calibration, sampled, slices, b"%d" % self.steps)
        return [gauge.radius for gauge in self.radii.gauges]

    def run(self, steps, lengths):
        return np.array([self.step(lengths()) for _ in range(steps)])


def test_lengths_are_packed_closely_and_any_bytes_are_lengths():
    lengths = [0, 1e-19, 0.99999, 1, 3.7, 1e20]
    assert radius.unpack_lengths(radius.pack_lengths(lengths)) == pytest.approx(lengths, rel=0.002, abs=0)
    assert np.isfinite(np.square(radius.unpack_lengths(np.arange(1 << 16, dtype=">u2").tobytes()))).all()


@pytest.mark.parametrize("peers", [4, 20, 200])
@pytest.mark.parametrize("rarity", [0.15, 0.03])
@pytest.mark.parametrize("usual", [0, 0.01])
def test_a_radius_is_nearly_three_spreads_where_large_inputs_are_rare(peers, rarity, usual):
    lengths = np.where(np.random.default_rng(0).random((500, peers)) < rarity, 1, usual)
    radii = Swarm(peers, 2).run(500, iter(lengths).__next__)
    spreads = np.array(
        [
            radii[step] / np.sqrt(np.mean(lengths[step // 128 * 128 - 128 : step + 1] ** 2))
            for step in range(300, 500)
        ]
    )
    # Among few it may be wider, for a mean that holds one large input.
    assert spreads.min() > 1.8 and (spreads.max() < 3 or (peers == 4 and radii[300:].max() <= 1))


@pytest.mark.parametrize("peers", [4, 20, 200])
def test_inputs_far_beyond_the_radius_are_not_cut_if_many_members_send_some(peers):
    swarm, chance = Swarm(peers, 2), np.random.default_rng(0)
    swarm.run(400, lambda: np.where(chance.random(peers) < 0.02, 1, 0.01))
    assert all(gauge.radius <= max(0.5, 4 / peers) and gauge.reach > 0.99 for gauge in swarm.radii.gauges)


@pytest.mark.parametrize("peers", [7, 20, 200])
@pytest.mark.parametrize("lie", [0, 2.7, 1e9])
def test_liars_do_not_move_a_radius(peers, lie):
    chance, hostile = np.random.default_rng(0), np.arange(peers) < 0.15 * peers - 0.5
    swarm = Swarm(peers)
    radii = swarm.run(300, lambda: np.where(hostile, lie, chance.uniform(0.7, 1.3, peers)))
    assert 1.5 < radii.min() <= radii.max() < 3
    assert all(gauge.reach == gauge.radius for gauge in swarm.radii.gauges)


@pytest.mark.parametrize("columns", [2, 3, 33])
@pytest.mark.parametrize("first", [0, 96])
@pytest.mark.parametrize("lie", [1.3, 1e9])
def test_a_captured_column_cannot_widen_any_radius_for_long_or_by_much(columns, first, lie):
    swarm, false = Swarm(8, columns), np.array([[lie]] + [[1]] * (columns - 1))
    swarm.run(first, lambda: 1)
    radii = np.vstack([swarm.run(48, lambda: false), swarm.run(200, lambda: 1)])
    assert radii[:, 0].max() < 3 and radii[:, 1:].max() < 2.01


@pytest.mark.parametrize("columns", [2, 33])
@pytest.mark.parametrize("loudness", [100, 0.01])
def test_a_slice_that_becomes_unlike_the_others_gets_its_own_radius(columns, loudness):
    swarm, lengths = Swarm(8, columns), np.array([[loudness]] + [[1]] * (columns - 1))
    swarm.run(60, lambda: 1)
    assert swarm.run(340, lambda: lengths)[-1] == pytest.approx(2 * lengths[:, 0], rel=0.05)


@pytest.mark.parametrize(("loud", "widened"), [([0], False), ([0, 1, 2], True)])
def test_one_rare_input_makes_room_for_the_next_unless_only_one_column_tells_of_it(loud, widened):
    swarm, lengths = Swarm(20, 3), np.ones((3, 20))
    swarm.run(20, lambda: 1)
    lengths[loud, 5] = 100
    swarm.step(lengths)
    assert swarm.run(20, lambda: 1)[-1, 0] == pytest.approx(20 if widened else 2, rel=0.05)


def test_another_number_of_columns_does_not_spread_a_captured_ones_rare_input():
    swarm, lengths = Swarm(20, 3), np.ones((3, 20))
    swarm.run(20, lambda: 1)
    lengths[0, 5] = 1e6
    swarm.step(lengths)
    swarm.columns = 4
    assert swarm.run(100, lambda: 1).max() < 3


def test_a_lone_member_keeps_room_for_only_twice_its_rare_input():
    swarm = Swarm(1, 1)
    swarm.run(20, lambda: 1)
    swarm.step(5)
    assert swarm.run(20, lambda: 1)[-1, 0] / 2 == pytest.approx(2 * 5, rel=0.01)


def test_all_radii_rise_at_once_with_their_inputs():
    swarm = Swarm()
    swarm.run(200, lambda: 1)
    assert swarm.run(18, lambda: 50)[-1].min() > 70


def test_a_slice_of_zeros_keeps_its_radius():
    assert (Swarm().run(300, lambda: 0) == 2).all()


def test_after_a_new_cut_any_slice_has_room_for_the_loudest_block():
    swarm = Swarm(8, 3)
    swarm.run(300, lambda: np.array([[100], [1], [1]]))
    assert all(190 < gauge.radius < 210 for gauge in radius.for_layout(swarm.radii, 5, 9).gauges)


def test_a_block_needs_one_length_for_each_sampled_contributor():
    swarm, outcome = Swarm(2, 1), Outcome(bytes(32), b"", 1)
    short = SliceResult(b"", bitmap.pack([0, 1]), bytes(32), outcome, radius.pack_lengths([1]))
    with pytest.raises(Invalid):
        radius.follow(swarm.radii, swarm.calibration, [0, 1], [short], b"")


@pytest.fixture(autouse=True)
def tasks_on_the_path(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parent)


def train(peers, steps, kind):
    swarm = Simulation(
        [Profile()] * peers,
        steps=steps,
        task="uneven_tasks:make",
        options={"kind": kind},
        archive=kind == "loud",
    )
    assert swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) == steps, 600)
    return swarm


def test_one_loud_block_widens_only_its_own_slices_radius():
    records = list(simulated_records(train(10, 24, "loud")).steps(first=13))
    variances = [[np.var([i.values for i in part.inputs], 0).sum() for part in r.slices] for r in records]
    spreads = np.array([record.radii for record in records]) / np.sqrt(np.mean(variances, 0))
    assert spreads.shape[1] > 1 and 1 < spreads.min() <= spreads.max() < 3


@pytest.mark.parametrize("peers", [1, 8])
def test_a_rare_class_is_learnt(peers, monkeypatch):
    spec = OptimizerSpec(learning_rate=0.1, weight_decay=0, decay_steps=400)
    monkeypatch.setattr(simulation, "default_optimizer", lambda *_: spec)
    swarm = train(peers, 400, "rare")
    assert swarm.task.loss(swarm.hosts[0].engine.model.parameters) < (0.0495 if peers > 1 else 0.054)


@pytest.mark.parametrize(("revision", "learns"), [(1, False), (2, True)])
def test_a_radius_follows_gradients_that_grow_ten_thousand_times(revision, learns, monkeypatch):
    """Plain SGD needs 80 of these steps."""
    sgd = OptimizerSpec("sgd", 0.2, 0, weight_decay=0)
    monkeypatch.setattr(simulation, "default_optimizer", lambda *_: sgd)
    profiles = [Profile(revision=revision) for _ in range(4)]
    swarm = Simulation(profiles, steps=90, task="uneven_tasks:make", options={"kind": "saddle"})
    assert swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) == 90, 600)
    assert (swarm.task.loss(swarm.hosts[0].engine.model.parameters) < 1e-3) == learns


class Inflate(Attack):
    def statement(self, said):
        if not isinstance(said, Claim):
            return said
        false = structs.replace(said.result, lengths=b"\xff" * len(said.result.lengths))
        return structs.replace(said, result=false)


def test_a_hostile_majority_of_one_column_does_not_set_its_own_bound(monkeypatch):
    """The grid deals them so less than once in 10,000 layouts."""
    column = Checker(Simulation([Profile()] * 64, steps=16)).view.grid.column_voters[0]
    hostile, confirms = column[: len(column) // 2 + 1], Column.confirms
    monkeypatch.setattr(
        Column, "confirms", lambda self, result: self._stage.ctx.me in hostile or confirms(self, result)
    )
    profiles = [Profile() for _ in range(64)]
    for peer in hostile:
        profiles[peer].parts = parts_for(f"{__name__}:Inflate", first_step=1, settings={}, allies=hostile)
    swarm = Simulation(profiles, steps=16)
    checker = Checker(swarm, frozenset(hostile))
    assert swarm.run_until(lambda: checker.view.state.training.step >= 16, 100)
    works = [block.work for block in checker.blocks if block.work]
    assert sum(set(work.slices[0].lengths) == {255} for work in works) > 10
    assert max(max(work.radii) for work in works) < 1.5 * works[0].radii[0]
