"""A step that is redone after a veto has most of its gradients ready, and time for one more on each peer."""

from collections import defaultdict

from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.simulator import Profile
from swarmgrad.protocol import jobs
from swarmgrad.protocol.effects import Note, Perform


def test_nobody_computes_both_its_own_gradient_and_another_in_a_step_that_is_redone():
    skirmish = Skirmish("cry-wolf", 40, steps=5, gradient_seconds=1)
    contributing, checking = set(), set()

    def observe(host, effect):
        view = host.peer.ctx.view
        if isinstance(effect, Perform) and view.state.trials.vetoes:
            if isinstance(effect.job, jobs.Recompute):
                checking.add((host.number, view.height))
            elif isinstance(effect.job, jobs.Contribute) and not host.engine.prepared(effect.job):
                contributing.add((host.number, view.height))

    skirmish.simulation.observers.append(observe)
    skirmish.run()
    assert checking and not checking & contributing


def slow_votes(attack, steps):
    """Gradients take most of a step, and the votes take long too."""
    return Skirmish(attack, 40, steps, machines=[Profile(1, delay_seconds=0.06) for _ in range(40)])


def test_a_vetoed_step_is_redone_without_a_redraw():
    blocks = slow_votes("sign-flip", 4).run().checker.blocks
    assert any(not block.work and block.step < 4 for block in blocks)
    assert not any(block.redraw for block in blocks)


def test_an_auditor_does_not_give_up_its_next_gradient_too():
    skirmish, abstained = slow_votes(None, 12), defaultdict(set)

    def observe(host, effect):
        if isinstance(effect, Note) and effect.event == "abstained":
            abstained[effect.fields["step"]].add(host.number)

    skirmish.simulation.observers.append(observe)
    skirmish.run()
    again = sum(len(abstained[step] & abstained[step + 1]) for step in range(3, 12))
    assert 3 * again < sum(len(abstained[step]) for step in range(3, 12))
