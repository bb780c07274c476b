"""Slow links, comings and goings, and a pause should cost an honest swarm no finished work.

Each test also runs without its trigger, and then passes.
"""

from functools import partial
from statistics import mean

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.rules.membership.membership import layout_is_ready
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.types.statements import Holdings


def known(value, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(value, marks=mark)


@pytest.fixture(autouse=True)
def rare_heartbeats(monkeypatch):
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 4)


def with_two_million_floats(peers, gradient=1, **rules):
    return WatchedSwarm(
        peers, gradient=gradient, delay=0.04, rules=rules, options={"floats": 4096}, scale=500
    )


def set_uplinks(swarm, mbit):
    for host in swarm.hosts:
        host.profile.upload_bytes_per_second = mbit * 1e6 / 8


@pytest.mark.parametrize("sleeping", [False, True])
def test_distant_members_that_sleep_in_turn_keep_a_third_of_their_pace(sleeping):
    rules, options = {"few_train": True}, {"floats": 64}
    swarm = WatchedSwarm(20, hidden=range(4, 20), delay=0.3, gradient=0.2, rules=rules, options=options)
    swarm.advance(2)
    calm, first, blocks = swarm.advance(2) / 2, swarm.step, len(swarm.checker.blocks)
    for turn in range(20):
        if sleeping:
            swarm.feed(host := swarm.hosts[4 + turn % 16], fx.Leave())
            swarm.at(20, partial(swarm.restart, [host]))
        swarm.wait(3)
    if len(swarm.checker.blocks) - blocks < 60 / calm / 2:
        pytest.fail("blocks have stopped too")
    assert swarm.step - first >= 60 / calm / 3


def distant(way, seed):
    """The swarm, and the seconds of its calm step."""
    rules, options = {"few_train": way == "few"}, {"floats": 64, "local_steps": 4 if way == "rounds" else 1}
    swarm = WatchedSwarm(
        20, hidden=range(4, 20), delay=0.3, gradient=0.2, seed=seed, rules=rules, options=options
    )
    swarm.advance(2)
    return swarm, swarm.advance(4) / 4


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("way", ["all", "few", "rounds"])
def test_one_handover_after_another_adds_little_to_each_step(way, seed):
    """A beat takes about half of such a step, and most handovers need one."""
    swarm, calm = distant(way, seed)
    blocks, seatings, steps = len(swarm.checker.blocks), set(), []
    for turn in range(25):
        host = swarm.hosts[4 + turn % 16]
        swarm.at(3 * turn, partial(swarm.feed, host, fx.Leave()))
        swarm.at(3 * turn + 20, partial(swarm.restart, [host]))
    while sum(steps) < 70:
        steps.append(swarm.advance(1))
        seatings.add(swarm.checker.view.grid.voters)
    restarts = sum(not (block.work or block.interlude) for block in swarm.checker.blocks[blocks:])
    assert max(steps) < 3 * calm and mean(steps) < 2 * calm
    assert restarts <= 2 and len(seatings) >= 5


def test_hurried_interludes_repeat_no_reports():
    swarm = WatchedSwarm(20, delay=0.04, gradient=60, rules={"few_train": False}, options={"floats": 64})
    assert swarm.run_until(lambda: len(swarm.noted("computed")) == 20, 100)
    swarm.wait(5)
    reports, blocks = swarm.sent(Holdings), len(swarm.checker.blocks)
    for host in swarm.hosts[-4:]:
        swarm.feed(host, fx.Leave())
    assert swarm.run_until(lambda: layout_is_ready(swarm.checker.view), 5)
    assert len(swarm.checker.blocks) - blocks >= 2
    assert len({host for host, _, _ in reports}) <= 1, "only the last leader is at the next height"


@pytest.mark.parametrize("mbit", [20, 0.4])
def test_a_calm_swarm_gives_up_no_exchange_whose_inputs_are_travelling(mbit):
    swarm = with_two_million_floats(14, few_train=False)
    set_uplinks(swarm, mbit)
    swarm.advance(1, seconds=2000)
    assert not any(block.redraw for block in swarm.checker.blocks)


@pytest.mark.parametrize("mbit", [10, 0.25])
def test_slower_uplinks_carry_hardly_more_bytes_for_a_step(mbit):
    def sent(mbit):
        swarm = with_two_million_floats(20, few_train=True)
        set_uplinks(swarm, mbit)
        swarm.run_until(lambda: swarm.step, 600)
        return sum(host.sent_bytes for host in swarm.hosts)

    assert sent(mbit) < 1.5 * sent(20)


@pytest.mark.parametrize("leavers", [0, 2])
def test_checkers_that_leave_restart_no_exchange_whose_inputs_are_travelling(leavers):
    swarm = with_two_million_floats(20, gradient=60, few_train=True)
    set_uplinks(swarm, 20)
    swarm.advance(1, swarm.hosts, seconds=2000)
    set_uplinks(swarm, 0.02)
    trainers = swarm.checker.view.authors

    def all_have_computed():
        return sum(note["step"] == 2 for note in swarm.noted("computed")) == len(trainers)

    if not swarm.run_until(all_have_computed, 300):
        pytest.fail("the inputs are not on their way")
    blocks = len(swarm.checker.blocks)
    checkers = [host for host in swarm.hosts if host.number not in trainers]
    for turn in range(3):
        if turn < leavers:
            swarm.feed(checkers.pop(), fx.Leave())
        swarm.wait(22)
    beats = [block for block in swarm.checker.blocks[blocks:] if not (block.work or block.redraw)]
    if not beats:
        pytest.fail("no beat came")
    assert all(beat.interlude for beat in beats)


