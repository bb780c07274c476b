"""Abuse of a duty: owning a tile, recomputing a slice, auditing or judging."""

from collections.abc import Iterable
from dataclasses import replace
from typing import Any, ClassVar

import numpy as np
from msgspec import structs

from swarmgrad.crypto.hashing import Blob, Buffer
from swarmgrad.lab.attacks.base import Attack
from swarmgrad.lab.attacks.gradients import Size, drift_direction
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.numeric.codec import Clipped
from swarmgrad.protocol.core_jobs import Job
from swarmgrad.protocol.detector import Duty
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.jobs import Clipping, ClipSlice, ClipTile, Contribution
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.training.attesters import Attesters
from swarmgrad.protocol.rules.trials import evidence
from swarmgrad.protocol.types.commits import Vote
from swarmgrad.protocol.types.messages import Inspect
from swarmgrad.protocol.types.net_messages import Give
from swarmgrad.protocol.types.records import Signed, Statement
from swarmgrad.protocol.types.statements import (
    FINGERPRINT_BYTES,
    Attestation,
    Checked,
    EntryBatch,
    Holdings,
    Tile,
)


def _invented_tile(view: View, column: int, scale: float) -> Clipped:
    codec = view.codec()
    push = codec.encode(drift_direction(view.run) * (scale * view.gauges.whole), b"invented")[column]
    return codec.tile(column, [push], scale * view.radii[column], b"invented")


def swap(result: Clipping, invented: Clipped) -> Clipping:
    outcome = structs.replace(evidence.outcome_of(invented), residue=result.outcome.residue)
    return replace(result, blob=Blob(outcome.digest, invented.data), outcome=outcome)


class BadTile(Attack):
    """Signs a tile that does not follow from its inputs."""

    scale: Size = 1.0
    """The false tile's length, in radii."""

    def result(self, job: Job[Any], result: Any) -> Any:
        if isinstance(job, ClipTile):
            return swap(result, _invented_tile(job.view, job.column, self.scale))
        return result


class BadSlice(Attack):
    """Claims, and serves along its row, a slice that does not follow from the planned tiles."""

    def result(self, job: Job[Any], result: Any) -> Any:
        if not isinstance(job, ClipSlice):
            return result
        view, column = job.view, job.recipe.column
        tile = _invented_tile(view, column, 1).data
        return swap(result, view.codec().slice(column, [tile], [1], view.radii[column], b"invented"))


def ask_allies_first(attack: Attack) -> None:
    """The honest code turns to the most reliable of a tile's attesters."""
    for peer in attack.victims:
        attack.ctx.detector.blame(Duty(peer, "being honest"), attack.ctx.exchanges)


class _OwnTileLiar(Attack):
    """Flips its gradient only in the slice that it clips itself, so no honest owner ever holds the lie."""

    def start(self) -> None:
        self.true_inputs: list[Buffer] = []

    def inputs(self, packed: list[Buffer], view: View) -> list[Buffer]:
        row, column = view.grid.place[self.ctx.me]
        if view.grid.owner(row, column) != self.ctx.me:
            return packed
        self.true_inputs = packed
        lie = view.codec().encode(drift_direction(view.run) * np.float32(view.gauges.whole / 2), b"invented")
        return [*packed[:column], lie[column], *packed[column + 1 :]]


class Hoard(_OwnTileLiar):
    """Lies in its own tile, and gives the inputs to nobody who asks for them."""

    punishable: ClassVar[bool] = False
    careful: bool = True
    """It lies only when an ally is among its first two attesters. An honest one would show the inputs."""

    def on_height(self) -> None:
        ask_allies_first(self)

    def _has_friendly_attester(self, view: View) -> bool:
        place = view.grid.place.get(self.ctx.me)
        return place is not None and not self.allies.isdisjoint(Attesters(view, *place).line[:2])

    def inputs(self, packed: list[Buffer], view: View) -> list[Buffer]:
        return (
            super().inputs(packed, view) if self._has_friendly_attester(view) or not self.careful else packed
        )

    def sends(self, send: Send) -> Iterable[Send]:
        if isinstance(send.message, Inspect) and self._has_friendly_attester(self.ctx.view):
            return [replace(send, to=[peer for peer in send.to if peer in self.allies])]
        return [] if isinstance(send.message, Give) else [send]


