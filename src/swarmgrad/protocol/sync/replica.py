"""Keeping my copy of the model at the ledger's last step, from aggregates or from a checkpoint."""

from collections.abc import Callable, Iterable
from functools import partial
from itertools import islice

from swarmgrad.protocol.core import Core, Scope
from swarmgrad.protocol.core_jobs import Apply, ModelState, Restore, Tidy
from swarmgrad.protocol.effects import Milestone
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.rules import steps
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.sync import stripes
from swarmgrad.protocol.sync.aggregate_store import AggregateStore
from swarmgrad.protocol.sync.backfill import Backfill
from swarmgrad.protocol.sync.download import Download
from swarmgrad.protocol.types.blocks import Block, StepRecord

STALLED_SECONDS = 5
FAR_STEPS = 32
"""A model that is no further behind than this applies every aggregate, and never loads a later checkpoint."""


class Replica:
    """Others keep only so much history, and owe a downloader nothing. So aggregates come before pieces.

    While I hold every aggregate since a checkpoint, no piece of it is wasted: if the rest has been pruned,
    the host carries what I have forward to a newer one.
    """

    def __init__(
        self,
        ctx: Core,
        fetcher: Fetcher,
        aggregate_store: AggregateStore,
        tail: Iterable[Block],
        on_current: Callable[[], None],
        is_abreast: Callable[[], bool],
        steps_at_once: Callable[[], int | None],
        backfill: Backfill,
    ) -> None:
        """`tail` holds the saved blocks since the first step of the last published checkpoint."""
        self._is_abreast, self._steps_at_once = is_abreast, steps_at_once
        self._halfway: Download | None = None
        """The last that I began only so that the blocks before it can be pruned."""
        self._ctx, self._fetcher, self._aggregate_store, self._on_current = (
            ctx,
            fetcher,
            aggregate_store,
            on_current,
        )
        self.backfill = backfill
        self._window = stripes.aggregates_at_once(ctx.view.run)
        """The aggregates that I fetch at once, and how far behind I may be to count as nearly current."""
        self.model: ModelState | None = None
        self._works: dict[int, StepRecord] = {}
        self._published: dict[int, ModelState] = {}
        self._saved = ctx.view
        self._scope = ctx.forever.child()
        self._busy = False
        self._tidying = False
        """The host is writing pieces that are views of the model, so no step may be applied."""
        self._download: Download | None = None
        self._held, self._held_at = 0, ctx.now
        """I have every aggregate that I need up to this step, and have waited for the next since then."""
        self._reached = 0
        """How far `_held` had come when it was last set back, or the ledger when I chose my checkpoint."""
        self._rebuilt = -1
        self._lap: tuple[int, int] | None = None
        """The ledger's step when my present lap began, and how far behind my model was then."""
        self._kept_up = self._halted = False
        for block in tail:
            self.learn(block)
        self._load(self._saved.checkpoint)
        # My disk probably has what my ledger names. Loading and applying will tell, so nothing is read twice.
        self._held = self._saved.step
        self._first = self._download
        """A restart may have interrupted a stretch."""

    @property
    def current(self) -> ModelState | None:
        return self.model if self.model and self.model.step == self._ctx.view.step else None

    @property
    def nearly_current(self) -> bool:
        return self.model is not None and self.model.step + self._window >= self._ctx.view.step

    @property
    def stocked(self) -> bool:
        """I hold every aggregate that my model lacks, so only my own work keeps it from being current."""
        return self.model is not None and self._held >= self._ctx.view.step

    @property
    def held_step(self) -> int:
        """Unlike `stocked`, this counts only aggregates that I have written or read since my start."""
        if self.model is None:
            return 0
        ahead = range(self.model.step, self.model.step + FAR_STEPS)
        return next((step for step in ahead if not self._holds(step + 1)), ahead.stop)

    @property
    def stocking(self) -> bool:
        """I lack some step of my ledger, and it may still come."""
        ctx = self._ctx
        return not self.stocked and bool(ctx.links) and ctx.now <= self._held_at + 2 * self._patience

    @property
    def complaint(self) -> str:
        """Only if I am alone, since a neighbour's answer may merely be slow."""
        ctx, download = self._ctx, self._download
        if ctx.links or self._busy or ctx.now <= self._held_at + STALLED_SECONDS:
            return ""
        if self._held < self._saved.step:
            lacking = f"aggregate of step {self._held + 1:,}"
        elif download and not download.idle:
            lacking = f"checkpoint of step {download.step:,}"
        else:
            return ""
        return f"the {lacking} is missing or damaged here, and no peer that could send it is linked"

    @property
    def _patience(self) -> float:
        return max(STALLED_SECONDS, 2 * self._ctx.step_seconds, 2 * self._fetcher.bulk_patience())

    @property
    def _is_overdue(self) -> bool:
        """Blocks are pruned only up to my model, so on a long way that must follow them now and then."""
        view = self._ctx.view
        behind = view.step - self.model.step if self.model else 0
        far = behind > max(FAR_STEPS, 2 * view.run.rules.checkpoint_steps)
        return far and (most := self._steps_at_once()) is not None and behind > most

    @property
    def holds_up_blocks(self) -> bool:
        """Only while my model gains, since what it lacks may be gone."""
        resumes = self._download is self._first and self._steps_at_once() is not None
        download = self._download if resumes or self._download is self._halfway else None
        if not (download or self._is_overdue):
            return False
        gaining = self._busy or self._tidying or self._ctx.now <= self._held_at + self._patience
        return gaining or (download is not None and download.has_gained_within(self._patience))

    def keeps_up(self) -> bool:
        """Call now and then while my ledger is abreast. A lap ends where the ledger stood as it began.

        A distant peer is always some steps behind, but only a narrow link falls further behind in each lap.
        """
        if self.model is None or not self.nearly_current:
            self._lap, self._kept_up = None, False
            return False
        step = self._ctx.view.step
        if self._lap is None or self.model.step >= self._lap[0]:
            gap = step - self.model.step
            self._kept_up = self._lap is not None and step > self._lap[0] and gap <= self._lap[1]
            self._lap = step, gap
        return self._kept_up or self.stocked

    def learn(self, block: Block) -> None:
        if block.state_hash:
            step = block.hashed_step
            self._published[step] = ModelState(step, block.state_hash, block.checkpoint, block.radii)
        if work := block.work:
            self._works[block.step] = work
            self._aggregate_store.forget(lambda step, digests: step == block.step and digests != work.digests)
            for digest in before.digests if (before := self._works.get(block.step - 1)) else ():
                self._fetcher.overtaken(digest)

    def saved(self, view: View) -> None:
        """The ledger is durable up to this view."""
        if self._held >= self._saved.step:
            self._held_at = self._ctx.now
        self._saved = view
        self.advance()

    def halt(self) -> None:
        """My ledger is about to begin anew, at a later state."""
        self._scope.close()
        self.model, self._halted = None, True

    def begin_at(self, view: View, tail: Iterable[Block]) -> None:
        self._saved, self._halted = view, False
        for block in tail:
            self.learn(block)
        self._load(view.checkpoint)

    def look_again(self, *, returned: bool) -> None:
        """My disk lacks something that it had, or something that it lacked has `returned`."""
        if self.model and self._ctx.options.archive:
            self.backfill.begin(self.model.step)
        elif self._download and returned and not (self._busy or self._halted):
            self._load((self._download.step, self._download.manifest))
        if returned:
            self._aggregate_store.forget(lambda step, _: step > self._held and step <= self._saved.step)
            self.advance()

    def rebuild(self) -> bool:
        """Compute my model again from the checkpoint, unless I have done so for this step."""
        if self.model is None or self.model.step == self._rebuilt:
            return False
        self._rebuilt = self.model.step
        self._ctx.note("rebuilding", step=self.model.step)
        self._load(self._saved.checkpoint)
        self.advance()
        return True

    def advance(self) -> None:
        if self._halted:
            return
        if self.model and self._published.get(self.model.step, self.model) != self.model:
            self._ctx.note("diverged", step=self.model.step)
            self.model = None
        if self.model is None and self._download is None:
            self._load(self._saved.checkpoint)
        self._count_held()
        if not self._busy and (checkpoint := self._better_checkpoint()):
            halfway = self._is_overdue
            self._load(checkpoint)
            self._halfway = self._download if halfway else None
            self._reached = self._saved.step
        self._collect()
        free = not self._busy and not self._tidying
        if download := self._download:
            if free and download.idle and self._held >= download.step:
                self._restore(download)
            elif self._held + self._window >= self._saved.step:
                download.pump()
        elif self.model and free and self.model.step < self._held:
            self._apply_held(self.model.step + 1)
        elif self.current:
            self._on_current()

    def _holds(self, step: int) -> bool:
        return step <= self._saved.step and self._aggregate_store.saved(step, self._works[step])

    def _count_held(self) -> None:
        while self._holds(self._held + 1):
            self._held, self._held_at = self._held + 1, self._ctx.now

    def _collect(self) -> None:
        lacking = (step for step in range(self._held + 1, self._saved.step + 1) if not self._holds(step))
        for step in list(islice(lacking, self._window)):
            self._aggregate_store.secure(step, self._works[step], self.advance)

    def _better_checkpoint(self) -> tuple[int, bytes] | None:
        """Work in hand is given up only if it is stuck, or hopelessly far behind."""
        ctx, saved, download, run = self._ctx, self._saved, self._download, self._ctx.view.run
        if self._is_overdue and saved.height == ctx.view.height:
            return saved.checkpoint
        if saved.checkpoint[0] <= (download.step if download else self._held):
            return None
        patience = self._patience
        if stripes.first_step(run, saved.checkpoint[0]) > self._held:
            behind = saved.step - max(self._held, self._reached)
            # Once I have begun to follow the swarm, a window of its aggregates may always be on the way.
            on_the_way = self._window if self._reached else 0
            far = behind - on_the_way > max(FAR_STEPS, run.rules.checkpoint_steps)
            is_hopeless = far or (download and download.is_gone)
            if (is_hopeless and self._has_the_ledger()) or ctx.now - self._held_at > patience:
                return saved.checkpoint
        if download and download.stuck_for(patience):
            steps = range(min(self._held, saved.checkpoint[0]), download.step, -1)
            return next(((step, name) for step in steps if (name := self._published[step].checkpoint)), None)
        return None

    def _has_the_ledger(self) -> bool:
        """Until then, each page of blocks names another checkpoint, which others may have pruned long ago."""
        return self._saved.step + self._window >= self._ctx.view.step and self._is_abreast()

    def _load(self, checkpoint: tuple[int, bytes]) -> None:
        ctx, first = self._ctx, stripes.first_step(self._ctx.view.run, checkpoint[0])
        self._scope.close()
        self._scope = ctx.forever.child()
        self.model, self._busy = None, False
        self._download = Download(ctx, self._fetcher, self._scope, checkpoint, self.advance)
        self._held, self._held_at = first, ctx.now
        self._forget_before(first)
        self._aggregate_store.forget(lambda old, _: old <= first)
        self._count_held()

    def _restore(self, download: Download) -> None:
        ctx, step = self._ctx, download.step

        def restored(result: ModelState | list[bytes]) -> None:
            self._busy = False
            if isinstance(result, ModelState):
                self.model, self._download = result, None
                ctx.note("loaded", step=step)
                if step > ctx.view.run.start and ctx.options.archive:
                    self.backfill.begin(step)
                return self.advance()
            self._distrust(stripes.first_step(ctx.view.run, step), step)
            if result:
                download.want(result)
                ctx.note("downloading", step=step, pieces=len(result))
                self._tidy(step)
            return self.advance()

        self._busy = True
        self._scope.run(Restore(step, download.manifest), restored)

    def _distrust(self, after: int, through: int) -> None:
        """One of these aggregates may be missing or damaged, so they are looked for again."""
        self._reached = max(self._reached, self._held)
        self._held, self._held_at = after, self._ctx.now
        self._aggregate_store.forget(lambda old, _: old <= through)

    def _forget_before(self, step: int) -> None:
        self._works = {old: kept for old, kept in self._works.items() if old > step}
        self._published = {old: kept for old, kept in self._published.items() if old >= step}

    def _apply_held(self, first: int) -> None:
        """Queue several steps at once, so that catching up does not wait for my busy loop between them."""
        ctx, scope, self._busy = self._ctx, self._scope.child(), True
        for step in range(first, self._held + 1):
            work, last = self._works[step], step == self._held or bool(stripes.due(ctx.view.run, step))
            job = Apply(step, work, [ctx.blobs.held(digest) for digest in work.digests])
            scope.run(job, partial(self._applied, scope, job, last))
            if last:
                break

    def _applied(self, scope: Scope, job: Apply, last: bool, model: ModelState | None) -> None:
        ctx, step, work = self._ctx, job.step, job.work
        self._busy = not last and model is not None
        if model is None:
            scope.close()
            self._distrust(step - 1, step)
            return self.advance()
        self.model = model
        if model.was_rebuilt:
            ctx.note("rebuilding", step=step - 1)
        figures = work.figures(ctx.me if ctx.seated else None)
        if model.kept < 1:
            figures["kept"] = model.kept
        ctx.reach(Milestone.APPLIED, step, state_hash=model.state_hash.hex(), radius=model.radius, **figures)
        self._aggregate_store.forget(lambda old, _: old <= step)
        self._forget_before(min(step, stripes.first_step(ctx.view.run, self._saved.checkpoint[0])))
        if stripes.due(ctx.view.run, step):
            self._tidy(step)
        return self.advance()

    def _tidy(self, step: int) -> None:
        def done(_: None) -> None:
            self._tidying = False
            self.advance()

        self._tidying = True
        self._ctx.forever.run(Tidy(steps.oldest_needed(self._saved, step)), done)
