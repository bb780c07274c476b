"""How far attackers steer by coming and going, which changes a step's split and so its rounding errors.

This is a count with the real codec and the real rule for the width, and without a network. It grants the
attackers that they know the errors of every width before a step opens, and always move in time.
"""

from math import inf, sqrt
from random import Random

import numpy as np

from swarmgrad.node.setup import workload
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.rules import calls, odds, width
from swarmgrad.protocol.rules.ring import Ring
from swarmgrad.protocol.rules.state import Width
from swarmgrad.protocol.types.run import PeerId, Rules

FLOATS = 512
BARS = 0, 0.5, 1, 1.5, 2, 2.5, 3
"""The attackers change the width only to gain so many deviations of an error. The best bar counts."""


def _widths(peers: int, seed: int) -> range:
    """From the crews of the honest alone to those of all members."""
    hostile, members = most_hostile(peers), tuple(map(PeerId, range(peers)))
    allowance = odds.allowance(odds.RUN_ODDS, workload.EARLIER_CALLS)
    ring = Ring(members, hostile, allowance, 1, 1, 0, 0, calls.usual_price(peers, hostile, allowance, 0))
    honest = set(Random(seed).sample(members, peers - hostile))
    return range(len(ring.cut(honest, 2)), len(ring.cut(members, 2)) + 1)


def _errors(batches: int, widths: range, has_rounds: bool, draws: np.random.Generator) -> list[float]:
    """Of one step along the attackers' direction, for each width. A batch has a deviation of 1."""
    codec, found = Codec(FLOATS, 1, Precision()), []
    gradients = draws.standard_normal((batches, FLOATS), np.float32)
    for crews in widths:
        jobs = [gradients[at : at + 1] if has_rounds else gradients[at::crews] for at in range(crews)]
        inputs = [codec.encode(job.mean(axis=0), draws.bytes(8))[0] for job in jobs]
        packed = codec.slice(0, inputs, [len(job) for job in jobs], inf, draws.bytes(8))
        error = codec.aggregate([packed], inf) - np.concatenate(jobs).mean(axis=0)
        found.append(float(error.sum()) / sqrt(FLOATS))
    return found


def shift(peers: int, steps: int, *, has_rounds: bool, is_rationed: bool = True, seed: int = 0) -> float:
    """What the attackers gain in a step, in standard deviations of one batch's gradient or of one round."""
    widths, draws = _widths(peers, seed), np.random.default_rng(seed)
    batches = workload.of_rounds(Rules(), peers).step_batches if has_rounds else peers
    errors = np.array([_errors(batches, widths, has_rounds, draws) for _ in range(steps)])

    def gain(bar: float) -> float:
        present, total = Width(widths[-1], 0), 0.0
        for step, of_width in enumerate(errors):
            moves = [width.following(present, crews, step, batches) for crews in widths]
            moves = moves if is_rationed else [Width(crews, 0) for crews in widths]
            best = max(moves, key=lambda move: of_width[widths.index(move.crews)])
            if (more := of_width[widths.index(best.crews)] - of_width[widths.index(present.crews)]) > bar:
                present, total = best, total + more
        return float(total) / steps

    return max(gain(bar * float(errors.std())) for bar in BARS)
