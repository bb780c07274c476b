"""What the parts of a peer share: its identity, view, links, timers and blobs in memory."""

import heapq
import itertools
import random
import traceback
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import nullcontext
from math import inf
from typing import Any, TypeVar

from swarmgrad.crypto.hashing import Blob, derive
from swarmgrad.errors import Invalid, describe
from swarmgrad.protocol.blobs import BlobCache
from swarmgrad.protocol.containment import OWN_TROUBLE, Failed, own_state
from swarmgrad.protocol.core_jobs import Job
from swarmgrad.protocol.detector import FailureDetector
from swarmgrad.protocol.effects import (
    Effect,
    Milestone,
    Mishap,
    Note,
    Perform,
    Reached,
    Send,
    Stop,
    Urgency,
)
from swarmgrad.protocol.forgers import Forgers
from swarmgrad.protocol.lifecycle import Course, Lifecycle, Owed, Turn, Wait
from swarmgrad.protocol.line_speed import FALL, LineSpeed
from swarmgrad.protocol.options import Options
from swarmgrad.protocol.own_membership import OwnMembership
from swarmgrad.protocol.pace import Pace
from swarmgrad.protocol.rules import admission, course
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.net_messages import Apply, CallBack, Lack, Refusal, Want
from swarmgrad.protocol.types.records import Record, Signed, Statement, encode
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.sync_messages import (
    Commits,
    Compare,
    Pruned,
    Status,
    WantBase,
    WantCommits,
)

R = TypeVar("R")
STEP_VECTORS = 2
"""A member sends about so many vectors in a calm step."""
_FOR_ANYBODY = Status | Pruned | Want | WantBase | WantCommits | Lack | Apply | Refusal | CallBack | Compare
"""What a stranger may be sent, besides the run file. Its key may be in a later ledger than mine."""
NOBODY = PeerId(-1)
MOST_RELAYING = 8
"""I allow for no more than this load on the relays, since many may have yet to offer to punch links."""
MISHAP_SECONDS = 10.0
"""The least time between two reports of errors that I have survived. A member may cause any number."""


