"""Comings and goings hold up neither the run nor its newcomers."""

import random

import pytest
from msgspec.structs import replace

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.rules import membership, roll
from swarmgrad.protocol.types.messages import Commits, Status


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def need(condition, what):
    """A failed set-up must not pass for the expected failure."""
    if not condition:
        pytest.fail(what)


def training(peers, **options):
    swarm = WatchedSwarm(peers, **options)
    swarm.advance(2, swarm.hosts)
    return swarm


def goes_on(swarm, seconds):
    goal = swarm.step + 3
    return swarm.run_until(lambda: swarm.step >= goal, seconds)


def is_promoted(swarm, host):
    return any(note["peer"] == host.peer.ctx.me for note in swarm.noted("promoted", swarm.hosts[0]))


@known("a ninth of the voters are enough")
def test_liars_notices_alone_justify_no_handover():
    swarm = training(27)
    voter = swarm.hosts[0].peer
    for liar in swarm.hosts[-voter.ctx.view.hostile :]:
        notice = replace(liar.peer.ctx.membership.presence, height=voter.ctx.view.height, leaving=True)
        swarm.feed(swarm.hosts[0], fx.Received(liar.peer.ctx.me, liar.peer.ctx.sign(notice)))
    need(len(voter._departures.notices) == 4, "the notices were not heard")
    assert not voter._departures.allows_handover(voter.ctx.view)


@known("each block that calls for a handover starts its term afresh")
def test_a_handover_under_way_is_not_renewed():
    swarm = training(14)
    view = swarm.checker.view
    state, call = view.state.draft(), replace(swarm.checker.blocks[-1], work=None, handover=True)
    roll.mark_away(state, 13)
    state.handover_until = end = state.height + 5
    membership.reseat(view, state, call)
    assert state.handover_until <= end


@known("probation has no term")
def test_a_slow_newcomer_does_not_keep_a_quick_one_out():
    swarm = training(7, rules={"admission": "open"})
    swarm.join(Profile(gradient_seconds=2), invited=False)
    need(swarm.run_until(lambda: swarm.checker.view.state.probation, 30), "the first was not admitted")
    quick = swarm.join(Profile(), invited=False)
    swarm.advance(150)
    assert is_promoted(swarm, quick)


@known("the frozen layout keeps the place of a member that is away")
def test_an_open_run_admits_a_newcomer_after_six_visitors():
    swarm = training(1, rules={"admission": "open"})
    for _ in range(6):
        visitor = swarm.join(Profile(), invited=False)
        need(swarm.run_until(lambda v=visitor: is_promoted(swarm, v), 30), "a visitor was not promoted")
        swarm.advance(5)
        swarm.leave([visitor], 30)
    newcomer = swarm.join(Profile(), invited=False)
    swarm.advance(150)
    assert is_promoted(swarm, newcomer)


@known("the floor rises before a layout can fill it")
def test_six_of_seven_train_after_the_seventh_joined_at_night():
    swarm = training(6)
    swarm.leave(sleepers := swarm.hosts[2:], 30)
    swarm.advance(10)
    swarm.advance(10, [swarm.join(Profile())])
    swarm.leave(swarm.hosts[1:2], 60)
    for host in sleepers:
        swarm.start(host)
    assert goes_on(swarm, 90)


@known("a peer that is catching up asks for no seat")
def test_the_last_voter_waits_for_a_successor_that_is_catching_up():
    swarm = training(2)
    voter, successor = swarm.hosts
    swarm.leave([successor], 30)
    swarm.advance(100)
    successor.profile.disk_seconds = 1
    swarm.start(successor)
    swarm.wait(1)
    need(successor.links and swarm.step_of(successor) < swarm.step - 50, "it is not catching up")
    swarm.leave([voter], 600)
    successor.profile.disk_seconds = Profile().disk_seconds
    assert goes_on(swarm, 120)


@known("voters count the absent differently")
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

    def go(host, effect):
        if isinstance(effect, fx.Note) and effect.event == "departed":
            swarm.at(0.2, lambda: swarm.crash(host))

    swarm.observers.append(go)
    for host in going[4:]:
        swarm.feed(host, fx.Leave())
    swarm.wait(60)
    assert [host.number for host in going if host.peer] == []


@known("voters with shrunk batches come last in the draw for duty")
def test_the_last_peers_with_whole_batches_contribute_too():
    swarm = training(20, options={"floats": 64})
    for host in swarm.hosts:
        host.profile.gradient_seconds = 4
    swarm.advance(2)
    for host in swarm.hosts[3:]:
        host.peer._contributor._announce(2)
        swarm.feed(host, fx.Tick())
    swarm.advance(8)
    swarm.advance(20, seconds=600)
    works = [block.work for block in swarm.checker.blocks[-20:] if block.work]
    assert [peer for peer in range(3) if not any(work.share_of(peer) for work in works)] == []


@known("blocks come only over direct links, and only once saved")
def test_a_peer_catches_up_behind_a_lone_relay_whose_disk_is_full():
    swarm = WatchedSwarm(1)
    for _ in range(6):
        swarm.join(Profile(dialable=False, punch_odds=1))
    swarm.advance(30, swarm.hosts)
    swarm.hosts[0].store.full = True
    swarm.crash(late := swarm.hosts[6])
    swarm.advance(10)
    goal = swarm.step
    swarm.start(late)
    swarm.advance(30)
    assert swarm.run_until(lambda: swarm.step_of(late) >= goal, 10)


@known("the cause is not known")
def test_peers_that_cannot_punch_train_on_behind_a_lone_relay_whose_disk_is_full():
    swarm = training(4, hidden=range(1, 4))
    swarm.hosts[0].store.full = True
    assert goes_on(swarm, 120)


@known("a request is charged although it is dropped")
def test_a_page_that_was_never_sent_can_be_asked_for_again():
    swarm = training(2)
    swarm.advance(10)
    server, asker = swarm.hosts
    pages = swarm.sent(Commits)

    def ask(height):
        swarm.feed(server, fx.Received(asker.peer.ctx.me, Status("ask", height)))

    def was_sent(height):
        return any(host is server and page.start == height for host, _, page in pages)

    # The later requests all come while the first page is being read.
    for height in 1, 5, 5, 5:
        ask(height)
    swarm.wait(2)
    need(was_sent(1), "the first page was not sent")
    ask(5)
    swarm.wait(2)
    assert was_sent(5)


@known("members that wait for a seat get no place to contribute")
def test_a_newcomer_contributes_although_invitations_are_spare():
    swarm = training(4)
    swarm.feed(swarm.hosts[0], fx.Issued(11))
    swarm.advance(2)
    newcomer = swarm.join(Profile())
    need(swarm.run_until(lambda: len(swarm.checker.view.state.members) == 5, 30), "it was not admitted")
    swarm.advance(40)
    assert any(
        block.work.share_of(newcomer.peer.ctx.me) for block in swarm.checker.blocks[-20:] if block.work
    )
