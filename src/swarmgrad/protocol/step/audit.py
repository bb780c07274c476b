"""One peer's gradient, recomputed while the exchange runs and compared with its inputs in the tiles."""

from collections.abc import Callable
from functools import partial

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.context import Scope
from swarmgrad.protocol.disputes.court import Court
from swarmgrad.protocol.jobs import Recompute
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.training.attesters import Attesters
from swarmgrad.protocol.rules.trials import evidence
from swarmgrad.protocol.rules.trials.cases import CHALLENGE_BLOCKS
from swarmgrad.protocol.rules.trials.claims import Expected
from swarmgrad.protocol.step.column import HeldTile
from swarmgrad.protocol.types.blocks import Signed
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Accusation, Charge

SECONDING_CHANCE = 0.25
"""How often I challenge an owner who faces a challenge already. If all did, a few owners would tie up every
challenger for the others' sake. If none did, an ally's sham challenge would be a shield."""


class Audit:
    def __init__(
        self,
        stage: Stage,
        court: Court,
        fetcher: Fetcher,
        scope: Scope,
        target: PeerId,
        passed: Callable[[], None],
        *,
        wide: bool,
    ) -> None:
        """A `wide` audit can check any column. `passed` runs once the input to my own is found right."""
        self._stage, self._court, self._fetcher = stage, court, fetcher
        self._scope, self._passed = scope, passed
        self.target, self.wide = target, wide
        subject, state_hash = (stage.view, target), stage.model.state_hash
        self._spec = gradients.owed(*subject, stage.column, state_hash) or gradients.due(*subject, state_hash)
        """The gradient behind the target's input to my own column, which may be an older step's."""
        self.inspected: set[int] = set()
        """The columns in which I have found the target."""
        self.expected: set[int] = set()
        """Those whose tiles I will get only after the height is over."""
        self._seen: set[Signed] = set()
        """The tiles and inputs that I have begun to check."""
        self._attempt: Scope | None = None
        self.computing = False
        self._gradient: dict[int, Expected] | None = None
        """By column."""
        self._awaited: list[int] = []
        """The columns whose inputs I have asked for and not yet received."""
        self._ended = self._challenged = False
        self._inputs: list[tuple[int, Signed, list[Blob]]] = []
        """Not yet compared, each with its column and its exhibits."""
        self._withheld: dict[bytes, Accusation] = {}
        """The challenge to make for each blob that I have asked for, should it never come."""

    @property
    def found(self) -> bool:
        return self._stage.column in self.inspected

    def recompute(self) -> None:
        def recomputed(gradient: dict[int, Expected] | None) -> None:
            self._gradient, self.computing = gradient, False
            self._compare()

        stage = self._stage
        if self._attempt is None:
            self._attempt, self.computing = self._scope.child(), True
            wanted = range(stage.grid.columns) if self.wide else stage.columns
            self._attempt.run(Recompute(self._spec, wanted, stage.grid.columns), recomputed)

    def postpone(self) -> None:
        """Drop a recomputation that has not ended. An input that turns up will start it again."""
        if self._attempt and self._gradient is None and not (self._inputs or self._withheld):
            self._attempt.close()
            self._attempt, self.computing = None, False

    def inspect(self, held: HeldTile, attestation: Signed | None, *, thorough: bool) -> None:
        """Check the target's input to a tile and, if `thorough`, the tile as well."""
        if held.signed in self._seen:
            return None
        self._seen.add(held.signed)
        stage, tile = self._stage, held.tile
        index = [given.signer for given in tile.inputs].index(self.target)
        self.inspected.add(tile.column)

        keepers = Attesters(stage.view, tile.row, tile.column).keepers
        known = [attestation.signer] if attestation and attestation.signer in keepers else []
        holders = [held.signed.signer, *(known or keepers)]

        def demand(name: bytes, size: int, then: Callable[[Blob], None], patience: float = 0) -> None:
            def obtained(blob: Blob) -> None:
                self._withheld.pop(name, None)
                if self._challenged:
                    # It was only late, and its owner may not live to show it to the examiners.
                    stage.ctx.blobs.hold(blob, stage.height + CHALLENGE_BLOCKS)
                then(blob)

            self._withheld[name] = Accusation(stage.height, Charge.WITHHOLDING, held.signed, suspect=index)
            # Where I can only guess the attester, the owner goes first, since I would blame that one.
            self._fetcher.get(
                name, size, self._scope, obtained, holders,
                exclusive=True, ranked=not known, patience=patience,
            )  # fmt: skip

        def second_audit() -> None:
            size = evidence.bundle_size(stage.codec, tile)
            # A bundle goes out behind all that a step waits for.
            reaudit = partial(self._court.reaudit, held.signed, attestation)
            demand(tile.bundle, size, reaudit, stage.ctx.step_seconds / 2)

        def compare(*blobs: Blob) -> None:
            self._awaited.remove(tile.column)
            self._inputs.append((tile.column, tile.inputs[index], list(blobs)))
            self.recompute()
            self._compare()
            if thorough:
                second_audit()

        try:
            given = evidence.check_input(stage.view, tile.inputs[index], tile)
        except Invalid:
            # The owner has listed an input that nobody signed, and its bundle will prove the tile wrong.
            return second_audit()
        if tile.inputs[index] in self._seen or gradients.signed(stage.view, tile.inputs[index]) != self._spec:
            # A slice of another gradient is left to the auditors in its own column.
            return second_audit() if thorough else None
        self._seen.add(tile.inputs[index])
        if self._gradient is not None and tile.column not in self._gradient:
            # The target has signed a second input, and I let go of these values after the first.
            self._attempt = self._gradient = None
        self.recompute()
        self._awaited.append(tile.column)
        if not evidence.has_exhibits(stage.view, Charge.GRADIENT):
            return compare()
        return demand(given.digest, stage.codec.size("input"), compare)

    def _compare(self) -> None:
        while self._gradient is not None and self._inputs:
            column, signed, blobs = self._inputs.pop()
            self._court.examine(
                Accusation(self._stage.height, Charge.GRADIENT, signed),
                blobs,
                self._passed if column == self._stage.column else None,
                self._gradient[column],
            )
            if not (self.wide or self._inputs or self._awaited) and self.inspected >= {*self._stage.columns}:
                self._attempt = self._gradient = None
        if self._ended and self._gradient:
            needed = self.expected.union(self._awaited)
            self._gradient = {column: self._gradient[column] for column in needed}

    def end(self) -> None:
        """Keep only the columns whose tiles or inputs may still come."""
        self._ended = True
        self._compare()

    def challenge(self) -> None:
        """An owner that has kept its inputs from me must show them to others. I may have one such case."""
        if not self._withheld:
            return
        ctx, challenge = self._stage.ctx, next(iter(self._withheld.values()))
        open_ones = (
            case for case in ctx.view.state.trials.cases.values() if case.charge is Charge.WITHHOLDING
        )
        faced = any(challenge.statement.signer in case.accused for case in open_ones)
        if not faced or ctx.random.random() < SECONDING_CHANCE:
            self._challenged = True
            self._court.file(challenge)
