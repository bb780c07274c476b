"""Comings and goings hold up neither the run nor its newcomers."""

import random

import pytest
from msgspec.structs import replace
from swarmgrad.protocol.disputes.mempool import Mempool
from swarmgrad.protocol.rules.membership import admission
from swarmgrad.protocol.rules.trials import fitness

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.core_jobs import Queue
from swarmgrad.protocol.lifecycle import Course
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.types.joining import Invitations


def training(peers, **options):
    swarm = WatchedSwarm(peers, **options)
    swarm.advance(2, swarm.hosts)
    return swarm


def goes_on(swarm, seconds):
    goal = swarm.step + 3
    return swarm.run_until(lambda: swarm.step >= goal, seconds)


def is_promoted(swarm, host):
    return any(note["peer"] == host.peer.ctx.me for note in swarm.noted("promoted", swarm.hosts[0]))


def test_liars_notices_alone_justify_no_handover():
    swarm = training(27)
    voter = swarm.hosts[0].peer
    for liar in swarm.hosts[-voter.ctx.view.hostile :]:
        notice = replace(liar.peer.ctx.membership.presence, height=voter.ctx.view.height, leaving=True)
        swarm.feed(swarm.hosts[0], fx.Received(liar.peer.ctx.me, liar.peer.ctx.sign(notice)))
    assert len(voter._departures.notices) == 4, "the notices were not heard"
    assert not voter._departures.allows_hurry(voter.ctx.view)


def test_a_slow_newcomer_does_not_keep_a_quick_one_out():
    swarm = training(7, rules={"admission": "open"})
    swarm.join(Profile(gradient_seconds=2), invited=False)
    assert swarm.run_until(lambda: swarm.checker.view.state.membership.probation, 30), (
        "the first was not admitted"
    )
    quick = swarm.join(Profile(), invited=False)
    swarm.advance(150)
    assert is_promoted(swarm, quick)


def test_an_open_run_admits_a_newcomer_after_six_visitors():
    swarm = training(1, rules={"admission": "open"})
    for _ in range(6):
        visitor = swarm.join(Profile(), invited=False)
        assert swarm.run_until(lambda v=visitor: is_promoted(swarm, v), 30), "a visitor was not promoted"
        swarm.advance(5)
        swarm.leave([visitor], 30)
    newcomer = swarm.join(Profile(), invited=False)
    swarm.advance(150)
    assert is_promoted(swarm, newcomer)


def test_six_of_seven_train_after_the_seventh_joined_at_night():
    swarm = training(6)
    swarm.leave(sleepers := swarm.hosts[2:], 30)
    swarm.advance(10)
    swarm.advance(10, [swarm.join(Profile())])
    swarm.leave(swarm.hosts[1:2], 60)
    for host in sleepers:
        swarm.start(host)
    assert goes_on(swarm, 90)


@pytest.mark.parametrize("missed", [100, 108, 116, 124])
def test_the_last_voter_waits_for_a_successor_that_is_catching_up(missed):
    swarm = training(2)
    voter, successor = swarm.hosts
    swarm.leave([successor], 30)
    voter.profile.gradient_seconds *= 2  # Each step past the checkpoint takes one of the successor's 45 s.
    swarm.advance(missed)
    successor.profile.disk_seconds = 1
    swarm.start(successor)
    swarm.wait(1)
    assert successor.links and swarm.step_of(successor) < swarm.step - 50, "it is not catching up"
    swarm.leave([voter], 600)
    successor.profile.disk_seconds = Profile().disk_seconds
    assert goes_on(swarm, 120)


@pytest.mark.parametrize("reason", ["", "a break"])
def test_the_last_voter_stays_while_its_successor_fetches_unless_it_takes_a_break(reason):
    swarm = WatchedSwarm(2, gradient=2, options={"floats": 4096}, scale=100)
    voter, successor = swarm.hosts
    swarm.advance(2)
    swarm.leave([successor], 30)
    swarm.advance(60, seconds=600)
    voter.profile.upload_bytes_per_second = 20_000
    swarm.start(successor)
    swarm.wait(1)
    swarm.feed(voter, fx.Leave(reason=reason))
    swarm.wait(190)
    assert swarm.step_of(successor) < swarm.step, "it has caught up too soon"
    assert bool(voter.peer) != bool(reason)
    if not reason:
        assert swarm.run_until(lambda: not voter.peer, 900) and goes_on(swarm, 120)


def test_leavers_hand_over_beside_silent_and_dead_voters():
    swarm = WatchedSwarm(
        40, hidden=range(9, 40), hostile=range(1, 7), attack="silent", options={"floats": 64}
    )
    swarm.advance(3, seconds=300)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 100
    swarm.wait(10)
    going = random.Random(0).sample(swarm.hosts[9:], 8)
    for host in going[:4]:
        swarm.crash(host)
    swarm.wait(5)
    for host in going[4:]:
        swarm.feed(host, fx.Leave())
    swarm.wait(60)
    assert [host.number for host in going if host.peer] == [] and len(swarm.noted("departed")) == 4


