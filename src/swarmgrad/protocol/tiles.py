"""An owner's duty: clip a row's inputs into a tile, have it audited, and hand it to the column."""

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol import evidence
from swarmgrad.protocol.blocks import Signed
from swarmgrad.protocol.cases import CHALLENGE_BLOCKS
from swarmgrad.protocol.gather import Gather
from swarmgrad.protocol.jobs import Archive, Clipping, ClipTile
from swarmgrad.protocol.messages import Chunk, Inspect
from swarmgrad.protocol.run import PeerId
from swarmgrad.protocol.stage import Stage
from swarmgrad.protocol.statements import FINGERPRINT_BYTES, Input, Tile

INPUT_SLACK = 1.0


class TileOwner:
    def __init__(self, stage: Stage, row: int) -> None:
        self._stage, self._row = stage, row
        ctx = stage.ctx
        self._senders = set(stage.grid.row_members[row]) - stage.view.benched
        self._inputs: dict[PeerId, tuple[Signed, Blob]] = {}
        self.gather = Gather(ctx, stage.scope, "input", sorted(self._senders), INPUT_SLACK, self._clip)
        self._served: set[PeerId] = set()
        self._made: tuple[Signed, Clipping] | None = None

    def on_input(self, signed: Signed, given: Input, blob: Blob) -> None:
        stage = self._stage
        wanted = stage.step, stage.column, stage.grid.columns, stage.model.state_hash, blob.digest
        found = given.step, given.column, given.columns, given.state_hash, given.digest
        if signed.signer not in self._senders or found != wanted or blob.size != stage.codec.size("input"):
            return
        stage.verify(signed, given)
        if not self.gather.closed:
            self._inputs.setdefault(signed.signer, (signed, blob))
        self.gather.arrive(signed.signer)

    def _clip(self) -> None:
        stage, ctx = self._stage, self._stage.ctx
        stage.mark("inputs")
        inputs = [self._inputs.pop(peer) for peer in sorted(self._inputs)]
        statements = tuple(signed for signed, _ in inputs)

        def publish(result: Clipping) -> None:
            bundle = result.parts[0]
            if len(inputs) > 1:
                ctx.unhurried.add(bundle.digest)
            for part in result.parts:
                ctx.hold(part, stage.height + CHALLENGE_BLOCKS)
            tile = Tile(
                stage.height, stage.step, self._row, stage.column, stage.grid.columns, stage.view.radius,
                stage.model.state_hash, statements, bundle.digest, result.outcome,
            )  # fmt: skip
            signed = ctx.sign(tile)
            self._made = signed, result
            stage.post(stage.grid.column_members[stage.column], Inspect(stage.height, signed))
            if ctx.options.archive:
                ctx.forever.run(Archive(stage.step, signed, bundle))

        stage.scope.run(ClipTile(stage.view, self._row, stage.column, [blob for _, blob in inputs]), publish)

    def on_want(self, member: PeerId, index: int) -> None:
        stage = self._stage
        chunks = stage.view.run.rules.chunks_per_row * stage.grid.rows
        if not self._made or member in self._served or index >= chunks:
            return
        self._served.add(member)
        signed, result = self._made
        size = stage.codec.size("input")
        parts = evidence.split(result.parts[0].data, len(result.parts) - 1)
        chunk = b"".join(part[index * size // chunks : (index + 1) * size // chunks] for part in parts)
        stage.post([member], Chunk(stage.height, signed.digest[:FINGERPRINT_BYTES]), Blob.of(chunk))
        stage.post([member], signed, result.blob)
