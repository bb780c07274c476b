"""Comings and goings hold up neither the run nor its newcomers."""

import pytest

from swarmgrad.lab.simulator import Profile, wires
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import horizon, upkeep
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.rules import clock
from swarmgrad.protocol.types.commits import Vote
from swarmgrad.protocol.types.sync_messages import Commits, Status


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


@pytest.mark.parametrize("seatless", ["before", "after"])
def test_a_member_without_a_seat_returns_through_a_lone_relay_whose_disk_is_full(seatless):
    """It loses its seat before or after the last block that the relay has saved."""
    swarm = WatchedSwarm(1)
    for _ in range(8):
        swarm.join(Profile(dialable=False, punch_odds=1))
    swarm.advance(30, swarm.hosts)
    relay, late = swarm.hosts[0], swarm.hosts[8]
    for host in swarm.hosts:
        host.profile.gradient_seconds = 2
    absent = {late.peer.ctx.me}
    swarm.crash(late)

    def are_unseated():
        return absent.isdisjoint(swarm.view.voters)

    need(seatless == "after" or swarm.run_until(are_unseated, 90), "it kept its seat")
    swarm.advance(3)
    relay.store.full = True
    need(swarm.run_until(are_unseated, 90), "they kept their seats")
    swarm.start(late)
    assert swarm.run_until(lambda: swarm.contributed(late), 30)


@pytest.mark.parametrize("who", ["newcomer", "member that cannot punch"])
def test_a_peer_that_can_link_only_to_a_lone_relay_whose_disk_is_full_catches_up(who):
    swarm = WatchedSwarm(1)
    for odds in 1, 1, 1, 1, 1, int(who == "newcomer"):
        late = swarm.join(Profile(dialable=False, punch_odds=odds))
    swarm.advance(30, swarm.hosts)
    swarm.hosts[0].store.full = True
    swarm.crash(late)
    swarm.advance(10)
    goal = swarm.step
    if who == "newcomer":
        late = swarm.join(Profile(dialable=False, punch_odds=1))
    else:
        swarm.start(late)
    swarm.advance(30)
    assert swarm.run_until(lambda: swarm.step_of(late) >= goal, 10)


def test_peers_that_cannot_punch_train_on_behind_a_lone_relay_whose_disk_is_full():
    swarm = training(4, hidden=range(1, 4))
    swarm.hosts[0].store.full = True
    assert goes_on(swarm, 120)


@pytest.fixture
def short_memories(monkeypatch):
    monkeypatch.setattr(upkeep, "HISTORY_STEPS", 8)
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 8)


def behind_a_full_relay(peers, **options):
    swarm = training(peers, hidden=range(1, peers), rules={"checkpoint_steps": 4}, **options)
    (relay := swarm.hosts[0]).store.full = True
    votes = swarm.sent(Vote)
    return swarm, relay, lambda: [vote for host, send, vote in votes if send.message.signer == 0]


@pytest.mark.usefixtures("short_memories")
@pytest.mark.parametrize(("peers", "steps"), [(4, 300), (8, 100), (14, 20)])
def test_a_lone_relay_goes_on_in_bounded_memory_and_votes_only_once_all_is_on_its_disk(peers, steps):
    swarm, relay, its_votes = behind_a_full_relay(peers)
    saved, store = relay.store.height(), relay.engine.overflow
    assert swarm.run_until(lambda: swarm.step >= steps, 120 + steps)
    assert not its_votes() and relay.store.height() == saved == relay.peer.follower.status().saved_height
    assert len(store.packs("aggregate")) < 64 and store.height() - store.first() < 64
    relay.store.full = False
    assert swarm.run_until(its_votes, 10) and relay.store.height() >= its_votes()[0].height - 1
    swarm.restart(swarm.hosts)
    swarm.advance(3, swarm.hosts)
    assert not swarm.noted("downloading", relay) and not swarm.noted("snapshot", relay)


