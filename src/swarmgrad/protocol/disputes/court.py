"""My part in accusations: making them, and the jury duty and exhibits that follow from anybody's."""

from collections.abc import Callable

from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.protocol.context import Context
from swarmgrad.protocol.disputes.exhibits import Exhibits
from swarmgrad.protocol.disputes.health import Health
from swarmgrad.protocol.disputes.juror import Juror, recomputation
from swarmgrad.protocol.disputes.weighing import weigh
from swarmgrad.protocol.jobs import SaveBlobs
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.trials import cases, evidence
from swarmgrad.protocol.rules.trials.claims import Claim, Expected
from swarmgrad.protocol.types.blocks import Finding, Signed
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Accusation, Charge, Tile, read_as

MAX_PENDING = 8
"""The accusations that I keep offering to leaders."""
DOUBT_STEPS = 32
"""For so long after a near miss I seek out its peer in my audits, and accuse it of any other."""


class Court:
    def __init__(self, ctx: Context, fetcher: Fetcher, on_change: Callable[[], None]) -> None:
        self._ctx, self._on_change = ctx, on_change
        self._pending: list[Signed] = []
        self.caught: set[PeerId] = set()
        """Those whose gradients I have found wrong myself."""
        self._near_misses: dict[PeerId, int] = {}
        """The step of the last that I have seen of each peer."""
        self.exhibits = Exhibits(ctx, fetcher)
        self.health = Health(ctx, on_change)
        self.juror = Juror(ctx, self.exhibits, self.health, on_change, self._follow_up)

    def examine(
        self,
        accusation: Accusation,
        blobs: list[Blob],
        if_innocent: Callable[[], None] | None = None,
        expected: Expected | None = None,
    ) -> None:
        """Check a would-be accusation, and make it only if I could not be wrong about it."""
        ctx, view = self._ctx, self._ctx.view

        def found(finding: Finding) -> None:
            excused = finding is Finding.NEAR and self._excuses(accusation)
            if finding is not Finding.INNOCENT and not excused:
                try:
                    evidence.check_form(view, accusation)
                except Invalid:
                    # What is wrong only for want of a member could be right by the time of its trial.
                    return
                ctx.note("suspect", peer=accusation.statement.signer, charge=accusation.charge.name.lower())
                if accusation.charge is Charge.GRADIENT:
                    self.caught.add(accusation.statement.signer)
                made = replace(accusation, gross=finding is Finding.GUILTY)
                # Jurors will come for the exhibits, and a case without them counts against me.
                for blob in blobs:
                    ctx.blobs.hold(blob, ctx.view.height + 2)
                if blobs:
                    ctx.forever.run(SaveBlobs("evidence", ctx.view.height, blobs), lambda _: self.file(made))
                else:
                    self.file(made)
            elif if_innocent:
                if_innocent()

        weigh(self.health, ctx.forever, Claim(view, accusation, blobs, expected, accusing=True), found)

    @property
    def doubted(self) -> set[PeerId]:
        """Those in whose work I have lately seen a near miss."""
        now = self._ctx.view.state.training.step
        return {peer for peer, step in self._near_misses.items() if now < step + DOUBT_STEPS}

    def _excuses(self, accusation: Accusation) -> bool:
        """One near miss is as likely my own machine's rounding as the other's, so it takes a second."""
        peer, step = accusation.statement.signer, gradients.disputed(accusation)[0].step
        again = peer in self.doubted and step != self._near_misses[peer]
        self._near_misses[peer] = step
        return not again

    def keeps_out(self, given: Signed) -> bool:
        """One voter is no jury, so all that it can do with a liar is to leave its inputs unused."""
        return given.signer in self.caught and len(self._ctx.view.grid.voters) == 1

    def file(self, accusation: Accusation) -> None:
        self.carry(self._ctx.sign(accusation))

    def carry(self, signed: Signed) -> None:
        """Offer an accusation to every leader until one takes it."""
        self._pending = [*self._pending[1 - MAX_PENDING :], signed]
        self._on_change()

    def accusations(self) -> list[Signed]:
        """Those that the next block could take, or else why I make none. The rest wait."""
        # Each peer has an order of its own, so that many who have found the same liars accuse them all.
        pending = sorted(self._pending, key=lambda signed: signed.digest)
        wanted = [*self.health.report(), *(pending if self.health.fit else ())]
        return [signed for signed in wanted if self._admissible(signed)]

    def _admissible(self, signed: Signed) -> bool:
        try:
            ledger.check_entry(self._ctx.view, signed)
        except Invalid:
            return False
        return True

    def review(self) -> None:
        """Call after each commit, before its step is applied."""
        self._pending = [signed for signed in self._pending if self._is_live(signed)]
        self.exhibits.review()
        self.juror.review()

    def _is_live(self, signed: Signed) -> bool:
        state, made = self._ctx.view.state, read_as(signed, Accusation)
        limit = cases.CHALLENGE_BLOCKS if made.charge is Charge.WITHHOLDING else cases.LIMITATION_BLOCKS
        moot = signed.digest in state.trials.cases or cases.is_moot(state, made)
        return not moot and state.height - made.height < limit

    def _follow_up(self, challenge: Accusation, bundle: Blob, dismiss: Callable[[], None]) -> None:
        """The audit that the challenger could not make is now mine.

        A wrong tile is no answer, since by now it may be too old to accuse.
        """
        self.reaudit(challenge.statement, None, bundle, challenge.suspect, dismiss)

    def reaudit(
        self,
        signed: Signed,
        attestation: Signed | None,
        bundle: Blob,
        suspect: int | None = None,
        if_right: Callable[[], None] = lambda: None,
    ) -> None:
        """Check a tile that has passed its first audit, and then the gradient behind one of its inputs."""
        ctx, tile = self._ctx, read_as(signed, Tile)

        def check_gradient() -> None:
            if_right()
            if suspect is not None and self.health.fit:
                part = evidence.split(ctx.view.codec(tile.columns), bundle.data, len(tile.inputs))[0][suspect]
                accusation = Accusation(tile.height, Charge.GRADIENT, tile.inputs[suspect])

                blobs = [Blob.of(part)] if evidence.exhibits(ctx.view, accusation) else []

                def recomputed(results: dict[int, Expected] | None) -> None:
                    if results:
                        self.examine(accusation, blobs, expected=results[tile.column])

                ctx.forever.run(recomputation(accusation), recomputed)

        self.examine(
            Accusation(tile.height, Charge.TILE, signed, attestation=attestation), [bundle], check_gradient
        )
