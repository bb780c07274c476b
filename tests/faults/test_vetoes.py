"""A burst of lies costs one more exchange."""

from collections import Counter

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules.trials import cases


def test_a_veto_sets_no_liar_free_within_its_step():
    swarm = WatchedSwarm(20, hostile=range(17, 20), attack="sign-flip")
    assert swarm.run_until(lambda: len(swarm.checker.view.state.membership.banned) == 3, 120)
    blocks = swarm.checker.blocks
    vetoes = Counter(block.step for block in blocks if not block.work and cases.justifies_veto(block.entries))
    assert len(vetoes) > 1 and set(vetoes.values()) == {1}
