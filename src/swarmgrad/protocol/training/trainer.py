"""All that the rest of a peer sees of training. It is told of blocks, and has entries for the next one."""

from math import inf

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.core import NOBODY, Core
from swarmgrad.protocol.core_jobs import ModelState
from swarmgrad.protocol.net.early import Early
from swarmgrad.protocol.petitions import UNSIGNED, Petition
from swarmgrad.protocol.rules import course, evidence, neighbours, standing, steps
from swarmgrad.protocol.rules.state import Try
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.training.ahead import Ahead
from swarmgrad.protocol.training.attempt import Attempt
from swarmgrad.protocol.training.jobs import TimeBatch, Unable, Unsteady
from swarmgrad.protocol.training.shares import ShareCollector
from swarmgrad.protocol.training.stage import Stage, TrainingHost
from swarmgrad.protocol.training.timing import Timing
from swarmgrad.protocol.types.entries import Entry, Model, Publication, Tally
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.training_messages import Message

EARLY_MESSAGES = 8
"""So many of each member's messages are kept until the block comes that they follow."""
RETIMING_STEPS = 4
"""A member outside the crews times a batch so often, since it may have been slow only for a while."""
UNABLE_SECONDS = 5.0
"""A machine that cannot compute leaves the crews, and tries a batch this often."""


