"""Attacks on previews, public auditors and withdrawn steps. See journal/second-protocol-review.md."""

from collections.abc import Iterable
from dataclasses import replace
from typing import Any, ClassVar

import numpy as np
from msgspec import structs

from swarmgrad.crypto.hashing import Buffer
from swarmgrad.lab.attacks.base import Attack
from swarmgrad.lab.attacks.gradients import drift_direction
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.lab.attacks.roles import BadTile
from swarmgrad.protocol.detector import Duty
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.jobs import ClipTile, Job
from swarmgrad.protocol.rules import gradients
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import Signed, decode_block, encode
from swarmgrad.protocol.types.messages import Inspect, Routed
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import (
    Accusation,
    Charge,
    Docket,
    Input,
    Plan,
    Proposal,
    Tile,
    read_as,
)


class Misfit(Attack):
    """As leader, tells each owner that every slice is an input that it holds, which has another size."""

    punishable: ClassVar[bool] = False

    def start(self) -> None:
        self._held_by: dict[PeerId, bytes] = {}

    def hears(self, received: Received) -> bool:
        if isinstance(tile := statement_in(received.message), Tile):
            self._held_by[received.sender] = read_as(tile.inputs[0], Input).digest
        return True

    def sends(self, send: Send) -> Iterable[Send]:
        proposal = statement_in(send.message)
        if not isinstance(proposal, Proposal) or proposal.justification:
            return [send]
        return [
            replace(send, to=[peer], message=self._naming(proposal, self._held_by[peer]))
            if peer in self._held_by
            else replace(send, to=[peer])
            for peer in send.to
        ]

    def _naming(self, proposal: Proposal, name: bytes) -> Signed:
        block = decode_block(proposal.block)
        if work := block.work:
            slices = (
                structs.replace(s, outcome=structs.replace(s.outcome, digest=name)) for s in work.slices
            )
            block = structs.replace(block, work=structs.replace(work, slices=tuple(slices)))
        return self.sign_as_twin(structs.replace(proposal, block=encode(block)))


def _is_off_duty(view: View, column: int, allies: frozenset[PeerId]) -> bool:
    return view.audits.on_duty.intersection(view.grid.column_members[column]) <= allies


class Shade(Attack):
    """Lies only to the columns in which no honest auditor is on duty."""

    def inputs(self, packed: list[Buffer], view: View) -> list[Buffer]:
        lie = view.codec().encode(drift_direction(view.run) * np.float32(view.gauges.whole / 2), b"invented")
        return [lie[c] if _is_off_duty(view, c, self.allies) else true for c, true in enumerate(packed)]


class Blindfold(Shade):
    """The same, but only under an allied leader, which keeps its plan from the auditors on duty."""

    def inputs(self, packed: list[Buffer], view: View) -> list[Buffer]:
        return super().inputs(packed, view) if view.leader(0) in self.allies else packed

    def sends(self, send: Send) -> Iterable[Send]:
        if isinstance(plan := statement_in(send.message), Plan):
            watchers = self.view_at(plan.height).audits.on_duty - self.allies
            return [replace(send, to=[peer for peer in send.to if peer not in watchers])]
        return [send]


class BlindSpot(BadTile):
    """Forges its tile only if an ally can attest it, and no honest auditor is on duty in its column."""

    def _is_unwatched(self, view: View, row: int, column: int) -> bool:
        attesters = view.grid.tile_auditors(row, column, view.state.beacon)
        return _is_off_duty(view, column, self.allies) and not self.allies.isdisjoint(attesters)

    def on_height(self) -> None:
        for peer in self.victims:
            # The honest code asks its more reliable attester first.
            self.ctx.detector.blame(Duty(peer, "being honest"), self.ctx.view.height)

    def result(self, job: Job[Any], result: Any) -> Any:
        if isinstance(job, ClipTile) and self._is_unwatched(job.view, job.row, job.column):
            return super().result(job, result)
        return result

    def sends(self, send: Send) -> Iterable[Send]:
        if isinstance(send.message, Inspect):
            tile = read_as(send.message.tile, Tile)
            if self._is_unwatched(self.view_at(tile.height), tile.row, tile.column):
                return [replace(send, to=[peer for peer in send.to if peer in self.allies])]
        return [send]


class Backdate(Attack):
    """Has an honest leader withdraw its step in favour of me, with an accusation that is about to lapse.

    I leave it out of my block, and no later leader may take it, so it is never tried.
    """

    punishable: ClassVar[bool] = False
    statement_age: int = 0
    accusation_age: int = 0

    def start(self) -> None:
        self._phantom: Signed | None = None

    def on_height(self) -> None:
        view = self.ctx.view
        height, blank = view.height - self.statement_age, bytes(32)
        if height > 0 and view.leader(1) in self.allies:
            phantom = gradients.due(view, self.ctx.me, blank).statement(height, 0, view.grid.columns, blank)
            self.send([view.leader(1)], Routed(view.leader(1), self.sign_as_twin(phantom)))

    def hears(self, received: Received) -> bool:
        message, view = received.message, self.ctx.view
        statement = statement_in(message)
        if isinstance(message, Routed) and isinstance(statement, Input):
            self._phantom = message.signed
        elif isinstance(statement, Proposal) and (statement.height, statement.round) == (view.height, 0):
            self._accuse(view)
        return not isinstance(statement, Docket)

    def _accuse(self, view: View) -> None:
        ctx, height = self.ctx, view.height - self.accusation_age
        if self._phantom and height >= 0 and view.leader(1) == ctx.me and view.leader(0) not in self.allies:
            accusation = ctx.sign(Accusation(height, Charge.GRADIENT, self._phantom))
            self.send([view.leader(0)], ctx.sign(Docket(view.height, (accusation,), ())))
