"""Only slow machines shrink their batches, also when equal ones come back from an outage."""

import pytest

from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.protocol.types.run import FULL_EFFORT, Rules


@pytest.mark.parametrize(("local_steps", "few_train"), [(3, None), (1, True)])
def test_equal_machines_keep_whole_batches_through_outages(local_steps, few_train):
    profiles = [Profile(gradient_seconds=0.2) for _ in range(7)]
    options = {"local_steps": local_steps, "floats": 256}
    swarm = Simulation(profiles, 1, steps=1000, options=options, rules=Rules(few_train=few_train))
    checker = Checker(swarm)

    def train(steps):
        last = checker.view.state.training.step + steps
        assert swarm.run_until(lambda: checker.view.state.training.step >= last, 900)
        assert list(map(checker.view.effort, range(7))) == [FULL_EFFORT] * 7

    train(10)
    for outage in range(1, 5):
        swarm.run_until(lambda: False, 0.13 * outage)
        for number in range(4):
            swarm.crash(host := swarm.hosts[(3 * outage + number) % 7], power=True)
            swarm.at(3 + 0.3 * number, lambda host=host: swarm.start(host))
        train(16)
