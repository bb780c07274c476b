"""The secret audit of one gradient. Nobody learns its target until the target's tile is attested."""

from collections.abc import Callable, Iterable
from functools import partial

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import Blob, derive
from swarmgrad.errors import Invalid
from swarmgrad.numeric.codec import Floats
from swarmgrad.protocol import evidence
from swarmgrad.protocol.blocks import Signed
from swarmgrad.protocol.column import Column, HeldTile
from swarmgrad.protocol.context import Scope
from swarmgrad.protocol.court import Court
from swarmgrad.protocol.fetch import Fetcher
from swarmgrad.protocol.jobs import Recompute
from swarmgrad.protocol.run import FULL_EFFORT, PeerId
from swarmgrad.protocol.stage import Stage
from swarmgrad.protocol.statements import Accusation, AuditNote, Charge, Recipe
from swarmgrad.protocol.view import ticket_lot

SECOND_AUDIT_SHARE = 0.5
"""How often an auditor also recomputes the whole tile, in case its first auditor was friendly."""
MAX_REPLACING_SHARE = 0.125
MIN_THRIFTY_VOTERS = 32
"""A smaller swarm draws too large a share to spare, so there an audit follows the auditor's own gradient."""
RESERVE_SECONDS = 0.15
VOLUNTEER_SHARE = 0.35
"""Once a cheat has been found, this share of idle peers audit without being drawn. Nobody waits for them."""


def _senders(tiles: Iterable[HeldTile]) -> set[PeerId]:
    return {given.signer for held in tiles for given in held.tile.inputs}


class Auditor:
    """It outlives its height by one block, so that a hasty commit does not cancel an audit."""

    def __init__(self, stage: Stage, column: Column, court: Court, fetcher: Fetcher, *, idle: bool) -> None:
        self.stage, self.column, self.court, self.fetcher = stage, column, court, fetcher
        self.scope = stage.ctx.forever.child()
        self.ticket = stage.ctx.options.identity.bls_sign(stage.view.ticket_message)
        self._draw = ticket_lot(self.ticket)
        self._secret = derive("audit", stage.ctx.options.secret, stage.height)
        watching = idle and stage.view.watching
        self._volunteering = watching and draws.fraction(derive("volunteer", self._secret)) < VOLUNTEER_SHARE
        self._audits: list[_Audit] = []
        self._followed: set[Recipe] = set()
        self._slow = stage.view.effort(stage.ctx.me) < FULL_EFFORT
        large = len(stage.grid.voters) >= MIN_THRIFTY_VOTERS
        self._thrifty = self._slow or (not idle and not stage.view.alert and large)
        """A gradient takes most of a step, so one more than my share would make me late for the next."""
        self._called_up: bool | None = None

    @property
    def drawn(self) -> bool:
        stage = self.stage
        return stage.ctx.me in stage.grid.voters and self._draw < stage.view.audit_share(stage.round)

    @property
    def replaces_gradient(self) -> bool:
        """I audit instead of contributing. Other drawn peers that are short of time stand in reserve."""
        return self._thrifty and not self._slow and self.drawn and self._draw < MAX_REPLACING_SHARE

    @property
    def active(self) -> bool:
        return self._volunteering or self.drawn

    def review(self) -> None:
        """Call at the start, and whenever tiles arrive or the round changes."""
        if not self.active:
            return
        if not any(audit.held for audit in self._audits):
            self._find_input()
        for recipe, _ in filter(None, self.column.results.values()):
            if recipe not in self._followed:
                self._followed.add(recipe)
                self._follow_plan(recipe)

    def _find_input(self) -> None:
        stage, column = self.stage, self.column
        ready = [column.tiles[fingerprint] for fingerprint in column.ready.values()]
        free = not self._thrifty or self._is_called_up()
        if not self._audits and (free or self.replaces_gradient):
            self._begin(set(stage.grid.place) - stage.view.benched)
        present = _senders(ready) if column.reported else set()
        if free and present and not (self._audits and self._audits[-1].target in present):
            self._begin(present)
        if self._audits:
            self._inspect(self._audits[-1], ready)

    def _is_called_up(self) -> bool:
        """Whether the step seems to be waiting for audits: its slices are done, and no block has followed."""
        stage = self.stage

        def call_up() -> None:
            self._called_up = "proposal" not in stage.marks
            self.review()

        if self._called_up is None and "slice" in stage.marks:
            self._called_up = False
            exchange = stage.elapsed - stage.marks.get("inputs", 0)
            stage.scope.after(RESERVE_SECONDS + 2 * exchange, call_up)
        return bool(self._called_up) or stage.round > 0

    def _follow_plan(self, recipe: Recipe) -> None:
        """An owner could dodge me with a late tile, or show me one version and have another planned."""
        column, seen = self.column, [audit.held for audit in self._audits]
        planned = {
            fingerprint: held
            for fingerprint, held in column.tiles.items()
            if held.tile.outcome.digest in recipe.tiles and held not in seen
        }
        swapped = [held for name, held in planned.items() if column.ready.get(held.tile.row) != name]
        first = {audit.target for audit in self._audits[:1]}
        if audit := self._begin(first & _senders(planned.values()) or _senders(swapped)):
            self._inspect(audit, planned.values())

    def _begin(self, peers: set[PeerId]) -> "_Audit | None":
        """Choose a target, and start on its gradient in place of any whose input has not turned up."""
        stage, me = self.stage, self.stage.ctx.me
        choices = sorted(peers if stage.view.allows_self_audit and peers == {me} else peers - {me})
        if not choices:
            return None
        secret = derive("target", self._secret, len(self._audits))
        newcomers = [peer for peer in choices if peer not in stage.grid.voters]
        if newcomers and draws.below(2, derive("newcomer", secret)):
            choices = newcomers
        if self._audits and not self._audits[-1].held:
            self._audits[-1].abandon()
        self._audits.append(_Audit(self, choices[draws.below(len(choices), secret)]))
        return self._audits[-1]

    def _inspect(self, audit: "_Audit", tiles: Iterable[HeldTile]) -> None:
        view = self.stage.view
        # When many audit, each checks fewer tiles, since a tile's bundle is a large download.
        share = SECOND_AUDIT_SHARE * (0.5 if view.alert or not self.drawn else 2 if view.watching else 1)
        for held in tiles:
            if audit.target in _senders([held]):
                return audit.inspect(held, thorough=draws.fraction(derive("second", self._secret)) < share)
        return None

    def retire(self) -> None:
        """An owner that has kept its inputs from me is challenged to show them to others."""
        self.scope.after(4 * self.stage.ctx.step_seconds, self.scope.close)
        for audit in self._audits:
            if audit.held and audit.withheld:
                challenge = Accusation(
                    self.stage.height, Charge.WITHHOLDING, audit.held.signed, suspect=audit.index
                )
                self.court.file(challenge)


