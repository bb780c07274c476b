"""Where few train: getting each trainer's input to my columns, from anybody who holds it.

A trainer tells everybody its root. Its line has computed the same bytes, and whoever has an input can pass it
on, since each opens under that root. So no owner, tile or attester stands between a gradient and its slices.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping
from functools import partial

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.consensus.pacemaker import backoff
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.detector import Duty
from swarmgrad.protocol.disputes.court import Court
from swarmgrad.protocol.jobs import Archive, Contribution
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.rules.training import bounds, roots
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.rules.trials.claims import Held
from swarmgrad.protocol.rules.trials.evidence import recipe_of_inputs
from swarmgrad.protocol.step.gather import Gather
from swarmgrad.protocol.step.orders import Buyer, Supplier, round_trip
from swarmgrad.protocol.step.reports import Reports
from swarmgrad.protocol.step.rota import Rota
from swarmgrad.protocol.step.slicer import VERSIONS, Mixture, Slicer
from swarmgrad.protocol.types.blocks import Signed, require
from swarmgrad.protocol.types.messages import Abstain, Item, Piece, Stock
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import FINGERPRINT_BYTES, Input, TileList, read_as

WORD_LIMIT = 0.4
"""In steps, the usual lateness up to which a trainer's word is waited for."""
DRY_ROUND_TRIPS, DRY_INPUTS = 5, 8
"""If no input has come for the time of both, the missing ones are being withheld."""


def _duty(author: PeerId) -> Duty:
    return Duty(author, "word")


