"""Attacks on trials by allies who accuse each other, or time their accusations."""

from collections.abc import Iterable
from functools import partial
from typing import Any, ClassVar

from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.attacks.accusers import CryWolf, phantom, sham_charge
from swarmgrad.lab.attacks.base import Attack, Scene
from swarmgrad.lab.attacks.gradients import Drift, Size
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.protocol.consensus.tally import Tally
from swarmgrad.protocol.core_jobs import Job, ModelState, SaveBlobs
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.jobs import Contribute, Contribution
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.trials.juries import decides, is_hung
from swarmgrad.protocol.types.blocks import Block, Finding, Refuted, Verdict, decode_block
from swarmgrad.protocol.types.commits import Proposal
from swarmgrad.protocol.types.records import Signed, Statement
from swarmgrad.protocol.types.run import BATCH_NUMBER_BYTES, FULL_EFFORT
from swarmgrad.protocol.types.statements import (
    DRAW_BYTES,
    MAX_BATCHES,
    Accusation,
    Charge,
    EntryBatch,
    Input,
    Proof,
    TileList,
    read_as,
)
from swarmgrad.tasks.base import Vector


class Bodyguard(Drift):
    """One ally opens a sham case against another, which lies while that case hangs.

    The sham switches vetoes off, and is meant to keep examiners from the true cases.
    """

    covers: ClassVar[bool] = False

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        state, me = scene.view.state, scene.me
        shams = (
            case for case in state.trials.cases.values() if case.accuser in self.allies and me in case.accused
        )
        return super().gradient(honest, scene) if any(is_hung(state, case) for case in shams) else honest

    def on_height(self) -> None:
        if self.ctx.me == min(self.allies):
            self.send([max(self.allies)], phantom(self))

    def hears(self, received: Received) -> bool:
        signed, given, ctx = received.message, statement_in(received.message), self.ctx
        if isinstance(signed, Signed) and (charge := sham_charge(given)) is not None:
            accusation = ctx.sign(Accusation(ctx.view.height, charge, signed))
            self.tell_leaders(EntryBatch(ctx.view.height, (accusation,), ()))
        return True


class Turnstile(Drift):
    """One ally signs an imprecise input at every height, and the others all accuse it, which is true.

    It needs a task that tolerates rounding. Nobody is banned, and no accuser loses its case.
    """

    covers: ClassVar[bool] = False
    punishable: ClassVar[bool] = False
    share: Size = 0.01

    def start(self) -> None:
        self._state_hash: bytes | None = None

    def result(self, job: Job[Any], result: Any) -> Any:
        if isinstance(result, ModelState):
            self._state_hash = result.state_hash
        return result

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        return super().gradient(honest, scene) if scene.me == min(self.allies) else honest

    def on_height(self) -> None:
        ctx, view = self.ctx, self.ctx.view

        def computed(result: object) -> None:
            if isinstance(result, Contribution) and self._state_hash:
                self.send(self.allies, self.sign_as_twin(result.statement(view.opened, 0)), result.inputs[0])

        if ctx.me == min(self.allies):
            ctx.forever.run(Contribute(view, ctx.me, FULL_EFFORT), computed)

    def hears(self, received: Received) -> bool:
        signed, ctx = received.message, self.ctx
        bait = received.sender == min(self.allies) != ctx.me and isinstance(statement_in(signed), Input)
        if bait and isinstance(signed, Signed) and received.blob:
            ctx.forever.run(SaveBlobs("evidence", ctx.view.height, [received.blob]))
            accusation = ctx.sign(Accusation(ctx.view.height, Charge.GRADIENT, signed, gross=False))
            self.tell_leaders(EntryBatch(ctx.view.height, (accusation,), ()))
        return True


class EmptyHanded(CryWolf):
    """In float64, offers the jury an input's bytes and never serves them."""

    punishable: ClassVar[bool] = False

    def accusation(self, charge: Charge, signed: Signed, *, gross: bool = True) -> Signed:
        offer = read_as(signed, Input).digest
        return self.ctx.sign(Accusation(self.ctx.view.height, charge, signed, False, root=offer))

    def _choose(self, signed: Signed, blob: Blob | None) -> None:
        super()._choose(signed, None)


