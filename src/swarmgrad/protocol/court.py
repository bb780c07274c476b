"""My part in accusations: making them, and sitting on juries."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.numeric.codec import Floats
from swarmgrad.protocol import cases, evidence, ledger
from swarmgrad.protocol.blocks import Finding, Signed
from swarmgrad.protocol.context import Context, Scope
from swarmgrad.protocol.fetch import Fetcher
from swarmgrad.protocol.jobs import Measure, Pin, ReadBlobs, Recompute, SaveBlobs
from swarmgrad.protocol.run import PeerId
from swarmgrad.protocol.state import Case, News
from swarmgrad.protocol.statements import Accusation, Ballot, Charge, Input, Tile, read_as

SMALL_EVIDENCE_BYTES = 1 << 20
"""Every peer keeps a ban's exhibits up to this size. Larger ones stay with jurors and archives."""
MAX_PENDING = 8


@dataclass
class _Trial:
    scope: Scope
    accusation: Accusation
    blobs: list[Blob] | None = None
    attempted: int = 0
    """The number of juries that had been drawn when I last began to judge."""
    ballots: dict[Finding, Ballot] = field(default_factory=dict)


class Court:
    def __init__(self, ctx: Context, fetcher: Fetcher, on_change: Callable[[], None]) -> None:
        self._ctx, self._fetcher, self._on_change = ctx, fetcher, on_change
        self._pending: list[Signed] = []
        self._trials: dict[bytes, _Trial] = {}
        self._recorded = 0

    def examine(
        self,
        accusation: Accusation,
        blobs: list[Blob],
        if_innocent: Callable[[], None] | None = None,
        gradient: Floats | None = None,
    ) -> None:
        """Check a would-be accusation, and make it only if I could not be wrong about it."""
        ctx = self._ctx

        def measured(gap: float) -> None:
            finding = evidence.finding_for(gap / evidence.ACCUSER_MARGIN, ctx.view.run.calibration)
            if finding is not Finding.INNOCENT:
                ctx.note("suspect", peer=accusation.statement.signer, charge=accusation.charge.name.lower())
                made = replace(accusation, gross=finding is Finding.GUILTY)
                # Jurors will come for the exhibits, and a case without them counts against me.
                for blob in blobs:
                    ctx.hold(blob, ctx.view.height + 2)
                ctx.forever.run(SaveBlobs("evidence", ctx.view.height, blobs), lambda _: self.file(made))
            elif if_innocent:
                if_innocent()

        ctx.forever.run(Measure(ctx.view, accusation, blobs, gradient), measured)

    def file(self, accusation: Accusation) -> None:
        self._pending = [*self._pending[1 - MAX_PENDING :], self._ctx.sign(accusation)]
        self._on_change()

    def accusations(self) -> list[Signed]:
        """Those that the next block could take. The rest wait, for instance until my open case ends."""
        return [signed for signed in self._pending if self._admissible(signed)]

    def _admissible(self, signed: Signed) -> bool:
        try:
            ledger.check_entry(self._ctx.view, signed)
        except Invalid:
            return False
        return True

    def ballots(self) -> list[Ballot]:
        return [ballot for trial in self._trials.values() for ballot in trial.ballots.values()]

    @staticmethod
    def _holder(case: Case) -> PeerId:
        return case.accused[0] if case.charge is Charge.WITHHOLDING else case.accuser

    def links(self) -> set[PeerId]:
        """Exhibits must get from their holder to the jurors, and either may be unable to take calls."""
        view, me, peers = self._ctx.view, self._ctx.me, set[PeerId]()
        for case in view.state.cases.values():
            jurors, holder = case.panels[-1] if case.panels else (), self._holder(case)
            hidden = not view.state.members[holder].address
            if me == holder:
                peers.update(juror for juror in jurors if hidden or not view.state.members[juror].address)
            elif me in jurors:
                peers.update([holder, *(jurors[:6] if hidden else ())])
        return peers

    def review(self) -> None:
        """Call after each commit, before its step is applied."""
        ctx, state = self._ctx, self._ctx.view.state
        self._pending = [signed for signed in self._pending if self._is_live(signed)]
        self.record(ctx.view.news)
        for key in [key for key in self._trials if key not in state.cases]:
            self._trials.pop(key).scope.close()
        for key, case in state.cases.items():
            if ctx.me == self._holder(case):
                self._keep_in_memory(case)
            if any(ctx.me in panel for panel in case.panels):
                self._attend(key, case)

    def _is_live(self, signed: Signed) -> bool:
        state, made = self._ctx.view.state, read_as(signed, Accusation)
        limit = cases.CHALLENGE_BLOCKS if made.charge is Charge.WITHHOLDING else cases.LIMITATION_BLOCKS
        moot = signed.digest in state.cases or made.statement.signer in state.banned
        return not moot and state.height - made.height < limit

    def _keep_in_memory(self, case: Case) -> None:
        """A challenged owner has its inputs nowhere else, and the challenge may wait in line."""
        ctx = self._ctx
        for digest, _ in evidence.exhibits(ctx.view, cases.accusation_of(case)):
            if blob := ctx.held(digest):
                ctx.hold(blob, ctx.view.height + cases.CHALLENGE_BLOCKS)

    def record(self, news: Iterable[News]) -> None:
        """Collect the exhibits behind the last block's bans, for `swarmgrad verify`."""
        ctx = self._ctx
        if self._recorded == ctx.view.height:
            return
        self._recorded = ctx.view.height
        for case in {
            item.case.accusation: item.case for item in news if item.event == "banned" and item.case
        }.values():
            wanted = evidence.exhibits(ctx.view, cases.accusation_of(case))
            if ctx.options.archive or sum(size for _, size in wanted) <= SMALL_EVIDENCE_BYTES:
                scope = ctx.forever.child()
                scope.after(8 * ctx.step_seconds + 10, scope.close)
                self._collect(case, scope, case.panels[-1], lambda _: None)

    def _collect(
        self, case: Case, scope: Scope, sources: Sequence[PeerId], then: Callable[[list[Blob]], None]
    ) -> None:
        ctx, wanted = self._ctx, evidence.exhibits(self._ctx.view, cases.accusation_of(case))

        def fetched(blobs: list[Blob]) -> None:
            if case.charge is not Charge.WITHHOLDING:
                ctx.forever.run(SaveBlobs("evidence", case.opened, blobs))
            then(blobs)

        def looked(found: list[Blob | None]) -> None:
            pairs = zip(found, wanted, strict=True)
            blobs = [blob for blob, (_, size) in pairs if blob and blob.size == size]
            if len(blobs) == len(wanted):
                then(blobs)
            else:
                self._fetcher.get_all(wanted, scope, fetched, sources)

        scope.run(ReadBlobs([digest for digest, _ in wanted]), looked)

    def _attend(self, key: bytes, case: Case) -> None:
        ctx, trial = self._ctx, self._trials.get(key)
        if trial is None:
            new = self._trials[key] = _Trial(ctx.forever.child(), cases.accusation_of(case))
            if case.charge is Charge.GRADIENT:
                ctx.forever.run(Pin(case.step))

            def obtained(blobs: list[Blob]) -> None:
                new.blobs = blobs
                self._attend(key, ctx.view.state.cases.get(key, case))

            self._collect(case, new.scope, [self._holder(case)], obtained)
        elif trial.blobs and trial.attempted < len(case.panels):
            # A recomputation can mean a replay, so one that fails is repeated only with the next jury.
            trial.attempted = len(case.panels)
            self._judge(key, trial, trial.blobs)
        elif Finding.GUILTY in trial.ballots and len(case.panels) > 1 and not case.gross:
            # A liar can put its gap on the threshold, where machines agree only on the lesser finding.
            self._cast(key, trial, Finding.SLOPPY)

    def _cast(self, key: bytes, trial: _Trial, finding: Finding) -> None:
        if finding not in trial.ballots:
            signature = self._ctx.options.identity.bls_sign(self._ctx.view.domain.ballot(key, finding))
            trial.ballots[finding], trial.blobs = Ballot(key, finding, signature), None
            self._on_change()

    def _judge(self, key: bytes, trial: _Trial, blobs: list[Blob]) -> None:
        ctx, accusation = self._ctx, trial.accusation

        def vote(gap: float) -> None:
            self._cast(key, trial, evidence.finding_for(gap, ctx.view.run.calibration))

        def weigh(gradient: Floats | None) -> None:
            if gradient is not None or accusation.charge is not Charge.GRADIENT:
                trial.scope.run(Measure(ctx.view, accusation, blobs, gradient), vote)

        if accusation.charge is Charge.WITHHOLDING:
            vote(0)
            self.reaudit(accusation.statement, None, blobs[0], accusation.suspect)
        elif accusation.charge is Charge.GRADIENT:
            trial.scope.run(_recomputation(accusation.statement), weigh)
        else:
            weigh(None)

    def reaudit(
        self, signed: Signed, attestation: Signed | None, bundle: Blob, suspect: int | None = None
    ) -> None:
        """Check a tile that has passed its first audit, and then the gradient behind one of its inputs."""
        ctx, tile = self._ctx, read_as(signed, Tile)

        def check_gradient() -> None:
            if suspect is not None:
                part = evidence.split(bundle.data, len(tile.inputs))[suspect]
                accusation = Accusation(tile.height, Charge.GRADIENT, tile.inputs[suspect])

                def recomputed(gradient: Floats | None) -> None:
                    if gradient is not None:
                        self.examine(accusation, [Blob.of(part)], gradient=gradient)

                ctx.forever.run(_recomputation(accusation.statement), recomputed)

        self.examine(
            Accusation(tile.height, Charge.TILE, signed, attestation=attestation), [bundle], check_gradient
        )


def _recomputation(signed: Signed) -> Recompute:
    given = read_as(signed, Input)
    return Recompute(given.step, signed.signer, given.effort, given.state_hash, given.column, given.columns)
