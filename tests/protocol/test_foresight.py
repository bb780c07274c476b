"""Computing ahead saves time, and a proposal that fails leaves no trace."""

from dataclasses import replace

from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.node.compute.engine import Engine
from swarmgrad.node.shell import Parts
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol import jobs
from swarmgrad.protocol.types import bitmap


def run(profiles, steps):
    simulation = Simulation(profiles, seed=1, steps=steps)
    checker, requests = Checker(simulation), []

    def observe(host, effect):
        if host.number == 0 and isinstance(effect, fx.Perform):
            requests.append((host.peer.ctx.view.state.step, effect.job))

    simulation.observers.append(observe)
    assert simulation.run_until(lambda: simulation.step_of(simulation.hosts[0]) >= steps, 600)
    return simulation, checker, requests


def early_gradients(requests):
    return [job for step, job in requests if isinstance(job, jobs.Contribute) and job.view.state.step > step]


def test_a_quick_gradient_is_computed_during_the_votes_and_counted_once():
    simulation, _, requests = run([Profile(gradient_seconds=0.05, delay_seconds=0.05) for _ in range(8)], 12)
    assert len(early_gradients(requests)) >= 9
    notes = [note for _, peer, note in simulation.notes if peer == 0 and note.event == "computed"]
    assert [note.fields["step"] for note in notes] == list(range(1, 13))


def test_a_slow_gradient_does_not_hold_up_the_commit():
    _, _, requests = run([Profile(gradient_seconds=2, delay_seconds=0.01) for _ in range(8)], 6)
    assert any(isinstance(job, jobs.Preview) for _, job in requests)
    assert not early_gradients(requests)


class Misled(Engine):
    """Always previews the first step's aggregate, as if every proposal that it saw had then failed."""

    first = None

    def perform(self, job):
        if isinstance(job, jobs.Preview):
            self.first = self.first or job
            job = replace(self.first, step=job.step)
        return super().perform(job)


def test_previews_of_steps_that_never_commit_change_nothing():
    profiles = [Profile(gradient_seconds=0.01, delay_seconds=0.05) for _ in range(6)]
    profiles[0].parts = Parts(engine=Misled)
    simulation, checker, requests = run(profiles, 16)
    assert len(early_gradients(requests)) >= 12
    assert not [note for _, _, note in simulation.notes if note.event in ("diverged", "suspect", "accused")]
    assert all(
        bitmap.contains(block.work.slices[0].contributors, 0) for block in checker.blocks if block.work
    )
