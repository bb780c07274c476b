"""A liar tries to undo a leave, and to make a leaver trust an old ledger."""

import pytest
from swarmgrad.protocol.attendance.resignation import DOWNLOAD_SECONDS, LAST_BLOCKS_SECONDS, PAUSE_SECONDS

from swarmgrad.cli.endings import explain
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.events import last_request
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.lifecycle import Wait
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.types.joining import Presence
from swarmgrad.protocol.types.messages import Submit
from swarmgrad.protocol.types.records import Signed
from swarmgrad.protocol.types.sync_messages import Status

LIAR, HONEST = 6, range(6)


@pytest.mark.parametrize("for_good", [True, False])
def test_a_leaver_that_has_moved_signs_nothing_that_could_bring_it_back(for_good):
    swarm = WatchedSwarm(8)
    swarm.advance(2)
    leaver, signed = swarm.hosts[7], swarm.sent(Presence)
    leaver.peer.ctx.membership.reached = False
    swarm.feed(leaver, fx.Leave(for_good))
    # As when the liar has hung up and is called again. The ledger takes any later presence for a return.
    leaver.peer._neighbourhood.addresses.tell(LIAR)
    swarm.leave([leaver], 30, for_good=for_good)
    assert {presence.leaving for host, _, presence in signed if host is leaver} == {True}
    assert roll.has_left(swarm.checker.view.state, 7) == for_good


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
    assert leaver.outcome(3 * LAST_BLOCKS_SECONDS) is None


def test_a_stranger_that_keeps_falling_behind_still_learns_that_it_never_joined():
    leaver, outcomes = Leaver(), []
    for height in [1, 200] * 4:
        leaver.hear(HONEST, height)
        outcomes.append(leaver.outcome(LAST_BLOCKS_SECONDS / 3))
    (said,) = set(outcomes) - {None}
    assert "never joined" in said


def test_a_liar_that_alone_answers_does_not_convince_a_member_that_it_never_joined():
    leaver = Leaver()
    leaver.hear([LIAR], 1)
    assert leaver.outcome(2 * LAST_BLOCKS_SECONDS) is None
    assert "too few voters confirm its copy of the ledger. Keep its folder" in leaver.outcome(PAUSE_SECONDS)


def test_a_leave_waits_while_it_gains_on_the_run_and_fails_once_it_is_outrun():
    swarm = WatchedSwarm(2)
    for voter in swarm.hosts:
        voter.profile.gradient_seconds = 5
    host, turning = swarm.hosts[1], 4 * DOWNLOAD_SECONDS
    host.peer._sync.lag = lambda _: 1000 + round(abs(swarm.now - turning))
    swarm.feed(host, fx.Leave(for_good=True))
    assert outcome(swarm, host, turning) is None
    assert "faster than they arrive. Keep its folder" in outcome(swarm, host, 2.5 * DOWNLOAD_SECONDS)


@pytest.mark.parametrize("restarted", [False, True])
def test_one_voter_is_believed_only_about_a_leave_that_has_just_been_signed(restarted):
    swarm = WatchedSwarm(8)
    swarm.advance(2)
    leaver = swarm.hosts[7]
    if restarted:
        swarm.leave([leaver], 30, for_good=True)
        swarm.start(leaver)
    leaver.peer._sync.level_with = lambda _: 1
    swarm.feed(leaver, fx.Leave(for_good=True))
    if restarted:
        assert outcome(swarm, leaver, 5) is None and leaver.peer.attendance.wait is Wait.WITNESSES
        leaver.peer._sync.level_with = lambda _: 3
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
    swarm.wait(5)
    swarm.restart([host := swarm.hosts[2]])
    swarm.feed(host, fx.Leave(for_good=True, requested_at=swarm.noted("asking", host)[-1]["height"]))
    assert outcome(swarm, host, 300) == ""
    for voter in swarm.hosts[:2]:
        voter.profile.gradient_seconds = Profile().gradient_seconds
    swarm.advance(5, seconds=300)
    assert roll.has_left(swarm.checker.view.state, 2)


