"""A leader's calls for more checkers, where those at the front of a line are overdue or disagree."""

from collections import Counter
from collections.abc import Callable, Mapping
from math import inf, sqrt

from swarmgrad.protocol.consensus.pacemaker import BACKOFF
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.step.gather import JITTER_SECONDS, TIMER_SLACK_SECONDS
from swarmgrad.protocol.step.reports import Reports
from swarmgrad.protocol.step.rota import Rota
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import MAX_CALLS, Call

FLOWING = 20
"""Reports are still coming in if one in so many has since my last look."""
LATE_SLACK = 1.2
"""A needless stand-in is still busy as the next step begins, and would miss its block of pledges."""


class StandIns:
    """The clock starts once a third have reported, so neither the hostile nor the slow set it."""

    def __init__(self, stage: Stage, reports: Reports, on_change: Callable[[], None]) -> None:
        self._stage, self._reports, self._on_change = stage, reports, on_change
        self._due, self._calls = inf, 0
        self._turn = 0.0
        """How long one check takes the middle member."""
        self._late: set[PeerId] = set()
        self._asked: dict[PeerId, set[PeerId]] = {}
        """By author."""
        self._expected: set[PeerId] = set()
        self._coins, self._heard = -1, 0

    def _follow_coins(self) -> None:
        """Each brings new duties, so the clock starts again."""
        if self._coins < len(self._reports.coin.drawn):
            self._coins, self._due, self._turn = len(self._reports.coin.drawn), inf, 0.0
            self._asked = Rota(self._stage, self._reports.coin).fronts()
            self._expected = set().union(*self._asked.values())

    def _wait(self, seconds: float) -> None:
        ctx = self._stage.ctx
        if (due := ctx.now + JITTER_SECONDS + ctx.round_trip_seconds + seconds) < self._due:
            self._due = due
            self._stage.scope.after(due - ctx.now, self._on_change)

    def _enough_have_reported(self) -> bool:
        """Rounds have so few checkers that those of one short round could be a third of them."""
        view, words = self._stage.view, self._reports.words
        if view.few_train and 2 * sum(bool(words[a]) for a in view.authors) <= len(view.authors):
            return False
        return 3 * len(self._reports.checking & self._expected) >= len(self._expected)

    def review(self, unsettled: Callable[[], Mapping[PeerId, bytes]], *, awaited: bool) -> None:
        """`unsettled` gives the authors with their roots. Those are `awaited` once the slices are ready."""
        self._follow_coins()
        stage, coin = self._stage, self._reports.coin
        leads = (way.standard.lead for way in coin.drawn.values())
        turns = max(leads, default=1 + stage.view.lines.confirming.lead)
        if not self._turn and self._enough_have_reported():
            usual = elapsed = stage.elapsed - coin.drawn_at
            if coin.drawn:
                # Some reports are of earlier coins, and a leader that is new has only now got them.
                own = turns * stage.ctx.gradient_seconds or usual
                first = max(stage.height, stage.view.state.training.pledges.lots[-1].height + 1)
                longest = own * LATE_SLACK if stage.round or stage.view.height > first else inf
                usual = LATE_SLACK * min(max(usual, own / LATE_SLACK), longest)
            elif stage.round or stage.view.height > stage.height:
                # The reports have only now been passed on to me, so I go by my own machine.
                usual = min(usual, max(turns * stage.ctx.gradient_seconds, stage.marks.get("tiles", usual)))
            self._turn = max(usual / turns, TIMER_SLACK_SECONDS)
            trying = any(case.panels for case in stage.view.state.trials.cases.values())
            self._wait(max(usual + usual / sqrt(4 * turns) + trying * self._turn - elapsed, 0))
        elif awaited and self._due == inf:
            self._wait(max(stage.ctx.step_seconds, turns * stage.ctx.gradient_seconds))
        if stage.ctx.now + TIMER_SLACK_SECONDS >= self._due and self._calls < MAX_CALLS:
            self._call(unsettled())

    def _is_premature(self) -> bool:
        """While reports still pour in, a call would heap long lines' work on the few who are done."""
        heard, before, expected = (
            len(self._reports.checking & self._expected),
            self._heard,
            len(self._expected),
        )
        self._heard, long = heard, not self._stage.view.lines.confirming.is_certain
        if waiting := long and 4 * heard < 3 * expected and FLOWING * (heard - before) >= expected:
            self._due = inf
            self._wait(self._turn / 2)
        return waiting

    def _call(self, unsettled: Mapping[PeerId, bytes]) -> None:
        stage, reports, rota, load = (
            self._stage,
            self._reports,
            Rota(self._stage, self._reports.coin),
            Counter[PeerId](),
        )
        if not unsettled or self._is_premature():
            return
        self._late = self._expected - reports.checking
        for author in unsettled:
            self._late |= self._asked.get(author, set()).difference(*reports.words[author].values())
        stand_ins = tuple(
            (author, self._choose(rota, author, root, load)) for author, root in unsettled.items()
        )
        self._due, self._calls = inf, self._calls + 1
        turn = max(self._turn, min(stage.ctx.gradient_seconds, stage.ctx.step_seconds))
        self._wait((max(load.values(), default=1) + BACKOFF**self._calls / 3) * turn)
        stage.ctx.send(
            [stage.ctx.me], stage.ctx.sign(Call(stage.view.height, stage.round, self._calls, stand_ins))
        )

    def _choose(self, rota: Rota, author: PeerId, root: bytes, load: Counter[PeerId]) -> tuple[PeerId, ...]:
        """As many as would settle it the way that most have gone so far."""
        reports = self._reports
        backers, dissenters = reports.backers(author, root).keys(), reports.dissenters(author, root).keys()
        side, (lines, standard) = backers - {author}, reports.ways(author, root)[0]
        if len(dissenters) > len(side):
            side, standard = set(dissenters), reports.doubting(lines)
            if not standard.is_certain:
                # Each of its allies that I ask undoes one dissenter, which would take one call after another.
                standard = standard._replace(lead=min(standard.lead * 3 // 2, standard.certain))
        # Where any will do, those with the least to do go first.
        line = (
            sorted(lines.line(author), key=load.__getitem__)
            if standard.is_certain
            else list(lines.line(author))
        )

        def is_quick(peer: PeerId) -> bool:
            untried = not (peer in backers or peer in dissenters or peer in self._late)
            return peer in side or (untried and rota.counts_on(peer, author))

        if not standard.is_met(line, front := standard.front(line, is_quick)):
            front = line[: lines.reach * (1 + self._calls)]
        chosen = tuple(peer for peer in front if not (peer in backers or peer in dissenters))
        self._asked.setdefault(author, set()).update(chosen)
        load.update(chosen)
        return chosen
