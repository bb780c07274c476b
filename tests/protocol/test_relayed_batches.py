"""A leader reads few messages however many report to it, and no relay gains a say by joining them."""

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.net.batches import READ_PER_BEAT, SHORT_BYTES, Batches, packed, unpacked
from swarmgrad.protocol.types.net_messages import MAX_BATCH
from swarmgrad.protocol.types.records import Signed, encode


def said(signer, body=b"report", signature=bytes(64)):
    return Signed(signer, bytes(8), body, signature)


def reader():
    return Batches(WatchedSwarm(4).hosts[0].peer.ctx)


def test_a_batch_holds_each_body_once_and_repeats_no_long_one():
    statements = {said(signer, bytes([signer % 2]) * 2000) for signer in range(20)}
    assert set(unpacked(packed(statements))) == statements and len(encode(packed(statements))) < 6000
    assert not list(unpacked(packed(said(signer, bytes(SHORT_BYTES + 1)) for signer in range(3))))


def test_only_a_true_copy_of_the_same_height_makes_another_stale():
    batches, true = reader(), packed([said(1)])
    assert list(batches.news_in(2, packed([said(1, signature=b"x" * 64)]), 0))
    assert list(batches.news_in(3, true, 0)) and not list(batches.news_in(2, true, 0))
    assert list(batches.news_in(2, true, 1))


def test_a_flood_of_batches_uses_up_only_its_own_relays_room():
    batches = reader()
    flood = (packed(said(peer, b"%d" % turn) for peer in range(MAX_BATCH)) for turn in range(100))
    assert sum(len(list(batches.news_in(2, batch, 0))) for batch in flood) == READ_PER_BEAT
    assert not list(batches.news_in(2, packed([said(1)]), 0))
    assert list(batches.news_in(3, packed([said(1)]), 0))
