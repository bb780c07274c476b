"""An owner's duty: clip a row's inputs into a tile, have it audited, and hand it to the committee."""

from collections.abc import Callable

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.jobs import Archive, Clipping, ClipTile
from swarmgrad.protocol.rules.attesters import Attesters
from swarmgrad.protocol.rules.cases import CHALLENGE_BLOCKS
from swarmgrad.protocol.rules.debts import is_overdue
from swarmgrad.protocol.step.gather import JITTER_SECONDS, Gather
from swarmgrad.protocol.types.blocks import Signed
from swarmgrad.protocol.types.messages import Abstain, Inspect
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import FINGERPRINT_BYTES, Attestation, Input, Tile

INPUT_SLACK = 1.0
SMALL_TILE_BYTES = 16 << 10
"""A smaller tile waits for its attestation, so that both go out in one packet."""


def keep_residue(stage: Stage, made: Clipping) -> None:
    """For the next tile. The ledger will know it by its fingerprint alone."""
    if made.residue and made.outcome.residue:
        residue = Blob(made.outcome.residue[:FINGERPRINT_BYTES], made.residue)
        stage.ctx.hold(residue, stage.height + CHALLENGE_BLOCKS)


class TileOwner:
    def __init__(self, stage: Stage, row: int, column: int, refuted: Callable[[Signed], bool]) -> None:
        """`refuted` tells whether an input is known to be wrong."""
        self._stage, self._row, self._column, self._refuted = stage, row, column, refuted
        ctx = stage.ctx
        self._senders = stage.view.dues.senders(row, column) - stage.view.benched
        # A guest's link is made for the occasion, and may not come up at all.
        awaited = self._senders & {*stage.grid.row_members[row], *ctx.links, ctx.me}
        self._inputs: dict[PeerId, tuple[Signed, Blob]] = {}
        self.gather = Gather(ctx, stage.scope, "input", sorted(awaited), INPUT_SLACK, self._clip)
        self._attesters = Attesters(stage.view, row, column)
        self._asked: dict[PeerId, float] = {}
        self._tile: Signed | None = None
        self._unsent: Blob | None = None
        self._attestations: dict[PeerId, Signed] = {}
        carries = stage.view.state.carries
        due = carries.of_tile(ctx.me, row, column)
        self._carry = ctx.held(due) if due else None
        self._barred = not (self._carry or carries.admits(ctx.me, row, column, None))
        """I have lost a second residue too soon, so the column would refuse my tile."""
        if self._carry:
            ctx.hold(self._carry, stage.height + CHALLENGE_BLOCKS)
        elif self._barred:
            self._abstain()

    def on_input(self, signed: Signed, given: Input, blob: Blob) -> None:
        stage = self._stage
        fits = given.digest == blob.digest and blob.size == stage.codec.size("input")
        if signed.signer not in self._senders or not (fits and stage.admits([signed], self._column)):
            return
        stage.verify(signed, given)
        if not self.gather.closed:
            self._inputs.setdefault(signed.signer, (signed, blob))
        self.gather.arrive(signed.signer, head_start=is_overdue(given.step, stage.step))

    def excuse(self, sender: PeerId) -> None:
        """No input will come from this peer."""
        hopeful = not self.gather.hopeless
        self.gather.excuse(sender)
        if hopeful and self.gather.hopeless:
            self._abstain()

    def _abstain(self) -> None:
        stage = self._stage
        stage.post(stage.grid.column_members[self._column], Abstain(stage.height, (self._row, self._column)))

    def _clip(self) -> None:
        stage, ctx = self._stage, self._stage.ctx
        stage.mark("inputs")
        if self._barred:
            return
        carry = self._carry
        inputs = [self._inputs.pop(peer) for peer in sorted(self._inputs)]
        inputs = [(signed, blob) for signed, blob in inputs if not self._refuted(signed)]
        if not inputs:
            self._abstain()
            return
        statements = tuple(signed for signed, _ in inputs)

        def publish(result: Clipping) -> None:
            bundle = result.parts[0]
            if len(inputs) > 1:
                ctx.unhurried.add(bundle.digest)
            for part in result.parts:
                ctx.hold(part, stage.height + CHALLENGE_BLOCKS)
            keep_residue(stage, result)
            radius = stage.view.reaches[self._column]
            tile = Tile(
                stage.height, stage.step, self._row, self._column, stage.grid.columns, radius,
                stage.model.state_hash, statements, bundle.digest, result.outcome,
                carry.digest if carry else None,
            )  # fmt: skip
            signed = ctx.sign(tile)
            if ctx.options.archive:
                # Mine is the only archived copy, so it is on disk before a step can use the tile.
                stage.scope.run(Archive(stage.step, signed, bundle), lambda _: self._send(signed, result))
            else:
                self._send(signed, result)

        blobs = [blob for _, blob in inputs]
        stage.scope.run(
            ClipTile(stage.view, self._row, self._column, blobs, carry.data if carry else None), publish
        )

    def _send(self, tile: Signed, result: Clipping) -> None:
        stage, self._tile = self._stage, tile
        self._ask_auditor(tile, result.parts[0], result.bare)
        if result.blob.size > SMALL_TILE_BYTES:
            # Its auditor clips it anyway, and what that saves pays for the carry in the bundle.
            members = stage.grid.column_members[self._column]
            stage.post([peer for peer in members if peer not in self._asked], tile, result.blob)
        else:
            self._unsent = result.blob

    def _ask_auditor(self, tile: Signed, bundle: Blob, bare: Blob | None = None) -> None:
        """Ask as many more as would do, if none of those who are late ever answers.

        The first get the `bare` bundle if there is one, since they have most likely made its carry too.
        """
        stage, ctx = self._stage, self._stage.ctx
        untried = [peer for peer in self._attesters.line if peer not in self._asked]
        if self._attesters.suffice(self._attestations) or not untried:
            return
        for late in self._asked.keys() - self._attestations.keys():
            ctx.strike("attest", late)
        hoped = set(self._attestations)
        for auditor in sorted(untried, key=self._unreliability):
            if not self._attesters.suffice(hoped):
                hoped.add(auditor)
                self._asked[auditor] = ctx.now
                stage.post([auditor], Inspect(stage.height, tile), bare or bundle, relay=True)
        patience = JITTER_SECONDS + 2 * ctx.pace.typical("attest", stage.exchanging)
        stage.scope.after(patience, lambda: self._ask_auditor(tile, bundle))

    def _unreliability(self, peer: PeerId) -> tuple[bool, int]:
        ctx = self._stage.ctx
        if self._stage.view.lineup:
            # Each one that is passed over makes a line need more, and its substitute lacks the residue.
            return peer in ctx.down or ctx.is_tardy("attest", peer), 0
        return not ctx.is_lively(peer), ctx.strikes["attest", peer] + ctx.strikes["tile", peer]

    def on_attestation(self, signed: Signed, attestation: Attestation) -> None:
        """The owner passes it on, since an auditor behind NAT has no link to much of the column."""
        stage, ctx = self._stage, self._stage.ctx
        if self._tile and attestation.tile == self._tile.digest and signed.signer in self._asked:
            stage.verify(signed, attestation)
            asked = self._asked[signed.signer]
            ctx.forgive("attest", signed.signer, struck=asked < max(self._asked.values()))
            if self._attesters.suffice(self._attestations):
                return
            self._attestations[signed.signer] = signed
            if self._attesters.suffice(self._attestations):
                ctx.pace.record("attest", ctx.now - asked)
                members = stage.grid.column_members[self._column]
                # To myself as well: the auditor may have used up its own room in my column with false ones.
                for word in self._attestations.values():
                    stage.post(members, word)
                if self._unsent:
                    stage.post(members, self._tile, self._unsent)
