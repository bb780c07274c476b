"""Where the shift of benchmarks/steering.py comes from. Each part has far less noise than their sum.

    python journal/steering_sources.py PEERS STEPS TACTIC SEED BITS

BITS are those of inputs, tiles and slices, such as 488.
Every 50 steps it prints the totals so far, in deviations of one gradient:
  unused     the slices that fell due and have not counted, whether they are still owed or were waived
  displaced  the new slices that debts have displaced
  drawn      the batches that hostile leaders' beacons drew
  rounded    what rounding and clipping made of the slices that counted
  weighed    what came of their steps' divisors
"""

import sys
from collections import Counter

import numpy as np

from swarmgrad.lab import steering
from swarmgrad.lab.attacks.coalition import TACTICS
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.types import bitmap

peers, steps, seed = map(int, sys.argv[1:3] + sys.argv[4:5])
profiles, bits = [Profile() for _ in range(peers)], Precision(*map(int, sys.argv[5]))
swarm = Simulation(profiles, seed, steps=steps + 1, options=steering.PURE_NOISE, precision=bits)
allies, goal = steering.allies_among(peers), steering._FixedDirection(swarm)
totals, leans, spreads, divisors, chosen = Counter(), {}, [], [], False


def lean(sight, spec):
    if spec.batch_seed not in leans:
        (gradient,) = goal.gradients(sight._parameters, [spec.batch_seed])
        packed = enumerate(sight.view.codec().encode(gradient, spec.rounding_key))
        leans[spec.batch_seed] = np.array([sight.along("input", *each) for each in packed])
    return leans[spec.batch_seed]


for sight, work, aggregate in steering.steered_steps(swarm, goal, TACTICS[sys.argv[3]]):
    view, step = sight.view, sight.view.state.training.step + 1
    for peer in view.grid.place:
        if (batch := view.dues.batch(peer)).step == step:
            new = lean(sight, gradients.due(view, peer, b""))
            displaced = new[list(batch.displaced)].sum()
            totals.update(unused=displaced - new.sum(), displaced=-displaced, drawn=chosen * new.sum())
    along = (view.codec().take_all(aggregate) * view.codec().take_all(sight.direction)).sum(1)
    for column, result in enumerate(work.slices):
        senders = bitmap.unpack(result.contributors)
        used = sum(lean(sight, gradients.owed(view, peer, column, b""))[column] for peer in senders)
        divisors.append(view.divisor(len(senders)))
        totals.update(unused=used, rounded=along[column] * divisors[-1] - used)
        totals.update(summed=along[column] * divisors[-1], applied=along[column])
    spreads.append(sight.whole_spread)
    chosen = view.leader(0) in allies
    if step % 50 == 0:
        totals["weighed"] = totals["applied"] * np.mean(divisors) - totals["summed"]
        names = "unused", "displaced", "drawn", "rounded", "weighed"
        parts = {name: totals[name] / np.mean(spreads) / np.mean(divisors) for name in names}
        waivers = view.state.training.waivers
        print(
            f"{step:5} total {sum(parts.values()):+.2f}",
            *(f"{name} {part:+.2f}" for name, part in parts.items()),
            f"inputs {np.mean(divisors):.0f}",
            f"waivers {sum(waivers.values())}, hostile {sum(waivers.get(peer, 0) for peer in allies)}",
            flush=True,
        )
