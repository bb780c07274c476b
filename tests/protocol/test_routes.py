"""Any two members can exchange small messages, through relays of which one is likely to be honest."""

import random
from itertools import combinations

import pytest

from swarmgrad.protocol.net.routes import GROUPS, _lot_of, relays_needed, routes_for
from swarmgrad.protocol.quorums import most_hostile

SHAPES = [(2, 1, 100), (7, 1, 100), (20, 4, 100), (40, 11, 8), (59, 59, 8), (70, 52, 8), (120, 50, 100)]


def running(_peer):
    return True


def routes(peers, dialable, mesh_peers=100, gone=()):
    """The first `dialable` take calls, and the last member has its seat but no vote yet."""
    seated = frozenset(range(peers + 1)).difference(gone)
    meshed = peers <= mesh_peers
    return routes_for(
        seated, seated - {peers}, frozenset(range(dialable)), most_hostile(peers), meshed=meshed
    )


def reached(found, origin):
    first = found.audience(origin, origin, running) & found.links(origin)
    return first.union(
        {origin}, *(found.audience(relay, origin, running) & found.links(relay) for relay in first)
    )


@pytest.mark.parametrize("peers, dialable, mesh_peers", SHAPES)
def test_two_members_have_relays_that_are_linked_to_both(peers, dialable, mesh_peers):
    found, pairs = routes(peers, dialable, mesh_peers), list(combinations(range(peers + 1), 2))
    for one, other in pairs:
        linked = one in found.links(other)
        assert linked == (other in found.links(one)) and (min(one, other) < dialable or not linked)
        for relay in found.between(one, other):
            assert {one, other} - {relay} <= found.links(relay)
    assert all(found.relays(one, other, running) for one, other in pairs)


@pytest.mark.parametrize("peers, dialable, mesh_peers", [*SHAPES, (1800, 500, 100), (1800, 1800, 100)])
def test_a_broadcast_reaches_everybody_in_two_hops(peers, dialable, mesh_peers):
    found = routes(peers, dialable, mesh_peers)
    for origin in {*range(min(peers, GROUPS)), *range(max(0, peers - GROUPS), peers + 1)}:
        assert reached(found, origin) == set(range(peers + 1))


def test_messages_take_more_relays_where_fewer_peers_can_be_dialled():
    assert [relays_needed(15, dialable) for dialable in (100, 50, 28, 16)] == [2, 3, 5, 16]
    assert relays_needed(270, 1800) == 2 and relays_needed(3, 4) == 4


def test_a_broadcast_reaches_everybody_through_the_last_relay_that_runs():
    found = routes(40, 11)
    assert found.audience(7, 20, {7}.__contains__) == set(range(11, 41))
    assert found.relays(20, 30, {7}.__contains__) == [7]


@pytest.mark.parametrize("peers, dialable", [(40, 11), (1800, 500), (1800, 385)])
def test_attackers_that_are_most_of_the_relays_cut_off_few_pairs(peers, dialable):
    found, count = routes(peers, dialable), most_hostile(peers)
    pairs = list(combinations(range(dialable, dialable + 29), 2))
    for hostile in set(range(count)), set(random.Random(0).sample(range(dialable), count)):
        assert sum(hostile.issuperset(found.relays(*pair, running)) for pair in pairs) < len(pairs) / 8
        assert sum(hostile.issuperset(found.between(*pair)) for pair in pairs) < len(pairs) / 30


def test_attackers_that_choose_their_numbers_cannot_take_over_one_groups_relays():
    everybody = frozenset(range(1200))
    suited = [number for number in range(130, 1200) if 0 in _lot_of(number)[0][:6]]
    hostile = frozenset(suited[:150])
    found = routes_for(everybody, everybody, hostile.union(range(130)), 150, meshed=False)
    assert len(hostile) == 150 and len(hostile.intersection(found.links(GROUPS * 30))) >= 149
    cut_off = sum(hostile.issuperset(found.relays(0, other, running)) for other in range(1, GROUPS))
    assert cut_off < GROUPS / 5


@pytest.mark.parametrize("peers", [1200, 1800, 4000, 10_000])
@pytest.mark.parametrize("percent, hidden_factor, relay_factor", [(28, 4, 15), (20, 4, 21)])
def test_links_grow_with_the_square_root_of_a_swarm(peers, percent, hidden_factor, relay_factor):
    found = routes(peers, dialable := peers * percent // 100)
    assert max(len(found.links(peer)) for peer in range(dialable, peers, 37)) < hidden_factor * peers**0.5
    assert max(len(found.links(peer)) for peer in range(0, dialable, 7)) < relay_factor * peers**0.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a relay's links grow with the swarm")
def test_no_relay_among_ten_thousand_members_needs_over_a_thousand_links():
    found = routes(10_000, 2000)
    assert max(len(found.links(peer)) for peer in range(0, 2000, 7)) <= 1000


def test_few_links_change_when_some_members_go():
    before, after = routes(1800, 500), routes(1800, 500, gone=(gone := range(0, 1800, 50)))
    stayers = set(range(1800)).difference(gone)
    changed = sum(len(before.links(peer).difference(gone) ^ after.links(peer)) for peer in stayers)
    assert changed < sum(len(before.links(peer)) for peer in stayers) / 25


def test_a_large_swarm_stays_a_star_if_few_of_its_relays_are_sure_to_be_honest():
    assert routes(1800, 275).star and routes(1800, 200).star and not routes(1800, 300).star
