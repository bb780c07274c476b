"""Whose gradient I audit, if I audit one. Nobody learns the target until its tile is attested."""

from collections.abc import Iterable, Mapping
from dataclasses import replace
from math import inf

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.disputes.court import Court
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.rules.state.audits import ticket_lot
from swarmgrad.protocol.step.audit import Audit
from swarmgrad.protocol.step.audit_policy import AuditPlan, Circumstances, audit_plan
from swarmgrad.protocol.step.column import VERSIONS, Column, HeldTile, well_formed
from swarmgrad.protocol.step.contributor import Contributor
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Signed, Work
from swarmgrad.protocol.types.messages import WantHeader, WantHeaders
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import FINGERPRINT_BYTES, AuditNote, Plan, Tile

OVERRUN_SHARE = 0.25
"""Of a gradient's time. A peer that begins its own so much later would keep the others waiting."""


def _senders(tiles: Iterable[HeldTile]) -> set[PeerId]:
    return {given.signer for held in tiles for given in held.tile.inputs}


class Auditor:
    """It outlives its height by one block, so that a hasty commit does not cancel an audit."""

    def __init__(
        self,
        stage: Stage,
        columns: Mapping[int, Column],
        contributor: Contributor,
        court: Court,
        fetcher: Fetcher,
    ) -> None:
        self._stage, self._columns, self._court, self._fetcher = stage, columns, court, fetcher
        self._column = columns[stage.column]
        """The one of my columns by which I choose a target, and whose input my note is about."""
        self._inspected: set[bytes] = set()
        ctx, view = stage.ctx, stage.view
        self._scope = ctx.forever.child()
        self._ticket = ctx.options.identity.bls_sign(view.audits.ticket_message)
        self._secret = derive("audit", ctx.options.secret, stage.height)
        self._audits: list[Audit] = []
        self._followed: set[object] = set()
        """The recipes, and the planned tiles of each audit, that I have looked into."""
        self._wanted: dict[bytes, list[Audit]] = {}
        """Planned tiles of other columns that may hold a target's input, by fingerprint."""
        self._missed: dict[tuple[int, int], list[Audit]] = {}
        """The places of committed tiles that hold a target's input, and that I may not have seen."""
        self._asked: set[PeerId] = set()
        self._late_headers = Quota(VERSIONS + 1)
        """For each of those and each missed tile: as many versions as an honest member may hold."""
        self._headers: list[HeldTile] = []
        """The attested tiles of my columns, once the height is over."""
        self._first_planned = inf
        """The first round whose plan I have seen."""

        self.judging = False
        """A trial has taken the time that I had for an audit."""
        self._me = Circumstances(
            ctx.me,
            ticket_lot(self._ticket),
            ctx.busy,
            contributor.compute_bound,
            contributor.dominant,
            fetches_batches=ctx.data_share < 1,
            timed=ctx.gradient_seconds > 0,
            overran=ctx.checked_at > ctx.committed_at + OVERRUN_SHARE * ctx.gradient_seconds,
        )
        self._plan = audit_plan(view, self._me)

    @property
    def plan(self) -> AuditPlan:
        # A round that never had a plan did not lack audits. More would only make peers late for the next.
        setbacks = self._stage.setbacks if self._first_planned < self._stage.round else 0
        if (self._me.failed_rounds, self._me.judging) != (setbacks, self.judging):
            self._me = replace(self._me, failed_rounds=setbacks, judging=self.judging)
            self._plan = audit_plan(self._stage.view, self._me)
        return self._plan

    @property
    def active(self) -> bool:
        return self.plan.audits and self._court.health.fit

    @property
    def computing(self) -> bool:
        return any(audit.computing for audit in self._audits)

    @property
    def may_overrun(self) -> bool:
        return self.plan.may_overrun

    def review(self) -> None:
        """Call at the start, and whenever tiles arrive or the round changes."""
        if not self.active:
            return
        column = self._column
        if not self._audits:
            self._open()
        # A failed round may have lacked only a note, which the audit of a liar never gives.
        spent = self._court.caught if self._stage.setbacks else set()
        found = [audit for audit in self._audits if audit.found and audit.target not in spent]
        if not found:
            present = _senders(column.ready_tiles) - spent if column.reported else set()
            hopeful = self._audits and self._audits[-1].target in present
            if self.plan.may_retarget and not hopeful and (target := self._choose(present)) is not None:
                self._begin(target)
        for column in self._columns.values():
            for audit in found[:1] or self._audits[-1:]:
                if column.index not in audit.inspected:
                    self._inspect(audit, column.ready_tiles)
            for recipe, _ in filter(None, column.results.values()):
                if recipe not in self._followed:
                    self._followed.add(recipe)
                    self._follow_recipe(column, recipe.tiles)

    def _open(self) -> None:
        """Choose before any input is in, so that the gradient is ready when the tiles are."""
        stage, wide = self._stage, self.plan.all_columns
        # Beyond a mesh, I have links to all the owners of my own row only.
        reachable = stage.grid.row_members[stage.row] if wide and not stage.view.meshed else stage.grid.place
        peers = set(reachable) - stage.view.benched - stage.view.dues.idle
        unlikely = stage.ctx.down | stage.view.quiet
        # A laggard is usually in time after all, and its audit would then be a second gradient.
        # But a lone auditor whose target is late costs the step a round.
        alone = stage.view.audits.on_duty == {stage.ctx.me}
        unlikely |= stage.view.state.training.speeds.laggards if self.may_overrun or alone else set()
        unlikely |= stage.view.audits.on_duty if self.plan.replaces_gradient else set()
        target = self._choose(peers)
        if target is not None and target in unlikely:
            # It must not be safe for that peer to contribute after all, so it is audited if it does.
            self._begin(target, wide=wide, eager=False)
            target = self._choose(peers - unlikely)
        if target is not None:
            self._begin(target, wide=wide, eager=self.plan.starts_early)

    def _choose(self, peers: set[PeerId]) -> PeerId | None:
        stage, me = self._stage, self._stage.ctx.me
        choices = sorted(peers if stage.view.audits.allows_self_audit and peers == {me} else peers - {me})
        secret = derive("target", self._secret, len(self._audits))
        newcomers = [peer for peer in choices if peer in stage.view.state.membership.probation]
        doubted = sorted(self._court.doubted.intersection(choices))
        if newcomers and draws.below(2, derive("newcomer", secret)):
            choices = newcomers
        elif doubted and draws.below(2, derive("doubt", secret)):
            choices = doubted
        return choices[draws.below(len(choices), secret)] if choices else None

    def _begin(self, target: PeerId, *, wide: bool = False, eager: bool = True) -> Audit:
        """An earlier target whose input has not turned up gives way, until it does."""
        stage = self._stage

        def passed() -> None:
            if stage.scope.open and self.plan.drawn:
                stage.outbox.tell_leader(AuditNote(stage.height, self._ticket, target))

        for audit in self._audits:
            if not audit.found:
                audit.postpone()
        audit = Audit(stage, self._court, self._fetcher, self._scope, target, passed, wide=wide)
        self._audits.append(audit)
        if eager:
            audit.recompute()
        return audit

    def _inspect(self, audit: Audit, tiles: Iterable[HeldTile]) -> None:
        if held := next((held for held in tiles if audit.target in _senders([held])), None):
            self._inspected.add(held.signed.digest)
            attestation = self._columns[held.tile.column].attestation_of(held)
            audit.inspect(held, attestation, thorough=self._is_thorough(held.tile))

    def _is_thorough(self, tile: Tile) -> bool:
        """One of my columns and one of all. Both are secret, since it is known where those on duty sit."""
        stage = self._stage
        own = stage.columns[draws.below(len(stage.columns), derive("own column", self._secret))]
        columns = own, draws.below(stage.grid.columns, derive("second column", self._secret))
        drawn = draws.fraction(derive("second", self._secret)) < self.plan.tile_chance
        return drawn and tile.column in columns

    def _follow_recipe(self, column: Column, digests: tuple[bytes, ...]) -> None:
        """An owner could dodge me with a late tile, or show me one version and have another planned."""
        planned = {
            fingerprint: held
            for fingerprint, held in column.tiles.items()
            if held.tile.outcome.digest in digests and held.signed.digest not in self._inspected
        }
        swapped = [held for name, held in planned.items() if column.ready.get(held.tile.row) != name]
        if self._audits and self._audits[0].target in _senders(planned.values()):
            self._inspect(self._audits[0], planned.values())
        elif (target := self._choose(_senders(swapped))) is not None:
            self._inspect(self._begin(target), planned.values())

    def on_plan(self, plan: Plan) -> None:
        """Only now may other columns learn my target: until the plan, it could still lie to them unseen."""
        stage = self._stage
        self._first_planned = min(self._first_planned, plan.round)
        for audit in (audit for audit in self._audits if audit.wide):
            for column, tiles in enumerate(plan.columns):
                fingerprint = dict(tiles).get(stage.view.dues.row(audit.target, column))
                elsewhere = column not in stage.columns
                if elsewhere and fingerprint and (audit, fingerprint) not in self._followed:
                    self._followed.add((audit, fingerprint))
                    self._wanted.setdefault(fingerprint, []).append(audit)
                    self._ask(column, WantHeader(stage.height, fingerprint))

    def _ask(self, column: int, want: WantHeader | WantHeaders) -> None:
        """Not the owner alone, which may be the target's ally."""
        stage, ctx = self._stage, self._stage.ctx
        holders = sorted(ctx.links.intersection(stage.grid.column_members[column]) - stage.view.quiet)
        self._asked.update(asked := ctx.random.sample(holders, min(2, len(holders))))
        ctx.send(asked, want)

    def on_commit(self, work: Work) -> None:
        """A hostile leader may have shown me a false plan or none, but the block names my target's inputs."""
        stage = self._stage
        for audit in (audit for audit in self._audits if audit.wide):
            for column, result in enumerate(work.slices):
                known = column in self._columns and self._columns[column].confirms(result)
                if not known and bitmap.contains(result.contributors, audit.target):
                    audit.expected |= {column} - audit.inspected
                    self._missed.setdefault((stage.view.dues.row(audit.target, column), column), []).append(
                        audit
                    )
        for row, column in self._missed:
            self._ask(column, WantHeaders(stage.height, row, column))

    def _attested(self) -> list[HeldTile]:
        columns = self._columns.values()
        return [held for column in columns for held in column.tiles.values() if column.attestation_of(held)]

    def on_want(self, sender: PeerId, want: WantHeaders) -> None:
        for held in self._headers or self._attested() if want.height == self._stage.height else ():
            if (held.tile.row, held.tile.column) == (want.row, want.column):
                self._stage.ctx.send([sender], held.signed)

    def on_late_header(self, sender: PeerId, signed: Signed, tile: Tile) -> None:
        """The block does not say which version of a tile it used, so none keeps me from another."""
        stage, place = self._stage, (tile.row, tile.column)
        wanted = place in self._missed and sender in self._asked and signed.digest not in self._inspected
        if wanted and well_formed(stage, signed, tile) and self._late_headers.spend((sender, place)):
            stage.view.check_signed(signed)
            self._inspected.add(signed.digest)
            self._inspect_elsewhere(self._missed[place], HeldTile(signed, tile))

    def on_header(self, signed: Signed, tile: Tile) -> None:
        """Another column's tile, without its bytes."""
        stage, fingerprint = self._stage, signed.digest[:FINGERPRINT_BYTES]
        if fingerprint in self._wanted and well_formed(stage, signed, tile):
            stage.view.check_signed(signed)
            self._inspect_elsewhere(self._wanted.pop(fingerprint), HeldTile(signed, tile))

    def _inspect_elsewhere(self, audits: Iterable[Audit], held: HeldTile) -> None:
        for audit in audits:
            if audit.target in _senders([held]):
                audit.inspect(held, None, thorough=self._is_thorough(held.tile))

    def end(self) -> None:
        """Call when the height is over."""
        self._headers = self._attested()
        for audit in self._audits:
            audit.end()

    def retire(self) -> None:
        """Call a block after `end`. Inputs that have still not come are being withheld."""
        self._scope.after(4 * self._stage.ctx.step_seconds, self._scope.close)
        for audit in self._audits:
            audit.challenge()
