"""A successor's spare seats go to those who left last, as its earlier run's did."""

import pytest
from msgspec.structs import replace

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules import ledger

from .successors import founded_from


@pytest.mark.parametrize("sleepers", [(1, 2, 3), (7, 8, 9)])
def test_a_successor_does_not_wait_for_members_who_left_long_ago(sleepers):
    swarm = WatchedSwarm(10)
    swarm.advance(3)
    view = swarm.checker.view
    state = view.state.draft()
    late = [peer for peer in range(1, 10) if peer not in sleepers][:3]
    state.membership.away = {*sleepers, *late}
    state.membership.away_since = dict.fromkeys(sleepers, 100) | {peer: 5000 + peer for peer in late}
    origin = founded_from(view.run, view.domain.run_id, state, state.training.step).origin
    successor = ledger.genesis(replace(view.run, origin=origin), bytes(32), view.verifier)
    assert set(successor.state.membership.layout.seats) == set(range(10)) - set(sleepers)
