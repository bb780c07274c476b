"""What another member sends or names is taken only for what it has been checked to be."""

import random
from contextlib import closing

import pytest
from msgspec.structs import replace

from swarmgrad.crypto import merkle
from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.events import EventLog, recent_events
from swarmgrad.node.home import Home
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol import wire
from swarmgrad.protocol.rules import clock, ledger
from swarmgrad.protocol.sync.aggregate_store import AggregateStore
from swarmgrad.protocol.types import net_messages as net
from swarmgrad.protocol.types.commits import Proposal
from swarmgrad.protocol.types.messages import Submit
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.sync_messages import Commits, Status


def running(peers=7, **options):
    swarm = WatchedSwarm(peers, **options)
    swarm.advance(3)
    return swarm


def own_tree(size):
    """A blob of this size that proves the Merkle name which it begins with, and that name."""
    leaf = random.Random(0).randbytes(size - len(merkle.head(merkle.Part(bytes(22), 0, 0), 0, 0)))
    part = merkle.Part(merkle.Tree.over(leaf, len(leaf), 0).top[: merkle.ROOT_BYTES], 0, 0)
    blob = Blob.of(merkle.head(part, len(leaf), 1) + leaf)
    assert merkle.is_part(part, blob.data)
    return part.name, blob


def test_a_slice_is_not_taken_under_the_name_of_a_tree_that_its_sender_has_made():
    swarm = running()
    host, work = swarm.hosts[0], next(block.work for block in swarm.checker.blocks if block.work)
    ctx = host.peer.ctx
    name, blob = own_tree(ctx.view.codec(len(work.roots)).size("slice"))
    false, step = replace(work, roots=(name,) * len(work.roots)), ctx.view.state.training.step + 1
    wants = swarm.sent(net.Want)
    AggregateStore(ctx, host.peer.network.fetcher).secure(step, false, lambda: None)
    swarm.feed(host, fx.Tick())
    assert swarm.run_until(lambda: wants, 5)
    swarm.feed(host, fx.Received(1, net.Give(), blob))
    assert ctx.blobs.held(name) is None
    swarm.advance(1)
    assert not host.store.has(name)


def test_nothing_can_be_addressed_to_a_peer_that_is_not_a_member_yet():
    ctx = running().hosts[0].peer.ctx
    signed = ctx.sign(net.Letter(1, -1, 0, encode(net.Give()), None))
    for message in net.Parcel(-1, signed), net.Routed(-1, signed):
        with pytest.raises(Invalid):
            wire.decode_message(encode(message))
    with pytest.raises(Invalid):
        net.read_letter(signed)


def test_an_error_that_names_a_file_in_another_encoding_is_logged(tmp_path):
    home, reason = Home(tmp_path), b"no file caf\xe9".decode(errors="surrogateescape")
    with closing(EventLog(home.events_file)) as log:
        log.write("skipped", {"reason": reason})
    home.trouble_file.touch()
    home.report_trouble(reason)
    assert recent_events(home.events_file)[0]["reason"] == home.trouble() == r"no file caf\udce9"


def test_what_a_guest_shows_cannot_get_it_a_seat_and_a_request_for_one_goes_stale():
    swarm = running()
    shown, asked = swarm.sent(net.Apply), swarm.sent(Submit)
    swarm.join(Profile())
    assert swarm.run_until(lambda: asked, 10)
    before, application = swarm.hosts[0].peer.ctx.view, asked[0][2].entry
    with pytest.raises(Invalid, match="stale"):
        ledger.enter(before.draft(), next(sent.application for host, _, sent in shown if host.number == 7))
    draft = before.draft()
    for _ in range(clock.HEARD_TICKS + 1):
        draft.state.height += 1
        clock.advance(draft.state, clock.MIN_TICK_SECONDS)
    with pytest.raises(Invalid, match="stale"):
        ledger.enter(draft, application)
    ledger.enter(before.draft(), application)


def test_a_banned_member_gets_the_ledger_up_to_its_ban_and_no_further():
    swarm = running(hostile=[1], attack="sign-flip")
    host = swarm.hosts[0]
    assert swarm.run_until(lambda: swarm.noted("banned", host), 30)
    ban = swarm.noted("banned", host)[0]["height"]
    swarm.advance(5)
    sent = swarm.sent(object)
    swarm.feed(host, fx.LinkUp(1))
    for height in 1, ban, ban + 1, host.peer.ctx.view.height:
        for mode in "ask", "follow":
            swarm.feed(host, fx.Received(1, Status(mode, height)))
            swarm.wait(0.05)
    swarm.advance(2)
    got = [message for who, send, message in sent if who is host and 1 in send.to]
    assert {type(message) for message in got} <= {Status, net.Apply, Commits}
    assert {page.start + len(page.commits) - 1 for page in got if isinstance(page, Commits)} == {ban}
    assert 1 in swarm.hosts[1].peer.ctx.view.membership.banned


def test_a_leader_cannot_fill_my_memory_with_versions_of_its_proposal():
    swarm = running()
    assert swarm.run_until(lambda: swarm.hosts[0].peer._height, 10)
    view, height = swarm.hosts[0].peer.ctx.view, swarm.hosts[0].peer._height
    for version in range(40):
        proposal = Proposal(view.height, 0, bytes([version]) * (1 << 19), None)
        signed = view.domain.sign(swarm.hosts[height.leader].identity, height.leader, bytes(8), proposal)
        swarm.feed(swarm.hosts[0], fx.Received(1, signed))
    assert sum(map(len, height.agreement.blocks.values())) + len(height.agreement._rival) < 1 << 20
