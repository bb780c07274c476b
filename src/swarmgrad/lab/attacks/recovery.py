"""Attacks on catching up and recovery: false claims about where a peer stands."""

from collections.abc import Iterable
from typing import ClassVar

from swarmgrad.lab.attacks.base import Attack
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.protocol.effects import Connect, Send
from swarmgrad.protocol.net.routing import RELAY_QUOTA
from swarmgrad.protocol.types.commits import Phase, Vote
from swarmgrad.protocol.types.net_messages import Routed
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Claim
from swarmgrad.protocol.types.sync_messages import Poll, Status

FOR_EVER = 1 << 40


class _Caller(Attack):
    """Dials every member, and not only its neighbours, and acts on a timer."""

    punishable: ClassVar[bool] = False
    period: ClassVar[float] = 0.5

    def start(self) -> None:
        self.ctx.forever.after(0, self._repeat)

    def _repeat(self) -> None:
        ctx, members = self.ctx, self.ctx.view.state.membership.members
        ctx.forever.after(self.period, self._repeat)
        peers = [PeerId(peer) for peer, member in enumerate(members) if member.address and peer != ctx.me]
        if not ctx.links.issuperset(peers):
            ctx.effects.append(Connect(frozenset(peers), [members[peer] for peer in peers], searching=False))
        self.act()

    def on_height(self) -> None:
        self.act()

    def act(self) -> None:
        raise NotImplementedError


class Truant(_Caller):
    """Says that it sits out every round, as after a lost disk, so that the others give each one up."""

    def act(self) -> None:
        self.send(self.victims, Status("tell", self.ctx.view.height, muted_through=FOR_EVER))

    def sends(self, send: Send) -> Iterable[Send]:
        statement = statement_in(send.message)
        needed = isinstance(statement, Claim) or (
            isinstance(statement, Vote) and statement.phase is not Phase.TIMEOUT
        )
        return [] if needed else [send]


class Mirage(_Caller):
    """Tells everybody that it is far ahead, and hands out nothing. It needs no seat."""

    def act(self) -> None:
        self.send(self.victims, Status("tell", FOR_EVER))

    def sends(self, send: Send) -> Iterable[Send]:
        return [send] if isinstance(send.message, Status) and send.message.mode == "ask" else []


class Canvass(_Caller):
    """Polls voters through their relays to the leader, until answers leave no room there for votes."""

    period: ClassVar[float] = 0.05

    def act(self) -> None:
        ctx, grid, turn = self.ctx, self.ctx.view.grid, sorted(self.allies).index(self.ctx.me)
        poll, (far_row, far_column) = ctx.sign(Poll(ctx.view.height)), grid.place[ctx.view.leader(0)]
        for victim in sorted(grid.voters - self.allies):
            row, column = grid.place[victim]
            if column == turn:
                self.send([grid.owner(row, far_column)] * RELAY_QUOTA, Routed(victim, poll))
            if row == turn:
                self.send([grid.owner(far_row, column)] * RELAY_QUOTA, Routed(victim, poll))

    def sends(self, send: Send) -> Iterable[Send]:
        return [] if isinstance(statement_in(send.message), Vote) else [send]
