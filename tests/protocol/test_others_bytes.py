"""What another member sends or names is taken only for what it has been checked to be."""

import random
from contextlib import closing, nullcontext

import pytest
from msgspec.structs import replace
from swarmgrad.protocol.rules.membership import admission
from swarmgrad.protocol.step.coin import Coin
from swarmgrad.protocol.step.reports import Reports
from swarmgrad.protocol.types.statements import Attestation, Ballot, Claim, EntryBatch, Plan

from swarmgrad.crypto import merkle
from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.lab.attacks import BUILT_IN, Attack
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.events import EventLog, recent_events
from swarmgrad.node.home import Home
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types import messages as wire
from swarmgrad.protocol.types.blocks import Finding
from swarmgrad.protocol.types.commits import Proposal
from swarmgrad.protocol.types.records import Signed, encode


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
    name, blob = own_tree(ctx.view.codec().size("slice"))
    named = tuple(replace(result, outcome=replace(result.outcome, digest=name)) for result in work.slices)
    false, step = replace(work, slices=named), ctx.view.state.training.step + 1
    host.peer._aggregate_store.secure(step, false, lambda: None, lambda *_: ([1], 0))
    swarm.feed(host, fx.Received(1, wire.Give(), blob))
    assert ctx.blobs.held(name) is None
    swarm.advance(1)
    assert not host.store.has(name)


def test_one_blob_is_never_handed_over_for_two_sizes():
    peer, blob, got = running().hosts[0].peer, Blob.of(bytes(40)), []
    peer.ctx.blobs.hold(blob, 100)
    with pytest.raises(Invalid):
        peer.fetcher.get_all([(blob.digest, 20), (blob.digest, 40)], peer.ctx.forever, got.append, [])
    assert not got


def test_nothing_can_be_addressed_to_a_peer_that_is_not_a_member_yet():
    ctx = running().hosts[0].peer.ctx
    signed = ctx.sign(wire.Letter(1, -1, 0, encode(wire.Give()), None))
    for message in wire.Parcel(-1, signed), wire.Routed(-1, signed):
        with pytest.raises(Invalid):
            wire.decode_message(encode(message))
    with pytest.raises(Invalid):
        wire.read_letter(signed)


def test_an_attester_cannot_speak_through_the_owner_of_a_tile():
    swarm = running()
    owner, liar = swarm.hosts[:2]
    relayed, false = swarm.sent(Attestation), Attestation(owner.peer.ctx.view.height, 0, 0, bytes(32))
    swarm.feed(owner, fx.Received(1, wire.Routed(2, liar.peer.ctx.sign(false))))
    assert not relayed


def test_a_copy_of_its_signature_does_not_hide_a_wrong_input():
    swarm = running(options={"floats": 64, "local_steps": 8})

    assert swarm.run_until(lambda: swarm.hosts[0].peer._cell, 10)
    stage, liar = swarm.hosts[0].peer._cell.stage, max(swarm.hosts[0].peer.ctx.view.authors)
    reports = Reports(stage, Coin(stage))
    spec = reports.spec(liar)
    given = spec.statement(stage.height, 0, stage.grid.columns, b"a" * 32)
    wrong = stage.view.domain.sign(swarm.hosts[liar].identity, liar, bytes(8), given)
    with pytest.raises(Invalid, match="bad signature"):
        reports.add(replace(wrong, body=encode(replace(given, digest=b"b" * 32))))
    assert reports.add(wrong) and reports.backers(liar, given.root)[liar].signed == wrong


def test_an_error_that_names_a_file_in_another_encoding_is_logged(tmp_path):
    home, reason = Home(tmp_path), b"no file caf\xe9".decode(errors="surrogateescape")
    with closing(EventLog(home.events_file)) as log:
        log.write("skipped", {"reason": reason})
    home.trouble_file.touch()
    home.report_trouble(reason)
    assert recent_events(home.events_file)[0]["reason"] == home.trouble() == r"no file caf\udce9"


