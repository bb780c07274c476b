"""Options that several commands share."""

from argparse import SUPPRESS, Action, ArgumentParser, Namespace
from pathlib import Path

from swarmgrad.errors import UserError
from swarmgrad.node.home import Home

DEFAULT_HOME = "~/.swarmgrad"
"""argparse converts a default that is text only when it is used, so --home works without a home folder."""


def home_at(name: str) -> Home:
    try:
        return Home(Path(name).expanduser().absolute())
    except RuntimeError:
        raise UserError(f"{name} does not name a folder for this user: give one with --home") from None


def add_home(parser: ArgumentParser) -> None:
    parser.add_argument(
        "--home",
        type=home_at,
        default=DEFAULT_HOME,
        metavar="DIR",
        help="the peer's folder, with its key and its copy of the run (default: ~/.swarmgrad)",
    )


class _IfGiven(Action):
    def __call__(self, parser: ArgumentParser, namespace: Namespace, values: object, *_: object) -> None:
        if values is not None:
            setattr(namespace, self.dest, values)


def add_folder(parser: ArgumentParser) -> None:
    """For the commands that take the folder with or without `--home`."""
    parser.add_argument("--home", type=lambda name: home_at(name).path, default=DEFAULT_HOME, help=SUPPRESS)
    parser.add_argument(
        "home",
        action=_IfGiven,
        type=Path,
        nargs="?",
        metavar="HOME",
        help="a peer's folder, also as --home HOME (default: ~/.swarmgrad)",
    )


def add_addresses(parser: ArgumentParser) -> None:
    parser.add_argument("--address", metavar="HOST:PORT", help="where other peers can reach this machine")
    parser.add_argument(
        "--listen", metavar="HOST:PORT", help="where to accept them, if not on every interface at that port"
    )
