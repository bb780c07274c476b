"""Attacks on checks: lies in part of a gradient or behind a true word, and work that nobody can check."""

from collections.abc import Iterable
from dataclasses import replace
from typing import Any, ClassVar

import numpy as np
from msgspec import structs

from swarmgrad.crypto.hashing import Buffer
from swarmgrad.lab.attacks.base import Attack
from swarmgrad.lab.attacks.coins import HoldBack
from swarmgrad.lab.attacks.gradients import SignFlip, drift_direction
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.lab.attacks.roles import BadTile, ask_allies_first
from swarmgrad.protocol.core_jobs import Job
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.jobs import ClipTile, Contribution
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.training.attesters import Attesters
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.step.slicer import VERSIONS
from swarmgrad.protocol.types.messages import Inspect
from swarmgrad.protocol.types.records import Signed, Statement
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import (
    MAX_RESULTS,
    Call,
    Checked,
    Input,
    Proof,
    Result,
    Strays,
    Tile,
    read_as,
)


class Echo(Attack):
    """As a tile's first attester, attests nothing, and uses up the second one's patience with copies."""

    punishable: ClassVar[bool] = False

    def hears(self, received: Received) -> bool:
        request = received.message
        if not isinstance(request, Inspect) or request.tile.signer in self.allies:
            return True
        tile, view = read_as(request.tile, Tile), self.ctx.view
        if tile.height == view.opened:
            attesters = Attesters(view, tile.row, tile.column).line[:2]
            self.send(
                [peer for peer in attesters if peer not in self.allies] * VERSIONS, request, received.blob
            )
        return False


class Shade(Attack):
    """Lies only to one column."""

    def inputs(self, packed: list[Buffer], view: View) -> list[Buffer]:
        return [*packed[:-1], _invented(view)[-1]]


def _invented(view: View) -> list[Buffer]:
    lie = drift_direction(view.run) * np.float32(view.gauges.whole / 2)
    return list(view.codec().encode(lie, b"invented"))


class TwoFaced(Attack):
    """Tells the leader and its checkers of its true gradient, and sends one column a slice of another."""

    def sends(self, send: Send) -> Iterable[Send]:
        given, view = statement_in(send.message), self.ctx.view
        if not isinstance(given, Input) or (given.column + 1, given.height) != (
            view.grid.columns,
            view.opened,
        ):
            return [send]
        lie = Contribution.of(view.codec(), GradientSpec.of(self.ctx.me, given), _invented(view))
        self.lied, signed = True, self.sign_as_twin(lie.statement(given.height, given.column))
        return [replace(send, message=signed, blob=lie.inputs[-1])]


class Spoiler(SignFlip, HoldBack):
    """Makes each leader ask for its lie, and adds a word that cannot be accused, to spoil the veto."""

    covers: ClassVar[bool] = False
    punishable: ClassVar[bool] = True

    def _unaccusable(self) -> Signed:
        spec = gradients.due(view := self.ctx.view, self.ctx.me, self.state_hash)
        return self.sign_as_twin(spec.statement(view.opened, 1, 1, spec.name, root=spec.name))

    def statement(self, statement: Statement) -> Statement:
        if isinstance(statement, Strays):
            return structs.replace(
                statement, inputs=(*statement.inputs, self._unaccusable(), *statement.inputs)
            )
        return statement


class Dismiss(Attack):
    """As the leader of the second round, tells all checkers during the first that no work is wanted."""

    punishable: ClassVar[bool] = False

    def on_height(self) -> None:
        if (view := self.ctx.view).leader(1) == self.ctx.me:
            self.send(self.victims, self.ctx.sign(Call(view.height, 1, 1, ())))


class Disown(Attack):
    """Tells allied leaders that it cannot confirm member 0's gradient. They ask everybody else to try."""

    punishable: ClassVar[bool] = False

    def on_height(self) -> None:
        ctx, view, victim = self.ctx, self.ctx.view, PeerId(0)
        if view.leader(0) not in self.allies or victim not in view.authors:
            return
        spec = gradients.due(view, victim, self.state_hash)
        none = Result(victim, spec.effort, spec.draw, b"")
        self.tell_leaders(Checked(view.opened, spec.step, spec.state_hash, (none,)))
        if view.leader(0) == ctx.me:
            everybody = tuple(sorted(view.grid.voters))
            wanted = tuple((author, everybody if author == victim else ()) for author in sorted(view.authors))
            self.send(self.victims, ctx.sign(Call(view.height, 0, 1, wanted)))


class BlindSpot(BadTile):
    """Forges its tile only if an ally is near the front of its line, and shows it to allies alone."""

    def _is_covered(self, view: View, row: int, column: int) -> bool:
        return not self.allies.isdisjoint(Attesters(view, row, column).line[:2])

    def on_height(self) -> None:
        ask_allies_first(self)

    def result(self, job: Job[Any], result: Any) -> Any:
        if isinstance(job, ClipTile) and self._is_covered(job.view, job.row, job.column):
            return super().result(job, result)
        return result

    def sends(self, send: Send) -> Iterable[Send]:
        if isinstance(send.message, Inspect):
            tile = read_as(send.message.tile, Tile)
            if self._is_covered(self.ctx.view, tile.row, tile.column):
                return [replace(send, to=[peer for peer in send.to if peer in self.allies])]
        return [send]


class Babble(Attack):
    """As the second round's leader, hides hundreds of its own roots for one gradient in a proof."""

    covers: ClassVar[bool] = False
    reports: int = 16

    def on_height(self) -> None:
        ctx, view = self.ctx, self.ctx.view
        if view.leader(1) != ctx.me or ctx.me not in view.authors:
            return
        spec, words = gradients.due(view, min(view.authors), self.state_hash), []
        for _ in range(self.reports):
            roots = (ctx.random.randbytes(len(spec.name)) for _ in range(MAX_RESULTS))
            results = tuple(Result(spec.peer, spec.effort, spec.draw, root) for root in roots)
            words.append(ctx.sign(Checked(view.opened, spec.step, spec.state_hash, results)))
        self.send(self.victims, ctx.sign(Proof(view.height, 1, None, (), tuple(words))))
        self.lied = True


class Smear(Attack):
    """Says that member 0's batch has no gradient, so that it is tried whenever other checkers lack that."""

    punishable: ClassVar[bool] = False

    def on_height(self) -> None:
        view, victim = self.ctx.view, PeerId(0)
        if victim in view.authors:
            spec = gradients.due(view, victim, self.state_hash)
            none = Result(victim, spec.effort, spec.draw, b"", b"made up")
            self.tell_leaders(Checked(view.opened, spec.step, spec.state_hash, (none,)))
