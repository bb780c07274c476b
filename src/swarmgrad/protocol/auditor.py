"""The secret audit of one gradient. Nobody learns its target until the target's tile is sealed."""

import numpy as np
from numpy.typing import NDArray

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import Blob, derive
from swarmgrad.errors import Invalid
from swarmgrad.protocol import evidence
from swarmgrad.protocol.column import Column, HeldTile
from swarmgrad.protocol.court import Court
from swarmgrad.protocol.fetch import Fetcher
from swarmgrad.protocol.jobs import Recompute
from swarmgrad.protocol.run import FULL_EFFORT, PeerId
from swarmgrad.protocol.stage import Stage
from swarmgrad.protocol.statements import FINGERPRINT_BYTES, Accusation, AuditNote, Charge

SECOND_AUDIT_SHARE = 0.5
"""How often an auditor also recomputes the whole tile, in case its first auditor was friendly."""


class Auditor:
    """It outlives its height by one block, so that a hasty commit does not cancel an audit."""

    def __init__(self, stage: Stage, column: Column, court: Court, fetcher: Fetcher) -> None:
        self._stage, self._column, self._court, self._fetcher = stage, column, court, fetcher
        ctx = stage.ctx
        self._scope = ctx.forever.child()
        self._ticket = ctx.options.identity.bls_sign(stage.view.ticket_message)
        self._secret = derive("audit", ctx.options.secret, stage.height)
        self._target: PeerId | None = None
        self._effort = FULL_EFFORT
        self._gradient: NDArray[np.float32] | None = None
        self._found: tuple[HeldTile, int] | None = None
        self._input: Blob | None = None
        self._attempt = self._scope.child()
        self._withheld = False

    @property
    def drawn(self) -> bool:
        stage = self._stage
        return stage.ctx.me in stage.grid.voters and stage.view.is_drawn(self._ticket, stage.round)

    def review(self) -> None:
        """Call at the start, and whenever tiles arrive or the round changes."""
        stage = self._stage
        if self._found or not self.drawn:
            return None
        present = {given.signer for held in self._column.tiles.values() for given in held.tile.inputs}
        if self._target is None or (self._column.reported and present and self._target not in present):
            self._choose(present if self._column.reported else set(stage.grid.place) - stage.view.benched)
        for held in self._column.tiles.values():
            for index, given in enumerate(held.tile.inputs):
                if given.signer == self._target:
                    return self._request(held, index)
        return None

    def _choose(self, peers: set[PeerId]) -> None:
        stage, me = self._stage, self._stage.ctx.me
        alone = len(stage.grid.place) - len(stage.view.benched) < 3
        choices = sorted(peers - {me}) or ([me] if alone else [])
        newcomers = [peer for peer in choices if peer not in stage.grid.voters]
        if newcomers and draws.below(2, derive("newcomer", self._secret)):
            choices = newcomers
        if choices:
            self._target = choices[draws.below(len(choices), self._secret)]
            self._recompute(self._target, FULL_EFFORT)

    def _recompute(self, target: PeerId, effort: int) -> None:
        def recomputed(gradient: NDArray[np.float32] | None) -> None:
            self._gradient = gradient
            self._compare()

        self._attempt.close()
        self._attempt, self._gradient, self._effort = self._scope.child(), None, effort
        self._attempt.run(
            Recompute(self._stage.step, target, effort, self._stage.model.state_hash), recomputed
        )

    def _request(self, held: HeldTile, index: int) -> None:
        stage, tile, owner = self._stage, held.tile, held.signed.signer
        self._found = held, index
        size = stage.codec.size("input")
        try:
            given = evidence.check_input(stage.view, tile.inputs[index], tile)
        except Invalid:
            # The owner has listed an input that nobody signed, and its bundle will prove the tile wrong.
            return self._second_audit(held)
        if given.effort != self._effort:
            self._recompute(tile.inputs[index].signer, given.effort)

        def obtained(blob: Blob) -> None:
            self._input, self._withheld = blob, False
            self._compare()
            if draws.fraction(derive("second", self._secret)) < SECOND_AUDIT_SHARE and not stage.view.alert:
                self._second_audit(held)

        self._withheld = True
        return self._fetcher.get(given.digest, size, self._scope, obtained, [owner], exclusive=True)

    def _second_audit(self, held: HeldTile) -> None:
        def obtained(bundle: Blob) -> None:
            self._withheld = False
            attestation = self._column.attestations.get(held.signed.digest[:FINGERPRINT_BYTES])
            self._court.reaudit(held.signed, attestation, bundle)

        self._withheld = True
        size = len(held.tile.inputs) * self._stage.codec.size("input")
        self._fetcher.get(held.tile.bundle, size, self._scope, obtained, [held.signed.signer], exclusive=True)

    def _compare(self) -> None:
        stage, blob, gradient = self._stage, self._input, self._gradient
        if self._found is None or blob is None or gradient is None:
            return
        self._input = self._gradient = None
        signed = self._found[0].tile.inputs[self._found[1]]

        def passed() -> None:
            if stage.scope.open:
                stage.tell_leader(AuditNote(stage.height, self._ticket, signed.signer))

        self._court.examine(Accusation(stage.height, Charge.GRADIENT, signed), [blob], passed, gradient)

    def retire(self) -> None:
        """An owner that has kept its inputs from me is challenged to show them to others."""
        self._scope.after(4 * self._stage.ctx.step_seconds, self._scope.close)
        if self._found and self._withheld:
            held, index = self._found
            self._court.file(Accusation(self._stage.height, Charge.WITHHOLDING, held.signed, suspect=index))