class Core:
    def __init__(self, options: Options, view: View, *, lost: bool = False) -> None:
        self.options = options
        self.life = Lifecycle(lost=lost)
        self.view = view
        self.me = NOBODY
        self.now = 0.0
        self.committed_at = 0.0
        self.exchanges = view.height
        """It rises with each try. What I remember of others ages by this."""
        self.last_opened = view.opened - 1
        """The height at which the exchange before this one was opened."""
        self.effects: list[Effect] = []
        self.loopback: deque[tuple[Record, Blob | None]] = deque()
        self.random = random.Random(derive("choices", options.secret))
        self.pace = Pace(lambda: self.hostile_links)
        self.line_speed = LineSpeed(lambda: self.hostile_links)
        self.sources: set[PeerId] = set()
        """Those whom I have asked for a blob."""
        self.membership = OwnMembership(self)
        self.links: set[PeerId] = set()
        self.dialled: set[PeerId] = set()
        """The links that I have made myself."""
        self.admitted: set[PeerId] = set()
        """The guests that I serve."""
        self.watchers: set[PeerId] = set()
        """The guests that will never ask for a seat."""
        self.linked: dict[PeerId, int] = {}
        """The height at which each link came up."""
        self.down: set[PeerId] = set()
        """Peers whose link was seen to fail. Nobody waits for them."""
        self.heard: dict[PeerId, int] = {}
        """The height at which each peer last sent me anything."""
        self.held_after: int | None = None
        """The last block on my full disk, while the rest may be only in memory. I cast no vote meanwhile."""
        self.detector = FailureDetector()
        self.forgers = Forgers()
        self.nonce = derive("nonce", options.secret)[:8]
        self.timers: list[tuple[float, int, Scope, Callable[[], None]]] = []
        self._order = itertools.count()
        self._mishap_due = -inf
        self.blobs = BlobCache()
        self.forever = Scope(self)
        self.relay: Callable[[Send], None] = lambda _: None
        """Takes what is for members that I have no link to. A peer puts its `Courier` here."""
        self.charge_watchers: Callable[[Record, Blob | None], bool] = lambda _, __: True
        """False if their ration is spent. A peer's `Server` keeps the account."""

    @property
    def seated(self) -> bool:
        return self.me in self.view.seated

    @property
    def last_step(self) -> int:
        return self.view.run.last_step(self.options.stop_at)

    @property
    def has_ended(self) -> bool:
        """Whether no further block is needed, since the last step's hash is published."""
        training = self.view.state.training
        is_published = training.published is not None and training.published[0] == training.step
        is_stopped = course.is_stopped(self.view.run, training.step, self.options.stop_at)
        return is_published and (training.ending is not None or is_stopped)

    @property
    def outdated(self) -> bool:
        return self.view.revision > self.options.revision

    def serves(self, peer: PeerId) -> bool:
        return (peer >= 0 and peer not in self.view.membership.banned) or peer in self.admitted

    @property
    def data_share(self) -> float:
        """How much of all the training data fits on my disk."""
        room, total = self.options.data_bytes, self.view.run.task.disk_bytes
        return 1.0 if room is None or room >= total else room / total

    @property
    def member_links(self) -> set[PeerId]:
        """Strangers are free, and could outnumber the peers that will answer."""
        return {peer for peer in self.links if peer >= 0} or self.links

    @property
    def hostile_links(self) -> int:
        """For judging times only, I take under half of my links to be hostile."""
        return min(self.view.hostile, max(0, len(self.links) - 1) // 2)

    @property
    def step_seconds(self) -> float:
        """A typical step, or before the first one a guess for a slow home link."""
        usual = self.pace.typical("step", 3 + self.view.run.calibration.floats / 1e6)
        return max(usual, self.untimed_seconds)

    @property
    def untimed_seconds(self) -> float:
        """What a step's bytes take on lines that are slower than those of my timed steps, and otherwise 0."""
        if self.line_speed.usual <= FALL * self.pace.typical("byte", 0):
            return 0
        view = self.view
        return self.sending(STEP_VECTORS * view.codec(1).size("input"))

    @property
    def relaying(self) -> float:
        """The load of a dialable member, as against one who passes nothing on for those who cannot punch."""
        view = self.view
        return 1 + max(len(view.seated) - len(view.willing), 0) / max(len(view.dialable), 1)

    def sending(self, size: float) -> float:
        """The seconds that so many bytes take on the usual line, beside what it relays, or else 0."""
        return size * self.line_speed.usual * min(self.relaying, MOST_RELAYING)

    def sign(self, statement: Statement) -> Signed:
        return self.view.domain.sign(self.options.identity, self.me, self.nonce_for(statement), statement)

    def nonce_for(self, statement: Statement) -> bytes:
        """No two versions share one, even if this process is resumed twice from a copy of its memory."""
        return self.nonce if statement.slot is None else derive("nonce", self.nonce, encode(statement))[:8]

    def send(
        self,
        to: Iterable[PeerId],
        message: Record,
        blob: Blob | None = None,
        urgency: Urgency | None = None,
        expires: int | None = None,
        *,
        relay: bool = False,
    ) -> None:
        """Peers without a link are left out, unless `relay` asks to spend a third peer's upload on them."""
        peers, distant, urgency = [], [], urgency or ("step" if blob else "control")
        for peer in to:
            if peer == self.me:
                self.loopback.append((message, blob))
            elif peer in self.links and (self.serves(peer) or self._is_open_to(peer, message, blob)):
                free = peer not in self.watchers or isinstance(message, _FOR_ANYBODY)
                if free or self.charge_watchers(message, blob):
                    peers.append(peer)
            elif relay and peer not in self.links and self.serves(peer):
                distant.append(peer)
        if peers:
            self.effects.append(Send(peers, message, blob, urgency, expires))
        if distant:
            self.relay(Send(distant, message, blob, urgency, expires))

    def _is_open_to(self, peer: PeerId, message: Record, blob: Blob | None) -> bool:
        """To one that I do not serve."""
        if isinstance(message, Commits):
            return message.start + len(message.commits) <= self.view.membership.banned_at.get(peer, 0) + 1
        return blob.digest == self.view.domain.run_id if blob else isinstance(message, _FOR_ANYBODY)

    def some_links(self, count: int) -> list[PeerId]:
        """Random linked peers, of which those heard from lately come first."""
        links = sorted(self.member_links if self.seated else self.links)
        peers = self.random.sample(links, min(3 * count, len(links)))
        return sorted(peers, key=lambda peer: not self.is_lively(peer))[:count]

    def is_lively(self, peer: PeerId) -> bool:
        return peer in self.links and self.heard.get(peer, -2) >= self.last_opened

    def reach(self, milestone: Milestone, step: int, **fields: Any) -> None:
        """Tell the host, and only then the log, which must say nothing that a crash could take back."""
        self.effects.append(Reached(milestone, step))
        self.note(milestone.name.lower(), step=step, **fields)

    def turn(self, turn: Turn, wait: Wait | None = None, reason: str = "", owed: Owed | None = None) -> None:
        if self.life.course_after(turn) is Course.STOPPED is not self.life.course:
            height, for_good = self.view.last_height, self.membership.for_good
            self.effects.append(Stop(turn, height, wait, reason, owed or Owed(), for_good))
        self.life.take(turn)

    def refused(self, reason: str, turn: Turn = Turn.REFUSED) -> None:
        self.note("refused", reason=reason)
        if reason != admission.DAY_IS_FULL:
            self.turn(turn, reason=reason)

    def note(self, event: str, **fields: Any) -> None:
        self.effects.append(Note(event, fields))

    def attempt(self, work: Callable[..., object], *arguments: object) -> None:
        """Do a piece of work that others' bytes may have reached, and go on if it fails."""
        try:
            work(*arguments)
        except OWN_TROUBLE:
            raise
        except Invalid as error:
            self.note("ignored", reason=str(error))
        except Exception as error:
            self.mishandled(error)

    def mishandled(self, error: Exception) -> None:
        if self.now >= self._mishap_due:
            self._mishap_due = self.now + MISHAP_SECONDS
            trace = "".join(traceback.format_exception(error))
            fields = {"reason": describe(error), "type": type(error).__name__, "traceback": trace}
            self.effects.append(Mishap("mishandled", fields, error))

    def forget_old(self) -> None:
        """Forget what the last commit made useless."""
        self.committed_at = self.now
        self.blobs.sweep(self.view.opened)
        self.timers = [timer for timer in self.timers if timer[2].open]
        heapq.heapify(self.timers)

    def schedule(self, when: float, scope: "Scope", action: Callable[[], None]) -> None:
        heapq.heappush(self.timers, (max(when, self.now), next(self._order), scope, action))


class Scope:
    """Timers and jobs that are dropped together, such as those of one height."""

    def __init__(self, ctx: Core, parent: "Scope | None" = None) -> None:
        self._ctx = ctx
        self._parent = parent
        self._open = True

    @property
    def open(self) -> bool:
        return self._open and (self._parent is None or self._parent.open)

    def close(self) -> None:
        self._open = False

    def child(self) -> "Scope":
        return Scope(self._ctx, self)

    def after(self, delay: float, action: Callable[[], None]) -> None:
        self.at(self._ctx.now + delay, action)

    def at(self, when: float, action: Callable[[], None]) -> None:
        """Like `after`, but `now` is then never short of `when` through rounding."""
        self._ctx.schedule(when, self, action)

    def allow(self, delay: float, least: Callable[[], float], action: Callable[[], None]) -> None:
        """Like `after`, for a wait on bytes. The `least` that they take may show only as they travel."""
        ctx, since = self._ctx, self._ctx.now

        def review() -> None:
            waited = ctx.now - since
            if (left := least() - waited) > 1e-3:
                self.after(min(left, 1 + waited / 8), review)
            else:
                action()

        self.after(delay, review)

    def run(self, job: Job[R], then: Callable[[R], None] | None = None) -> None:
        """The job is dropped with the scope, and so is its result if it has begun.

        If a foreign job fails, `then` gets None where that is among its results, and otherwise is not called.
        """

        def finish(result: Any) -> None:
            if isinstance(result, Failed):
                self._ctx.mishandled(result.error)
                if not job.deferrable:
                    return
                result = None
            if then and self.open:
                with own_state() if job.vital else nullcontext():
                    then(result)

        self._ctx.effects.append(Perform(job, finish, lambda: self.open))
