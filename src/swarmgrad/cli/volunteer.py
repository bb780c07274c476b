"""The body of `swarmgrad join`, which is imported once the thread limits are set."""

import asyncio
import os
import select
import signal
import sys
import time
from argparse import ArgumentTypeError, Namespace
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NoReturn, TypeVar

from msgspec.structs import replace

from swarmgrad.arguments import between
from swarmgrad.cli import forks, signals
from swarmgrad.cli.endings import explain
from swarmgrad.cli.enrolment import enrol
from swarmgrad.cli.exporter import Exporter, command_words, remember_order, write_due_exports
from swarmgrad.cli.narrator import Narrator
from swarmgrad.cli.outlet import outlet_of
from swarmgrad.cli.service import stays_by_default
from swarmgrad.errors import DiskError, UserError, describe
from swarmgrad.node.amending.consent import reason_to_sit_out
from swarmgrad.node.breaks import Breaks
from swarmgrad.node.compute.workers import RETRY_SECONDS
from swarmgrad.node.events import Event
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import stored_view
from swarmgrad.node.inspect.shrinking import shrink
from swarmgrad.node.memory import keep_freed_memory
from swarmgrad.node.net.addresses import run_network, runner, split_address
from swarmgrad.node.net.gauge import ALLOW_BBR, may_use_bbr
from swarmgrad.node.setup.capacity import history_needed
from swarmgrad.node.steward import BREAK_POLL_SECONDS, POLL_SECONDS, Steward, Unfinished
from swarmgrad.node.storage import borrowed
from swarmgrad.node.storage.long_log import trim_log
from swarmgrad.node.usage import Usage, usage_of
from swarmgrad.terminal import complain, inert

T = TypeVar("T")
INPUT_SECONDS = 10.0
PASSING_OPTIONS = "steps", "stay", "dashboard", "tensorboard", "then", "verbose"


def take_part(arguments: Namespace) -> NoReturn:
    home: Home = arguments.home
    # A task that is being built has another `sys.argv`.
    command = [*sys.orig_argv[: len(sys.orig_argv) - len(sys.argv) + 1], "join"]
    began_in = "/"
    with suppress(OSError):
        began_in = os.getcwd()
    wanted: str | None = arguments.dashboard
    dashboard = split_address(wanted if ":" in wanted else f"127.0.0.1:{wanted}") if wanted else None
    exports = _exports(arguments)
    if arguments.invite == ["-"]:
        arguments.invite = _read_invitation(home)
        with suppress(OSError):  # A service has no terminal, and is asked nothing.
            sys.stdin = open("/dev/tty")  # noqa: SIM115
    if not arguments.returning:
        _once_there_is_room(lambda: enrol(arguments))
    if arguments.for_good:
        with home.locked():
            write_due_exports(home, _tell)
    if arguments.stay is None:
        arguments.stay = not arguments.for_good and stays_by_default(home)
    keep_freed_memory()
    end_children = forks.keep_apart()
    narrator = Narrator(sys.stdout, home.settings())
    observers: list[Callable[[Event], None]] = [narrator]
    if arguments.tensorboard:
        from swarmgrad.node.tensorboard import observer

        observers.append(observer(arguments.tensorboard))
    if exporter := exports and Exporter(home, *exports, began_in, _tell):
        observers.append(exporter)

    def end_workers() -> None:
        if exporter:
            exporter.stop()
        end_children()
        borrowed.give_back()

    if dashboard:
        from swarmgrad.cli.dashboard import serve_in_background

        _tell(f"The dashboard is at {serve_in_background(home, *dashboard)}")

    kept = history_needed(home.run(), home.settings())
    breaks = Breaks(home, home.settings(), pruned_bytes=kept, returning=arguments.returning)
    if not arguments.for_good:
        with home.locked():
            trim_log(home.events_file, home.settings().log_room)
            _once_there_is_room(
                lambda: remember_order(home, *exports[:2]) if exports else remember_order(home)
            )
        if breaks.outgrown:
            shrink(home, home.settings().disk_bytes - kept)
        if view := stored_view(home):
            _sit_out(home, partial(reason_to_sit_out, home, home.settings(), home.identity().key, view))
        _sit_out(home, breaks.reason)

    interrupted, usage, errors = False, Usage(), list[Exception]()

    async def attend(address: Callable[[], str] | None) -> signals.Relay | None:
        nonlocal interrupted, usage
        steward = _once_there_is_room(
            lambda: Steward(
                home,
                list(map(harmless, observers)),
                explain,
                leave_at=arguments.steps,
                stay=arguments.stay,
                for_good=arguments.for_good,
                breaks=breaks,
                moved=arguments.moved,
                address=address,
            )
        )
        narrator.ctx = steward.shell.peer.ctx

        def obey(number: signal.Signals) -> None:
            steward.shell.note("signalled", signal=number.name)
            steward.ask_to_leave() if number == signal.SIGHUP else steward.interrupt()

        for number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(number, obey, number)
        if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:
            asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, obey, signal.SIGHUP)
        try:
            await steward.run()
        except Unfinished as debt:
            errors.append(debt)
        interrupted = steward.interrupted
        if not steward.left_for_a_break:
            if not arguments.for_good:
                steward.shell.require_success()
                usage = usage_of(steward.shell.peer.ctx.view, [home])
            return None
        relay = signals.Relay()
        await asyncio.sleep(POLL_SECONDS)  # The loop may hold a signal that came before.
        return relay if steward.left_for_a_break else None

    try:
        network = run_network(home.settings(), home.run())
        if network == "internet" and not may_use_bbr():
            _tell(f"BBR can double this peer's speed, and is not allowed here. To allow it: {ALLOW_BBR}")
        with _open_port(home) as address:
            relay = runner(network).run(attend(address))
        if relay:
            narrator.flush()
            end_workers()
            relay.hand_over()
            _start_again(command, arguments, began_in)
        if exporter and not interrupted:
            signal.signal(signal.SIGINT, signal.default_int_handler)
            signal.signal(signal.SIGTERM, signal.default_int_handler)
            with suppress(KeyboardInterrupt):
                exporter.finish()
        usage.require_enough()
    except Exception as error:
        errors.append(error)
        narrator.close()
    else:
        narrator.close()
        if sentences := usage.sentences() if usage.ended or usage.failed else []:
            _tell(" ".join(sentences))
            narrator.flush()
    end_workers()
    try:
        if exporter:
            exporter.require_all()
    except UserError as error:
        errors.append(error)
    code = 2 if errors else 0
    with suppress(OSError):
        for each in errors:
            code = complain(each, verbose=arguments.verbose)
    # Python's own shutdown aborts if a worker is inside PyTorch. The store needs no closing.
    os._exit(code)


