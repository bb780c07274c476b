"""The work of my place in the grid during one height: a gradient, tiles, a slice and audits."""

from collections.abc import Callable

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.consensus.pacemaker import backoff
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.disputes.court import Court
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.net.serving import Server
from swarmgrad.protocol.step.auditor import Auditor
from swarmgrad.protocol.step.checker import Checker
from swarmgrad.protocol.step.column import Column
from swarmgrad.protocol.step.complaints import Complainant
from swarmgrad.protocol.step.contributor import Contributor
from swarmgrad.protocol.step.slices import Slices
from swarmgrad.protocol.step.tiles import TileOwner
from swarmgrad.protocol.types.messages import Abstain, Inspect, WantHeader, WantTile
from swarmgrad.protocol.types.run import PeerId

MIN_FALLBACK_SECONDS = 0.5


class Cell:
    def __init__(
        self,
        stage: Stage,
        contributor: Contributor,
        court: Court,
        fetcher: Fetcher,
        server: Server,
        on_change: Callable[[], None],
    ) -> None:
        self._stage, self._contributor, self._juror, self._server = stage, contributor, court.juror, server
        self._health = court.health
        self.slices = Slices(stage)
        self.column = Column(stage, court, fetcher, self.slices.publish, on_change)
        self.complainant = Complainant(stage, self.column)
        tiles = stage.grid.tiles_owned(stage.ctx.me) if stage.training else []
        self._makers = {tile: TileOwner(stage, tile) for tile in tiles}
        covered = stage.grid.tiles[stage.column]
        self.owned = {row: maker for tile, maker in self._makers.items() for row in covered[tile]}
        """Where each row's inputs go: my own row's, and those of members that I stand in for."""
        self.auditor = Auditor(stage, self.column, contributor, court, fetcher)
        lineup = stage.view.lineup
        self.checker = Checker(stage, lineup, court, on_change) if lineup and stage.training else None
        self._hurried = self._timed = self._sampled = False

    @property
    def worked(self) -> float:
        """Seconds spent on this step. Waiting out the fallback says nothing of how fast the swarm is."""
        return self._stage.elapsed if self._timed else self._stage.marks.get("gradient", 0)

    @property
    def _deserted(self) -> bool:
        return all(owner.gather.hopeless for owner in self._makers.values())

    def begin(self) -> None:
        stage, contributor, juror = self._stage, self._contributor, self._juror
        self._health.begin()
        plan = self.auditor.plan
        auditing, one_gradient_fits = plan.replaces_gradient, stage.training and plan.one_gradient_fits
        auditing |= contributor.auditing_at == stage.height
        if plan.replaces_next_gradient and stage.training:
            contributor.auditing_at = stage.height + 1
        judging = juror.plan(one_gradient_fits=one_gradient_fits, auditing=auditing)
        if stage.training:
            self.slices.subscribe()
            self.column.write_off()
            contributor.begin(stage, auditing or judging, self._contributed, fit=self._health.fit)
        juror.work()
        self.auditor.judging = one_gradient_fits and juror.busy and not auditing

    def _contributed(self) -> None:
        def arm() -> None:
            self._arm_fallback(self._stage.ctx.step_seconds)

        self.checker.begin(self._contributor.last, arm) if self.checker else arm()

    def _arm_fallback(self, guess: float) -> None:
        """Every wait has a denominator. This is the fallback for when even that is never reached.

        It goes by how long tiles take when they do come. A step's time would include the fallback itself,
        so it serves only as a `guess` until tiles have been timed.
        """
        stage = self._stage

        def close_tiles() -> None:
            for owner in self._makers.values():
                owner.gather.close()
            stage.scope.after(patience / 2, self.column.report)

        usual = stage.ctx.pace.typical("tiles", guess)
        patience = (MIN_FALLBACK_SECONDS + 2 * max(usual, stage.elapsed)) * backoff(stage, 0)
        stage.scope.after(patience, close_tiles)

    def on_message(
        self, sender: PeerId, message: Abstain | Inspect | WantTile | WantHeader, blob: Blob | None
    ) -> None:
        stage = self._stage
        match message:
            case Abstain(tiles=True):
                if stage.training:
                    self.column.excuse(sender)
            case Abstain():
                deserted = self._deserted
                for owner in self._makers.values():
                    owner.gather.excuse(sender)
                if self._deserted and not deserted:
                    stage.post(stage.grid.column_members[stage.column], Abstain(stage.height, tiles=True))
            case Inspect() if blob and stage.training and sender == message.tile.signer:
                self.column.on_inspect(message.tile, blob)
            case WantTile() if message.fingerprint in self.column.tiles:
                in_column = sender in stage.grid.column_members[stage.column]
                if in_column and self._server.allow(sender, message.fingerprint):
                    self.column.serve(sender, message.fingerprint, self._server.lane(sender))
            case WantHeader() if held := self.column.tiles.get(message.fingerprint):
                if sender in stage.grid.voters and self._server.allow(sender, message.fingerprint):
                    stage.ctx.send([sender], held.signed)

    def on_link_down(self, peer: PeerId) -> None:
        for owner in self._makers.values():
            owner.gather.excuse(peer)
        if self._stage.training:
            self.column.excuse(peer)
            self.column.write_off()

    def review(self) -> None:
        stage = self._stage
        if stage.training:
            if self.checker:
                self.checker.review(
                    given for held in self.column.tiles.values() for given in held.tile.inputs
                )
            self.auditor.review()
            self.complainant.review()
            if self.column.gather.closed and not self._timed:
                self._timed = True
                stage.ctx.pace.record("tiles", min(stage.elapsed, stage.ctx.step_seconds))
            if not self._sampled and 4 * len(self.column.ready) > len(stage.grid.tiles[stage.column]):
                # Half of the tiles may never come, and these show better than any guess how long one takes.
                self._sampled = True
                self._arm_fallback(0)
            if not self._hurried and self.column.moving_on:
                self._hurried = True
                for owner in self._makers.values():
                    owner.gather.hurry()
