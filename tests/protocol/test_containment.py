"""An error in work on others' bytes ends that work. One in a peer's own state ends the peer."""

import asyncio

import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import updates
from swarmgrad.node.compute.workers import Workers
from swarmgrad.protocol import core_jobs
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.consensus.leader import Leader
from swarmgrad.protocol.containment import Damaged, Failed
from swarmgrad.protocol.net.serving import Server
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.sync.replica import Replica
from swarmgrad.protocol.training.jobs import OpenInput
from swarmgrad.protocol.types.net_messages import Want
from swarmgrad.protocol.types.records import Signed


def fail(*_, **__):
    raise IndexError("a bug")


def lenient(**options):
    swarm = WatchedSwarm(7, task="synthetic", **options)
    swarm.strict = False
    return swarm


def test_the_simulator_hides_no_error_that_a_peer_would_survive(monkeypatch):
    swarm = WatchedSwarm(7)
    monkeypatch.setattr(Server, "want", fail)
    with pytest.raises(IndexError):
        swarm.feed(swarm.hosts[0], fx.Received(1, Want(bytes(32))))


def test_a_leader_that_cannot_seal_its_block_does_not_try_for_ever(monkeypatch):
    swarm, tries = WatchedSwarm(7), iter(range(100))
    monkeypatch.setattr(
        ledger, "build", lambda *_, **__: fail() if next(tries) < 99 else pytest.fail("it spins")
    )
    with pytest.raises(IndexError):
        swarm.advance(1)


def test_an_error_in_leading_stops_neither_that_peers_votes_nor_the_ledger(monkeypatch):
    swarm, review = lenient(), Leader.review
    swarm.advance(2)
    monkeypatch.setattr(Leader, "review", lambda leader: fail() if leader._ctx.me < 3 else review(leader))
    swarm.advance(10, swarm.hosts)
    assert swarm.noted("mishandled")


def test_a_message_that_raises_an_error_is_logged_once_and_the_peer_goes_on(monkeypatch):
    swarm = lenient()
    swarm.advance(2)
    monkeypatch.setattr(Server, "want", fail)
    for _ in range(50):
        swarm.feed(swarm.hosts[0], fx.Received(1, Want(bytes(32))))
    swarm.advance(3, swarm.hosts)
    (note,) = swarm.noted("mishandled", swarm.hosts[0])
    assert note["type"] == "IndexError" and "in fail" in note["traceback"]


def test_an_error_in_adding_up_a_column_costs_a_wait_and_convicts_nobody(monkeypatch):
    swarm, slice_of = lenient(), updates.slice_of
    errors = iter(range(3))
    monkeypatch.setattr(
        updates, "slice_of", lambda *given: fail() if next(errors, None) else slice_of(*given)
    )
    swarm.advance(6, swarm.hosts)
    assert swarm.noted("mishandled") and not swarm.noted("convicted")


@pytest.mark.parametrize(("owner", "method"), [(Replica, "learn"), (Replica, "saved"), (Replica, "_applied")])
@pytest.mark.parametrize("error", [IndexError, Invalid])
def test_an_error_in_my_own_ledger_or_model_stops_me(monkeypatch, owner, method, error):
    def broken(*_):
        raise error("broken")

    swarm = lenient()
    swarm.advance(2)
    monkeypatch.setattr(owner, method, broken)
    with pytest.raises(Damaged, match="broken"):
        swarm.advance(3)


def test_a_real_worker_reports_a_failed_check_and_crashes_on_a_failed_write():
    async def outcome(job):
        ended = asyncio.get_running_loop().create_future()
        workers = Workers(fail, lambda _, result: ended.set_result(result), fail, ended.set_result)
        workers.submit(fx.Perform(job, fail, lambda: True))
        result = await ended
        workers.stop()
        return result

    assert isinstance(asyncio.run(outcome(OpenInput(b"", b"", 0, 1, b"", Blob.of(b"")))), Failed)
    assert isinstance(asyncio.run(outcome(core_jobs.SaveBlobs("aggregate", 1, []))), IndexError)


def test_an_invalid_message_of_my_own_is_reported_as_a_bug():
    swarm = lenient()
    swarm.advance(2)
    host = swarm.hosts[0]
    host.peer.ctx.send([0], Signed(0, bytes(8), b"no statement", bytes(64)))
    swarm.advance(1)
    assert len(swarm.noted("mishandled", host)) == 1
