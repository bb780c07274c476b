"""Attackers that wait until they are enough of the seated voters to carry a jury."""

from typing import ClassVar

from swarmgrad.lab.attacks.accusers import CryWolf
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.protocol.effects import Received
from swarmgrad.protocol.types.blocks import Finding, Phase, Signed, Verdict, decode_block
from swarmgrad.protocol.types.messages import Submit
from swarmgrad.protocol.types.statements import Docket, Proposal, Vote


class Coup(CryWolf):
    """Once the allies hold over a third of the seats, they accuse, and hear of no ballot but their own."""

    punishable: ClassVar[bool] = False
    exhibits: bool = False
    censors: bool = False
    """Until then they lead as if the honest had not voted or asked for anything, to have them evicted."""

    def hears(self, received: Received) -> bool:
        view, message, said = self.ctx.view, received.message, statement_in(received.message)
        honest = isinstance(message, Signed) and message.signer not in self.allies
        if 3 * len(self.allies & view.grid.voters) > len(view.grid.voters):
            entries = decode_block(said.block).entries if isinstance(said, Proposal) else ()
            acquits = any(isinstance(e, Verdict) and e.finding is Finding.INNOCENT for e in entries)
            return not (honest and (acquits or isinstance(said, Docket))) and super().hears(received)
        if not self.censors:
            return True
        if isinstance(message, Signed) and isinstance(said, Vote) and said.phase is Phase.COMMIT:
            others = sorted(view.grid.voters - self.allies, reverse=True)
            return message.signer not in others[: len(view.grid.voters) - view.quorum]
        return not (isinstance(message, Submit) or (honest and isinstance(said, Docket)))
