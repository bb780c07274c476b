"""Keeps the worker processes that a task starts from outliving the peer, or from acting as it."""

import os
import signal
import socket
import stat
import threading
from collections.abc import Callable
from contextlib import suppress

import psutil

ENDING_SECONDS = 2.0


def keep_apart() -> Callable[[], None]:
    """Returns a call that ends the workers. Children that came with the process, such as a `tee`, stay."""
    masks, me = threading.local(), psutil.Process()
    earlier = set(me.children())

    def block() -> None:
        masks.before = signal.pthread_sigmask(
            signal.SIG_BLOCK, [signal.SIGINT, signal.SIGTERM, signal.SIGHUP]
        )

    def unblock() -> None:
        signal.pthread_sigmask(signal.SIG_SETMASK, masks.before)

    def detach() -> None:
        # A worker would survive its own signals, and pass them on to the peer's event loop.
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        # A terminal sends these to all, and the worker is needed until the peer has left.
        for number in signal.SIGINT, signal.SIGHUP:
            signal.signal(number, signal.SIG_IGN)
        _let_go()
        unblock()

    def end_workers() -> None:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # PyTorch raises an error when a worker ends.
        workers = []
        for child in set(me.children()) - earlier:
            with suppress(psutil.Error):
                workers += [child, *child.children(recursive=True)]
        for worker in workers:
            with suppress(psutil.Error):
                worker.terminate()
        psutil.wait_procs(workers, ENDING_SECONDS)

    os.register_at_fork(before=block, after_in_parent=unblock, after_in_child=detach)
    return end_workers


def _let_go() -> None:
    """Of the folder's lock and the ports, for a peer may be killed. Their numbers stay taken."""
    with open(os.devnull) as nothing:
        for descriptor in map(int, os.listdir("/dev/fd")):
            with suppress(OSError):
                if descriptor > 2 and _is_lock_or_port(descriptor):
                    os.dup2(nothing.fileno(), descriptor, inheritable=False)


def _is_lock_or_port(descriptor: int) -> bool:
    if not stat.S_ISSOCK(mode := os.fstat(descriptor).st_mode):
        return stat.S_ISDIR(mode)
    family = (probe := socket.socket(fileno=descriptor)).family
    probe.detach()
    return family in (socket.AF_INET, socket.AF_INET6)
