"""A checker that lacks a batch costs its author a few steps, and nothing that lasts."""

from itertools import count

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.data.loader import Loader
from swarmgrad.protocol.effects import Received
from swarmgrad.protocol.jobs import Repeat
from swarmgrad.protocol.rules.training import pledging
from swarmgrad.protocol.rules.trials import cases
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


@pytest.mark.parametrize("hostile", [(), (6,)], ids=["calm", "smeared"])
def test_an_author_whose_checkers_keep_giving_up_is_soon_back_each_time(unreachable, hostile):
    swarm = WatchedSwarm(7, hostile=hostile, attack="swarmgrad.lab.attacks.checks:Smear")
    unreachable.add(AUTHOR)
    swarm.advance(30)
    assert sum(AUTHOR in pledging.refuted(block.entries) for block in swarm.checker.blocks) >= 3
    assert bool(swarm.noted("accused")) == bool(hostile)
    unreachable.clear()
    swarm.advance(6)
    assert swarm.contributed(swarm.hosts[AUTHOR]) and not swarm.checker.view.state.trials.vetoed


@pytest.mark.parametrize("hostile", [(), (6,)], ids=["given up", "acquitted"])
def test_an_author_whose_batches_are_withheld_cannot_go_on_vetoing(unreachable, hostile, monkeypatch):
    monkeypatch.setattr(cases, "SPARE_MISSES", 2)
    swarm = WatchedSwarm(7, hostile=hostile, attack="swarmgrad.lab.attacks.checks:Smear")
    unreachable.add(AUTHOR)
    swarm.advance(80, seconds=600)
    assert sum(AUTHOR in pledging.refuted(block.entries) for block in swarm.checker.blocks) == 5


def test_no_more_rest_for_long_than_can_be_hostile(unreachable, monkeypatch):
    monkeypatch.setattr(cases, "SPARE_MISSES", 0)
    swarm = WatchedSwarm(7)
    unreachable.update(range(3))
    swarm.advance(30, seconds=600)
    unreachable.clear()
    swarm.advance(6)
    assert len(swarm.checker.view.benched) == 1


def test_a_liar_that_sits_out_is_convicted_of_its_false_checks(unreachable):
    swarm = WatchedSwarm(7, hostile=[6], attack="swarmgrad.lab.attacks.sentences:Heckle")
    unreachable.add(6)
    swarm.advance(20)
    assert "contributor: wrong gradient" in [note["reason"] for note in swarm.noted("suspended")]


@pytest.fixture
def gives_up(unreachable):
    """Whether a checker has given up, so many steps' time after a further call for these authors."""
    swarm = WatchedSwarm(7, gradient=1)
    swarm.advance(3, swarm.hosts)
    unreachable.add(AUTHOR)
    view, reports = swarm.checker.view, swarm.sent(Checked)
    leader = swarm.hosts[view.leader(0)].peer.ctx
    host = swarm.hosts[[peer for peer in view.lines.line(AUTHOR) if peer != leader.me][-1]]
    for other in swarm.hosts:
        if other.number not in (host.number, leader.me):
            swarm.crash(other)

    numbers = count(10)

    def after_a_call(authors, steps):
        wanted = tuple((author, (host.number,)) for author in authors)
        swarm.feed(host, Received(leader.me, leader.sign(Call(view.height, 0, next(numbers), wanted))))
        swarm.wait(steps * host.peer.ctx.step_seconds)
        return any(not result.root for who, _, told in reports if who is host for result in told.results)

    return after_a_call


def test_a_checkers_patience_does_not_run_while_a_leader_has_withdrawn_its_call(gives_up):
    assert not (gives_up([AUTHOR], 0.1) or gives_up([], 0.8) or gives_up([AUTHOR], 0.5))
    assert gives_up([AUTHOR], 0.5)


def test_a_leader_that_piles_on_checks_gives_more_time_to_fetch_their_batches(gives_up, unreachable):
    unreachable.update(range(7))
    assert not (gives_up([AUTHOR], 0.1) or gives_up(range(7), 1.5))
    assert gives_up(range(7), 2)
