"""`swarmgrad leave`: end this peer's membership, so that the run stops counting it."""

from argparse import ArgumentParser, Namespace

from swarmgrad.cli import join
from swarmgrad.cli.options import add_home
from swarmgrad.node.succession.lineage import held_runs
from swarmgrad.terminal import say


def configure(parser: ArgumentParser) -> None:
    add_home(parser)
    parser.epilog = (
        "Stop the peer first. It runs once more, until it has left and others hold its steps and data."
    )


def run(arguments: Namespace) -> None:
    usual = ArgumentParser()
    join.configure(usual)
    arguments = usual.parse_args([], arguments)
    arguments.for_good = arguments.temporary = True
    join.run(arguments)
    for kept in held_runs(arguments.home):
        say(f"Keep {kept.path} if anybody wants that earlier run, since no member was asked for a copy.")
