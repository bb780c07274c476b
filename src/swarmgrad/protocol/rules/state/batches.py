"""Which batch of the dataset each member computes next. journal/streaming-data.md has the reasons.

The ledger deals the shards in turn, each once in an epoch. A member's unused batches are its *hand*, a
shuffle buffer from which the beacon draws. So a member can fetch its data many steps ahead, but neither
chooses its next batch nor knows it early.

Anybody can work out how a hand leans, and could make its member run up debts that displace the worst slices.
So a member with debts draws from the hand of a random member, and fetches that one batch.

An epoch is dealt only once the one before has been drawn. Until then, an empty hand borrows too.

A redraw cannot tell batches that fail from an outage. So it waives none, but *postpones* them until steps
have come. They hold up neither a hand nor the epoch meanwhile.
"""

import zlib
from collections.abc import Callable, Iterable
from functools import partial
from itertools import count, islice, product
from math import gcd

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules.parts.debts import LANES, Dues, Lane, endings
from swarmgrad.protocol.rules.parts.exchange import Pick
from swarmgrad.protocol.rules.parts.lines import draw_ring
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.types.run import BATCH_NUMBER_BYTES, Dataset, PeerId, Run

FIRST_BATCHES = 32
"""The size of a shuffle buffer at a run's start. It grows by a batch in two steps, so no burst fills it."""
NOTICE_BATCHES = 16
"""A hand is this much longer than its shuffle buffer, which gives its member time to fetch a new shard."""
BUFFER_BYTES = 1 << 28
"""The largest shuffle buffer, whatever the run's rules ask for."""
MAX_UNUSED_BYTES = 1 << 28
"""The most that the numbers of a successor's inherited batches may take."""
ATTEMPTS = 4
"""A batch that so many trainers in a row have left unused is waived, since it may be one that fails."""
POSTPONING = 4
"""A batch is postponed by one step, and so many times as long at each further step that fails with it."""
_NUMBER = np.dtype(">u4")
"""Hands are packed, since each block copies a thousand batches' numbers for each member."""

Picks = dict[PeerId, tuple[Pick, ...]]


