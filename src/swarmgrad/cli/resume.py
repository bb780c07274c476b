"""`swarmgrad resume`: end a pause."""

from argparse import ArgumentParser, Namespace

from swarmgrad.cli.options import add_folder
from swarmgrad.node.home import Home
from swarmgrad.terminal import say


def configure(parser: ArgumentParser) -> None:
    add_folder(parser)


def run(arguments: Namespace) -> None:
    (home := Home(arguments.home)).run_blob()
    outcome = "Resumed" if home.pause_file.exists() else "The peer was not paused"
    home.pause_file.unlink(missing_ok=True)
    say(f"{outcome}. If it is not running, `swarmgrad join` starts it.")
