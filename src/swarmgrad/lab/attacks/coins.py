"""Attacks on pledges and their coin. They bite only in a swarm that is large enough for late lines."""

from collections.abc import Iterable
from typing import ClassVar

from msgspec.structs import replace

from swarmgrad.crypto import threshold
from swarmgrad.lab.attacks.base import Attack
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.types.records import Statement
from swarmgrad.protocol.types.statements import Checked, CoinPart, Dealing, Toss


class Jam(Attack):
    """Deals wrong shares, and sends false parts of the coin."""

    punishable: ClassVar[bool] = False

    def statement(self, statement: Statement) -> Statement:
        if isinstance(statement, Dealing):
            return replace(statement, shares=statement.shares[::-1])
        if isinstance(statement, CoinPart):
            return replace(statement, signature=self.ctx.options.identity.bls_sign(b"another coin"))
        return statement


class Twins(Attack):
    """All the allies deal one secret, each with a proof of its own."""

    punishable: ClassVar[bool] = False

    def statement(self, statement: Statement) -> Statement:
        view, key = self.ctx.view, self.ctx.view.state.training.next_key
        if not (key and isinstance(statement, Dealing)):
            return statement
        bls_keys = [view.state.membership.members[keeper].bls_key for keeper in key.keepers]
        label, terms = view.domain.dealing(key.seed, self.ctx.me), range(1, key.needed + 1)
        return Dealing(statement.height, *threshold.share_out(view.verifier.curve, terms, label, bls_keys))


class Palm(Attack):
    """As leader, shows the coin only to its allies."""

    punishable: ClassVar[bool] = False

    def sends(self, send: Send) -> Iterable[Send]:
        if isinstance(statement_in(send.message), Toss):
            send.to = [peer for peer in send.to if peer in self.allies]
        return super().sends(send)


class HoldBack(Attack):
    """Sends its inputs without giving the leader a word to pledge, so that they need long lines."""

    punishable: ClassVar[bool] = False

    def sends(self, send: Send) -> Iterable[Send]:
        told = statement_in(send.message)
        return [] if isinstance(told, Checked) and told.results[0].author == self.ctx.me else [send]


class Coast(Attack):
    """Pledges its own gradient, which earns it a place in the ring, and then checks nothing."""

    punishable: ClassVar[bool] = False

    def sends(self, send: Send) -> Iterable[Send]:
        told = statement_in(send.message)
        return [] if isinstance(told, Checked) and told.results[0].author != self.ctx.me else [send]


class Mumble(Attack):
    """Gives the leader its word in a form that no block of pledges can hold."""

    punishable: ClassVar[bool] = False

    def statement(self, statement: Statement) -> Statement:
        if isinstance(statement, Checked) and statement.results[0].author == self.ctx.me:
            return replace(statement, results=statement.results * 2)
        return statement


class PlayDead(Attack):
    """Falls silent for the rest of a step once the coin shows that its allies cannot confirm its pledge."""

    punishable: ClassVar[bool] = False

    def start(self) -> None:
        super().start()
        self._dead_at = -1

    def hears(self, received: Received) -> bool:
        view, toss, me = self.ctx.view, statement_in(received.message), self.ctx.me
        mine = [number for number, lot in enumerate(view.state.training.pledges.lots) if me in lot.words]
        if isinstance(toss, Toss) and toss.height == view.height and toss.lot in mine:
            lines, standard = view.late_lines(toss.lot, toss.coin)
            if not standard.is_met(lines.line(me), self.allies - {me}):
                self._dead_at = view.state.training.step
        return True

    def sends(self, send: Send) -> Iterable[Send]:
        return [] if self._dead_at == self.ctx.view.state.training.step else [send]


ALL = Jam, Palm, HoldBack, PlayDead
