"""Carries a signal to stop from a peer that begins a break to the program that replaces it."""

import os
import signal
from contextlib import suppress

STOPS = signal.SIGINT, signal.SIGTERM, signal.SIGHUP
_PIPE = "SWARMGRAD_SIGNALS"


def exit_on_sigterm() -> None:
    signal.signal(signal.SIGTERM, lambda *_: os._exit(0))


def exit_when_stopped() -> None:
    """For a peer that has no seat to give up."""
    exit_on_sigterm()
    if signal.getsignal(signal.SIGINT) != signal.SIG_IGN:
        signal.signal(signal.SIGINT, lambda *_: os._exit(0))


class Relay:
    """From its making on, signals to stop go into a pipe."""

    def __init__(self) -> None:
        self._reader, self._writer = os.pipe()
        for end in self._reader, self._writer:
            os.set_blocking(end, False)
        for number in STOPS:
            if signal.getsignal(number) != signal.SIG_IGN:
                signal.signal(number, lambda caught, _: os.write(self._writer, bytes([caught])))

    def hand_over(self) -> None:
        """Call just before `execv`, which keeps the mask and any signal that is pending.

        The other threads block nothing, and `execv` could end one before its handler has run. So there is
        no handler from now on, and until they are gone the kernel itself ends the process.
        """
        signal.set_wakeup_fd(self._writer)  # Python may get no further turn to run a handler.
        for number in STOPS:
            if signal.getsignal(number) != signal.SIG_IGN:
                signal.signal(number, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_BLOCK, STOPS)
        os.set_inheritable(self._reader, True)
        os.environ[_PIPE] = str(self._reader)


def take_over() -> None:
    exit_when_stopped()
    if reader := os.environ.pop(_PIPE, None):
        with suppress(BlockingIOError):
            for number in set(os.read(int(reader), 1 << 16)).intersection(STOPS):
                signal.raise_signal(number)
        os.close(int(reader))
    signal.pthread_sigmask(signal.SIG_UNBLOCK, STOPS)
