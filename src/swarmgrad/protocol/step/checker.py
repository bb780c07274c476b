"""Repeating the rounds of a step's trainers while the exchange runs, and gathering what others have got.

The block waits for these checks and the tiles do not. So a silent checker costs time, until the next in line
has done its work, but has no say in whose rounds count.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial

from swarmgrad.errors import Invalid
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.consensus.tally import Tally
from swarmgrad.protocol.context import Scope
from swarmgrad.protocol.disputes.court import Court
from swarmgrad.protocol.jobs import Contribution, Repeat, Unfinished, Unsteady
from swarmgrad.protocol.rules.parts.rounds import Lineup
from swarmgrad.protocol.rules.training import confirmations, gradients
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.types.blocks import DIGEST_BYTES, Confirmed, Signed, require
from swarmgrad.protocol.types.run import FULL_EFFORT, PeerId
from swarmgrad.protocol.types.statements import Accusation, Charge, Checked, Confirmations, RoundResult

USUALLY_MISSING = 4
"""With 15% silent, the unluckiest of a step's lines lacks about so many. The leader gets time for that."""


class Checker:
    """I work on the unconfirmed round in whose line I stand earliest, so substitutes need no timeout."""

    def __init__(self, stage: Stage, lineup: Lineup, court: Court, on_change: Callable[[], None]) -> None:
        self._stage, self._lineup, self._court, self._on_change = stage, lineup, court, on_change
        self._duties = lineup.duties(stage.ctx.me)
        missing = min(lineup.standard.hostile + 1, USUALLY_MISSING)
        self._expected = lineup.standard.needed(missing) + missing
        self._horizon = 0
        """Ranks from here on are not worth the electricity yet."""
        self._results: dict[PeerId, RoundResult] = {}
        self._job: tuple[int, PeerId, Scope] | None = None
        """My rank for the round that I am repeating, and its trainer."""
        self._after_a_round: Callable[[], None] | None = None

        self.confirmed: dict[PeerId, Confirmed] = {}
        self._known = dict(stage.view.state.training.rounds)
        self._in_ledger = {
            trainer for trainer in lineup.trainers if self._known and self._name(trainer) in self._known
        }
        self._announced: defaultdict[int, set[PeerId]] = defaultdict(set)
        """For each round of voting, the trainers for whom its leader has said that it needs no more."""
        self._tallies: dict[tuple[PeerId, bytes], Tally] = {}
        self._heard: defaultdict[PeerId, dict[PeerId, tuple[Signed, bytes]]] = defaultdict(dict)
        """For each trainer and checker, the first report of that round, and its root."""
        self._compared: set[tuple[Signed, bool]] = set()
        """Each input, once for the ledger's rounds and once more when its own is confirmed."""
        self._accused: set[PeerId] = set()

    def _spec(self, trainer: PeerId) -> GradientSpec:
        return gradients.due(self._stage.view, trainer, self._stage.model.state_hash)

    def _name(self, trainer: PeerId) -> bytes:
        return self._spec(trainer).name

    def _message(self, trainer: PeerId, root: bytes) -> bytes:
        return self._stage.view.domain.round(self._name(trainer), root)

    def begin(self, own: Contribution | None, then: Callable[[], None]) -> None:
        """Call once my own round is sent, if I have one. `then` runs once a round's time has passed."""
        ctx, me = self._stage.ctx, self._stage.ctx.me
        if own and own.spec == self._spec(me):
            self._report(me, own.root)
            then()
        else:
            self._after_a_round = then
        # A machine that could not repeat a round within a usual step waits to see if this one takes longer.
        slow = FULL_EFFORT * ctx.pace.typical("gradient", 0) > ctx.step_seconds
        self._stage.scope.after(ctx.step_seconds, self._widen) if slow else self._widen()

    def _widen(self) -> None:
        self._horizon = 2 * (self._horizon or self._expected)
        if self._duties and self._horizon <= self._duties[-1][0]:
            self._stage.scope.after(self._stage.ctx.step_seconds, self._widen)
        self._on_change()

    @property
    def awaited(self) -> bool:
        """The leader may well be waiting for the round that I am repeating."""
        return self._job is not None and self._job[0] < self._expected

    def _is_open(self, trainer: PeerId) -> bool:
        return trainer not in self._in_ledger and trainer not in self._announced[self._stage.round]

    def _work(self) -> None:
        stage = self._stage
        if self._job and not self._is_open(self._job[1]):
            self._job[2].close()
            self._job = None
        if self._in_ledger or self._announced[stage.round] or self._results:
            then, self._after_a_round = self._after_a_round, None
            if then:
                stage.mark("gradient")
                if not (stage.ctx.pace.typical("gradient", 0) or self._in_ledger):
                    stage.ctx.pace.record("gradient", stage.elapsed / FULL_EFFORT)
                then()
        if self._job or not self._court.health.fit:
            return
        for rank, trainer in self._duties:
            if rank < self._horizon and trainer not in self._results and self._is_open(trainer):
                self._repeat(rank, trainer)
                return

    def _repeat(self, rank: int, trainer: PeerId) -> None:
        stage, spec, scope = self._stage, self._spec(trainer), self._stage.scope.child()
        ctx, start, self._job = stage.ctx, stage.ctx.now, (rank, trainer, scope)

        def go_on() -> None:
            self._job = None
            self._on_change()

        def repeated(result: bytes | Unfinished | Unsteady | None) -> None:
            if isinstance(result, Unsteady):
                self._court.health.on_unsteady(result.reason)
                result = None
            seconds, share = ctx.now - start, result.share if isinstance(result, Unfinished) else bool(result)
            if share:
                ctx.pace.record("gradient", seconds / share / spec.effort)
            if not isinstance(result, bytes):
                scope.after(ctx.step_seconds / 4, go_on)
            elif scope.open:
                ctx.note("checked", step=stage.step, peer=trainer, seconds=seconds)
                self._report(trainer, result)
                go_on()

        scope.run(Repeat(spec, lambda: scope.open), repeated, even_if_closed=True)

    def _report(self, trainer: PeerId, root: bytes) -> None:
        stage, spec = self._stage, self._spec(trainer)
        signature = stage.ctx.options.identity.bls_sign(self._message(trainer, root))
        self._results[trainer] = RoundResult(trainer, spec.effort, spec.draw, root, signature)
        stage.outbox.tell_leader(
            Checked(stage.height, stage.step, spec.state_hash, tuple(self._results.values()))
        )

    def hear(self, signed: Signed, news: Checked | Confirmations) -> None:
        self._count(signed, news) if isinstance(news, Checked) else self._follow(signed, news)
        self._on_change()

    def _count(self, signed: Signed, checked: Checked) -> None:
        stage, lineup, checker = self._stage, self._lineup, signed.signer
        trainers = {result.trainer for result in checked.results}
        if not (checker in lineup.checkers and trainers <= lineup.trainers):
            return
        if not (news := [result for result in checked.results if checker not in self._heard[result.trainer]]):
            return
        stage.signatures.verify(signed, checked)
        # The statement is the evidence against a false share, so it must say what the share covers.
        require(len(trainers) == len(checked.results), "two results for one round")
        for result in checked.results:
            spec = GradientSpec(result.trainer, checked.step, checked.state_hash, result.effort, result.draw)
            sized = len(result.root) in (0, DIGEST_BYTES)
            require(sized and spec == self._spec(result.trainer), "a result of a round that is not due")
        for result in news:
            trainer, root = key = result.trainer, result.root
            self._heard[trainer][checker] = signed, root
            if trainer in self.confirmed or trainer in self._in_ledger:
                self._expose(trainer)
                continue
            if key not in self._tallies:
                self._tallies[key] = Tally(
                    stage.ctx, self._message(*key), 0, partial(lineup.confirms, trainer)
                )
            if certificate := self._tallies[key].add(checker, result.signature):
                entry = Confirmed(trainer, stage.model.state_hash, root, certificate)
                stage.view.certificates.proven_rounds.add(entry)
                self._learn(entry)

    def _expose(self, trainer: PeerId) -> None:
        """Accuse the checkers that have told me of another root than the confirmed one."""
        true = self._known[self._name(trainer)].root
        for signed, root in self._heard[trainer].values():
            if root != true:
                self.refutes(signed)

    def _follow(self, signed: Signed, news: Confirmations) -> None:
        stage = self._stage
        if not 0 <= news.round - stage.round <= 1 or signed.signer != stage.view.leader(news.round):
            return
        fresh = [entry for entry in news.rounds if entry.trainer not in self._announced[news.round]]
        if fresh:
            stage.signatures.verify(signed, news)
            for entry in fresh:
                self._learn(entry)
                self._announced[news.round].add(entry.trainer)
            stage.router.spread(signed.signer, signed)

    def _learn(self, entry: Confirmed) -> None:
        if entry.state_hash != self._stage.model.state_hash:
            raise Invalid("a round from other parameters")
        proven = confirmations.check(self._stage.view, entry)
        if self.confirmed.setdefault(entry.trainer, entry) is entry:
            self._known.update(proven)
            self._expose(entry.trainer)

    def review(self, inputs: Iterable[Signed]) -> None:
        """`inputs` are those in the tiles that I hold."""
        stage, me = self._stage, self._stage.ctx.me
        if stage.leader == me and (news := sorted(self.confirmed.keys() - self._announced[stage.round])):
            self._announced[stage.round].update(news)
            rounds = tuple(map(self.confirmed.__getitem__, news))
            stage.router.spread(me, stage.ctx.sign(Confirmations(stage.view.height, stage.round, rounds)))
        self._work()
        for signed in inputs if self._known else ():
            if (seen := (signed, signed.signer in self.confirmed)) not in self._compared:
                self._compared.add(seen)
                self.refutes(signed)

    def refutes(self, signed: Signed) -> bool:
        """Whether an input or a report contradicts a confirmed round. If so, I accuse its signer."""
        stage, liar, slices = self._stage, signed.signer, enumerate(gradients.vouched_for(signed))
        place = next((place for place, told in slices if confirmations.contradicts(self._known, *told)), None)
        if place is not None and liar not in self._accused:
            with suppress(Invalid):
                stage.view.check_signed(signed)
                self._accused.add(liar)
                stage.ctx.note("suspect", peer=liar, charge="gradient")
                # I stake nothing on it, since I may not have computed the round myself.
                self._court.file(
                    Accusation(stage.height, Charge.GRADIENT, signed, gross=False, suspect=place)
                )
        return place is not None