class _Audit:
    """One target's gradient, recomputed while the exchange runs and compared with the input in its tile."""

    def __init__(self, auditor: Auditor, target: PeerId) -> None:
        self._auditor, self._stage, self.target = auditor, auditor.stage, target
        self.held: HeldTile | None = None
        self.index = 0
        self.withheld = False
        self._input: tuple[Signed, Blob] | None = None
        self._gradient: Floats | None = None
        self._recompute(self._stage.view.effort(target))

    def _recompute(self, effort: int) -> None:
        def recomputed(gradient: Floats | None) -> None:
            self._gradient = gradient
            self._compare()

        stage = self._stage
        self._attempt: Scope = self._auditor.scope.child()
        subject = stage.step, self.target, effort, stage.model.state_hash
        self._attempt.run(Recompute(*subject, stage.column, stage.grid.columns), recomputed)

    def abandon(self) -> None:
        self._attempt.close()
        self._gradient = None

    def inspect(self, held: HeldTile, *, thorough: bool) -> None:
        stage, tile = self._stage, held.tile
        self.held, self.index = held, [given.signer for given in tile.inputs].index(self.target)
        try:
            given = evidence.check_input(stage.view, tile.inputs[self.index], tile)
        except Invalid:
            # The owner has listed an input that nobody signed, and its bundle will prove the tile wrong.
            return self._second_audit(held)

        def obtained(blob: Blob) -> None:
            self._input = tile.inputs[self.index], blob
            self._compare()
            if thorough:
                self._second_audit(held)

        return self._demand(held, given.digest, 1, obtained)

    def _second_audit(self, held: HeldTile) -> None:
        auditor = self._auditor
        attestation = auditor.column.attestation_of(held)
        reaudit = partial(auditor.court.reaudit, held.signed, attestation)
        self._demand(held, held.tile.bundle, len(held.tile.inputs), reaudit)

    def _demand(self, held: HeldTile, name: bytes, inputs: int, then: Callable[[Blob], None]) -> None:
        def obtained(blob: Blob) -> None:
            self.withheld = False
            then(blob)

        auditor, size = self._auditor, inputs * self._stage.codec.size("input")
        self.withheld = True
        auditor.fetcher.get(name, size, auditor.scope, obtained, [held.signed.signer], exclusive=True)

    def _compare(self) -> None:
        if self._input is None or self._gradient is None:
            return
        stage, (signed, blob), gradient = self._stage, self._input, self._gradient
        self._input = self._gradient = None

        def passed() -> None:
            if stage.scope.open and self._auditor.drawn:
                stage.tell_leader(AuditNote(stage.height, self._auditor.ticket, self.target))

        self._auditor.court.examine(
            Accusation(stage.height, Charge.GRADIENT, signed), [blob], passed, gradient
        )
