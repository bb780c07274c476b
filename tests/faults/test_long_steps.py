"""A long step gives the hostile many turns as leaders. They can stop neither the step nor the clock."""

import pytest

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.types.entries import TimeUp

STEP_SECONDS = 600


@pytest.fixture(autouse=True)
def rare_heartbeats(monkeypatch):
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 5)


def in_a_long_step(peers, **options):
    swarm = WatchedSwarm(peers, gradient=STEP_SECONDS, floats=1000, **options)
    swarm.expect(lambda: swarm.view.crews, 2 * STEP_SECONDS)
    return swarm


@pytest.mark.parametrize("attack", ["censor", "purge", "stall", "dawdle", "idle"])
def test_no_leader_and_no_tick_begins_the_wait_for_a_step_anew(attack):
    swarm = in_a_long_step(7, hostile=[3], attack=attack)
    # A batch is timed at 1.25 times its length, and a deadline allows a tenth more.
    swarm.advance(1, seconds=1.5 * STEP_SECONDS)
    assert swarm.view.voters >= {host.number for host in swarm.honest}
    assert 0.7 * swarm.now < swarm.view.state.clock <= swarm.now


def test_seats_are_freed_and_taken_within_a_step_whose_work_goes_on():
    swarm = in_a_long_step(8)
    attempt = swarm.view.state.training.current
    leaver = swarm.hosts[attempt.crews[0][0]]
    swarm.leave([leaver], 60)
    assert leaver.number not in swarm.view.voters
    newcomers = [swarm.join(Profile(STEP_SECONDS)) for _ in range(3)]
    swarm.start(leaver)
    swarm.expect(lambda: len(swarm.view.voters) == 11, 60)
    assert swarm.view.state.training.current.number == attempt.number
    swarm.advance(1, newcomers, 1.5 * STEP_SECONDS)
    assert swarm.view.state.training.last_step.batches >= len(attempt.works) - 1


def test_a_restart_of_everybody_in_a_long_round_costs_only_the_work_until_then():
    swarm = in_a_long_step(4)
    swarm.wait(STEP_SECONDS / 2)
    swarm.restart(swarm.hosts, unproven=True)
    swarm.advance(1, swarm.hosts, 1.25 * STEP_SECONDS)
    assert not any(isinstance(entry, TimeUp) for block in swarm.checker.blocks for entry in block.entries)
