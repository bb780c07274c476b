"""What a case costs the swarm if its exhibit does not exist, or comes late."""

import pytest

from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.disputes import juror
from swarmgrad.protocol.disputes.exhibits import Exhibits
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.tasks.builtin.synthetic import SyntheticTask


def test_a_jury_recomputes_nothing_until_it_has_the_exhibit(monkeypatch):
    monkeypatch.setattr(SyntheticTask, "bit_reproducible", False)
    skirmish = Skirmish("sham", peers=20, steps=30, gradient_seconds=1.0, task_options={"floats": 2000})
    attempts, recomputation = [], juror.recomputation

    def noted(accusation):
        job = recomputation(accusation)
        if gradients.disputed(accusation)[1].digest == bytes(32):
            attempts.append(job)
        return job

    monkeypatch.setattr(juror, "recomputation", noted)

    skirmish.run()
    assert any(note.event == "accused" for *_, note in skirmish.simulation.notes) and not attempts


@pytest.mark.usefixtures("no_second_chance")
def test_an_exhibit_that_comes_after_the_jury_has_hung_still_convicts(monkeypatch):
    collect, held_back = Exhibits.collect, []
    monkeypatch.setattr(Exhibits, "collect", lambda *arguments: held_back.append(arguments))
    swarm = WatchedSwarm(20, hostile=[19], attack="bad-tile")

    def hung():
        return [case for case in swarm.checker.view.state.trials.cases.values() if len(case.panels) > 1]

    assert swarm.run_until(hung, 60)
    # The jurors lose all that they had in memory.
    held_back.clear()
    swarm.restart(swarm.hosts)
    swarm.advance(2, swarm.hosts[:19])
    for exhibits, case, *rest in held_back:
        if case.accuser == hung()[0].accuser:
            collect(exhibits, case, *rest)
    assert swarm.run_until(lambda: swarm.checker.view.state.membership.banned, 60)
    assert swarm.checker.view.state.membership.banned == {19}
