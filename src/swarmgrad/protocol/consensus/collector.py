"""A relay in a large swarm adds up the signatures of a group, so that no leader hears from every voter.

It takes no part in agreement for that, and may be a block behind the voters whom it serves.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from math import inf

from msgspec.structs import replace

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.net.routes import group_of
from swarmgrad.protocol.quorums import quorum
from swarmgrad.protocol.rules import leaders
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.tally import Tally
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.commits import Certificate, Vote
from swarmgrad.protocol.types.messages import Submission
from swarmgrad.protocol.types.records import Statement, require
from swarmgrad.protocol.types.run import PeerId

SOON_SECONDS, LATE_SECONDS = 0.1, 0.3
"""How long I hold new signatures if two thirds of the group's regulars have signed, and if they have not."""
REPEAT_SECONDS = 1.0
SENDS_PER_BEAT, SENDS_PER_HEIGHT = 2, 64
"""Each sum that I send costs me a pairing. A voter that would cause more has its statements passed on."""


def summed_voters(view: View, summed: bytes) -> frozenset[PeerId]:
    """Sums that crossed groups could overlap the honest ones, and so keep those out of a certificate."""
    voters = frozenset(bitmap.unpack(summed))
    require(voters <= view.voters and len(set(map(group_of, voters))) <= 1, "a sum of no group's voters")
    return voters


@dataclass(eq=False)
class _Sum:
    height: int
    leader: PeerId
    tally: Tally
    group_size: int
    regulars: int
    """How many of the group have lately been in certificates. The others may be abstaining."""
    statement: Callable[[Certificate], Statement]
    due: float = inf


class Collector:
    def __init__(self, ctx: Core) -> None:
        self._ctx = ctx
        self._sums: dict[int, dict[tuple[PeerId, int, bytes], _Sum]] = {}
        """By height, and then by leader, group and signed message."""
        self._per_beat, self._per_height = Quota(SENDS_PER_BEAT), Quota(SENDS_PER_HEIGHT)

    def take(self, leader: PeerId, voter: PeerId, statement: Statement) -> bool:
        """The voter's link shows that the statement is its own. Returns whether nothing else is in it."""
        view = self._ctx.view
        if not isinstance(statement, Vote | Submission):
            return False
        if statement.summed or statement.height < view.height:
            return True
        voters = {view.height: view.voters, view.height + 1: view.next_voters}.get(statement.height, ())
        if voter not in voters:
            return False
        add = partial(self._add, statement.height, leader, voter)
        if isinstance(statement, Vote):
            vote = replace(statement, lock=None)
            message = view.domain.vote(vote.height, vote.round, vote.phase, vote.subject)
            return add(message, vote.signature, partial(_summed_vote, vote))
        added = [
            add(said, share, partial(_summed_share, statement.height, said))
            for said, share in statement.shares
        ]
        return all(added) and not (statement.entries or statement.lock)

    def _add(
        self,
        height: int,
        leader: PeerId,
        voter: PeerId,
        message: bytes,
        signature: bytes,
        statement: Callable[[Certificate], Statement],
    ) -> bool:
        ctx, sums, group = self._ctx, self._sums.setdefault(height, {}), group_of(voter)
        is_due = (key := (leader, group, message)) in sums and sums[key].due < inf
        if not (is_due or (self._per_beat.spend(voter) and self._per_height.spend(voter))):
            return False
        if key not in sums:
            members = [other for other in ctx.view.voters if group_of(other) == group]
            regulars = sum(not leaders.is_silent(ctx.view.state, other) for other in members)
            tally = Tally(ctx, message, 0, lambda _: False)
            sums[key] = _Sum(height, leader, tally, len(members), regulars, statement)
        growing = sums[key]
        if growing.tally.wants(voter):
            growing.tally.add(voter, signature)
            count = len(growing.tally.voters)
            is_awaited = count in (quorum(growing.group_size), growing.regulars, growing.group_size)
            is_ample = count >= quorum(growing.regulars)
            self._send_after(0 if is_awaited else SOON_SECONDS if is_ample else LATE_SECONDS, growing)
        else:
            # A voter repeats itself if the leader may have missed its signature.
            self._send_after(REPEAT_SECONDS, growing)
        return True

    def _send_after(self, seconds: float, growing: _Sum) -> None:
        ctx = self._ctx

        def send() -> None:
            if growing.due == due and growing.height >= ctx.view.height:
                growing.due = inf
                if total := growing.tally.total():
                    ctx.send([growing.leader], ctx.sign(growing.statement(total)))

        if (due := ctx.now + seconds) < growing.due:
            growing.due = due
            ctx.forever.at(due, send)

    def on_commit(self) -> None:
        height = self._ctx.view.height
        self._sums = {at: sums for at, sums in self._sums.items() if at >= height}
        self._per_height.refill()

    def on_heartbeat(self) -> None:
        self._per_beat.refill()


def _summed_vote(vote: Vote, total: Certificate) -> Vote:
    return replace(vote, signature=total.signature, summed=total.signers)


def _summed_share(height: int, message: bytes, total: Certificate) -> Submission:
    return Submission(height, None, (), ((message, total.signature),), total.signers)
