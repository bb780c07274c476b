"""A step that is redone after a veto has most of its gradients ready, and time for one more on each peer."""

from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.protocol import jobs
from swarmgrad.protocol.effects import Perform


def test_nobody_computes_both_its_own_gradient_and_another_in_a_step_that_is_redone():
    skirmish = Skirmish("cry-wolf", 40, steps=5, gradient_seconds=1)
    contributing, checking = set(), set()

    def observe(host, effect):
        view = host.peer.ctx.view
        if isinstance(effect, Perform) and view.state.vetoes:
            if isinstance(effect.job, jobs.Recompute):
                checking.add((host.number, view.height))
            elif isinstance(effect.job, jobs.Contribute) and not host.engine.prepared(effect.job):
                contributing.add((host.number, view.height))

    skirmish.simulation.observers.append(observe)
    skirmish.run()
    assert checking and not checking & contributing
