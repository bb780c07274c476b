"""What a case costs the swarm if its exhibit does not exist."""

from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.protocol import juries
from swarmgrad.protocol.effects import Perform
from swarmgrad.protocol.jobs import Recompute


def test_a_hung_jury_recomputes_nothing_until_it_has_the_exhibit():
    skirmish = Skirmish("sham", peers=20, steps=30, gradient_seconds=1.0, task_options={"floats": 2000})
    hung_at_each_attempt = []

    def observe(host, effect):
        job = effect.job if isinstance(effect, Perform) else None
        if isinstance(job, Recompute) and job.state_hash == bytes(32):
            state = host.peer.ctx.view.state
            cases = [case for case in state.cases.values() if job.peer in case.accused]
            hung_at_each_attempt.append(all(juries.is_hung(state, case) for case in cases))

    skirmish.simulation.observers.append(observe)
    skirmish.run()
    assert hung_at_each_attempt and not any(hung_at_each_attempt)
