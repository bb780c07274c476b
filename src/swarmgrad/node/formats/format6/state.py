"""What a reader needs of the state of a ledger of format 6."""

from typing import Any

from msgspec import Struct

from swarmgrad.node.formats import dealing
from swarmgrad.node.formats.format6.amendments import Amendments
from swarmgrad.node.formats.format6.membership import Membership, first_membership
from swarmgrad.node.formats.format6.records import Block, Run
from swarmgrad.node.formats.format6.seals import Link
from swarmgrad.node.formats.format6.training import Training


class Trials(Struct):
    marks: dict[int, Any]
    """The members that have been convicted and not banned."""


class Revision(Struct):
    number: int
    """That of the next block's rules. It changes only in a block whose state is stored."""


class State(Struct, kw_only=True):
    height: int = 0
    clock: int = 0
    membership: Membership
    training: Training
    trials: Trials
    amendments: Amendments
    revision: Revision

    def follow(self, run: Run, before: Link, block: Block, link: Link) -> None:
        """Takes the next certified block, which leads from one link to the other."""
        revision = self.revision.number
        self.height = block.height
        self.clock += 0 if revision >= 2 and self.amendments.paused_at else block.seconds
        self.membership.follow(run, block, link, self.clock)
        self.training.follow(run, block, len(self.membership.members), link.banned - before.banned)
        self.amendments.follow(run, block, before.voters, revision)


def first_state(run: Run) -> State:
    origin = run.source
    given = origin.state
    returned = dealing.inherited_hand(given.returned)
    return State(
        membership=first_membership(run),
        training=Training(
            step=origin.step, credit=given.credit, checked=given.checked, dealt=given.dealt, returned=returned
        ),
        trials=Trials(given.marks),
        amendments=Amendments(),
        revision=Revision(run.revision),
    )
