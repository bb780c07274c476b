"""Computing other members' gradients. The work and its results outlive any block that keeps the draw."""

from collections.abc import Callable, Collection

from swarmgrad.protocol.context import Context, Scope
from swarmgrad.protocol.disputes.court import Court
from swarmgrad.protocol.effects import Milestone
from swarmgrad.protocol.jobs import Contribution, Repeat, Unfinished, Unsteady
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.rules.training.roots import Answer
from swarmgrad.protocol.rules.trials.claims import is_echo
from swarmgrad.protocol.types.blocks import Signed, Work
from swarmgrad.protocol.types.statements import Accusation, Charge


class Repeats:
    def __init__(self, ctx: Context, court: Court, lacks_batch: Callable[[GradientSpec], bool]) -> None:
        self._ctx, self._court, self._lacks_batch = ctx, court, lacks_batch
        self.roots: dict[GradientSpec, bytes] = {}
        """Empty for a batch that has no gradient."""
        self.answers: dict[GradientSpec, Answer] = {}
        """From the first computation on."""
        self.packed: dict[GradientSpec, Contribution] = {}
        """Where few train, I share in the upload of what I check."""
        self._repeated: set[GradientSpec] = set()
        """Those that I have begun to compute a second time."""
        self.jobs: dict[GradientSpec, Scope] = {}
        self.on_change: Callable[[], None] = lambda: None
        self._failed: set[GradientSpec] = set()
        self._draw = ctx.view.state.training.draw
        self._free_at = 0.0
        """When my last job ended."""

    def review(self, work: Work | None) -> None:
        """Call as each exchange ends, with its step."""
        if work and not (view := self._ctx.view).run.task.has_rounds:
            seen, others = (
                view.state.membership.seen,
                view.grid.voters.difference(work.confirmed),
            )
            self._ctx.unheard = frozenset(peer for peer in others if seen[peer] < view.state.height - 1)
        if self._draw != (draw := self._ctx.view.state.training.draw):
            self._draw = draw
            self._failed.clear()
            self.packed.clear()
            self.roots, self.answers, self._repeated = {}, {}, set()
            self.keep_only(())

    def is_stuck(self, spec: GradientSpec) -> bool:
        """I lack its batch, or my machine has failed at it."""
        return spec not in self.jobs or spec in self._failed or self._lacks_batch(spec)

    def keep_only(self, specs: Collection[GradientSpec]) -> None:
        for spec in [spec for spec in self.jobs if spec not in specs]:
            self.jobs.pop(spec).close()

    def repeat(self, spec: GradientSpec) -> None:
        """The job never sees the author's root, so it cannot copy that."""
        ctx, start = self._ctx, self._ctx.now
        scope = self.jobs[spec] = ctx.forever.child()
        timing = ctx.me not in ctx.view.authors

        def repeated(result: Answer | Contribution | Unfinished | None) -> None:
            if isinstance(result, Contribution):
                self.packed |= {spec: result} if scope.open else {}
                result = Answer(result.root, result.secret)
            if isinstance(result, Answer) and scope.open and self.answers.setdefault(spec, result) != result:
                self._court.health.on_unsteady(Unsteady.of_gradient(spec.step).reason)
                result = None
            share = result.share if isinstance(result, Unfinished) else bool(result and result.root)
            if share and timing:
                ctx.pace.record("gradient", (ctx.now - max(start, self._free_at)) / share / spec.effort)
            self._free_at = ctx.now
            self._end(spec, scope, result.root if isinstance(result, Answer) else None)

        columns = ctx.view.grid.columns if ctx.view.few_train else 0
        job = Repeat(spec, lambda: scope.open, spec in self._repeated, columns)
        scope.run(job, repeated, even_if_closed=True)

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

    def _end(self, spec: GradientSpec, scope: Scope, root: bytes | None) -> None:
        """Without a root my machine has failed, and I try again after a while."""

        def end() -> None:
            self.jobs.pop(spec).close()
            self.on_change()

        if root is None:
            self._failed |= {spec} if scope.open else set()
            scope.after(self._ctx.step_seconds / 4, end)
        elif scope.open:
            self.roots[spec] = root
            self._ctx.reach(Milestone.CHECKED, spec.step, peer=spec.peer, root=root[:8].hex())
            end()
