"""A share that comes after the plan spares its signer a miss, but the veto has gained nothing."""

import pytest

from swarmgrad.lab.attacks.skirmish import Skirmish


@pytest.mark.parametrize("peers", [8, 20])
def test_attackers_that_sign_after_the_plan_keep_no_batch_out_of_any_step(peers):
    skirmish = Skirmish("straggle", peers, steps=20, floats=10_000).run()
    state = skirmish.checker.view.state
    assert all(batches == peers for _, batches in skirmish.applied.values())
    assert state.workers.scores.keys() <= skirmish.attackers and not state.training.queue.returned
