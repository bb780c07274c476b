"""Options that several commands share."""

from argparse import ArgumentParser, ArgumentTypeError
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from swarmgrad.node.home import Home

Number = TypeVar("Number", int, float)


def add_home(parser: ArgumentParser) -> None:
    parser.add_argument(
        "--home",
        type=lambda name: Home(Path(name).expanduser()),
        default=Home.default(),
        metavar="DIR",
        help="the peer's folder, with its key and its copy of the run (default: ~/.swarmgrad)",
    )


def add_folder(parser: ArgumentParser) -> None:
    """For the commands that only read."""
    parser.add_argument(
        "home",
        type=Path,
        nargs="?",
        default=Home.default().path,
        metavar="HOME",
        help="a peer's folder; the peer may be running (default: ~/.swarmgrad)",
    )


def add_addresses(parser: ArgumentParser) -> None:
    parser.add_argument("--address", metavar="HOST:PORT", help="where other peers can reach this machine")
    parser.add_argument(
        "--listen", metavar="HOST:PORT", help="where to accept them, if not on every interface at that port"
    )


def between(least: Number, most: Number) -> Callable[[str], Number]:
    def number(text: str) -> Number:
        value = type(least)(text)
        if not least <= value <= most:
            raise ArgumentTypeError(f"give a number from {least:,} to {most:,}")
        return value

    return number
