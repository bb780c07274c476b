"""Shorter lines than the rules ask for, to measure in the simulator what lies do once they count."""

from collections.abc import Iterator
from contextlib import contextmanager
from unittest.mock import patch

from swarmgrad.lab.promises import Checker
from swarmgrad.protocol.rules.parts import lines, radius
from swarmgrad.protocol.rules.state import view


@contextmanager
def checkers(count: int) -> Iterator[None]:
    """Any so many confirm a gradient. With none, only the robust rule protects the model."""
    with (
        patch.object(
            view, "standards", lambda *sizes: (lines.Standard(count, count), lines.standards(*sizes)[1])
        ),
        patch.object(radius, "RARE_MARGIN", 0),  # That room rests on the checks.
        patch.object(Checker, "_check_gradients", lambda *_: None),
    ):
        yield
