"""The steering of benchmarks/steering.py without messages, so that 100 peers take thousands of steps.

    python journal/steering_model.py PEERS STEPS SEED BITS

It has the ledger's own grids and debts, and the codec with its carries. Hostile senders drop their worst
slices and batches, and hostile owners and leaders try out 64 subsets. Nobody foresees or gives up a draw.
It prints two of the totals of steering_sources.py.
"""

import sys
from itertools import combinations, islice
from types import SimpleNamespace

import numpy as np

from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.rules.parts import forfeits
from swarmgrad.protocol.rules.parts.debts import NOTHING_OWED, Dues
from swarmgrad.protocol.rules.parts.grid import Grid, draw_layout, most_hostile
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.run import Rules

peers, steps, seed = map(int, sys.argv[1:4])
everybody, allies, floats, period = range(peers), range(most_hostile(peers)), 128 * 66, Rules().layout_blocks
columns = draw_layout(everybody, everybody, (), b"", 0).columns
codec = Codec(floats, columns, Precision(*map(int, sys.argv[4])))
chance = np.random.default_rng(seed)
aims = codec.take_all(chance.standard_normal(floats, np.float32) / floats**0.5)
lanes, waivers, made, unused, rounded = list(NOTHING_OWED), {}, {}, 0.0, 0.0


def along(stage, column, data):
    return float(codec.decode(stage, column, data) @ aims[column])


def mix(column, parts, carry, *, of_tiles, hostile, last):
    """`parts` hold packed values, their senders and their lean. Returns the like, and the residue."""
    stage, rest = ("slice", "remainder") if of_tiles else ("tile", "carry")
    sizes, tried = range(len(parts), (len(parts) - 1) // 2, -1), []
    for chosen in islice(
        (some for size in sizes for some in combinations(parts, size)), 64 if hostile else 1
    ):
        data, senders, leans = zip(*chosen, strict=True)
        weights, key = list(map(len, senders)), chance.bytes(8)
        if of_tiles:
            result = codec.slice(column, data, weights, 1e9, key, carry, keep=True)
        else:
            result = codec.tile(column, data, 1e9, key, carry, keep=True)
        lean = sum(weights) * along(stage, column, result.data)
        gain = lean - sum(leans) + (0 if last else along(rest, column, result.residue))
        tried.append((gain, (result.data, sum(senders, ()), lean), result.residue))
    return max(tried, key=lambda each: each[0])[1:]


for step in range(1, steps + 1):
    if step % period == 1:
        layout = draw_layout(everybody, everybody, (), chance.bytes(8), 0)
        grid, carries = Grid(layout, frozenset(), frozenset()), {}
    dues, last, leader = Dues(lanes.pop(0), step, b"", grid), step % period == 0, chance.integers(peers)
    sent = [[[] for _ in range(grid.rows)] for _ in range(columns)]
    for peer in everybody:
        if (batch := dues.batch(peer)).step == step:
            packed = codec.encode(chance.standard_normal(floats, np.float32), chance.bytes(8))
            made[peer, step] = packed, [along("input", *each) for each in enumerate(packed)]
            unused -= sum(lean for c, lean in enumerate(made[peer, step][1]) if c not in batch.displaced)
        for column in range(columns):
            if (debt := dues.debt(peer, column)) or column not in batch.displaced:
                packed, leans = made[peer, debt.drawn if debt else batch.step]
                disliked = leans[column] < -2 / columns**0.5 or (not debt and sum(leans) < -1.2)
                if not (disliked and peer in allies):
                    sent[column][dues.row(peer, column)].append((packed[column], (peer,), leans[column]))
    slices = []
    for column, rows in enumerate(sent):
        tiles = []
        for row, inputs in filter(lambda each: each[1], enumerate(rows)):
            hostile, carry = grid.owner(row, column) in allies, carries.get((row, column))
            tile, carries[row, column] = mix(
                column, inputs, carry, of_tiles=False, hostile=hostile, last=last
            )
            tiles.append(tile)
        (_, used, lean), carries[column] = mix(
            column, tiles, carries.get(column), of_tiles=True, hostile=leader in allies, last=last
        )
        rounded += lean - sum(own for inputs in rows for _, (peer,), own in inputs if peer in used)
        unused += sum(own for inputs in rows for _, (peer,), own in inputs if peer in used)
        slices.append(SimpleNamespace(contributors=bitmap.pack(used)))
    roots = dict.fromkeys(everybody, b"root")
    lane, waived = dues.settle(SimpleNamespace(slices=slices), b"", lambda _: 8, waivers, roots)
    lanes.append(lane)
    forfeits.count(waivers, waived)
    if step % 50 == 0:
        owed = {(peer, batch.step) for lane in lanes for peer, batch in lane.kept.items()}
        owed |= {
            (p, debt.drawn) for lane in lanes for p, each in lane.debts.items() for debt in each.values()
        }
        made = {key: made[key] for key in owed}
    if step % 250 == 0:
        print(f"{step:5} unused {unused / peers:+.2f} rounded {rounded / peers:+.2f}", flush=True)
