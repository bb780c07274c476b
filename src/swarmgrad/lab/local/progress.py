"""A line that shows how a run is going, with lasting news above it."""

import shutil
import sys
import time

from swarmgrad.lab.local.watch import Trace
from swarmgrad.terminal import inert

TERMINAL_SECONDS, LOG_SECONDS = 0.2, 5.0
RECENT_STEPS = 10


class Progress:
    def __init__(self, trace: Trace, last_step: int) -> None:
        self._trace, self._last_step = trace, last_step
        self._erase = "\r\x1b[K" if sys.stdout.isatty() else ""
        self._due = 0.0

    def say(self, text: str) -> None:
        print(self._erase + inert(text), flush=True)

    def show(self) -> None:
        if time.monotonic() < self._due:
            return
        self._due = time.monotonic() + (TERMINAL_SECONDS if self._erase else LOG_SECONDS)
        if self._erase:
            print(self._erase + self._line()[: shutil.get_terminal_size().columns - 1], end="", flush=True)
        else:
            self.say(self._line())

    def close(self) -> None:
        print(self._erase, end="", flush=True)

    def _line(self) -> str:
        trace, step = self._trace, self._trace.last_step
        parts = [f"step {step}/{self._last_step}"]
        if trace.losses and (loss := trace.losses[max(trace.losses)]) is not None:
            parts.append(f"loss {loss:.4g}")
        recent = [trace.steps[old] for old in range(step - RECENT_STEPS, step + 1) if old in trace.steps]
        if len(recent) > 1:
            parts.append(f"{(recent[-1].time - recent[0].time) / (len(recent) - 1):.2f} s/step")
            used = sum(record.batches for record in recent) / len(recent)
            parts.append(f"{used:.1f} batches a step")
        if trace.banned:
            parts.append(f"{len(trace.banned)} banned")
        return "  ".join(parts)
