"""What hostile members can make a peer keep for a later height."""

from swarmgrad.protocol.net.early import MAX_DISTANT_BYTES, Early
from swarmgrad.protocol.types.records import Signed

MESSAGE = Signed(1, bytes(8), bytes(MAX_DISTANT_BYTES // 2 - 100), bytes(64))


def stuff(early, sender, height, *, near):
    for _ in range(100):
        early.keep(sender, height, MESSAGE, near=near)


def test_a_neighbour_has_more_room_than_a_stranger_and_gets_it_back():
    early = Early()
    stuff(early, 1, 1, near=True)
    stuff(early, 2, 1, near=False)
    stuff(early, 3, 2, near=False)
    early.expire(2)
    early.forget(3)
    stuff(early, 1, 2, near=True)
    stuff(early, 4, 2, near=False)
    assert [sender for sender, _ in early.take()] == [1] * 32 + [4] * 2
