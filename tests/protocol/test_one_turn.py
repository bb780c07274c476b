"""A step of rounds takes one round's time, even with members that drop their checks."""

from collections import Counter
from dataclasses import replace as with_fields

import pytest
from msgspec.structs import replace

from swarmgrad.errors import Invalid
from swarmgrad.lab.schedules import ENDLESS
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.setup import lines as planning
from swarmgrad.protocol.rules.parts.lines import capture
from swarmgrad.protocol.rules.state.state import Silence
from swarmgrad.protocol.rules.training import silence
from swarmgrad.protocol.step.checker import Checker
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Work

ROUNDS = {"floats": 64, "local_steps": 2}


@pytest.mark.parametrize(
    ("peers", "limit", "count"), [(7, 32, 3), (16, 32, 5), (32, 32, 6), (100, 32, 9), (300, 8, 8)]
)
def test_init_and_the_ledger_choose_as_many_trainers_as_one_turn_holds(peers, limit, count):
    view = WatchedSwarm(peers, options=ROUNDS, rules={"trainers": limit}).checker.view
    lines, lead = view.lines, view.lines.confirming.lead
    duties = Counter(peer for author in view.authors for peer in (author, *list(lines.line(author))[:lead]))
    assert set(duties.values()) == {1} and len(view.authors) == count
    assert len(view.authors) == planning.trainers(view.run.rules, peers, ENDLESS)


def test_steps_take_one_turn_again_once_the_silent_are_out():
    swarm = WatchedSwarm(14, hostile=[12, 13], attack="shirk", options=ROUNDS)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 5
    assert swarm.run_until(lambda: swarm.checker.view.state.training.excluded == {12, 13}, 200)
    assert swarm.advance(4) < 4 * 1.4 * 5


def test_a_spare_checker_saves_the_turn_that_a_crash_would_cost():
    swarm = WatchedSwarm(16, gradient=10, options=ROUNDS, rules={"trainers": 4})
    swarm.advance(1)
    calm, view = swarm.advance(1), swarm.checker.view
    swarm.wait(8)
    swarm.crash(swarm.hosts[gone := next(view.lines.line(min(view.authors)))])
    assert 8 + swarm.advance(1) < calm / 0.85
    assert swarm.checker.view.state.training.silences.keys() == {gone}


def test_fewer_train_only_while_checkers_keep_going():
    view, counts = WatchedSwarm(100, options=ROUNDS).checker.view, []
    for gone in 1, 2, 2, 2, 0, 0, 0, 0, 0:
        state = view.state.draft()
        state.membership.away = set(range(gone))
        silence.note(view, state, Work((), (), b""), view.authors)
        state.membership.away = set()
        counts.append((view := with_fields(view, state=state)).places)
    assert counts == [9, 8, 8, 7, 8, 8, 8, 9, 9]


def test_a_member_that_is_out_for_long_still_trains():
    view, turns = WatchedSwarm(8, options=ROUNDS).checker.view, 0
    while view.state.training.silences.get(0, Silence(0, 0, 0)).until < 128:
        view = after_step(view, silence.owing(view, view.authors) & {0})
    for _ in range(100):
        view = after_step(view, ())
        turns += 0 in view.authors
    assert view.state.training.excluded == {0} and 0 < turns <= 25


def after_step(view, named):
    """As if a block had committed a step in which all of the step's rounds were confirmed."""
    state = view.state.draft()
    state.height, state.training.step = state.height + 1, state.training.step + 1
    state.training.draw = state.height.to_bytes(16)
    state.membership.seen = [state.height] * len(state.membership.seen)
    silence.note(view, state, replace(Work((), (), b""), silent=bitmap.pack(named)), view.authors)
    return with_fields(view, state=state)


def test_a_leader_can_put_few_out_and_none_in_time_for_a_draw_that_it_knows():
    view = WatchedSwarm(100, options=ROUNDS).checker.view
    owing = silence.owing(view, view.authors)
    with pytest.raises(Invalid, match="owed nothing"):
        after_step(view, [100])
    view = after_step(view, owing)
    for _ in range(silence.NOTICE_BLOCKS):
        assert not view.state.training.excluded
        view = after_step(view, silence.owing(view, view.authors))
    assert len(view.state.training.excluded) == view.hostile == 15 and len(view.lines.regulars) == 85
    assert view.state.training.silences.keys() == view.state.training.excluded
    assert capture(84, 14, view.lines.confirming.lead) * len(view.authors) <= view.odds


def test_leaders_cannot_keep_a_withholder_in_line_by_putting_others_out():
    view = WatchedSwarm(14, options=ROUNDS).checker.view
    view = after_step(view, silence.owing(view, view.authors))
    assert len(view.state.training.excluded) == view.hostile
    trainer, state = min(view.authors), view.state.draft()
    state.training.unused = {trainer: 9}
    view = with_fields(view, state=state)
    silence.note(view, after := state.draft(), Work((), (), b""), (), [trainer])
    assert trainer in after.training.excluded


def test_a_member_whom_the_others_pass_over_owes_no_check_however_many_are_slow():
    view = WatchedSwarm(8, options=ROUNDS).checker.view
    view = with_fields(view, state=view.state.draft())
    view.state.training.efforts = dict.fromkeys(range(3), (4, 0))
    assert silence.owing(view, view.authors) == set(range(3, 8))


def test_one_long_pause_is_one_miss():
    swarm = WatchedSwarm(8, rules={"few_train": True})
    swarm.advance(2)
    swarm.pause(host := swarm.hosts[7])
    swarm.advance(40)
    assert swarm.checker.view.state.training.silences[7].strikes == silence.STRIKE
    swarm.resume(host)
    swarm.advance(4, swarm.hosts)
    swarm.notes.clear()
    swarm.advance(2 * silence.FIRST_STEPS)
    assert 7 in swarm.checker.view.lines.regulars and swarm.noted("checked", host)


@pytest.mark.parametrize(
    ("peers", "way"),
    [(8, {"options": ROUNDS}), (14, {"rules": {"few_train": True}}), (34, {"options": {"floats": 64}})],
    ids=["rounds", "few train", "late lines"],
)
def test_a_checker_that_was_late_twice_works_its_way_back(monkeypatch, short_leads, peers, way):
    swarm, note = WatchedSwarm(peers, gradient=0.3, **way), Checker._note

    def steps_left():
        training = swarm.checker.view.state.training
        return training.silences.get(5, Silence(0, 0, 0)).until - training.step

    def late(self, author, root):
        if self._stage.ctx.me != 5:
            note(self, author, root)

    def shirking(self, author, root):
        (note if author == 5 else late)(self, author, root)

    with monkeypatch.context() as patch:
        patch.setattr(Checker, "_note", late if swarm.checker.view.few_train else shirking)
        assert swarm.run_until(lambda: steps_left() > 100, 600)
        swarm.advance(4)
        assert steps_left() > 100
    swarm.advance(20)
    assert steps_left() <= 0 and 5 in swarm.checker.view.lines.regulars
