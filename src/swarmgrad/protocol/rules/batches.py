"""Which batch of the dataset each member computes next. journal/streaming-data.md has the reasons.

The ledger deals the shards in turn, each once in an epoch. A member's unused batches are its *hand*, a
shuffle buffer from which the beacon draws. So a member can fetch its data many steps ahead, but neither
chooses its next batch nor knows it early.

Anybody can work out how a hand leans, and could make its member run up debts that displace the worst slices.
So a member with debts draws from the hand of a random member, and fetches that one batch.
"""

import zlib
from collections.abc import Iterable
from math import gcd
from typing import NamedTuple

import numpy as np

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules.debts import LANES, Dues
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.types.run import BATCH_NUMBER_BYTES, Dataset, PeerId, Run
from swarmgrad.protocol.types.statements import DRAW_BYTES

FIRST_BATCHES = 32
"""The size of a shuffle buffer at a run's start. It grows by a batch in two steps, so no burst fills it."""
NOTICE_BATCHES = 16
"""A hand is this much longer than its shuffle buffer, which gives its member time to fetch a new shard."""
BUFFER_BYTES = 1 << 28
"""The largest shuffle buffer, whatever the run's rules ask for."""
MAX_UNUSED_BYTES = 1 << 28
"""The most that the numbers of a successor's inherited batches may take."""
_NUMBER = np.dtype(">u4")
"""Hands are packed, since each block copies a thousand batches' numbers for each member."""


def _in_rounds(run: Run, batches: int) -> int:
    """A round's batch holds those of all its steps. A hand of dozens would outlast most runs of rounds."""
    return max(batches // run.task.local_steps, LANES)


def buffer_size(run: Run, dataset: Dataset, step: int) -> int:
    """It drains towards the last step, so that little is dealt and never used."""
    growth = (step - run.start) // 2
    if step <= run.steps:
        growth = min(growth, run.steps - step)
    return min(
        _in_rounds(run, FIRST_BATCHES + growth),
        run.rules.shuffle_batches,
        BUFFER_BYTES // dataset.batch_bytes,
    )


def hand_bytes(run: Run, dataset: Dataset) -> int:
    """About the most that a member's shards take. Each stays until the last of its batches is drawn."""
    size, shard = buffer_size(run, dataset, run.start + (run.steps - run.start) * 2 // 3), dataset.shard_level
    return (size * (2 + shard // 2) + _in_rounds(run, NOTICE_BATCHES) + (2 << shard)) * dataset.batch_bytes


def shards_of(dataset: Dataset, hand: bytes) -> list[int]:
    """In the order in which they were dealt."""
    return list(dict.fromkeys((np.frombuffer(hand, _NUMBER) >> dataset.shard_level).tolist()))


def in_buffer(run: Run, state: State, peer: PeerId) -> list[int]:
    """The batches of a member's hand that the beacon may draw now."""
    size = buffer_size(run, run.task.dataset, state.step) if run.task.dataset else 0
    numbers: list[int] = np.frombuffer(state.hands[peer], _NUMBER)[:size].tolist()
    return numbers


class Pick(NamedTuple):
    holder: PeerId
    place: int
    """In the holder's hand."""
    number: bytes
    """As a draw ends with it."""


def draw(run: Run, state: State) -> dict[PeerId, Pick]:
    """Each member's batch for the coming step, should it need a new one."""
    if run.task.dataset is None:
        return {}
    holders, size, width = (
        sorted(state.hands),
        buffer_size(run, run.task.dataset, state.step),
        _NUMBER.itemsize,
    )
    picks: dict[PeerId, Pick] = {}
    taken: set[tuple[PeerId, int]] = set()
    for peer in holders:
        lot, place = divmod(int.from_bytes(derive("next batch", state.draw, peer)), size)
        holder = holders[lot % len(holders)] if peer in state.lanes[0].debts else peer
        while (holder, place) in taken:
            place += 1
            if place == size + _in_rounds(run, NOTICE_BATCHES):
                holder, place = holders[(holders.index(holder) + 1) % len(holders)], 0
        taken.add((holder, place))
        number = state.hands[holder][place * width : (place + 1) * width]
        picks[peer] = Pick(holder, place, number.rjust(BATCH_NUMBER_BYTES, b"\0"))
    return picks


def strike_off(state: State, dues: Dues, picks: dict[PeerId, Pick]) -> None:
    """Take a step's new batches out of the hands, used or not, or its leader could shift the next draw."""
    new = (
        picks[peer] for peer in picks.keys() & dues.members - dues.idle if dues.batch(peer).step == state.step
    )
    for holder, place, _ in sorted(new, reverse=True):
        hand, at = state.hands[holder], place * _NUMBER.itemsize
        state.hands[holder] = hand[:at] + hand[at + _NUMBER.itemsize :]


def take_back(state: State) -> None:
    """Deal the unused batches again, as their members are excused from them."""
    unused = (batch.draw for lane in state.lanes for _, batch in sorted(lane.kept.items()))
    state.returned += b"".join(each[DRAW_BYTES:][-_NUMBER.itemsize :] for each in unused)


def unused(state: State) -> bytes:
    """All that was dealt and not used, for a successor."""
    state = state.draft()
    take_back(state)
    return pack([state.returned, *state.hands.values()])


def pack(hands: Iterable[bytes]) -> bytes:
    """The gaps between sorted numbers are small, and so compress well."""
    numbers = np.sort(np.frombuffer(b"".join(hands), _NUMBER))
    return zlib.compress(np.diff(numbers, prepend=0).astype(_NUMBER).tobytes()) if len(numbers) else b""


def inherited(run: Run, packed: bytes) -> bytes:
    """The numbers in what `unused` gave, to be dealt before any new shard."""
    if not packed or run.task.dataset is None:
        return b""
    try:
        numbers = np.frombuffer(zlib.decompressobj().decompress(packed, MAX_UNUSED_BYTES), _NUMBER)
    except (zlib.error, ValueError) as error:
        raise Invalid(f"the run file's list of unused batches is malformed: {error}") from error
    return bytes((numbers.cumsum(dtype=np.uint32) % run.task.dataset.batches).astype(_NUMBER).data)


def deal(run: Run, state: State) -> None:
    """Take back the hands of those who have lost their seats, and fill those of all who have or get one."""
    if (dataset := run.task.dataset) is None:
        return
    seated = {*state.layout.seats, *(state.next_layout.seats if state.next_layout else ())} - state.banned
    for peer in sorted(state.hands.keys() - seated):
        state.returned += state.hands.pop(peer)
    length = (buffer_size(run, dataset, state.step) + _in_rounds(run, NOTICE_BATCHES)) * _NUMBER.itemsize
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
