"""What a case costs the swarm if its exhibit does not exist, or comes late."""

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.disputes.exhibits import Exhibits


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
