"""A marked peer that has no case left to try repeats some confirmed gradients, before it signs any.

Its files, settings or device may have changed since its last start, and two passes would then err alike.
"""

from collections.abc import Callable
from functools import partial

from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.disputes.health import Health
from swarmgrad.protocol.jobs import Pin, Repeat
from swarmgrad.protocol.rules.training import confirmations, gradients
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.rules.training.roots import Answer
from swarmgrad.protocol.types.blocks import Work

SAMPLES = 4
"""One round is enough, since it has many batches."""


class Audition:
    def __init__(self, stage: Stage, health: Health) -> None:
        self._stage, self._health = stage, health
        self._specs: list[GradientSpec] = []

    def begin(self) -> None:
        stage, view = self._stage, self._stage.view
        if self._health.wants_samples:
            others = sorted(view.likely_contributors & view.authors - {stage.ctx.me})
            authors = stage.ctx.random.sample(others, min(len(others), 1 if view.few_train else SAMPLES))
            self._specs = [gradients.due(view, author, stage.model.state_hash) for author in authors]

    def close(self, work: Work | None) -> None:
        """Only what the step has confirmed is a sample, so no liar can make me fail."""
        if not (work and self._specs):
            return
        roots = confirmations.of_step(self._stage.view, work)
        tests = [partial(self._repeat, spec, roots[spec.peer]) for spec in self._specs if spec.peer in roots]
        if tests:
            self._stage.ctx.forever.run(Pin(self._stage.step))
            self._health.test(self._stage.step, tests)

    def _repeat(self, spec: GradientSpec, root: bytes, then: Callable[[bool | None], None]) -> None:
        job = Repeat(spec, lambda: True)
        self._stage.ctx.forever.run(
            job, lambda got: then(got.root == root if isinstance(got, Answer) else None)
        )
