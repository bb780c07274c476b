"""A leader's calls for more checkers, where those at the front of a line are overdue or disagree."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Set
from itertools import islice
from math import inf, sqrt

from swarmgrad.protocol.consensus.pacemaker import BACKOFF
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.step.gather import JITTER_SECONDS, TIMER_SLACK_SECONDS
from swarmgrad.protocol.step.reports import Reports
from swarmgrad.protocol.step.rota import Rota
from swarmgrad.protocol.step.sharing import Need, share_out
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import MAX_CALLS, Call

FLOWING = 20
"""Reports are still coming in if one in so many has since my last look."""
SLOWER = 1.25
"""A check takes the slowest of a ring about so many times as long as the middle one."""
LULL = 0.2
"""Reports have dried up once none has come for so many checks' times, times the root of their number."""
QUEUE = 3
"""A first call gives nobody more checks. The overdue may yet report, and the next call comes in time."""
INHERITING_SECONDS = 1.0
"""In a long step, the reports that reach a new leader this soon are old ones."""
OVERDUE = 1.33
"""In checks' times, since a stand-in last got or finished one."""


class StandIns:
    """The clock starts once a third have reported, so neither the hostile nor the slow set it."""

    def __init__(self, stage: Stage, reports: Reports, on_change: Callable[[], None]) -> None:
        self._stage, self._reports, self._on_change = stage, reports, on_change
        self._due, self._latest, self._calls = inf, 0.0, 0
        self._turn = 0.0
        """How long one check takes."""
        self._fronts: dict[PeerId, set[PeerId]] = {}
        """By author, those who need no call."""
        self._expected: set[PeerId] = set()
        self._duties: defaultdict[PeerId, list[PeerId]] = defaultdict(list)
        """The authors of those of them who have yet to finish."""
        self._finished_at = self._lull = 0.0
        self._led, self._fresh_from = (0, 0), 0.0
        """The height and the round that I last led, and when the reports that I inherited were all here."""
        self._leads: Set[tuple[int, int]] | None = None
        self._read = self._finished = 0

    def _follow(self) -> None:
        """Each coin or higher lead brings new duties, so the clock starts again."""
        stage, ctx, reports = self._stage, self._stage.ctx, self._reports
        if self._led != (stage.view.height, stage.round):
            self._led = stage.view.height, stage.round
            self._fresh_from = ctx.now + stage.is_long * (INHERITING_SECONDS + ctx.round_trip_seconds)
        if self._leads != (leads := reports.coin.leads):
            self._leads, self._due, self._turn, self._read = leads, inf, 0.0, 0
            self._fronts, self._duties = Rota(self._stage, reports.coin).fronts(), defaultdict(list)
            for author, front in self._fronts.items():
                for peer in front:
                    self._duties[peer].append(author)
            self._expected = set(self._duties)
        for signed in islice(reversed(reports.seen), len(reports.seen) - self._read):
            authors = self._duties.get(peer := signed.signer)
            if authors and not any(self._owing(author, [peer]) for author in authors):
                del self._duties[peer]
                if ctx.now >= self._fresh_from:
                    self._finished_at = ctx.now
        self._read = len(reports.seen)

    @property
    def shirkers(self) -> Set[PeerId]:
        """Those who have not signed the true root of each gradient that needed no call."""
        self._follow()
        reports, rota, found = self._reports, Rota(self._stage, self._reports.coin), set[PeerId]()
        for author, front in self._fronts.items():
            if (root := reports.confirmed(author)) and not rota.has_spares(author):
                found |= front - reports.backers(author, root).keys()
        return found

    @property
    def excused(self) -> Set[PeerId]:
        """Checkers that spares may only have overtaken, since they are there and nobody had to stand in."""
        fronts, called = Rota(self._stage, self._reports.coin).fronts(), self._reports.called
        return set() if called else set().union(*fronts.values())

    def _wait(self, seconds: float) -> None:
        ctx = self._stage.ctx
        if (due := ctx.now + JITTER_SECONDS + ctx.round_trip_seconds + seconds) < self._due:
            self._due = due
            self._stage.scope.after(due - ctx.now, self._on_change)

    def _enough_have_reported(self) -> bool:
        """Local rounds have so few checkers that those of a short one could be a third of them."""
        view, words = self._stage.view, self._reports.words
        if view.few_train and 2 * sum(bool(words[a]) for a in view.authors) <= len(view.authors):
            return False
        if self._reports.coin.drawn:
            return 3 * len(self._duties) <= 2 * len(self._expected)
        return 3 * len(self._reports.checking & self._expected) >= len(self._expected)

    def review(self, unsettled: Callable[[], Mapping[PeerId, bytes]], *, awaited: bool) -> None:
        """`unsettled` gives the authors with their roots. Those are `awaited` once the slices are ready."""
        self._follow()
        stage, ctx, coin = self._stage, self._stage.ctx, self._reports.coin
        leads = (way.standard.lead for way in coin.drawn.values())
        turns = max(leads, default=1 + stage.view.lines.confirming.lead)
        if coin.drawn and self._reports.busy_since:
            turns = 1  # After a call, a further coin or a higher lead brings each checker about one duty.
        own = (1 if stage.view.few_train else turns) * ctx.gradient_seconds
        if self._turn or not self._enough_have_reported():
            if awaited and self._due == inf:
                since = max(stage.marks.get("slice", stage.elapsed), coin.drawn_at)
                self._wait(max(since + max(ctx.step_seconds, own) - stage.elapsed, 0))
        elif coin.drawn:
            # My own machine may be far from most. A coin takes their gradients and a block.
            tossing = ctx.pace.typical("coin", ctx.step_seconds / turns)
            self._turn = min(max(SLOWER * ctx.gradient_seconds, tossing / 2), tossing)
            late = max(stage.elapsed - coin.drawn_at - turns * self._turn, 0) * (ctx.now < self._fresh_from)
            self._latest = ctx.now - late + (1 + turns / 4) * self._turn
            self._wait(max(coin.drawn_at + BACKOFF * self._turn - stage.elapsed, 0))
        else:
            usual = stage.elapsed
            if stage.round or stage.view.height > stage.height:
                # The reports have only now been passed on to me, so I go by my own machine.
                usual = min(
                    usual, max(own, stage.marks.get("inputs" if stage.view.few_train else "tiles", usual))
                )
            # Checks that were done before I began tell nothing of their time.
            least = (ctx.gradient_seconds or ctx.step_seconds / turns) * stage.resumes
            self._turn = max(usual / turns, least, TIMER_SLACK_SECONDS)
            trying = any(case.panels for case in stage.view.state.trials.cases.values())
            left = usual + usual / sqrt(4 * turns) + trying * self._turn - stage.elapsed
            self._wait(max(left, 0) if self._expected else 0)
            self._latest = self._due + turns // 4 * self._turn + min(left, 0) * (ctx.now < self._fresh_from)
        self._lull = LULL * sqrt(turns) * self._turn
        if ctx.now + TIMER_SLACK_SECONDS >= self._due and self._calls < MAX_CALLS:
            self._call(unsettled())

    def _respite(self) -> float:
        """While reports still come in. A needless stand-in would be busy as the next step begins."""
        now, before, expected = self._stage.ctx.now, self._finished, len(self._expected)
        done = self._finished = expected - len(self._duties)
        if now < self._fresh_from:
            return self._fresh_from - now
        if now < self._latest and self._duties and self._is_long:
            lull = (now if 3 * done < 2 * expected else self._finished_at) + self._lull
            return min(lull, self._latest) - now
        pouring = 4 * done < 3 * expected and FLOWING * (done - before) >= expected
        return self._turn / 2 * (pouring and self._is_long and self._finished_at >= self._fresh_from)

    @property
    def _is_long(self) -> bool:
        """In a small swarm any checkers will do, and few are needed."""
        return bool(self._reports.coin.drawn) or not self._stage.view.lines.confirming.is_certain

    def _call(self, unsettled: Mapping[PeerId, bytes]) -> None:
        stage, ctx, reports = self._stage, self._stage.ctx, self._reports
        if not unsettled:
            return
        self._due = inf
        if (respite := self._respite()) > 0:
            self._wait(respite)
            return
        if not (self._turn and reports.coin.drawn):
            self._turn = max(self._turn, min(ctx.gradient_seconds, ctx.step_seconds))
        shares = share_out(list(self._needs(unsettled)), QUEUE + self._calls if self._is_long else inf)
        stand_ins = tuple((author, tuple(sorted(peers))) for author, peers in shares.items())
        rivals = tuple((a, rival) for a, root in unsettled.items() if (rival := reports.rival(a, root)))
        self._calls, self._latest = self._calls + 1, 0
        self._wait((1 + BACKOFF**self._calls / 3) * self._turn)
        ctx.send([ctx.me], ctx.sign(Call(stage.view.height, stage.round, self._calls, stand_ins, rivals)))

    def _owing(self, author: PeerId, asked: Iterable[PeerId]) -> set[PeerId]:
        return set(asked).difference(*self._reports.words[author].values())

    def _unreliable(self, unsettled: Mapping[PeerId, bytes]) -> set[PeerId]:
        """The overdue, and the losing side of each dispute, since liars sign nothing against each other."""
        reports, found = self._reports, self._expected - self._reports.checking | self._stage.view.missing
        overdue = self._stage.ctx.now - OVERDUE * self._turn
        for author, root in unsettled.items():
            # A call ends the duties that it does not name.
            asked = (reports.called if reports.busy_since else self._fronts).get(author, ())
            found |= {p for p in self._owing(author, asked) if reports.busy_since.get(p, -inf) < overdue}
            if self._is_long:
                doubted = reports.is_doubted(author, root)
                found.update(reports.backers(author, root) if doubted else reports.dissenters(author, root))
        return found

    def _needs(self, unsettled: Mapping[PeerId, bytes]) -> Iterator[Need]:
        """To settle each the way that most have gone so far."""
        reports, rota = self._reports, Rota(self._stage, self._reports.coin)
        unreliable, ample = self._unreliable(unsettled), self._stage.view.few_train or self._is_long
        for author, root in unsettled.items():
            side, (lines, standard) = reports.backers(author, root), reports.ways(author, root)[0]
            if doubted := reports.is_doubted(author, root):
                side, standard = reports.dissenters(author, root), reports.doubting(lines)
            reach = lines.reach * (1 + self._calls)
            line = list(islice(lines.line(author), None if standard.is_certain else 2 * reach))
            called = self._owing(author, reports.called.get(author, ()))
            yield Need(
                author,
                line,
                standard,
                signed=side.keys(),
                asked=called | self._owing(author, self._fronts.get(author, ())),
                reliable={p for p in self._owing(author, line) - unreliable if rota.counts_on(p, author)},
                last_resort=self._owing(author, line[:reach]),
                contested=doubted or ample or not unreliable.isdisjoint(called),
            )
