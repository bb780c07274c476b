"""Being dialable gives no power: every attacker takes calls, and hardly any honest peer does."""

import random
from functools import cache

import pytest

from swarmgrad.lab.attacks.catalogue import BUILT_IN
from swarmgrad.lab.attacks.leaders import Purge
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.types.messages import Submit
from swarmgrad.protocol.types.net_messages import Parcel, Routed

PEERS, HOSTILE = 20, (17, 18, 19)


def swarm(attack, honest_dialable, peers=PEERS, hostile=HOSTILE, **options):
    hidden = range(honest_dialable, hostile[0])
    return WatchedSwarm(peers, hostile=hostile if attack else (), attack=attack, hidden=hidden, **options)


def goodput(running, steps):
    seconds = running.advance(steps, seconds=600)
    return running.view.state.training.counted / seconds


@cache
def calm_goodput(honest_dialable):
    return goodput(swarm("", honest_dialable, gradient=1), 8)


class Blockade(Purge):
    """Also passes on nothing that comes from an honest member."""

    def hears(self, received):
        message = received.message
        is_for_others = isinstance(message, Routed | Parcel) and message.to not in self.allies
        if is_for_others or isinstance(message, Submit):
            return received.sender in self.allies
        return super().hears(received)


class Lying(Blockade):
    def gradient(self, honest, scene):
        return -honest if scene.step > 12 else honest


@pytest.fixture(autouse=True)
def blockades(monkeypatch):
    monkeypatch.setitem(BUILT_IN, "blockade", Blockade)
    monkeypatch.setitem(BUILT_IN, "lying", Lying)


def test_a_purge_unseats_nobody_and_leads_no_more_than_its_share():
    running = swarm("blockade", 1, gradient=2.5)
    leaders = []
    for _ in range(30):
        leaders.append(running.view.leader(0))
        running.advance(1)
        assert len(running.view.voters) == PEERS
    assert sum(leader in HOSTILE for leader in leaders) < len(leaders) / 3


@pytest.mark.parametrize("mesh_peers", [100, 8])
@pytest.mark.parametrize("attack", ["sign-flip", "lying"])
def test_liars_are_banned_although_they_are_most_of_the_relays(attack, mesh_peers):
    running = swarm(attack, 1, rules={"mesh_peers": mesh_peers})
    assert running.run_until(lambda: running.view.membership.banned == set(HOSTILE), 30)


@pytest.mark.parametrize("honest_dialable", [1, 3])
@pytest.mark.parametrize("attack", ["lurk", "selective", "last-moment", "blockade"])
def test_attackers_that_are_most_of_the_relays_leave_a_third_of_the_goodput(attack, honest_dialable):
    running = swarm(attack, honest_dialable, gradient=1)
    assert goodput(running, 20) > calm_goodput(honest_dialable) / 3


@pytest.mark.parametrize("seed", range(7, 12))
def test_uneven_machines_lose_one_of_four_dialable_peers_and_at_most_two_tries(seed):
    chance = random.Random(seed)
    machines = [
        Profile(
            gradient_seconds=chance.choice([0.6, 2, 2, 4, 16]),
            delay_seconds=chance.choice([0.0005, 0.02, 0.15]),
            upload_bytes_per_second=chance.uniform(20, 100) * 1e6 / 8,
            dialable=number < 4,
        )
        for number in range(24)
    ]
    simulation = Simulation(machines, seed, steps=1000, options={"floats": 2000}, scale=300)
    checker = Checker(simulation)
    assert simulation.run_until(lambda: checker.view.step >= 8, 1000)
    simulation.crash(simulation.hosts[1], power=True)
    tries = checker.view.state.training.tries
    assert simulation.run_until(lambda: checker.view.step >= 16, 1000)
    assert checker.view.state.training.tries - tries <= 8 + 2