class Coup(CryWolf):
    """Once the allies hold over a third of the seats, they accuse, and hear of no ballot but their own."""

    punishable: ClassVar[bool] = False
    exhibits: bool = False

    def hears(self, received: Received) -> bool:
        voters, message, said = self.ctx.view.grid.voters, received.message, statement_in(received.message)
        if 3 * len(self.allies & voters) <= len(voters):
            return True
        honest = isinstance(message, Signed) and message.signer not in self.allies
        entries = decode_block(said.block).entries if isinstance(said, Proposal) else ()
        acquits = any(isinstance(entry, Verdict) and entry.finding is Finding.INNOCENT for entry in entries)
        return not (honest and (acquits or isinstance(said, EntryBatch))) and super().hears(received)


class Ordeal(Attack):
    """As leader, refutes its own root for batches that nobody has asked for, so that jurors compute those."""

    covers: ClassVar[bool] = False
    punishable: ClassVar[bool] = False
    batches: int = MAX_BATCHES

    def statement(self, statement: Statement) -> Statement:
        view = self.ctx.view
        if isinstance(statement, Proof):
            return replace(statement, committee=None)
        if not isinstance(statement, Proposal) or statement.justification:
            return statement
        return replace(statement, block=ledger.sealed(view, self._instead_of(decode_block(statement.block))))

    def _instead_of(self, block: Block) -> Block:
        if self.ctx.me not in self.ctx.view.authors:
            return block
        draw = self.ctx.random.randbytes(DRAW_BYTES + self.batches * BATCH_NUMBER_BYTES)
        return replace(block, entries=(self._refutation(draw),))

    def _refutation(self, draw: bytes) -> Refuted:
        ctx, view = self.ctx, self.ctx.view
        spec = replace(gradients.due(view, ctx.me, self.state_hash), draw=draw)
        word = ctx.sign(spec.statement(view.opened, 0, view.grid.columns, spec.name, spec.name))
        return Refuted((ctx.sign(Accusation(view.opened, Charge.GRADIENT, word, False, overruled=True)),))


class Encore(Ordeal):
    """Vetoes over a false root of its own whenever an ally leads next, who is to enter an acquittal."""

    def start(self) -> None:
        self._acquittals: dict[bytes, Tally] = {}

    def hears(self, received: Received) -> bool:
        ctx, signed, batch = self.ctx, received.message, statement_in(received.message)
        if isinstance(signed, Signed) and isinstance(batch, EntryBatch):
            for ballot in batch.ballots:
                case = ctx.view.state.trials.cases.get(ballot.case)
                if case and ballot.finding is Finding.INNOCENT:
                    message = ctx.view.domain.ballot(ballot.case, ballot.finding)
                    tally = Tally(ctx, message, 0, partial(decides, case))
                    self._acquittals.setdefault(ballot.case, tally).add(signed.signer, ballot.signature)
        return True

    def _verdicts(self) -> tuple[Verdict, ...]:
        return tuple(
            Verdict(key, Finding.INNOCENT, tally.certificate, True)
            for key, tally in self._acquittals.items()
            if tally.certificate and key in self.ctx.view.state.trials.cases
        )

    def plan(self, columns: tuple[TileList, ...]) -> tuple[TileList, ...]:
        """My step waits for the ballots."""
        return columns if self._verdicts() or not self.ctx.view.state.trials.cases else ()

    def _instead_of(self, block: Block) -> Block:
        me, view = self.ctx.me, self.ctx.view
        if verdicts := self._verdicts():
            return replace(block, entries=verdicts)
        if not (block.work and me in block.work.confirmed):
            return block
        refuted = self._refutation(view.dues.batch(me).draw)
        veto = replace(block, step=block.step - 1, work=None, entries=(refuted,))
        return veto if ledger.extend(view, ledger.sealed(view, veto)).leader(0) in self.allies else block


class FalseDebt(Attack):
    """Leaves out a slice now and then. When that falls due, it also shows the owner one of another root."""

    covers: ClassVar[bool] = False
    every: int = 8
    """In steps."""

    def sends(self, send: Send) -> Iterable[Send]:
        given, view = statement_in(send.message), self.ctx.view
        if not isinstance(given, Input):
            return [send]
        if given.step > view.state.training.step:
            skipped = (view.grid.place[self.ctx.me][1] + 1) % view.grid.columns
            return [] if given.step % self.every == 0 and given.column == skipped else [send]
        self.send(send.to, self.sign_as_twin(replace(given, root=given.digest)))
        self.lied = True
        return [send]
