"""An attack on shared uploads, for runs in which few train."""

from collections.abc import Iterable
from typing import ClassVar

from swarmgrad.lab.attacks.fuzz import Fuzz
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.types.messages import Item, Order, Piece, Stock

SECONDS = 0.0, 5e-324, 1e-300, 1e-12, 1.0, 1e9, 1e300


class Haggler(Fuzz):
    """Garbles its orders, stocks and pieces, and makes up more. It leaves no proof, so it is never banned."""

    punishable: ClassVar[bool] = False

    def sends(self, send: Send) -> Iterable[Send]:
        if not isinstance(send.message, Order | Stock | Piece):
            return [send]
        return [*(next(iter(Fuzz.sends(self, send))) for _ in range(3)), send]

    def hears(self, received: Received) -> bool:
        if isinstance(order := received.message, Order) and received.sender not in self.allies:
            self._haggle([received.sender], order.height, order.item)
        return True

    def on_height(self) -> None:
        view, choose = self.ctx.view, self.ctx.random.choice
        for _ in range(4):
            item = Item(choose([*range(view.grid.columns + 1), 1023]), choose([*view.authors, None, 1023]))
            self._haggle(self.victims, view.opened + choose([0, 0, 1]), item)

    def _haggle(self, peers, height, item) -> None:
        choose = self.ctx.random.choice
        self.send(peers, Order(height, item, choose(SECONDS), choose(SECONDS)))
        self.send(peers, Stock(height, item, choose(SECONDS), choose([False, True])))
