"""What does each optional mechanism gain? It switches them off in turn, in the simulator.

    python benchmarks/mechanisms.py --peers 20 100 --seeds 4 --jobs 4
    python benchmarks/mechanisms.py --off rota+examiners --cases storm

Each mechanism runs in the cases where it should matter, and 15% of the peers attack. A row has the means and
standard errors of the goodput, of the longest step, and of each liar's lies that were committed.
"""

import argparse
import inspect
import textwrap
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import AbstractContextManager, ExitStack
from dataclasses import replace
from functools import partial
from itertools import pairwise
from statistics import fmean, stdev
from unittest.mock import patch

from cases import Case
from simulating import simulate
from wide_area import plan_of

from swarmgrad.lab.attacks import Attack
from swarmgrad.lab.attacks.accusers import CryWolf
from swarmgrad.lab.attacks.gradients import Drift
from swarmgrad.lab.attacks.skirmish import FIRST_STEP, Skirmish
from swarmgrad.protocol.consensus import outbox
from swarmgrad.protocol.net import courier, fetch, serving, sources
from swarmgrad.protocol.rules.trials import juries
from swarmgrad.protocol.step import cell, column, gather, slices, tiles

_HOME = Case(floats=4_000_000, hostile=0.15)
_FAR = replace(_HOME, floats=10_000, mbit=(0, 0), delay_ms=(40, 40), gradient_seconds=(1.5, 2.5))
NETWORKS = {
    "silent": replace(_HOME, attack="silent"),
    "unpunishable": replace(_HOME, attack="unpunishable"),
    "nat": replace(_HOME, attack="lurk", nat=0.85),
    "churn": replace(_FAR, attack="selective", stragglers=0.1, churn=0.2, blackout=0.05),
    "stall": replace(_HOME, attack="stall"),
    "round-trips": Case(floats=10_000, mbit=(0, 0), delay_ms=(100, 100)),
}
COURTS = ["drift", "cry-wolf", "storm"]
"""All lie together, all accuse falsely, or a third of them lie behind the false cases of the others."""
IDLE_DRIFT = "idle-drift"
"""As `drift`, but gradients take 50 ms in place of a second, so processors are idle."""
CASES = [*NETWORKS, *COURTS, IDLE_DRIFT]
STORM_STEPS = 5
"""The liars begin so long after the accusers."""

Switch = Callable[[], AbstractContextManager[object]]


def put(owner: object, name: str, value: object) -> Switch:
    return partial(patch.object, owner, name, value)


def skip(owner: object, name: str, result: object = None) -> Switch:
    return put(owner, name, lambda *_, **__: result)


def edit(function: Callable[..., object], old: str, new: str) -> Switch:
    """For a mechanism that is one expression within a function. Two edits of one function do not add up."""

    def switch() -> ExitStack:
        source, scope = textwrap.dedent(inspect.getsource(function)), dict(function.__globals__)
        if source.count(old) != 1:
            raise LookupError(f"{function.__qualname__} no longer has {old!r}")
        exec(source.replace(old, new), scope)
        undo = ExitStack()
        undo.callback(setattr, function, "__code__", function.__code__)
        function.__code__ = scope[function.__name__].__code__
        return undo

    return switch


WAITS, LINKS = ["silent", "churn"], ["silent", "unpunishable", "nat"]
MECHANISMS: dict[str, tuple[list[str], list[Switch]]] = {
    "hurry": (WAITS, [skip(gather.Gather, "hurry")]),
    "silence": (WAITS, [put(gather, "SILENCE", 1e9)]),
    "write-offs": (WAITS, [skip(column.Column, "write_off")]),
    "early-fallback": (WAITS, [edit(cell.Cell.review, "self._arm_fallback(0)", "pass")]),
    "suspect-attesters": (WAITS, [put(tiles, "SUSPECT_PATIENCE", tiles.ATTESTER_PATIENCE)]),
    "kept-plans": ([*WAITS, "stall"], [skip(cell.Cell, "flowing_plan")]),
    "relay-allowance": (["nat"], [skip(gather.Gather, "_detour", 0)]),
    "early-detours": (["nat"], [edit(outbox.Outbox._report, "detour or not any", "detour or False and any")]),
    "relay-failures": (
        ["nat"],
        [edit(courier.Courier._choose, 'self._ctx.detector.silence(relay, "relay")', "0")],
    ),
    "source-records": (LINKS, [skip(sources.Sources, "record")]),
    "unoffered-slices": (LINKS, [skip(slices.Slices, "_give_up_on")]),
    "picky-sweeps": (LINKS, [put(fetch, "PICKY_SWEEPS", 1)]),
    "urgent-ration": (["unpunishable"], [put(serving, "URGENT_BLOBS", 1 << 30)]),
    "examiners": (COURTS, [skip(juries, "call_examiners")]),
    "first-jurors": (COURTS, [put(juries, "FIRST_JURORS", 1000), put(juries, "FIRST_VOTES", 26)]),
}


