"""Types for command-line options, shared by the commands, the lab and the benchmarks."""

from argparse import ArgumentTypeError
from collections.abc import Callable
from typing import TypeVar

Number = TypeVar("Number", int, float)


def between(least: Number, most: Number) -> Callable[[str], Number]:
    def number(text: str) -> Number:
        value = type(least)(text)
        if not least <= value <= most:
            raise ArgumentTypeError(f"give a number from {least:,} to {most:,}, not {text!r}")
        return value

    return number
