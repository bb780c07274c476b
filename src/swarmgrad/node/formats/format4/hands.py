"""How formats 4 and 5 dealt a dataset's batches to the members, and which of them were not used."""

from itertools import count

from swarmgrad.crypto.hashing import derive
from swarmgrad.node.formats import dealing
from swarmgrad.node.formats.format4.lanes import LANES, Dues
from swarmgrad.node.formats.format4.records import Dataset, Run
from swarmgrad.node.formats.format4.state import State

WIDTH, DRAW_BYTES, ENDING_BYTES = 4, 16, 6
"""Of a batch's number in a hand, of the beacon's part of a draw, and of the number at its end."""


def _sizes(state: State, dataset: Dataset) -> tuple[int, int]:
    """Of the part of a hand that may be drawn, and of the whole hand."""
    run = state.run
    growth = (state.step - run.start) // 2
    if state.step <= run.steps:
        growth = min(growth, run.steps - state.step)
    usual, notice = (max(batches // run.task.local_steps, LANES) for batches in (32 + growth, 16))
    size = min(usual, run.rules.shuffle_batches, (1 << 28) // dataset.batch_bytes)
    return size, size + notice


def _dues(state: State, numbers: dict[int, bytes]) -> Dues:
    def new_draw(peer: int) -> bytes:
        return state.draw + (numbers[peer].rjust(ENDING_BYTES, b"\0") if peer in numbers else b"")

    lane = state.lanes[0].cut_for(state.layout.columns)
    return Dues(lane, state.step + 1, state.placed, state.trainers, new_draw)


def _needy(state: State) -> list[int]:
    dues = _dues(state, {})
    return sorted(peer for peer in state.hands.keys() & dues.trainers if dues.batch(peer).step == dues.step)


def _picks(state: State, dataset: Dataset) -> dict[int, tuple[int, int]]:
    """The holder of each member's new batch, and its place in that hand, as long as the hands last."""
    (size, length), taken = _sizes(state, dataset), dict[tuple[int, int], int]()
    reach = {peer: min(len(hand) // WIDTH, length) for peer, hand in state.hands.items() if hand}
    holders = sorted(reach)
    for peer in (_needy(state) if state.run.is_format5 else holders)[: sum(reach.values())]:
        lot = int.from_bytes(derive("next batch", state.draw, peer))
        own = peer in reach and peer not in state.lanes[0].debts
        holder = peer if own else holders[lot // size % len(holders)]
        place = lot % min(size, reach[holder])
        while (holder, place) in taken:
            place += 1
            if place == reach[holder]:
                holder, place = holders[(holders.index(holder) + 1) % len(holders)], 0
        taken[holder, place] = peer
    return {peer: pick for pick, peer in taken.items()}


def dues_of(state: State) -> Dues:
    if (dataset := state.run.task.dataset) is None:
        return _dues(state, {})
    picks = _picks(state, dataset).items()
    numbers = {peer: state.hands[holder][place * WIDTH :][:WIDTH] for peer, (holder, place) in picks}
    spares = (number for turn in count(state.dealt) for number in _shard(state.run.seed, dataset, turn))
    return _dues(state, {peer: numbers.get(peer) or next(spares) for peer in _needy(state)})


def strike_off(before: State, state: State) -> None:
    if (dataset := state.run.task.dataset) is None:
        return
    needy, picks, coming = _needy(before), _picks(before, dataset), b""
    for holder, place in sorted((picks[peer] for peer in needy if peer in picks), reverse=True):
        hand = state.hands[holder]
        state.hands[holder] = hand[: place * WIDTH] + hand[(place + 1) * WIDTH :]
    spares = len(needy - picks.keys()) * WIDTH
    while len(coming) < spares:
        coming += _next_shard(state, dataset)
    state.returned += coming[spares:]


def inherited(run: Run, packed: bytes) -> bytes:
    """The batches that the run before had not used."""
    if not packed or (dataset := run.task.dataset) is None:
        return b""
    numbers = dealing.numbers_in([dealing.inherited_hand(packed)])
    return b"".join((number % dataset.batches).to_bytes(WIDTH) for number in numbers)


def kept(state: State) -> bytes:
    """The batches that were drawn, and of which no slice was used."""
    unused = (batch.draw for lane in state.lanes for _, batch in sorted(lane.kept.items()))
    return b"".join(draw[DRAW_BYTES:][-WIDTH:] for draw in unused)


def deal(state: State) -> None:
    if (dataset := state.run.task.dataset) is None:
        return
    layouts = filter(None, (state.layout, state.next_layout))
    seated = {peer for each in layouts for peer in (each.places if state.run.is_format5 else each.seats)}
    seated -= state.banned
    for peer in sorted(state.hands.keys() - seated):
        state.returned += state.hands.pop(peer)
    length = _sizes(state, dataset)[1] * WIDTH
    for peer in sorted(seated):
        while len(state.hands.setdefault(peer, b"")) < length and (more := _next_batches(state, dataset)):
            state.hands[peer] += more


def _next_batches(state: State, dataset: Dataset) -> bytes:
    if batches := state.returned[: WIDTH << dataset.shard_level]:
        state.returned = state.returned[len(batches) :]
        return batches
    epoch_ends = state.dealt % dataset.shards == 0 and any(state.hands.values())
    return b"" if epoch_ends and state.run.is_format5 else _next_shard(state, dataset)


def _next_shard(state: State, dataset: Dataset) -> bytes:
    state.dealt += 1
    return b"".join(_shard(state.run.seed, dataset, state.dealt - 1))


def _shard(seed: int, dataset: Dataset, turn: int) -> list[bytes]:
    size = 1 << dataset.shard_level
    first = next(iter(dealing.rest_of_epoch(seed, dataset.shards, turn))) * size
    return [number.to_bytes(WIDTH) for number in range(first, min(first + size, dataset.batches))]
