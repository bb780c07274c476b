"""The arithmetic of lines."""

from fractions import Fraction
from itertools import combinations
from math import comb

import pytest
from swarmgrad.protocol.rules.parts import lines
from swarmgrad.protocol.rules.parts.lines import Lines, Standard

from swarmgrad.protocol.quorums import most_hostile


@pytest.mark.parametrize(("seats", "allies", "lead"), [(12, 4, 1), (12, 4, 2), (13, 5, 3), (9, 3, 4)])
def test_the_odds_of_a_lead_are_those_of_all_the_orders_of_a_line(seats, allies, lead):
    standard = Standard(lead, certain=seats)
    won = sum(standard.is_met(range(seats), set(places)) for places in combinations(range(seats), allies))
    assert lines.capture(seats, allies, lead) == Fraction(won, comb(seats, allies))


@pytest.mark.parametrize(("peers", "lead"), [(1, 0), (2, 1), (7, 1), (20, 3), (100, 10), (1000, 15)])
def test_the_lead_of_a_long_run(peers, lead):
    assert lines.turns(peers, peers, 100_000) == 1 + lead


def test_a_run_that_is_lengthened_again_and_again_stays_within_its_odds():
    assert lines.RUN_ODDS / 2 < sum(lines.step_odds(10, step) for step in range(1, 3000)) < lines.RUN_ODDS


def test_whoever_comes_or_goes_moves_nobody_else():
    whole, fewer = lines.draw_ring(range(50), b"draw"), lines.draw_ring(range(0, 50, 2), b"draw")
    assert fewer == [peer for peer in whole if peer % 2 == 0] != sorted(fewer)


@pytest.mark.parametrize("peers", [7, 20, 26])
def test_in_a_small_swarm_all_the_hostile_neither_confirm_a_lie_nor_overrule_anybody(peers):
    hostile, ring = most_hostile(peers), list(range(peers))
    drawn = Lines(ring, frozenset(ring), *lines.standards(peers, hostile, peers, lines.step_odds(200)))
    assert not drawn.confirms(0, ring[:hostile]) and drawn.confirms(0, ring[: hostile + 1])
    assert not drawn.confirms(0, ring[1 : hostile + 1]) and drawn.confirms(0, ring[1 : hostile + 2])


def test_each_silent_checker_in_front_takes_one_more_signer():
    standard = Standard(lead=3, certain=10)
    front = standard.front(range(20), lambda peer: peer != 1)
    assert front == [0, 2, 3, 4]
    assert standard.is_met(range(20), front) and not standard.is_met(range(20), front[:-1])
