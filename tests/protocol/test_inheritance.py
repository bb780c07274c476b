"""What a successor keeps of each member's record."""

from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.succession.changes import changed_marks
from swarmgrad.node.succession.continuation import _origin
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state.state import Mark
from swarmgrad.protocol.types.run import Origin, decode_run


def successor(swarm, origin):
    return ledger.genesis(decode_run(replace(swarm.run, origin=origin).encode()), bytes(32), FakeVerifier())


def test_a_liar_keeps_its_mark_and_a_follower_is_told_if_it_does_not():
    swarm = WatchedSwarm(7, hostile=[6], attack="sign-flip")
    assert swarm.run_until(lambda: swarm.checker.view.state.trials.marks, 120)
    old, reader = swarm.checker.view.state, SimpleNamespace(run=swarm.run, run_id=swarm.run_id)
    new = successor(swarm, origin := _origin(reader, old, old.training.step, swarm.run, 0, ()))
    assert new.state.trials.marks == {6: Mark(0, old.training.step)}
    assert new.state.trials.convicted == old.trials.convicted != {}
    assert not list(changed_marks(new.run, old.trials))
    assert "peer 6" in next(changed_marks(successor(swarm, replace(origin, marked=())).run, old.trials))


def test_a_founder_cannot_write_a_record_that_the_rules_would_fail_on():
    credit = np.array([np.nan, 3, 4]).tobytes() + b"x"
    convicted = (9, (0, 2, 2)), (1, (99, 2, 2))
    origin = Origin(bytes(32), 5, (), (), credit=credit, marked=(-1, 9), convicted=convicted)
    state = successor(WatchedSwarm(2), origin).state
    assert np.frombuffer(state.training.credit).tolist() == [0, 3]
    assert not state.trials.marks and not state.trials.convicted
