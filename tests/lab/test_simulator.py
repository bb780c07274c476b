"""A quick share of the fault schedules, and proof that their checker notices a broken build."""

from dataclasses import replace

import pytest

from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.schedules import Schedule, SlowSchedule, VolunteersSchedule
from swarmgrad.protocol import certificates
from swarmgrad.protocol.consensus import agreement
from swarmgrad.protocol.lifecycle import Lifecycle, Standing
from swarmgrad.protocol.quorums import majority
from swarmgrad.protocol.rules import evidence, queue, ring, view
from swarmgrad.protocol.sync import recovery
from swarmgrad.protocol.training.exchange import Exchange


@pytest.mark.parametrize("seed", range(40))
def test_a_schedule_keeps_the_promises_and_heals(seed):
    Schedule(seed).run()


@pytest.mark.parametrize("first", range(0, 30, 10))
def test_volunteers_who_sleep_leave_and_lose_disks_keep_the_promises(first):
    for seed in range(first, first + 10):
        VolunteersSchedule(seed).run()


def test_volunteers_keep_the_promises_within_long_steps():
    for seed in range(6):
        SlowSchedule(seed).run()


def test_a_lost_disk_that_trusts_itself_is_caught_among_volunteers(monkeypatch):
    start = Lifecycle.__init__
    monkeypatch.setattr(Lifecycle, "__init__", lambda life, lost: start(life, lost=False))
    with pytest.raises(BrokenPromise, match=r"two blocks|voted twice|before saved step"):
        for seed in range(300):
            VolunteersSchedule(seed).run()


def test_a_seed_repeats_exactly():
    first, second = Schedule(3), Schedule(3)
    first.run()
    second.run()
    assert first.checker.blocks and first.simulation.notes == second.simulation.notes


def smaller_quorum(patch):
    patch.setattr(view, "quorum", majority)
    patch.setattr(certificates, "quorum", majority)


def vote_before_promise(patch):
    save = agreement.Agreement._save
    patch.setattr(agreement.Agreement, "_save", lambda self, then: (save(self, lambda: None), then()))
    patch.setattr(agreement.Agreement, "time_out", lambda self, send: None)


def vouch_before_the_disk(patch):
    keep = Exchange._keep_slice

    def hasty(self, proof, blob):
        keep(self, proof, blob)
        if self._slices == self._stage.attempt.columns:
            self.stored = tuple(self.columns.proofs[column].slice for column in range(self._slices))
            self._stage.host.changed()

    patch.setattr(Exchange, "_keep_slice", hasty)


def no_locks(patch):
    on_certified = agreement.Agreement.on_certified

    def forgetful(self, certified):
        on_certified(self, certified)
        if self.lock and self.lock.round < self.round:
            self.lock = None

    patch.setattr(agreement.Agreement, "on_certified", forgetful)


def attack_with(patch, name):
    """Only this attack shows the fault, and few schedules draw it by themselves."""
    draw = Schedule._draw
    patch.setattr(Schedule, "sizes", [7])
    patch.setattr(Schedule, "_draw", lambda self: replace(draw(self), hostile=frozenset({3}), attack=name))


def one_signer_is_enough(patch):
    patch.setattr(ring.Ring, "is_enough", lambda self, signers, least: bool(signers))
    attack_with(patch, "sign-flip")


def resume_unasked(patch):
    patch.setattr(recovery.Recovery, "_enough", lambda *_: True)


def no_abstention(patch):
    patch.setattr(
        recovery.Recovery, "begin", lambda self, _: setattr(self._ctx.life, "standing", Standing.VOTING)
    )


def convict_the_whole_crew(patch):
    convict = evidence.convict
    patch.setattr(evidence, "convict", lambda draft, members, *rest: convict(draft, {0, *members}, *rest))
    attack_with(patch, "sign-flip")


def batches_return_although_used(patch):
    count = queue.count
    patch.setattr(
        queue, "count", lambda training, used: (count(training, used), queue.give_back(training, used))
    )


def no_timeout_votes(patch):
    patch.setattr(agreement.Agreement, "time_out", lambda self, send: None)


@pytest.mark.parametrize(
    ("damage", "complaint"),
    [
        (smaller_quorum, "too few signers"),
        (vote_before_promise, "before its promise"),
        (vouch_before_the_disk, "before it was on disk"),
        (no_locks, "two blocks"),
        (one_signer_is_enough, "no honest member has computed"),
        (resume_unasked, "before saved step"),
        (no_abstention, "voted twice"),
        (convict_the_whole_crew, "was convicted"),
        (batches_return_although_used, "no batch is lost"),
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
