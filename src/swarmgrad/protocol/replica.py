"""Keeping my copy of the model at the ledger's last step, from aggregates or from a checkpoint."""

from collections.abc import Callable, Iterable

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol import bitmap
from swarmgrad.protocol.blocks import Block, Work
from swarmgrad.protocol.cases import LIMITATION_BLOCKS
from swarmgrad.protocol.context import Context
from swarmgrad.protocol.fetch import Fetcher
from swarmgrad.protocol.jobs import CHUNK_BYTES, Apply, ModelState, Restore, SaveBlobs
from swarmgrad.protocol.vault import Vault

STEPS_AHEAD = 4
CHUNKS_AHEAD = 8
STALLED_SECONDS = 5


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
        self._published: dict[int, bytes] = {}
        self._saved_step = self._boot_step = ctx.view.state.step
        self._scope = ctx.forever.child()
        self._busy = False
        self._loading: int | None = None
        self._progress_at: float | None = None
        for block in tail:
            self.learn(block)

    @property
    def current(self) -> ModelState | None:
        return self.model if self.model and self.model.step == self._ctx.view.state.step else None

    def learn(self, block: Block) -> None:
        self._published[block.hashed_step] = block.state_hash
        if work := block.work:
            self._works[block.step] = work
            self._vault.forget(lambda step, digests: step == block.step and digests != work.digests)

    def saved(self, step: int) -> None:
        """The ledger is durable up to this step."""
        self._saved_step = step
        self.advance()

    def advance(self) -> None:
        ctx, model = self._ctx, self.model
        if model and self._published.get(model.step, model.state_hash) != model.state_hash:
            ctx.note("diverged", step=model.step)
            self.model = model = None
            self._loading = None
        if self._needs_checkpoint():
            self._load(*ctx.view.state.checkpoint)
        base = self._loading if self._loading is not None else model.step if model else self._saved_step
        if self._loading is not None:
            # Others keep only so much history, so aggregates are collected while the checkpoint downloads.
            steps = range(max(base, self._boot_step) + 1, self._saved_step + 1)
            self._prefetch([step for step in steps if not self._vault.saved(step, self._works[step])])
        elif model and not self._busy and base < self._saved_step:
            self._prefetch(range(max(base, self._boot_step) + 1, self._saved_step + 1))
            work = self._works[base + 1]
            # A step from before the restart is probably on disk already.
            if self._vault.saved(base + 1, work) or not self._vault.expects(base + 1, work):
                self._apply(base + 1, work)
        elif self.current:
            self._on_current()

    def _prefetch(self, steps: Iterable[int]) -> None:
        for step, _ in zip(steps, range(STEPS_AHEAD), strict=False):
            if not self._vault.saved(step, self._works[step]):
                self._vault.secure(step, self._works[step], self.advance)

    def _needs_checkpoint(self) -> bool:
        state = self._ctx.view.state
        if self._loading is None:
            if self.model is None:
                return True
            behind = state.step - self.model.step
            limit = max(LIMITATION_BLOCKS, self._ctx.view.run.rules.checkpoint_steps)
            return behind > limit and state.checkpoint[0] > self.model.step + 1
        stalled = self._progress_at is None or self._ctx.now - self._progress_at > STALLED_SECONDS
        return state.checkpoint[0] > self._loading and stalled

    def _load(self, step: int, manifest: bytes) -> None:
        self._scope.close()
        scope = self._scope = self._ctx.forever.child()
        self.model, self._busy, self._loading, self._progress_at = None, False, step, None
        self._vault.forget(lambda old, _: old <= step)
        queue: list[bytes] = []
        pending = 0

        def restored(result: ModelState | list[bytes]) -> None:
            if isinstance(result, ModelState):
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
                scope.run(Restore(step, manifest), restored)

        def store(blob: Blob) -> None:
            self._progress_at = self._ctx.now
            scope.run(SaveBlobs("checkpoint", step, [blob]), stored)

        def stored(_: None) -> None:
            nonlocal pending
            pending -= 1
            pump()

        pump()

    def _apply(self, step: int, work: Work) -> None:
        ctx, state = self._ctx, self._ctx.view.state

        def applied(model: ModelState | None) -> None:
            self._busy = False
            self._vault.forget(lambda old, _: old <= step)
            if model is None:
                return self._vault.secure(step, work, self.advance)
            self.model = model
            used = sum(bitmap.count(result.contributors) for result in work.slices) / len(work.slices)
            ctx.note(
                "applied", step=step, state_hash=model.state_hash.hex(), gradients=used, radius=work.radius
            )
            oldest = min(step, ctx.view.state.checkpoint[0])
            self._works = {old: kept for old, kept in self._works.items() if old > oldest}
            self._published = {old: kept for old, kept in self._published.items() if old >= oldest}
            return self.advance()

        self._busy = True
        disputed = [case.step - 1 for case in state.cases.values()]
        keep_from = min([step - LIMITATION_BLOCKS, state.checkpoint[0], *disputed])
        self._scope.run(Apply(step, work, [ctx.held(digest) for digest in work.digests], keep_from), applied)
