"""Peers behind NAT that punch links, and those that cannot, all get their work counted."""

from dataclasses import replace
from itertools import combinations

import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.attacks.base import Unprovable
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.types.net_messages import Parcel
from swarmgrad.protocol.types.run import Rules

PEERS = 20
OPEN, STRICT, ABLE, HOSTILE = range(2), range(2, 4), range(4, 17), range(17, 20)


class DropsParcels(Unprovable):
    def sends(self, send):
        return [] if isinstance(send.message, Parcel) else [send]


class DropsBlobs(DropsParcels):
    """Earns trust with small letters."""

    def sends(self, send):
        return super().sends(send) if send.blob else [send]


class AltersBlobs(DropsParcels):
    def sends(self, send):
        altered = isinstance(send.message, Parcel) and send.blob
        return [replace(send, blob=Blob.of(bytes(send.blob.size))) if altered else send]


class Replays(DropsParcels):
    def sends(self, send):
        return [send] * (3 if isinstance(send.message, Parcel) else 1)


def swarm(attack=None, seed=0, floats=10_000):
    profiles = [
        Profile(dialable=n in OPEN or n in HOSTILE, punch_odds=0.9 * (n in ABLE), delay_seconds=0.02)
        for n in range(PEERS)
    ]
    for number in HOSTILE if attack else ():
        name = f"{__name__}:{attack.__name__}"
        profiles[number].parts = parts_for(name, first_step=1, settings={}, allies=HOSTILE)
    simulation = Simulation(profiles, seed, steps=10_000, floats=floats)
    return simulation, Checker(simulation, frozenset(HOSTILE))


def advance(simulation, checker, steps):
    """Returns the members whose work each of these steps has counted."""
    end, works = simulation.now + 10 * steps, []
    for goal in range(checker.view.step + 1, checker.view.step + steps + 1):
        assert simulation.run_until(lambda goal=goal: checker.view.step >= goal, end - simulation.now)
        attempt = checker.view.state.training.previous
        works.append({member for work in attempt.works if work.certified for member in work.crew})
    return works


@pytest.mark.parametrize("attack", [None, DropsParcels, DropsBlobs, AltersBlobs, Replays])
def test_every_gradient_counts_whoever_can_punch_and_whatever_most_relays_do(attack):
    simulation, checker = swarm(attack)
    advance(simulation, checker, 20)
    works = advance(simulation, checker, 30)
    view, hosts = checker.view, simulation.hosts
    assert view.membership.offering == set(ABLE)
    linked = [b in hosts[a].links for a, b in combinations(ABLE, 2)]
    assert 0.6 < sum(linked) / len(linked) < 1
    for peer in (*STRICT, *ABLE):
        assert sum(peer in work for work in works) > 0.75 * len(works), peer
    assert not [note for _, _, note in simulation.notes if note.event in ("convicted", "banned")]


@pytest.mark.parametrize("seed", range(3))
def test_a_peer_that_is_linked_to_no_mate_still_counts(seed):
    profiles = [
        Profile(dialable=n == 0, punch_odds=0 < n < 5, delay_seconds=0.01, gradient_seconds=0.4)
        for n in range(6)
    ]
    checker = Checker(simulation := Simulation(profiles, seed, steps=10_000, floats=10_000))
    advance(simulation, checker, 50)
    works = advance(simulation, checker, 100)
    assert checker.view.membership.offering == {1, 2, 3, 4} and set(simulation.hosts[5].links) == {0}
    assert sum(5 in work for work in works) > 0.9 * len(works)


def test_no_crew_waits_for_a_large_vector_to_pass_through_relays():
    simulation, checker = swarm(floats=4_000_000)
    assert advance(simulation, checker, 8)[-1] == set(range(PEERS)).difference(STRICT)
    assert all(simulation.step_of(simulation.hosts[peer]) >= 7 for peer in STRICT)


def test_a_peer_whose_router_stops_letting_punches_through_withdraws_its_offer():
    simulation, checker = swarm()
    advance(simulation, checker, 10)
    host = simulation.hosts[ABLE[0]]
    assert host.number in checker.view.membership.offering
    simulation.crash(host)
    host.profile.punch_odds = 0
    simulation.start(host)
    assert simulation.run_until(lambda: host.number not in checker.view.membership.offering, 60)
    works = advance(simulation, checker, 10)
    assert sum(host.number in work for work in works) > 7
    assert not any(host.number in other.peer.ctx.down for other in simulation.hosts)


def test_a_restarted_peer_has_its_punched_links_back_within_seconds():
    simulation, checker = swarm()
    advance(simulation, checker, 10)
    host = simulation.hosts[ABLE[-1]]
    before = set(host.links)
    simulation.crash(host)
    simulation.run_until(lambda: False, 20)
    simulation.start(host)
    assert simulation.run_until(lambda: set(host.links) == before, 8)


def test_a_swarm_too_large_for_a_mesh_goes_on_while_its_attackers_relay_nothing():
    hidden, hostile = range(20), range(60, 70)
    profiles = [Profile(dialable=n not in hidden, punch_odds=0.9 * (n >= 3)) for n in range(70)]
    for number in hostile:
        profiles[number].parts = parts_for("lurk", first_step=3, settings={}, allies=hostile)
    simulation = Simulation(profiles, steps=10_000, floats=10_000, rules=Rules(mesh_peers=8))
    checker = Checker(simulation, frozenset(hostile))
    advance(simulation, checker, 10)
    works = advance(simulation, checker, 8)
    assert sum(peer in work for work in works for peer in hidden) > 0.6 * len(hidden) * len(works)


def test_pairs_that_cannot_punch_try_ever_more_seldom():
    simulation = Simulation(
        [Profile(gradient_seconds=30, dialable=n == 0) for n in range(3)], steps=10_000, floats=10_000
    )
    punches = []
    simulation.observers.append(lambda host, effect: isinstance(effect, fx.Punch) and punches.append(host))
    simulation.run_until(lambda: False, 3600)
    assert 5 <= punches.count(simulation.hosts[1]) <= 10
