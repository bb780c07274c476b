"""A checker's duty: repeat the gradients in whose lines I stand, while the exchange runs, and report them.

The block waits for these checks and the tiles do not. So a silent checker costs time, until another has done
its work, but has no say in whose gradients count.
"""

from collections import defaultdict
from collections.abc import Callable, Collection
from functools import partial
from itertools import islice

from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.disputes.health import Health
from swarmgrad.protocol.jobs import Contribution
from swarmgrad.protocol.rules.training.roots import Answer
from swarmgrad.protocol.step.repeats import Repeats
from swarmgrad.protocol.step.reports import Reports
from swarmgrad.protocol.step.rota import Rota
from swarmgrad.protocol.types.blocks import Signed
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import MAX_RESULTS, Call, Checked, Result


class Checker:
    """A gradient cannot be interrupted and would hold up my next step, so I begin none on a guess."""

    def __init__(
        self,
        stage: Stage,
        reports: Reports,
        repeats: Repeats,
        health: Health,
        claimed: Callable[[PeerId], Collection[bytes]],
        on_change: Callable[[], None],
    ) -> None:
        """`claimed` gives the roots under which I have seen an author's inputs."""
        self._reports, self._claimed = reports, claimed
        self._looked_at: set[tuple[PeerId, PeerId]] = set()
        """The authors and checkers whose tags I have tested."""
        self._stage, self._spec, self._repeats, self._health = stage, reports.spec, repeats, health
        repeats.on_change = on_change
        self._coin, self._lots = reports.coin, set[tuple[int, int]]()
        """The lots whose duties I have taken on, with their leads."""
        self._duties: list[PeerId] = []
        """The authors for whom I have yet to get a root, the most pressing first."""
        self._done: set[PeerId] = set()
        self._unsent: list[Result] = []
        self._sent = self._word = 0
        """The numbers of my last report, and of that on my own gradient."""
        self._call = 0, 0, 0
        """The height, the round and the number of the last call."""
        self._rivals: dict[PeerId, bytes] = {}
        self._pressed: dict[PeerId, float] = {}
        """The authors that I may yet give up on, with the time of the last call."""
        self._tried = defaultdict[PeerId, float](float)
        """For how long earlier calls have had me try each."""
        self._first_called: dict[PeerId, float] = {}
        self._given_up: set[PeerId] = set()
        self._timers = stage.scope.child()
        self._holding = False
        """I keep my results back for others that lack their batch."""
        self._after_a_gradient: Callable[[], None] | None = None

    def begin(self) -> None:
        """Call once my own gradient has been asked for, so that it goes first."""
        stage, me = self._stage, self._stage.ctx.me
        earlier = [*self._repeats.roots, *self._repeats.jobs] if me in stage.view.lines.checkers else []
        kept = [
            spec for spec in earlier if stage.view.is_checked(spec.peer) and spec == self._spec(spec.peer)
        ]
        self._repeats.keep_only(kept)
        self._duties = list(dict.fromkeys([*(spec.peer for spec in kept), *Rota(stage, self._coin).duties()]))
        if self._after_a_gradient and not self._duties:
            self._duties += islice(filter(stage.view.authors.__contains__, stage.view.lines.before(me)), 1)
        self.review()
        self._report()

    def follow(self) -> None:
        """Call after an interlude. I stand in at once for those whom the beats show to be gone."""
        if self._stage.ctx.me in self._stage.view.pledged:
            self._stage.outbox.forget(Checked, self._word)
        if self._stage.is_long and self._stage.training:
            self._duties += (
                a for a in Rota(self._stage, self._coin).duties() if a not in self._done.union(self._duties)
            )

    def contributed(self, own: Contribution | None, then: Callable[[], None]) -> None:
        """Call once my gradient is sent, if I have one. `then` runs once I know how long one takes."""
        stage, ctx = self._stage, self._stage.ctx
        if own and own.spec == self._spec(ctx.me) and len(own.inputs) == stage.grid.columns:
            self._report()
            self._note(ctx.me, own.root)
            self._report()
            self._word, self._reports.own = self._sent, (ctx.me, own.root)
            self._repeats.answers[own.spec] = Answer(own.root, own.secret)
        if ctx.gradient_seconds or ctx.me not in stage.view.dues.idle or not self._health.fit:
            then()
        else:
            self._after_a_gradient = then

    @property
    def called(self) -> bool:
        stage = self._stage
        return self._call[2] > 0 if stage.is_long else self._call[:2] == (stage.view.height, stage.round)

    @property
    def busy(self) -> bool:
        """With a gradient for which I have all that it takes."""
        return not all(map(self._repeats.is_stuck, self._repeats.jobs))

    def review(self) -> None:
        stage, repeats = self._stage, self._repeats
        for lot, lead in sorted(self._coin.leads - self._lots):
            self._lots.add((lot, lead))
            known = self._done.union(self._duties)
            self._duties += (author for author in Rota(stage, self._coin).duties(lot) if author not in known)
        for spec in map(self._spec, self._duties.copy() if self._health.fit else ()):
            if spec in repeats.roots:
                self._duties.remove(spec.peer)
                self._done.add(spec.peer)
                self._note(spec.peer, repeats.roots[spec])
            elif spec not in repeats.jobs:
                repeats.repeat(spec)
        if self._health.fit:
            self._test_tags()
        else:
            repeats.keep_only(())
        if (then := self._after_a_gradient) and (self._done or not repeats.jobs):
            self._after_a_gradient = None
            stage.mark("gradient")
            then()
        # A step needs all of my results, so one report of them all is as quick, and spares the leader.
        if self._unsent and (self._call[2] or not self._duties):
            self._report()
        elif self._unsent and not (self._holding or self.busy):
            self._holding = True
            stage.scope.after(stage.elapsed / 8, self._report)

    def _test_tags(self) -> None:
        """A leader's proofs show me a share of the reports on each gradient that I have computed."""
        for spec, true in self._repeats.answers.items():
            backers = self._reports.backers(spec.peer, true.root) if true.root else {}
            for checker, word in backers.items():
                if (spec.peer, checker) not in self._looked_at and spec == self._spec(spec.peer):
                    self._looked_at.add((spec.peer, checker))
                    self._repeats.expose(*word, true)

    def _note(self, author: PeerId, root: bytes) -> None:
        answer = self._repeats.answers.get(spec := self._spec(author))
        tag = answer.tag(me) if answer and author != (me := self._stage.ctx.me) else b""
        self._unsent.append(Result(author, spec.effort, spec.draw, root, tag))

    def _report(self) -> None:
        stage, self._holding = self._stage, False
        for result in [result for result in self._unsent if result.tag]:
            claimed = () if result.root == self._rivals.get(result.author) else self._claimed(result.author)
            if self._repeats.doubts(spec := self._spec(result.author), claimed):
                self._unsent.remove(result)
                self._done.discard(result.author)
                self._duties.append(result.author)
                self._repeats.repeat(spec)
        while results := tuple(self._unsent[:MAX_RESULTS]):
            del self._unsent[:MAX_RESULTS]
            self._sent += 1
            stage.outbox.tell_leader(
                Checked(stage.height, stage.step, stage.model.state_hash, results), self._sent
            )

    def on_call(self, signed: Signed, call: Call) -> None:
        stage, me, lines = self._stage, self._stage.ctx.me, self._stage.view.lines
        if (
            not stage.is_leading(signed.signer, call.round)
            or (call.height, call.round, call.number) <= self._call
        ):
            return
        stage.signatures.verify(signed, call)
        self._call = call.height, call.round, call.number
        stage.router.spread(signed.signer, signed)
        wanted = {author: peers for author, peers in call.stand_ins if stage.view.is_checked(author)}
        self._reports.note_call(wanted)
        self._rivals = dict(call.rivals)
        mine = [author for author, peers in wanted.items() if me in peers and author != me]
        # A long step has many leaders, and no hostile one may make me throw away what I have begun.
        begun = [spec.peer for spec in islice(self._repeats.jobs, stage.is_long)]
        duties = dict.fromkeys([*begun, *filter(wanted.__contains__, self._duties), *mine])
        self._duties = [author for author in duties if author not in self._done][: lines.reach]
        self._repeats.keep_only(set(map(self._spec, self._duties)))
        self._press()

    def _press(self) -> None:
        """My patience runs only while I try, or a leader could withdraw a call and renew it at the end."""
        stage, ctx, lines = self._stage, self._stage.ctx, self._stage.view.lines
        for author, since in self._pressed.items():
            self._tried[author] += ctx.now - since
        self._timers.close()
        self._pressed, self._timers = {}, stage.scope.child()
        # A step has time to fetch the batches of a lead, and a leader may call for several times as many.
        fetching = ctx.step_seconds * max(len(self._duties) / lines.overruling.lead, 1)
        for author in self._duties:
            # A leader could swamp an author with checkers from far back, so those never give up.
            late = self._coin.way(author)
            fronts = (
                islice(each.line(author), each.reach) for each in (lines, late.lines if late else lines)
            )
            if author not in self._given_up and any(ctx.me in front for front in fronts):
                self._pressed[author] = ctx.now
                patience = max(fetching, self._first_called.setdefault(author, stage.elapsed))
                self._timers.after(max(patience - self._tried[author], 0), partial(self._give_up, author))

    def _give_up(self, author: PeerId) -> None:
        """No step may wait for a gradient that nobody can repeat."""
        if author in self._duties and self._repeats.is_stuck(self._spec(author)) and self._health.fit:
            self._given_up.add(author)
            self._note(author, b"")
            self._report()
