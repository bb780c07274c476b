"""A checker that lacks a batch costs its author nothing beyond the trial."""

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.effects import Received
from swarmgrad.protocol.jobs import Repeat
from swarmgrad.protocol.net.loader import Loader
from swarmgrad.protocol.types.statements import Call, Checked

AUTHOR = 0


@pytest.fixture
def unreachable(monkeypatch):
    """The authors whose batches no checker gets."""
    authors, submit = set(), Loader.submit

    def unless_it_checks(loader, request):
        if not (isinstance(request.job, Repeat) and request.job.spec.peer in authors):
            submit(loader, request)

    monkeypatch.setattr(Loader, "submit", unless_it_checks)
    monkeypatch.setattr(Loader, "lacks", lambda _, spec: spec.peer in authors)
    return authors


def test_an_author_whose_checkers_keep_giving_up_is_back_after_each_verdict(unreachable):
    swarm = WatchedSwarm(7)
    unreachable.add(AUTHOR)
    swarm.advance(30)
    assert len(swarm.noted("accused", swarm.hosts[1])) >= 3
    unreachable.clear()
    swarm.advance(6)
    assert swarm.contributed(swarm.hosts[AUTHOR]) and not swarm.checker.view.state.trials.vetoed


def test_a_checkers_patience_does_not_run_while_a_leader_has_withdrawn_its_call(unreachable):
    swarm = WatchedSwarm(7, gradient=1)
    swarm.advance(3, swarm.hosts)
    unreachable.add(AUTHOR)
    view, reports = swarm.checker.view, swarm.sent(Checked)
    leader = swarm.hosts[view.leader(0)].peer.ctx
    host = swarm.hosts[[peer for peer in view.lines.line(AUTHOR) if peer != leader.me][-1]]
    for other in swarm.hosts:
        if other.number not in (host.number, leader.me):
            swarm.crash(other)

    def gives_up(number, wanted, steps):
        swarm.feed(host, Received(leader.me, leader.sign(Call(view.height, 0, number, wanted))))
        swarm.wait(steps * host.peer.ctx.step_seconds)
        return any(not result.root for who, _, told in reports if who is host for result in told.results)

    call = ((AUTHOR, (host.number,)),)
    assert not (gives_up(10, call, 0.1) or gives_up(11, (), 0.8) or gives_up(12, call, 0.5))
    assert gives_up(13, call, 0.5)
