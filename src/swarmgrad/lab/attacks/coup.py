"""Attackers that wait until they are enough of the seated voters to carry a jury."""

from typing import ClassVar

from swarmgrad.lab.attacks.accusers import CryWolf
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.protocol.effects import Received
from swarmgrad.protocol.types.blocks import Finding, Signed, Verdict, decode_block
from swarmgrad.protocol.types.statements import Docket, Proposal


class Coup(CryWolf):
    """Once the allies hold over a third of the seats, they accuse, and hear of no ballot but their own."""

    punishable: ClassVar[bool] = False
    exhibits: bool = False

    def hears(self, received: Received) -> bool:
        voters, message, said = self.ctx.view.grid.voters, received.message, statement_in(received.message)
        if 3 * len(self.allies & voters) <= len(voters):
            return True
        honest = isinstance(message, Signed) and message.signer not in self.allies
        entries = decode_block(said.block).entries if isinstance(said, Proposal) else ()
        acquits = any(isinstance(entry, Verdict) and entry.finding is Finding.INNOCENT for entry in entries)
        return not (honest and (acquits or isinstance(said, Docket))) and super().hears(received)
