"""What a successor keeps of each member's record."""

from typing import get_args

import numpy as np
import pytest
from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.succession.changes import changed_records
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state.state import Mark, Membership, Role, State, Training, Trials
from swarmgrad.protocol.types.run import Origin, decode_run

from .successors import founded_from


def successor(swarm, origin):
    return ledger.genesis(decode_run(replace(swarm.run, origin=origin).encode()), bytes(32), FakeVerifier())


def test_a_liar_keeps_its_mark_and_a_follower_is_told_if_it_does_not():
    swarm = WatchedSwarm(7, hostile=[6], attack="sign-flip")
    assert swarm.run_until(lambda: swarm.checker.view.state.trials.marks, 120)
    old = swarm.checker.view.state
    new = successor(swarm, origin := founded_from(swarm.run, swarm.run_id, old, old.training.step).origin)
    assert new.state.trials.marks == {6: Mark(0, old.training.step)}
    assert new.state.trials.convicted == old.trials.convicted != {}
    assert not list(changed_records(swarm.run, new.run, old))
    forged = successor(swarm, replace(origin, state=origin.state | {"marks": {}})).run
    assert "peer 6" in next(changed_records(swarm.run, forged, old))


def test_a_liars_term_ends_with_the_run_and_its_count_does_not():
    swarm = WatchedSwarm(7, hostile=[6], attack="sign-flip")
    assert swarm.run_until(lambda: swarm.checker.view.state.suspended("author"), 120)
    old = swarm.checker.view.state
    new = successor(swarm, founded_from(swarm.run, swarm.run_id, old, old.training.step).origin).state
    assert not new.suspended("author")
    assert new.trials.vetoed[6].count == new.trials.suspensions["author"][6].count == 1


def test_a_successor_goes_on_from_any_place_in_the_data_and_a_follower_is_told_if_it_goes_back():
    swarm = WatchedSwarm(2)
    old = swarm.checker.view.state.draft()
    old.training.dealt = 54_321
    new = successor(swarm, origin := founded_from(swarm.run, swarm.run_id, old, 0).origin)
    assert new.state.training.dealt == 54_321 and not list(changed_records(swarm.run, new.run, old))
    forged = successor(swarm, replace(origin, state={"dealt": 1000})).run
    assert "goes back in the data" in next(changed_records(swarm.run, forged, old))


def test_each_field_of_the_state_has_a_name_of_its_own():
    names = [name for part in (State, Membership, Training, Trials) for name in part.__struct_fields__]
    assert len(names) == len(set(names))


@pytest.mark.parametrize("count", [-(1 << 63), 0, (1 << 64) - 1])
def test_no_inherited_count_or_term_keeps_members_from_training(count, monkeypatch):
    everybody, most = range(-1, 9), (1 << 64) - 1
    terms = {peer: {"until": most, "count": count} for peer in everybody}
    given = {name: {0: count, 1: count, 99: count} for name in ("lost_turns", "growths", "waivers")}
    given |= {"lapses": terms, "vetoed": terms, "suspensions": dict.fromkeys(get_args(Role), terms)}
    origin = Origin(
        bytes(32), 0, (), (), state=given | {"silences": dict.fromkeys(everybody, (count, most, 0))}
    )
    first = ledger.first_state
    monkeypatch.setattr(ledger, "first_state", lambda run, name: first(replace(run, origin=origin), name))
    swarm = WatchedSwarm(7, hostile=[6], attack="sign-flip")
    assert len(swarm.checker.view.state.trials.vetoed) == 7
    swarm.crash(swarm.hosts[0])
    swarm.advance(24)
    assert all(map(swarm.contributed, swarm.hosts[1:6]))
    assert set(swarm.checker.view.state.trials.convicted) == {6}


def test_a_founder_sets_nothing_that_is_a_ledgers_own_and_a_follower_refuses_a_malformed_record():
    swarm, origin = WatchedSwarm(2), Origin(bytes(32), 5, (), (), state={"height": 9, "unfit": [1], "x": 1})
    assert successor(swarm, origin).state == successor(swarm, replace(origin, state={})).state
    malformed = replace(swarm.run, origin=replace(origin, state={"names": {1: "x" * 99}}))
    with pytest.raises(UserError, match="`names` is malformed"):
        list(changed_records(swarm.run, malformed, swarm.checker.view.state))


def test_a_founder_cannot_write_a_record_that_the_rules_would_fail_on():
    credit = np.array([np.nan, 3, 4]).tobytes() + b"x"
    marks, convicted = dict.fromkeys((-1, 9), Mark(0, 0)), {9: (0, 2, 2), 1: (99, 2, 2)}
    origin = Origin(bytes(32), 5, (), (), state={"credit": credit, "marks": marks, "convicted": convicted})
    state = successor(WatchedSwarm(2), origin).state
    assert np.frombuffer(state.training.credit).tolist() == [0, 3]
    assert not state.trials.marks and not state.trials.convicted
