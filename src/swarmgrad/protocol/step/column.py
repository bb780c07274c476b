"""A committee member's duty in one column: audit a tile if drawn, hold the tiles, and recompute the slice."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache, partial

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.disputes.court import Court
from swarmgrad.protocol.effects import Urgency
from swarmgrad.protocol.jobs import Clipping, ClipSlice, ClipTile, RemakeTile, SaveBlobs
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.rules import carries, confirmations, radius
from swarmgrad.protocol.rules.attesters import Attesters
from swarmgrad.protocol.rules.cases import CHALLENGE_BLOCKS
from swarmgrad.protocol.rules.evidence import bundle_size, recipe_for, split
from swarmgrad.protocol.step.gather import JITTER_SECONDS, MOST, Gather
from swarmgrad.protocol.step.tiles import SMALL_TILE_BYTES, keep_residue
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Signed, SliceResult, require
from swarmgrad.protocol.types.messages import WantTile
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import (
    FINGERPRINT_BYTES,
    Accusation,
    Attestation,
    Charge,
    Claim,
    Holdings,
    Input,
    Plan,
    Recipe,
    Tile,
    TileList,
    plan_digest,
    read_as,
)

TILE_SLACK = 0.6
VERSIONS = 3
"""How many different tiles I keep for one row, besides a planned one."""


@dataclass
class HeldTile:
    signed: Signed
    tile: Tile


class Column:
    def __init__(
        self,
        stage: Stage,
        index: int,
        court: Court,
        fetcher: Fetcher,
        publish: Callable[[int, Blob], None],
        on_change: Callable[[], None],
    ) -> None:
        self._stage, self._court, self._on_change = stage, court, on_change
        self.index, self._publish, self._fetcher = index, publish, fetcher
        grid = stage.grid
        self.tiles: dict[bytes, HeldTile] = {}
        self._attesters = cache(lambda row: Attesters(stage.view, row, index))
        self._attestations: dict[tuple[int, bytes], dict[PeerId, Signed]] = {}
        """By row, whole digest and signer, so that no auditor can take the place of another's word."""
        self.ready: dict[int, bytes] = {}
        """For each row, the fingerprint of the first attested tile."""
        self.reported = False
        self.results: dict[bytes, tuple[Recipe, SliceResult] | None] = {}
        """By plan digest. None while the slice is being computed."""
        self._attested: dict[bytes, HeldTile] = {}
        self._versions: Counter[tuple[str, int]] = Counter()
        self._plan: TileList | None = None
        self._order: Plan | None = None
        """The whole plan, of which the above is my column's part."""
        self._report_due = False
        self._lost: set[int] = set()
        """Rows whose tiles nobody waits for."""
        self._owners = grid.owners(index)
        self._claimed = self._published = b""
        """The plan digests of the last slice that I have claimed, and of the last that I have sent out."""
        self.gather = Gather(
            stage.ctx, stage.scope, "tile", sorted(set(self._owners)), TILE_SLACK, self._report_if_useful
        )
        if stage.training and (carry := stage.view.state.carries.of_slice(self.index)):
            members, size = grid.column_members[self.index], stage.codec.size("remainder")
            fetcher.get(carry, size, stage.scope, self._on_carry, members, exclusive=True)

    def _on_carry(self, blob: Blob) -> None:
        """I have the last slice's residue at once, unless I did not compute that slice."""
        stage = self._stage
        stage.ctx.hold(blob, stage.height + 1)
        if stage.ctx.options.archive:
            stage.ctx.forever.run(SaveBlobs("residue", stage.step, [blob]))
        self._compute()

    def well_formed(self, signed: Signed, tile: Tile) -> bool:
        """Whether a tile, of whichever column, belongs to this step."""
        stage, grid = self._stage, self._stage.grid
        wanted = stage.height, stage.step, grid.columns, stage.model.state_hash
        if (tile.height, tile.step, tile.columns, tile.state_hash) != wanted:
            return False
        if stage.view.reaches[tile.column : tile.column + 1] != (tile.radius,):
            return False
        on_grid = tile.column < grid.columns and tile.row < grid.rows
        if not on_grid or signed.signer != grid.owner(tile.row, tile.column):
            return False
        keeps = (tile.outcome.residue is not None) == carries.are_kept(grid.columns)
        if not (keeps and stage.view.state.carries.admits(signed.signer, tile.row, tile.column, tile.carry)):
            return False
        senders = {given.signer for given in tile.inputs}
        allowed = stage.view.dues.senders(tile.row, tile.column) - stage.view.benched
        return (
            len(senders) == len(tile.inputs) and senders <= allowed and stage.admits(tile.inputs, tile.column)
        )

    def _has_room(self, kind: str, row: int, fingerprint: bytes) -> bool:
        self._versions[kind, row] += 1
        return self._versions[kind, row] <= VERSIONS or (row, fingerprint) in (self._plan or ())

    def on_inspect(self, signed: Signed, bundle: Blob) -> None:
        stage, ctx, tile = self._stage, self._stage.ctx, read_as(signed, Tile)
        mine = tile.column == self.index and self.well_formed(signed, tile)
        if not mine or ctx.me not in self._auditors(tile.row):
            return
        stage.verify(signed, tile)
        if self._has_room("inspect", tile.row, b""):
            (self._inspect_rounds if stage.view.lineup else self._inspect)(signed, tile, bundle)

    def _inspect_rounds(self, signed: Signed, tile: Tile, sent: Blob) -> None:
        """I attest the same tile at each step, so I keep its residue and need not be sent that."""
        stage, whole = self._stage, bundle_size(self._stage.codec, tile)
        require(
            sent.size in (whole, len(tile.inputs) * stage.codec.size("input")), "a bundle of a wrong size"
        )
        parts, carry = split(stage.codec, sent.data, len(tile.inputs))
        if tile.carry and sent.size < whole:
            if (kept := stage.ctx.held(tile.carry)) is None:
                again = partial(self._inspect_rounds, signed, tile)
                self._fetcher.get(tile.bundle, whole, stage.scope, again, [signed.signer], exclusive=True)
                return
            stage.ctx.hold(kept, stage.height + CHALLENGE_BLOCKS)  # It is due again if this tile goes unused.
            carry = memoryview(kept.data)

        def made(result: Clipping) -> None:
            keep_residue(stage, result)
            if result.parts[0].digest == tile.bundle:
                self._inspect(signed, tile, result.parts[0])

        inputs = [Blob(b"", part) for part in parts]
        stage.ctx.forever.run(ClipTile(stage.view, tile.row, tile.column, inputs, carry), made)

    def _inspect(self, signed: Signed, tile: Tile, bundle: Blob) -> None:
        stage, ctx = self._stage, self._stage.ctx
        require(bundle.digest == tile.bundle, "not the bundle of this tile")
        require(bundle.size == bundle_size(stage.codec, tile), "a bundle of the wrong size")

        def attest() -> None:
            # Auditors ask me as well, so an owner can neither hide these inputs nor lose them in a crash.
            parts, carry = split(stage.codec, bundle.data, len(tile.inputs))
            inputs = [
                Blob(read_as(given, Input).digest, part)
                for given, part in zip(tile.inputs, parts, strict=True)
            ]
            for blob in inputs:
                ctx.hold(blob, stage.height)
            if len(inputs) > 1 or carry:
                ctx.hold(bundle, stage.height)
                ctx.unhurried.add(bundle.digest)
            stage.post(
                [signed.signer],
                ctx.sign(Attestation(stage.height, tile.row, tile.column, signed.digest)),
                relay=True,
            )

        def remade(blob: Blob | None) -> None:
            if blob is None:
                return self._court.examine(Accusation(stage.height, Charge.TILE, signed), [bundle], attest)
            if blob.size > SMALL_TILE_BYTES and stage.scope.open:
                ctx.send([ctx.me], signed, blob)
            return attest()

        # A lie is worth finding even once the height is over.
        ctx.forever.run(RemakeTile(stage.view, tile, bundle), remade)

    def _auditors(self, row: int) -> list[PeerId]:
        return self._attesters(row).line

    def on_tile(self, signed: Signed, tile: Tile, blob: Blob) -> None:
        stage, fingerprint = self._stage, signed.digest[:FINGERPRINT_BYTES]
        if fingerprint in self.tiles or tile.column != self.index or not self.well_formed(signed, tile):
            return
        stage.verify(signed, tile)
        fits = blob.digest == tile.outcome.digest and blob.size == stage.codec.size("tile")
        if fits and self._has_room("tile", tile.row, fingerprint):
            stage.ctx.hold(blob, stage.height)
            self.tiles[fingerprint] = HeldTile(signed, tile)
            self._complete(fingerprint)

    def on_attestation(self, sender: PeerId, signed: Signed, attestation: Attestation) -> None:
        stage, row, fingerprint = self._stage, attestation.row, attestation.tile[:FINGERPRINT_BYTES]
        known = self._attestations.get((row, attestation.tile), {})
        if row >= stage.grid.rows or signed.signer in known or signed.signer not in self._auditors(row):
            return
        if self._attesters(row).suffice(known):
            return
        stage.verify(signed, attestation)
        # Counted by who brings it, or an auditor could use up the room for the one that the owner passes on.
        if self._has_room(f"attestation of {signed.signer} from {sender}", row, fingerprint):
            self._attestations[row, attestation.tile] = known | {signed.signer: signed}
            self._complete(fingerprint)

    def close(self) -> None:
        """A height's parts refer to each other, so these would wait long for the garbage collector."""
        for held in self.tiles, self._attested, self.ready:
            held.clear()

    @property
    def ready_tiles(self) -> list[HeldTile]:
        return [self.tiles[fingerprint] for fingerprint in self.ready.values()]

    def attestation_of(self, held: HeldTile) -> Signed | None:
        return next(iter(self._attestations_of(held)), None)

    def _attestations_of(self, held: HeldTile) -> list[Signed]:
        """None until they suffice."""
        known = self._attestations.get((held.tile.row, held.signed.digest), {})
        return list(known.values()) if self._attesters(held.tile.row).suffice(known) else []

    def _complete(self, fingerprint: bytes) -> None:
        stage, held = self._stage, self.tiles.get(fingerprint)
        if held is None or fingerprint in self._attested or not self.attestation_of(held):
            return
        self._attested[fingerprint] = held
        self.ready.setdefault(held.tile.row, fingerprint)
        self._account_for(held.signed.signer)
        if self._plan is not None:
            self._compute()
        elif len(self.ready) == stage.grid.rows:
            self.report()
        elif self.reported and not self._report_due:
            self._report_due = True
            stage.scope.after(JITTER_SECONDS + stage.exchanging / 4, self.report)
        elif self.gather.closed and not self.reported:
            self._report_if_useful()
        elif self.moving_on and not self.reported:
            delay = JITTER_SECONDS + TILE_SLACK * stage.elapsed
            stage.scope.after(delay, partial(self._report_if_dry, len(self.ready)))
        self._on_change()

    def _report_if_dry(self, tiles: int) -> None:
        """A few owners may each lack one tile of many, so that none of them ever counts as arrived."""
        if tiles == len(self.ready) and not self.reported:
            self._report_if_useful()

    def _account_for(self, owner: PeerId) -> None:
        rows = [row for row, peer in enumerate(self._owners) if peer == owner]
        if all(row in self.ready or row in self._lost for row in rows):
            self.gather.arrive(owner) if any(row in self.ready for row in rows) else self.excuse(owner)

    def excuse(self, owner: PeerId) -> None:
        """No tile will come from this owner."""
        self.gather.excuse(owner)
        if self.gather.exhausted and not self.reported:
            self.report()

    def write_off(self) -> None:
        """Stop waiting for each tile whose senders, or possible auditors, are all gone."""
        stage, ctx, grid = self._stage, self._stage.ctx, self._stage.grid
        gone = ctx.down.union(filter(ctx.is_silent, grid.column_voters[self.index]))
        for row in range(grid.rows) if gone or stage.view.lineup else ():
            if stage.view.dues.senders(row, self.index) <= gone or gone.issuperset(self._auditors(row)):
                self.give_up(row)

    def give_up(self, row: int) -> None:
        """No tile will come for this row."""
        self._lost.add(row)
        self._account_for(self._owners[row])

    @property
    def _has_contributors(self) -> bool:
        inputs = sum(len(self.tiles[name].tile.inputs) for name in self.ready.values())
        return inputs >= self._stage.view.min_contributors

    @property
    def moving_on(self) -> bool:
        """Most of the tiles are here, or half of them are and would do for a step."""
        surplus = 2 * len(self.ready) - self._stage.grid.rows
        return surplus > 0 or (surplus == 0 and self._has_contributors)

    def _report_if_useful(self) -> None:
        """A leader gives up on too few contributors or rows, so with no more I wait for the other tiles."""
        stage = self._stage
        covered = len(self.ready)
        enough = self._has_contributors and 3 * covered > stage.grid.rows
        if enough or covered >= MOST * stage.grid.rows or self.gather.exhausted:
            self.report()

    def report(self) -> None:
        """After a plan, only a new round makes a report worth sending."""
        self._report_due = False
        if self._plan is None or not self.reported:
            self.reported = True
            self._refresh_report()
            self._on_change()

    def enter_round(self) -> None:
        """An owner's last rows may have no live sender. Behind NAT I cannot know, until a round fails."""
        stage = self._stage
        if self.reported:
            self._refresh_report()
        elif stage.setbacks and self.ready:
            delivering = {self._owners[row] for row in self.ready}
            if self.gather.outstanding <= delivering:
                self._report_if_useful()

    def _refresh_report(self) -> None:
        self._stage.tell_leader(Holdings(self._stage.height, self.index, self._holdings), self.index)
        self._compute()

    @property
    def _holdings(self) -> TileList:
        return tuple(sorted(self.ready.items()))

    def on_plan(self, order: Plan) -> None:
        stage = self._stage
        plan = order.columns[self.index]
        rows = [row for row, _ in plan]
        if not rows or rows != sorted(set(rows)) or rows[-1] >= stage.grid.rows:
            return
        if order.afresh and not stage.view.state.carries.may_lose(carries.COLUMNS):
            return
        self._order = order
        if plan == self._plan:
            self._compute()
            return
        self._plan, self.reported = plan, True
        self._compute()
        self._pull(plan, attempt=0)

    def _pull(self, plan: TileList, attempt: int) -> None:
        """Ask the column for planned tiles that I lack, at first only for those that are not on their way."""
        stage, ctx = self._stage, self._stage.ctx
        lacking = [fingerprint for _, fingerprint in plan if fingerprint not in self._attested]
        if plan != self._plan or not lacking:
            return
        peers = [peer for peer in stage.grid.column_members[self.index] if ctx.is_lively(peer)]
        coming = {digest[:FINGERPRINT_BYTES] for _, digest in self._attestations}
        for fingerprint in lacking:
            if peers and (attempt or fingerprint not in coming):
                ctx.send([ctx.random.choice(peers)], WantTile(stage.height, fingerprint))
        stage.scope.after(JITTER_SECONDS + stage.exchanging / 4, lambda: self._pull(plan, attempt + 1))

    def serve(self, peer: PeerId, fingerprint: bytes, lane: Urgency) -> None:
        ctx = self._stage.ctx
        if held := self._attested.get(fingerprint):
            for attestation in self._attestations_of(held):
                ctx.send([peer], attestation)
            ctx.send([peer], held.signed, ctx.held(held.tile.outcome.digest), lane, self._stage.expiry)

    @property
    def _aim(self) -> tuple[TileList, bool] | None:
        """The tiles to clip, and whether afresh. Once all that I awaited are in, I expect their plan."""
        if self._order:
            return self._order.columns[self.index], self._order.afresh
        foreseeable = self.reported and self.gather.complete and self._has_contributors
        return (self._holdings, False) if foreseeable else None

    def _announce(self, key: bytes) -> None:
        """A slice that lacks a tile is sent out only once it is planned, since that tile may yet come."""
        stage, made = self._stage, self.results[key]
        if made and key != self._claimed:
            self._claimed = key
            stage.tell_leader(Claim(stage.height, self.index, key, made[1]), self.index)
        likely = made and (self._order or len(made[0].tiles) + len(self._lost) >= stage.grid.rows)
        if made and likely and key != self._published and (blob := stage.ctx.held(made[1].outcome.digest)):
            self._published = key
            self._publish(self.index, blob)

    def _compute(self) -> None:
        stage, ctx, aim = self._stage, self._stage.ctx, self._aim
        if aim is None:
            return
        plan, afresh = aim
        if (key := plan_digest(plan, afresh=afresh)) in self.results:
            self._announce(key)
            return
        held = [self._attested.get(fingerprint) for _, fingerprint in plan]
        tiles = [
            item.tile for item, (row, _) in zip(held, plan, strict=True) if item and item.tile.row == row
        ]
        if len(tiles) < len(plan):
            return
        recipe = recipe_for(stage.view, tiles, afresh=afresh)
        if recipe.carry and not ctx.held(recipe.carry):
            return
        self.results[key] = None

        def claim(clipping: Clipping) -> None:
            blob, outcome = clipping.blob, clipping.outcome
            if clipping.residue and outcome.residue:
                ctx.hold(Blob(outcome.residue, clipping.residue), stage.height + 1)
            residues = b"".join((tile.outcome.residue or b"")[:FINGERPRINT_BYTES] for tile in tiles)
            bare = bitmap.pack(tile.row for tile in tiles if not tile.carry)
            rows = bitmap.pack(tile.row for tile in tiles)
            contributors = bitmap.pack(given.signer for tile in tiles for given in tile.inputs)
            measured = (([given.signer for given in tile.inputs], tile.outcome.lengths) for tile in tiles)
            lengths = radius.report(stage.view.sampled, measured)
            inputs = confirmations.summary(stage.view, (given for tile in tiles for given in tile.inputs))
            result = SliceResult(
                rows, contributors, recipe.digest, outcome, lengths, residues, bare, bool(recipe.carry),
                inputs,
            )  # fmt: skip
            self.results[key] = recipe, result
            ctx.hold(blob, stage.height)
            stage.mark("slice")
            self._compute()
            self._on_change()

        stage.scope.run(ClipSlice(stage.view, recipe, self._blobs(recipe)), claim)

    def _blobs(self, recipe: Recipe) -> list[Blob]:
        return [blob for digest in recipe.parts if (blob := self._stage.ctx.held(digest))]

    def confirms(self, result: SliceResult) -> bool:
        return any(mine and mine[1] == result for mine in self.results.values())

    def on_claim(self, signed: Signed, claim: Claim) -> None:
        """A claim that differs from mine on the same recipe is a provable lie."""
        mine = self.results.get(claim.plan)
        if mine and mine[1].recipe == claim.result.recipe and mine[1].outcome != claim.result.outcome:
            self._stage.verify(signed, claim)
            if self._has_room("claim", signed.signer, b""):
                accusation = Accusation(self._stage.height, Charge.SLICE, signed, recipe=mine[0])
                self._court.examine(accusation, self._blobs(mine[0]))
