"""A leader's reading of the checks: whether its slices hold only confirmed gradients, and who is refuted."""

from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from swarmgrad.errors import Invalid
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.rules.training import confirmations, gradients, pledging, silence
from swarmgrad.protocol.step.gather import JITTER_SECONDS
from swarmgrad.protocol.step.registrar import Registrar
from swarmgrad.protocol.step.reports import Reports, Word
from swarmgrad.protocol.step.stand_ins import StandIns
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import MAX_REFUTED, Refuted, Roots, Signed, SliceResult, Work
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Accusation, Charge, Input, Query, Strays, read_as

WITNESSES = 2
"""How many of a committee I ask at once what its slice holds."""


class Ruling(NamedTuple):
    roots: dict[PeerId, bytes] | None
    """Of all the confirmed gradients. None if a refuted one is pledged or used, which calls for a veto."""
    refuted: Refuted | None
    silent: bytes


class Referee:
    """A slice gives one digest of its inputs' roots. If the authors' words do not add up to that, I ask."""

    def __init__(self, stage: Stage, reports: Reports, on_change: Callable[[], None]) -> None:
        self._stage, self._reports = stage, reports
        self._stand_ins = StandIns(stage, reports, on_change)
        self._on_change = on_change
        self._lingering: bool | None = None
        self.registrar = Registrar(stage, reports, on_change)
        self._pledged, self._caught = 0, frozenset[PeerId]()
        self._slices: Sequence[SliceResult] = ()
        self._unknown: dict[int, set[PeerId]] = {}
        """The columns whose inputs I do not know, with the members whose answers I await."""
        self._used: set[tuple[PeerId, bytes]] = set()
        """The authors and roots of the new gradients in all other columns."""
        self._open: list[tuple[PeerId, bytes]] = []
        """Those of them that may be neither confirmed nor refuted."""

    def _words(self) -> dict[PeerId, bytes]:
        """The last root that each author has signed."""
        words = (told for told in self._reports.words.items() if told[0] not in self._stage.view.caught)
        return {author: root for author, roots in words for root in roots if root and author in roots[root]}

    @property
    def used(self) -> set[PeerId] | None:
        """The authors that have a new gradient in my slices and no pledge. None until I know them all."""
        if not (self._slices and self._stage.view.pledging) or self._unknown:
            return None
        words = self._reports.words
        return {a for a in self._reports.unpledged if any((a, root) in self._used for root in words[a])}

    def _is_settled(self, author: PeerId, root: bytes) -> bool:
        return self._reports.confirms(author, root) or self._reports.refutes(author, root, author)

    def _unsettled(self) -> dict[PeerId, bytes]:
        known = self._open if self._slices and not self._unknown else [*self._words().items(), *self._open]
        return {author: root for author, root in known if not self._is_settled(author, root)}

    def rule(self, slices: Sequence[SliceResult]) -> Ruling | None:
        """None until all their inputs are settled, so that a burst of lies costs one more exchange."""
        if (slices, self._stage.view.caught) != (self._slices, self._caught):
            self._caught = self._stage.view.caught
            self._read(slices)
        if self._pledged < len(pledged := self._stage.view.pledged):
            self._pledged = len(pledged)
            self._open += ((author, self._reports.pledge(author)) for author in sorted(pledged))
            self._guess()
        while self._open and self._is_settled(*self._open[-1]):
            self._open.pop()
        if not slices or self._unknown or self._open:
            if not self.registrar.expects_lines(awaited=bool(slices)):
                self._stand_ins.review(self._unsettled, awaited=bool(slices))
            return None
        if self._lingers():
            return None
        confirmed = ((author, self._reports.confirmed(author)) for author in sorted(self._stage.view.authors))
        roots = {author: root for author, root in confirmed if root and author not in self._caught}
        wrong: dict[PeerId, Word] = {}
        for signer, word in self._wrong(roots):
            wrong.setdefault(signer, word)
        accusations = tuple(self._accuse(word, roots) for word in list(wrong.values())[:MAX_REFUTED])
        silent = silence.owing(self._stage.view, roots)
        if self._stage.view.few_train:
            failing = (a for a, told in self._reports.words.items() if told.get(b"") and a not in roots)
            silent -= self._reports.checking.union(self._words(), failing, self._stand_ins.excused)
        else:
            silent &= self._stand_ins.shirkers if silent else set()
        refuted = Refuted(accusations) if wrong else None
        kept = all(self._reports.confirms(a, self._reports.pledge(a)) for a in self._stage.view.pledged)
        return Ruling(roots if kept and self._used <= roots.items() else None, refuted, bitmap.pack(silent))

    def spares(self, liars: Collection[PeerId]) -> bool:
        """Whether to go on without the tiles of their rows costs less than another exchange would."""
        stage, view, kept = self._stage, self._stage.view, 1.0
        if not pledging.can_spare(view, liars):
            return False
        for column, result in enumerate(self._slices):
            rows = {view.dues.row(liar, column) for liar in view.authors.intersection(liars)}
            lost = sum(len(bitmap.among(result.contributors, view.dues.senders(row, column))) for row in rows)
            left = bitmap.count(result.contributors) - lost
            kept = min(kept, left / (left + lost) * (left >= view.min_contributors))
        again = stage.marks.get("tiles", 0) - stage.marks.get("coin", 0)
        return kept * (stage.elapsed + again) >= stage.elapsed

    def stop_lingering(self) -> bool:
        """Whether I was. The next leader would begin that wait anew."""
        if lingered := bool(self._lingering):
            self._lingering = False
        return lingered

    def _lingers(self) -> bool:
        """A gradient that came too late can be owed only if it is confirmed, so its checks get a moment."""

        def end() -> None:
            self._lingering = False
            self._on_change()

        if self._lingering is None:
            self._lingering = True
            self._stage.scope.after(min(self._stage.ctx.gradient_seconds / 3, self._stage.elapsed / 6), end)
        return self._lingering and not all(self._is_settled(*told) for told in self._words().items())

    def _accuse(self, word: Word, roots: dict[PeerId, bytes]) -> Signed:
        stage = self._stage
        made = Accusation(
            stage.height, Charge.GRADIENT, word.signed, False, suspect=word.place, overruled=True
        )
        spec, given = gradients.disputed(made)
        late = stage.view.state.follows(2) and self._reports.only_lacks_checks(spec.peer, given.root)
        return stage.ctx.sign(replace(made, root=gradients.NO_ROOT if late else roots.get(spec.peer, b"")))

    def _wrong(self, roots: dict[PeerId, bytes]) -> Iterator[tuple[PeerId, Word]]:
        """Authors come first, since a step needs them out."""
        view = self._stage.view
        out = view.benched | view.state.suspended("author")
        told = [
            (signer != author, signer, word)
            for author in sorted(self._reports.words)
            for signer, word in self._reports.refuted(author, roots.get(author))
            if signer not in out or (signer == author and view.is_in_play(author))
        ]
        return ((signer, word) for _, signer, word in sorted(told, key=lambda each: each[:2]))

    def beyond_refutation(self, work: Work) -> Iterator[Word]:
        """A step's false checks by those who sit out. Their word counts, but no entry takes it."""
        view, reports = self._stage.view, self._reports
        if out := reports.checking & (view.benched | view.state.suspended("author")):
            for author, root in confirmations.of_step(view, work).items():
                yield from (word for by, word in reports.refuted(author, root) if by in out and by != author)

    def _read(self, slices: Sequence[SliceResult]) -> None:
        self._slices, self._used, self._open, self._pledged = slices, set(), [], 0
        self._unknown = {column: set() for column in range(len(slices))}
        self._guess()
        self._ask(slices, 1)

    def _guess(self) -> None:
        words = self._words()
        for column in list(self._unknown):
            self._try(column, words)

    def _try(self, column: int, roots: dict[PeerId, bytes]) -> None:
        with suppress(Invalid):
            fresh = confirmations.held_in(self._stage.view, column, self._slices[column], roots)
            news = [told for author in fresh if (told := (author, roots[author])) not in self._used]
            del self._unknown[column]
            self._used.update(news)
            self._open += news
            for told in news:
                self._reports.heed(*told)

    def _ask(self, slices: Sequence[SliceResult], attempt: int) -> None:
        stage, ctx = self._stage, self._stage.ctx
        if slices != self._slices or not self._unknown:
            return
        words = confirmations.pack(self._words())
        for column, asked in self._unknown.items() if stage.leader == ctx.me else ():
            voters = [peer for peer in stage.grid.column_voters[column] if peer not in ctx.down]
            query = ctx.sign(Query(stage.view.height, stage.round, column, slices[column].inputs, words))
            for peer in ctx.random.sample(voters, min(len(voters), WITNESSES * attempt)):
                asked.add(peer)
                stage.router.to(peer, query)
        patience = attempt * (JITTER_SECONDS + 2 * (ctx.round_trip_seconds or stage.exchanging / 8))
        stage.scope.after(patience, lambda: self._ask(slices, attempt + 1))

    def on_strays(self, signed: Signed, strays: Strays) -> None:
        if strays.others == Roots() and self._stage.view.pledged:
            for given in strays.inputs:
                if given.signer not in self.registrar.tiled and self._reports.add(given):
                    self.registrar.tiled.add(given.signer)
            return
        if signed.signer not in (asked := self._unknown.get(strays.column, set())):
            return
        self._stage.signatures.verify(signed, strays)
        asked.remove(signed.signer)
        roots, inputs = confirmations.unpack(strays.others), {given.signer: given for given in strays.inputs}
        roots |= {author: read_as(given, Input).root for author, given in inputs.items()}
        with suppress(Invalid):
            fresh = confirmations.held_in(self._stage.view, strays.column, self._slices[strays.column], roots)
            for given in inputs.values():
                self._reports.add(given)
            if all(author in self._reports.backers(author, roots[author]) for author in fresh):
                self._try(strays.column, roots)
                self._guess()
