"""An address counts only after somebody has reached it, and its owner is told if nobody can."""

from dataclasses import replace

import pytest

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm


def address_of(swarm, host):
    members = swarm.view.membership.members
    return next((member.address for member in members if member.key == host.identity.key), None)


def test_a_closed_port_never_enters_the_ledger_and_costs_no_steps():
    swarm = WatchedSwarm(1)
    closed = [swarm.join(Profile(closed=True)) for _ in range(2)]
    hosts = closed + [swarm.join(Profile(dialable=False)) for _ in range(3)]

    def told():
        assert not any(address_of(swarm, host) for host in closed)
        return all(swarm.noted("closed", host) for host in closed)

    assert swarm.run_until(told, 15)
    assert swarm.advance(20, hosts) < 5 and all(map(swarm.contributed, hosts))


def test_an_open_port_counts_from_the_start():
    swarm = WatchedSwarm(3)
    host = swarm.join(Profile())
    assert swarm.run_until(lambda: address_of(swarm, host) is not None, 10)
    assert address_of(swarm, host) == host.address and not swarm.noted("closed")


@pytest.mark.parametrize("mesh_peers", [100, 4])
def test_ports_that_close_stop_counting_until_they_open_again(mesh_peers):
    swarm = WatchedSwarm(12, hidden=range(4, 12), rules={"mesh_peers": mesh_peers})
    swarm.advance(3)
    hosts = swarm.hosts[1:4]
    for host in hosts:
        host.profile = replace(host.profile, closed=True)
    swarm.restart(hosts)
    assert swarm.run_until(lambda: not any(address_of(swarm, host) for host in hosts), 40)
    assert all(swarm.noted("closed", host) for host in hosts)
    swarm.advance(5, hosts)
    for host in hosts:
        host.profile = replace(host.profile, closed=False)
    assert swarm.run_until(lambda: all(address_of(swarm, host) for host in hosts), 70)
    assert all(swarm.noted("reached", host) for host in hosts)
