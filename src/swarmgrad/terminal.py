"""Printing for people. Names, addresses and reasons come from strangers, so they lose their control codes."""

from typing import TextIO


def inert(text: object) -> str:
    return "".join(char if char.isprintable() else " " for char in str(text))


def say(text: str, file: TextIO | None = None) -> None:
    print(inert(text), file=file, flush=True)
