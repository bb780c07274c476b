"""Counts the chance that hostile members alone certify anything, without the formulas of `rules.odds`."""

import random
from fractions import Fraction
from itertools import combinations
from math import comb

import pytest

from swarmgrad.protocol.rules import odds
from swarmgrad.protocol.rules.ring import Ring

from .attacks import Erratic
from .swarm import Swarm


def ring_of(members, hostile, allowance, guests):
    return Ring(tuple(members), hostile, allowance, 1, 2, 0, 0, guests=frozenset(guests))


def chance_of_capture(ring):
    """An upper bound. A stretch has hostile ends, and the hostile within it are drawn as from an urn."""
    size, hostile, ways = len(set(ring.members).difference(ring.guests or ())), ring.hostile, 0
    for gaps in range(size - hostile + 1):
        if (signers := ring.need(gaps)) <= hostile:
            ways += comb(signers + gaps - 2, gaps) * comb(size - signers - gaps, hostile - signers)
    return Fraction(size * ways, comb(size, hostile))


def share_of_orders_captured(ring, hostile_guests, honest_guests):
    """Goes through every way to place the hostile and the guests."""
    places = range(ring.size + hostile_guests + honest_guests)
    verdicts = [
        ring_of(places, ring.hostile, ring.allowance, hostile_ones + honest_ones).is_enough(hostile, 1)
        for hostile in combinations(places, ring.hostile)
        if hostile[0] == 0  # A ring can be turned.
        for hostile_ones in combinations(hostile, hostile_guests)
        for honest_ones in combinations(sorted(set(places) - set(hostile)), honest_guests)
    ]
    return Fraction(verdicts.count(True), len(verdicts))


@pytest.mark.parametrize(("size", "hostile", "share"), [(12, 4, 4), (11, 5, 3), (14, 4, 10)])
def test_guests_of_either_kind_raise_no_chance_above_the_allowance(size, hostile, share):
    ring = ring_of(range(size), hostile, odds.CERTAIN // share, ())
    without = share_of_orders_captured(ring, 0, 0)
    assert 0 < without <= chance_of_capture(ring) <= Fraction(1, share)
    assert share_of_orders_captured(ring, 0, 2) == without
    for hostile_guests in range(1, hostile + 1):
        assert 0 < share_of_orders_captured(ring, hostile_guests, 1) < without


def test_enough_agrees_with_a_search_through_every_stretch_of_a_ring_with_guests():
    draws, verdicts = random.Random(0), []
    for _ in range(400):
        guests = set(draws.sample(range(60), draws.randrange(25)))
        ring = ring_of(range(60), 12, odds.CERTAIN // 20, guests)
        first, width = draws.randrange(60), draws.randrange(12, 30)
        signers = {(first + place) % 60 for place in draws.sample(range(width), draws.randrange(5, 13))}
        stretches = ({(start + i) % 60 for i in range(n)} for start in signers for n in range(1, 61))
        verdicts.append(any(len(s & signers) >= ring.need(len(s - signers - guests)) for s in stretches))
        assert ring.is_enough(signers, least=1) == verdicts[-1]
        assert all(ring.is_enough(crew, 1) for crew in ring.cut(signers, 1))
    assert 40 < verdicts.count(True) < 360


@pytest.mark.parametrize("seed", range(2))
def test_all_rings_of_a_run_with_turnover_and_attackers_stay_within_its_odds(seed):
    swarm, spent, guests = Swarm(120, Erratic(), seed=seed), {}, set()
    while swarm.now < 1500:
        swarm.asleep = {member for member in swarm.honest if (swarm.now // 8 + member) % 120 < 35}
        before = swarm.state.rings
        swarm.second()
        rings, census = swarm.state.rings, swarm.state.roll.census
        if rings.calls > before.calls:
            assert census.members.issuperset(rings.call.ring.members) and not rings.call.seed
            assert len(swarm.hostile.intersection(rings.call.ring.members)) <= rings.call.ring.hostile
        if (ring := rings.ring) and ring.allowance:
            spent[ring.allowance] = chance_of_capture(ring) * 2**ring.doublings
            guests |= ring.guests & set().union(*swarm.view.crews)
    assert len(spent) > 2 and len(guests) > 30
    assert all(chance <= Fraction(allowance, odds.CERTAIN) for allowance, chance in spent.items())
    assert sum(spent) <= odds.RUN_ODDS - swarm.state.rings.odds_left
    assert sum(spent.values()) < Fraction(1, 1000)
