"""Members who sleep, with notice or without."""

import gc
import weakref
from functools import partial

import pytest
from msgspec.structs import replace
from swarmgrad.protocol.step.checker import Checker
from swarmgrad.protocol.step.coin import Coin

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.rules.state import clock
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.messages import Submit, read_sent
from swarmgrad.protocol.types.net_messages import Routed
from swarmgrad.protocol.types.sync_messages import Poll


@pytest.mark.parametrize("seconds", [120, 3600])
def test_slow_steps_go_on_while_members_fall_asleep_one_by_one(seconds, monkeypatch):
    """Three of nine go, an hour apart, and the floor needs only five awake."""
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 20)
    swarm = WatchedSwarm(9, options={"floats": 64})
    for host in swarm.hosts:
        host.profile.gradient_seconds = seconds
    assert swarm.run_until(lambda: swarm.step >= 2, 20 * seconds)
    for host in swarm.hosts[-3:]:
        swarm.crash(host)
        swarm.wait(3600)
    swarm.advance(1, seconds=4 * seconds)


def polls_in(swarm, seconds, hosts=None):
    """Those that go through relays."""
    sent = swarm.sent(Routed)
    swarm.wait(seconds)
    own = (told for host, _, told in sent if host in (hosts or swarm.hosts))
    return sum(isinstance(read_sent(told.signed), Poll) for told in own)


def test_a_long_round_does_not_keep_the_state_after_each_beat(monkeypatch):
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 20)
    swarm, views = WatchedSwarm(4, gradient=3600, options={"floats": 64, "local_steps": 8}), weakref.WeakSet()
    for _ in range(60):
        swarm.wait(21)
        views.add(swarm.hosts[0].peer.ctx.view)
    gc.collect()
    assert len(swarm.checker.blocks) >= 60
    assert len(views) <= 12


def test_nobody_takes_the_wait_for_a_beat_for_a_pause():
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
    assert polls[2] < polls[0] / 20
    swarm.restart(sleepers)
    swarm.advance(1, [asker], seconds=10)


def test_a_relay_that_has_slept_for_hours_is_dialled_as_soon_as_it_is_back(monkeypatch):
    """Those behind NAT have dialled it all night, and it cannot dial them."""
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 10)
    swarm = WatchedSwarm(20, hidden=range(4, 20), gradient=1e5, options={"floats": 64})
    for host in swarm.hosts:
        host.profile.backs_off = True
    relay, hidden = swarm.hosts[3], swarm.hosts[4:13]
    swarm.wait(5)
    swarm.leave([relay, *swarm.hosts[13:]], 60)
    swarm.wait(7200)
    swarm.restart([relay])
    assert swarm.run_until(lambda: relay.number not in swarm.checker.view.state.membership.away, 120)
    swarm.wait(5)
    assert all(host.number in relay.links for host in hidden)


@pytest.fixture
def pledging(monkeypatch, short_leads):
    """Each gradient outlasts several leaders."""
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 10)
    swarm = WatchedSwarm(27, gradient=70, options={"floats": 64})
    swarm.advance(2, seconds=1500)
    assert swarm.checker.view.pledging
    return swarm


def test_a_long_step_does_without_a_coin_that_never_comes(pledging, monkeypatch):
    monkeypatch.setattr(Coin, "on_part", lambda *_: None)
    pledging.advance(1, seconds=8 * 70)


def test_a_long_step_replaces_a_checker_that_votes_but_never_reports(pledging, monkeypatch):
    note = Checker._note

    def shirk(self, author, root):
        if self._stage.ctx.me != 5 or author == 5:
            note(self, author, root)

    monkeypatch.setattr(Checker, "_note", shirk)
    pledging.advance(1, seconds=7 * 70)


def test_a_coin_outlasts_its_keepers(pledging):
    pledging.wait(100)
    view = pledging.checker.view
    key = view.state.training.key
    pledging.leave([pledging.hosts[peer] for peer in key.keepers[: key.needed + 1]], 60)
    pledging.wait(10)
    assert view.pledged and pledging.checker.view.opened > view.opened
    assert all(host.peer._cell.coin.drawn for host in pledging.hosts if host.peer)


@pytest.mark.parametrize(("late", "turns"), [(1, 5.5), (7, 7.5)])
def test_no_new_leader_waits_again_for_gradients_that_came_too_late(pledging, late, turns):
    for host in pledging.hosts[-late:]:
        host.profile.gradient_seconds = 4.2 * 70
    pledging.advance(1, seconds=turns * 70)


def test_a_key_whose_keepers_have_left_is_renewed_in_a_few_steps():
    swarm = WatchedSwarm(40, gradient=0.3, options={"floats": 64})
    swarm.advance(2)
    old = swarm.checker.view.state.training.key
    swarm.leave([swarm.hosts[peer] for peer in old.keepers[: old.needed + 1]], 60)
    swarm.advance(9 - swarm.step)
    assert swarm.checker.view.pledging


def at_the_floor(members, awake, **options):
    swarm = WatchedSwarm(members, delay=0.04, gradient=1, options={"floats": 64}, **options)
    for host in swarm.hosts:
        host.profile.backs_off, host.profile.punch_odds = True, 0.8
    swarm.advance(1)
    swarm.leave(swarm.hosts[awake:], 60)
    return swarm