class Intake:
    """A trainer's *word* is its signed input to the first column, without the bytes."""

    def __init__(
        self,
        stage: Stage,
        reports: Reports,
        computed: Mapping[GradientSpec, Contribution],
        supplier: Supplier,
        court: Court,
        fetcher: Fetcher,
        publish: Callable[[int, Blob], None],
        on_change: Callable[[], None],
    ) -> None:
        """`computed` will have the gradients that I check."""
        self._stage, self._reports, self._computed, self._on_change = stage, reports, computed, on_change
        self._uplinks = fetcher.uplinks
        self._supplier, self._buyer = supplier, Buyer(stage, fetcher.uplinks)
        self._words: defaultdict[PeerId, dict[bytes, Signed]] = defaultdict(dict)
        """By author and root."""
        self._makers: dict[PeerId, list[PeerId]] = {}
        self._own: Contribution | None = None
        self._stocked: set[tuple[PeerId, bytes]] = set()
        """The words that I have compared with my own result."""
        self._planned: set[tuple[int, bytes]] = set()
        self._awaited: set[PeerId] | None = None
        """The authors whose words came in time. None while I wait for more."""
        self._fed_at, self._given_up = stage.ctx.now, False
        view = stage.view
        duties = map(_duty, sorted(view.authors))
        self._gather = Gather(stage, duties, WORD_LIMIT, self._close_words, fewest=view.min_contributors)
        self.columns = {
            index: InputColumn(self, stage, index, court, fetcher, publish, on_change)
            for index in stage.columns
        }

    def roots_of(self, author: PeerId) -> set[bytes]:
        return set(self._words.get(author, ()))

    @property
    def heard(self) -> int:
        """How many trainers have given their word."""
        return len(self._words)

    def begin(self) -> None:
        stage, rota = self._stage, Rota(self._stage, self._reports.coin)
        self._makers = {author: [author, *rota.front(author)] for author in sorted(stage.view.authors)}
        for author, makers in self._makers.items():
            if stage.ctx.me not in makers and author not in stage.ctx.down:
                self._want(author)
        self.follow()

    def follow(self) -> None:
        """Call after each beat. Without a link, only the ledger tells me that a trainer has gone."""
        stage = self._stage
        for author in stage.view.authors & stage.view.state.membership.away if stage.is_long else ():
            self._gather.excuse(_duty(author))

    def _want(self, author: PeerId, version: bytes = b"", *, due: bool = False) -> None:
        stage, word = self._stage, next(iter(self._words.get(author, {}).values()), None)
        for column in self.columns:
            item, members = Item(column, author, version), stage.grid.column_members[column]
            self._buyer.want(item, stage.codec.size("input"), self._makers[author], members)
            if due:
                self._buyer.expect(item, word)

    def contributed(self, own: Contribution | None) -> None:
        """Call once I have my gradient, or know that I will have none."""
        stage, ctx = self._stage, self._stage.ctx
        if ctx.me not in stage.view.authors:
            return
        audience = sorted({ctx.me, *stage.router.routes.audience(ctx.me, ctx.me, ctx.links.__contains__)})
        if not (own and self._is_due(own)):
            stage.outbox.post(audience, Abstain(stage.height))
            return
        self._own, word = own, ctx.sign(own.statement(stage.height, 0))
        if not ctx.options.archive:
            stage.outbox.post(audience, word)
            return
        # My word alone can make the inputs count, so it waits until the disk has them all.
        for column, blob in enumerate(own.inputs[1:], 1):
            stage.scope.run(Archive(stage.step, ctx.sign(own.statement(stage.height, column)), blob))
        stage.scope.run(Archive(stage.step, word, own.inputs[0]), lambda _: stage.outbox.post(audience, word))

    def _is_due(self, made: Contribution) -> bool:
        """It may be from before a new layout."""
        sizes = [self._stage.codec.size("input")] * self._stage.grid.columns
        return made.spec == self._reports.spec(made.spec.peer) and [b.size for b in made.inputs] == sizes

    def on_word(self, signed: Signed, given: Input, opens: Callable[[], bool] = lambda: False) -> bool:
        """Whether I take inputs under this word's root. `opens` checks an input that came with it."""
        stage, ctx, author = self._stage, self._stage.ctx, signed.signer
        known = self._words.get(author, {})
        if known.get(given.root) == signed:
            return True
        if author not in stage.view.authors or not stage.owed.include([signed], 0):
            return False
        require(bounds.is_lean_word(signed, given), "a padded input")
        stage.signatures.verify(signed, given)
        planned = (author, given.root[:FINGERPRINT_BYTES]) in self._planned
        # Anybody can make up roots that begin like a planned one, but no inputs for them.
        if given.root in known or (len(known) >= VERSIONS and not (planned and opens())):
            return given.root in known
        self._words[author][given.root], self._fed_at = signed, ctx.now
        self._reports.add(signed)
        if author != ctx.me:
            stage.router.spread(author, signed)
        # My own check is about as quick as a download, unless this machine is slow.
        wait = round_trip(stage) + stage.elapsed / 4 if ctx.me in self._makers[author] else 0
        stage.scope.after(wait, lambda: self._want(author, due=True))
        self._gather.arrive(_duty(author))
        self._on_change()
        return True

    def on_message(self, sender: PeerId, message: Stock | Piece | Abstain, blob: Blob | None) -> None:
        match message:
            case Stock():
                self._buyer.on_stock(sender, message)
            case Piece() if blob:
                self._on_piece(sender, message, blob)
            case Abstain():
                self._gather.excuse(_duty(sender))

    def _on_piece(self, sender: PeerId, piece: Piece, blob: Blob) -> None:
        stage, given, author = self._stage, read_as(piece.word, Input), piece.word.signer
        column = self.columns.get(piece.column)
        if not column or (author, given.root[:FINGERPRINT_BYTES]) in column.held:
            return
        opens = partial(roots.is_input, stage.codec, author, given, piece.column, piece.path, blob.data)
        if self.on_word(piece.word, given, opens):
            require(opens(), "an input that is not under its root")
            self._take(sender, given.root, [(piece, blob)])

    def _take(self, sender: PeerId, root: bytes, pieces: list[tuple[Piece, Blob]]) -> None:
        version, self._fed_at = root[:FINGERPRINT_BYTES], self._stage.ctx.now
        goods = [
            (Item(piece.column, piece.word.signer, name), piece, blob)
            for piece, blob in pieces
            for name in (b"", version)
        ]
        for item, _, blob in goods:
            if item.column in self.columns:
                self._buyer.got(item, sender, blob)
        self._supplier.put(goods)
        for piece, blob in pieces:
            if column := self.columns.get(piece.column):
                column.add(version, Held(piece.word, blob, piece.column, piece.path))

    def _stock(self) -> None:
        """What I have computed myself goes out once its author has signed the same root."""
        stage, ctx = self._stage, self._stage.ctx
        for made in filter(None, [self._own, *self._computed.values()]):
            author = made.spec.peer
            for root, word in self._words.get(author, {}).items():
                if (author, root) in self._stocked or not self._is_due(made):
                    continue
                self._stocked.add((author, root))
                if root == made.root:
                    pieces = (Piece(stage.height, word, *placed) for placed in enumerate(made.paths))
                    self._take(ctx.me, root, list(zip(pieces, made.inputs, strict=True)))
                else:
                    # Otherwise a liar could keep everybody waiting for its inputs, and go untried.
                    stage.outbox.post([stage.leader], word, relay=True)

    def need(self, author: PeerId, version: bytes) -> None:
        """A plan names this root."""
        self._planned.add((author, version))
        self._want(author, due=True)
        if any(column.ready.get(author, version) != version for column in self.columns.values()):
            self._want(author, version, due=True)

    def on_link_down(self, peer: PeerId) -> None:
        self._buyer.on_link_down(peer)
        self._gather.excuse(_duty(peer))

    def ask_around(self) -> None:
        """The words that I lack may have been lost on their way, and each input brings its own."""
        for author in self._makers.keys() - self._words.keys():
            self._want(author, due=True)

    def give_up(self) -> None:
        """Wait for no more words, however few have come."""
        self._given_up = True
        self._gather.close()
        self._close_words()

    def _close_words(self) -> None:
        if self._awaited is None:
            self._awaited = set(self._words)
            self._stage.mark("inputs")
            self._watch()
        self._on_change()

    @property
    def _dry_at(self) -> float:
        stage = self._stage
        sending = DRY_INPUTS * self._uplinks.usual * stage.codec.size("input")
        return self._fed_at + (DRY_ROUND_TRIPS * round_trip(stage) + sending) * backoff(stage, 0)

    def _watch(self) -> None:
        stage = self._stage
        if (left := self._dry_at - stage.ctx.now) > 0:
            stage.scope.after(left + round_trip(stage) / 8, self._watch)
        else:
            self._awaited = set()
            self._on_change()

    def review(self) -> None:
        self._stock()
        if self._awaited is None:
            return
        for column in self.columns.values():
            due = not column.ripe and (column.has_contributors or self._given_up)
            if due and all(len(self._words[author]) > 1 for author in self._awaited.difference(column.ready)):
                column.report()

    def close(self) -> None:
        """A height's parts refer to each other, so these would wait long for the garbage collector."""
        self._own = None
        for column in self.columns.values():
            column.held.clear()


