"""How format 4 dealt a dataset's batches to its members, and which of them it had not used."""

from math import gcd

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.node.migration.format4.lanes import LANES, Dues
from swarmgrad.node.migration.format4.state import State
from swarmgrad.protocol.types.run import Dataset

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


def picks(state: State) -> dict[int, tuple[int, int]]:
    """The holder of each member's new batch, and its place in that hand."""
    if (dataset := state.run.task.dataset) is None:
        return {}
    holders, (size, length), taken = sorted(state.hands), _sizes(state, dataset), dict[tuple[int, int], int]()
    for peer in holders:
        lot, place = divmod(int.from_bytes(derive("next batch", state.draw, peer)), size)
        holder = holders[lot % len(holders)] if peer in state.lanes[0].debts else peer
        while (holder, place) in taken:
            place += 1
            if place == length:
                holder, place = holders[(holders.index(holder) + 1) % len(holders)], 0
        taken[holder, place] = peer
    return {peer: pick for pick, peer in taken.items()}


def dues_of(state: State) -> Dues:
    picked = picks(state)

    def new_draw(peer: int) -> bytes:
        if peer not in picked:
            return state.draw
        holder, place = picked[peer]
        return state.draw + state.hands[holder][place * WIDTH :][:WIDTH].rjust(ENDING_BYTES, b"\0")

    lane = state.lanes[0].cut_for(state.layout.columns)
    return Dues(lane, state.step + 1, state.placed, state.trainers, new_draw)


def strike_off(before: State, state: State, dues: Dues) -> None:
    new = (
        pick
        for peer, pick in picks(before).items()
        if peer in dues.trainers and dues.batch(peer).step == dues.step
    )
    for holder, place in sorted(new, reverse=True):
        hand = state.hands[holder]
        state.hands[holder] = hand[: place * WIDTH] + hand[(place + 1) * WIDTH :]


def kept(state: State) -> bytes:
    """The batches that were drawn, and of which no slice was used."""
    unused = (batch.draw for lane in state.lanes for _, batch in sorted(lane.kept.items()))
    return b"".join(draw[DRAW_BYTES:][-WIDTH:] for draw in unused)


def deal(state: State) -> None:
    if (dataset := state.run.task.dataset) is None:
        return
    seated = {*state.layout.seats, *(state.next_layout.seats if state.next_layout else ())} - state.banned
    for peer in sorted(state.hands.keys() - seated):
        state.returned += state.hands.pop(peer)
    for peer in sorted(seated):
        while len(hand := state.hands.get(peer, b"")) < _sizes(state, dataset)[1] * WIDTH:
            state.hands[peer] = hand + _next_batches(state, dataset)


def _next_batches(state: State, dataset: Dataset) -> bytes:
    size, shards, seed = 1 << dataset.shard_level, dataset.shards, state.run.seed
    if batches := state.returned[: size * WIDTH]:
        state.returned = state.returned[len(batches) :]
        return batches
    epoch, place = divmod(state.dealt, shards)
    state.dealt += 1
    stride = draws.below(shards, derive("shard stride", seed, epoch))
    while gcd(stride, shards) != 1:
        stride += 1
    first = (draws.below(shards, derive("first shard", seed, epoch)) + place * stride) % shards * size
    return b"".join(number.to_bytes(WIDTH) for number in range(first, min(first + size, dataset.batches)))
