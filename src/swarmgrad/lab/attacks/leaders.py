"""Abuse of the leader's turn."""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import replace
from math import ceil
from typing import Annotated, ClassVar

from msgspec import Meta, structs

from swarmgrad.errors import Invalid
from swarmgrad.lab.attacks.base import Attack
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.step.planner import MIN_ROW_SHARE
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block, decode_block
from swarmgrad.protocol.types.commits import Certificate, Certified, Phase, Proposal, Vote
from swarmgrad.protocol.types.joining import Presence
from swarmgrad.protocol.types.net_messages import Routed
from swarmgrad.protocol.types.records import Signed, Statement
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import EntryBatch, Plan, TileList

TRIES = 64


def _leader_phase(send: Send, me: int) -> int | None:
    """0 for my plan, 1 for my proposal, 2 for my prepare certificate and 3 for my commit certificate."""
    message = send.message
    if isinstance(message, Certified) and message.origin == me:
        return 3 if message.phase is Phase.PRECOMMIT else 2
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
        told = self.share * len(self.ctx.view.state.membership.members) if phase == last else 0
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
        return received.sender in self.allies or not isinstance(statement_in(received.message), EntryBatch)

    def plan(self, columns: tuple[TileList, ...]) -> tuple[TileList, ...]:
        view = self.ctx.view

        def allies_in(part: tuple[int, bytes]) -> int:
            return len(
                self.allies.intersection([part[0]] if view.few_train else view.grid.row_members[part[0]])
            )

        ranked = [sorted(tiles, key=lambda tile: -allies_in(tile)) for tiles in columns]
        return tuple(tuple(sorted(tiles[: ceil(MIN_ROW_SHARE * view.parts)])) for tiles in ranked)


class TwoBlocks(Attack):
    """As leader, proposes two valid blocks. A third of the peers get each, and the rest get both."""

    def sends(self, send: Send) -> Iterable[Send]:
        ctx, proposal = self.ctx, statement_in(send.message)
        if _leader_phase(send, ctx.me) != 1 or not isinstance(proposal, Proposal):
            return [send]
        block = decode_block(proposal.block)
        leaving = ctx.sign(Presence(block.height, ctx.membership.address, leaving=True))
        rival = ledger.sealed(ctx.view, structs.replace(block, entries=(*block.entries, leaving)))
        second, self.lied = self.second_signature(structs.replace(proposal, block=rival)), True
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


class Usurp(Attack):
    """As leader, tries versions of its block until one makes an ally the next leader.

    It knows its own beacon, and can add any of its allies' withheld votes to the parent's certificate.
    """

    punishable: ClassVar[bool] = False

    def start(self) -> None:
        self._votes: dict[PeerId, Vote] = {}

    def sends(self, send: Send) -> Iterable[Send]:
        vote = statement_in(send.message)
        if isinstance(vote, Vote) and vote.phase is Phase.PRECOMMIT and self._is_mine(send):
            self.send(self.allies, self.ctx.sign(vote))
            if self.ctx.view.leader(vote.round) in self.allies:
                return []
        return [send]

    def _is_mine(self, send: Send) -> bool:
        signed = send.message.signed if isinstance(send.message, Routed) else send.message
        return isinstance(signed, Signed) and signed.signer == self.ctx.me

    def hears(self, received: Received) -> bool:
        signed, vote = received.message, statement_in(received.message)
        allied = isinstance(signed, Signed) and signed.signer == received.sender in self.allies
        if allied and isinstance(vote, Vote) and vote.phase is Phase.PRECOMMIT:
            self._votes[received.sender] = vote
            return self.ctx.view.leader(vote.round) != self.ctx.me
        return True

    def statement(self, statement: Statement) -> Statement:
        if not isinstance(statement, Proposal) or statement.justification:
            return statement
        for block in self._versions(decode_block(statement.block)):
            with suppress(Invalid):
                data = ledger.sealed(self.ctx.view, block)
                if ledger.extend(self.ctx.view, data).leader(0) in self.allies:
                    return structs.replace(statement, block=data)
        return statement

    def _versions(self, block: Block) -> Iterator[Block]:
        if (parent := block.parent_certificate) is None:
            return
        signers = bitmap.unpack(parent.signers)
        spare = {
            ally: vote.signature
            for ally, vote in self._votes.items()
            if (vote.height, vote.round) == (block.height - 1, parent.round) and ally not in signers
        }
        for _ in range(TRIES):
            added = [ally for ally in spare if self.ctx.random.random() < 0.5]
            signature = self.ctx.view.verifier.bls_combine([parent.signature, *map(spare.__getitem__, added)])
            padded = Certificate(parent.round, bitmap.pack([*signers, *added]), signature or parent.signature)
            yield structs.replace(block, parent_certificate=padded)