class Decoy(_OwnTileLiar):
    """Shows its column a clean tile first, to use up its attesters, and then the poisoned one."""

    def sends(self, send: Send) -> Iterable[Send]:
        tile = statement_in(send.message)
        if not isinstance(tile, Tile) or len(send.to) < 2 or not (decoy := self._clean_version(tile)):
            return [send]
        return [replace(send, message=decoy[0], blob=decoy[1]), send]

    def _clean_version(self, tile: Tile) -> tuple[Signed, Blob] | None:
        ctx, signers = self.ctx, [given.signer for given in tile.inputs]
        bundle, view = ctx.blobs.held(tile.bundle), self.ctx.view
        if ctx.me not in signers or not bundle or not self.true_inputs or tile.height != view.opened:
            return None
        given, carry = evidence.split(view.codec(), bundle.data, len(signers))
        parts: list[Buffer] = list(given)
        inputs, mine = list(tile.inputs), signers.index(ctx.me)
        true = Contribution.of(view.codec(), gradients.signed(view, inputs[mine]), self.true_inputs)
        clean = true.inputs[tile.column]
        parts[mine], inputs[mine] = clean.data, self.sign_as_twin(true.statement(tile.height, tile.column))
        bundle = Blob.of(b"".join([*parts, carry or b""]))
        for blob in bundle, clean:
            ctx.blobs.hold(blob, tile.height + 4)
        place = tile.height, tile.row, tile.column
        clipped = evidence.clip(view.codec(), place, parts, tile.radius, carry)
        outcome = evidence.outcome_of(clipped)
        decoy = structs.replace(tile, inputs=tuple(inputs), bundle=bundle.digest, outcome=outcome)
        return self.sign_as_twin(decoy), Blob(outcome.digest, clipped.data)


class Accomplice(Attack):
    """Does nothing but cover for its allies, as checker, juror, relay and leader."""

    punishable: ClassVar[bool] = False


class Idle(Attack):
    """Never attests a tile, reports a check or casts a ballot."""

    punishable: ClassVar[bool] = False

    def sends(self, send: Send) -> Iterable[Send]:
        return [] if isinstance(statement_in(send.message), Attestation | Checked | EntryBatch) else [send]


class FalseReports(Attack):
    """Tells each leader at once that it holds tiles that do not exist, and spoils its votes' signatures."""

    punishable: ClassVar[bool] = False

    def on_height(self) -> None:
        view = self.ctx.view
        phantoms = tuple((row, bytes(FINGERPRINT_BYTES)) for row in range(view.grid.rows))
        for column in view.grid.columns_of(self.ctx.me):
            self.tell_leaders(Holdings(view.opened, column, phantoms))

    def statement(self, statement: Statement) -> Statement:
        if isinstance(statement, Vote):
            return structs.replace(statement, signature=self.ctx.options.identity.bls_sign(b"spoiled"))
        return statement


class Squat(Attack):
    """Attests each tile under another row at once, so that its column may ignore the true attestation."""

    punishable: ClassVar[bool] = False

    def hears(self, received: Received) -> bool:
        ctx, signed, tile = self.ctx, received.message, statement_in(received.message)
        if isinstance(signed, Signed) and isinstance(tile, Tile) and ctx.seated:
            view = self.ctx.view
            grid = view.grid
            column = tile.column % grid.columns
            for row in set(range(grid.rows)) - {tile.row}:
                if ctx.me in Attesters(view, row, column).line:
                    false = ctx.sign(Attestation(tile.height, row, column, signed.digest))
                    self.send(grid.column_members[column], false)
        return True
