"""Whole peers repeat the late jobs of their neighbours. All times are simulated."""

from dataclasses import replace

import pytest

from swarmgrad.crypto.hashing import derive
from swarmgrad.lab.attacks import BUILT_IN, Attack
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.rules import workers
from swarmgrad.protocol.training.jobs import ComputeSlice, ComputeUpdate
from swarmgrad.protocol.types.entries import Result, Shares, Tally, TimeUp
from swarmgrad.protocol.types.training_messages import (
    HelperShare,
    Input,
    Majority,
    Plea,
    UpdateProof,
    UpdateShare,
)

PEERS = 20


def training(**options):
    swarm = WatchedSwarm(PEERS, delay=0.05, gradient=2, **options)
    swarm.advance(2)
    return swarm


def has_closed(swarm):
    entries = (entry for block in swarm.checker.blocks for entry in block.entries)
    return any(isinstance(entry, TimeUp) and entry.phase != "jobs" for entry in entries)


def is_full(swarm):
    """Whether the last step holds all the jobs of its try."""
    attempt = swarm.view.state.training.previous
    return len(attempt.plan.updates) == len(attempt.works)


def jobs_begun(swarm, kind):
    found = []

    def observe(host, effect):
        if isinstance(effect, fx.Perform) and isinstance(effect.job, kind):
            found.append((host, effect.job))

    swarm.observers.append(observe)
    return found


def test_a_calm_swarm_repeats_nothing():
    swarm = training()
    pleas = swarm.sent(Plea)
    swarm.advance(5)
    assert not pleas


@pytest.mark.parametrize("dead", [1, 3, 4])
def test_a_step_holds_the_job_of_a_crew_that_has_lost_members(dead):
    swarm = training()
    for member in swarm.view.crews[1][:dead]:
        swarm.crash(swarm.hosts[member])
    swarm.advance(1)
    assert is_full(swarm) and not has_closed(swarm)


def test_the_job_of_a_crew_that_has_left_is_repeated_without_any_deadline():
    swarm = WatchedSwarm(6, gradient=30)
    swarm.advance(2, seconds=200)
    began, repeats = swarm.now, jobs_begun(swarm, ComputeUpdate)
    job = swarm.view.state.training.current.works[-1]
    swarm.leave([swarm.hosts[member] for member in job.crew], 20)
    swarm.expect(lambda: any(each.name == job.name and host.number not in job.crew for host, each in repeats))
    assert swarm.now - began < 1.5 * 30
    swarm.advance(1)
    assert is_full(swarm) and not swarm.view.state.workers.scores


def test_one_silent_member_costs_its_step_about_one_job_of_a_few_helpers():
    swarm = training()
    calm, shares = swarm.advance(1), swarm.sent(HelperShare)
    swarm.crash(swarm.hosts[swarm.view.crews[1][0]])
    assert swarm.advance(1) < calm + 2 * 2
    assert 0 < len({host.number for host, *_ in shares}) <= 3


def test_columns_are_added_up_while_helpers_still_repeat_a_job():
    swarm = training()
    slices, shares = jobs_begun(swarm, ComputeSlice), swarm.sent(HelperShare)
    swarm.crash(swarm.hosts[swarm.view.crews[1][0]])
    swarm.expect(lambda: slices)
    assert not shares


class Hoard(Attack):
    """Completes its crew's certificate, and shows that to some members but to no leader."""

    shows_mates = True

    def sends(self, send):
        if isinstance(send.message, UpdateProof | Input) and self.work:
            shown = [peer for peer in send.to if (peer in self.work.crew) == self.shows_mates]
            return [replace(send, to=shown)]
        return [] if isinstance(send.message, UpdateShare) else [send]

    def wants(self, wants):
        return wants._replace(entries=[entry for entry in wants.entries if not isinstance(entry, Tally)])


@pytest.mark.parametrize("shows_mates", [True, False])
def test_a_certificate_that_its_maker_keeps_from_the_leader_still_gets_there(monkeypatch, shows_mates):
    monkeypatch.setitem(BUILT_IN, "hoard a certificate", Hoard)
    monkeypatch.setattr(Hoard, "shows_mates", shows_mates)
    swarm = training(hostile=[7], attack="hoard a certificate", first_step=3)
    proofs = swarm.sent(UpdateProof)
    swarm.advance(3)
    assert any(host.number == 7 for host, *_ in proofs) and not has_closed(swarm)


class Pester(Attack):
    """Pleads with everybody for every job."""

    def on_height(self):
        for place in range(len(self.attempt.works) if self.attempt else 0):
            self.send(self.victims, Plea(self.attempt.number, place))


def test_false_pleas_do_not_slow_the_steps(monkeypatch):
    monkeypatch.setitem(BUILT_IN, "plead", Pester)
    swarm = training(hostile=[5, 6, 7], attack="plead")
    updates = jobs_begun(swarm, ComputeUpdate)
    assert swarm.advance(5) < 1.25 * training().advance(5)
    assert len(updates) < 2 * 5 * PEERS


def test_liars_who_are_most_of_a_crew_convict_themselves_and_the_step_is_whole():
    """Members begin the exchange on their root, and must begin it again on the true one."""
    swarm = training()
    attempt, domain, tries = (
        swarm.view.state.training.current,
        swarm.view.domain,
        swarm.view.state.training.tries,
    )
    work, root = attempt.works[1], derive("false root")
    liars = sorted(work.crew[:3])
    swarm.checker.hostile |= set(liars)
    message = domain.share(attempt.number, work.name, Result("root", root))
    signatures = [swarm.hosts[liar].peer.ctx.options.identity.bls_sign(message) for liar in liars]
    signed = Shares(tuple(liars), swarm.view.verifier.bls_combine(signatures))
    for host in swarm.hosts:
        if host.number not in liars:
            swarm.feed(host, fx.Received(liars[0], Majority(attempt.number, 1, root, signed), None))
    for liar in liars:
        swarm.pause(swarm.hosts[liar])
    swarm.advance(1)
    assert is_full(swarm) and swarm.view.state.training.tries == tries + 1
    assert swarm.view.state.workers.notices.keys() == set(liars)


def test_a_slow_extra_gets_no_further_miss():
    swarm = WatchedSwarm(48, delay=0.05, gradient=1)
    swarm.advance(3)
    host = swarm.hosts[swarm.view.crews[2][0]]
    swarm.pause(host)
    swarm.advance(1)
    swarm.resume(host)
    swarm.expect(lambda: swarm.view.state.training.current.extras)
    host.profile.gradient_seconds = 5
    swarm.advance(2)
    assert swarm.view.state.workers.scores == {host.number: 1}


@pytest.mark.parametrize("seconds", [3, 120])
def test_a_liar_that_has_each_job_repeated_is_soon_benched(seconds):
    swarm = WatchedSwarm(8, gradient=seconds, hostile=[5], attack="straggle", first_step=2)
    swarm.advance(4, seconds=2000)
    assert workers.benched(swarm.view.rules, swarm.view.state) == [5]
    assert swarm.view.state.workers.scores.keys() == {5}
