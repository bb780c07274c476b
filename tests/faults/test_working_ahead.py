"""Members work ahead of the ledger, and sign nothing that it then contradicts."""

from collections import Counter

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.consensus.pool import Pool
from swarmgrad.protocol.training.exchange import Exchange
from swarmgrad.protocol.training.jobs import ComputeSlice, ComputeUpdate, PrepareStep
from swarmgrad.protocol.training.repeats import Repeats
from swarmgrad.protocol.types.entries import Tally, TimeUp
from swarmgrad.protocol.types.training_messages import SliceShare, UpdateProof


def jobs_begun(swarm, kind):
    """Each with the ledger's view that its member had then."""
    found = []

    def observe(host, effect):
        if isinstance(effect, fx.Perform) and isinstance(effect.job, kind):
            found.append((host, effect.job, host.peer.ctx.view))

    swarm.observers.append(observe)
    return found


def distant_swarm(peers=10):
    swarm = WatchedSwarm(peers, delay=0.1, gradient=0.1)
    swarm.advance(3, swarm.hosts)
    return swarm


def test_each_job_is_computed_once_and_during_the_votes():
    swarm = distant_swarm()
    updates = jobs_begun(swarm, ComputeUpdate)
    swarm.advance(5)
    assert len(updates) >= 40 and all(job.job.step == view.step + 1 for _, job, view in updates)
    assert max(Counter((host.number, job.name) for host, job, _ in updates).values()) == 1


def test_members_foresee_their_jobs_when_the_crews_change():
    swarm = distant_swarm(20)
    updates, crews = jobs_begun(swarm, ComputeUpdate), swarm.view.crews
    swarm.pause(swarm.hosts[crews[0][0]])
    swarm.expect(lambda: swarm.view.crews != crews, 100)
    ahead = {(host.number, job.name) for host, job, view in updates if job.job.step == view.step + 1}
    works = swarm.view.state.training.current.works
    dealt = {(member, work.name) for work in works for member in work.crew}
    assert len(dealt & ahead) > 0.75 * len(dealt)


def test_columns_are_added_up_before_the_ledger_has_the_plan():
    swarm = distant_swarm()
    slices = jobs_begun(swarm, ComputeSlice)
    swarm.advance(5)
    assert sum(view.plan is None for *_, view in slices) > 0.9 * len(slices) > 0


def test_a_job_that_was_begun_from_other_parameters_than_the_steps_is_computed_again():
    swarm = distant_swarm()
    victim = swarm.hosts[1]
    perform = victim.engine.perform

    def differ_once(job):
        if not isinstance(job, PrepareStep):
            return perform(job)
        victim.engine.perform = perform
        return perform(job) and bytes(32)

    victim.engine.perform = differ_once
    updates = jobs_begun(swarm, ComputeUpdate)
    swarm.advance(4)
    assert 2 in Counter(job.name for host, job, _ in updates if host is victim).values()


def leave_late_jobs_to_their_crews(monkeypatch):
    """So that the phase comes to a closing."""
    monkeypatch.setattr(Repeats, "review", lambda _: None)
    monkeypatch.setattr(Exchange, "on_majority", lambda *_: None)


def test_members_begin_again_if_a_late_job_enters_the_plan_during_a_closing(monkeypatch):
    leave_late_jobs_to_their_crews(monkeypatch)
    swarm = distant_swarm(20)
    slices, late = jobs_begun(swarm, ComputeSlice), swarm.hosts[swarm.view.crews[0][0]]
    swarm.expect(lambda: swarm.view.plan, 10)
    swarm.pause(late)
    swarm.expect(lambda: swarm.view.state.training.current.closing, 30)
    number = swarm.view.state.training.current.number
    swarm.resume(late)
    swarm.advance(1)
    sizes = {len(job.plan.updates) for _, job, view in slices if view.state.training.current.number == number}
    assert sizes == {len(swarm.view.crews) - 1, len(swarm.view.crews)}
    assert swarm.view.state.training.previous.number == number and not swarm.view.state.workers.notices
    assert swarm.view.state.training.last_step.batches == len(swarm.view.crews)


def test_a_certificate_that_is_too_late_for_the_plan_costs_no_work(monkeypatch):
    """Members once left the plan for it and then came back, when nobody would send its slices again."""
    leave_late_jobs_to_their_crews(monkeypatch)
    swarm = distant_swarm(20)
    slices, late = jobs_begun(swarm, ComputeSlice), swarm.hosts[swarm.view.crews[0][0]]
    swarm.expect(lambda: swarm.view.plan, 10)
    swarm.pause(late)
    swarm.expect(lambda: swarm.view.state.training.current.closing, 30)
    attempt, add, proofs = swarm.view.state.training.current, Pool.add, swarm.sent(UpdateProof)

    def add_no_more_tallies(pool, entry):
        if not (isinstance(entry, Tally) and entry.try_number == attempt.number):
            add(pool, entry)

    monkeypatch.setattr(Pool, "add", add_no_more_tallies)
    swarm.resume(late)
    swarm.advance(1)
    training = swarm.view.state.training
    assert any(send.message.try_number == attempt.number for _, send, _ in proofs)
    assert (training.previous.number, training.last_step.batches) == (attempt.number, len(attempt.crews) - 1)
    sums = Counter((host.number, job.name) for host, job, _ in slices if host is not late)
    assert max(sums.values()) == 1


def test_a_crew_that_has_signed_two_roots_holds_up_nobody_until_the_deadline():
    swarm = WatchedSwarm(20, hostile=[3], attack="sign-flip")
    swarm.expect(lambda: swarm.view.state.workers.notices, 30)
    assert not any(isinstance(entry, TimeUp) for block in swarm.checker.blocks for entry in block.entries)


def test_slices_leave_their_makers_before_they_are_certified():
    swarm = distant_swarm()
    shares = swarm.sent(SliceShare)
    swarm.hosts[1].profile.delay_seconds *= 3
    swarm.advance(5)
    assert any(send.blob for _, send, _ in shares)