def _in_rounds(run: Run, batches: int) -> int:
    """A local round's batch holds those of all its steps. A hand of dozens would outlast most runs."""
    return max(batches // run.task.local_steps, LANES)


def buffer_size(run: Run, dataset: Dataset, step: int) -> int:
    """It drains towards the last step, so that little is dealt and never used."""
    growth = max(step - max(run.start, run.data_since), 0) // 2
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
    size = buffer_size(run, run.task.dataset, state.training.step) if run.task.dataset else 0
    numbers: list[int] = np.frombuffer(state.training.hands[peer], _NUMBER)[:size].tolist()
    return numbers


def draw(run: Run, state: State, dues: Dues, each: int = 1) -> Picks:
    """So many batches for `each` member that needs new ones for the coming step."""
    training = state.training
    earlier = training.cast.picks if training.cast else {}
    taken = _left_over(earlier)
    left = (Pick(None, at, *old) for at, old in enumerate(training.lanes[0].left) if at not in taken)
    new = _from_hands(run, run.task.dataset, state, earlier) if run.task.dataset else partial(_made_up, state)
    needy = [peer for peer in dues.members - dues.idle if dues.batch(peer).step > training.step]
    picks = {peer: earlier.get(peer, ()) for peer in draw_ring(needy, training.draw)}
    # Taking turns parts the batches that were left over together, of which one may have no gradient.
    for turn, peer in product(range(each), picks):
        if peer not in earlier:
            picks[peer] += (next(left, None) or new(peer, turn),)
    return picks


def _from_hands(run: Run, dataset: Dataset, state: State, earlier: Picks) -> Callable[[PeerId, int], Pick]:
    size, width = buffer_size(run, dataset, state.training.step), _NUMBER.itemsize
    most = size + _in_rounds(run, NOTICE_BATCHES)
    reach = {
        peer: min(len(hand) // width, most) for peer, hand in sorted(state.training.hands.items()) if hand
    }
    holders, supply = list(reach), sum(reach.values())
    following = dict(zip(holders, holders[1:] + holders[:1], strict=True))
    spares = (number for turn in count(state.training.dealt) for number in _shard_in_turn(run, dataset, turn))
    taken = set(_held(earlier))
    unused_spares = islice(spares, len(_spares(earlier)), None)

    def pick(peer: PeerId, turn: int) -> Pick:
        if len(taken) == supply:
            return Pick(None, 0, next(unused_spares).to_bytes(BATCH_NUMBER_BYTES))
        lot = int.from_bytes(derive("next batch", state.training.draw + bytes(turn), peer))
        borrows = peer in state.training.lanes[0].debts or peer not in reach
        holder = holders[lot // size % len(holders)] if borrows else peer
        place = lot % min(size, reach[holder])
        while (holder, place) in taken:
            place += 1
            if place == reach[holder]:
                holder, place = following[holder], 0
        taken.add((holder, place))
        number = state.training.hands[holder][place * width : (place + 1) * width]
        return Pick(holder, place, number.rjust(BATCH_NUMBER_BYTES, b"\0"))

    return pick


def _made_up(state: State, peer: PeerId, turn: int) -> Pick:
    """No number of a dataset has its first bit set."""
    lot = derive("ending", state.training.draw, peer, turn)
    return Pick(None, 0, bytes([lot[0] | 0x80]) + lot[1:BATCH_NUMBER_BYTES])


def _left_over(picks: Picks) -> set[int]:
    return {pick.place for each in picks.values() for pick in each if pick.misses}


def _spares(picks: Picks) -> list[int]:
    spares = (pick for each in picks.values() for pick in each if pick.holder is None and not pick.misses)
    return [int.from_bytes(pick.number) for pick in spares]


def _held(picks: Picks) -> list[tuple[PeerId, int]]:
    return [(holder, place) for each in picks.values() for holder, place, *_ in each if holder is not None]


def strike_off(run: Run, state: State, picks: Picks) -> None:
    """Take a step's new batches out of the hands, used or not, or its leader could shift the next draw."""
    width, coming = _NUMBER.itemsize, list[int]()
    for holder, place in sorted(_held(picks), reverse=True):
        hand, at = state.training.hands[holder], place * width
        state.training.hands[holder] = hand[:at] + hand[at + width :]
    if dataset := run.task.dataset:
        # Those of a trainer that has been put out of the step leave gaps among them.
        for number in _spares(picks):
            while number not in coming:
                coming += np.frombuffer(_next_shard(run, dataset, state), _NUMBER).tolist()
            coming.remove(number)
        state.training.returned += np.array(coming, _NUMBER).tobytes()


def hand_on(before: Lane, settled: Lane, picks: Picks, *, few_train: bool) -> Lane:
    """The lane after a step. A trainer's next turn is far off, so it keeps no batch that it has not used."""
    taken, missing = _left_over(picks), sorted(picks.keys() & settled.kept.keys() if few_train else ())
    waiting = (old for at, old in enumerate(before.left) if at not in taken)
    missed = ((p.number, p.misses + 1) for peer in missing for p in picks[peer] if p.misses + 1 < ATTEMPTS)
    kept = {peer: batch for peer, batch in settled.kept.items() if peer not in missing}
    return replace(settled, kept=kept, missed={} if few_train else settled.missed, left=(*waiting, *missed))


def take_back(state: State) -> None:
    """Deal the unused batches again, as their members are excused from them."""
    unused = (batch.draw for lane in state.training.lanes for _, batch in sorted(lane.kept.items()))
    _deal_again(state, (end for each in unused for end in endings(each)))


def take_back_leftovers(state: State) -> None:
    """Only as the draw changes, since the step under way may hold some of them."""
    training = state.training
    _deal_again(state, (end for lane in training.lanes for end, _ in lane.left if training.hands))
    training.lanes = tuple(replace(lane, left=()) for lane in training.lanes)


def _take_back_drawn(run: Run, state: State, picks: Picks) -> None:
    """As a draw is given up. If they stayed in the hands, at last only those that fail would be left."""
    if run.task.dataset and state.follows(2):
        strike_off(run, state, picks)
        _deal_again(state, (p.number for _, each in sorted(picks.items()) for p in each if not p.misses))


def displaces(run: Run, state: State, picks: Picks) -> bool:
    """Whether a step with these picks would leave too few steps for the batches that wait for it.

    Only in a swarm too small for a liar, since what follows from it costs further draws.
    """
    training, dataset = state.training, run.task.dataset
    if not (dataset and training.postponed) or training.dealt < dataset.shards:
        return False
    waiting = len(training.postponed.get(training.step + 1, b"")) // _NUMBER.itemsize
    room = (run.steps - training.step - 1) * sum(map(len, picks.values()))
    return 0 <= room < waiting and not (state.membership.layout.hostile or _left_over(picks))


def take_back_for_a_new_draw(run: Run, state: State, picks: Picks) -> None:
    """Near the run's end, every other draw tries the first postponed batches again."""
    training, due = state.training, state.training.step + 1
    lane, setbacks = training.lanes[0], training.setbacks or {}
    again = [old for old in lane.left if setbacks.get(old[0][-_NUMBER.itemsize :], (0, 0))[1] == due]
    if again and training.postponed is not UNSET:
        first = b"".join(end[-_NUMBER.itemsize :] for end, _ in again)
        training.postponed[due] = first + training.postponed.get(due, b"")
        others = tuple(old for old in lane.left if old not in again)
        training.lanes = replace(lane, left=others), *training.lanes[1:]
    _take_back_drawn(run, state, picks)
    take_back_leftovers(state)
    if training.postponed and (each := sum(map(len, picks.values()))) and displaces(run, state, picks):
        waiting, size = training.postponed[due], each * _NUMBER.itemsize
        training.postponed[due] = waiting[size:]
        _put_first(state, waiting[:size], each)


def _deal_again(state: State, ends: Iterable[bytes]) -> None:
    training, numbers = state.training, [end[-_NUMBER.itemsize :] for end in ends]
    if training.setbacks is UNSET or training.postponed is UNSET or not training.hands:
        training.returned += b"".join(numbers)
        return
    for number in numbers:
        times, until = training.setbacks.get(number, (0, 0))
        if until <= training.step:
            until = training.step + POSTPONING**times
            training.setbacks[number] = times + 1, until
        elif times >= ATTEMPTS:
            continue  # It still waits from an earlier epoch, and copies must not pile up.
        training.postponed[until] = training.postponed.get(until, b"") + number


def bring_back(run: Run, state: State, before: Lane, picks: Picks) -> None:
    """After a step, deal what has waited for it, and forget the setbacks of what it has used or waived."""
    training = state.training
    if training.setbacks is UNSET or training.postponed is UNSET:
        return
    if training.setbacks:
        drawn = {pick.number for each in picks.values() for pick in each}
        for end in (drawn | _waiting_in(before)) - _waiting_in(training.lanes[-1]):
            training.setbacks.pop(end[-_NUMBER.itemsize :], None)
    back, each = training.postponed.pop(training.step, b""), sum(map(len, picks.values()))
    if back and each and _ends_in_a_later_epoch(run, state, back, each):
        _put_first(state, back, each)
    else:
        training.returned += back


def _ends_in_a_later_epoch(run: Run, state: State, back: bytes, each: int) -> bool:
    """Whether the run ends before this epoch does, while what comes `back` may be owed to an earlier one."""
    training, dataset = state.training, run.task.dataset
    if dataset is None or training.dealt <= dataset.shards:
        return False
    leftovers = sum(len(lane.left) for lane in training.lanes)
    dealt = sum(map(len, (back, training.returned, *training.hands.values()))) // _NUMBER.itemsize
    undealt = (-training.dealt % dataset.shards) << dataset.shard_level
    return 0 < (run.steps - training.step) * each <= leftovers + dealt + undealt


def _put_first(state: State, packed: bytes, each: int) -> None:
    """As leftovers, so many for `each` step. Behind a new epoch's hands, the run would end without them."""
    numbers = enumerate(np.frombuffer(packed, _NUMBER).tolist())
    turns = [(at // each % LANES, number.to_bytes(BATCH_NUMBER_BYTES)) for at, number in numbers]
    state.training.lanes = tuple(
        replace(lane, left=(*lane.left, *((end, 1) for turn, end in turns if turn == at)))
        for at, lane in enumerate(state.training.lanes)
    )


def _waiting_in(lane: Lane) -> set[bytes]:
    return {end for batch in lane.kept.values() for end in endings(batch.draw)}.union(dict(lane.left))


def unused(state: State) -> bytes:
    """All that was dealt and not used, for a successor."""
    return pack([waiting(state).tobytes()])


def waiting(state: State) -> NDArray[np.uint32]:
    """The numbers of the batches that have been dealt, and that a later step can still use."""
    state = state.draft()
    take_back(state)
    take_back_leftovers(state)
    training = state.training
    parts = training.returned, *training.hands.values(), *(training.postponed or {}).values()
    return np.frombuffer(b"".join(parts), _NUMBER)


def pack(hands: Iterable[bytes], compress: Callable[[bytes], bytes] = zlib.compress) -> bytes:
    """The gaps between sorted numbers are small, and so compress well."""
    numbers = np.sort(np.frombuffer(b"".join(hands), _NUMBER))
    return compress(np.diff(numbers, prepend=0).astype(_NUMBER).tobytes()) if len(numbers) else b""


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
    """Take back the hands of those who have lost their places, and fill those of all who have or get one."""
    if (dataset := run.task.dataset) is None:
        return
    layouts = filter(None, (state.membership.layout, state.membership.next_layout))
    seated = {
        peer for layout in layouts for peer in layout.seats + layout.probationers
    } - state.membership.banned
    # Batches may have been drawn from them for the step under way.
    for peer in () if state.training.cast else sorted(state.training.hands.keys() - seated):
        state.training.returned += state.training.hands.pop(peer)
    length = (
        buffer_size(run, dataset, state.training.step) + _in_rounds(run, NOTICE_BATCHES)
    ) * _NUMBER.itemsize
    for peer in sorted(seated):
        while len(hand := state.training.hands.setdefault(peer, b"")) < length:
            if not (more := _next_batches(run, dataset, state)):
                break
            state.training.hands[peer] = hand + more


def _next_batches(run: Run, dataset: Dataset, state: State) -> bytes:
    """A shard's worth, or nothing while an epoch ends. What departed members have left goes first."""
    if batches := state.training.returned[: _NUMBER.itemsize << dataset.shard_level]:
        state.training.returned = state.training.returned[len(batches) :]
        return batches
    ending = state.training.dealt % dataset.shards == 0 and any(state.training.hands.values())
    return b"" if ending else _next_shard(run, dataset, state)


def _next_shard(run: Run, dataset: Dataset, state: State) -> bytes:
    state.training.dealt += 1
    return np.array(_shard_in_turn(run, dataset, state.training.dealt - 1), _NUMBER).tobytes()


def _shard_in_turn(run: Run, dataset: Dataset, turn: int) -> range:
    """Its batches."""
    size, (epoch, place) = 1 << dataset.shard_level, divmod(turn, dataset.shards)
    start, stride = _walk(run, dataset, epoch)
    first = (start + place * stride) % dataset.shards * size
    return range(first, min(first + size, dataset.batches))


def times_dealt(run: Run, dataset: Dataset, turns: int, shards: NDArray[np.int64]) -> NDArray[np.int64]:
    """How often each of these shards comes among the first `turns` that are dealt."""
    epoch, reached = divmod(turns, dataset.shards)
    start, stride = _walk(run, dataset, epoch)
    places = (shards - start) * pow(stride, -1, dataset.shards) % dataset.shards
    return (places < reached).astype(np.int64) + epoch


def _walk(run: Run, dataset: Dataset, epoch: int) -> tuple[int, int]:
    """Each epoch walks through all shards, from a start and with a stride of its own."""
    stride = draws.below(dataset.shards, derive("shard stride", run.seed, epoch))
    while gcd(stride, dataset.shards) != 1:
        stride += 1
    return draws.below(dataset.shards, derive("first shard", run.seed, epoch)), stride
