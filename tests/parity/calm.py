"""Trains in a calm simulated swarm, and names the batches that one process needs for the same steps."""

from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.rules.order import seed_at
from swarmgrad.protocol.types.run import Rules, Workload


def batch_seeds(run):
    """For each step, if all steps are full and take the batches in the run's order."""
    size = run.rules.workload.step_batches
    return [[seed_at(run, step * size + place) for place in range(size)] for step in range(run.steps)]


def train(peers, steps, task, options, seed=0):
    """The swarm, and its last model. A step has one batch for each peer."""
    rules, profiles = Rules(workload=Workload(peers, peers)), [Profile() for _ in range(peers)]
    swarm = Simulation(
        profiles, seed, steps=steps, rules=rules, task=task, options=options, precision=Precision()
    )
    assert swarm.run_until(lambda: all(swarm.step_of(host) == steps for host in swarm.hosts), 36_000)
    state = swarm.hosts[0].peer.ctx.view.state
    assert state.training.counted == steps * peers and not state.workers.notices
    return swarm, swarm.hosts[0].engine.model
