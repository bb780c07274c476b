"""Parameters that change in memory after their hash was taken must not make a peer accuse or convict."""

import pytest

from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.protocol import jobs
from swarmgrad.protocol.effects import Note
from swarmgrad.protocol.types.blocks import Finding


def spoil_recomputations(engine, spoilt):
    """Only those, since a peer that signs a spoilt gradient of its own cannot be told from a liar."""
    perform = engine.perform

    def faulty(job):
        version = isinstance(job, jobs.Recompute | jobs.Repeat) and engine._versions.recall(job.spec.step - 1)
        if not version:
            return perform(job)
        sound = version.parameters.copy()
        version.parameters[:] += 1
        spoilt.append(job)
        result = perform(job)
        version.parameters[:] = sound
        return result

    engine.perform = faulty


@pytest.mark.parametrize("attack", [None, "cry-wolf"])
def test_a_peer_with_spoilt_parameters_finds_nobody_guilty(attack):
    skirmish, spoilt, findings = Skirmish(attack, 8, steps=12), [], set()
    victim = skirmish.simulation.hosts[0]
    spoil_recomputations(victim.engine, spoilt)

    def observe(host, effect):
        if host is victim:
            assert not (isinstance(effect, Note) and effect.event == "suspect")
            findings.update(ballot.finding for ballot in host.peer._court.juror.ballots())

    skirmish.simulation.observers.append(observe)
    skirmish.run()
    assert spoilt and findings <= {Finding.INNOCENT}
    assert skirmish.banned.keys() == (skirmish.attackers if attack else set())