def test_a_newcomer_contributes_although_invitations_are_spare():
    swarm = training(4)
    swarm.feed(swarm.hosts[0], fx.Issued(11))
    swarm.advance(2)
    newcomer = swarm.join(Profile())
    assert swarm.run_until(lambda: len(swarm.checker.view.state.membership.members) == 5, 30), (
        "it was not admitted"
    )
    swarm.advance(40)
    assert any(
        block.work.share_of(newcomer.peer.ctx.me) for block in swarm.checker.blocks[-20:] if block.work
    )


def presence_of(host, height, **changes):
    ctx = host.peer.ctx
    return ctx.sign(replace(ctx.membership.presence, height=height, **changes))


@pytest.mark.parametrize("past", ["steady", "returned", "retracted"])
def test_members_that_come_and_go_justify_no_handover_beside_one_true_leaver(past):
    swarm = training(14)
    host, liars = swarm.hosts[0], swarm.hosts[-2:]
    departures, ctx = host.peer._departures, host.peer.ctx

    def give_notice(leavers):
        for leaver in leavers:
            notice = presence_of(leaver, ctx.view.height, leaving=True)
            swarm.feed(host, fx.Received(leaver.peer.ctx.me, notice))

    if past == "returned":
        swarm.leave(liars, 30)
        for liar in liars:
            swarm.start(liar)
        assert swarm.run_until(
            lambda: len(ctx.view.grid.voters) == 14 and not ctx.view.state.membership.away, 30
        )
    if past == "retracted":
        stays = [presence_of(liar, ctx.view.height, name="staying") for liar in liars]
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(
                ledger, "select_entries", lambda view, _, pick=ledger.select_entries: pick(view, stays)
            )
            give_notice(liars)
            # A leader selects entries only if it holds some.
            for other in swarm.hosts[1:-2]:
                notice = presence_of(liars[0], ctx.view.height, leaving=True)
                swarm.feed(other, fx.Received(liars[0].peer.ctx.me, notice))
            swarm.advance(3, [host])
        assert not departures.notices and not ctx.view.state.membership.returned_at
    give_notice([*liars, swarm.hosts[1]])
    assert len(departures.notices) == 3
    assert departures.allows_hurry(ctx.view) == (past == "steady")


@pytest.mark.parametrize("seconds", [0.05, 100])
def test_members_that_keep_coming_back_hold_up_neither_leavers_nor_steps(seconds, monkeypatch):
    swarm, own = training(20), Mempool._own
    for host in swarm.hosts:
        host.profile.gradient_seconds = seconds
    usual = swarm.advance(2, seconds=60 + 30 * seconds)

    def toggle(mempool):
        ctx = mempool._ctx
        fickle = replace(ctx.membership.presence, leaving=ctx.me not in ctx.view.state.membership.away)
        return [ctx.sign(fickle)] if ctx.me >= 17 else own(mempool)

    monkeypatch.setattr(Mempool, "_own", toggle)
    assert swarm.leave(swarm.hosts[:5], 60) < 15
    assert len(swarm.checker.view.grid.voters.intersection(range(5))) <= 1, "the floor keeps one seat"
    swarm.advance(2, seconds=5 + 4 * usual)


def test_seats_pass_among_the_first_six_but_not_to_a_seventh_until_its_floor_is_awake():
    swarm = training(6)
    swarm.leave(swarm.hosts[1:], 30)
    swarm.checker.hostile = frozenset({6})
    swarm.advance(10, [seventh := swarm.join(Profile())])
    swarm.start(swarm.hosts[1])
    swarm.advance(10, swarm.hosts[1:2])
    swarm.leave(swarm.hosts[:1], 15)
    swarm.advance(10)
    assert swarm.checker.view.grid.voters == {1} and swarm.contributed(seventh)
    for host in swarm.hosts[2:5]:
        swarm.start(host)
    assert swarm.run_until(lambda: len(swarm.checker.view.grid.voters) == 7, 30)
    assert swarm.checker.view.hostile == 1 and not swarm.checker.view.state.membership.uncounted


def test_volunteers_that_stay_get_seats_in_an_open_run_that_visitors_have_left():
    swarm = training(1, rules={"admission": "open"})
    for number in range(9):
        volunteer = swarm.join(Profile(), invited=False)
        assert swarm.run_until(lambda v=volunteer: is_promoted(swarm, v), 30)
        if number < 5:
            swarm.leave([volunteer], 30)
    assert swarm.run_until(lambda: swarm.checker.view.grid.voters >= {0, 6, 7, 8, 9}, 30)


@pytest.mark.parametrize("admission", ["invitation", "open"])
def test_the_last_voter_waits_for_a_newcomer_that_is_not_ready(admission):
    swarm = training(1, rules={"admission": admission})
    swarm.advance(100)
    slow = admission == "invitation"
    newcomer = swarm.join(Profile(disk_seconds=1) if slow else Profile(gradient_seconds=3), invited=slow)
    swarm.wait(1)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 2
    assert swarm.checker.view.grid.voters == {0} and roll.size(swarm.checker.view.state) == 1
    swarm.leave(swarm.hosts[:1], 60)
    newcomer.profile.disk_seconds = Profile().disk_seconds
    assert goes_on(swarm, 120)


