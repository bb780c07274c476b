"""The one honest member that takes calls has no seat, and only a block can give it one."""

from dataclasses import replace

import pytest

from swarmgrad.lab.simulator.wires import Wires
from swarmgrad.lab.watched import WatchedSwarm

from .test_dialable_attackers import blockades  # noqa: F401


def unseat(swarm, host):
    swarm.give_notice(host)
    assert swarm.run_until(lambda: host.number not in swarm.view.voters, 60)
    swarm.crash(host)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("attack", ["blockade", "silent", "selective"])
@pytest.mark.parametrize("peers, hostile", [(8, (7,)), (20, (17, 18, 19))])
def test_the_organizer_returns_to_a_swarm_whose_only_relays_are_hostile(peers, hostile, attack, seed):
    swarm = WatchedSwarm(
        peers, hostile=hostile, attack=attack, hidden=range(1, hostile[0]), seed=seed, gradient=3
    )
    swarm.advance(3)
    organizer = swarm.hosts[0]
    unseat(swarm, organizer)
    swarm.wait(60)
    swarm.start(organizer)
    assert swarm.run_until(lambda: 0 in swarm.view.voters, 180)
    swarm.advance(3, swarm.hosts[: hostile[0]])


@pytest.mark.parametrize("seed", range(3))
def test_the_organizer_returns_after_the_only_other_relay_has_vanished(seed):
    swarm = WatchedSwarm(6, hidden=range(2, 6), seed=seed, gradient=1)
    swarm.advance(3)
    organizer = swarm.hosts[0]
    unseat(swarm, organizer)
    swarm.crash(swarm.hosts[1])
    swarm.wait(60)
    swarm.start(organizer)
    assert swarm.run_until(lambda: 0 in swarm.view.voters, 180)
    swarm.advance(3, swarm.hosts[2:])


@pytest.fixture
def without_contacts(monkeypatch):
    """The simulator's contacts are never out of date, and a real invitation's are."""
    connect = Wires.connect
    monkeypatch.setattr(
        Wires, "connect", lambda wires, host, request: connect(wires, host, replace(request, searching=False))
    )


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("mishap", ["moves", "closes"])
def test_the_only_relay_that_nobody_can_dial_any_more_calls_one_without_a_seat(
    without_contacts, mishap, seed
):
    swarm = WatchedSwarm(4, hidden=range(2, 4), seed=seed)
    swarm.advance(3)
    organizer, other = swarm.hosts[:2]
    unseat(swarm, other)
    swarm.advance(3, [organizer])
    swarm.crash(organizer)
    if mishap == "moves":
        organizer.port += 1
    else:
        organizer.profile.closed = True
    swarm.start(organizer)
    swarm.wait(30)
    swarm.start(other)
    swarm.advance(3)


@pytest.mark.parametrize("seed", range(3))
def test_a_sleeper_finds_the_swarm_through_a_member_that_had_no_seat_when_it_left(without_contacts, seed):
    swarm = WatchedSwarm(6, hidden=range(2, 6), seed=seed)
    swarm.advance(3)
    organizer, other, sleeper, *awake = swarm.hosts
    unseat(swarm, other)
    swarm.give_notice(sleeper)
    assert swarm.run_until(lambda: sleeper.number not in sleeper.peer.ctx.view.voters, 60)
    swarm.advance(3, awake)
    swarm.crash(sleeper)
    swarm.start(other)
    assert swarm.run_until(lambda: other.number in swarm.view.voters, 180)
    unseat(swarm, organizer)
    swarm.advance(3, awake)
    swarm.start(sleeper)
    assert swarm.run_until(lambda: sleeper.number in swarm.view.voters, 180)
