"""What the built-in floods can make an honest peer spend."""

from collections import Counter

import pytest

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import bases, librarian
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.core_jobs import FindBase
from swarmgrad.protocol.net import courier
from swarmgrad.protocol.rules import snapshots
from swarmgrad.protocol.rules.clock import MIN_TICK_SECONDS
from swarmgrad.protocol.types.net_messages import Give
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.sync_messages import Base, WantBase

from .test_greatest_floods import memory

UPLINK = 2.5e6


@pytest.mark.parametrize("is_known", [True, False])
@pytest.mark.parametrize("size", [1000, 30_000, 100_000])
def test_junk_mail_leaves_a_relay_two_thirds_of_a_home_line(size, is_known):
    skirmish = Skirmish("junk-mail", 7, 12, settings={"size": size, "per_second": 50}, gradient_seconds=0.5)
    simulation, sent = skirmish.simulation, Counter()
    if is_known:
        simulation.feed(simulation.hosts[0], fx.Flowing(None, 1 / UPLINK))

    def count(host, effect):
        if host.number == 0 and isinstance(effect, fx.Send) and simulation.now > 5:
            sent[effect.urgency] += len(encode(effect.message)) * len(effect.to)

    simulation.observers.append(count)
    skirmish.run()
    assert simulation.now > 9
    assert sent.total() < UPLINK * (simulation.now - 5) / 3


def test_stuffing_is_not_kept_although_no_block_comes():
    swarm = WatchedSwarm(7, hostile=[6], attack="stuff", floats=3000)
    swarm.advance(2)
    for host in swarm.hosts[2:6]:
        swarm.pause(host)
    swarm.wait(20)
    before = memory(swarm.hosts[0])
    swarm.wait(20)
    assert memory(swarm.hosts[0]) - before < 100_000


def test_letters_that_get_no_receipt_do_not_pile_up_without_blocks(monkeypatch):
    monkeypatch.setattr(courier, "OPEN_BYTES", 1 << 20)
    swarm = WatchedSwarm(4, hidden=[2, 3], floats=3000)
    swarm.advance(1)
    peer = swarm.hosts[2].peer
    for number in range(64):
        peer.ctx.send([3], Give(), Blob.of(bytes([number]) * (1 << 17)), relay=True)
    blobs = [sent.send.blob for _, _, sent in peer.network._courier._open.items() if sent.send.blob]
    assert 1 << 19 < sum(blob.size for blob in blobs) < 1 << 21


def test_searches_for_states_are_short_and_take_turns():
    swarm = WatchedSwarm(
        20,
        hostile=[17, 18, 19],
        attack="pester",
        rules={"checkpoint_steps": 1},
        floats=3000,
    )
    swarm.advance(5 * librarian.SEARCHED_STATES)
    host, jobs, answers = swarm.hosts[0], [], swarm.sent(Base)

    def observe(who, effect):
        if who is host and isinstance(effect, fx.Perform) and isinstance(effect.job, FindBase):
            jobs.append(effect.job)

    swarm.observers.append(observe)
    oldest = bases.view_with(host.store, swarm.view, bases.oldest(host.store))
    swarm.feed(host, fx.Received(1, WantBase(snapshots.trust_in(oldest))))
    swarm.wait(0.5)
    assert any(who is host and send.to == [1] and base.commits for who, send, base in answers)
    assert any(who is host and send.to == [19] and not base.commits for who, send, base in answers)
    assert all(len(job.trust.signers) <= 3 for job in jobs)
    assert len({job.latest for job in jobs}) > 3 and len(jobs) * 0.001 < 0.5 / 4


@pytest.mark.parametrize("peers", [7, 14])
def test_members_that_flicker_get_few_blocks_in_a_pause(peers):
    liars = range(6, peers, 7)
    swarm = WatchedSwarm(peers, hostile=liars, attack="flicker", floats=3000)
    swarm.advance(2)
    swarm.propose(then="pause")
    swarm.expect(lambda: swarm.view.state.amendments.paused_at)
    first, ticks = swarm.view.height, 6
    swarm.wait(ticks * MIN_TICK_SECONDS)
    assert ticks < swarm.view.height - first <= ticks * 8
