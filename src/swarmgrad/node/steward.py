"""Turns a volunteer's signals, breaks, invitations and word on its machine into events for the peer."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from swarmgrad.errors import DiskError, UserError
from swarmgrad.node.amending.answers import read_answers
from swarmgrad.node.amending.consent import reason_to_sit_out
from swarmgrad.node.breaks import Breaks
from swarmgrad.node.events import Event, last_request
from swarmgrad.node.home import Home
from swarmgrad.node.setup import register
from swarmgrad.node.shell import Parts, Shell
from swarmgrad.node.storage.numbers import ASKED, read_number, write_number
from swarmgrad.node.storage.store import DATABASE
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.lifecycle import Course, Turn
from swarmgrad.protocol.rules import standing

POLL_SECONDS, BREAK_POLL_SECONDS = 0.05, 1.0
REPORT_SECONDS = 5.0
FRESH_START = "it has got a wrong result, and starts afresh"


class Unfinished(UserError):
    """The peer has stopped in good order, but with work owed."""


class Steward:
    """Make it inside a running event loop."""

    def __init__(
        self,
        home: Home,
        observers: list[Callable[[Event], None]],
        explain: Callable[[fx.Stop], str],
        *,
        leave_at: int | None,
        stay: bool,
        for_good: bool = False,
        breaks: Breaks | None = None,
        moved: bool = False,
        address: Callable[[], str] | None = None,
    ) -> None:
        """`explain` has the words for a stop that is a failure. `address` is for one that may change."""
        parts = Parts(observers=[*observers, self._note_request], on_stop=self._on_stop)
        self.shell = Shell(home, parts, moved=moved, leave_at=leave_at, stay=stay, starts_afresh=bool(breaks))
        self._home, self._ctx, self._explain = home, self.shell.peer.ctx, explain
        self.interrupted = self._for_good = for_good
        self._register: tuple[int, int] | None = None
        self._breaks, self._break_reason, self._address = breaks, "", address
        self._reported_at = self._asked_at = time.monotonic()
        self._failure: UserError | None = None
        self._considered = 0
        """The last amendment that I have held against my owner's terms."""

    @property
    def left_for_a_break(self) -> bool:
        wanted = self._ctx.options.stay or not self.shell.finished
        return bool(self._break_reason) and not self.interrupted and wanted

    def interrupt(self) -> None:
        """The first call leaves cleanly, and the second stops at once."""
        if self.interrupted:
            self.shell.feed(fx.Quit())
        self.ask_to_leave()

    def ask_to_leave(self) -> None:
        self.interrupted = True
        self.shell.feed(fx.Leave())

    async def run(self) -> None:
        self._pass_on_invitations()
        if self._for_good:
            logged = last_request(self._home.events_file, self._ctx.view.state.height)
            asked = max(logged, read_number(self._home.path / DATABASE, ASKED))
            # Before the peer starts, or it would first ask for its seat back.
            self.shell.first_events.append(fx.Leave(for_good=True, requested_at=asked))
        watching = asyncio.create_task(self._watch())
        try:
            await self.shell.run()
        finally:
            watching.cancel()
            self.shell.engine.store.fold_log()
            if self._breaks:
                self._breaks.save(self.shell.transport.sent_bytes)
        if self._failure:
            raise self._failure

    def _note_request(self, event: Event) -> None:
        """Before it leaves. The log may lose that line, and `leave` must still void the request."""
        if event["event"] == "asking":
            with suppress(OSError):
                write_number(self._home.path / DATABASE, ASKED, event["height"])

    def _on_stop(self, stop: fx.Stop) -> None:
        # A break's end starts the peer again, with all that it owes.
        if not (stop.owed and self.left_for_a_break) and (reason := self._explain(stop)):
            self._failure = (Unfinished if stop.owed else UserError)(reason)
            if stop.turn not in (Turn.BANNED, Turn.QUIT):
                self.shell.note_failure(self._failure)

    async def _watch(self) -> None:
        try:
            while (course := self._ctx.life.course) is not Course.STOPPED:
                self._pass_on_invitations()
                if course is Course.STAYING:
                    self._report_data()
                if self._address and (address := self._address()) != self._ctx.options.address:
                    self._move_to(address)
                self._pass_on_mending()
                self._consider_a_break(course)
                await asyncio.sleep(POLL_SECONDS)
        except Exception as error:
            self.shell.crash(error)

    def _move_to(self, address: str) -> None:
        """Invitations take the address from the settings."""
        self.shell.feed(fx.Readdressed(address))
        with suppress(DiskError):
            self._home.save_settings(replace(self._home.settings(), address=address))

    def _reason_in_amendments(self) -> str:
        ctx, enacted = self._ctx, self._ctx.view.state.amendments.enacted
        if enacted == self._considered:
            return ""
        self._considered = enacted
        return reason_to_sit_out(self._home, self.shell.settings, ctx.options.identity.key, ctx.view)

    def _reason_in_convictions(self) -> str:
        state = self._ctx.view.state
        goes_on = not state.training.ending and self._ctx.me not in state.roll.banned
        return FRESH_START if goes_on and self.shell.peer.trainer.is_spent else ""

    def _pass_on_mending(self) -> None:
        view = self._ctx.view
        if self._ctx.membership.waits_for_owner(view):
            mended = read_answers(self._home, view.domain.run_id).mended
            if mended == standing.last_chance(view.state, self._ctx.me):
                self.shell.feed(fx.Mended(mended))

    def _consider_a_break(self, course: Course) -> None:
        """The owner's limits also end the uploads of a peer that is leaving anyway."""
        if not self._breaks or time.monotonic() <= self._asked_at + BREAK_POLL_SECONDS:
            return
        self._asked_at, reason = time.monotonic(), self._breaks.reason(self.shell.transport.sent_bytes)
        if course in (Course.STAYING, Course.SERVING):
            if self._for_good:
                return  # The peer has yet to start.
            reason = reason or self._reason_in_amendments() or self._reason_in_convictions()
            self._break_reason = reason
            if reason and not self.left_for_a_break:
                self.shell.note("retiring", reason=reason)
        if reason and course is not Course.CLOSING:
            self.shell.feed(fx.Leave(reason=reason))

    def _pass_on_invitations(self) -> None:
        if (version := register.version(self._home)) != self._register:
            self._register = version
            self.shell.feed(register.read_register(self._home).summary)

    def _report_data(self) -> None:
        """A pretrained model's shards can take many minutes."""
        due = time.monotonic() - REPORT_SECONDS
        if self._reported_at < due and self.shell.peer.follower.replica.model is None:
            self._reported_at, shards = time.monotonic(), set(self._ctx.view.run.task.shards)
            held = sum((self._home.shards / shard.hex()).exists() for shard in shards)
            if held < len(shards):
                self.shell.note("stocking", held=held, shards=len(shards))
