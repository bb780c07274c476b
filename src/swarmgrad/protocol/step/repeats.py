"""Computing other members' gradients. The work and its results outlive any block that keeps the draw."""

from collections.abc import Callable, Collection, Sequence
from functools import partial

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.context import Context, Scope
from swarmgrad.protocol.disputes.court import Court
from swarmgrad.protocol.jobs import Recompute, Repeat, Unfinished, Unsteady, Vet
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.rules.training.roots import Answer
from swarmgrad.protocol.rules.trials.claims import Expected, is_echo
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Finding, Signed, Work
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Accusation, Charge, Input, read_as

Shown = Sequence[tuple[Signed, Blob]]
"""An author's input to each column, all under one root."""


class Repeats:
    def __init__(self, ctx: Context, court: Court, lacks_batch: Callable[[GradientSpec], bool]) -> None:
        self._ctx, self._court, self._lacks_batch = ctx, court, lacks_batch
        self.roots: dict[GradientSpec, bytes] = {}
        """Empty for a batch that has no gradient, or for inputs that are too far from mine."""
        self.answers: dict[GradientSpec, Answer] = {}
        """Of an exact task, from the first computation on."""
        self._repeated: set[GradientSpec] = set()
        """Those that I have begun to compute a second time."""
        self.jobs: dict[GradientSpec, Scope] = {}
        self.on_change: Callable[[], None] = lambda: None
        self._failed: set[GradientSpec] = set()
        self.doubtful: dict[GradientSpec, bytes] = {}
        """The roots of inputs that are too far from mine to count, but no offence."""
        self._out_before, self._refuted = set[PeerId](), set[PeerId]()
        """The authors who sat out as this draw began, and those who have had to since."""
        self._draw = b""
        self._free_at = 0.0
        """When my last job ended."""

    def review(self, work: Work | None) -> None:
        """Call as each exchange ends, with its step."""
        if work and not (view := self._ctx.view).run.task.has_rounds:
            seen, others = (
                view.state.membership.seen,
                view.grid.voters.difference(bitmap.unpack(work.roots.authors)),
            )
            self._ctx.unheard = frozenset(peer for peer in others if seen[peer] < view.state.height - 1)
        if self._draw != (draw := self._ctx.view.state.training.draw):
            self._draw = draw
            self._failed.clear()
            self.roots, self.answers, self._repeated = {}, {}, set()
            self.keep_only(())
            self.doubtful.clear()
            self._out_before, self._refuted = self._ctx.view.state.suspended("author"), set()
        self._refuted |= self._ctx.view.state.suspended("author") - self._out_before
        while self.doubtful and self._relents:
            self._settle(*self.doubtful.popitem())

    @property
    def _relents(self) -> bool:
        """More voters have missed in this step than can be hostile. It may need what is only doubtful."""
        return len(self._refuted & self._ctx.view.grid.voters) > self._ctx.view.hostile

    def is_stuck(self, spec: GradientSpec) -> bool:
        """I lack its batch or its inputs, or my machine has failed at it."""
        return spec not in self.jobs or spec in self._failed or self._lacks_batch(spec)

    def keep_only(self, specs: Collection[GradientSpec]) -> None:
        for spec in [spec for spec in self.jobs if spec not in specs]:
            self.jobs.pop(spec).close()

    def repeat(self, spec: GradientSpec) -> None:
        """For an exact task. The job never sees the author's root, so it cannot copy that."""
        ctx, start = self._ctx, self._ctx.now
        scope = self.jobs[spec] = ctx.forever.child()
        timing = ctx.me not in ctx.view.authors

        def repeated(result: Answer | Unfinished | None) -> None:
            if isinstance(result, Answer) and scope.open and self.answers.setdefault(spec, result) != result:
                self._court.health.on_unsteady(Unsteady.of_gradient(spec.step).reason)
                result = None
            share = result.share if isinstance(result, Unfinished) else bool(result and result.root)
            if share and timing:
                ctx.pace.record("gradient", (ctx.now - max(start, self._free_at)) / share / spec.effort)
            self._free_at = ctx.now
            self._end(spec, scope, result.root if isinstance(result, Answer) else None)

        scope.run(Repeat(spec, lambda: scope.open, spec in self._repeated), repeated, even_if_closed=True)

    def doubts(self, spec: GradientSpec, claimed: Collection[bytes]) -> bool:
        """Call before I sign a root. I forget it if I am marked or its author has `claimed` only others."""
        if spec in self._repeated or spec not in self.answers:
            return False
        if not (self._ctx.marked or (claimed and self.answers[spec].root not in claimed)):
            return False
        self._repeated.add(spec)
        del self.roots[spec]
        return True

    def expose(self, report: Signed, place: int, true: Answer) -> None:
        """Accuse a checker that has signed my root without computing it."""
        if is_echo(report, place, true):
            accusation = Accusation(self._ctx.view.height, Charge.GRADIENT, report, suspect=place)
            self._court.examine(accusation, [], expected=true)

    def compare(self, spec: GradientSpec, shown: Shown) -> None:
        """For any other task. The author's root is my result if each input is close to my own values."""
        scope = self.jobs[spec] = self._ctx.forever.child()
        first = read_as(shown[0][0], Input)

        def go_on(
            close: bool, values: dict[int, Expected] | None, finding: Finding | None = Finding.INNOCENT
        ) -> None:
            close &= finding is Finding.INNOCENT
            if values is None or finding is None:
                self._end(spec, scope, None)
            elif finding in (Finding.GUILTY, Finding.UNCOMPUTABLE):
                self._end(spec, scope, b"")
            elif not values and (close or self._relents):
                self._end(spec, scope, first.root)
            elif not values:
                self.doubtful[spec] = first.root
                self._end(spec, scope, b"")
            elif scope.open:
                column, expected = values.popitem()
                accusation = Accusation(first.height, Charge.GRADIENT, shown[column][0])
                self._court.examine(accusation, [shown[column][1]], partial(go_on, close, values), expected)

        def examine(*, close: bool) -> None:
            scope.run(Recompute(spec, range(len(shown)), len(shown)), partial(go_on, close))

        def compared(counts: bool | None) -> None:
            """What does not count may yet be no offence."""
            if counts is False:
                examine(close=False)
            else:
                self._end(spec, scope, first.root if counts else None)

        if self._ctx.view.run.calibration.in_float64:
            scope.run(Vet(spec, [blob for _, blob in shown]), compared)
        else:
            examine(close=True)

    def _end(self, spec: GradientSpec, scope: Scope, root: bytes | None) -> None:
        """Without a root my machine has failed, and I try again after a while."""

        def end() -> None:
            self.jobs.pop(spec).close()
            self.on_change()

        if root is None:
            self._failed |= {spec} if scope.open else set()
            scope.after(self._ctx.step_seconds / 4, end)
        elif scope.open:
            self._settle(spec, root)
            end()

    def _settle(self, spec: GradientSpec, root: bytes) -> None:
        self.roots[spec] = root
        self._ctx.note("checked", step=spec.step, peer=spec.peer, root=root[:8].hex())
