"""Jury duty: at most one gradient in each block, and in place of my own if both would make me late."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from math import ceil

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.context import Context, Scope
from swarmgrad.protocol.disputes.exhibits import Exhibits
from swarmgrad.protocol.disputes.health import Health
from swarmgrad.protocol.disputes.weighing import weigh
from swarmgrad.protocol.jobs import Pin, Recompute
from swarmgrad.protocol.rules.state.state import Case
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.trials import cases, juries
from swarmgrad.protocol.rules.trials.claims import Claim, Expected
from swarmgrad.protocol.types.blocks import Finding
from swarmgrad.protocol.types.statements import Accusation, Ballot, Charge

ROTA_BLOCKS = 3
ROTA_SHARE = 0.25
"""Judges give up their gradients in turns, over up to so many blocks if more than this share is called."""
MIN_ROTA_VOTERS = 16
"""In a smaller swarm, judges keep their own gradients."""


@dataclass
class _Trial:
    key: bytes
    case: Case
    accusation: Accusation
    scope: Scope
    blobs: list[Blob] | None = None
    expected: Expected | None = None
    attempted: int = -1
    """The number of juries that had been drawn when I last began to recompute."""
    ballots: dict[Finding, Ballot] = field(default_factory=dict)


def recomputation(accusation: Accusation) -> Recompute:
    spec, given = gradients.disputed(accusation)
    return Recompute(spec, [given.column], given.columns)


def _rota_blocks(view: View) -> int:
    """As few as leave every step enough contributors."""
    trials = (case for case in view.state.trials.cases.values() if case.charge is Charge.GRADIENT)
    called = {peer for case in trials for peer in juries.called(case)}
    return min(max(1, ceil(len(called) / (ROTA_SHARE * len(view.grid.voters)))), ROTA_BLOCKS)


class Juror:
    def __init__(
        self,
        ctx: Context,
        exhibits: Exhibits,
        health: Health,
        on_change: Callable[[], None],
        on_answer: Callable[[Accusation, Blob, Callable[[], None]], None],
    ) -> None:
        """`on_answer` gets the bundle that a challenged owner has shown, and a call that accepts it."""
        self._ctx, self._exhibits, self._on_change, self._on_answer = ctx, exhibits, on_change, on_answer
        self._health = health
        self._trials: dict[bytes, _Trial] = {}
        self._working: Scope | None = None
        self._may_work = False
        self._overdue = False
        """An audit took my last turn on the rota."""
        self._skipped = -1
        """The last committed step, when I last gave up my gradient."""

    def ballots(self) -> list[Ballot]:
        return [ballot for trial in self._trials.values() for ballot in trial.ballots.values()]

    def review(self) -> None:
        """Call after each commit, before its step is applied."""
        ctx, state = self._ctx, self._ctx.view.state
        self._may_work = False
        for key in list(self._trials):
            case = state.trials.cases.get(key)
            if case is None or ctx.me not in juries.judges(case):
                self._trials.pop(key).scope.close()
        for key, case in state.trials.cases.items():
            if key not in self._trials and ctx.me in juries.called(case):
                self._open(key, case)
            if trial := self._trials.get(key):
                trial.case = case

    def _open(self, key: bytes, case: Case) -> None:
        trial = self._trials[key] = _Trial(key, case, cases.accusation_of(case), self._ctx.forever.child())

        def obtained(blobs: list[Blob]) -> None:
            trial.blobs = blobs
            self._weigh(trial)
            self.work()

        if case.charge is Charge.GRADIENT:
            self._ctx.forever.run(Pin(case.step))
        self._exhibits.collect(case, trial.scope, obtained)

    def _is_due(self, trial: _Trial) -> bool:
        """Only a case that benches the accused is begun without its exhibit, and only until it hangs."""
        case, ctx = trial.case, self._ctx
        # A recomputation can mean a replay, so one that fails is repeated only with the next jury.
        untried = trial.expected is None and trial.attempted < len(case.panels)
        promising = (case.benches or case.upheld) and not juries.is_hung(ctx.view.state, case)
        ready = trial.blobs is not None or promising
        return case.charge is Charge.GRADIENT and untried and ready and ctx.me in juries.judges(case)

    def _next(self) -> _Trial | None:
        if self.busy or not self._health.fit:
            return None
        due = [trial for trial in self._trials.values() if self._is_due(trial)]
        # An examiner is one of three, and a juror one of thirty.
        return min(due, key=lambda trial: (not self._is_urgent(trial), bool(trial.case.panels)), default=None)

    def _is_urgent(self, trial: _Trial) -> bool:
        return bool(trial.case.panels) and juries.is_urgent(self._ctx.view.state, trial.case)

    def plan(self, *, one_gradient_fits: bool, auditing: bool) -> bool:
        """Call as a height begins. Returns whether I give up my gradient, other than for `auditing`.

        Where only `one_gradient_fits` in a step, an `auditing` peer has spent it.
        """
        view, trial = self._ctx.view, self._next()
        # After a veto my own gradient is ready, so there is time for another.
        if not one_gradient_fits or view.state.trials.vetoes or len(view.grid.voters) < MIN_ROTA_VOTERS:
            # Three gradients would make me late, so an audit that I owe puts a trial off by one block.
            owes_audit = self._ctx.me in view.audits.on_duty and not (
                self._overdue or view.state.trials.vetoes
            )
            self._overdue = owes_audit and trial is not None and not self._is_urgent(trial)
            self._may_work = not self._overdue
            # If I gave it up before the veto, it would now come too late.
            return one_gradient_fits and view.redoing and self._skipped == view.state.training.step
        on_rota = trial is not None and (
            self._overdue or (view.height + self._ctx.me) % _rota_blocks(view) == 0
        )
        excused, self._overdue = on_rota and not auditing, on_rota and auditing
        self._may_work = excused or (trial is not None and self._is_urgent(trial))
        if excused or auditing:
            self._skipped = view.state.training.step
        return excused

    @property
    def busy(self) -> bool:
        return self._working is not None and self._working.open

    def work(self) -> None:
        """Call after my own gradient has been asked for, so that it goes first."""
        if not self._may_work or (trial := self._next()) is None:
            return
        scope = self._working = trial.scope.child()
        self._may_work = False

        def recomputed(results: dict[int, Expected] | None) -> None:
            scope.close()
            trial.expected = next(iter(results.values())) if results else None
            self._weigh(trial)
            self.work()

        trial.attempted = len(trial.case.panels)
        scope.run(recomputation(trial.accusation), recomputed)

    def _weigh(self, trial: _Trial) -> None:
        view, accusation, blobs, expected = self._ctx.view, trial.accusation, trial.blobs, trial.expected
        if blobs is None or (accusation.charge is Charge.GRADIENT and expected is None):
            return
        trial.blobs = trial.expected = None
        if accusation.charge is Charge.WITHHOLDING:
            self._on_answer(accusation, blobs[0], partial(self._cast, trial, Finding.INNOCENT))
        else:
            trial.attempted = cases.TERMS  # No later jury needs me to recompute it.
            weigh(
                self._health,
                trial.scope,
                Claim(view, accusation, blobs, expected),
                partial(self._cast, trial),
            )

    def _cast(self, trial: _Trial, finding: Finding) -> None:
        ctx = self._ctx
        if finding not in trial.ballots:
            signature = ctx.options.identity.bls_sign(ctx.view.domain.ballot(trial.key, finding))
            trial.ballots[finding] = Ballot(trial.key, finding, signature)
            self._on_change()
