"""A quick share of the fault schedules, and proof that their checker notices a broken build."""

from dataclasses import replace

import pytest
from swarmgrad.protocol.height import Height
from swarmgrad.protocol.rules.parts.certificates import Certificates
from swarmgrad.protocol.rules.trials import cases

from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.schedules import Schedule
from swarmgrad.lab.volunteers import BeatsSchedule, VolunteersSchedule
from swarmgrad.protocol import certificates
from swarmgrad.protocol.consensus import agreement
from swarmgrad.protocol.lifecycle import Lifecycle, Standing
from swarmgrad.protocol.quorums import majority, quorum
from swarmgrad.protocol.rules.state import view
from swarmgrad.protocol.sync import recovery
from swarmgrad.protocol.sync.aggregate_store import AggregateStore


@pytest.mark.parametrize("seed", range(40))
def test_a_schedule_keeps_the_promises_and_heals(seed):
    Schedule(seed).run()


@pytest.mark.parametrize("first", range(0, 30, 10))
def test_volunteers_who_sleep_leave_and_lose_disks_keep_the_promises(first):
    for seed in range(first, first + 10):
        VolunteersSchedule(seed).run()


def test_volunteers_keep_the_promises_within_long_steps():
    for seed in range(6):
        BeatsSchedule(seed).run()


def test_a_lost_disk_that_trusts_itself_is_caught_among_volunteers(monkeypatch):
    start = Lifecycle.__init__
    monkeypatch.setattr(Lifecycle, "__init__", lambda life, lost: start(life, lost=False))
    with pytest.raises(BrokenPromise, match=r"two blocks|two versions of Vote|before saved step"):
        for seed in range(300):
            VolunteersSchedule(seed).run()


def test_a_seed_repeats_exactly():
    first, second = Schedule(3), Schedule(3)
    first.run()
    second.run()
    for _, _, note in first.simulation.notes + second.simulation.notes:
        if note.event == "computed":
            del note.fields["seconds"]  # The engine reads this one from the real clock.
    assert first.checker.blocks and first.simulation.notes == second.simulation.notes


def smaller_quorum(patch):
    patch.setattr(view, "quorum", majority)
    patch.setattr(certificates, "quorum", majority)


def vote_before_promise(patch):
    save = agreement.Agreement._save
    patch.setattr(agreement.Agreement, "_save", lambda self, then: (save(self, lambda: None), then()))
    patch.setattr(agreement.Agreement, "time_out", lambda self, send: None)


def vote_before_aggregate(patch):
    patch.setattr(Height, "_acceptable", lambda self, candidate: True)
    patch.setattr(AggregateStore, "secure", lambda *_: None)


def no_locks(patch):
    on_certified = agreement.Agreement.on_certified

    def forgetful(self, certified):
        on_certified(self, certified)
        if self.lock and self.lock.round < self.round:
            self.lock = None

    patch.setattr(agreement.Agreement, "on_certified", forgetful)


def no_column_majority(patch):
    patch.setattr(
        Certificates, "suffices", lambda self, _, signers: len(signers) >= quorum(len(self.grid.voters))
    )


def resume_unasked(patch):
    patch.setattr(recovery.Recovery, "_enough", lambda *_: True)


def no_abstention(patch):
    patch.setattr(
        recovery.Recovery, "begin", lambda self, _: setattr(self._ctx.life, "standing", Standing.VOTING)
    )


def ban_on_accusation(patch):
    accuse = cases.accuse

    def hasty(view, state, signed, accusation):
        news = accuse(view, state, signed, accusation)
        state.membership.banned.add(accusation.statement.signer)
        return news

    patch.setattr(cases, "accuse", hasty)
    # Only a false accusation shows this fault, and under one schedule in a hundred draws one by itself.
    draw = Schedule._draw
    patch.setattr(Schedule, "_draw", lambda self: replace(draw(self), attack="cry-wolf"))


def no_timeout_votes(patch):
    patch.setattr(agreement.Agreement, "time_out", lambda self, send: None)


@pytest.mark.parametrize(
    ("damage", "complaint"),
    [
        (smaller_quorum, "too few signers"),
        (vote_before_promise, "before its promise"),
        (vote_before_aggregate, "before the aggregate"),
        (no_locks, "two blocks"),
        (no_column_majority, "unaudited slice"),
        (resume_unasked, "before saved step"),
        (no_abstention, "two versions of Vote"),
        (ban_on_accusation, "was banned"),
        (no_timeout_votes, "have not recovered"),
    ],
)
def test_a_broken_build_is_caught(monkeypatch, damage, complaint):
    damage(monkeypatch)
    for seed in range(300):
        try:
            Schedule(seed).run()
        except BrokenPromise as error:
            if complaint in str(error):
                return
    pytest.fail("no schedule noticed")
