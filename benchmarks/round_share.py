"""The share of a swarm's time that is training, in a simulated run of rounds on home links.

    python benchmarks/round_share.py peers=16 peers=16,hostile=0.15 peers=16,hostile=0.15,ring=0

Each argument is one run: fields of `Setting`. A *turn* is the time of one round. The share is the rounds that
counted, over those that all members could have computed. The hostile take their duties and report nothing.
"""

import argparse
import json
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from multiprocessing import get_context
from statistics import fmean
from unittest.mock import patch

import msgspec
from cases import Case
from simulating import simulate
from wide_area import plan_of

from swarmgrad.node.compute.history import commits
from swarmgrad.protocol.rules.parts import ways
from swarmgrad.protocol.rules.training import silence
from swarmgrad.protocol.types.blocks import decode_block

ROUND_SECONDS = 240
"""With the default `floats`, both are an eighth of a model of 1.3B, which spares simulating most beats."""
TURN_SECONDS = 1.05 * ROUND_SECONDS
"""The simulator stretches each job by 0.9 to 1.2."""


class Setting(msgspec.Struct, forbid_unknown_fields=True):
    peers: int = 16
    steps: int = 60
    floats: int = 162_500_000
    hostile: float = 0
    one_in: int = 1
    """Each attacker is silent at one step in so many."""
    trainers: int = 0
    """So many train, in place of the product's choice."""
    ring: bool = True
    """The lately silent are kept out of the lines."""
    seed: int = 0


def measure(given: str) -> dict[str, object]:
    setting = msgspec.convert(dict(pair.split("=") for pair in given.split(",")), Setting, strict=False)
    case = Case(
        setting.peers, setting.floats, setting.steps, gradient_seconds=(ROUND_SECONDS, ROUND_SECONDS),
        local_steps=64, attack="shirk", hostile=setting.hostile, cores_per_peer=0, seed=setting.seed,
    )  # fmt: skip
    plan = plan_of(case)
    for attack in plan.scenario.attack:
        attack.settings["one_in"] = setting.one_in
    with ExitStack() as patches:
        if setting.trainers:
            patches.enter_context(patch.object(ways, "trainer_count", lambda *_: setting.trainers))
        if not setting.ring:
            patches.enter_context(patch.object(silence, "owing", lambda *_: set()))
        report, simulation = simulate(plan)
    blocks = (decode_block(commit.block) for commit in commits(simulation.hosts[0].store))
    rounds = [sum(map(block.work.share_of, range(case.peers))) for block in blocks if block.work]
    turns = [seconds / TURN_SECONDS for seconds in report["step_seconds"]]
    half = len(turns) // 2
    return {
        "run": given,
        "rounds": round(fmean(rounds), 2),
        "turns": round(fmean(turns), 2),
        "share": round(fmean(rounds) / fmean(turns) / case.peers, 3),
        "second half": round(fmean(rounds[-half:]) / fmean(turns[-half:]) / case.peers, 3),
        "each": " ".join(f"{turn:.1f}" for turn in turns),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.jobs, get_context("spawn"), max_tasks_per_child=1) as pool:
        for result in pool.map(measure, arguments.runs):
            print(json.dumps(result), flush=True)
