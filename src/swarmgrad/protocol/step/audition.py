"""A marked peer that has no case left to try repeats some confirmed gradients, before it signs any.

Its files, settings or device may have changed since its last start, and two passes would then err alike.
"""

from collections.abc import Callable
from functools import partial

from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.disputes.health import Health
from swarmgrad.protocol.jobs import Check, Confirm, Pin, Recompute, Repeat, Unsteady
from swarmgrad.protocol.rules.training import confirmations, gradients
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.rules.training.roots import Answer
from swarmgrad.protocol.rules.trials.claims import Claim, Expected
from swarmgrad.protocol.step.repeats import Shown
from swarmgrad.protocol.step.showing import Showing
from swarmgrad.protocol.types.blocks import Finding, Work
from swarmgrad.protocol.types.statements import Accusation, Charge, Input, read_as

SAMPLES = 4
"""One round is enough, since it has many batches."""


class Audition:
    def __init__(self, stage: Stage, health: Health, showing: Showing) -> None:
        self._stage, self._health, self._showing = stage, health, showing
        self._exact = stage.view.run.calibration.exact
        self._specs: list[GradientSpec] = []

    def begin(self) -> None:
        stage, view = self._stage, self._stage.view
        if self._health.wants_samples:
            others = sorted(view.likely_contributors & view.authors - {stage.ctx.me})
            authors = stage.ctx.random.sample(others, min(len(others), 1 if view.few_train else SAMPLES))
            self._specs = [gradients.due(view, author, stage.model.state_hash) for author in authors]
            for spec in () if self._exact else self._specs:
                self._showing.get(spec)

    def close(self, work: Work | None) -> None:
        """Only what the step has confirmed is a sample, so no liar can make me fail."""
        if not (work and self._specs):
            return
        roots, tests = confirmations.unpack(work.roots), []
        for spec in self._specs:
            root, shown = roots.get(spec.peer), () if self._exact else self._showing.get(spec)
            if root and self._exact:
                tests.append(partial(self._repeat, spec, root))
            elif shown and read_as(shown[0][0], Input).root == root:
                tests.append(partial(self._compare, spec, shown))
        if tests:
            self._stage.ctx.forever.run(Pin(self._stage.step))
            self._health.test(self._stage.step, tests)

    def _repeat(self, spec: GradientSpec, root: bytes, then: Callable[[bool | None], None]) -> None:
        job = Repeat(spec, lambda: True)
        self._stage.ctx.forever.run(
            job, lambda got: then(got.root == root if isinstance(got, Answer) else None)
        )

    def _compare(self, spec: GradientSpec, shown: Shown, then: Callable[[bool | None], None]) -> None:
        stage, scope = self._stage, self._stage.ctx.forever
        signed, blob = shown[column := stage.ctx.random.randrange(len(shown))]

        def judged(finding: Finding | Unsteady | None) -> None:
            then(None if finding is None else finding in (Finding.INNOCENT, Finding.NEAR))

        def checked(claim: Claim, finding: Finding | Unsteady) -> None:
            return judged(finding) if finding is Finding.INNOCENT else scope.run(Confirm(spec, claim), judged)

        def recomputed(values: dict[int, Expected] | None) -> None:
            if values is None:
                return then(None)
            accusation = Accusation(stage.height, Charge.GRADIENT, signed)
            claim = Claim(stage.view, accusation, [blob], values[column], accusing=True)
            return scope.run(Check(claim), partial(checked, claim))

        scope.run(Recompute(spec, [column], len(shown)), recomputed)
