"""A roll proves snapshots for 30 days by the wall clock, from when its peer was last abreast."""

from dataclasses import replace

import pytest

from swarmgrad.lab.watched import WatchedSwarm

from .test_snapshots import RULES, _short_memories, left_behind, outrun, takes_part  # noqa: F401

DAY = 86_400


def start(swarm, host, days):
    """Returns a list of days, by whose sum its wall clock has moved."""
    leaps, memory = [], swarm.recall(host)
    swarm.start(host, replace(memory, age=days * DAY, elapsed=lambda: sum(leaps) * DAY))
    return leaps


def test_a_clock_that_is_set_right_needs_no_restart():
    swarm, sleeper = left_behind(4)
    leaps = start(swarm, sleeper, 40)
    swarm.wait(8)
    assert not swarm.noted("snapshot")
    leaps.append(-40)
    assert takes_part(swarm, sleeper)


@pytest.mark.parametrize("days", [29, 31])
def test_a_suspend_counts_and_what_was_sent_before_it_renews_nothing(days):
    swarm = WatchedSwarm(5, rules=RULES)
    swarm.advance(6, swarm.hosts)
    swarm.crash(laptop := swarm.hosts[1])
    leaps = start(swarm, laptop, 40)
    swarm.advance(30, [laptop])
    swarm.pause(laptop)
    swarm.wait(1)
    swarm.partition([1], [0, 2, 3, 4])
    swarm.wait(30)
    outrun(swarm, laptop.store.height() + 20)
    leaps.append(days)
    swarm.resume(laptop)
    swarm.wait(2)
    swarm.heal()
    assert swarm.run_until(lambda: bool(swarm.noted("snapshot", laptop)), 40) == (days == 29)
    assert any("30 days" in note["reason"] for note in swarm.noted("paused", laptop)) == (days == 31)
