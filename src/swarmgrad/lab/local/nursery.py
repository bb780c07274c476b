"""A process that imports everything once and forks the peers, which then start at once and share its pages.

It reads commands on standard input. When that closes, however the launcher ended, it kills its peers.
"""

import ctypes
import gc
import importlib
import os
import select
import signal
import sys
import traceback
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec import Struct

from swarmgrad.errors import UserError
from swarmgrad.lab.local.process import ORDERS_SIGNAL, Role, run_peer

OUTPUT = "output.log"
"""In a peer's folder: whatever its process printed."""
_PR_SET_PDEATHSIG = 1
_REAP_SECONDS = 0.05


class Spawn(Struct, tag=True):
    role: Role
    held: bool
    """Get ready, and then wait for `Release`."""


class Release(Struct, tag=True):
    pass


class Signal(Struct, tag=True):
    number: int
    signal: int


class Ready(Struct, tag=True):
    number: int


class Exited(Struct, tag=True):
    number: int
    code: int


Command = Spawn | Release | Signal
Reply = Ready | Exited


class Lines:
    """The complete lines that have arrived on a pipe."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor, self._rest = descriptor, b""

    def fileno(self) -> int:
        return self._descriptor

    def read(self) -> list[bytes]:
        if not (data := os.read(self._descriptor, 1 << 16)):
            raise EOFError
        *lines, self._rest = (self._rest + data).split(b"\n")
        return lines


class _Nursery:
    def __init__(self) -> None:
        self._numbers: dict[int, int] = {}
        self._replies = os.dup(1)
        os.dup2(2, 1)
        self._gate, self._latch = os.pipe()

    def serve(self) -> None:
        commands = Lines(0)
        try:
            with suppress(EOFError, BrokenPipeError):
                while True:
                    if select.select([commands], [], [], _REAP_SECONDS)[0]:
                        for line in commands.read():
                            self._obey(msgspec.json.decode(line, type=Command))
                    self._reap()
        finally:
            # Peers must survive a kill at any instant, and no other signal ends a stopped process.
            for pid in self._numbers:
                os.kill(pid, signal.SIGKILL)
            for pid in self._numbers:
                os.waitpid(pid, 0)

    def _reply(self, reply: Reply) -> None:
        os.write(self._replies, msgspec.json.encode(reply) + b"\n")

    def _obey(self, command: Command) -> None:
        match command:
            case Spawn():
                parent = os.getpid()
                self._numbers[os.fork() or self._become(command, parent)] = command.role.number
            case Release():
                os.write(self._latch, b"!")
            case Signal():
                for pid, number in self._numbers.items():
                    if number == command.number:
                        os.kill(pid, command.signal)

    def _reap(self) -> None:
        while self._numbers and (ended := os.waitpid(-1, os.WNOHANG))[0]:
            self._reply(Exited(self._numbers.pop(ended[0]), os.waitstatus_to_exitcode(ended[1])))

    def _become(self, command: Spawn, parent: int) -> NoReturn:
        def wait_for_start() -> None:
            self._reply(Ready(command.role.number))
            os.close(self._replies)
            select.select([self._gate], [], [])

        code = 1
        try:
            if sys.platform == "linux":
                ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
            output = os.open(Path(command.role.home, OUTPUT), os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
            for source, target in ((os.open(os.devnull, os.O_RDONLY), 0), (output, 1), (output, 2)):
                os.dup2(source, target)
            if not command.held:
                os.close(self._replies)
            if os.getppid() == parent:
                run_peer(command.role, wait_for_start if command.held else None)
            code = 0
        except UserError as error:
            print(error, file=sys.stderr)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(code)


if __name__ == "__main__":
    nursery = _Nursery()
    signal.signal(ORDERS_SIGNAL, signal.SIG_IGN)
    for module in sys.argv[1:]:
        importlib.import_module(module)
    # A collection would write to every object, and so give each peer its own copy of the shared pages.
    gc.freeze()
    nursery.serve()
    os._exit(0)
