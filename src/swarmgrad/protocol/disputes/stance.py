"""What I tell the ledger of amendments, pauses and the rules that I know, and my host of what it decides."""

from collections.abc import Callable, Iterator
from dataclasses import replace

from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.context import Context
from swarmgrad.protocol.data.loader import Loader
from swarmgrad.protocol.jobs import Confirm, Contribute, Recompute, Repeat
from swarmgrad.protocol.rules import amending
from swarmgrad.protocol.rules.state.state import Amendments
from swarmgrad.protocol.types.amendments import NO_CHANGE, Motion
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Amendment, Consent, Release, Resumption, Statement

DESERTED_SECONDS = 3600.0
"""I second a member's request to resume once the organizer has left it unanswered for so long."""
UPHOLD_SECONDS = DESERTED_SECONDS / 6


class Stance:
    def __init__(self, ctx: Context, loader: Loader, on_change: Callable[[], None]) -> None:
        self._ctx, self._loader, self._on_change = ctx, loader, on_change
        self._wishes = fx.Wishes()
        self._record, self._revision = ctx.view.state.amendments, ctx.view.state.revision
        self._sampling = ctx.forever.child()
        self._sampled = b""
        """The pending amendment, once I have seen that any data of it can be had."""
        self._outlived = 0
        """The amendment that was drafted to keep a pause, which the members have ended since."""
        self._waiting = ctx.forever.child()
        self._waited = False
        """The organizer's answer to those who want to resume is due, or overdue if I am not it."""
        self._ahead: set[PeerId] = set()
        """Links that say that the run has rules which I do not know."""
        self._withheld: list[fx.Perform] = []
        self._pass_on, ctx.submit = ctx.submit, self._submit

    def _submit(self, request: fx.Perform) -> None:
        """Pass a job on, unless it is a gradient under an amendment that my owner has not agreed to."""
        if self._wishes.shuns and self._is_shunned(request.job):
            self._withheld = [*(each for each in self._withheld if each.wanted()), request]
        else:
            self._pass_on(request)

    def _is_shunned(self, job: object) -> bool:
        match job:
            case Contribute():
                step = job.view.state.training.step + 1
            case Repeat() | Recompute() | Confirm():
                step = job.spec.step
            case _:
                return False
        editions = self._ctx.view.state.amendments.editions
        return any(each.after < step and each.number in self._wishes.shuns for each in editions)

    def hear(self, peer: PeerId, revision: int) -> None:
        self._ahead.discard(peer)
        if revision > self._ctx.options.revision:
            self._ahead = self._ahead & self._ctx.links | {peer}

    @property
    def complaint(self) -> str:
        """They may all lie, so this only explains a wait. A caller's key is free, so only members' count."""
        witnesses = {peer for peer in self._ctx.links if peer >= 0} | self._ctx.dialled
        if 2 * len(self._ahead & witnesses) > len(witnesses):
            return "other peers say that the run has new rules: install the latest swarmgrad, and join again"
        return ""

    def wish(self, wishes: fx.Wishes) -> None:
        self._wishes, withheld, self._withheld = wishes, self._withheld, []
        for request in withheld:
            self._submit(request)
        if wishes.data_bytes is not None:
            self._ctx.options = replace(self._ctx.options, data_bytes=wishes.data_bytes)
        self._on_change()

    def review(self, *, first: bool = False) -> None:
        """Call whenever my view has moved, before any job that may need the new settings."""
        ctx, before, state = self._ctx, self._record, self._ctx.view.state
        self._record = record = state.amendments
        lifted = before.paused_at and not record.paused_at and before.count == record.count
        if lifted and record.pending and record.pending.motion.then == "pause":
            self._outlived = record.count  # Revision 1 lets it stand.
        if first or amending.stage_of(record) != amending.stage_of(before):
            # A signature binds a motion to one block. My host offers it again if its basis still holds.
            self._wishes = replace(self._wishes, motion=None)
            self._tell(before, first=first)
        if first or (bool(record.lifting), record.upheld_at) != (bool(before.lifting), before.upheld_at):
            self._waiting.close()
            self._waiting, self._waited = ctx.forever.child(), False
            if record.lifting:
                mine = amending.is_organizer(ctx.view, ctx.me)
                self._waiting.after(UPHOLD_SECONDS if mine else DESERTED_SECONDS, self._end_wait)
        old, self._revision = self._revision, state.revision
        if state.revision.coming and (first or state.revision.coming != old.coming):
            ctx.note("upgrading", revision=state.revision.coming)
        if state.revision.number != old.number:
            ctx.note("upgraded", revision=state.revision.number)

    def _tell(self, before: Amendments, *, first: bool) -> None:
        ctx, record, pending = self._ctx, self._record, self._record.pending
        proposed = amending.proposed(ctx.view, pending.motion) if pending else ctx.view.run
        ctx.effects.append(fx.Amend(ctx.view.run, proposed))
        step = ctx.view.state.training.step
        if pending and (first or record.count != before.count):
            ctx.note("proposed", number=record.count, step=step)
            self._sampling.close()
            self._sampling = ctx.forever.child()
            self._loader.sample(proposed.task, self._sampling, lambda: self._has_sampled(pending.name))
        elif not pending:
            self._sampling.close()

    def _has_sampled(self, name: bytes) -> None:
        self._sampled = name
        self._on_change()

    def _end_wait(self) -> None:
        self._waited = True
        self._on_change()

    def statements(self) -> Iterator[Statement]:
        ctx, view, wishes = self._ctx, self._ctx.view, self._wishes
        record, revision, voting = view.state.amendments, view.state.revision, ctx.me in view.grid.voters
        outlived = record.pending and record.count == self._outlived
        if wishes.motion and wishes.motion.number > record.count:
            yield Amendment(view.height, wishes.motion)
        elif outlived and amending.is_organizer(view, ctx.me):
            yield Amendment(view.height, Motion(record.count + 1, NO_CHANGE, None, "train"))
        awaited = record.pending and not (outlived or record.pending.passed) and ctx.me not in record.agreed
        if voting and awaited and record.pending and record.pending.name == wishes.agrees == self._sampled:
            yield Consent(view.height, wishes.agrees)
        if record.paused_at and ctx.me not in record.lifting:
            if self._waited and amending.is_organizer(view, ctx.me):
                yield Resumption(view.height, wanted=False)
            elif voting and (wishes.lifts == record.paused_at or (self._waited and wishes.seconds)):
                yield Resumption(view.height)
        said = revision.known[ctx.me].revision if ctx.me in revision.known else revision.number
        if voting and said != ctx.options.revision:
            yield Release(view.height, ctx.options.revision, ctx.options.version)
