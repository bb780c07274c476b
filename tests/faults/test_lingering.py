"""A finished peer stays for a neighbour that lacks the model, whenever the two have linked."""

import pytest

from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.protocol import lingering
from swarmgrad.protocol.lifecycle import Wait

STEPS = 12


def ended_without_one():
    swarm = Simulation([Profile(stays=False) for _ in range(4)], steps=STEPS)
    *finishers, absent = swarm.hosts
    swarm.run_until(lambda: swarm.step_of(absent) >= 3, 30)
    swarm.crash(absent)
    if not swarm.run_until(lambda: all(host.peer.ctx.has_ended for host in finishers), 60):
        pytest.fail("the run has not ended")
    return swarm, finishers, absent


def noted(swarm, event):
    return {number for _, number, note in swarm.notes if note.event == event}


def test_a_neighbour_that_links_just_before_the_exit_is_served_to_the_end(monkeypatch):
    monkeypatch.setattr(lingering, "ABSENT_SECONDS", 0)
    swarm, finishers, late = ended_without_one()
    swarm.run_until(lambda: False, 2.5)
    assert {host.peer.leaving.wait for host in finishers} == {Wait.QUIET}
    late.profile.disk_seconds = 5
    swarm.start(late)
    assert swarm.run_until(lambda: all(host.stop for host in swarm.hosts), 600)
    assert len(noted(swarm, "finished")) == 4 and not noted(swarm, "left_behind")


def test_a_member_that_is_back_within_a_minute_gets_the_model():
    swarm, _, late = ended_without_one()
    swarm.run_until(lambda: False, 60)
    swarm.start(late)
    assert swarm.run_until(lambda: all(host.stop for host in swarm.hosts), 20)
    assert len(noted(swarm, "finished")) == 4 and not noted(swarm, "left_behind")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the member may never come back")
def test_a_finished_peer_leaves_no_absent_member_behind():
    swarm, finishers, _ = ended_without_one()
    swarm.run_until(lambda: all(host.stop for host in finishers), 600)
    assert not noted(swarm, "left_behind")


def test_a_member_without_the_last_model_calls_its_contacts_if_all_members_have_moved():
    swarm = Simulation([Profile() for _ in range(4)], steps=STEPS)
    *finishers, late = swarm.hosts
    assert swarm.run_until(lambda: all(swarm.step_of(host) == STEPS for host in swarm.hosts), 60)
    swarm.wait(5)
    for host in swarm.hosts:
        swarm.crash(host)
        host.port += 1
    late.store._blobs.clear()
    for host in swarm.hosts:
        swarm.start(host)
    assert swarm.run_until(lambda: all(swarm.step_of(host) == STEPS for host in finishers), 60)
    assert swarm.run_until(lambda: swarm.step_of(late) == STEPS, 60)
