"""The budgets fit a peer of the largest swarm, in which 270 members take all that they can."""

from collections import Counter
from types import SimpleNamespace

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.consensus.pool import SPARE_SUMS, Pool
from swarmgrad.protocol.net.early import MAX_DISTANT_BYTES, TOTAL_BYTES, Early
from swarmgrad.protocol.net.relayed import Relayed
from swarmgrad.protocol.net.routes import GROUPS
from swarmgrad.protocol.tally import Tally
from swarmgrad.protocol.training.shares import ShareCollector
from swarmgrad.protocol.types.entries import Result
from swarmgrad.protocol.types.net_messages import Meet
from swarmgrad.protocol.types.records import Signed

from .bench import Bench

MEMBERS, LIARS, HONEST = 1800, range(270), range(270, 1800)


def of_size(size):
    return Signed(1, bytes(8), bytes(size), bytes(64))


def test_early_messages_have_a_total_and_liars_push_out_no_honest_one():
    early, junk = Early(), of_size(MAX_DISTANT_BYTES // 5)
    for sender in HONEST[::2]:
        early.keep(sender, 1, of_size(300))
    for sender in [*LIARS] * 5:
        early.keep(sender, 1, junk)
    for sender in HONEST[1::2]:
        early.keep(sender, 1, of_size(300))
    taken = early.take()
    assert {sender for sender, _ in taken} >= set(HONEST)
    assert sum(len(message.body) for _, message in taken) <= TOTAL_BYTES


@pytest.mark.parametrize("size", [300, 3000, 30_000, 1_000_000])
def test_a_relay_on_a_home_line_passes_every_honest_vote_at_once_and_keeps_most_of_its_uplink(size):
    uplink, seconds, junk, vote = 2.5e6, 30, of_size(size), of_size(150)
    ctx = SimpleNamespace(now=0, view=SimpleNamespace(seated=range(MEMBERS)))
    ctx.line_speed = SimpleNamespace(own=1 / uplink)
    relayed, passed = Relayed(ctx), Counter()
    for ctx.now in range(seconds):
        relayed.refill()
        for liar in [*LIARS] * 8:
            for is_vital in False, True:
                passed[relayed.lane(liar, junk, is_vital=is_vital)] += size
        assert {relayed.lane(voter, vote, is_vital=True) for voter in [*HONEST] * 3} == {"control"}
    assert passed["control"] < uplink * seconds / 3 > passed["background"] > 0


def test_made_up_sums_have_a_total_and_leave_room_for_those_of_a_whole_group():
    view = Bench(4 * GROUPS).view
    pool, signature = Pool(SimpleNamespace(view=view, forgers=set(), now=0), view), bytes(48)
    for collector in range(40):
        for number in range(100):
            pool.add_share(collector, bytes([collector, number]), signature, frozenset([1]))
    assert len(pool._signatures) == SPARE_SUMS
    pool.add_share(0, b"true", signature, frozenset(range(0, 4 * GROUPS, GROUPS)))
    assert len(pool._signatures[b"true"].voters) == 4


def test_a_share_that_is_not_counted_leaves_nothing_behind(monkeypatch):
    swarm = WatchedSwarm(4, floats=3000)
    swarm.advance(1)
    ctx, view = swarm.hosts[0].peer.ctx, swarm.view
    shares, pool = ShareCollector(ctx, view.domain, view.state.training.current, b"job"), Pool(ctx, view)
    monkeypatch.setattr(Tally, "wants", lambda *_: False)  # As for a known forger.
    shares.add(1, Result("root", bytes(32)), bytes(48))
    pool.add_share(1, bytes(32), bytes(48))
    assert not shares._signatures and not pool._signatures


@pytest.mark.parametrize("has_a_pass", [False, True])
def test_only_a_member_can_ask_to_punch_a_link(has_a_pass):
    swarm = WatchedSwarm(4, hidden=range(4), floats=3000)
    host = swarm.hosts[0]
    swarm.feed(host, fx.LinkUp(-50, b"key", True))
    host.peer.ctx.admitted.update([-50] * has_a_pass)
    swarm.feed(host, fx.Received(-50, Meet(("192.0.2.1:1",), answer=False)))
    assert not host.peer.network.puncher._callers
