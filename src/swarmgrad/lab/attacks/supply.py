"""Abuse of the shared upload of inputs and slices, where few train."""

from collections.abc import Iterable
from dataclasses import replace
from itertools import islice, product
from typing import Annotated, ClassVar

from msgspec import Meta, structs

from swarmgrad.crypto.hashing import Blob, derive
from swarmgrad.lab.attacks.base import Attack
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.types.messages import Item, Order, Piece, Push, Stock
from swarmgrad.protocol.types.records import Statement
from swarmgrad.protocol.types.statements import Input

FOREVER_SECONDS = 1e9


class Renege(Attack):
    """Takes every order, asks for all the time that it can get, and sends nothing."""

    punishable: ClassVar[bool] = False

    def hears(self, received: Received) -> bool:
        if isinstance(order := received.message, Order):
            self.send([received.sender], Stock(order.height, order.item, FOREVER_SECONDS, taken=True))
        return not isinstance(order, Order)


class Trickle(Attack):
    """Sends each input and slice late."""

    punishable: ClassVar[bool] = False
    share: Annotated[float, Meta(gt=0, le=100)] = 0.3
    """Of a typical step."""

    def sends(self, send: Send) -> Iterable[Send]:
        delay = self.share * self.ctx.pace.typical("step", 0)
        if isinstance(stock := send.message, Stock):
            return [replace(send, message=structs.replace(stock, seconds=stock.seconds + delay))]
        if isinstance(send.message, Piece | Push):
            self.send_later(delay, send)
            return []
        return [send]


class FalsePieces(Attack):
    """Changes the last byte of each input and slice that it sends, which is often padding, or drops it."""

    punishable: ClassVar[bool] = False

    def sends(self, send: Send) -> Iterable[Send]:
        if isinstance(send.message, Piece | Push) and send.blob:
            data = bytes(send.blob.data)
            ending = bytes([data[-1] ^ 1]) if self.ctx.view.height % 3 else b""
            return [replace(send, blob=Blob.of(data[:-1] + ending))]
        return [send]


class Hog(Attack):
    """Orders every input and slice from everybody, and tells them all that their uplinks are idle."""

    punishable: ClassVar[bool] = False

    def on_height(self) -> None:
        view = self.ctx.view
        for column, author in product(range(view.grid.columns), [*sorted(view.authors), None]):
            if view.few_train:
                self.send(self.victims, Order(view.opened, Item(column, author), FOREVER_SECONDS, 1e-12))


class Tease(Attack):
    """As trainer, signs a root that has no inputs, and keeps that from its line and the leader."""

    punishable: ClassVar[bool] = False

    def statement(self, statement: Statement) -> Statement:
        if isinstance(statement, Input) and self.ctx.view.few_train:
            return structs.replace(statement, root=derive("teasing", statement.root))
        return statement

    def sends(self, send: Send) -> Iterable[Send]:
        view = self.ctx.view
        if not (view.few_train and self.ctx.seated and isinstance(statement_in(send.message), Input)):
            return [send]
        unaware = {view.leader(0), *islice(view.lines.line(self.ctx.me), view.lines.overruling.lead)}
        return [replace(send, to=[peer for peer in send.to if peer not in unaware])]
