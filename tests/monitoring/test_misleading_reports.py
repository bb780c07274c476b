"""What `status` and the dashboard still get wrong. Each test is expected to fail at its last line."""

import dataclasses
from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace

from swarmgrad.cli import status
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.overview.log import Log
from swarmgrad.node.overview.timing import split
from swarmgrad.node.overview.watcher import Watcher
from swarmgrad.node.usage import expected_steps
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.types.run import Workload


def still_fails(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def need(condition, what):
    """A failed set-up must not pass for the expected failure."""
    if not condition:
        pytest.fail(what)


def log_of(events, folder):
    (path := folder / "events.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(events))
    (log := Log(path)).refresh()
    return log


def events_of(swarm, host):
    notes = [(time, note) for time, number, note in swarm.notes if number == host.number]
    return [{"event": note.event, **note.fields, "time": time} for time, note in notes]


@still_fails("only taking part ends the state of catching up")
def test_an_idle_newcomer_with_the_latest_step_is_not_said_to_catch_up(tmp_path):
    swarm = WatchedSwarm(1, gradient=1)
    swarm.advance(3)
    swarm.feed(swarm.hosts[0], fx.Issued(9))
    swarm.advance(3)
    newcomer = swarm.join(Profile())
    swarm.advance(30, [newcomer])
    need(len(swarm.view.membership.members) == 2, "it was not admitted")
    need(swarm.step_of(newcomer) == swarm.step, "it is behind")
    _, reason = log_of(events_of(swarm, newcomer), tmp_path).condition(swarm.now)
    assert "catching up" not in reason


@still_fails("the estimate takes all further steps to be full")
def test_the_last_step_that_is_named_allows_for_short_steps():
    swarm = WatchedSwarm(4, rules={"workload": Workload(4, 1, 160)})
    swarm.advance(20)
    named = expected_steps(swarm.view)
    swarm.expect(lambda: swarm.view.state.training.ending)
    assert named == pytest.approx(swarm.step, rel=0.1)


@still_fails("an event that equals the one before is dropped")
def test_each_conviction_of_a_member_is_listed(tmp_path):
    events = [{"event": "convicted", "peer": 7, "height": 10 * time, "time": time} for time in (5, 20, 70)]
    happenings = log_of(events, tmp_path).happenings
    need(happenings, "no conviction was read")
    assert len(happenings) == 3


@still_fails("a watcher takes its own links for the voters' presence")
def test_a_watcher_calls_no_healthy_voter_missing():
    swarm = WatchedSwarm(6, gradient=1, hidden=range(2, 6))
    watcher = swarm.join(Profile(dialable=False))
    watcher.peer.ctx.options = dataclasses.replace(watcher.peer.ctx.options, watching=True)
    swarm.advance(5, swarm.hosts)
    for host in swarm.hosts[3:6]:
        swarm.crash(host)
    swarm.wait(60)
    pauses = swarm.noted("paused", watcher)
    need(pauses and len(swarm.view.membership.members) == 6, "it saw no pause, or became a member")
    need(swarm.noted("paused", swarm.hosts[0])[-1]["missing"] == [3, 4, 5], "the organizer names others")
    assert set(pauses[-1]["missing"]) <= {3, 4, 5}


@still_fails("a job's overlap is taken only from the exchange")
def test_a_job_that_runs_while_a_step_is_applied_counts_as_computing():
    """The job takes the first half of the step, and the last step is applied just before the job ends."""
    phases = split(1, {"applied": 0.49, "computed": 0.5, "planned": 0.95, "job": 0.5})
    assert phases["compute"] == pytest.approx(0.5)


@still_fails("the command names no folder")
def test_the_command_for_consent_names_the_peers_folder(home):
    with closing(Watcher(home)) as watcher:
        overview = replace(watcher.look(), objection="its owner decides")
    (line,) = (line for line in status.render(overview, home.path).splitlines() if "--accept" in line)
    assert str(home.path) in line
