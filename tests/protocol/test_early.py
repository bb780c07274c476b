"""What hostile members can make a peer keep for a later height."""

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.format6 import blob_room
from swarmgrad.protocol.net.early import Early
from swarmgrad.protocol.types.messages import Push


def stuff(early, view, senders, height, *, near):
    blob = Blob.of(bytes(blob_room(view) // 4))
    for sender in list(senders) * 20:
        early.keep(sender, height, Push(height, 0), blob, near=near)


def test_each_neighbour_has_room_for_its_blobs_and_all_others_share_some(large_court):
    early, view = Early(lambda: blob_room(large_court.view)), large_court.view
    stuff(early, view, range(100, 200), 1, near=False)
    stuff(early, view, [1, 2], 1, near=True)
    senders = [sender for sender, _, _ in early.take()]
    assert (senders.count(1), senders.count(2), len(senders)) == (4, 4, 16)


def test_room_comes_back_when_blobs_are_dropped(large_court):
    early, view = Early(lambda: blob_room(large_court.view)), large_court.view
    stuff(early, view, [1], 1, near=True)
    stuff(early, view, [100], 2, near=False)
    early.expire(2)
    early.forget(100)
    stuff(early, view, [1], 2, near=True)
    stuff(early, view, [101], 2, near=False)
    assert sorted((sender, push.height) for sender, push, _ in early.take()) == [(1, 2)] * 4 + [(101, 2)] * 8
