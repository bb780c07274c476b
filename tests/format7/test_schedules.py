"""Under random crashes, pauses, partitions and lost disks no two peers disagree, and every swarm heals."""

import pytest

from swarmgrad.lab.ring.schedules import Schedule


@pytest.mark.parametrize("seed", range(24))
def test_a_schedule_keeps_the_promises_and_heals(seed):
    Schedule(seed).run()


@pytest.mark.parametrize("seed", range(12))
def test_so_does_one_with_hostile_members(seed):
    Schedule(seed, attacked=True).run()