def test_waiting_members_contribute_without_a_vote_and_the_dead_make_way():
    swarm = training(4, rules={"absence_blocks": 16})
    swarm.feed(swarm.hosts[0], fx.Issued(11))
    swarm.advance(2)
    swarm.advance(5, [first := swarm.join(Profile())])
    swarm.advance(20, [second := swarm.join(Profile())])
    members = swarm.checker.view.state.membership
    assert members.waiting == {4, 5} and members.layout.probationers == (4, 5)
    swarm.crash(first)
    assert swarm.run_until(
        lambda: swarm.checker.view.state.membership.layout.probationers == (5,) and swarm.contributed(second),
        30,
    )
    assert swarm.checker.view.grid.voters == {0, 1, 2, 3}


@pytest.mark.parametrize("seed", range(3))
def test_a_swarm_goes_on_at_once_when_two_of_its_three_owners_die(seed):
    swarm = training(9, hidden=range(3, 9), seed=seed)
    grid = swarm.checker.view.grid
    rows = [owner for column in range(grid.columns) for owner in grid.owners(column)]
    dead = sorted(range(3), key=rows.count)[1:]
    assert 3 * sum(map(rows.count, dead)) >= 2 * len(rows)
    for number in dead:
        swarm.crash(swarm.hosts[number])
    assert goes_on(swarm, 30) and not swarm.noted("evicted")


@pytest.mark.parametrize("lag", [0, 100])
def test_a_peer_that_closes_takes_no_more_blocks_and_gets_their_aggregates(lag):
    swarm = training(4, rules={"checkpoint_steps": 1024})
    host, work = swarm.hosts[3], swarm._work
    if lag:
        swarm._work = lambda one, queue: None if queue is Queue.MODEL and one is host else work(one, queue)
        swarm.advance(lag)
    peer, host.profile.disk_seconds = host.peer, 0.2
    swarm.feed(host, fx.Leave())
    while peer.ctx.life.course in (Course.LEAVING, Course.RELEASED):
        swarm.wait(0.001)
    height = peer.ctx.view.state.height
    assert not peer.replica.stocked and peer.replica.nearly_current != bool(lag)
    assert swarm.run_until(lambda: host.stop, 30) and host.store.height() == height
    works = [block.work for block in swarm.checker.blocks[:height] if block.work]
    assert all(host.store.has(digest) for work in works for digest in work.digests)


def test_a_run_begins_without_the_founders_who_have_left_for_good():
    swarm = WatchedSwarm(6, rules={"min_peers": 2, "planned_peers": 7})
    swarm.wait(5)
    assert swarm.step == 0
    swarm.leave(swarm.hosts[1:], 30, for_good=True)
    swarm.advance(3, [swarm.join(Profile())])


@pytest.mark.parametrize("hidden", [(), range(2, 7)], ids=["dialable", "behind NAT"])
def test_voters_that_have_left_and_come_back_lead_when_the_others_are_gone(hidden):
    swarm = training(7, hidden=hidden)
    swarm.leave(five := swarm.hosts[:5], 60)
    assert swarm.checker.view.state.membership.away == set(range(5))
    for host in swarm.hosts[5:]:
        swarm.crash(host)
    for host in five:
        swarm.start(host)
    assert goes_on(swarm, 90)


def test_convictions_of_waiting_members_cast_no_doubt_on_the_juries():
    view = training(6).checker.view
    state = view.state.draft()
    state.membership.waiting = {4, 5}
    for peer in state.membership.waiting:
        fitness.note_conviction(state, peer)
    assert not fitness.too_many_convicted(view.run.rules, state)


def test_a_slow_newcomer_without_a_vote_does_not_hold_up_the_only_voter():
    swarm = training(1)
    swarm.feed(swarm.hosts[0], fx.Issued(8))

    def steps_in(seconds):
        first = swarm.step
        swarm.wait(seconds)
        return swarm.step - first

    alone = steps_in(10)
    swarm.join(Profile(gradient_seconds=10))
    swarm.wait(20)
    assert swarm.checker.view.state.membership.waiting == {1}
    assert steps_in(10) > alone / 2


def test_withdrawn_invitations_do_not_count_again_once_others_are_issued():
    swarm = training(3)
    view = swarm.checker.view
    state, organizer = view.state.draft(), swarm.hosts[0].peer.ctx
    state.membership.issued_invitations = state.membership.unused_invitations = 4
    roll.take_census(state, 7)
    assert roll.hostile(view.run.rules, state) == 1
    keys = tuple(bytes([number]) * 32 for number in range(4))
    for news in Invitations(view.height, 4, keys), Invitations(view.height, 8, ()):
        admission.declare(view, state, organizer.sign(news), news)
        roll.enrol(view.run.rules, state)
    assert state.membership.unused_invitations == 4 and roll.hostile(view.run.rules, state) == 0