@pytest.mark.parametrize("paused", [False, True])
def test_voters_that_die_minutes_apart_do_not_take_the_quorum(paused):
    swarm = WatchedSwarm(5, gradient=20, options={"floats": 64})
    swarm.advance(2, seconds=600)
    if paused:
        swarm.propose(then="pause")
        if not swarm.run_until(lambda: swarm.checker.view.state.amendments.paused_at, 600):
            pytest.fail("it did not pause")
    for host in swarm.hosts[3:]:
        swarm.crash(host, power=True)
        swarm.wait(300)
    assert swarm.checker.view.is_quorum(range(3))


def test_a_pause_behind_nat_frees_silent_seats_expires_nobody_and_comes_to_rest():
    rules = {"expiry_days": 100 / roll.DAY_SECONDS}
    swarm = WatchedSwarm(10, hidden=range(2, 10), rules=rules, options={"floats": 64})
    swarm.advance(2)
    swarm.propose(then="pause")
    assert swarm.run_until(lambda: swarm.checker.view.state.amendments.paused_at, 600)
    for host in swarm.hosts[7:]:
        swarm.crash(host, power=True)
        swarm.wait(300)
    view = swarm.checker.view
    assert view.grid.voters == set(range(7)) and roll.size(view.state) == 10
    swarm.wait(300)
    assert swarm.checker.view.height == view.height


@pytest.mark.parametrize("seed", [0, 5, known(10, "only timeouts tell who is dead")])
def test_beats_do_not_keep_a_bare_quorum_from_its_redraw(seed, monkeypatch):
    """A committee has lost its majority, and no round can end without its own leader's vote."""
    monkeypatch.undo()
    swarm = WatchedSwarm(7, hidden=range(2, 7), seed=seed)
    swarm.advance(2, swarm.hosts)
    swarm.leave(swarm.hosts[:5], 60)
    for host in swarm.hosts[5:]:
        swarm.crash(host)
    for host in swarm.hosts[:5]:
        swarm.start(host)
    goal = swarm.step + 3
    assert swarm.run_until(lambda: swarm.step >= goal, 90)


def test_leavers_stay_beyond_their_minute_for_a_handover_whose_blocks_still_come(monkeypatch):
    monkeypatch.undo()
    swarm = WatchedSwarm(14, gradient=3600, delay=2, options={"floats": 64})
    swarm.wait(150)
    assert swarm.leave(swarm.hosts[8:], 120) > 60
    assert swarm.checker.view.is_quorum(range(8))


@pytest.mark.parametrize(("peers", "leavers"), [(4, 2), (6, 3), (10, 4)])
def test_leavers_whom_the_quorum_needs_hand_over_before_a_shutdown_kills_them(peers, leavers):
    assert outlasts_a_shutdown(peers, leavers)


@pytest.mark.parametrize("deaths", [1, 2])
def test_voters_may_die_while_a_handover_waits_for_a_step(deaths):
    assert outlasts_a_shutdown(10, 2, deaths)


def outlasts_a_shutdown(peers, leavers, deaths=0):
    """It begins early in an exchange of about 20 s, and kills the leavers 10 s later."""
    swarm = with_two_million_floats(peers, few_train=False)
    set_uplinks(swarm, 2.5)
    swarm.advance(3, seconds=900)
    swarm.wait(2)
    for host in swarm.hosts[-leavers:]:
        swarm.feed(host, fx.Leave())
    swarm.wait(4)
    for host in swarm.hosts[:deaths]:
        swarm.crash(host, power=True)
    swarm.wait(6)
    for host in swarm.hosts[-leavers:]:
        if host.peer:
            swarm.crash(host)
    goal = swarm.step + 2
    return swarm.run_until(lambda: swarm.step >= goal, 200)


def test_a_few_deaths_end_no_exchange_while_the_hostile_share_still_votes():
    """Four of nine spare votes go, which would leave one if four attackers withheld theirs."""
    swarm = WatchedSwarm(28, delay=0.04, gradient=4, rules={"few_train": False}, options={"floats": 64})
    swarm.advance(3, seconds=300)
    swarm.wait(7)
    blocks = len(swarm.checker.blocks)
    for host in swarm.hosts[-4:]:
        swarm.crash(host)
    swarm.advance(1)
    assert all(block.work or block.interlude for block in swarm.checker.blocks[blocks:])


@pytest.mark.parametrize("seed", range(2))
def test_attackers_who_keep_taking_back_their_notices_hold_up_no_step(seed, monkeypatch):
    """A calm step takes 46 s and three blocks."""
    monkeypatch.setattr("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 2)
    attack, options = "swarmgrad.lab.attacks.entries:Flirt", {"floats": 64}
    swarm = WatchedSwarm(
        28, hostile=range(24, 28), attack=attack, delay=0.04, gradient=8, seed=seed, options=options
    )
    for _ in range(3):
        swarm.advance(1, seconds=60)
    assert 3 * 3 < len(swarm.checker.blocks) < 3 * 20
