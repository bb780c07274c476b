"""A quick share of the fault schedules, and proof that their checker notices a broken build."""

from dataclasses import replace

import pytest

from swarmgrad.lab.mishaps import Mishaps
from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.lab.schedules import RoundsSchedule, Schedule, SlowSchedule, VolunteersSchedule
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import certificates
from swarmgrad.protocol.consensus import agreement
from swarmgrad.protocol.lifecycle import Lifecycle, Standing
from swarmgrad.protocol.quorums import majority
from swarmgrad.protocol.rules import evidence, queue, ring, view
from swarmgrad.protocol.sync import recovery
from swarmgrad.protocol.training.exchange import Exchange


@pytest.mark.parametrize("seed", range(24))
def test_a_schedule_keeps_the_promises_and_heals(seed):
    Schedule(seed).run()


@pytest.mark.parametrize("seed", range(12))
def test_volunteers_who_sleep_leave_and_lose_disks_keep_the_promises(seed):
    VolunteersSchedule(seed).run()


@pytest.mark.parametrize("kind", [SlowSchedule, RoundsSchedule], ids=lambda kind: kind.__name__)
@pytest.mark.parametrize("seed", range(100, 104))
def test_the_promises_hold_within_long_steps_and_in_rounds(kind, seed):
    kind(seed).run()


def test_a_large_swarm_trains_on_sizes_alone():
    swarm = WatchedSwarm(100, floats=10_000_000, gradient=1, delay=0.02)
    swarm.advance(3, swarm.hosts)
    assert swarm.view.state.rings.ring.allowance
    assert sum(host.sent_bytes for host in swarm.hosts) > 100 * 3 * swarm.view.codec(1).size("slice") / 2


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


def lost_disks_trust_themselves(patch):
    start = Lifecycle.__init__
    patch.setattr(Lifecycle, "__init__", lambda life, lost: start(life, lost=False))


def one_signer_is_enough(patch):
    patch.setattr(ring.Ring, "is_enough", lambda self, signers, *_: bool(signers))
    # The lie would also convict its honest rivals, and the checker might report that first.
    patch.setattr(evidence, "convict", lambda *_: None)


def resume_unasked(patch):
    patch.setattr(recovery.Recovery, "_enough", lambda *_: True)


def no_abstention(patch):
    patch.setattr(
        recovery.Recovery, "begin", lambda self, _: setattr(self._ctx.life, "standing", Standing.VOTING)
    )


def convict_the_whole_crew(patch):
    convict = evidence.convict
    patch.setattr(evidence, "convict", lambda draft, members, *rest: convict(draft, {0, *members}, *rest))


def batches_return_although_used(patch):
    count = queue.count
    patch.setattr(
        queue, "count", lambda training, used: (count(training, used), queue.give_back(training, used))
    )


def no_timeout_votes(patch):
    patch.setattr(agreement.Agreement, "time_out", lambda self, send: None)


@pytest.mark.parametrize(
    ("damage", "faults", "attack", "complaint"),
    [
        (smaller_quorum, [Mishaps.crash], "", "too few signers"),
        (vote_before_promise, [Mishaps.crash], "", "before its promise"),
        (vouch_before_the_disk, [Mishaps.crash], "", "before it was on disk"),
        (one_signer_is_enough, [Mishaps.crash], "sign-flip", "no honest member has computed"),
        (resume_unasked, [Mishaps.crash], "", "before saved step"),
        (no_abstention, [Mishaps.relapse], "", "voted twice"),
        (lost_disks_trust_themselves, [Mishaps.relapse], "", "two blocks|voted twice|before saved step"),
        (convict_the_whole_crew, [Mishaps.crash], "sign-flip", "was convicted"),
        (batches_return_although_used, [Mishaps.crash], "", "no batch is lost"),
        (no_timeout_votes, [Mishaps.destroy], "", "have not recovered"),
    ],
)
def test_a_broken_build_is_caught(monkeypatch, damage, faults, attack, complaint):
    """The schedules draw only the faults that show the damage, so that few are needed."""

    class Aimed(Schedule):
        sizes = (7 if attack else 4,)

        def _draw(self):
            hostile = frozenset({3} if attack else ())
            return replace(super()._draw(), hostile=hostile, attack=attack, uneven=False, steps=1000)

    Aimed.faults = dict.fromkeys(faults, 1)
    damage(monkeypatch)
    with pytest.raises(BrokenPromise, match=complaint):
        for seed in range(100):
            Aimed(seed).run()


def test_a_step_takes_as_long_as_its_slices_need_on_the_downlinks():
    swarm = WatchedSwarm(8, floats=2_000_000)
    quick = swarm.advance(3)
    for host in swarm.hosts:
        host.profile.download_bytes_per_second = swarm.view.codec(1).size("slice") / 4
    assert swarm.advance(3) > 3 > 3 * quick
