"""Types for command-line options, shared by the commands, the lab and the benchmarks."""

from argparse import ArgumentTypeError
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

Number = TypeVar("Number", int, float)


def between(least: Number, most: Number) -> Callable[[str], Number]:
    def number(text: str) -> Number:
        with suppress(ValueError):
            if least <= (value := type(least)(text)) <= most:
                return value
        kind = "whole number" if isinstance(least, int) else "number"
        raise ArgumentTypeError(f"give a {kind} from {least:,} to {most:,}, not {text!r}")

    return number
