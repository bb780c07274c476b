"""Output that never holds up its writer, although a terminal may be stopped or a pipe full."""

import threading
from collections import deque
from contextlib import suppress
from functools import cache
from typing import TextIO

BACKLOG = 1000
"""Beyond so many pieces of text, the oldest are dropped."""


class Outlet:
    def __init__(self, output: TextIO) -> None:
        self._output = output
        self._waiting: deque[str] = deque(maxlen=BACKLOG)
        self._change, self._writing = threading.Condition(), False
        threading.Thread(target=self._drain, name="output", daemon=True).start()

    def write(self, text: str) -> None:
        with self._change:
            self._waiting.append(text)
            self._change.notify_all()

    def flush(self, seconds: float) -> None:
        """Wait for so long at most, until all is written, and whatever others have left in the buffer."""
        self.write("")
        with self._change:
            self._change.wait_for(lambda: not (self._waiting or self._writing), seconds)

    def _drain(self) -> None:
        while True:
            with self._change:
                self._writing = False
                self._change.notify_all()
                self._change.wait_for(lambda: self._waiting)
                text, self._writing = self._waiting.popleft(), True
            # A closed terminal or pipe is no reason to drop out of a step.
            with suppress(OSError, ValueError):
                self._output.write(text)
                self._output.flush()


@cache
def outlet_of(output: TextIO) -> Outlet:
    """All that goes to one place goes through one outlet, and so keeps its order."""
    return Outlet(output)
