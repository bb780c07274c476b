"""Bounds on what a peer serves, keeps and asks for, and on what a flood can take from others."""

import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.simulator.fakes import FakeIdentity
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import bases, horizon
from swarmgrad.protocol.core_jobs import CHUNK_BYTES
from swarmgrad.protocol.effects import Disconnect, LinkUp, Received
from swarmgrad.protocol.net.routing import RELAY_QUOTA
from swarmgrad.protocol.peer import HEARTBEAT_SECONDS
from swarmgrad.protocol.types.net_messages import Apply, Give, Routed, Want
from swarmgrad.protocol.types.sync_messages import Poll, StatusReply


def at_most(limit, found):
    assert found <= limit


def slow_down(swarm, seconds):
    for host in swarm.hosts:
        host.profile.gradient_seconds = seconds


@pytest.mark.parametrize("redials", [False, True])
def test_a_voter_gets_no_more_than_its_ration(redials):
    swarm, steps = WatchedSwarm(7), 12
    slow_down(swarm, 2)
    swarm.advance(8, swarm.hosts)
    server, greedy = swarm.hosts[:2]
    blobs = [Blob.of(bytes([number]) * CHUNK_BYTES) for number in range(32)]
    server.store.write_pack("bait", 0, blobs)
    gifts = swarm.sent(Give)
    for step in range(steps):
        if redials and step % 2 == 0:
            swarm._carry_out(greedy, Disconnect(0, "to dial again"))
        swarm.wait(1)
        assert 1 in server.peer.ctx.links and swarm.contributed(greedy)
        for blob in blobs[step % 4 :: 4]:
            swarm.feed(server, Received(1, Want(blob.digest)))
        swarm.advance(1, swarm.hosts)
    served = sum(host is server and send.blob.size == CHUNK_BYTES for host, send, _ in gifts)
    assert served
    at_most(2 * steps, served)


@pytest.mark.parametrize("role", ["silent voter", "guest", "stranger"])
def test_nobody_downloads_without_end_by_seeming_to_catch_up(role):
    swarm, steps = WatchedSwarm(7, rules={"admission": "open" if role == "stranger" else "invitation"}), 10
    slow_down(swarm, 2)
    server = swarm.hosts[0]
    greedy = swarm.hosts[1] if (voter := role == "silent voter") else swarm.join(Profile())
    swarm.advance(2 if voter else 0)
    greedy.peer._begin = greedy.peer._attendance.knock = lambda: None
    swarm.advance(2)
    assert swarm.run_until(lambda: not voter or 1 in swarm.checker.view.quiet, 120)
    blobs = [Blob.of(bytes([number]) * CHUNK_BYTES) for number in range(64)]
    server.store.write_pack("bait", 0, blobs)
    gifts, served = swarm.sent(Give), []
    for step in range(steps):
        swarm._carry_out(greedy, Disconnect(0, "to dial again"))
        swarm.wait(1)
        # Unlike the simulator, a real peer gives a guest a new name with each link.
        name = 1 if voter else -100 - step
        if not voter:
            shown = greedy.peer.network.guests._application
            if role == "stranger":
                shown = swarm.checker.view.domain.apply(FakeIdentity(bytes([step]) * 32), "", None)
            swarm.feed(server, LinkUp(name, shown.member.key, True))
            swarm.feed(server, Received(name, Apply(shown)))
        gifts.clear()
        for blob in blobs[step % 4 :: 4]:
            swarm.feed(server, Received(name, Want(blob.digest)))
        swarm.advance(1)
        served.append(sum(send.blob.size == CHUNK_BYTES for _, send, _ in gifts))
    assert served[0] == 16 and all(served)
    at_most(5 * 6, sum(served[-5:]))


def test_strangers_that_spend_their_common_account_starve_no_newcomer():
    swarm, newcomer = WatchedSwarm(7, rules={"admission": "open"}), -99
    slow_down(swarm, 2)
    swarm.advance(2, swarm.hosts)
    server, gifts, served = swarm.hosts[0], swarm.sent(Give), []
    blobs = [Blob.of(bytes([number]) * CHUNK_BYTES) for number in range(32)]
    server.store.write_pack("bait", 0, blobs)

    def ask(name, wanted):
        shown = swarm.checker.view.domain.apply(FakeIdentity(bytes([-name]) * 32), "", None)
        if name not in server.peer.ctx.links:
            swarm.feed(server, LinkUp(name, shown.member.key, True))
            swarm.feed(server, Received(name, Apply(shown)))
        for blob in wanted:
            swarm.feed(server, Received(name, Want(blob.digest)))
        swarm.wait(0.1)

    for step in range(10):
        ask(-100 - step, blobs)
        ask(newcomer, blobs[step : step + 1])
        swarm.advance(1)
        served.append(sum(send.to == [newcomer] and send.blob.size == CHUNK_BYTES for _, send, _ in gifts))
    assert served[0] == 0 and served[-1] >= 4