class Trainer:
    def __init__(self, ctx: Core, host: TrainingHost, view: View) -> None:
        self._ctx, self._host, self._view = ctx, host, view
        self._timing = Timing(view.codec(1).size("input"), lambda: ctx.untimed_seconds)
        self.ahead = Ahead(ctx)
        self._attempt: Attempt | None = None
        self._last_shares: list[ShareCollector] = []
        self._stepped: Stage | None = None
        """The try that has made the last step, until I have applied that."""
        self._model: Model | None = None
        self._early = Early(EARLY_MESSAGES)
        self._timing_step, self._is_unsteady, self._is_unable = 0, False, False
        self._doubts_first_time = True
        self._first_try = inf
        """The first in which this process was in a crew."""

    @property
    def batch_ms(self) -> int:
        """What my profile should state. It is 0 while I cannot train."""
        return self._last_ms if self._computes and not self._is_unable else 0

    @property
    def _last_ms(self) -> int:
        """A restart keeps the ledger's time. Otherwise a power cut would cost everybody two announcements."""
        ctx, timed = self._ctx, self._timing.batch_ms
        return timed if timed or ctx.me == NOBODY else ctx.view.state.roll.profiles[ctx.me].batch_ms

    @property
    def _computes(self) -> bool:
        """Otherwise I sign no root, even if the ledger has put me in a crew."""
        return not (self._is_unsteady or self.is_spent or self._ctx.membership.waits_for_owner(self._view))

    @property
    def is_spent(self) -> bool:
        """This process may have been convicted. Only a new one drops what the task's libraries have kept."""
        notice = self._view.state.workers.notices.get(self._ctx.me)
        return self._ctx.options.starts_afresh and notice is not None and notice.first > self._first_try

    @property
    def neighbours(self) -> frozenset[PeerId]:
        """The members to which the present try needs links."""
        return self._attempt.stage.neighbours if self._attempt else frozenset()

    def follow(self, view: View, model: ModelState | None) -> None:
        """Call this after each block and each applied step, unless my ledger is still catching up."""
        ctx, training = self._ctx, view.state.training
        self._view, self._timing.setbacks, self._timing.batch_ms = view, training.setbacks, self._last_ms
        self._model = None
        if model and model.step == training.step:
            checkpoint = model.checkpoint if steps.checkpoint_is_due(view.run, model.step) else None
            self._model = Model(model.step, model.state_hash, checkpoint, model.radii)
        is_stopped = course.is_stopped(view.run, training.step, ctx.options.stop_at)
        self._follow_try(None if is_stopped else training.current)
        if self._model and self._stepped:
            self._note_phases(self._stepped)
        attempt = self._attempt
        is_idle = attempt is None or ctx.me not in attempt.stage.crew_of
        # A job gives me a time by itself, and one more batch would hold up the next step.
        lacks_time = not self.batch_ms and not (attempt and attempt.is_working)
        if self._doubts_first_time and is_idle and self._was_passed_over:
            # One busy moment may have made it too long, so I do not wait for my usual turn.
            self._doubts_first_time, self._timing_step = False, training.step
        if self._model and (is_idle or lacks_time) and training.step >= self._timing_step:
            self._timing_step = training.step + RETIMING_STEPS
            if self._computes and not self._is_unable:
                ctx.forever.run(TimeBatch(), self._on_timed)
        self._host.changed()

    @property
    def _was_passed_over(self) -> bool:
        """Whether the present try opened after the ledger had my time."""
        state, me = self._view.state, self._ctx.me
        is_stated = self._attempt and self.batch_ms and state.workers.ready.get(me) == self.batch_ms
        return bool(is_stated) and state.roll.announced[me] <= state.training.opened_at

    def _follow_try(self, current: Try | None) -> None:
        ctx, view = self._ctx, self._view
        if (old := self._attempt) and not (current and current.number == old.stage.number):
            old.end(has_stepped=(has_stepped := view.step > old.stage.view.step))
            self.ahead.on_try_ended(view)
            self._stepped = old.stage if has_stepped else None
            self._attempt, self._last_shares = None, old.collectors()
        if current is None:
            return
        if self._attempt is None:
            linked = neighbours.of(ctx.me, current, view.voters | view.next_voters, view.state.rings.seed)
            scope = ctx.forever.child()
            stage = Stage(
                ctx, self._host, self._timing, self.ahead, scope, view, current, linked, self._on_trouble
            )
            self._attempt = Attempt(stage)
            if ctx.me in stage.crew_of:
                self._first_try = min(self._first_try, current.number)
        self._attempt.on_block(view, current)
        if self._model:
            self._attempt.on_model(self._model, computes=self._computes)
        for sender, message in self._early.take(current.number):
            self._host.receive(sender, message, None)

    def _note_phases(self, stage: Stage) -> None:
        """The seconds from the opening of a step's try until I reached each of its phases."""
        stage.mark("applied")
        self._stepped, opened = None, stage.marks["opened"]
        seconds = {phase: round(at - opened, 3) for phase, at in stage.marks.items() if phase != "opened"}
        self._ctx.note("phases", step=stage.view.step + 1, **seconds)

    def _on_timed(self, seconds: float | Unable | None) -> None:
        if isinstance(seconds, Unable):
            self._on_trouble(seconds)
        elif seconds is not None:
            self._timing.record_batch(seconds * (1 + standing.computes_twice(self._view.state, self._ctx.me)))
            self._host.changed()

    def _on_trouble(self, trouble: Unsteady | Unable) -> None:
        if isinstance(trouble, Unsteady):
            self._is_unsteady = True
            self._ctx.note("unfit", reason=trouble.reason)
        elif not self._is_unable:
            self._is_unable = True
            self._ctx.note("skipped", step=self._view.step + 1, reason=trouble.reason)
            self._ctx.forever.after(UNABLE_SECONDS, self._try_again)
        self._host.changed()

    def _try_again(self) -> None:
        def timed(seconds: float | Unable | None) -> None:
            if isinstance(seconds, int | float):
                self._is_unable = False
                self._on_timed(seconds)
            else:
                self._ctx.forever.after(UNABLE_SECONDS, self._try_again)

        self._ctx.forever.run(TimeBatch(), timed)

    def on_message(self, sender: PeerId, message: Message, blob: Blob | None) -> None:
        attempt, state = self._attempt, self._view.state
        if not 0 <= sender < len(state.roll.members):
            return
        if attempt and message.try_number == attempt.stage.number:
            attempt.on_message(sender, message, blob)
        elif message.try_number >= state.training.tries:
            self._early.keep(sender, message.try_number, message)

    def link_changed(self, peer: PeerId) -> None:
        if self._attempt and peer >= 0:
            self._attempt.on_link(peer)

    def entries(self) -> list[Entry]:
        """What I want in the next block. Each new leader must be sent all of it."""
        view, attempt = self._view, self._attempt
        found: list[Entry] = [*(attempt.entries() if attempt else ())]
        for shares in [*self._last_shares, *(attempt.collectors() if attempt else ())]:
            if root := evidence.certified_root(view.state, shares.job):
                found += [tally for tally in shares.other_roots(root) if self._convicts(tally)]
        return found

    def _convicts(self, tally: Tally) -> bool:
        state = self._view.state
        is_open = any(each.number == tally.try_number for each in evidence.open_tries(state))
        return is_open and any(evidence.is_news(state, m, tally.try_number) for m in tally.signed.signers)

    def petitions(self) -> list[Petition]:
        """What I endorse. Each new leader must be sent my signatures on all of it."""
        state, found = self._view.state, list[Petition]()
        if self._attempt:
            found += self._attempt.petitions()
        elif self._model and (state.training.published or (-1,))[0] < self._model.step:
            found.append(Publication(self._model, UNSIGNED))
        return found