class InputColumn(Slicer):
    def __init__(
        self,
        intake: Intake,
        stage: Stage,
        index: int,
        court: Court,
        fetcher: Fetcher,
        publish: Callable[[int, Blob], None],
        on_change: Callable[[], None],
    ) -> None:
        self._intake = intake
        self.held: dict[tuple[int, bytes], Held] = {}
        """By author and the fingerprint of the root."""
        super().__init__(stage, index, court, fetcher, publish, on_change)

    def add(self, version: bytes, held: Held) -> None:
        author = held.word.signer
        self._stage.ctx.blobs.hold(held.blob, self._stage.view.height)
        self.held[author, version] = held
        self.ready.setdefault(author, version)
        self._on_part()
        self._complete_plan(tuple(part for part in self._plan or () if part[0] == author))

    @property
    def has_contributors(self) -> bool:
        return len(self.ready) >= self._stage.view.min_contributors

    @property
    def moving_on(self) -> bool:
        return 2 * len(self.ready) >= self._stage.view.parts and self.has_contributors

    @property
    def _expects_more(self) -> bool:
        return False

    def _is_all(self, parts: int) -> bool:
        return parts >= self._intake.heard

    def _mixture(self, plan: TileList, *, afresh: bool) -> Mixture | None:
        if not all(map(self.held.__contains__, plan)):
            return None
        words, blobs, *_ = zip(*map(self.held.__getitem__, plan), strict=True)
        digests = tuple(blob.digest for blob in blobs)
        return Mixture(recipe_of_inputs(self._stage.view, self.index, digests, afresh=afresh), list(words))

    def _complete_plan(self, plan: TileList) -> None:
        for author, version in plan:
            if (author, version) not in self.held:
                self._intake.need(PeerId(author), version)
