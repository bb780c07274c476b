"""`swarmgrad leave`: end this peer's membership, so that the run stops counting it."""

from argparse import ArgumentParser, Namespace

from swarmgrad.cli import join
from swarmgrad.cli.options import add_home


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
