"""What attackers gain by their vetoes of rounding errors, without the noise of the errors that they accept.

    python journal/veto_gains.py PEERS STEPS BITS SHARE_OF_CHANCES SEED

Rounding has no bias, so the expected shift is the sum of what each veto adds to the plan without it.
"""

import sys

import numpy as np

from swarmgrad.lab import steering
from swarmgrad.lab.records import simulated_records
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.rules import order

(PEERS, STEPS, bits), choosy, seed = map(int, sys.argv[1:4]), float(sys.argv[4]), int(sys.argv[5])
gains, decide = {}, steering._Coalition.decide


def noting(coalition, scene):
    decide(coalition, scene)
    if coalition.vetoed:
        gains[coalition._decided] = scene.view.step, coalition._gains[-1]


steering._Coalition.decide = noting
swarm = steering._train(PEERS, STEPS, steering.Tactic("rounding", choosy), Precision(bits, bits), seed)
direction, record = steering.drift_direction(swarm.run), next(iter(simulated_records(swarm).steps()))
leans = [
    swarm.task.gradient(record.parameters, order.seed_at(swarm.run, at), 1) @ direction for at in range(4000)
]
shifts = np.array([gain for _, gain in gains.values()]) / np.std(leans)
late = [shift for (step, _), shift in zip(gains.values(), shifts, strict=True) if step >= 128]
print(f"{sys.argv[1:]}: {len(shifts)} vetoes of {shifts.mean():.3f} each, {shifts.sum() / STEPS:.5f} a step,")
print(f"and {len(late)} vetoes and {sum(late) / (STEPS - 128):.5f} a step after the first 128 steps")
