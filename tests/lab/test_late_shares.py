"""A share that comes after the plan does not make a veto free."""

import pytest

from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.protocol.rules import workers


@pytest.mark.parametrize("peers", [8, 20])
def test_attackers_that_sign_after_the_plan_are_benched_and_keep_no_batch_out(peers):
    skirmish = Skirmish("straggle", peers, steps=20, floats=10_000).run()
    view = skirmish.checker.view
    short = [step for step, (_, batches) in skirmish.applied.items() if batches < peers]
    scores, benched = view.state.workers.scores, workers.benched(view.rules, view.state)
    assert benched and scores.keys() <= skirmish.attackers
    assert (
        len(short) <= sum(scores.values()) <= 2 * len(skirmish.attackers)
        and not view.state.training.queue.returned
    )
