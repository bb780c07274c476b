"""Attacks on audits: lies that are aimed where no honest auditor looks."""

from collections.abc import Iterable
from dataclasses import replace
from typing import Any, ClassVar

import numpy as np

from swarmgrad.crypto.hashing import Buffer
from swarmgrad.lab.attacks.base import Attack
from swarmgrad.lab.attacks.gradients import drift_direction
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.lab.attacks.roles import BadTile, ask_allies_first
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.jobs import ClipTile, Job
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training.attesters import Attesters
from swarmgrad.protocol.step.column import VERSIONS
from swarmgrad.protocol.types.messages import Inspect
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import (
    Plan,
    Tile,
    read_as,
)


class Echo(Attack):
    """As a tile's first auditor, attests nothing, and uses up the second one's patience with copies."""

    punishable: ClassVar[bool] = False

    def hears(self, received: Received) -> bool:
        request = received.message
        if not isinstance(request, Inspect) or request.tile.signer in self.allies:
            return True
        tile, view = read_as(request.tile, Tile), self.ctx.view
        if tile.height == view.opened:
            auditors = Attesters(view, tile.row, tile.column).line[:2]
            self.send(
                [peer for peer in auditors if peer not in self.allies] * VERSIONS, request, received.blob
            )
        return False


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
        if isinstance(statement_in(send.message), Plan):
            watchers = self.ctx.view.audits.on_duty - self.allies
            return [replace(send, to=[peer for peer in send.to if peer not in watchers])]
        return [send]


class BlindSpot(BadTile):
    """Forges its tile only if an ally can attest it, and no honest auditor is on duty in its column."""

    def _is_unwatched(self, view: View, row: int, column: int) -> bool:
        attesters = Attesters(view, row, column).line[:2]
        return _is_off_duty(view, column, self.allies) and not self.allies.isdisjoint(attesters)

    def on_height(self) -> None:
        ask_allies_first(self)

    def result(self, job: Job[Any], result: Any) -> Any:
        if isinstance(job, ClipTile) and self._is_unwatched(job.view, job.row, job.column):
            return super().result(job, result)
        return result

    def sends(self, send: Send) -> Iterable[Send]:
        if isinstance(send.message, Inspect):
            tile = read_as(send.message.tile, Tile)
            if self._is_unwatched(self.ctx.view, tile.row, tile.column):
                return [replace(send, to=[peer for peer in send.to if peer in self.allies])]
        return [send]
