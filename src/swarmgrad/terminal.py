"""Printing for people. Names, addresses and reasons come from strangers, so they lose their control codes."""

import logging
import os
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from datetime import timedelta
from typing import TextIO

from swarmgrad.errors import Invalid, UserError, describe

GLANCE_SECONDS, SILENCE_SECONDS = 2.0, 30.0
TTY = "/dev/tty"


def inert(text: object) -> str:
    return "".join(char if char.isprintable() else " " for char in str(text))


def say(text: str, file: TextIO | None = None) -> None:
    print(inert(text), file=file, flush=True)


def duration(seconds: float) -> str:
    if seconds < 1:
        return f"{seconds * 1000:.0f} ms"
    return f"{seconds:.2f} s" if seconds < 60 else str(timedelta(seconds=round(seconds)))


@contextmanager
def stages() -> Iterator[Callable[[str], None]]:
    """Gives a call that names the stage of some long work. A slow one is shown, and again while it lasts."""
    began, done, names = time.monotonic(), threading.Event(), [""]

    def show() -> None:
        shown, shown_at = "", began
        while not done.wait(GLANCE_SECONDS):
            name, now = names[-1], time.monotonic()
            if name != shown or now >= shown_at + SILENCE_SECONDS:
                say(f"  {timedelta(seconds=round(now - began))}  {name}")
                shown, shown_at = name, now

    (thread := threading.Thread(target=show, daemon=True)).start()
    try:
        yield names.append
    finally:
        done.set()
        thread.join()


def complain(error: Exception, *, verbose: bool) -> int:
    """Tell the user of an error, and return the exit code."""
    if verbose:
        for line in "".join(traceback.format_exception(error)).splitlines():
            say(line, sys.stderr)
    expected = verbose or isinstance(error, UserError | Invalid | OSError | MemoryError)
    say(f"swarmgrad: {describe(error)}{'' if expected else ' (--verbose shows where)'}", sys.stderr)
    return 1 if isinstance(error, Invalid) else 2


def is_attended() -> bool:
    return bool(sys.stdin and sys.stdin.isatty()) or _is_watched()


def confirm(question: str) -> bool:
    """Ask on a terminal. Anywhere else nobody could answer, and the answer is yes."""
    with ExitStack() as opened:
        keyboard, screen = sys.stdin, sys.stderr
        if not (keyboard and keyboard.isatty()):
            if not is_attended():
                return True
            keyboard, screen = opened.enter_context(open(TTY)), opened.enter_context(open(TTY, "w"))
        print(f"{inert(question)} [y/N] ", end="", file=screen, flush=True)
        return keyboard.readline().strip().lower() in ("y", "yes")


def _is_watched() -> bool:
    """Whether this runs in a terminal's foreground and writes to it. A script's `&` shows by its signals."""
    shown = any(stream and stream.isatty() for stream in (sys.stdout, sys.stderr))
    if shown and signal.getsignal(signal.SIGINT) != signal.SIG_IGN:
        with suppress(OSError), open(TTY) as terminal:
            return os.tcgetpgrp(terminal.fileno()) == os.getpgrp()
    return False


def make_inert(record: logging.LogRecord) -> bool:
    """A filter for the log of a library that quotes strangers' files."""
    record.msg, record.args = inert(record.getMessage()), ()
    return True