@pytest.mark.usefixtures("short_memories")
def test_a_lone_relay_that_restarts_on_its_full_disk_catches_up_and_relays_again():
    swarm, relay, its_votes = behind_a_full_relay(5)
    assert swarm.run_until(lambda: swarm.step >= 80, 200)
    swarm.restart([relay])
    assert goes_on(swarm, 120) and not its_votes()


def test_a_lone_relay_without_memory_to_spare_waits_for_its_disk():
    swarm, relay, its_votes = behind_a_full_relay(4)
    assert goes_on(swarm, 120)
    relay.engine.overflow.has_memory = lambda _: False
    swarm.wait(10)
    assert not goes_on(swarm, 10)
    relay.store.full = False
    assert goes_on(swarm, 30) and swarm.run_until(its_votes, 10)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it relays only while it follows the ledger")
def test_a_quorum_trains_on_behind_a_lone_relay_with_neither_disk_nor_memory_to_spare():
    swarm, relay, _ = behind_a_full_relay(4)
    need(goes_on(swarm, 120), "it did not go on from memory")
    relay.engine.overflow.has_memory = lambda _: False
    swarm.wait(10)
    assert goes_on(swarm, 120)


def test_a_pause_behind_a_lone_relay_names_its_full_disk_and_ends_once_it_has_room():
    swarm = training(4, hidden=range(1, 4))
    relay, *others = swarm.hosts
    relay.engine.overflow.has_memory = lambda _: False
    relay.store.full = True
    swarm.wait(60)
    assert "Make room on my disk" in swarm.noted("paused", relay)[-1]["reason"]
    for host in others:
        assert "peer 0. Its disk is most likely full" in swarm.noted("paused", host)[-1]["reason"]
    relay.store.full = False
    assert swarm.advance(3, swarm.hosts) < 30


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


@pytest.mark.parametrize("relay", [0, 1])
def test_the_only_dialable_member_is_called_after_it_has_expired(monkeypatch, relay):
    """The invitations name peers 0 and 2."""
    monkeypatch.setattr(wires, "CONTACTS", 1)
    swarm = training(5, hidden=[3, 4], rules={"expiry_days": 10 / clock.DAY_SECONDS})
    for host in swarm.hosts:
        host.profile.punch_odds = host.profile.gradient_seconds = 1
    swarm.restart(swarm.hosts[3:])
    swarm.advance(10)
    swarm.leave(swarm.hosts[:3], 60)
    swarm.expect(lambda: swarm.view.state.roll.former == {0, 1, 2}, 300)
    swarm.start(back := swarm.hosts[relay])
    assert swarm.run_until(lambda: swarm.contributed(back), 40)


def test_an_expired_member_is_called_once_the_last_dialable_voter_has_died(monkeypatch):
    """No block can show that voter as absent, since the others cannot find each other."""
    monkeypatch.setattr(wires, "CONTACTS", 1)
    swarm = training(8, gradient=1, hidden=range(3, 8), rules={"expiry_days": 10 / clock.DAY_SECONDS})
    swarm.leave(swarm.hosts[1:3], 60)
    assert swarm.run_until(lambda: swarm.view.state.roll.former == {1, 2}, 300)
    swarm.advance(10)
    swarm.crash(swarm.hosts[0])
    swarm.restart(swarm.hosts[3:])
    swarm.start(back := swarm.hosts[1])
    assert swarm.run_until(lambda: swarm.contributed(back), 60)


def test_steps_are_as_quick_as_before_after_lost_parts_have_made_neighbours_suspect():
    """A short partition does that. Their offers are then declined, so others must be asked at once."""
    swarm = WatchedSwarm(7, gradient=0.15)
    swarm.advance(10)
    calm = swarm.advance(10)
    for host in swarm.hosts:
        for peer in 1, 3, 5:
            host.peer.ctx.detector.timed_out(peer, "part")
    swarm.advance(10)
    assert swarm.advance(10) < 1.5 * calm
