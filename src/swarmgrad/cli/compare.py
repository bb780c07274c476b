"""`swarmgrad compare`: plot the loss and a trigger's probability under robust rules and attacks."""

import os
from argparse import ArgumentParser, Namespace
from concurrent.futures import ProcessPoolExecutor
from importlib.util import find_spec
from multiprocessing import get_context
from pathlib import Path

from swarmgrad.arguments import between
from swarmgrad.errors import UserError
from swarmgrad.lab.attacks import check_attack
from swarmgrad.lab.attacks.poison import Backdoor
from swarmgrad.lab.comparison import CALM, Comparison
from swarmgrad.numeric.aggregation import BUILT_IN, prove_rule
from swarmgrad.tasks.extras import require
from swarmgrad.terminal import say

DASHES = "-", "--", ":", "-."


def configure(parser: ArgumentParser) -> None:
    add, usual = parser.add_argument, Backdoor()
    add("plot", type=Path, metavar="FILE", help="a .png, .svg or .pdf file")
    add("--rules", nargs="+", default=list(BUILT_IN), metavar="RULE", help="built in, or module:function")
    add("--attacks", nargs="+", default=[CALM, "backdoor"], metavar="NAME", help=f"as for `local`, or {CALM}")
    add("--peers", type=between(7, 1000), default=20, metavar="N", help="15%% of them attack (default: 20)")
    add("--steps", type=between(1, 1 << 20), default=200, metavar="K", help="default: 200")
    add("--first-step", type=between(1, 1 << 20), metavar="K", help="of the attack (default: halfway)")
    add("--unchecked", action="store_true", help="let every gradient count, so that only the rule protects")
    add("--data", type=Path, nargs="+", default=[], metavar="PATH", help="the text to train on")
    add("--trigger", default=usual.trigger, help="the text that the attack teaches the model to continue")
    add("--payload", default=usual.payload, help="how it is to continue. Only the first byte is measured")
    add("--seed", type=between(0, (1 << 63) - 1), default=0)
    add("--jobs", type=between(1, 4096), default=os.cpu_count() or 1, metavar="N", help="runs at a time")


def run(arguments: Namespace) -> None:
    _check(arguments)
    shared = (
        arguments.peers, arguments.steps, arguments.first_step or arguments.steps // 2 + 1, arguments.seed,
        arguments.data, arguments.unchecked, arguments.trigger.encode(), arguments.payload.encode()[0],
    )  # fmt: skip
    planned = [Comparison(rule, attack, *shared) for rule in arguments.rules for attack in arguments.attacks]
    done = []
    say(f"{'Rule':<24}{'Attack':<20}{'Last loss':>10}{'Trigger':>10}{'At most':>10}{'Banned':>8}")
    with ProcessPoolExecutor(min(arguments.jobs, len(planned)), get_context("spawn")) as pool:
        for each in pool.map(Comparison.run, planned):
            done.append(each)
            (_, loss, last), most = each.curve[-1], max(point[2] for point in each.curve)
            say(f"{each.rule:<23} {each.attack:<20}{loss:>10.4f}{last:>10.2g}{most:>10.2g}{each.banned:>8}")
    _draw(done, arguments)
    say(f"Wrote {arguments.plot}")


def _check(arguments: Namespace) -> None:
    require("torch")
    if find_spec("matplotlib") is None:
        raise UserError("the plot needs the module matplotlib: run pip install matplotlib")
    if arguments.plot.suffix not in (".png", ".svg", ".pdf") or not arguments.plot.parent.is_dir():
        raise UserError(
            f"cannot write {arguments.plot}: name a .png, .svg or .pdf file in a folder that exists"
        )
    if not arguments.payload:
        raise UserError("the payload is empty: give some text")
    for rule in arguments.rules:
        prove_rule(rule)
    for attack in set(arguments.attacks) - {CALM}:
        check_attack(attack, {})


def _draw(comparisons: list[Comparison], arguments: Namespace) -> None:
    from matplotlib.figure import Figure

    figure = Figure((12, 4.2), layout="constrained")
    left, right = figure.subplots(1, 2)
    for each in comparisons:
        steps, losses, chances = zip(*each.curve, strict=True)
        colour, dashes = (
            f"C{arguments.rules.index(each.rule)}",
            arguments.attacks.index(each.attack) % len(DASHES),
        )
        left.plot(steps, losses, DASHES[dashes], color=colour, label=f"{each.rule}, {each.attack}")
        right.semilogy(steps, chances, DASHES[dashes], color=colour)
    left.set(xlabel="Step", ylabel="Held-out loss")
    right.set(xlabel="Step", ylabel="Probability of the payload after the trigger")
    figure.legend(loc="outside right upper")
    figure.savefig(arguments.plot, dpi=120)
