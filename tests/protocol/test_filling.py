"""A try deals a whole step however few the crews are, as far as their memory and their deadlines allow."""

import pytest
from msgspec.structs import replace

from swarmgrad.protocol.rules import filling
from swarmgrad.protocol.types.run import MAX_JOB_BATCHES, TaskSpec, Workload
from tests.protocol.bench import Bench


def dealt(bench):
    return sum(len(work.job.batches) for work in bench.current.works)


@pytest.mark.parametrize(("revision", "job_batches", "batches"), [(2, 3, 100), (2, 1, 4), (1, 3, 12)])
def test_few_crews_fill_a_step_and_the_divisor_stays(revision, job_batches, batches):
    bench = Bench(8, revision=revision, workload=Workload(100, job_batches)).begin()
    bench.calm_step()
    assert (bench.training.last_step.batches, bench.training.last_step.divisor) == (batches, 100)


def test_after_two_failed_tries_a_crew_takes_only_its_planned_share():
    bench = Bench(8, workload=Workload(100, 3)).begin()
    draft = bench.view.draft()
    for setbacks, most in (0, 100), (1, 100), (2, 3), (9, 3):
        draft.state.training.setbacks = setbacks
        assert filling.most_batches(draft) == most


def test_the_huge_crews_of_a_large_swarms_first_step_take_only_their_planned_share():
    bench = Bench(120, workload=Workload(1000, 3)).begin()
    assert bench.training.step == 1 and bench.training.last_step.batches <= 3 * 120 // 19
    assert dealt(bench) == 1000


def test_a_job_never_outgrows_the_memory_that_its_owner_has_allowed(monkeypatch):
    task, sizes = TaskSpec("text", {}), Workload(10_000, 4)
    for batch_bytes, most in (0, MAX_JOB_BATCHES), (100_000, 320), (50_000_000, 4):
        monkeypatch.setattr(TaskSpec, "batch_bytes", batch_bytes)
        assert filling.room(task, sizes) == most
    assert filling.room(replace(task, local_steps=8), sizes) == 4
