"""Repeating the rounds in a tile before I sign or attest it, in a run whose task is not exact.

Such a round has no true digest that checkers could confirm. But a tile's owner and attesters have the bytes
of its inputs, and are so many that one of them is honest.
"""

from collections.abc import Callable, Sequence
from functools import partial

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.disputes.court import Court
from swarmgrad.protocol.jobs import Recompute
from swarmgrad.protocol.rules import gradients
from swarmgrad.protocol.rules.attesters import Attesters
from swarmgrad.protocol.rules.claims import Expected
from swarmgrad.protocol.rules.gradients import GradientSpec
from swarmgrad.protocol.rules.rounds import Lineup
from swarmgrad.protocol.types.blocks import Signed
from swarmgrad.protocol.types.statements import Accusation, Charge

Inputs = Sequence[tuple[Signed, Blob]]
Repeated = dict[int, Expected] | None
"""By column."""


class Vetting:
    """Each round is computed once, for all of my columns."""

    def __init__(self, stage: Stage, lineup: Lineup, court: Court) -> None:
        self._stage, self._lineup, self._court = stage, lineup, court
        self._repeated: dict[GradientSpec, Repeated] = {}
        self._waiting: dict[GradientSpec, list[Callable[[Repeated], None]]] = {}

    def begin(self, then: Callable[[], None]) -> None:
        """Call once my own round is sent. `then` runs when those that I expect to vet are repeated."""
        stage, view, me = self._stage, self._stage.view, self._stage.ctx.me
        due = [
            gradients.owed(view, sender, column, stage.model.state_hash)
            for column in stage.columns
            for row, owner in enumerate(stage.grid.owners(column))
            if me in (owner, *Attesters(view, row, column).line[: self._lineup.standard.needed()])
            for sender in sorted(view.dues.senders(row, column) - view.benched - stage.ctx.down - {me})
        ]
        left = dict.fromkeys(filter(None, due))

        def repeated(spec: GradientSpec, _: Repeated) -> None:
            del left[spec]
            if not left:
                then()

        if not left:
            then()
        for spec in list(left):
            self._repeat(spec, partial(repeated, spec))

    def sift(self, inputs: Inputs, column: int, then: Callable[[Inputs], None]) -> None:
        """`then` gets those that have passed. The signer of one that I have found wrong is accused."""
        stage, passed = self._stage, dict[Signed, bool]()

        def decide(given: Signed, right: bool) -> None:
            passed[given] = right
            if len(passed) == len(inputs) and stage.scope.open:
                then([item for item in inputs if passed[item[0]]])

        def compare(given: Signed, blob: Blob, repeated: Repeated) -> None:
            accept, refuse = (partial(decide, given, right) for right in (True, False))
            if repeated and column in repeated:
                accusation = Accusation(stage.height, Charge.GRADIENT, given)
                self._court.examine(accusation, [blob], accept, repeated[column], otherwise=refuse)
            else:
                refuse()

        for given, blob in inputs:
            if given.signer == stage.ctx.me:
                decide(given, True)
            else:
                self._repeat(gradients.signed(stage.view, given), partial(compare, given, blob))

    def _repeat(self, spec: GradientSpec, then: Callable[[Repeated], None]) -> None:
        stage, start = self._stage, self._stage.ctx.now

        def done(repeated: Repeated) -> None:
            self._repeated[spec] = repeated
            if repeated:
                stage.ctx.note("checked", step=spec.step, peer=spec.peer, seconds=stage.ctx.now - start)
            for waiter in self._waiting.pop(spec):
                waiter(repeated)

        if spec in self._repeated or not self._court.health.fit:
            then(self._repeated.get(spec))
        elif spec in self._waiting:
            self._waiting[spec].append(then)
        else:
            self._waiting[spec] = [then]
            stage.scope.run(Recompute(spec, stage.columns, stage.grid.columns), done)

    def close(self) -> None:
        self._repeated.clear()
