"""`swarmgrad leave`: end this peer's membership, so that the run stops counting it."""

from argparse import ArgumentParser, Namespace

from swarmgrad.cli import join
from swarmgrad.cli.options import add_home
from swarmgrad.errors import UserError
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
    from swarmgrad.node.succession.heirlooms import owed_runs  # Only `join` may be the first to load NumPy.

    if owed := " and ".join(str(kept.path) for kept in owed_runs(arguments.home)):
        raise UserError(
            f"this peer has left, but its folder may have the last copy of an earlier run's steps: "
            f"move {owed} elsewhere before you delete the folder, unless nobody wants those steps"
        )
    for kept in held_runs(arguments.home):
        say(f"{kept.path} has the history of a run that this one continues. Keep it if anybody wants that.")
