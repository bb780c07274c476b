"""The body of `swarmgrad join`, which is imported once the thread limits are set."""

import asyncio
import os
import signal
import sys
from argparse import Namespace
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from swarmgrad.cli.enrolment import enrol
from swarmgrad.cli.narrator import Narrator
from swarmgrad.errors import UserError
from swarmgrad.node.attendance import Attendance
from swarmgrad.node.events import Event
from swarmgrad.node.home import Home
from swarmgrad.node.memory import keep_freed_memory
from swarmgrad.node.net.addresses import run_network, runner, split_address
from swarmgrad.terminal import say


def take_part(arguments: Namespace) -> NoReturn:
    home: Home = arguments.home
    wanted: str | None = arguments.dashboard
    dashboard = split_address(wanted if ":" in wanted else f"127.0.0.1:{wanted}") if wanted else None
    enrol(arguments)
    keep_freed_memory()
    narrator = Narrator(sys.stdout)
    observers: list[Callable[[Event], None]] = [narrator]
    if arguments.tensorboard:
        from swarmgrad.node.tensorboard import observer

        observers.append(observer(arguments.tensorboard))
    if dashboard:
        from swarmgrad.cli.dashboard import serve_in_background

        say(f"The dashboard is at {serve_in_background(home, *dashboard)}")

    async def attend() -> None:
        attendance = Attendance(home, observers, leave_at=arguments.steps, stay=arguments.stay)
        narrator.ctx = attendance.shell.peer.ctx
        for number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(number, attendance.interrupt)
        if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:
            asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, attendance.ask_to_leave)
        await attendance.run()

    try:
        runner(run_network(home.settings(), home.run())).run(attend())
    except UserError as error:
        narrator.close()
        _exit(2, f"swarmgrad: {error}")
    narrator.close()
    _exit(0)


def _exit(code: int, complaint: str = "") -> NoReturn:
    """Skips Python's shutdown, which aborts if a worker is inside PyTorch. The store needs no closing."""
    with suppress(OSError):
        if complaint:
            say(complaint, sys.stderr)
        sys.stdout.flush()
    os._exit(code)
