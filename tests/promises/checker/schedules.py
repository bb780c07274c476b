"""Seeded faults and attackers for a swarm of any size."""

from random import Random

from checker import trials
from checker.swarm import Swarm, Table, fault
from checker.verdict import Verdict

ATTACKS = (
    "sign-flip",
    "bad-slice",
    "cry-wolf",
    "two-blocks",
    "drift",
    "false-history",
    "unpunishable",
    "mixed",
)
OUTAGES = ("kill", "restart"), ("pause", "resume"), ("partition", "heal")
DISKS = "lose-disk", "restore-disk", "truncate-disk", "corrupt-disk"
FAULT_STEPS, CALM_STEPS = 5, 15
"""A fault comes every so many steps, but none in the last ones."""


def _faults(draw: Random, honest: list[int], steps: int) -> list[Table]:
    """An outage strikes one peer, a third of them or all. A harm to a disk strikes one."""
    faults, kinds = [fault("copy-disk", 2, 0.02, *honest)], []
    for step in range(FAULT_STEPS, steps - CALM_STEPS + 1, FAULT_STEPS):
        kinds = kinds or draw.sample([*OUTAGES, *DISKS], len(OUTAGES) + len(DISKS))
        kind, at = kinds.pop(), draw.random() / 5
        if kind in DISKS:
            faults.append(fault(kind, step, at, draw.choice(honest)))
            continue
        most = len(honest) - (kind[0] == "partition")
        struck = draw.sample(honest, draw.choice([1, -(-most // 3), most]))
        named = () if kind[1] == "heal" else struck
        faults += [fault(kind[0], step, at, *struck), fault(kind[1], step, at + draw.uniform(0.5, 6), *named)]
    return faults


def random_faults(swarm: Swarm, seed: int, peers: int, steps: int, local_steps: int) -> list[Verdict]:
    draw, swarm.founders, swarm.patience_s = Random(seed), peers, float("inf")
    attack, honest = draw.choice(ATTACKS), sorted(set(range(peers)) - swarm.attackers)
    tables = [("[task]", {"local_steps": local_steps}), ("[[peer]]", {"gradient_seconds": 0.3})]
    swarm.start(steps, attack, *tables, *_faults(draw, honest, steps))
    return trials.conclude(swarm)
