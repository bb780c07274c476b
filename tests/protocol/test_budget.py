"""The budgets fit a peer of the largest swarm, in which 270 members take all that they can."""

import tracemalloc
from collections import Counter
from itertools import product
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from swarmgrad.errors import Invalid
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.consensus.pool import SPARE_SUMS, Pool
from swarmgrad.protocol.core_jobs import ReadCommits
from swarmgrad.protocol.forgers import Forgers
from swarmgrad.protocol.net.early import MAX_DISTANT_BYTES, TOTAL_BYTES, Early
from swarmgrad.protocol.net.relayed import Relayed
from swarmgrad.protocol.net.routes import GROUPS
from swarmgrad.protocol.tally import Tally
from swarmgrad.protocol.training.shares import DISSENTS_PER_SIGNER, ShareCollector
from swarmgrad.protocol.types.entries import Result
from swarmgrad.protocol.types.messages import WantPetition
from swarmgrad.protocol.types.net_messages import Batch, Letter, Meet, Parcel, Routed
from swarmgrad.protocol.types.records import Signed, encode
from swarmgrad.protocol.types.sync_messages import Commits, Compare, Rival, Status
from swarmgrad.protocol.types.training_messages import SliceShare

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
    ctx = WatchedSwarm(4 * GROUPS, floats=3000).hosts[0].peer.ctx
    pool, signature = Pool(ctx, ctx.view), ctx.options.identity.bls_sign(b"other")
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


def test_a_liar_brings_up_further_results_in_only_a_few_columns():
    swarm = WatchedSwarm(19, floats=300_000)
    swarm.advance(3)
    trainer = swarm.hosts[0].peer.trainer
    while not (planned := trainer._attempt._exchange.columns):
        swarm.wait(0.001)
    assert len(planned.names) > DISSENTS_PER_SIGNER
    for root in bytes(32), b"r" * 32:
        for part, name in zip(planned.slices, planned.names, strict=True):
            planned.on_share(18, SliceShare(0, part, name, root, swarm.hosts[18].identity.bls_sign(root)))
    assert sum(len(each._signatures) - 1 for each in planned.shares.values()) == DISSENTS_PER_SIGNER


def at_rest(peers):
    swarm = WatchedSwarm(peers, floats=3000, steps=3)
    swarm.advance(3, swarm.hosts)
    swarm.wait(1)
    return swarm, swarm.hosts[0]


@pytest.mark.parametrize("answer", [Commits, Rival])
def test_short_requests_draw_the_same_blocks_only_within_the_budget(answer):
    swarm, host = at_rest(40)
    swarm.feed(host, fx.Flowing(None, 1 / 250e3))
    swarm.wait(1)
    last, answers = host.peer.ctx.view.last_height, swarm.sent(answer)
    longest = max(range(1, last), key=lambda height: len(encode(swarm.checker.blocks[height - 1])))
    request = Status("ask", last) if answer is Commits else Compare(longest - 1, longest, bytes(32))
    for _ in range(1000):
        for liar in range(34, 40):
            swarm.feed(host, fx.Received(liar, request))
        swarm.wait(0.02)
    assert 0 < sum(len(encode(each)) for *_, each in answers) < 20 * 250e3 / 6


def test_comparisons_of_ledgers_take_turns_at_the_disk():
    (swarm, host), reads = at_rest(40), []

    def observe(who, effect):
        if who is host and isinstance(effect, fx.Perform) and isinstance(effect.job, ReadCommits):
            reads.append(effect.job)

    swarm.observers.append(observe)
    for _ in range(100):
        for asker in range(1, 40):
            swarm.feed(host, fx.Received(asker, Compare(0, 4, bytes(32))))
        swarm.wait(0.01)
    assert 0 < len(reads) * 0.001 < 1 / 4 and {read.most for read in reads} == {1}


def test_the_sums_that_liars_leave_with_a_leader_take_little_memory():
    view = SimpleNamespace(verifier=SimpleNamespace(bls_combine=lambda _: b"sum"))
    tally = Tally(SimpleNamespace(view=view, forgers=Forgers(), now=0), b"true", 0, lambda _: False)
    tracemalloc.start()
    for liar in LIARS:
        for group in range(GROUPS):
            tally.add(liar, bytes(48), frozenset(range(group, MEMBERS, GROUPS)))
    held, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert len(tally.voters) == MEMBERS and held < 6e6


def test_a_relay_passes_on_nothing_that_its_receiver_would_bill_to_an_innocent_member():
    swarm, host = at_rest(4)
    true = swarm.hosts[2].peer.ctx.sign(WantPetition(1, bytes(32)))
    passed = swarm.sent(WantPetition)
    swarm.feed(host, fx.Received(3, Routed(1, replace(true, signature=bytes(64)))))
    assert not passed
    swarm.feed(host, fx.Received(3, Routed(1, true)))
    assert len(passed) == 1


def test_a_letter_cannot_hold_a_batch_which_takes_far_longer_to_read_than_its_bytes():
    swarm, host = at_rest(4)
    liar, courier = swarm.hosts[3].peer.ctx, host.peer.network._courier
    letter = Letter(liar.view.height, 0, 0, encode(Batch((of_size(10),))), None)
    with pytest.raises(Invalid, match="a letter for others"):
        courier.on_parcel(1, Parcel(0, liar.sign(letter)), None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the allowance grows with the liars")
def test_six_liars_get_under_half_of_a_home_line_whose_rate_is_unknown():
    ctx = SimpleNamespace(now=0, view=SimpleNamespace(seated=range(44)), line_speed=SimpleNamespace(own=0))
    relayed, junk, passed, seconds = Relayed(ctx), of_size(30_000), 0, 60
    for ctx.now in range(seconds):
        relayed.refill()
        for liar, is_vital in product([*range(6)] * 10, (False, True)):
            passed += len(junk.body) * bool(relayed.lane(liar, junk, is_vital=is_vital))
    assert passed < 2.5e6 * seconds / 2