def test_only_blobs_that_were_asked_for_and_a_few_gradients_are_due():
    swarm = WatchedSwarm(4)
    swarm.advance(2, swarm.hosts)
    peer, blob = swarm.hosts[0].peer, Blob.of(bytes(CHUNK_BYTES))
    gradient = peer.ctx.view.codec().columns * peer.ctx.view.codec().size("input")
    peer.network.fetcher.get(blob.digest, blob.size, peer.ctx.forever, lambda _: None, [1])
    peer.network.fetcher.arrived(1, blob)
    assert peer.network.fetcher.was_due(1, blob.size)
    assert [peer.network.fetcher.was_due(1, gradient) for _ in range(6)] == [True] * 4 + [False] * 2
    assert peer.network.fetcher.was_due(2, gradient)
    swarm.advance(1, swarm.hosts)
    assert peer.network.fetcher.was_due(1, gradient)


@pytest.mark.parametrize("lead", [0.1, 0.002])
def test_polls_that_lead_a_relays_heartbeat_cost_no_other_poller_its_answers(lead):
    swarm, beats = WatchedSwarm(14), 10
    swarm.advance(2, swarm.hosts)
    for host in swarm.hosts[2:]:
        swarm.pause(host)
    swarm.wait(1)
    relay, answers = swarm.hosts[0], swarm.sent(StatusReply)

    def poll(poller, count):
        routed = Routed(1, swarm.hosts[poller].peer.ctx.sign(Poll(1)))
        for _ in range(count):
            swarm.feed(relay, Received(poller, routed))

    def answered(poller):
        return sum(host is relay and send.to == [poller] for host, send, _ in answers)

    def after(seconds):
        swarm.at(seconds, lambda: None)
        swarm.wait(seconds)

    first = next(when for when, _, _, action in relay.peer.ctx.timers if action == relay.peer._heartbeat)
    for beat in range(1, beats + 1):
        after(first + beat * HEARTBEAT_SECONDS - lead - swarm.now)
        poll(5, RELAY_QUOTA)
        poll(6, RELAY_QUOTA)
        after(lead + HEARTBEAT_SECONDS / 2)
        poll(7, 1)
        after(0.05)
    assert answered(5), "the relay passes answers on"
    at_most(1, beats - answered(7))


def test_the_ledger_levels_off_while_the_voters_stay_the_same(monkeypatch):
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 50)
    swarm, sizes = WatchedSwarm(1, task="synthetic", rules={"checkpoint_steps": 8}), []
    (host,) = swarm.hosts
    for steps in 50, 350:
        swarm.advance(steps, [host], seconds=1000)
        blocks = sum(len(host.store.records(height, 1)[0]) for height in host.store.sound_heights())
        sizes.append(blocks + sum(size for _, size in host.store.packs(bases.KIND)))
    assert sizes[0]
    at_most(2 * sizes[0], sizes[1])


def test_an_archive_asks_ever_less_for_a_step_that_nobody_has():
    swarm = WatchedSwarm(4, task="synthetic", rules={"checkpoint_steps": 8})
    swarm.advance(80)
    swarm.archive = True
    archive = swarm.join(Profile())
    swarm.advance(60, [archive])
    digests = {digest for block in swarm.checker.blocks if block.work for digest in block.work.digests}
    lost = {digest for digest in digests if not any(host.store.has(digest) for host in swarm.hosts)}
    assert lost
    slow_down(swarm, 10)
    swarm.wait(300)
    wants = swarm.sent(Want)
    swarm.wait(120)
    asked = [want.digest for host, _, want in wants if host is archive and want.digest in lost]
    at_most(2 * len(swarm.hosts), max(map(asked.count, lost)))
    holder = swarm.hosts[0]
    swarm.crash(holder)
    wants.clear()
    swarm.start(holder)
    swarm.wait(4)
    assert any(host is archive and send.to == [0] and want.digest in lost for host, send, want in wants)


def test_a_voters_word_that_it_has_restarted_counts_only_now_and_then():
    swarm, believed = WatchedSwarm(7), []
    swarm.advance(4, swarm.hosts)
    server = swarm.hosts[0].peer.network.server
    for _ in range(3):
        swarm.hosts[0].peer.ctx.linked[1] = swarm.hosts[0].peer.ctx.view.height
        server.lacks_model(1)
        believed.append(not server._is_rationed(1))
        swarm.advance(4, swarm.hosts)
    assert believed == [True, False, False]
