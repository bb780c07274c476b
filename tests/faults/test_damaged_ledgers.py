"""A damaged block is fetched again, and the sound ones after it stay."""

from itertools import islice

import pytest
from msgspec.structs import replace

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.simulator.fakes import _DAMAGED
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.history import commits
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.types.commits import Vote
from swarmgrad.protocol.types.records import Signed
from swarmgrad.protocol.types.sync_messages import MAX_COMMITS, Commits, Status, WantCommits
from swarmgrad.protocol.wire import read_sent


def alone_for_a_night(damaged):
    """The last of four has trained on by itself, and stopped with these blocks damaged."""
    swarm = WatchedSwarm(4, rules={"checkpoint_steps": 4})
    swarm.advance(12, swarm.hosts)
    last, *others = swarm.hosts
    for host in others:
        swarm.leave([host], 60, for_good=True)
        swarm.advance(6, [last])
    swarm.advance(40, [last])
    step = swarm.step_of(last)
    swarm.crash(last)
    end = last.store.height()
    for height in damaged:
        last.store._rows[height - 1] = _DAMAGED
    return swarm, step, end


@pytest.mark.parametrize("damaged", [[1], [10], [3, 4, 9]])
def test_steps_that_one_peer_holds_outlast_damage_to_an_earlier_block(damaged):
    swarm, step, end = alone_for_a_night(damaged)
    for host in swarm.hosts:
        swarm.start(host)
    assert swarm.run_until(lambda: all(swarm.step_of(host) > step + 5 for host in swarm.hosts), 120)
    assert swarm.hosts[0].store.sound_heights() >= set(range(1, end + 1))


def test_a_peer_that_waits_for_a_block_keeps_the_rest_and_is_no_witness():
    swarm, _, end = alone_for_a_night([10, 150])
    last, said = swarm.hosts[0], []

    def observe(host, effect):
        if host is last and isinstance(effect, fx.Send):
            said.append(read_sent(effect.message) if isinstance(effect.message, Signed) else effect.message)

    swarm.observers.append(observe)
    for host in swarm.hosts:
        swarm.start(host)
    swarm.wait(30)
    assert last.store.sound_heights() == set(range(1, end + 1)) - {150}
    assert "block 150 of my ledger is damaged" in swarm.noted("paused", last)[-1]["reason"]
    assert {message.blank for message in said if isinstance(message, Status)} == {True}
    assert not any(isinstance(message, Vote) for message in said)


def rotten_relay(damaged):
    swarm = WatchedSwarm(3, hidden=[1, 2])
    swarm.advance(30, swarm.hosts)
    relay = swarm.hosts[0]
    for height in damaged:
        relay.store._rows[height - 1] = _DAMAGED
    return swarm, relay


@pytest.mark.parametrize("damaged", [[1], [20], [7, 8, 25]])
def test_a_running_relay_mends_the_blocks_that_a_newcomer_asks_for(damaged):
    swarm, relay = rotten_relay(damaged)
    newcomer = swarm.join(Profile(dialable=False))
    assert swarm.run_until(lambda: swarm.step_of(newcomer) > 30, 20)
    assert relay.store.sound_heights() >= set(range(1, 30))


def test_a_block_with_a_false_certificate_mends_nothing():
    swarm, relay = rotten_relay([20])
    _, *others = swarm.hosts
    (true,) = islice(commits(others[0].store, 20), 1)
    (other,) = islice(commits(others[0].store, 19), 1)
    for host in others:
        swarm.crash(host)
    swarm.feed(relay, fx.Rot(256))
    false = replace(true, certificate=other.certificate)
    for sender, commit, mended in (1, false, False), (2, true, True):
        swarm.wait(5)
        swarm.feed(relay, fx.Received(sender, Commits(20, (commit,))))
        swarm.wait(1)
        assert (20 in relay.store.sound_heights()) == mended


def test_a_liar_that_always_answers_first_does_not_keep_a_block_damaged():
    swarm, relay = rotten_relay([20])
    (other,) = islice(commits(relay.store, 19, page=1), 1)

    def answer(host, effect):
        if host is relay and isinstance(getattr(effect, "message", None), WantCommits):
            swarm.at(0, lambda: swarm.feed(relay, fx.Received(1, Commits(20, (other,)))))

    swarm.observers.append(answer)
    swarm.feed(relay, fx.Rot(256))
    assert swarm.run_until(lambda: 20 in relay.store.sound_heights(), 10)


def test_a_run_of_damaged_blocks_that_fills_several_messages_is_mended():
    swarm, relay = rotten_relay([])
    swarm.advance(2 * MAX_COMMITS, swarm.hosts)
    damaged = range(10, 2 * MAX_COMMITS + 20)
    for height in damaged:
        relay.store._rows[height - 1] = _DAMAGED
    swarm.feed(relay, fx.Rot(256))
    assert swarm.run_until(lambda: relay.store.sound_heights() >= set(damaged), 10)
