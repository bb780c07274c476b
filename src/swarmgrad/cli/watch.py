"""`swarmgrad watch`: follow a run's ledger and model without a seat. The same command resumes."""

from argparse import ArgumentParser, Namespace

from swarmgrad.cli import join

SHARED = (
    "invite",
    "home",
    "disk_gb",
    "archive",
    "steps",
    "private_network",
    "at_step",
    "trust_founder",
    "dashboard",
    "tensorboard",
    "export_every",
    "then",
)
"""The options of `join` that mean something to a watcher."""


def _join_parser() -> ArgumentParser:
    join.configure(parser := ArgumentParser())
    return parser


def configure(parser: ArgumentParser) -> None:
    for action in _join_parser()._actions:
        if action.dest in SHARED:
            parser._add_action(action)
    parser.epilog = "`status`, `verify` and `export` then work on the folder, also while this runs."


def run(arguments: Namespace) -> None:
    arguments = Namespace(
        **vars(_join_parser().parse_args([f"--home={arguments.home.path}"])) | vars(arguments)
    )
    arguments.watching = arguments.temporary = True
    join.run(arguments)