def test_what_a_guest_shows_cannot_get_it_a_seat_and_a_request_for_one_goes_stale():
    swarm = running(rules={"absence_blocks": 16})
    shown, asked = swarm.sent(wire.Apply), swarm.sent(wire.Submit)
    swarm.join(Profile())
    assert swarm.run_until(lambda: asked, 10)
    before, application = swarm.hosts[0].peer.ctx.view, asked[0][2].entry
    with pytest.raises(Invalid, match="stale"):
        ledger.check_entry(before, next(sent.application for host, _, sent in shown if host.number == 7))
    for blocks, stale in (1, False), (20, True):
        state = before.state.draft()
        state.height += blocks
        with pytest.raises(Invalid, match="stale") if stale else nullcontext():
            admission.admit(before, state, application)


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
            swarm.feed(host, fx.Received(1, wire.Status(mode, height)))
            swarm.wait(0.05)
    swarm.advance(2)
    got = [message for who, send, message in sent if who is host and 1 in send.to]
    assert {type(message) for message in got} <= {wire.Status, wire.Apply, wire.Commits}
    assert {page.start + len(page.commits) - 1 for page in got if isinstance(page, wire.Commits)} == {ban}
    assert 1 in swarm.hosts[1].peer.ctx.view.state.membership.banned


class PaddedClaims(Attack):
    """Sends wrong gradients, and tells each column member a wrong claim that no batch has room for."""

    def gradient(self, honest, scene):
        return -honest if scene.step > 3 else honest

    def statement(self, statement):
        if isinstance(statement, Claim):
            result, padding = statement.result, bytes(1 << 18)
            wrong = replace(
                result, outcome=replace(result.outcome, norm=0), residues=padding, timings=padding
            )
            self.send_later(0.001, fx.Send(self.victims, self.sign_as_twin(replace(statement, result=wrong))))
        return statement


def test_a_padded_claim_does_not_silence_its_accusers(monkeypatch):
    monkeypatch.setitem(BUILT_IN, "padded", PaddedClaims)
    swarm = WatchedSwarm(7, hostile=[1], attack="padded")
    batches = swarm.sent(EntryBatch)
    swarm.advance(20)
    assert swarm.checker.view.state.membership.banned == {1}
    assert max(len(encode(batch)) for *_, batch in batches) < 1 << 14


def test_a_batch_leaves_out_what_would_get_it_refused(monkeypatch):
    swarm = running()
    peer, batches = swarm.hosts[0].peer, swarm.sent(EntryBatch)
    large, small = (Signed(0, bytes(8), bytes(size), bytes(64)) for size in (1 << 19, 10))
    monkeypatch.setattr(peer._court, "accusations", lambda *_: [large, large, small])
    assert swarm.run_until(lambda: batches, 10)
    assert batches[0][2].entries == (small,)


def at_a_height():
    swarm = running()
    assert swarm.run_until(lambda: swarm.hosts[0].peer._height, 10)
    return swarm, swarm.hosts[0].peer._height


def test_a_leader_counts_the_ballots_of_a_peer_whose_entries_it_has_refused(monkeypatch):
    (swarm, height), counted = at_a_height(), []
    monkeypatch.setattr(height._leader, "_on_ballot", lambda _, ballot: counted.append(ballot))
    ctx, ballot = swarm.hosts[1].peer.ctx, Ballot(bytes(32), Finding.GUILTY, bytes(48))
    for entries, ballots in ((Signed(1, bytes(8), b"", bytes(64)),), ()), ((), (ballot,)):
        swarm.feed(
            swarm.hosts[0], fx.Received(1, ctx.sign(EntryBatch(height.stage.height, entries, ballots)))
        )
    assert counted == [ballot]


def test_a_leader_cannot_fill_my_memory_with_versions_of_its_plan_and_its_proposal():
    swarm, height = at_a_height()
    stage, tiles = height.stage, tuple((row, bytes(16)) for row in range(1 << 12))
    plan = Plan(stage.height, 0, (tiles,) * stage.grid.columns)
    for version in range(40):
        for statement in plan, Proposal(stage.height, 0, bytes(1 << 19), None):
            leader = swarm.hosts[stage.leader].identity
            signed = stage.view.domain.sign(leader, stage.leader, version.to_bytes(8), statement)
            swarm.feed(swarm.hosts[0], fx.Received(1, signed))
    kept = stage.signatures._signed.values()
    assert sum(len(signed.body) for signed, _ in kept) < 1 << 21
    assert plan not in [statement for _, statement in kept]
