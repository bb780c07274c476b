"""A liar tries to undo a leave, and to make a leaver trust an old ledger."""

from dataclasses import replace

import pytest
from msgspec import structs

from swarmgrad.cli.endings import explain
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.events import last_request
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.consensus.attendance import Attendance
from swarmgrad.protocol.leaving import PATIENCE
from swarmgrad.protocol.lifecycle import Wait
from swarmgrad.protocol.lingering import QUIET_SECONDS
from swarmgrad.protocol.types.messages import Submit
from swarmgrad.protocol.types.net_messages import Want
from swarmgrad.protocol.types.sync_messages import Status

LIAR, HONEST = 6, range(6)


def outcome(swarm, host, seconds):
    """What `leave` has to complain of, or None if it is still running after so long."""
    return explain(host.stop) if swarm.run_until(lambda: host.stop, seconds) else None


class Leaver:
    """A late joiner that has lost its ledger. The test says what it hears, and when."""

    def __init__(self):
        self.swarm = swarm = WatchedSwarm(7)
        self.host = host = swarm.join(Profile())
        assert swarm.run_until(lambda: swarm.contributed(host), 60)
        for other in swarm.hosts[:7]:
            swarm.crash(other)
        swarm.partition([7], range(7))
        swarm.restart([host], wipe=True)
        swarm.feed(host, fx.Leave(for_good=True))

    def hear(self, peers, height):
        for peer in peers:
            self.host.peer.ctx.links.add(peer)
            self.host.peer.handle(fx.Received(peer, Status("tell", height), None), self.host.peer.ctx.now)

    def outcome(self, seconds):
        peer = self.host.peer
        for _ in range(round(20 * seconds)):
            for effect in peer.handle(fx.Tick(), peer.ctx.now + 0.05):
                if isinstance(effect, fx.Stop):
                    return explain(effect)
        return None


def test_a_liar_that_answers_first_does_not_convince_a_member_that_it_never_joined():
    leaver = Leaver()
    leaver.hear([LIAR], 1)
    assert leaver.outcome(0.5) is None
    leaver.hear(HONEST, 200)
    assert leaver.outcome(3 * QUIET_SECONDS) is None


def test_a_stranger_that_keeps_falling_behind_still_learns_that_it_never_joined():
    leaver, outcomes = Leaver(), []
    for height in [1, 200] * 4:
        leaver.hear(HONEST, height)
        outcomes.append(leaver.outcome(QUIET_SECONDS / 3))
    (said,) = set(outcomes) - {None}
    assert "never joined" in said


def test_a_liar_that_alone_answers_does_not_convince_a_member_that_it_never_joined():
    leaver = Leaver()
    leaver.hear([LIAR], 1)
    assert leaver.outcome(2 * QUIET_SECONDS) is None
    assert "too few voters confirm its copy of the ledger. Keep its folder" in leaver.outcome(
        PATIENCE[Wait.PAUSE]
    )


def test_a_member_that_has_left_takes_only_a_block_with_a_new_notice_as_proof(monkeypatch):
    swarm = WatchedSwarm(8)
    swarm.advance(2)
    swarm.leave([leaver := swarm.hosts[7]], 30, for_good=True)
    swarm.start(leaver)
    swarm.feed(leaver, fx.Leave(for_good=True))
    with monkeypatch.context() as unheard:
        unheard.setattr(Attendance, "knock", lambda _: None)
        assert outcome(swarm, leaver, 5) is None and leaver.peer.leaving.wait is Wait.NOTICE
    assert outcome(swarm, leaver, 5) == ""


@pytest.mark.parametrize("asker", ["applicant", "former member"])
def test_a_leave_waits_for_a_request_to_join_that_the_voters_still_hold(asker):
    swarm = WatchedSwarm(2 if asker == "applicant" else 3)
    swarm.advance(2)
    swarm.leave(swarm.hosts[2:], 30, for_good=True)
    for voter in swarm.hosts[:2]:
        voter.profile.gradient_seconds = 30
    swarm.wait(5)
    swarm.join(Profile()) if asker == "applicant" else swarm.start(swarm.hosts[2])
    swarm.expect(lambda: swarm.noted("asking") or asker != "applicant", 5)
    swarm.restart([host := swarm.hosts[2]])
    swarm.feed(host, fx.Leave(for_good=True, requested_at=swarm.view.last_height))
    assert outcome(swarm, host, 300) == ""
    for voter in swarm.hosts[:2]:
        voter.profile.gradient_seconds = Profile().gradient_seconds
    swarm.advance(5, seconds=300)
    assert swarm.view.has_left(2)


