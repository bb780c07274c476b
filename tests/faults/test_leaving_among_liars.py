"""A liar tries to undo a leave, and to make a leaver trust an old ledger."""

from types import SimpleNamespace

import pytest

from swarmgrad.errors import UserError
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node import attendance
from swarmgrad.node.farewell import DOWNLOAD_SECONDS, LAST_BLOCKS_SECONDS, PAUSE_SECONDS, Farewell
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.types.blocks import Signed
from swarmgrad.protocol.types.messages import Status, Submit
from swarmgrad.protocol.types.statements import Presence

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


class Leaver:
    """A late joiner that has lost its ledger. The test says what it hears, and when."""

    def __init__(self, monkeypatch):
        swarm = WatchedSwarm(7)
        host = swarm.join(Profile())
        assert swarm.run_until(lambda: swarm.contributed(host), 60)
        swarm.restart([host], wipe=True)
        self.peer, self.now = host.peer, 0.0
        self.farewell = Farewell(self.peer.ctx, self.now)
        monkeypatch.setattr(attendance, "time", SimpleNamespace(monotonic=lambda: self.now))

    def hear(self, peers, height):
        for peer in peers:
            self.peer.ctx.links.add(peer)
            self.peer.handle(fx.Received(peer, Status("tell", height), None), self.peer.ctx.now)

    def is_done_within(self, seconds):
        for _ in range(round(10 * seconds)):
            self.now += 0.1
            if attendance._Listener.has_left(self.peer, self.farewell):
                return True
        return False


def test_a_liar_that_answers_first_does_not_convince_a_member_that_it_never_joined(monkeypatch):
    leaver = Leaver(monkeypatch)
    leaver.hear([LIAR], 1)
    assert not leaver.is_done_within(0.5)
    leaver.hear(HONEST, 200)
    assert not leaver.is_done_within(3 * LAST_BLOCKS_SECONDS)


def test_a_stranger_that_keeps_falling_behind_still_learns_that_it_never_joined(monkeypatch):
    leaver = Leaver(monkeypatch)
    with pytest.raises(UserError, match="never joined"):
        for height in [1, 200] * 4:
            leaver.hear(HONEST, height)
            assert not leaver.is_done_within(LAST_BLOCKS_SECONDS / 3)


def test_a_liar_that_alone_answers_does_not_convince_a_member_that_it_never_joined(monkeypatch):
    leaver = Leaver(monkeypatch)
    leaver.hear([LIAR], 1)
    assert not leaver.is_done_within(2 * LAST_BLOCKS_SECONDS)
    with pytest.raises(UserError, match=r"too few voters confirm.*Keep its folder"):
        leaver.is_done_within(PAUSE_SECONDS)


def test_a_leave_waits_while_it_gains_on_the_run_and_fails_once_it_is_outrun():
    swarm = WatchedSwarm(2)
    farewell = Farewell(swarm.hosts[1].peer.ctx, 0)

    def ask(turn, lag):
        swarm.advance(1, swarm.hosts)
        said = {"abreast": False, "behind": True, "paused": False, "level_voters": 0}
        assert not farewell.is_done(turn * DOWNLOAD_SECONDS / 3, lag=lag, **said)

    for turn in range(12):
        ask(turn, 1000 - turn)
    with pytest.raises(UserError, match=r"faster than they arrive.*Keep its folder"):
        for turn in range(12, 20):
            ask(turn, 1000 + turn)


@pytest.mark.parametrize("restarted", [False, True])
def test_one_voter_is_believed_only_about_a_leave_that_has_just_been_signed(restarted):
    swarm = WatchedSwarm(8)
    swarm.advance(2)
    swarm.feed(leaver := swarm.hosts[7], fx.Leave(for_good=True))
    assert swarm.run_until(lambda: 7 not in leaver.peer.ctx.view.grid.voters, 30)
    swarm.wait(0.02)
    if restarted:
        swarm.restart([leaver])
    farewell, said = Farewell(leaver.peer.ctx, 0), {"abreast": True, "behind": False, "paused": False}
    assert farewell.is_done(1, level_voters=1, **said) != restarted
    assert farewell.is_done(2, level_voters=3, **said)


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
    swarm.feed(host, fx.Leave(for_good=True))
    farewell = Farewell(host.peer.ctx, swarm.now, swarm.noted("asking", host)[-1]["height"])
    said = {"abreast": True, "behind": False, "paused": False, "level_voters": 2}
    assert swarm.run_until(lambda: farewell.is_done(swarm.now, **said), 300)
    swarm.crash(host)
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

    def leaves(seconds):
        ctx = last.peer.ctx
        farewell, said = Farewell(ctx, swarm.now), {"behind": False, "paused": False, "level_voters": 1}
        return swarm.run_until(lambda: farewell.is_done(swarm.now, abreast=bool(ctx.links), **said), seconds)

    with pytest.raises(UserError, match="take its seat"):
        leaves(2 * PAUSE_SECONDS)
    swarm.start(sleeper)
    assert leaves(30)
    swarm.crash(last)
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


def test_a_leave_in_slow_steps_says_how_long_a_request_that_no_block_took_stays_valid():
    swarm = WatchedSwarm(2)
    host = swarm.join(Profile())
    swarm.feed(host, fx.Leave(for_good=True))
    for voter in swarm.hosts:
        voter.profile.gradient_seconds = 40
    farewell = Farewell(host.peer.ctx, swarm.now, 1)
    said = {"abreast": True, "behind": False, "paused": False, "level_voters": 2}
    with pytest.raises(UserError, match=r"stays valid up to block 65\. Keep its folder"):
        swarm.run_until(lambda: farewell.is_done(swarm.now, **said), 1000)


NEVER_STALE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no block ages the request")


@pytest.mark.parametrize("min_peers", [1, pytest.param(8, marks=NEVER_STALE)], ids=["begun", "not begun"])
def test_a_request_that_a_liar_has_held_back_admits_nobody_who_was_told_that_it_never_joined(min_peers):
    swarm, steps = WatchedSwarm(7, rules={"min_peers": min_peers}), 2 if min_peers == 1 else 0
    swarm.advance(steps, swarm.hosts)
    host, height = swarm.join(Profile()), swarm.checker.view.height
    request = host.peer.ctx.membership.application(host.address, height)
    swarm.feed(host, fx.Leave(for_good=True))
    swarm.advance(steps)
    farewell = Farewell(host.peer.ctx, swarm.now, height)
    said = {"abreast": True, "behind": False, "paused": False, "level_voters": 6}
    with pytest.raises(UserError, match="never joined"):
        swarm.run_until(lambda: farewell.is_done(swarm.now, **said), 60)
    swarm.crash(host)
    the_liar_enters(swarm, request)
    assert len(swarm.checker.view.state.membership.members) == 7
