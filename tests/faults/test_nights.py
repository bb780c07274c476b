"""Members who sleep, with notice or without."""

import gc
import weakref
from functools import partial

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.types.net_messages import Routed
from swarmgrad.protocol.types.sync_messages import Poll
from swarmgrad.protocol.wire import read_sent


@pytest.mark.parametrize("seconds", [120, 1200])
def test_slow_steps_go_on_while_members_fall_asleep_one_by_one(seconds, monkeypatch):
    """Three of nine go, a step apart, and the floor needs only five awake."""
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 20)
    swarm = WatchedSwarm(9, options={"floats": 64})
    for host in swarm.hosts:
        host.profile.gradient_seconds = seconds
    assert swarm.run_until(lambda: swarm.step >= 2, 20 * seconds)
    for host in swarm.hosts[-3:]:
        swarm.crash(host)
        swarm.wait(seconds)
    swarm.advance(1, seconds=4 * seconds)


def polls_in(swarm, seconds, hosts=None):
    """Those that go through relays."""
    sent = swarm.sent(Routed)
    swarm.wait(seconds)
    own = (told for host, _, told in sent if host in (hosts or swarm.hosts))
    return sum(isinstance(read_sent(told.signed), Poll) for told in own)


def test_a_long_round_does_not_keep_the_state_after_each_tick(monkeypatch):
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 20)
    swarm, views = WatchedSwarm(4, gradient=3600, options={"floats": 64, "local_steps": 8}), weakref.WeakSet()
    for _ in range(60):
        swarm.wait(21)
        views.add(swarm.hosts[0].peer.ctx.view)
    gc.collect()
    assert len(swarm.checker.blocks) >= 60
    assert len(views) <= 12


def test_nobody_takes_the_wait_for_a_tick_for_a_pause():
    swarm = WatchedSwarm(7, hidden=range(2, 7), gradient=3600, options={"floats": 64})
    swarm.wait(70)
    assert not polls_in(swarm, 60)


def test_polls_grow_rare_in_a_long_pause_which_still_ends_at_once():
    swarm = WatchedSwarm(7, hidden=range(2, 7), options={"floats": 64})
    swarm.advance(2)
    asker, sleepers = swarm.hosts[2], swarm.hosts[3:]
    for host in sleepers:
        swarm.crash(host)
    swarm.restart([asker])
    polls = [polls_in(swarm, seconds, [asker]) / seconds for seconds in (15, 465, 120)]
    assert polls[2] < min(0.5, polls[0] / 10)
    swarm.restart(sleepers)
    swarm.advance(1, [asker], seconds=10)


def test_a_relay_that_has_slept_for_long_is_dialled_as_soon_as_it_is_back(monkeypatch):
    """Those behind NAT have dialled it all night, and it cannot dial them."""
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 10)
    swarm = WatchedSwarm(20, hidden=range(4, 20), gradient=1e5, options={"floats": 64})
    for host in swarm.hosts:
        host.profile.backs_off = True
    relay, hidden = swarm.hosts[3], swarm.hosts[4:13]
    swarm.wait(5)
    swarm.leave([relay, *swarm.hosts[13:]], 60)
    swarm.wait(1800)
    swarm.restart([relay])
    assert swarm.run_until(lambda: relay.number not in swarm.view.membership.away, 120)
    swarm.wait(5)
    assert all(host.number in relay.links for host in hidden)


def at_the_floor(members, awake, **options):
    swarm = WatchedSwarm(members, delay=0.04, gradient=1, options={"floats": 64}, **options)
    for host in swarm.hosts:
        host.profile.backs_off, host.profile.punch_odds = True, 0.8
    swarm.advance(1)
    swarm.leave(swarm.hosts[awake:], 60)
    return swarm


def test_a_bare_quorum_behind_nat_takes_steps():
    swarm = at_the_floor(40, 15, hidden=range(3, 40))
    swarm.advance(4)
    assert swarm.view.quorum == 15


@pytest.mark.parametrize("seed", range(6))
def test_leavers_stay_while_silent_attackers_make_their_votes_needed(seed):
    """Of 16 voters three are silent and three leave, so the quorum of 11 goes unless the seats change."""
    swarm = at_the_floor(20, 16, hidden=range(5, 20), hostile=[1, 2, 3], attack="silent", seed=seed)
    swarm.leave(swarm.hosts[13:16], 60)
    swarm.advance(2)


@pytest.mark.parametrize(("seconds", "steps"), [(15, 3), (5, 7)])
def test_eleven_of_twenty_take_steps_while_they_relieve_each_other(seconds, steps):
    """A calm step takes about 20 s, so the aim is 7."""
    swarm = at_the_floor(20, 11)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 4
    swarm.advance(1)
    first = swarm.step
    for turn in range(180 // seconds):
        swarm.restart([swarm.hosts[(11 + turn) % 20]])
        swarm.feed(swarm.hosts[turn % 20], fx.Leave())
        swarm.wait(seconds)
    assert swarm.step - first >= steps


UNNOTICED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a dead link shows only after 10 s")


@pytest.mark.parametrize("seconds", [20, 15, 10, 7, pytest.param(1, marks=UNNOTICED)])
def test_blocks_go_on_while_a_third_of_the_voters_is_silently_relieved_in_a_minute(seconds, monkeypatch):
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 4)
    swarm = WatchedSwarm(17, gradient=3600, rules={"hostile_percent": 8}, options={"floats": 64})
    swarm.wait(5)
    swarm.leave(swarm.hosts[12:], 60)
    swarm.wait(200)
    for turn in range(5):
        swarm.restart([swarm.hosts[12 + turn]])
        swarm.crash(swarm.hosts[turn], power=True)
        swarm.wait(seconds)
    blocks = len(swarm.checker.blocks)
    assert swarm.run_until(lambda: len(swarm.checker.blocks) > blocks, 120)


@pytest.mark.parametrize("way", ["freeze", "leave"])
def test_steps_go_on_while_members_go_beside_attackers_who_withhold_their_votes(way, monkeypatch):
    """Of nine spare votes four are hostile, so the quorum is gone by the time that five show as lost."""
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 2)
    attack, options = "abstain", {"floats": 64}
    swarm = WatchedSwarm(28, hostile=range(4), attack=attack, delay=0.04, gradient=6, options=options)
    calm = swarm.advance(1)
    for turn, host in enumerate(swarm.hosts[-8:]):
        leaves = way == "leave" and not turn % 2
        swarm.at(
            8 * turn,
            partial(swarm.feed, host, fx.Leave()) if leaves else partial(swarm.crash, host, power=True),
        )
    for _ in range(3):
        swarm.advance(1, seconds=3 * calm)


def test_blocks_go_on_while_over_a_third_die_in_turn_beside_attackers_who_withhold_their_votes(monkeypatch):
    """Only three honest votes are spare, so a silent seat must go before three more members have died."""
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 4)
    swarm = WatchedSwarm(17, hostile=range(2), attack="abstain", gradient=3600, options={"floats": 64})
    for host in swarm.hosts[-6:]:
        swarm.wait(20)
        swarm.crash(host, power=True)
    swarm.wait(20)
    blocks = len(swarm.checker.blocks)
    assert swarm.run_until(lambda: len(swarm.checker.blocks) > blocks, 120)
