"""An attester's duty: recompute another member's tile from its inputs, and sign if it is right."""

from collections import defaultdict
from functools import partial

from swarmgrad.crypto.hashing import Blob
from swarmgrad.numeric.codec import Clipped
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.disputes.court import Court
from swarmgrad.protocol.jobs import Join, RemakeTile
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.rules.training.attesters import Attesters
from swarmgrad.protocol.rules.trials.evidence import bundle_size
from swarmgrad.protocol.step.column import well_formed
from swarmgrad.protocol.step.slicer import VERSIONS
from swarmgrad.protocol.step.tiles import SMALL_TILE_BYTES
from swarmgrad.protocol.types.blocks import Finding, Signed, require
from swarmgrad.protocol.types.messages import Part
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import (
    FINGERPRINT_BYTES,
    Accusation,
    Attestation,
    Charge,
    Input,
    Tile,
    read_as,
)


class Attester:
    """A bundle comes whole, or else in parts, which its owner passes on as it gets them."""

    def __init__(self, stage: Stage, court: Court) -> None:
        self._stage, self._court = stage, court
        self._requests = Quota(VERSIONS)
        self._parts: defaultdict[tuple[int, int], dict[bytes, Blob]] = defaultdict(dict)
        """For each row and column, by fingerprint."""
        self._waiting: dict[tuple[int, int], tuple[Signed, Tile, list[bytes]]] = {}
        """Tiles that have overtaken some of their parts, with the fingerprints of all."""

    def _is_mine(self, owner: PeerId, row: int, column: int) -> bool:
        stage = self._stage
        owned = (row, column) in stage.grid.tiles_owned(owner)
        return owned and stage.ctx.me in Attesters(stage.view, row, column).line

    def on_part(self, sender: PeerId, part: Part, blob: Blob) -> None:
        stage, place = self._stage, (part.row, part.column)
        known = place in self._parts and sender == stage.grid.owner(*place)
        if not (known or self._is_mine(sender, *place)):
            return
        fits = blob.size in (stage.codec.size("input"), stage.codec.size("carry"))
        if fits and len(self._parts[place]) <= len(stage.view.dues.senders(*place)):
            self._parts[place][blob.digest[:FINGERPRINT_BYTES]] = blob
            self._assemble(place)

    def on_inspect(self, signed: Signed, bundle: Blob | None) -> None:
        stage, tile = self._stage, read_as(signed, Tile)
        place = tile.row, tile.column
        if not (well_formed(stage, signed, tile) and self._is_mine(signed.signer, *place)):
            return
        stage.signatures.verify(signed, tile)
        if not self._requests.spend(place):
            return
        if bundle:
            self._check(signed, tile, bundle)
        else:
            names = [read_as(given, Input).digest[:FINGERPRINT_BYTES] for given in tile.inputs]
            self._waiting[place] = signed, tile, [*names, tile.carry] if tile.carry else names
            self._assemble(place)

    def _assemble(self, place: tuple[int, int]) -> None:
        if place in self._waiting and all(name in self._parts[place] for name in self._waiting[place][2]):
            (signed, tile, names), parts = self._waiting.pop(place), self._parts.pop(place)

            def joined(bundle: Blob) -> None:
                # A hostile owner's header may name true parts and another bundle.
                if bundle.digest == tile.bundle:
                    self._check(signed, tile, bundle)

            self._stage.scope.run(Join([parts[name] for name in names]), joined)

    def _check(self, signed: Signed, tile: Tile, bundle: Blob) -> None:
        stage = self._stage
        require(bundle.digest == tile.bundle, "not the bundle of this tile")
        require(bundle.size == bundle_size(stage.codec, tile), "a bundle of the wrong size")
        attest = partial(self._attest, signed, tile)

        def remade(made: Clipped | None) -> None:
            if made is None:
                return self._court.examine(Accusation(stage.height, Charge.TILE, signed), [bundle], attest)
            if len(made.data) > SMALL_TILE_BYTES and stage.scope.open:
                stage.ctx.send([stage.ctx.me], signed, Blob(tile.outcome.digest, made.data))
            return attest()

        # A lie is worth finding even once the height is over.
        stage.ctx.forever.run(RemakeTile(stage.view, tile, bundle), remade)

    def _attest(self, signed: Signed, tile: Tile, finding: Finding | None = Finding.INNOCENT) -> None:
        if finding is not Finding.INNOCENT:
            return
        stage, ctx = self._stage, self._stage.ctx
        attestation = Attestation(stage.height, tile.row, tile.column, signed.digest)
        stage.outbox.post([signed.signer], ctx.sign(attestation), relay=True)

    def close(self) -> None:
        self._parts.clear()
