"""A share that comes after the plan spares its signer a miss, but the veto has gained nothing."""

import pytest

from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.simulator import Profile
from swarmgrad.protocol.rules import workers


@pytest.mark.parametrize("peers", [8, 20])
def test_attackers_that_sign_after_the_plan_keep_no_batch_out_of_any_step(peers):
    skirmish = Skirmish("straggle", peers, steps=20, floats=10_000).run()
    state = skirmish.checker.view.state
    assert all(batches == peers for _, batches in skirmish.applied.values())
    assert state.workers.scores.keys() <= skirmish.attackers and not state.training.queue.returned


@pytest.mark.parametrize("peers", [8, 20])
def test_at_revision_1_they_are_benched_and_keep_no_batch_out_for_good(peers):
    machines = [Profile(0.05, revision=1) for _ in range(peers)]
    skirmish = Skirmish("straggle", peers, steps=20, floats=10_000, machines=machines).run()
    view = skirmish.checker.view
    short = [step for step, (_, batches) in skirmish.applied.items() if batches < peers]
    scores, benched = view.state.workers.scores, workers.benched(view.rules, view.state)
    assert benched and scores.keys() <= skirmish.attackers
    assert len(short) <= sum(scores.values()) <= 2 * len(skirmish.attackers)
    assert not view.state.training.queue.returned