def liars_of(allies: set[int]) -> list[int]:
    return sorted(allies)[: len(allies) // 3]


class Storm(Attack):
    def start(self) -> None:
        lying = self.ctx.me in liars_of(set(self.allies))
        self._parts = [Attack(), Drift()] if lying else [CryWolf()] * 2
        for part in self._parts:
            part.enlist(self.ctx, self.allies, self._emit)

    def current(self) -> Attack:
        return self._parts[self.ctx.view.state.training.step + 1 >= FIRST_STEP + STORM_STEPS]


def in_court(case: str, peers: int, steps: int, seed: int) -> tuple[float, float, float]:
    attack = "drift" if case == IDLE_DRIFT else case
    name = f"{__name__}:Storm" if attack == "storm" else attack
    skirmish = Skirmish(name, peers, 10_000, seed, gradient_seconds=0.05 if case == IDLE_DRIFT else 1.0)
    skirmish.simulation.run_until(lambda: steps in skirmish.applied_at, 1e4)
    liars = {"storm": liars_of(skirmish.attackers), "drift": skirmish.attackers}.get(attack, [])
    first = FIRST_STEP + STORM_STEPS * (attack == "storm")
    works = [block.work for block in skirmish.checker.blocks if block.work and block.step >= first]
    lies = sum(work.share_of(liar) for work in works for liar in liars) / max(1, len(liars))
    longest = max(later - earlier for earlier, later in pairwise(sorted(skirmish.applied_at.values())))
    return skirmish.goodput_through(steps), longest, lies


def measure(peers: int, case: str, off: str, steps: int, seed: int) -> tuple[float, float, float]:
    with ExitStack() as switched:
        for name in filter(None, off.split("+")):
            for switch in MECHANISMS[name][1]:
                switched.enter_context(switch())
        if case not in NETWORKS:
            return in_court(case, peers, steps, seed)
        report, _ = simulate(plan_of(replace(NETWORKS[case], peers=peers, steps=steps, seed=seed)))
        return report["goodput"], max(report["step_seconds"]), 0


def summary(values: tuple[float, ...]) -> str:
    error = stdev(values) / len(values) ** 0.5 if len(values) > 1 else float("nan")
    return f"{fmean(values):.2f} ± {error:.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peers", type=int, nargs="+", default=[20])
    parser.add_argument("--cases", nargs="+", default=CASES, choices=CASES)
    parser.add_argument("--off", nargs="+", default=list(MECHANISMS), help="join several with +")
    parser.add_argument("--steps", type=int, default=24)
    parser.add_argument("--seeds", type=int, default=4)
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    rows = [
        (peers, case, off)
        for peers in options.peers
        for case in options.cases
        for off in ["", *options.off]
        if not off or any(case in MECHANISMS[name][0] for name in off.split("+"))
    ]
    print("| Peers | Case | Off | Goodput | Longest step | Lies |")
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = [(*row, options.steps, seed) for row in rows for seed in range(options.seeds)]
        results = pool.map(measure, *zip(*runs, strict=True))
        for row in rows:
            columns = zip(*(next(results) for _ in range(options.seeds)), strict=True)
            print("|", " | ".join([*map(str, row), *map(summary, columns)]), "|", flush=True)


if __name__ == "__main__":
    main()
