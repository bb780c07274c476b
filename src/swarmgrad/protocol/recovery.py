"""What a peer must learn after a start before it may take part."""

from swarmgrad.protocol.context import Context
from swarmgrad.protocol.grid import quorum
from swarmgrad.protocol.messages import Status
from swarmgrad.protocol.run import PeerId
from swarmgrad.protocol.statements import Certified

ROUNDS_WITHOUT_ME = 3


class Recovery:
    """No disk can show that it is not an old copy, so every start asks the swarm where it stands."""

    def __init__(self, ctx: Context, *, blank: bool) -> None:
        self._ctx = ctx
        self.blank = blank
        self.done = False
        self._boot_height = ctx.view.height
        self._statuses: dict[PeerId, Status] = {}
        self._reached = 0
        self._lost_disk = blank

    def hear(self, peer: PeerId, status: Status) -> None:
        """A peer's first word is enough: whatever it has committed since, I have had no part in."""
        known = self._statuses.get(peer)
        if not self.done and peer >= 0 and (known is None or (known.blank and not status.blank)):
            self._statuses[peer] = status

    def try_finish(self, neighbours: set[PeerId]) -> bool:
        """Finish once two-thirds of the voters that I can link to are known not to be ahead of me."""
        view = self._ctx.view
        voters = (neighbours & view.grid.voters) - {self._ctx.me}
        level = {p: s for p, s in self._statuses.items() if p in voters and s.height <= view.height}
        witnesses = sum(not status.blank for status in level.values()) + (not self.blank)
        if not self.done and (witnesses >= quorum(len(voters) + 1) or len(level) == len(voters)):
            self._reached = max((status.height for status in level.values()), default=0)
            self.done, self.blank = True, False
        return self.done

    def proofs(self) -> list[Certified]:
        """The rounds and locks that others held when I asked."""
        height = self._ctx.view.height
        proofs = [
            proof for status in self._statuses.values() for proof in status.proofs if proof.height == height
        ]
        self._statuses.clear()
        return proofs

    def muted_through(self, height: int, round: int) -> int:
        """The last round of this height that I sit out, since a past life of mine may have voted in it.

        After a known loss that is, in effect, two whole blocks. Only if the others fail round after round
        without me do I vote, and then my lost promises count against the slack between 15% and a third.
        """
        view = self._ctx.view
        if height > self._reached + 1 or not (self._lost_disk or self._boot_height < self._reached):
            return -1
        return round + (ROUNDS_WITHOUT_ME if self._lost_disk and view.quorum < len(view.grid.voters) else 0)
