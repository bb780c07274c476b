"""Peers that give up on a diverged run leave nobody waiting for their votes."""

from math import nan

import pytest

from swarmgrad.errors import Diverged
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.divergence import Watch


def last_step(run, measured):
    watch = Watch(run)
    for step in measured:
        try:
            watch.check(step, nan)
        except Diverged:
            return step
    pytest.fail("it never gave up")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each counts from its own first bad loss")
def test_peers_give_up_on_a_diverged_run_at_one_step():
    """The first to stop take the quorum with them, so a later step never comes."""
    run = WatchedSwarm(1).run
    assert last_step(run, range(10, 200)) == last_step(run, range(13, 200))
