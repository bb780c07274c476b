"""Attacks on the room for entries in a block, which accusations and proofs need."""

from collections.abc import Iterable
from typing import ClassVar

from msgspec import structs

from swarmgrad.lab.attacks.base import Attack
from swarmgrad.lab.attacks.gradients import SignFlip
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.lab.attacks.network import TwoVersions
from swarmgrad.protocol.disputes.mempool import MAX_WAITING
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.types.blocks import Equivocation
from swarmgrad.protocol.types.commits import Proposal
from swarmgrad.protocol.types.joining import Presence
from swarmgrad.protocol.types.messages import Submit
from swarmgrad.protocol.types.net_messages import Whereabouts
from swarmgrad.protocol.types.records import MAX_BLOCK_BYTES, Signed, Statement
from swarmgrad.protocol.types.statements import EntryBatch, Tile


class Doorstop(TwoVersions):
    """Signs two versions of its tile, but first fills each witness's room for entries with presences."""

    def sends(self, send: Send) -> Iterable[Send]:
        ctx = self.ctx
        if not isinstance(statement_in(send.message), Tile):
            return [send]
        moves = (Presence(ctx.view.height, f"nowhere{ctx.view.height}:{port}") for port in range(MAX_WAITING))
        return [*(Send(send.to, Submit(ctx.sign(move))) for move in moves), *super().sends(send)]


class Wanderer(Attack):
    """Announces new addresses for every past height, which a paused swarm would gossip to all its links."""

    punishable: ClassVar[bool] = False

    def start(self) -> None:
        self._wait(0)

    def _wait(self, height: int) -> None:
        ctx = self.ctx
        if height != ctx.view.height:
            height = ctx.view.height
            return ctx.forever.after(5, lambda: self._wait(height))
        for past in range(1, height):
            for port in range(4):
                self.send(self.victims[:1], ctx.sign(Whereabouts(past, f"nowhere:{port}")))
        return None


class Turnstile(Attack):
    """While it has no vote, it leaves for good, and returns once a layout has been dealt without it."""

    punishable: ClassVar[bool] = False

    def start(self) -> None:
        self._gone = False

    def statement(self, statement: Statement) -> Statement:
        if isinstance(statement, Presence) and not self._gone:
            return structs.replace(statement, leaving=True, for_good=True)
        return statement

    def on_height(self) -> None:
        ctx, state = self.ctx, self.ctx.view.state
        self._gone |= (left := roll.has_left(state, ctx.me))
        if ctx.me in state.membership.uncounted and (
            left or not (self._gone or state.membership.next_layout)
        ):
            self.send(self.victims, Submit(ctx.sign(self.statement(ctx.membership.presence))))


class Flirt(Attack):
    """Gives notice just too late for a block, and takes it back in the next. Its allies take turns."""

    punishable: ClassVar[bool] = False

    def start(self) -> None:
        self._told_at = -1

    def _presence(self, *, leaving: bool) -> Signed:
        return self.sign_as_twin(structs.replace(self.ctx.membership.presence, leaving=leaving))

    def hears(self, received: Received) -> bool:
        proposal, height = statement_in(received.message), self.ctx.view.height
        mine = sorted({self.ctx.me, *self.allies}).index(self.ctx.me) % 2 == height % 2
        if mine and isinstance(proposal, Proposal) and proposal.height == height > self._told_at:
            self._told_at = height
            self.send(self.victims, self._presence(leaving=True))
        return True

    def on_height(self) -> None:
        if (height := self.ctx.view.height) == self._told_at + 1:
            self.tell_leaders(EntryBatch(height, (self._presence(leaving=False),), ()))


class BulkyProof(SignFlip):
    """Lies, and hands every peer a true proof against itself that is too large for any block.

    A peer that carried it to the leader would have its accusations and ballots refused along with it.
    """

    def on_height(self) -> None:
        first, second = (
            self.ctx.sign(Proposal(0, 0, bytes([fill]) * (MAX_BLOCK_BYTES // 4), None)) for fill in (0, 1)
        )
        self.send(self.victims, Submit(Equivocation(first, second)))


class Filibuster(SignFlip):
    """Lies, and announces a new address ahead of each block, so that blocks have no room for accusations."""

    def statement(self, statement: Statement) -> Statement:
        if isinstance(statement, Presence):
            return structs.replace(statement, address=f"nowhere:{statement.height}")
        return statement

    def on_height(self) -> None:
        height = self.ctx.view.height + 1
        entry_batch = self.ctx.sign(EntryBatch(height, (self.ctx.sign(Presence(height, "")),), ()))
        self.send(self.victims, entry_batch)
