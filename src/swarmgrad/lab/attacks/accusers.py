"""Abuse of the courts."""

from typing import Literal

from swarmgrad.lab.attacks.base import Attack
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.protocol.blocks import Entry, Signed
from swarmgrad.protocol.effects import Received
from swarmgrad.protocol.routing import Router
from swarmgrad.protocol.statements import Accusation, Charge, Docket, Input, Tile, read


class Petitioner(Attack):
    """Collects what honest peers sign, and takes entries straight to the leaders."""

    def start(self) -> None:
        self.seen: dict[type, list[Signed]] = {}

    def hears(self, received: Received) -> bool:
        signed, statement = received.message, statement_in(received.message)
        if not isinstance(signed, Signed) or not statement or statement.height != self.ctx.view.height:
            return True
        if signed.signer not in self.allies:
            self.seen[type(statement)] = [*self.seen.get(type(statement), [])[-7:], signed]
            if received.blob and isinstance(statement, Input):
                self.ctx.hold(received.blob, statement.height + 8)
            self.witnessed(signed)
        return True

    def witnessed(self, signed: Signed) -> None:
        """An honest peer has sent me this statement of the current height."""

    def petition(self, *entries: Entry) -> None:
        view = self.ctx.view
        docket = self.ctx.sign(Docket(view.height, entries, ()))
        for round in range(2):
            Router(self.ctx).to(view.leader(round), docket)


class CryWolf(Petitioner):
    """Accuses an honest peer at every height. A fresh gross charge about a gradient costs the swarm most."""

    exhibits: Literal["shown", "withheld"] = "shown"
    """With `withheld` it names an input that it never held, so jurors must find it elsewhere or hang."""
    gross: bool = True

    def start(self) -> None:
        super().start()
        self._accused_at = 0

    def witnessed(self, signed: Signed) -> None:
        statement, view = read(signed), self.ctx.view
        if self._accused_at == view.height:
            return
        given = [signed] if isinstance(statement, Input) and self.exhibits == "shown" else []
        if isinstance(statement, Tile) and (self.exhibits == "withheld" or Input not in self.seen):
            given = [other for other in statement.inputs if other.signer not in self.allies]
        accused = {case.accused[0] for case in view.state.cases.values()}
        if given := [other for other in given if other.signer not in accused]:
            self._accused_at = view.height
            target = self.ctx.random.choice(given)
            self.petition(self.ctx.sign(Accusation(view.height, Charge.GRADIENT, target, self.gross)))
