"""Whether this machine can be trusted with gradients. One that cannot only votes and aggregates."""

from collections.abc import Callable, Sequence

from swarmgrad.errors import UserError
from swarmgrad.protocol.context import Context
from swarmgrad.protocol.jobs import Retest, Unsteady
from swarmgrad.protocol.rules.membership import shortage
from swarmgrad.protocol.rules.state.state import Case, Mark
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.trials import cases, evidence, ladder
from swarmgrad.protocol.rules.trials.claims import Claim
from swarmgrad.protocol.types.blocks import Signed
from swarmgrad.protocol.types.statements import Fitness

UNSTEADY = "Check the task for unseeded randomness, and this machine's memory and device, and then restart"
DIFFERS = (
    "others have got another result than this machine for a gradient of step {step}, and so would again. "
    "Use the founder's files, settings and library versions and the cpu device, and then restart"
)
ON_NOTICE = (
    "a jury has found a result of this machine wrong, and another would ban it, "
    "so it signs no gradient {term}. "
    "Check its memory and device, and use the founder's files, settings and library versions"
)
SAMPLING_EXCHANGES = 8
"""How long I look for confirmed gradients to repeat. The swarm may have none without mine."""


class Health:
    def __init__(self, ctx: Context, on_change: Callable[[], None]) -> None:
        self._ctx, self._on_change = ctx, on_change
        self._sound, self._testing = True, False
        self._mark: Mark | None = None
        self._has_begun, self._sampling = False, 0
        self._on_notice = False
        self._refusal = ""

    @property
    def can_judge(self) -> bool:
        return self._sound and not (self._testing or self._sampling)

    @property
    def fit(self) -> bool:
        """To sign roots."""
        return self.can_judge and not self._on_notice

    def on_unsteady(self, reason: str) -> None:
        self._give_up(f"{reason}. {UNSTEADY}")

    def on_refusal(self, reason: str) -> None:
        """My batch is sound. If I skipped such batches, the model would never learn their kind."""
        self._refusal = reason
        self._stop_unless_of_use()
        self._give_up(reason)

    def _stop_unless_of_use(self) -> None:
        """A seat that holds up the steps is better given up. Revision 1 would also waive my batch."""
        view = self._ctx.view
        needed = len(view.grid.place) <= view.min_contributors or shortage.awaits_restarts(view)
        if needed or not view.state.follows(2):
            raise UserError(self._refusal)

    def begin(self) -> None:
        """Call as an exchange begins."""
        if self._refusal:
            self._stop_unless_of_use()
        mark = self._ctx.view.state.trials.marks.get(self._ctx.me)
        if mark and mark.case and mark != self._mark and self._sound and self._is_of_a_root(mark.case):
            self._retest(mark.case, restarted=not self._has_begun)
        elif mark and not self._has_begun:
            self._sampling = SAMPLING_EXCHANGES
        self._sampling = self._sampling - 1 if self._sampling and self._is_spared else 0
        self._mark, self._has_begun, self._ctx.marked = mark, True, mark is not None
        self._heed_notice()

    def _heed_notice(self) -> None:
        """No test of mine can show that my task never errs alike twice."""
        ctx, was = self._ctx, self._on_notice
        step, last = ctx.view.state.training.step + 1, ladder.notice_of(ctx.view.state, ctx.me)
        self._on_notice = step <= last
        if self._on_notice != was:
            if self._on_notice:
                term = "in this run" if last == ladder.FOR_GOOD else f"up to step {last}"
                ctx.note("skipped", step=step, reason=ON_NOTICE.format(term=term))
            self._on_change()

    def _is_of_a_root(self, case: Case) -> bool:
        """Any other would take its exhibit to try."""
        return not evidence.shown_input(self._ctx.view, cases.accusation_of(case))

    def _retest(self, case: Case, *, restarted: bool) -> None:
        """To compute twice is no help to a machine that always errs alike, so I try my own case first."""
        ctx, accusation = self._ctx, cases.accusation_of(case)
        self._testing = True

        def judged(agrees: bool | Unsteady | None) -> None:
            self._testing = False
            if isinstance(agrees, Unsteady):
                self.on_unsteady(agrees.reason)
            elif agrees is None and restarted:
                self._sampling = SAMPLING_EXCHANGES if self._is_spared else 0
            elif not agrees:
                self._give_up(DIFFERS.format(step=case.step))
            self._on_change()

        spec, claim = gradients.disputed(accusation)[0], Claim(ctx.view, accusation)
        ctx.forever.run(Retest(spec, claim, ctx.me in case.accused), judged)

    @property
    def _is_spared(self) -> bool:
        """Whether steps can be made and confirmed without the marked."""
        view = self._ctx.view
        others = len((view.likely_contributors & view.lines.checkers) - view.state.trials.marks.keys())
        return others >= max(view.min_contributors, view.hostile + 2) and not view.state.membership.redraws

    @property
    def wants_samples(self) -> bool:
        return self._sampling > 0 and self._sound and not self._testing

    def test(self, step: int, tests: Sequence[Callable[[Callable[[bool | None], None]], None]]) -> None:
        """Each test tells whether I get a gradient that `step` has confirmed, or None if it cannot."""
        self._testing, results = True, []

        def told(agrees: bool | None) -> None:
            results.append(agrees)
            if agrees is False:
                self._give_up(DIFFERS.format(step=step))
            if len(results) == len(tests):
                self._testing, self._sampling = False, 0 if any(results) else self._sampling
                self._on_change()

        for test in tests:
            test(told)

    def _give_up(self, reason: str) -> None:
        if self._sound:
            self._sound = False
            self._ctx.note("unfit", reason=reason, refused=bool(self._refusal))
            self._on_change()

    def report(self) -> list[Signed]:
        """What the ledger has yet to learn."""
        ctx, works = self._ctx, self._sound and not self._on_notice
        is_news = works == (ctx.me in ctx.view.state.trials.unfit)
        return [ctx.sign(Fitness(ctx.view.height, works))] if is_news else []
