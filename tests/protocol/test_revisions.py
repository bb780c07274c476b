"""A later revision's new field and gated rule work in an upgrade, a new run and a successor."""

import pytest
from msgspec import UNSET, Struct, UnsetType, msgpack
from msgspec.structs import replace

from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules import ledger, revisions
from swarmgrad.protocol.rules.membership import inheritance
from swarmgrad.protocol.rules.state.state import Trials
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.run import Origin

NEXT = revisions.KNOWN + 1


class LaterTrials(Trials, kw_only=True):
    novelty: dict[int, int] | UnsetType = UNSET


@pytest.fixture
def later_release(monkeypatch):
    monkeypatch.setattr(ledger, "Trials", LaterTrials)
    monkeypatch.setattr(revisions, "KNOWN", NEXT)
    monkeypatch.setitem(revisions.UPGRADES, NEXT, lambda _, state: setattr(state.trials, "novelty", {0: 1}))


def test_an_unset_field_changes_no_seal():
    class Later(Struct):
        old: set[int]
        new: dict[int, float] | UnsetType = UNSET

    assert canonical(Later({2, 1})) == msgpack.encode({"old": [1, 2]})


def test_a_run_that_is_founded_at_a_revision_begins_with_its_upgrade(later_release, court):
    state = ledger.first_state(replace(court.view.run, revision=NEXT), bytes(32))
    assert state.follows(NEXT) and state.trials.novelty == {0: 1}


def test_an_unset_field_is_neither_bequeathed_nor_inherited(later_release, court):
    run = court.view.run
    assert "novelty" not in inheritance.bequest(run, court.state, run.task, run.seed, 0)
    heir = replace(run, origin=Origin(bytes(32), 0, (), (), state={"novelty": {0: 5}}))
    assert ledger.first_state(heir, bytes(32)).trials.novelty is UNSET
    assert ledger.first_state(replace(heir, revision=NEXT), bytes(32)).trials.novelty == {0: 5}


def test_a_leader_drafts_the_first_block_of_a_revision_as_the_voters_apply_it(later_release, court):
    court.state.revision.number = NEXT
    assert not court.state.follows(NEXT)
    assert ledger.foresee(court.view, ()).trials.novelty == {0: 1}
    court.commit(idle=True)
    assert court.state.follows(NEXT) and court.state.trials.novelty == {0: 1}


def test_a_release_refuses_each_block_of_a_revision_that_it_lacks(court):
    court.state.revision.number = NEXT
    assert not ledger.foresee(court.view, ()).follows(NEXT)
    with pytest.raises(Invalid, match="a later swarmgrad"):
        court.commit(idle=True)
