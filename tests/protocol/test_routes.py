"""Any two members can exchange small messages, through relays of which one is likely to be honest."""

from itertools import combinations

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.grid_routes import GridRoutes, routes_of
from swarmgrad.protocol.net.routes import relays_needed
from swarmgrad.protocol.rules.parts.grid import Grid, draw_layout

SHAPES = [(2, 1, 100), (7, 1, 100), (20, 4, 100), (40, 11, 8), (59, 59, 8), (70, 52, 8), (120, 50, 100)]


def running(_peer):
    return True


def routes(peers, dialable, mesh_peers):
    """The first `dialable` take calls, and there is one probationer behind NAT."""
    layout = draw_layout(range(peers), range(dialable), [peers], b"seed", 0)
    grid = Grid(layout, frozenset(), frozenset(range(dialable, peers)))
    return GridRoutes(grid, frozenset(range(dialable)), layout.hostile, mesh_peers), grid


@pytest.mark.parametrize("peers, dialable, mesh_peers", SHAPES)
def test_any_two_members_have_a_link_or_relays_that_are_linked_to_both(peers, dialable, mesh_peers):
    found, grid = routes(peers, dialable, mesh_peers)
    for one, other in combinations(grid.place, 2):
        linked = one in found.links(other)
        assert linked == (other in found.links(one)) and (min(one, other) < dialable or not linked)
        assert linked or found.relays(one, other, running)
        for relay in found.relays(one, other, running):
            assert {one, other} - {relay} <= found.links(relay)


@pytest.mark.parametrize("peers, dialable, mesh_peers", SHAPES)
def test_a_broadcast_reaches_everybody_in_two_hops(peers, dialable, mesh_peers):
    found, grid = routes(peers, dialable, mesh_peers)
    for origin in grid.place:
        first = found.audience(origin, origin, running) & found.links(origin)
        second = (found.audience(relay, origin, running) & found.links(relay) for relay in first)
        assert first.union({origin}, *second) == set(grid.place)


def test_a_member_without_a_seat_is_linked_to_the_relays_of_every_voter():
    found, grid = routes(1000, 280, 100)
    assert not found.star
    assert all(found.links(999).issuperset(found.relays(voter, 999, running)) for voter in grid.voters)


def test_messages_take_more_relays_where_fewer_peers_can_be_dialled():
    assert [relays_needed(15, dialable) for dialable in (100, 50, 28, 16)] == [2, 3, 5, 16]
    assert relays_needed(270, 1800) == 2 and relays_needed(3, 4) == 4


def test_links_grow_with_the_square_root_of_a_swarm_behind_nat():
    found, grid = routes(1800, 500, 100)
    assert max(len(found.links(peer)) for peer in grid.place if peer >= 500) < 4 * 1800**0.5


def test_a_broadcast_reaches_everybody_through_the_last_relay_that_runs():
    found, grid = routes(40, 11, 100)
    assert found.audience(7, 20, {7}.__contains__) == grid.place.keys() - range(11)
    assert found.relays(20, 30, {7}.__contains__) == [7]


def test_attackers_in_neighbouring_seats_cut_off_few_peers():
    found, grid = routes(40, 11, 100)
    hostile = set([peer for peer in grid.place if peer < 11][:6])
    pairs = list(combinations(range(11, 40), 2))
    assert sum(hostile.issuperset(found.relays(*pair, running)) for pair in pairs) < len(pairs) / 8


@pytest.mark.parametrize("peers", [1200, 4000, 10_000])
@pytest.mark.parametrize("percent, factor", [(28, 10), (20, 14)])
def test_no_relay_of_a_large_swarm_links_to_more_than_a_multiple_of_its_root(peers, percent, factor):
    found, grid = routes(peers, peers * percent // 100, 100)
    some = range(0, peers, 37)
    assert max(len(found.links(peer)) for peer in some) < factor * peers**0.5
    for one, other in combinations(some[::8], 2):
        relays = found.relays(one, other, running)
        assert 2 * len(relays) >= found.width
        assert all(
            end == r or (r in found.links(end) and end in found.links(r))
            for r in relays
            for end in (one, other)
        )
    first = found.audience(peers - 1, peers - 1, running) & found.links(peers - 1)
    second = (found.audience(relay, peers - 1, running) & found.links(relay) for relay in first)
    assert first.union(*second) == set(grid.place)


def test_a_large_swarm_stays_a_star_if_all_but_one_of_its_relays_may_be_hostile():
    assert routes(1800, 271, 100)[0].star


@pytest.mark.parametrize("attack", ["lurk", "purge"])
def test_steps_commit_through_pooled_gateways_of_which_half_are_hostile(attack, monkeypatch):
    monkeypatch.setattr("swarmgrad.protocol.grid_routes.STAR_PEERS", 100)
    monkeypatch.setattr("swarmgrad.protocol.consensus.collector.FEWEST_VOTERS", 100)
    monkeypatch.setattr("swarmgrad.protocol.grid_routes.sqrt", lambda _: 2)  # The bands.
    swarm = WatchedSwarm(107, hidden=range(14, 91), hostile=range(91, 107), attack=attack)
    assert (found := routes_of(swarm.checker.view)).pooled and not found.star
    swarm.advance(5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a band's gateways serve too many rows")
def test_no_relay_among_ten_thousand_needs_over_a_thousand_links():
    found, _ = routes(10_000, 2_000, 100)
    assert max(len(found.links(peer)) for peer in range(0, 2_000, 37)) <= 1_000
