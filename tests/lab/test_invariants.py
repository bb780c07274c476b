"""A rule that leaves the state inconsistent ends the simulation, before any promise need break."""

import pytest

from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules import extras, workers


def test_a_rule_that_puts_a_member_in_two_crews_is_caught(monkeypatch):
    swarm, seat = WatchedSwarm(4), extras.seat
    monkeypatch.setattr(extras, "seat", lambda *given: 2 * seat(*given))
    with pytest.raises(BrokenPromise, match="nobody is in two crews"):
        swarm.advance(2)


def test_a_rule_that_forgets_credit_is_caught(monkeypatch):
    swarm = WatchedSwarm(4)
    swarm.advance(2)
    monkeypatch.setattr(workers, "review", lambda state: state.workers.credit.clear())
    with pytest.raises(BrokenPromise, match="only steps change credit"):
        swarm.advance(3)
