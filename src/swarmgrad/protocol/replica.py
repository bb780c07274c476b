"""Keeping my copy of the model at the ledger's last step, from aggregates or from a checkpoint."""

from collections.abc import Callable, Iterable
from itertools import islice
from math import inf

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol import bitmap
from swarmgrad.protocol.blocks import Block, Work
from swarmgrad.protocol.cases import LIMITATION_BLOCKS
from swarmgrad.protocol.context import Context
from swarmgrad.protocol.fetch import Fetcher
from swarmgrad.protocol.jobs import CHUNK_BYTES, Apply, ModelState, Restore, SaveBlobs
from swarmgrad.protocol.state import State
from swarmgrad.protocol.vault import Vault

STEPS_AHEAD = 4
CHUNKS_AHEAD = 8
STALLED_SECONDS = 5
LEAP_STEPS = 16
"""A ledger that grows by this much at once is catching up, so its checkpoint may be long outdated."""


class Replica:
    def __init__(
        self,
        ctx: Context,
        fetcher: Fetcher,
        vault: Vault,
        tail: Iterable[Block],
        on_current: Callable[[], None],
    ) -> None:
        """`tail` holds the saved blocks since the last published checkpoint."""
        self._ctx, self._fetcher, self._vault, self._on_current = ctx, fetcher, vault, on_current
        self.model: ModelState | None = None
        self._works: dict[int, Work] = {}
        self._published: dict[int, ModelState] = {}
        self._saved = ctx.view.state
        self._scope = ctx.forever.child()
        self._busy = False
        self._loading: int | None = None
        self._progress_at = ctx.now
        self._rebuilt = -1
        for block in tail:
            self.learn(block)

    @property
    def current(self) -> ModelState | None:
        return self.model if self.model and self.model.step == self._ctx.view.state.step else None

    @property
    def nearly_current(self) -> bool:
        return self.model is not None and self.model.step + STEPS_AHEAD >= self._ctx.view.state.step

    def learn(self, block: Block) -> None:
        self._published[block.hashed_step] = ModelState(block.hashed_step, block.state_hash, block.checkpoint)
        if work := block.work:
            self._works[block.step] = work
            self._vault.forget(lambda step, digests: step == block.step and digests != work.digests)

    def saved(self, state: State) -> None:
        """The ledger is durable up to this state."""
        if self._loading is not None and state.step > self._saved.step + LEAP_STEPS:
            self._progress_at = -inf
        elif self.model and self.model.step >= self._saved.step:
            self._progress_at = self._ctx.now
        self._saved = state
        self.advance()

    def rebuild(self) -> bool:
        """Compute my model again from the checkpoint, unless I have done so for this step."""
        if self.model is None or self.model.step == self._rebuilt:
            return False
        self._rebuilt = self.model.step
        self._ctx.note("rebuilding", step=self.model.step)
        self._load(*self._saved.checkpoint)
        return True

    def advance(self) -> None:
        if self.model and self._published.get(self.model.step, self.model) != self.model:
            self._ctx.note("diverged", step=self.model.step)
            self.model = None
        if self._needs_checkpoint():
            self._load(*self._saved.checkpoint)
        # Others keep only so much history, so aggregates are collected while a checkpoint downloads.
        self._collect()
        if (model := self.model) and not self._busy and self._holds(model.step + 1):
            self._apply(model.step + 1, self._works[model.step + 1])
        elif self.current:
            self._on_current()

    @property
    def _base(self) -> int:
        return self.model.step if self.model else self._loading or 0

    def _holds(self, step: int) -> bool:
        return step <= self._saved.step and self._vault.saved(step, self._works[step])

    def _collect(self) -> None:
        lacking = (step for step in range(self._base + 1, self._saved.step + 1) if not self._holds(step))
        for step in list(islice(lacking, STEPS_AHEAD)):
            self._vault.secure(step, self._works[step], self.advance)

    def _needs_checkpoint(self) -> bool:
        """Work in hand is given up for a newer checkpoint only if it is stuck, or hopelessly far behind."""
        ctx, state = self._ctx, self._saved
        if self.model is None and self._loading is None:
            return True
        if state.checkpoint[0] <= self._base or self._busy:
            return False
        stuck = ctx.now - self._progress_at > max(STALLED_SECONDS, 2 * ctx.step_seconds)
        if self.model is None:
            return stuck
        far = state.step - self._base > max(LIMITATION_BLOCKS, ctx.view.run.rules.checkpoint_steps)
        return self._base < self._saved.step and not self._holds(self._base + 1) and (stuck or far)

    def _load(self, step: int, manifest: bytes) -> None:
        self._scope.close()
        scope = self._scope = self._ctx.forever.child()
        self.model, self._busy, self._loading, self._progress_at = None, False, step, self._ctx.now
        self._forget_before(step)
        self._vault.forget(lambda old, _: old <= step)
        queue: list[bytes] = []
        pending = 0

        def restored(result: ModelState | list[bytes]) -> None:
            self._busy = False
            if isinstance(result, ModelState):
                self._progress_at = self._ctx.now
                self.model, self._loading = result, None
                self._ctx.note("loaded", step=step)
                self.advance()
            else:
                queue.extend(result)
                self._ctx.random.shuffle(queue)
                self._ctx.note("downloading", step=step, pieces=len(queue))
                pump()

        def pump() -> None:
            nonlocal pending
            while queue and pending < CHUNKS_AHEAD:
                pending += 1
                self._fetcher.get(queue.pop(), range(CHUNK_BYTES + 1), scope, store)
            if not pending:
                self._busy = True
                scope.run(Restore(step, manifest), restored)

        def store(blob: Blob) -> None:
            self._progress_at = self._ctx.now
            scope.run(SaveBlobs("checkpoint", step, [blob]), stored)

        def stored(_: None) -> None:
            nonlocal pending
            pending -= 1
            pump()

        pump()

    def _forget_before(self, step: int) -> None:
        self._works = {old: kept for old, kept in self._works.items() if old > step}
        self._published = {old: kept for old, kept in self._published.items() if old >= step}

    def _apply(self, step: int, work: Work) -> None:
        ctx, state = self._ctx, self._saved

        def applied(model: ModelState | None) -> None:
            self._busy, self._progress_at = False, ctx.now
            self._vault.forget(lambda old, _: old <= step)
            if model is None:
                return self.advance()
            self.model = model
            used = sum(bitmap.count(result.contributors) for result in work.slices) / len(work.slices)
            ctx.note(
                "applied", step=step, state_hash=model.state_hash.hex(), gradients=used, radius=work.radius
            )
            self._forget_before(min(step, self._saved.checkpoint[0]))
            return self.advance()

        self._busy = True
        disputed = [case.step - 1 for case in state.cases.values()]
        keep_from = min([step - LIMITATION_BLOCKS, state.checkpoint[0], *disputed])
        self._scope.run(Apply(step, work, [ctx.held(digest) for digest in work.digests], keep_from), applied)
