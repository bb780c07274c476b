"""What may and may not hold up a step, and what the members are told when something does."""

from statistics import mean, median

import pytest

from swarmgrad.lab.simulator import Profile, Rules, Simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.types.run import Workload

PHASES = "batches", "computed", "planned", "inputs", "slice", "whole", "stored", "committed", "applied"


def test_each_step_logs_when_its_phases_ended():
    swarm = WatchedSwarm(4, gradient=0.5, rules={"workload": Workload(2)})
    swarm.advance(12, swarm.hosts)
    notes = swarm.noted("phases", swarm.hosts[0])
    assert [note["step"] for note in notes] == list(range(1, 13))
    usual = [median(note[phase] for note in notes if phase in note) for phase in PHASES]
    assert usual == sorted(usual) and 0.45 < usual[1] < 0.6


def test_a_stall_names_the_voters_that_are_linked_and_do_not_vote():
    swarm = WatchedSwarm(14, hostile=[12, 13], attack="abstain", gradient=0.2)
    swarm.advance(10)
    for host in swarm.hosts[8:12]:
        swarm.pause(host)
    swarm.wait(60)
    for host in swarm.hosts[:8]:
        pause = swarm.noted("paused", host)[-1]
        assert pause["missing"] == list(range(8, 14)) and "peers 8, 9, 10, 11, 12, 13" in pause["reason"]


def test_members_that_come_back_slow_nobody():
    swarm = WatchedSwarm(24, gradient=0.5, rules={"workload": Workload(4, 2)})
    swarm.advance(1)
    swarm.leave(swarm.hosts[22:], 60)
    calm = swarm.advance(10) / 10
    for host in swarm.hosts[22:]:
        swarm.start(host)
        steps = []
        while len(steps) < 8 or host.number not in swarm.view.state.workers.ready:
            steps.append(swarm.advance(1))
        assert max(*steps, *(swarm.advance(1) for _ in range(4))) < 1.4 * calm


@pytest.mark.parametrize("bytes_per_second", [31_250, 500_000])
def test_requests_do_not_swamp_slow_uplinks(bytes_per_second):
    """Crews trade inputs and then slices. On the slower lines each of those takes over 10 s to send."""
    profiles = [Profile(4, delay_seconds=0.04, upload_bytes_per_second=bytes_per_second) for _ in range(20)]
    swarm = Simulation(profiles, floats=4_000_000, rules=Rules(workload=Workload(4)), headers=True)
    assert swarm.run_until(lambda: swarm.noted("computed"), 80)
    view = swarm.hosts[0].peer.ctx.view
    columns = view.state.training.current.columns
    needed = 2 * (columns - 1) * view.codec(columns).size("input")
    began = swarm.now
    for steps in 1, 2, 3:
        swarm.run_until(lambda steps=steps: sum(swarm.step_of(h) >= steps for h in swarm.hosts) >= 14, 3600)
        assert swarm.now - began < steps * (2 * needed / bytes_per_second + 30)
        assert mean(host.sent_bytes for host in swarm.hosts) < steps * 1.75 * needed


@pytest.mark.parametrize("fault", ["slow", "silent"])
def test_a_run_that_wants_many_signers_is_never_left_without_a_crew(fault):
    hostile = {"hostile": [6], "attack": "shirk"} if fault == "silent" else {}
    swarm = WatchedSwarm(7, rules={"least_signers": 7 if hostile else 6}, **hostile)
    if fault == "slow":
        swarm.hosts[5].profile.gradient_seconds = 0.2
        swarm.hosts[6].profile.gradient_seconds = 0.6
        swarm.advance(3, seconds=300)
        swarm.leave([swarm.hosts[4]], 60)
    swarm.advance(10, seconds=300)
