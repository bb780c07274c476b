"""A seat that its holder cannot use counts against the quorum. And newcomers may pin only so much history."""

import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.simulator.fakes import MemoryStore
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import leftovers
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol import stragglers
from swarmgrad.protocol.types.sync_messages import Commits


def narrow(swarm, victim, seconds):
    """Each blob takes `seconds[0]` of the victim's downlink."""
    feed, free_at = swarm.feed, [0]

    def slow(host, event):
        if host is not victim or not (isinstance(event, fx.Received) and event.blob):
            return feed(host, event)
        free_at[0] = max(free_at[0], swarm.now) + seconds[0]
        return swarm.at(free_at[0] - swarm.now, lambda: feed(host, event))

    swarm.feed = swarm._wires._feed = slow


def test_a_newcomer_asks_for_a_seat_only_once_its_link_carries_the_steps():
    swarm, seconds = WatchedSwarm(4, archive=True), [0.3]
    swarm.advance(10)
    newcomer = swarm.join(Profile())
    narrow(swarm, newcomer, seconds)
    swarm.advance(60)
    assert swarm.noted("loaded", newcomer) and swarm.step_of(newcomer) < swarm.step - 30
    assert not swarm.noted("asking")
    seconds[0] = 0
    assert swarm.run_until(lambda: swarm.contributed(newcomer), 60)


@pytest.mark.parametrize("archive", [True, False])
def test_a_lone_voter_slows_down_for_a_newcomer_that_it_outruns(archive):
    swarm = WatchedSwarm(1, gradient=0.02, archive=archive)
    swarm.advance(30)
    narrow(swarm, newcomer := swarm.join(Profile()), [0.15])
    assert swarm.run_until(lambda: swarm.contributed(newcomer), 90)


def test_a_newcomer_that_never_gets_there_takes_little_of_a_lone_voters_time(monkeypatch):
    monkeypatch.setattr(stragglers, "MOST_SECONDS", 5)
    swarm = WatchedSwarm(1, archive=True)
    usual = swarm.advance(200)
    narrow(swarm, swarm.join(Profile()), [2])
    swarm.wait(30)
    assert 1.05 * usual < swarm.advance(200) < 1.15 * usual and not swarm.noted("asking")


def test_a_distant_newcomer_that_is_always_some_steps_behind_asks_for_a_seat():
    swarm = WatchedSwarm(4, archive=True)
    swarm.advance(10)
    newcomer = swarm.join(Profile(delay_seconds=0.5))
    assert swarm.run_until(lambda: swarm.noted("asking"), 10)
    assert swarm.step_of(newcomer) < swarm.step - 1
    assert swarm.run_until(lambda: swarm.noted("joined"), 5)


@pytest.mark.parametrize(("asked", "steps", "seconds"), [(False, 0, 0), (True, 1025, 0), (True, 0, 61)])
def test_pruned_history_stays_in_memory_only_on_request_and_within_bounds(monkeypatch, asked, steps, seconds):
    monkeypatch.setattr(leftovers, "MOST_BYTES", 350)
    store, blobs = MemoryStore(), [Blob.of(bytes([number]) * 100) for number in range(6)]
    for step, blob in enumerate(blobs):
        store.write_pack("aggregate", step, [blob])
    kept = leftovers.Leftovers(store)
    kept.published(6, b"manifest")
    kept.asked_for(b"manifest" if asked else b"other", 0)
    kept.prune("aggregate", 5)
    assert [store.has(blob.digest) for blob in blobs] == [False] * 5 + [True]
    assert [blob for blob in blobs if kept.asked_for(blob.digest, 0)] == (blobs[2:5] if asked else [])
    kept.published(6 + steps, b"later")
    kept.expire()
    assert not any(kept.asked_for(blob.digest, seconds) for blob in blobs)


HURRY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a lone voter slows down")


@pytest.mark.parametrize("voters", [1, pytest.param(2, marks=HURRY)])
def test_a_few_voters_slow_down_for_a_newcomer_that_they_outrun(voters):
    swarm = WatchedSwarm(voters, gradient=0.02)
    usual = swarm.advance(30)
    narrow(swarm, newcomer := swarm.join(Profile()), [0.3])
    swarm.wait(15)
    assert swarm.contributed(newcomer) or swarm.advance(30) > 2 * usual


def test_a_lone_voter_rests_for_as_long_as_its_uplink_needs_for_its_newcomers():
    founder = Profile(gradient_seconds=0.02, upload_bytes_per_second=2.5e6)
    swarm = Simulation([founder], steps=10**6, scale=200)
    assert swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) >= 30, 60)
    newcomers = [swarm.join(Profile()) for _ in range(3)]
    assert swarm.run_until(lambda: all(host.peer.ctx.me >= 0 for host in newcomers), 120)


def test_the_blocks_that_seat_a_newcomer_do_not_wait_behind_its_downloads():
    """They hold the addresses that it needs if its inviter crashes."""
    swarm = WatchedSwarm(4)
    swarm.advance(3)
    newcomer, server = swarm.join(Profile()), swarm.hosts[0].peer
    assert swarm.run_until(lambda: swarm.noted("joined"), 30)
    swarm.partition([newcomer.number], range(4))
    start, pages = server.ctx.view.height - 1, swarm.sent(Commits)
    assert swarm.run_until(lambda: server.ctx.view.height > start + 12, 30)
    server.follower.sync.forget(4)
    for _ in range(2):
        server.follower.sync.send_commits(4, start)
        swarm.wait(0.1)
    assert [send.urgency for _, send, page in pages if page.start == start] == ["control", "background"]
