"""Costs that only show among a thousand members or more, here at small sizes."""

import dataclasses
from functools import lru_cache, partial
from math import inf
from unittest.mock import patch

from msgspec.structs import replace

from swarmgrad.crypto import keys
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.history import remember
from swarmgrad.protocol.net import batches, routes
from swarmgrad.protocol.sync import recovery
from swarmgrad.protocol.sync.status_poll import SOUGHT_AT_ONCE, StatusPoll
from swarmgrad.protocol.types.amendments import Change, Rates
from swarmgrad.protocol.types.sync_messages import Poll


def test_an_amendment_without_data_sends_nobody_to_the_source():
    swarm = WatchedSwarm(12, rules={"mesh_peers": 4})
    swarm.advance(2)
    swarm.wait(1)
    holders = set()
    swarm.observers.append(lambda host, _: holders.update(host.peer.loader.links()))
    swarm.propose(Change(optimizer=replace(Rates.of(swarm.checker.view.run.optimizer), learning_rate=0.01)))
    assert swarm.run_until(lambda: swarm.checker.view.state.amendments.enacted, 60)
    assert not holders


def test_a_restarted_member_polls_no_faster_than_it_could_read_the_answers(monkeypatch):
    monkeypatch.setattr(recovery, "POLLS_PER_SECOND", 10)
    swarm = WatchedSwarm(60, rules={"mesh_peers": 4}, delay=0.5)
    swarm.advance(1)
    asked, poll = [], StatusPoll.poll

    def counted(*given, **named):
        asked.append(poll(*given, **named))
        return asked[-1]

    monkeypatch.setattr(StatusPoll, "poll", counted)
    swarm.restart([host := swarm.hosts[9]])
    assert swarm.run_until(lambda: host.peer.follower.recovery.done, 60)
    assert 0 < sum(asked) <= 2 * max(asked)


def test_a_restarted_member_polls_no_faster_than_the_answers_come():
    """After a general reboot they wait in the relays' queues, which each repeat would lengthen."""
    swarm = WatchedSwarm(60, rules={"mesh_peers": 4}, gradient=1)
    swarm.advance(1)
    swarm.restart([host := swarm.hosts[9]])
    poll, asked = host.peer.follower.poll.poll, []
    host.peer.follower.poll.poll = lambda *given, **named: asked.append(poll(*given, **named)) or asked[-1]
    for distant in set(swarm.hosts) - {swarm.hosts[peer] for peer in (9, *host.peer.network.links.wanted)}:
        swarm.pause(distant)
        swarm.at(3.5, partial(swarm.resume, distant))
    assert swarm.run_until(lambda: host.peer.follower.recovery.done, 10)
    assert 0 < sum(asked) <= 64


def test_a_grid_soon_leaves_the_rounds_that_all_sit_out_after_a_reboot():
    swarm = WatchedSwarm(50, rules={"mesh_peers": 4}, gradient=1, delay=0.02, options={"floats": 64})
    swarm.advance(2)
    for host in swarm.hosts:
        swarm.crash(host, power=True)
    for host in swarm.hosts:
        memory = remember(host.store, swarm.run, swarm.run_id, FakeVerifier())
        swarm.start(host, dataclasses.replace(memory, unproven=True))
    height = swarm.checker.view.height
    assert swarm.run_until(lambda: swarm.checker.view.height > height, 3)


def test_a_detour_costs_a_few_copies_and_a_first_poll_takes_none(monkeypatch):
    monkeypatch.setattr(routes, "relays_needed", lambda *_: 4)
    monkeypatch.setattr(routes, "routes_for", lru_cache(routes.routes_for.__wrapped__))
    swarm = WatchedSwarm(60, rules={"mesh_peers": 4}, gradient=60)
    swarm.wait(1)
    peer, polls = swarm.hosts[9].peer, swarm.sent(Poll)
    far = min(peer.ctx.view.voters - peer.ctx.links - {9})
    assert not routes.routes_of(peer.ctx.view).star
    monkeypatch.setattr(batches, "FEWEST_COPIES", inf)

    def copies(times):
        polls.clear()
        for _ in range(times):
            peer.follower.poll.poll([far], detour=True)
        swarm.wait(1.5)
        return sum(far in effect.to for _, effect, _ in polls)

    once = copies(1)
    assert 0 < once <= 4 and 0 < copies(2) - 2 * once <= 4 * routes.MIN_RELAYS


def test_a_search_in_a_grid_polls_one_sample_and_no_more_once_that_has_answered():
    swarm = WatchedSwarm(60, rules={"mesh_peers": 4}, gradient=60)
    swarm.wait(1)
    peer = swarm.hosts[9].peer
    poll, distant = (
        StatusPoll(peer.ctx, peer.network.router, peer.follower.status),
        set(range(10, 60)) - peer.ctx.links,
    )
    poll.look_for(distant)
    assert len(poll.awaited) == SOUGHT_AT_ONCE
    for voter in poll.awaited:
        poll.hear(voter, peer.follower.status())
    poll.look_for(distant)
    assert not poll.awaited


def test_copies_of_a_statement_are_verified_once_and_vouch_for_nothing_else():
    identity, verifier = keys.Identity(bytes(32)), keys.Verifier()
    signature = identity.sign(b"a notice")
    with patch.object(keys, "crypto_sign_open", wraps=keys.crypto_sign_open) as opening:
        assert all(verifier.verify(identity.key, b"a notice", signature) for _ in range(5))
        assert opening.call_count <= 1
    assert not verifier.verify(identity.key, b"another", signature)
    assert not verifier.verify(keys.Identity(b"x" * 32).key, b"a notice", signature)


def test_silent_attackers_among_the_dialable_keep_no_founder_from_starting():
    rules, options = {"mesh_peers": 4}, {"floats": 64}
    swarm = WatchedSwarm(
        70, hidden=range(24, 70), hostile=range(1, 11), attack="silent", rules=rules, options=options
    )
    assert swarm.run_until(lambda: len(swarm.noted("resumed")) == 70, 15)
