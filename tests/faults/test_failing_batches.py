"""Batches of a dataset that fail hold up no epoch, and failed steps cost no sound batch."""

import random
from collections import Counter
from pathlib import Path

import numpy as np
import pytest

from swarmgrad.lab import watched
from swarmgrad.lab.records import simulated_records
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import calculator
from swarmgrad.protocol.rules.state import batches
from swarmgrad.protocol.rules.training import gradients


@pytest.fixture
def streaming(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")
    monkeypatch.setattr(calculator, "MEMORY_WAITS", ())

    def start(peers, count, **rules):
        (data := tmp_path / "data").write_bytes(random.Random(0).randbytes(2048 * (count + 1)))
        return WatchedSwarm(peers, rules=rules, task="records:make", options={}, data=[data])

    return start


def numbers_of(swarm, spec):
    return [swarm.run.task.dataset.batch(seed).number for seed in spec.batch_seeds]


def fail(swarm, chosen):
    for host in swarm.hosts:

        def gradient(parameters, spec, sound=host.engine.gradient):
            if chosen(spec):
                raise ValueError("this record cannot be decoded")
            return sound(parameters, spec)

        host.engine.gradient = gradient


def uses(swarm):
    return Counter(
        number
        for view, work in simulated_records(swarm).works()
        for peer in view.authors
        if work.share_of(peer)
        for number in numbers_of(swarm, gradients.due(view, peer, b""))
    )


def waived(swarm):
    """The batches that were dealt more often than they have been used or still wait to be."""
    state, dataset = swarm.checker.view.state, swarm.run.task.dataset
    shards = (batches._shard_in_turn(swarm.run, dataset, turn) for turn in range(state.training.dealt))
    dealt = Counter(number for shard in shards for number in shard)
    waiting = np.frombuffer(batches.inherited(swarm.run, batches.unused(state)), ">u4").tolist()
    kept = uses(swarm) + Counter(waiting)
    assert kept <= dealt
    return set(dealt - kept)


@pytest.mark.parametrize(
    ("peers", "count", "bad", "rules"),
    [
        pytest.param(1, 48, {17}, {}, id="alone"),
        pytest.param(1, 100, set(range(3, 100, 10)), {"shuffle_batches": 4}, id="more than a buffer holds"),
        pytest.param(4, 200, set(range(96, 112)), {"shuffle_batches": 8}, id="sixteen in a row"),
        pytest.param(7, 50, set(range(3, 50, 10)), {"few_train": True}, id="few train"),
    ],
)
def test_epochs_end_although_some_batches_always_fail(streaming, peers, count, bad, rules):
    swarm = streaming(peers, count, **rules)
    fail(swarm, lambda spec: bad.intersection(numbers_of(swarm, spec)))
    swarm.advance(4 * count // peers, swarm.hosts, seconds=600)
    assert uses(swarm).total() >= 2 * count and waived(swarm) <= bad


def test_a_batch_that_always_fails_costs_about_one_try_in_each_later_epoch(streaming):
    swarm = streaming(1, 20)
    fail(swarm, lambda spec: numbers_of(swarm, spec) == [17])
    swarm.advance(200, seconds=600)
    tries = len(swarm.noted("skipped"))
    swarm.advance(10 * 19, seconds=600)
    assert 9 <= len(swarm.noted("skipped")) - tries <= 12
    assert list(swarm.checker.view.state.training.postponed.values()) == [(17).to_bytes(4)]


@pytest.mark.parametrize(("steps", "redraws"), [(1, 150), (40, 1)], ids=["a long outage", "every step fails"])
def test_redraws_waive_no_sound_batch(streaming, steps, redraws):
    swarm = streaming(1, 60)
    ctx = swarm.hosts[0].peer.ctx
    fail(swarm, lambda spec: spec.step <= steps and ctx.view.state.membership.redraws < redraws)
    swarm.advance(steps + 1, seconds=100_000)
    assert sum(block.redraw for block in swarm.checker.blocks) >= steps * redraws
    swarm.advance(1, swarm.hosts)
    assert not waived(swarm)
    swarm.advance(400, swarm.hosts, seconds=600)
    training = swarm.checker.view.state.training
    assert not (waived(swarm) or training.postponed or training.setbacks)


@pytest.fixture
def one_epoch(streaming, monkeypatch):
    """Forty steps, of which the 28th fails more often than there are steps left."""

    def train(peers, bad=(), steps=40, at=28, tries=20):
        monkeypatch.setattr(watched, "ENDLESS", steps)
        swarm = streaming(peers, 40 * peers, few_train=False)
        ctx = swarm.hosts[0].peer.ctx
        fail(swarm, lambda spec: spec.step == at and ctx.view.state.membership.redraws < tries)
        fail(swarm, lambda spec: set(bad).intersection(numbers_of(swarm, spec)))
        swarm.advance(steps, swarm.hosts, seconds=100_000)
        return uses(swarm)

    return train


@pytest.mark.parametrize("peers", [1, 4])
def test_an_outage_near_the_end_costs_only_one_steps_batches(one_epoch, peers):
    assert len(one_epoch(peers)) >= 39 * peers


@pytest.mark.parametrize(("peers", "steps"), [(1, 44), (1, 55), (1, 75), (4, 50)])
def test_an_outage_costs_no_batch_if_the_run_is_longer_than_its_epoch(one_epoch, peers, steps):
    assert len(one_epoch(peers, steps=steps)) == 40 * peers


@pytest.mark.parametrize("peers", [1, 4])
def test_bad_batches_do_not_stop_a_run_in_its_last_epoch(one_epoch, peers):
    assert one_epoch(peers, bad=range(0, 40 * peers, 3), steps=75).total() >= 75


def test_bad_batches_that_are_drawn_first_after_an_outage_do_not_stop_the_run(one_epoch):
    assert one_epoch(1, bad=range(0, 40, 3)).total() == 40


@pytest.mark.parametrize("peers", [1, 4])
@pytest.mark.parametrize(("at", "tries"), [(28, 20), (28, 21), (39, 5), (40, 1), (40, 2)])
def test_an_outage_near_the_end_costs_no_batch(one_epoch, peers, at, tries):
    assert len(one_epoch(peers, at=at, tries=tries)) == 40 * peers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the step after a renewed draw is smaller")
def test_an_outage_near_the_end_costs_no_batch_where_few_train(streaming, monkeypatch):
    monkeypatch.setattr(watched, "ENDLESS", 8)
    swarm = streaming(6, 48, few_train=True)
    ctx = swarm.hosts[0].peer.ctx
    fail(swarm, lambda spec: spec.step == 5 and ctx.view.state.membership.redraws < 24)
    swarm.advance(8, swarm.hosts, seconds=100_000)
    assert len(uses(swarm)) == 48


@pytest.mark.parametrize("peers", [1, 3, 6])
def test_a_run_ends_although_its_last_batches_always_fail(streaming, monkeypatch, peers):
    monkeypatch.setattr(watched, "ENDLESS", 10)
    swarm, bad = streaming(peers, 10 * peers, few_train=False), set()

    def fails(spec):
        if spec.step == 10 and not swarm.hosts[0].peer.ctx.view.state.membership.redraws:
            bad.update(numbers_of(swarm, spec))
        return bad.intersection(numbers_of(swarm, spec))

    fail(swarm, fails)
    swarm.advance(10, swarm.hosts, seconds=100_000)
    assert bad and sum(block.redraw for block in swarm.checker.blocks) <= 8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/outage-costs-the-last-batches.md")
def test_an_outage_near_the_end_costs_no_batch_in_a_swarm_that_allows_for_a_liar(one_epoch):
    assert len(one_epoch(7, at=40, tries=3)) == 40 * 7
