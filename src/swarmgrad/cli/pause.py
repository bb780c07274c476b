"""`swarmgrad pause`: have a peer give up its seat, and wait for `swarmgrad resume`."""

from argparse import ArgumentParser, Namespace

from swarmgrad.cli.options import add_folder
from swarmgrad.node.home import Home
from swarmgrad.node.storage.files import write_durably
from swarmgrad.terminal import say


def configure(parser: ArgumentParser) -> None:
    add_folder(parser)


def run(arguments: Namespace) -> None:
    (home := Home(arguments.home)).run_blob()
    write_durably(home.pause_file, b"")
    say("Paused. The peer gives up its seat and its memory, and waits until you run `swarmgrad resume`.")