def test_a_leave_by_the_last_member_awake_fails_and_works_once_another_is_back():
    swarm = WatchedSwarm(2)
    swarm.advance(2)
    sleeper, last = swarm.hosts
    swarm.leave([sleeper], 30)
    swarm.feed(last, fx.Leave(for_good=True))
    assert "Keep its folder" in outcome(swarm, last, 2 * PATIENCE[Wait.PAUSE])
    for host in swarm.hosts:
        swarm.start(host)
    swarm.feed(last, fx.Leave(for_good=True))
    assert outcome(swarm, last, 30) == ""
    swarm.advance(3)


def the_liar_enters(swarm, entry):
    for number in HONEST:
        swarm.feed(swarm.hosts[number], fx.Received(LIAR, Submit(entry)))
    swarm.advance(5)


def test_an_announcement_from_before_a_restore_does_not_undo_a_leave():
    swarm = WatchedSwarm(8)
    swarm.advance(2, swarm.hosts)
    leaver, backup = swarm.hosts[7], swarm.hosts[7].store.copy()
    swarm.advance(5, swarm.hosts)
    leaver.peer.ctx.options = replace(leaver.peer.ctx.options, name="held back")
    (held_back,) = leaver.peer._attendance.entries()
    swarm.crash(leaver)
    leaver.store, leaver.profile.delay_seconds = backup, 1
    swarm.start(leaver)
    swarm.leave([leaver], 30, for_good=True)
    the_liar_enters(swarm, held_back)
    assert swarm.view.has_left(7)


def test_a_leave_in_slow_steps_voids_a_request_that_no_block_took_within_a_few_steps():
    swarm = WatchedSwarm(2)
    host = swarm.join(Profile())
    swarm.feed(host, fx.Leave(for_good=True, requested_at=1))
    for voter in swarm.hosts:
        voter.profile.gradient_seconds = 40
    assert outcome(swarm, host, 1000) == ""
    assert swarm.step <= 5 and swarm.view.has_left(2)


@pytest.mark.parametrize(
    ("min_peers", "steps", "said"), [(1, 2, ""), (1, 80, "never joined"), (8, 0, ""), (9, 0, "")]
)
def test_a_request_that_a_liar_has_held_back_admits_nobody_who_has_left(min_peers, steps, said):
    swarm = WatchedSwarm(7, rules={"min_peers": min_peers})
    for voter in swarm.hosts:
        voter.profile.gradient_seconds = 1
    swarm.advance(min(steps, 2), swarm.hosts)
    swarm.expect(lambda: swarm.view.last_height)
    host, height = swarm.join(Profile()), swarm.view.last_height
    request = host.peer.ctx.membership.application(host.address, height)
    swarm.crash(host)
    swarm.advance(steps, seconds=600)
    swarm.start(host)
    swarm.feed(host, fx.Leave(for_good=True, requested_at=height))
    complaint = outcome(swarm, host, 60)
    assert said in complaint and bool(said) == bool(complaint)
    for number in HONEST:
        swarm.feed(swarm.hosts[number], fx.Received(LIAR, Submit(request)))
    swarm.wait(10)
    assert len(swarm.view.membership.members) == 7 if said else swarm.view.has_left(7)


@pytest.mark.parametrize("restarted", [False, True])
def test_a_leave_voids_a_request_whose_log_is_lost(tmp_path, restarted):
    swarm = WatchedSwarm(7)
    swarm.advance(2, swarm.hosts)
    host, view = swarm.join(Profile()), swarm.view
    request = host.peer.ctx.membership.application(host.address, view.last_height)
    swarm.crash(host)
    swarm.start(host)
    if restarted:
        (tmp_path / "events.jsonl").write_text(f'{{"event":"started","height":{view.state.height}}}\n')
    asked = last_request(tmp_path / "events.jsonl", view.state.height)
    swarm.feed(host, fx.Leave(for_good=True, requested_at=asked))
    assert outcome(swarm, host, 60) == ""
    for number in HONEST:
        swarm.feed(swarm.hosts[number], fx.Received(LIAR, Submit(request)))
    swarm.wait(2)
    assert swarm.view.has_left(7)


@pytest.mark.parametrize("peers", [10, 7])
def test_a_voter_that_denies_having_the_last_step_keeps_no_leaver_while_steps_go_on(peers):
    """The leaver is linked to less than a quorum, and somebody keeps asking it. Of 7 it keeps its seat."""
    swarm = WatchedSwarm(peers, hidden=set(range(peers)) - {0, 1, LIAR}, gradient=0.5)
    leaver, liar = swarm.hosts[5], swarm.hosts[LIAR].peer.follower
    swarm.advance(3, swarm.hosts)
    status = liar.sync._status
    liar.sync._status = lambda: structs.replace(status(), held_step=0)
    swarm.feed(leaver, fx.Leave())
    for _ in range(20):
        swarm.feed(leaver, fx.Received(0, Want(bytes(32))))
        swarm.wait(1)
    assert swarm.noted("departed", leaver) and leaver.stop
