"""Abuse of the leader's turn."""

from collections.abc import Iterable
from dataclasses import replace
from math import ceil
from typing import Annotated, ClassVar

from msgspec import Meta, structs

from swarmgrad.lab.attacks.base import Attack
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.protocol.blocks import Phase, Signed, decode_block, encode
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.planner import MIN_ROW_SHARE
from swarmgrad.protocol.statements import (
    Certified,
    Docket,
    Plan,
    Presence,
    Proposal,
    TileList,
)


def _leader_phase(send: Send, me: int) -> int | None:
    """0 for my plan, 1 for my proposal, 2 for my prepare certificate and 3 for my commit certificate."""
    message = send.message
    if isinstance(message, Certified) and message.origin == me:
        return 3 if message.phase is Phase.COMMIT else 2
    if isinstance(message, Signed) and message.signer == me:
        return {Plan: 0, Proposal: 1}.get(type(statement_in(message)))  # type: ignore[arg-type]
    return None


class Stall(Attack):
    """As leader, falls silent at a phase that changes with the height, after telling `share` of the peers."""

    punishable: ClassVar[bool] = False
    share: Annotated[float, Meta(ge=0, lt=1)] = 0.3

    def sends(self, send: Send) -> Iterable[Send]:
        phase, last = _leader_phase(send, self.ctx.me), self.ctx.view.height % 4
        if phase is None or phase < last:
            return [send]
        told = self.share * len(self.ctx.view.state.members) if phase == last else 0
        return [replace(send, to=[peer for peer in send.to if peer < told or peer in self.allies])]


class Dawdle(Attack):
    """As leader, holds back each message for nearly as long as its followers will wait."""

    punishable: ClassVar[bool] = False
    share: Annotated[float, Meta(gt=0, le=100)] = 0.8
    """Of a typical step."""

    def sends(self, send: Send) -> Iterable[Send]:
        if _leader_phase(send, self.ctx.me) is None:
            return [send]
        self.send_later(self.share * self.ctx.pace.typical("step", 0), send)
        return []


class Censor(Attack):
    """As leader, leaves out every honest entry and ballot, and as many honest tiles as it dares."""

    punishable: ClassVar[bool] = False

    def hears(self, received: Received) -> bool:
        return received.sender in self.allies or not isinstance(statement_in(received.message), Docket)

    def plan(self, columns: tuple[TileList, ...]) -> tuple[TileList, ...]:
        grid = self.ctx.view.grid
        allies_in = [len(self.allies.intersection(members)) for members in grid.row_members]
        ranked = [sorted(tiles, key=lambda tile: -allies_in[tile[0]]) for tiles in columns]
        return tuple(tuple(sorted(tiles[: ceil(MIN_ROW_SHARE * grid.rows)])) for tiles in ranked)


class TwoBlocks(Attack):
    """As leader, proposes two valid blocks. A third of the peers get each, and the rest get both."""

    def sends(self, send: Send) -> Iterable[Send]:
        ctx, proposal = self.ctx, statement_in(send.message)
        if _leader_phase(send, ctx.me) != 1 or not isinstance(proposal, Proposal):
            return [send]
        block = decode_block(proposal.block)
        leaving = ctx.sign(Presence(block.height, ctx.options.address, leaving=True))
        rival = encode(structs.replace(block, entries=(*block.entries, leaving)))
        second = self.second_signature(structs.replace(proposal, block=rival))
        return [
            replace(send, to=[peer for peer in send.to if peer % 3 != 0]),
            replace(send, to=[peer for peer in send.to if peer % 3 != 1], message=second),
        ]

    def second_signature(self, proposal: Proposal) -> Signed:
        return self.ctx.sign(proposal)


class TwinBlocks(TwoBlocks):
    """The same, but posing as two processes, as a peer restored from an old disk would."""

    punishable: ClassVar[bool] = False

    def second_signature(self, proposal: Proposal) -> Signed:
        return self.sign_as_twin(proposal)
