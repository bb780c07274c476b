"""A task that errs alike in both passes gets no honest peer banned. A patient liar is still banned."""

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules.trials import ladder


@pytest.fixture(autouse=True)
def short_notices(monkeypatch):
    monkeypatch.setattr(ladder, "NOTICE_STEPS", (12, 24))


def hide_state(swarm, host, spoils):
    """Its task goes wrong in the step at hand. By the time of a trial it is right again."""
    compute = host.engine.gradient

    def gradient(parameters, spec):
        return compute(parameters, spec) * (1 + (spec.step > swarm.step and spoils(spec)) * (1 + host.number))

    host.engine.gradient = gradient


def convictions(swarm, peer):
    term = swarm.checker.view.state.trials.suspensions.get("contributor", {}).get(peer)
    return term.count if term else 0


def started(peers):
    swarm = WatchedSwarm(peers)
    swarm.advance(2, swarm.hosts)
    return swarm


@pytest.mark.parametrize("period", [1, 5])
def test_a_task_that_errs_again_and_again_gets_its_peer_stopped_and_never_banned(period):
    swarm = started(8)
    hide_state(swarm, swarm.hosts[7], lambda spec: spec.step % period == 0)
    swarm.advance(110, swarm.hosts)
    assert convictions(swarm, 7) == 3 and 7 in swarm.checker.view.grid.voters
    assert "no gradient in this run" in swarm.noted("skipped", swarm.hosts[7])[-1]["reason"]


def test_a_machine_that_differs_on_rare_batches_is_not_banned_after_a_lost_disk_and_trains_once_mended():
    swarm = started(8)
    victim = swarm.hosts[7]
    for count in 1, 2:
        rare = swarm.step + 3
        hide_state(swarm, victim, lambda spec, rare=rare: spec.step == rare)
        assert swarm.run_until(lambda count=count: convictions(swarm, 7) == count, 60)
        swarm.advance(4)
        swarm.restart([victim], wipe=True)
        assert swarm.run_until(lambda: swarm.contributed(victim), 120)


def test_members_on_notice_go_back_to_work_when_no_step_can_do_without_them():
    swarm = started(4)
    for host in swarm.hosts[:2]:
        hide_state(swarm, host, lambda spec, me=host.number: (spec.peer, spec.step) == (me, 5 + 4 * me))
    swarm.advance(12)
    assert convictions(swarm, 0) == convictions(swarm, 1) == 1
    assert swarm.contributed(swarm.hosts[0]) and not swarm.checker.view.state.trials.notices


def test_a_liar_that_sits_out_each_notice_that_ends_is_banned_at_its_fourth_lie():
    swarm = WatchedSwarm(8, hostile=[7], attack="swarmgrad.lab.attacks.sentences:SitOut")
    assert swarm.run_until(lambda: swarm.checker.view.state.membership.banned or swarm.step > 150, 300)
    assert swarm.checker.view.state.membership.banned == {7} and convictions(swarm, 7) == 3


@pytest.mark.parametrize("revision", [1, 2])
def test_a_marked_liar_gets_no_free_accusation_by_backdating_it(revision):
    swarm = WatchedSwarm(8, hostile=[7], attack="swarmgrad.lab.attacks.sentences:Backdate", revision=revision)
    swarm.advance(16)
    assert any(note["peer"] != 7 for note in swarm.noted("accused")) == (revision == 1)
