"""What guests and strangers can make a peer believe or send, and what a guest believes of a refusal."""

from dataclasses import replace

import pytest

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol import links
from swarmgrad.protocol.net import serving
from swarmgrad.protocol.types.net_messages import Refusal
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.sync_messages import Commits, Status

CALLERS = range(-1040, -1000)


def slow_swarm(peers):
    swarm = WatchedSwarm(peers, gradient=6)
    swarm.advance(2)
    return swarm, swarm.hosts[0]


@pytest.fixture
def impatient(monkeypatch):
    """A peer repeats what others say of the rules only during a stall. Now each gradient counts as one."""
    monkeypatch.setattr(links, "STALL_SECONDS", 2)


def hears_of_new_rules(swarm, host, senders):
    claim = Status("tell", 1, revision=99)
    for _ in range(40):
        for sender in senders:
            swarm.feed(host, fx.Received(sender, claim))
        swarm.wait(0.25)
    pauses = swarm.noted("paused", host)
    assert pauses
    return any("new rules" in pause["reason"] for pause in pauses)


@pytest.mark.parametrize("peers", [1, 3])
def test_strangers_cannot_make_a_peer_ask_for_an_upgrade(impatient, peers):
    swarm, host = slow_swarm(peers)
    for caller in CALLERS:
        swarm.feed(host, fx.LinkUp(caller, b"%d" % caller, incoming=True))
    assert not hears_of_new_rules(swarm, host, CALLERS)


def test_most_members_can_make_a_peer_ask_for_an_upgrade(impatient):
    assert hears_of_new_rules(*slow_swarm(3), [1, 2])


def watched_by_one():
    """Only hosts 0 and 1 can be dialled."""
    swarm = WatchedSwarm(7, hidden=range(2, 7))
    swarm.advance(2)
    watcher = swarm.join(Profile(dialable=False))
    watcher.peer.ctx.options = replace(watcher.peer.ctx.options, watching=True)
    swarm.advance(5, [watcher])
    return swarm, watcher


def withdraw(swarm, guest):
    swarm.feed(swarm.hosts[0], fx.Issued(1, frozenset({guest.peer.ctx.options.application.invitation.key})))


def test_a_liars_refusal_ends_no_watcher_whose_honest_contact_is_down():
    swarm, watcher = watched_by_one()
    swarm.crash(swarm.hosts[0])
    swarm.hosts[1].peer.follower.sync.send_commits = lambda *_: None
    for _ in range(40):
        swarm.feed(watcher, fx.Received(1, Refusal("withdrawn")))
        swarm.wait(0.25)
    assert watcher.peer and "still trying" in swarm.noted("refused", watcher)[-1]["reason"]
    swarm.start(swarm.hosts[0])
    swarm.restart([swarm.hosts[1]])
    swarm.advance(3, [watcher])


def test_a_refusal_that_overtakes_queued_blocks_is_not_forgotten():
    swarm, watcher = watched_by_one()
    admission = watcher.peer.network.guests
    on_refusal, overtaken = admission.on_refusal, set()

    def before_blocks(peer, refusal):
        on_refusal(peer, refusal)
        if peer not in overtaken:
            overtaken.add(peer)
            admission.on_welcome(peer)

    admission.on_refusal = before_blocks
    withdraw(swarm, watcher)
    assert swarm.run_until(lambda: watcher.stop, 10)
    assert "withdrawn" in watcher.stop.reason and overtaken == {0, 1}


def expecting(invited, peers, hidden):
    """A run that has begun, and has invited so many that its newcomers get no votes."""
    swarm = WatchedSwarm(peers, hidden=hidden)
    swarm.advance(1)
    swarm.checker.invited = invited
    swarm.feed(swarm.hosts[0], fx.Issued(invited))
    swarm.advance(2)
    return swarm


def test_a_newcomer_gets_in_through_a_relay_that_has_no_vote():
    swarm = expecting(12, peers=3, hidden=[1, 2])
    relay = swarm.join(Profile())
    assert swarm.run_until(lambda: relay.peer.ctx.me in swarm.checker.view.dialable, 30)
    swarm.advance(10)
    swarm.leave([swarm.hosts[0]], 60)
    swarm.advance(3)
    newcomer = swarm.join(Profile(dialable=False))
    assert relay.peer.ctx.me not in swarm.checker.view.voters
    assert swarm.run_until(lambda: newcomer.peer.ctx.me >= 0, 20)


def test_watchers_that_keep_asking_for_the_last_block_get_only_their_ration(monkeypatch):
    monkeypatch.setattr(serving, "CHUNK_BYTES", ration := 20_000)
    swarm, host = slow_swarm(3)
    swarm.wait(0.5)
    ctx, answers = host.peer.ctx, swarm.sent(Commits)
    for known in ctx.links, ctx.admitted, ctx.watchers:
        known.update(CALLERS)
    for watcher in [*CALLERS] * 20:
        swarm.feed(host, fx.Received(watcher, Status("ask", ctx.view.height - 1)))
    sizes = [len(encode(commits)) for *_, commits in answers]
    assert ration < sum(sizes[:-1]) < serving.WATCHERS_RATIONS * ration


@pytest.mark.parametrize("drops", [False, True])
def test_an_honest_relay_lets_a_newcomer_past_the_only_dialable_voter(drops):
    swarm = expecting(16, peers=7, hidden=range(1, 7))
    relay = swarm.join(Profile())
    assert swarm.run_until(lambda: relay.peer.ctx.me in swarm.checker.view.dialable, 30)
    if drops:
        swarm.hosts[0].peer._attendance.carry = lambda *_: False
    newcomer = swarm.join(Profile(dialable=False))
    assert swarm.run_until(lambda: newcomer.peer.ctx.me >= 0, 10)
    assert relay.peer.ctx.me not in swarm.checker.view.voters
