"""`swarmgrad retire`: keep a folder from training a second ledger once its copy has gone on elsewhere."""

from argparse import ArgumentParser, Namespace

from swarmgrad.cli.options import add_folder
from swarmgrad.node.home import Home
from swarmgrad.node.succession.swap import exclusive, retire
from swarmgrad.terminal import say


def configure(parser: ArgumentParser) -> None:
    add_folder(parser)


def run(arguments: Namespace) -> None:
    (home := Home(arguments.home)).run_blob()
    with exclusive(home):
        retire(home)
    say(
        "Retired. You can copy this folder now. The copy can go on, and this folder starts only with --moved."
    )
