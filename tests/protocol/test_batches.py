"""Every batch counts once, or the ledger names it."""

import pytest

from swarmgrad.protocol.rules import queue
from swarmgrad.protocol.rules.events import LeftOut
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.entries import Result
from swarmgrad.protocol.types.run import Workload

from .attacks import Everything
from .bench import Bench, true_result
from .swarm import Swarm


class Troubled(Swarm):
    """Its task fails on some batches, and others cannot be fetched."""

    failing = missing = ()

    def honest_result(self, work):
        for kind, batches in ("missing", self.missing), ("failed", self.failing):
            if places := [at for at, batch in enumerate(work.job.batches) if batch in batches]:
                return Result(kind, bitmap.pack(places))
        return true_result(work.name)


def left_out(swarm):
    return sorted(event.batch for event in swarm.events if isinstance(event, LeftOut))


@pytest.mark.parametrize(
    ("members", "attack"), [(1, None), (4, None), (20, Everything()), (60, Everything())]
)
def test_a_run_ends_when_its_data_is_used_however_few_take_part(members, attack):
    swarm = Swarm(members, attack, steps=3, workload=Workload(40, 8, total_batches=225))
    swarm.run(steps=1000, seconds=5000)
    assert swarm.training.ending == "finished" and sorted(swarm.counted) == list(range(225))


@pytest.mark.parametrize("members", [1, 20])
def test_only_the_batches_that_keep_failing_are_left_out(members):
    swarm = Troubled(members, workload=Workload(20, 10, total_batches=300))
    swarm.failing = [0, 7, 8, 150, 299]
    swarm.run(steps=1000, seconds=5000)
    assert swarm.training.ending == "finished" and swarm.training.setbacks == 0
    assert left_out(swarm) == sorted(swarm.training.queue.first_left_out) == swarm.failing
    assert len(swarm.counted) == 295 and not swarm.training.queue.failures


def test_a_batch_that_fails_once_counts_later():
    swarm = Troubled(7, workload=Workload(7, 7, total_batches=70))
    swarm.failing = [3]
    swarm.run(steps=1, seconds=100).failing = []
    assert 3 not in swarm.counted
    assert len(swarm.run(steps=100, seconds=1000).counted) == 70


def test_an_outage_of_the_data_loses_no_batch_and_does_not_grow_the_state():
    swarm = Troubled(7, workload=Workload(7, 7, total_batches=1000))
    swarm.missing = range(1000)
    swarm.run(steps=1, seconds=1500)
    assert swarm.training.tries > 100 and swarm.training.ending is None
    assert swarm.training.queue.next <= queue.backlog_limit(swarm.view.rules) + 14
    swarm.missing = ()
    assert len(swarm.run(steps=1000, seconds=5000).counted) == 1000


def test_one_lost_batch_holds_up_nothing_but_the_end():
    swarm = Troubled(2, workload=Workload(4, 4, total_batches=200))
    swarm.missing = [5]
    swarm.run(steps=1000, seconds=1000)
    assert (len(swarm.counted), swarm.training.ending, left_out(swarm)) == (199, None, [])


FULL_LIST = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a full list stops all dealing")


@pytest.mark.parametrize("room", [pytest.param(8, marks=FULL_LIST), 16])
def test_many_lost_batches_hold_up_no_other(room, monkeypatch):
    """Ten batches are lost. The true room of 65,536 would take too long to fill."""
    monkeypatch.setattr(queue, "MOST_POSTPONED", room)
    swarm = Troubled(2, workload=Workload(4, 4, total_batches=200))
    swarm.missing = range(5, 100, 10)
    assert len(swarm.run(steps=1000, seconds=1000).counted) == 190


def test_a_run_whose_task_always_fails_records_its_end():
    swarm = Troubled(7).run(steps=2, seconds=100)
    swarm.failing = range(10**6)
    swarm.run(steps=1, seconds=1000)
    assert (swarm.training.ending, swarm.training.step, swarm.current) == ("failed", 2, None)


def test_crews_take_turns_if_a_step_has_too_few_batches_for_all():
    bench = Bench(12, workload=Workload(step_batches=4, job_batches=4)).begin()
    assert len(bench.current.crews) == 6
    for _ in range(6):
        bench.calm_step()
    assert bench.state.workers.credit == dict.fromkeys(range(12), 4)


@pytest.mark.parametrize("back", [25, 55, 80, 88])
def test_a_run_by_steps_learns_the_batches_whose_data_is_back_before_its_end(back):
    swarm = Troubled(4, steps=100, workload=Workload(4, 4))
    swarm.missing = range(8, 16)
    swarm.run(steps=back, seconds=5000).missing = ()
    swarm.run(steps=100, seconds=5000)
    assert swarm.training.ending == "finished" and not swarm.training.queue.postponed


def test_missing_batches_are_dealt_again_when_a_source_returns_and_for_nobody_else():
    swarm = Troubled(4, workload=Workload(4, 4))
    swarm.missing = range(8, 16)
    swarm.run(steps=30, seconds=5000).missing = ()
    for member, postponed in (3, 8), (0, 0):
        swarm.commit(swarm.announcement(member, batch_ms=1000))
        assert len(swarm.run(steps=4, seconds=100).training.queue.postponed) == postponed
