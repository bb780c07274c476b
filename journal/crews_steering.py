"""How far can trainers and leaders who only leave out true gradients shift a step in which few train?

    python journal/crews_steering.py PEERS STEPS calm|batches|rounding [ATTEMPTS]

They go by how a gradient's batches lean, or only its rounding error.
The unit is that of benchmarks/steering.py.
"""

import sys
from unittest.mock import patch

import numpy as np

from swarmgrad.lab.attacks import drift_direction
from swarmgrad.lab.attacks.choosy import choosing, leans
from swarmgrad.lab.steering import allies_among
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.jobs import Apply
from swarmgrad.protocol.rules.state import batches
from swarmgrad.protocol.rules.training import gradients

peers, steps, tactic = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
swarm = WatchedSwarm(peers, rules={"few_train": True}, options={"floats": 1024, "noise": 1e6})
allies, direction, start = allies_among(peers), drift_direction(swarm.run), swarm.task.initial().copy()
views, shifts, drawn = {}, [], {}


def watch(host, effect):
    """New batches have a mean of zero and are most of the noise, so their lean is taken off."""
    if host.number:
        return
    views[host.peer.ctx.view.state.training.step + 1] = host.peer.ctx.view
    if isinstance(job := getattr(effect, "job", None), Apply):
        view = views.pop(job.step)
        step = view.codec().aggregate(
            [host.store.read(name).data for name in job.work.digests], job.work.radii
        )
        seeds = [seed for peer in view.authors for seed in gradients.due(view, peer, b"").batch_seeds]
        new = {s: float(swarm.task.gradient(start, s, 1) @ direction) for s in seeds if s not in drawn}
        drawn.update(new)
        shifts.append(float(step @ direction) - sum(new.values()) / len(seeds))


swarm.observers.append(watch)
with (
    choosing(allies, lambda stage, peer: leans(swarm.task, start, direction, stage.view, peer)[tactic]),
    patch.object(batches, "ATTEMPTS", int(sys.argv[4]) if sys.argv[4:] else batches.ATTEMPTS),
):
    swarm.advance(steps, seconds=1e6)
means = [part.mean() / np.std(list(drawn.values())) for part in np.array_split(np.array(shifts[20:]), 8)]
print(*sys.argv[1:], f"{np.mean(means):+.3f} +- {np.std(means, ddof=1) / 8**0.5:.3f}")
