"""A rule that leaves the state inconsistent ends the simulation, before any promise need break."""

import pytest

from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules.membership import membership
from swarmgrad.protocol.rules.training import credit


def test_a_rule_that_seats_members_on_probation_is_caught(monkeypatch):
    monkeypatch.setattr(membership, "_fill_floor", lambda state, *_: membership._active(state))
    swarm = WatchedSwarm(4, rules={"admission": "open"})
    swarm.join(Profile(), invited=False)
    with pytest.raises(BrokenPromise, match="nobody on probation has a seat"):
        swarm.advance(20)


def test_a_rule_that_forgets_credit_is_caught(monkeypatch):
    swarm = WatchedSwarm(4)
    swarm.advance(2)
    monkeypatch.setattr(credit, "earn", lambda view, state, work: setattr(state.training, "credit", b""))
    with pytest.raises(BrokenPromise, match="credit for training"):
        swarm.advance(3)
