"""Drops the handlers that a task's code installs for signals and for the exit, which belong to the peer.

A script's handler usually saves a checkpoint, and would replace its owner's with untrained weights. Besides,
only the main thread may handle signals, and a peer builds its task on another.
"""

import atexit
import functools
import signal
from typing import Any

from swarmgrad.tasks.custom.outside import is_called_by_task, is_watching


@functools.cache
def intercept_handlers() -> None:
    """For good, and before the task is imported, since its modules may keep the functions."""
    register, handle, alarm = atexit.register, signal.signal, signal.alarm

    def at_exit(function: Any, /, *arguments: Any, **named: Any) -> Any:
        """A library that the task imports may still clean up after itself."""
        return function if is_called_by_task() else register(function, *arguments, **named)

    def on_signal(signalnum: int, handler: Any) -> Any:
        return signal.getsignal(signalnum) if is_watching() else handle(signalnum, handler)

    def after(seconds: int) -> int:
        """Without its handler, an alarm would end the process."""
        return 0 if is_watching() else alarm(seconds)

    vars(atexit).update(register=at_exit)
    vars(signal).update(signal=on_signal, alarm=after)