def _read_invitation(home: Home) -> list[str]:
    """A container that is started again gets an input that stays open and empty, and must still resume."""
    is_enrolled = home.settings_file.exists() and home.run_file.exists()
    if not is_enrolled or sys.stdin.isatty():
        return [sys.stdin.read(1 << 16)]
    if select.select([sys.stdin], [], [], INPUT_SECONDS)[0] and (line := sys.stdin.read(1 << 16)).strip():
        return [line]
    _tell("No invitation came on standard input, so the peer in this folder resumes.")
    return []


def _exports(arguments: Namespace) -> tuple[int, Path, list[str]] | None:
    if not arguments.export_every:
        if arguments.then:
            raise UserError("--then runs on each export, so it needs --export-every N DIR")
        return None
    every, folder = arguments.export_every
    try:
        return between(1, 1 << 40)(every), Path(folder).absolute(), command_words(arguments.then)
    except ArgumentTypeError as error:
        raise UserError(f"--export-every takes the steps, then the folder: {error}") from None


def _tell(text: str) -> None:
    outlet_of(sys.stdout).write(inert(text) + "\n")


def harmless(observer: Callable[[Event], None]) -> Callable[[Event], None]:
    """The swarm may need this peer's vote, so an error in showing or recording an event must not end it."""
    told: set[str] = set()

    def observe(event: Event) -> None:
        try:
            observer(event)
        except Exception as error:
            if (name := event["event"]) not in told:
                told.add(name)
                _tell(f"Warning: the event {name!r} was not shown or recorded: {describe(error)}.")

    return observe


@contextmanager
def _open_port(home: Home) -> Iterator[Callable[[], str] | None]:
    """If the volunteer has asked for that. It yields what tells an open port's present address."""
    forwarding = None
    with ExitStack() as opened:
        if (settings := home.settings()).open_port:
            from swarmgrad.node.net.forwarding import Forwarding

            # A second start in this folder must leave the first one's port alone.
            with home.locked():
                last = settings.address or settings.listen
                last_port = split_address(last)[1] if last else None
                forwarding = opened.enter_context(closing(Forwarding(last_port)))
                address, listen = forwarding.address, f"0.0.0.0:{forwarding.port}"
                if address:
                    _tell(f"The router forwards {address} to this machine until the peer stops.")
                else:
                    _tell(
                        f"No port was opened: {forwarding.failure}. "
                        "This peer takes part from behind NAT, and asks again every minute."
                    )
                _once_there_is_room(
                    lambda: home.save_settings(replace(settings, address=address, listen=listen))
                )
        yield (lambda: forwarding.address) if forwarding else None


def _sit_out(home: Home, why: Callable[[], str]) -> None:
    """Wait for a break's end. Meanwhile the folder is held, and `status` gives the reason."""
    if not (reason := why()):
        return
    signals.exit_when_stopped()
    with home.locked():
        _once_there_is_room(home.mark_running)
        with home.pid_file.open():
            while reason:
                home.report_trouble(reason)
                _tell(f"Taking a break: {reason}.")
                while (later := why()) == reason:
                    time.sleep(BREAK_POLL_SECONDS)
                reason = later


def _start_again(command: list[str], arguments: Namespace, began_in: str) -> NoReturn:
    """A new process gives back all the memory, the GPU's too. The remembered options need no repeating."""
    passing = {"home": arguments.home.path} | {name: getattr(arguments, name) for name in PASSING_OPTIONS}
    words = [f"--{name}" + ("" if value is True else f"={value}") for name, value in passing.items() if value]
    words += ["--no-stay"] if stays_by_default(arguments.home) and not arguments.stay else []
    words += ["--export-every", *arguments.export_every] if arguments.export_every else []
    with suppress(OSError):  # The task may have moved, and PYTHONPATH may be relative.
        os.chdir(began_in)
    os.execv(sys.executable, [*command, "--returning", *words])


def _once_there_is_room(start: Callable[[], T]) -> T:
    """A peer that starts on a full disk waits, as one does whose disk fills later."""
    told = False
    while True:
        try:
            return start()
        except DiskError as error:
            if not error.is_full:
                raise
            if not told:
                told = True
                _tell(f"Waiting: {describe(error)}, and the peer will carry on.")
        time.sleep(RETRY_SECONDS)
