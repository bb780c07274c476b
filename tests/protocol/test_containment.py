"""An error in work on others' bytes ends that work. One in a peer's own state ends the peer."""

import asyncio

import pytest
from swarmgrad.protocol.disputes.exhibits import Exhibits
from swarmgrad.protocol.leader import Leader
from swarmgrad.protocol.rules.trials import claims, evidence
from swarmgrad.protocol.types.statements import Charge, EntryBatch

from swarmgrad.errors import Invalid
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.versions import Versions
from swarmgrad.node.compute.workers import Workers
from swarmgrad.protocol import core_jobs, jobs
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.containment import Damaged, Failed
from swarmgrad.protocol.net.serving import Server
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.sync.replica import Replica
from swarmgrad.protocol.types.net_messages import Want


def fail(*_, **__):
    raise IndexError("a bug")


def lenient(**options):
    swarm = WatchedSwarm(7, **options)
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
        ledger, "sealed", lambda *_, **__: fail() if next(tries) < 99 else pytest.fail("it spins")
    )
    with pytest.raises(IndexError):
        swarm.advance(1)


def test_an_error_in_leading_stops_neither_votes_nor_beats(monkeypatch):
    swarm = lenient()
    swarm.advance(2)
    monkeypatch.setattr(Leader, "review", fail)
    swarm.wait(5)
    blocks = len(swarm.checker.blocks)
    swarm.wait(60)
    assert swarm.noted("mishandled") and len(swarm.checker.blocks) >= blocks + 2


def test_a_message_that_raises_an_error_is_logged_once_and_the_peer_goes_on(monkeypatch):
    swarm = lenient()
    swarm.advance(2)
    monkeypatch.setattr(Server, "want", fail)
    for _ in range(50):
        swarm.feed(swarm.hosts[0], fx.Received(1, Want(bytes(32))))
    swarm.advance(3, swarm.hosts)
    (note,) = swarm.noted("mishandled", swarm.hosts[0])
    assert note["type"] == "IndexError" and "in fail" in note["traceback"]


def test_an_error_in_judging_is_neither_an_accusation_nor_a_ballot(monkeypatch):
    swarm = lenient(hostile=[1], attack="sign-flip")
    batches = swarm.sent(EntryBatch)
    # The liar is accused, and then no juror can check it.
    monkeypatch.setattr(claims, "check", lambda _: fail())
    assert swarm.run_until(lambda: swarm.noted("accused"), 30)
    swarm.advance(6, swarm.hosts[2:])
    assert swarm.noted("mishandled") and not swarm.checker.view.state.membership.banned
    assert not any(batch.ballots for host, _, batch in batches if host.number != 1)


def test_an_error_in_attesting_costs_a_tile_and_accuses_nobody(monkeypatch):
    swarm, remake = lenient(), evidence.remake
    monkeypatch.setattr(evidence, "remake", lambda *given: fail() if given[1].row == 0 else remake(*given))
    swarm.advance(6, swarm.hosts)
    assert swarm.noted("mishandled") and not swarm.noted("suspect")


def test_an_error_over_a_committed_case_does_not_stop_the_ledger(monkeypatch):
    swarm, held = lenient(hostile=[1], attack="sign-flip"), Exhibits._held
    monkeypatch.setattr(
        Exhibits, "_held", lambda self, case: fail() if case.charge is Charge.GRADIENT else held(self, case)
    )
    swarm.advance(15, swarm.hosts[2:])
    assert swarm.noted("mishandled") and swarm.checker.view.state.membership.banned == {1}


@pytest.mark.parametrize(
    ("owner", "method"), [(Replica, "learn"), (Replica, "saved"), (Replica, "_applied"), (Versions, "recall")]
)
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

    assert isinstance(asyncio.run(outcome(jobs.Join([]))), Failed)
    assert isinstance(asyncio.run(outcome(core_jobs.SaveBlobs("aggregate", 1, []))), IndexError)