def test_a_leave_by_the_last_member_awake_fails_and_works_once_another_is_back():
    swarm = WatchedSwarm(2)
    swarm.advance(2)
    sleeper, last = swarm.hosts
    swarm.leave([sleeper], 30)
    swarm.feed(last, fx.Leave(for_good=True))
    assert "take its seat" in outcome(swarm, last, 2 * PAUSE_SECONDS)
    for host in swarm.hosts:
        swarm.start(host)
    swarm.feed(last, fx.Leave(for_good=True))
    assert outcome(swarm, last, 30) == ""
    swarm.advance(3)


def the_liar_enters(swarm, entry):
    for number in HONEST:
        swarm.feed(swarm.hosts[number], fx.Received(LIAR, Submit(entry)))
    swarm.advance(5)


def test_the_gossip_of_a_former_member_does_not_put_it_back_on_the_roll():
    swarm = WatchedSwarm(8)
    swarm.advance(2)
    swarm.leave([leaver := swarm.hosts[7]], 30, for_good=True)
    swarm.advance(3)
    swarm.start(leaver)
    leaver.peer.ctx.membership.reached = False
    effects = leaver.peer.handle(fx.LinkUp(LIAR), swarm.now)
    (gossip,) = (e.message for e in effects if isinstance(e, fx.Send) and isinstance(e.message, Signed))
    swarm.crash(leaver)
    the_liar_enters(swarm, gossip)
    assert roll.has_left(swarm.checker.view.state, 7)


def test_gossip_from_before_a_restore_does_not_undo_a_leave():
    swarm = WatchedSwarm(8)
    swarm.advance(2, swarm.hosts)
    leaver, signed = swarm.hosts[7], swarm.sent(Presence)
    backup = leaver.store.copy()
    swarm.advance(5, swarm.hosts)
    gossip = leaver.peer.ctx.sign(Presence(leaver.peer.ctx.view.height, "moved:1"))
    swarm.crash(leaver)
    # It is so far away that it signs its notice before it has caught up.
    leaver.store, leaver.profile.delay_seconds = backup, 1
    swarm.start(leaver)
    swarm.feed(leaver, fx.Leave(for_good=True))
    swarm.run_until(lambda: signed, 10)
    the_liar_enters(swarm, signed[0][1].message)
    if not swarm.run_until(lambda: roll.has_left(leaver.peer.ctx.view.state, 7), 30):
        pytest.fail("it has not left")
    swarm.crash(leaver)
    the_liar_enters(swarm, gossip)
    assert roll.has_left(swarm.checker.view.state, 7)


def test_a_leave_in_slow_steps_voids_a_request_that_no_block_took_within_a_few_steps():
    swarm = WatchedSwarm(2)
    host = swarm.join(Profile())
    swarm.feed(host, fx.Leave(for_good=True, requested_at=1))
    for voter in swarm.hosts:
        voter.profile.gradient_seconds = 40
    assert outcome(swarm, host, 1000) == ""
    assert swarm.step <= 5 and roll.has_left(swarm.checker.view.state, 2)


@pytest.mark.parametrize(
    ("min_peers", "steps", "said"), [(1, 2, ""), (1, 200, "never joined"), (8, 0, ""), (9, 0, "")]
)
def test_a_request_that_a_liar_has_held_back_admits_nobody_who_has_left(min_peers, steps, said):
    swarm = WatchedSwarm(7, rules={"min_peers": min_peers})
    for voter in swarm.hosts:
        voter.profile.gradient_seconds = 1
    swarm.advance(min(steps, 2), swarm.hosts)
    host, height = swarm.join(Profile()), swarm.checker.view.height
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
    state = swarm.checker.view.state
    assert len(state.membership.members) == 7 if said else roll.has_left(state, 7)


@pytest.mark.parametrize("restarted", [False, True])
def test_a_leave_voids_a_request_whose_log_is_lost(tmp_path, restarted):
    swarm = WatchedSwarm(7)
    swarm.advance(2, swarm.hosts)
    host, view = swarm.join(Profile()), swarm.checker.view
    request = host.peer.ctx.membership.application(host.address, view.height)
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
    assert roll.has_left(swarm.checker.view.state, 7)
