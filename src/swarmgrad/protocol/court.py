"""My part in accusations: making them, and sitting on juries."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from swarmgrad.crypto.hashing import Blob, digest
from swarmgrad.errors import Invalid
from swarmgrad.protocol import cases, evidence, ledger
from swarmgrad.protocol.blocks import Finding, Signed
from swarmgrad.protocol.context import Context, Scope
from swarmgrad.protocol.fetch import Fetcher
from swarmgrad.protocol.jobs import Measure, Pin, ReadBlobs, Recompute, SaveBlobs
from swarmgrad.protocol.run import PeerId
from swarmgrad.protocol.state import Case
from swarmgrad.protocol.statements import Accusation, Ballot, Charge, Input, Tile, read_as

SMALL_EVIDENCE_BYTES = 1 << 20
"""Every peer keeps exhibits up to this size. Larger ones stay with jurors and archives."""
MAX_PENDING = 8


@dataclass
class _Trial:
    scope: Scope
    blobs: list[Blob] | None = None
    fetching: bool = False
    judging: bool = False
    ballot: Ballot | None = None


class Court:
    def __init__(self, ctx: Context, fetcher: Fetcher, on_change: Callable[[], None]) -> None:
        self._ctx, self._fetcher, self._on_change = ctx, fetcher, on_change
        self._pending: list[Signed] = []
        self._trials: dict[bytes, _Trial] = {}

    def examine(
        self,
        accusation: Accusation,
        blobs: list[Blob],
        if_innocent: Callable[[], None] | None = None,
        gradient: NDArray[np.float32] | None = None,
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
        return [trial.ballot for trial in self._trials.values() if trial.ballot]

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
        oldest = state.height - cases.LIMITATION_BLOCKS
        self._pending = [
            signed
            for signed in self._pending
            if signed.digest not in state.cases
            and (made := read_as(signed, Accusation)).height >= oldest
            and made.statement.signer not in state.banned
        ]
        for key in [key for key in self._trials if key not in state.cases]:
            # A peer that is no juror may still be collecting the exhibits for its records.
            scope = self._trials.pop(key).scope
            scope.after(4 * ctx.step_seconds + 5, scope.close)
        for key, case in state.cases.items():
            if case.panels:
                self._attend(key, case, self._trials.setdefault(key, _Trial(ctx.forever.child())))

    def _attend(self, key: bytes, case: Case, trial: _Trial) -> None:
        ctx, accusation = self._ctx, cases.accusation_of(case)
        juror = any(ctx.me in panel for panel in case.panels)
        if trial.ballot or trial.judging:
            return None
        if trial.blobs is not None:
            return self._judge(key, accusation, trial, trial.blobs) if juror else None
        if trial.fetching:
            return None
        wanted, challenge = evidence.exhibits(ctx.view, accusation), case.charge is Charge.WITHHOLDING
        small = sum(size for _, size in wanted) <= SMALL_EVIDENCE_BYTES
        if not juror and (challenge or not (small or ctx.options.archive)):
            return None
        if juror and case.charge is Charge.GRADIENT:
            ctx.forever.run(Pin(case.step))

        def obtained(blobs: list[Blob], *, stored: bool = False) -> None:
            trial.blobs = blobs
            if not challenge and not stored:
                ctx.forever.run(SaveBlobs("evidence", case.opened, blobs))
            if still_open := ctx.view.state.cases.get(key):
                self._attend(key, still_open, trial)

        def looked(found: list[Blob | None]) -> None:
            blobs = [
                blob for blob, (_, size) in zip(found, wanted, strict=True) if blob and blob.size == size
            ]
            if len(blobs) == len(wanted):
                obtained(blobs, stored=True)
            else:
                self._fetcher.get_all(wanted, trial.scope, obtained, [self._holder(case)] if juror else [])

        trial.fetching = True
        return trial.scope.run(ReadBlobs([name for name, _ in wanted]), looked)

    def _judge(self, key: bytes, accusation: Accusation, trial: _Trial, blobs: list[Blob]) -> None:
        ctx = self._ctx

        def vote(gap: float) -> None:
            finding = evidence.finding_for(gap, ctx.view.run.calibration)
            signature = ctx.options.identity.bls_sign(ctx.view.domain.ballot(key, finding))
            trial.ballot, trial.blobs = Ballot(key, finding, signature), []
            self._on_change()

        def weigh(gradient: NDArray[np.float32] | None) -> None:
            if gradient is None and accusation.charge is Charge.GRADIENT:
                trial.judging = False
            else:
                trial.scope.run(Measure(ctx.view, accusation, blobs, gradient), vote)

        trial.judging = True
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

                def recomputed(gradient: NDArray[np.float32] | None) -> None:
                    if gradient is not None:
                        self.examine(accusation, [Blob(digest(part), part)], gradient=gradient)

                ctx.forever.run(_recomputation(accusation.statement), recomputed)

        self.examine(
            Accusation(tile.height, Charge.TILE, signed, attestation=attestation), [bundle], check_gradient
        )


def _recomputation(signed: Signed) -> Recompute:
    given = read_as(signed, Input)
    return Recompute(given.step, signed.signer, given.effort, given.state_hash)
