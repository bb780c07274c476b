"""A later revision's new field and gated rule work in an upgrade, a new run and a successor."""

import pytest
from msgspec import UNSET, Struct, UnsetType, msgpack
from msgspec.structs import replace

from swarmgrad.errors import Invalid
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules import ledger, revisions
from swarmgrad.protocol.rules.amending import is_organizer
from swarmgrad.protocol.rules.membership import inheritance
from swarmgrad.protocol.rules.state.state import Knowledge, Trials
from swarmgrad.protocol.rules.state.view import View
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


@pytest.mark.parametrize(
    ("lagging", "begins"), [({0}, False), ({1}, True), (set(), True)], ids=["organizer", "another", "nobody"]
)
def test_at_the_floor_the_hostile_alone_neither_bring_in_later_rules_nor_forbid_them(lagging, begins):
    """One of the four voters may have lied, and the others need every honest vote."""
    swarm = WatchedSwarm(7, options={"floats": 64})
    swarm.advance(1)
    old, state = swarm.checker.view, swarm.checker.view.state.draft()
    state.membership.layout = replace(state.membership.layout, seats=(0, 1, 2, 3), committees=1)
    view = View(old.run, old.domain, old.verifier, state)
    assert (view.quorum, view.hostile) == (3, 1) and is_organizer(view, 0)
    state.revision.known = {peer: Knowledge(NEXT, "", 1) for peer in view.grid.voters - lagging}
    revisions.review(view, state)
    assert (state.revision.coming == NEXT) == begins
