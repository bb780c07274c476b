"""Which batch of the dataset each member computes next. journal/streaming-data.md has the reasons.

The ledger deals the shards in turn, each once in an epoch. A member's unused batches are its *hand*, a
shuffle buffer from which the beacon draws. So a member can fetch its data many steps ahead, but neither
chooses its next batch nor knows it early.
"""

from math import gcd

import numpy as np

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.rules.debts import Dues
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.types.run import BATCH_NUMBER_BYTES, Dataset, PeerId, Run

FIRST_BATCHES = 32
"""The size of a shuffle buffer at a run's start. It grows by a batch in two steps, so no burst fills it."""
NOTICE_BATCHES = 16
"""A hand is this much longer than its shuffle buffer, which gives its member time to fetch a new shard."""
BUFFER_BYTES = 1 << 28
"""Large batches make for a shorter buffer than the run's rules ask for."""
_NUMBER = np.dtype(">u4")
"""Hands are packed, since each block copies a thousand batches' numbers for each member."""


def buffer_size(run: Run, dataset: Dataset, step: int) -> int:
    """It drains towards the last step, so that little is dealt and never used."""
    growth = (step - run.start) // 2
    if step <= run.steps:
        growth = min(growth, run.steps - step)
    return min(FIRST_BATCHES + growth, run.rules.shuffle_batches, BUFFER_BYTES // dataset.batch_bytes)


def hand_bytes(run: Run, dataset: Dataset) -> int:
    """About the most that a member's shards take. Each stays until the last of its batches is drawn."""
    size, shard = buffer_size(run, dataset, run.start + (run.steps - run.start) * 2 // 3), dataset.shard_level
    return (size * (2 + shard // 2) + NOTICE_BATCHES + (2 << shard)) * dataset.batch_bytes


def shards_of(dataset: Dataset, hand: bytes) -> list[int]:
    """In the order in which they were dealt."""
    return list(dict.fromkeys((np.frombuffer(hand, _NUMBER) >> dataset.shard_level).tolist()))


def in_buffer(run: Run, state: State, peer: PeerId) -> list[int]:
    """The batches of a member's hand that the beacon may draw now."""
    size = buffer_size(run, run.task.dataset, state.step) if run.task.dataset else 0
    numbers: list[int] = np.frombuffer(state.hands[peer], _NUMBER)[:size].tolist()
    return numbers


def drawn(run: Run, state: State, peer: PeerId) -> bytes:
    """The number of a member's new batch for the coming step, as a draw ends with it. Empty without one."""
    if run.task.dataset is None or peer not in state.hands:
        return b""
    hand, width = state.hands[peer], _NUMBER.itemsize
    place = int.from_bytes(derive("next batch", state.draw, peer))
    place %= buffer_size(run, run.task.dataset, state.step)
    # The batches that wait in the other lanes are still in the hand.
    waiting = [lane.kept[peer].draw[-width:] for lane in state.lanes[1:] if peer in lane.kept]
    while (number := hand[place * width : (place + 1) * width]) in waiting:
        waiting.remove(number)
        place += 1
    return number.rjust(BATCH_NUMBER_BYTES, b"\0")


def strike_off(state: State, dues: Dues) -> None:
    """Take the batches of a step out of the hands, except those that its settled lane keeps for later."""
    for peer in dues.members - dues.idle if state.hands else ():
        if peer in state.hands and peer not in state.lanes[-1].kept and peer not in dues.repeats:
            hand, number = state.hands[peer], dues.batch(peer).draw[-_NUMBER.itemsize :]
            at = hand.find(number)
            while at > 0 and at % len(number):
                at = hand.find(number, at + 1)
            if at >= 0:
                state.hands[peer] = hand[:at] + hand[at + len(number) :]


def deal(run: Run, state: State) -> None:
    """Take back the hands of those who have lost their seats, and fill those of all who have or get one."""
    if (dataset := run.task.dataset) is None:
        return
    seated = {*state.layout.seats, *(state.next_layout.seats if state.next_layout else ())} - state.banned
    for peer in sorted(state.hands.keys() - seated):
        state.returned += state.hands.pop(peer)
    length = (buffer_size(run, dataset, state.step) + NOTICE_BATCHES) * _NUMBER.itemsize
    for peer in sorted(seated):
        while len(hand := state.hands.get(peer, b"")) < length:
            state.hands[peer] = hand + _next_batches(run, dataset, state)


def _next_batches(run: Run, dataset: Dataset, state: State) -> bytes:
    """A shard's worth. What departed members have left goes first."""
    size = 1 << dataset.shard_level
    if batches := state.returned[: size * _NUMBER.itemsize]:
        state.returned = state.returned[len(batches) :]
        return batches
    first = _shard_in_turn(run, dataset.shards, state.dealt) * size
    state.dealt += 1
    return np.arange(first, min(first + size, dataset.batches), dtype=_NUMBER).tobytes()


def _shard_in_turn(run: Run, shards: int, turn: int) -> int:
    """Each epoch walks through all shards, from a start and with a stride of its own."""
    epoch, place = divmod(turn, shards)
    stride = draws.below(shards, derive("shard stride", run.seed, epoch))
    while gcd(stride, shards) != 1:
        stride += 1
    return (draws.below(shards, derive("first shard", run.seed, epoch)) + place * stride) % shards