def test_a_bare_quorum_behind_nat_takes_steps_whose_inputs_are_mostly_honest():
    swarm = at_the_floor(40, 15, hidden=range(3, 40))
    swarm.advance(4)
    view, works = swarm.checker.view, [block.work for block in swarm.checker.blocks if block.work]
    assert view.quorum == 15
    assert all(bitmap.count(part.contributors) > 2 * view.hostile for work in works for part in work.slices)


@pytest.mark.parametrize("seed", range(6))
def test_leavers_stay_while_silent_attackers_make_their_votes_needed(seed):
    """Of 16 voters three are silent and three leave, so the quorum of 11 goes unless the seats change."""
    swarm = at_the_floor(20, 16, hidden=range(5, 20), hostile=[1, 2, 3], attack="silent", seed=seed)
    swarm.leave(swarm.hosts[13:16], 60)
    swarm.advance(2)


REGROUPS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="each change of seats regroups")


@pytest.mark.parametrize(("seconds", "steps"), [(15, 3), pytest.param(5, 7, marks=REGROUPS)])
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its stand-in begins the round again")
def test_a_round_is_hardly_late_when_one_checker_goes_near_its_end(monkeypatch):
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 10)
    swarm = WatchedSwarm(8, gradient=600, options={"floats": 64, "local_steps": 8})
    swarm.advance(1, seconds=9000)
    calm, view = swarm.advance(1, seconds=9000), swarm.checker.view
    swarm.wait(500)
    swarm.crash(swarm.hosts[next(view.lines.line(min(view.authors)))])
    assert 500 + swarm.advance(1, seconds=9000) < calm / 0.85


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only timeouts lead to the redraw")
def test_a_small_committee_behind_nat_that_loses_its_majority_costs_at_most_one_step():
    for seed in range(3):
        rules = {"hostile_percent": 5}
        swarm = WatchedSwarm(24, hidden=range(4, 24), delay=0.04, gradient=3, seed=seed, rules=rules)
        for host in swarm.hosts:
            host.profile.punch_odds = 0.8
        swarm.advance(3)
        calm, committee = swarm.advance(3) / 3, min(swarm.checker.view.grid.committees, key=len)
        for peer in sorted(committee)[len(committee) // 2 :]:
            swarm.crash(swarm.hosts[peer], power=True)
        assert swarm.advance(1, seconds=600) < 2 * calm


UNNOTICED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a dead link shows only after 10 s")


@pytest.mark.parametrize("seconds", [20, 15, 10, 7, pytest.param(3, marks=UNNOTICED)])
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
    attack, options = "swarmgrad.lab.attacks.network:Abstain", {"floats": 64}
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


def in_a_long_step(members, monkeypatch, **options):
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 4)
    swarm = WatchedSwarm(members, gradient=3600, options={"floats": 64}, **options)
    swarm.wait(205)
    return swarm


@pytest.mark.parametrize(("silent", "seats"), [(1, 14), (3, 11)])
def test_silence_soon_costs_a_seat_only_if_the_quorum_is_at_stake(silent, seats, monkeypatch):
    swarm = in_a_long_step(14, monkeypatch, hidden=range(3, 14))
    for host in swarm.hosts[-silent:]:
        swarm.crash(host, power=True)
    swarm.wait(75)
    assert len(swarm.checker.view.grid.voters) == seats


def test_a_voter_that_cannot_know_of_a_death_grants_an_early_interlude_but_no_regrouping(monkeypatch):
    """Where the hostile withhold their votes, a few who refused would cost its leader the round."""
    swarm = in_a_long_step(14, monkeypatch, hidden=range(3, 14))
    relay, hidden = swarm.hosts[0].peer, swarm.hosts[5].peer
    assert hidden._departures.allows_hurry(hidden.ctx.view, harmless=True)
    assert not hidden._departures.allows_hurry(hidden.ctx.view)
    assert not relay._departures.allows_hurry(relay.ctx.view, harmless=True)


def test_nobody_relies_on_the_votes_of_members_that_come_and_go(monkeypatch):
    """Of eight spare votes, three are gone with such members and three with others."""
    swarm = in_a_long_step(26, monkeypatch)
    fickle = swarm.hosts[-3:]
    swarm.leave(fickle, 60)
    swarm.wait(30)
    swarm.restart(fickle)
    assert swarm.run_until(lambda: not swarm.checker.view.state.membership.away, 60)
    swarm.leave(swarm.hosts[-6:], 60)
    assert len(swarm.checker.view.grid.voters) == 20


def test_a_presence_that_a_leader_accepts_is_not_too_old_for_its_block(monkeypatch):
    swarm = in_a_long_step(4, monkeypatch)
    ctx, blocks = swarm.hosts[1].peer.ctx, len(swarm.checker.blocks)
    oldest = clock.ticks_ago(ctx.view.state, clock.ABSENCE_TICKS)
    presence = ctx.sign(replace(ctx.membership.presence, height=oldest))
    swarm.feed(swarm.hosts[0], fx.Received(ctx.me, Submit(presence)))
    swarm.wait(21)
    assert presence in swarm.checker.blocks[blocks].entries
