"""Getting a step's whole aggregate onto my disk, for a vote or for catching up."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.core import Core, Scope
from swarmgrad.protocol.core_jobs import ReadBlobs, SaveMissedStep
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.types.blocks import StepRecord
from swarmgrad.protocol.types.run import PeerId


@dataclass
class _Deposit:
    scope: Scope
    blobs: dict[bytes, Blob] = field(default_factory=dict)
    waiting: dict[Callable[[], None], None] = field(default_factory=dict)
    """Ordered, and without repeats."""
    saved: bool = False


class AggregateStore:
    def __init__(self, ctx: Core, fetcher: Fetcher, *, rare_sources: Sequence[PeerId] | None = None) -> None:
        """`rare_sources` is for steps that all others may have pruned, and names whom to ask first."""
        self._ctx, self._rare_sources = ctx, rare_sources
        self._get = partial(fetcher.get, rare=rare_sources is not None)
        self._deposits: dict[tuple[int, tuple[bytes, ...]], _Deposit] = {}

    def saved(self, step: int, work: StepRecord) -> bool:
        deposit = self._deposits.get((step, work.digests))
        return deposit is not None and deposit.saved

    def secure(self, step: int, work: StepRecord, then: Callable[[], None]) -> None:
        """Call `then` once every slice is durable. My own disk is the first place to look."""
        key, ctx = (step, work.digests), self._ctx
        if known := self._deposits.get(key):
            return then() if known.saved else known.waiting.update({then: None})
        deposit = self._deposits[key] = _Deposit(ctx.forever.child(), waiting={then: None})
        columns = {digest: column for column, digest in enumerate(work.digests)}

        def finish(_: None) -> None:
            deposit.saved = True
            deposit.blobs.clear()
            waiting, deposit.waiting = deposit.waiting, {}
            for waiter in waiting:
                waiter()

        def collect(blob: Blob) -> None:
            deposit.blobs[blob.digest] = blob
            if step >= ctx.view.step:
                ctx.blobs.hold(blob, ctx.view.height + 1)
            if len(deposit.blobs) == len(columns):
                # In the order of the columns, so that this pack takes the place of a damaged one.
                blobs = [deposit.blobs[digest] for digest in columns]
                deposit.scope.run(SaveMissedStep("aggregate", step, blobs), finish)

        def fetch(stored: Sequence[Blob | None]) -> None:
            size = ctx.view.codec(len(work.digests)).size("slice")
            sizes = range(size, size + 1)
            deposit.blobs = {b.digest: b for b in stored if b and b.digest in columns and b.size in sizes}
            if len(deposit.blobs) == len(columns):
                return finish(None)
            behind = step <= ctx.view.step
            lacking = [digest for digest in columns if digest not in deposit.blobs]

            def ask(digests: list[bytes]) -> None:
                for digest in digests:
                    get = partial(self._get, digest, sizes, deposit.scope, collect)
                    if offer := ctx.blobs.offered.get(digest):
                        get(offer.sources, delay=max(0, offer.due - ctx.now), patience=offer.patience)
                    else:
                        get(self._rare_sources or (), bulk=behind)

            def sampled(blob: Blob) -> None:
                collect(blob)
                ask(lacking[1:])

            if self._rare_sources is None:
                return ask(lacking)
            # One slice shows whether anybody has the step.
            return self._get(lacking[0], sizes, deposit.scope, sampled, self._rare_sources, bulk=behind)

        return deposit.scope.run(ReadBlobs(list(columns)), fetch)

    def forget(self, unwanted: Callable[[int, tuple[bytes, ...]], bool]) -> None:
        for key in [key for key in self._deposits if unwanted(*key)]:
            self._deposits.pop(key).scope.close()
