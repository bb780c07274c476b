"""Hostile leaders, voters and relays may cost time, but no honest member its seat and no step its hash."""

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.types.run import Workload


@pytest.mark.parametrize("hidden", [(), range(3, 14)], ids=["all dialable", "one honest relay"])
@pytest.mark.parametrize("attack", ["abstain", "tease", "two-blocks", "censor", "false-signatures", "fuzz"])
def test_steps_go_on_and_the_honest_keep_their_seats(attack, hidden):
    rules = {"workload": Workload(14, 28)}
    swarm = WatchedSwarm(
        14, hostile=[1, 2], attack=attack, hidden=hidden, gradient=0.2, delay=0.02, rules=rules
    )
    swarm.advance(20, swarm.honest, 300)
    assert swarm.view.voters >= {host.number for host in swarm.honest}
