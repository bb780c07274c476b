"""The arithmetic of the ring keeps hostile members from certifying anything by themselves."""

import random
from fractions import Fraction
from itertools import combinations

import pytest
from msgspec.structs import replace

from swarmgrad.crypto.merkle import ROOT_BYTES
from swarmgrad.protocol.rules import odds, order, pace
from swarmgrad.protocol.rules.ring import Ring
from swarmgrad.protocol.types.jobs import UpdateJob
from swarmgrad.protocol.types.run import Dataset, TaskSpec

from .bench import Bench


def ring_of(size, hostile, allowance):
    return Ring(tuple(range(size)), hostile, allowance, pace_ms=1, longest_ms=2, step=0, clock=0)


def allowance_of_call(number):
    left = odds.RUN_ODDS
    for earlier in range(number - 1):
        left -= odds.allowance(left, earlier)
    return odds.allowance(left, number - 1)


@pytest.mark.parametrize(
    ("size", "hostile", "sizes"),
    [
        (16, 2, [3, 3, 3, 3]),
        (40, 6, [6, 7, 7, 7]),
        (100, 15, [7, 8, 10, 12]),
        (1000, 150, [9, 11, 12, 16]),
        (765, 270, [16, 18, 22, 28]),
    ],
)
def test_crews_grow_slowly_with_the_number_of_calls(size, hostile, sizes):
    assert [odds.Need(size, hostile, allowance_of_call(call), 1)(0) for call in (1, 10, 100, 10_000)] == sizes


def test_need_rises_with_the_gaps_and_stops_above_the_number_of_hostile():
    need = odds.Need(1000, 150, allowance_of_call(10), 1)
    assert [need(gaps) for gaps in (0, 1, 2, 3, 10, 20)] == [11, 12, 13, 14, 19, 24]
    assert need(849) == 151
    assert odds.Need(1000, 150, 0)(0) == 151


@pytest.mark.parametrize(("size", "hostile", "share"), [(14, 4, 5), (18, 5, 10), (20, 5, 20), (16, 7, 3)])
def test_the_hostile_are_enough_in_fewer_of_all_rings_than_the_allowance(size, hostile, share):
    ring = ring_of(size, hostile, odds.CERTAIN // share)
    verdicts = [ring.is_enough(places, least=1) for places in combinations(range(size), hostile)]
    assert 0 < sum(verdicts) * share <= len(verdicts)


def test_enough_agrees_with_a_search_through_every_stretch():
    ring, draws, verdicts = ring_of(60, 12, odds.CERTAIN // 20), random.Random(0), set()
    for _ in range(400):
        first, width = draws.randrange(60), draws.randrange(12, 30)
        signers = {(first + place) % 60 for place in draws.sample(range(width), draws.randrange(1, 13))}
        stretches = (
            [(start + i) % 60 for i in range(length)] for start in signers for length in range(1, 61)
        )
        counts = ((len(signers.intersection(each)), len(each)) for each in stretches)
        expected = any(count >= ring.need(length - count) for count, length in counts)
        assert ring.is_enough(signers, least=1) == expected
        verdicts.add(expected)
    assert verdicts == {True, False}


def test_signers_outside_the_ring_do_not_count():
    assert not ring_of(20, 3, 0).is_enough({0, 1, 2, 25}, least=2)


@pytest.mark.parametrize("slack", [0, 1, 3])
def test_each_crew_is_still_enough_after_losing_its_slack(slack):
    ring, draws = ring_of(300, 45, allowance_of_call(5)), random.Random(slack)
    working = set(draws.sample(range(300), 250))
    crews = ring.cut(working, least=2, slack=slack)
    assert len(crews) > 5 and [member for crew in crews for member in crew] == sorted(working)
    for crew in crews:
        assert all(ring.is_enough(draws.sample(crew, len(crew) - slack), least=2) for _ in range(20))


def test_workers_too_few_for_the_slack_are_one_crew_if_they_are_enough():
    ring = ring_of(20, 3, 0)
    assert ring.cut({1, 5, 9, 12}, least=2, slack=3) == [(1, 5, 9, 12)]
    assert ring.cut({1, 5, 9}, least=2) == []


def test_closing_takes_one_leader_more_than_the_hostile_or_a_few():
    assert [odds.closers(n * 15 // 100, n) for n in (4, 7, 16, 20, 100, 1800)] == [1, 2, 3, 4, 4, 4]
    assert odds.closers(270, 1035) == 6


def crews_of_four(size, pace_ms):
    return Fraction(size // 4, pace_ms)


def test_the_pace_leaves_out_slow_members_only_where_that_pays():
    assert pace.choose([100] * 16 + [1000] * 4, 3, 0, crews_of_four) == 100
    assert pace.choose([100] * 16 + [110] * 4, 3, 0, crews_of_four) == 110


def test_members_that_claim_speed_never_become_most_of_the_ring():
    assert pace.choose([1] * 6 + [1000] * 34, 6, 0, crews_of_four) == 1000


def test_members_that_claim_slowness_cannot_set_the_deadline():
    times = [100] * 4 + [1 << 32] * 3
    assert pace.choose(times, 3, 5, crews_of_four) == 100


@pytest.mark.parametrize("batches", [1, 2, 3, 17, 256, 1000])
def test_each_epoch_holds_each_batch_once(batches):
    epochs = [
        [order.shuffled(e * batches + place, batches, seed=5) for place in range(batches)] for e in (0, 1)
    ]
    assert all(sorted(epoch) == list(range(batches)) for epoch in epochs)
    assert batches < 17 or sorted(epochs[0]) != epochs[0] != epochs[1]


def test_a_scripts_batches_keep_their_order_and_no_two_positions_share_a_seed():
    run, dataset = Bench(1).view.run, Dataset(bytes(ROOT_BYTES), 50, 8, 0)
    plain = replace(run, task=TaskSpec("task", dataset=dataset))
    script = replace(plain, task=replace(plain.task, strict=True, script_optimizer=run.optimizer))
    job = UpdateJob(0, 0, tuple(range(100)))
    assert [dataset.batch(seed).number for seed in order.seeds(script, job)] == 2 * list(range(50))
    numbers = [dataset.batch(seed).number for seed in order.seeds(plain, job)[:50]]
    assert sorted(numbers) == list(range(50)) != numbers
    assert all(len(set(order.seeds(each, job))) == 100 for each in (run, plain, script))
