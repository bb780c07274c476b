"""Finding out, before an archive leaves for good, which of its steps other archives hold."""

from bisect import bisect_left
from dataclasses import dataclass
from math import inf

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import ListSteps
from swarmgrad.protocol.data.audit import LOST_SECONDS, outweigh_liars
from swarmgrad.protocol.data.receipts import from_step, receipt
from swarmgrad.protocol.net.search import DIAL_SECONDS, Search
from swarmgrad.protocol.types.net_messages import Want
from swarmgrad.protocol.types.run import PeerId


@dataclass
class _Member:
    """I go through my steps with an archive again and again, since it may be copying them."""

    is_archive: bool | None = None
    first: int | None = None
    """The step from which I have asked, until I have been through them all."""
    due: float = -inf


class Bequest:
    def __init__(self, ctx: Core, search: Search) -> None:
        self._ctx, self._search = ctx, search
        self._has_begun = False
        self._mine: list[int] | None = None
        self._holders: dict[int, frozenset[PeerId]] = {}
        self._members: dict[PeerId, _Member] = {}
        self._gained_at = self._dialled_at = -inf

    def unheld(self, last: int) -> tuple[int, ...]:
        """My steps up to this one, of which too few other archives have shown me a sound copy."""
        ctx = self._ctx
        if not ctx.options.archive:
            return ()
        mine = range(ctx.view.run.start + 1, last + 1) if self._mine is None else self._mine
        return tuple(step for step in mine if not self._is_held(step))

    def _is_held(self, step: int) -> bool:
        return step in self._holders and outweigh_liars(self._ctx.view, self._holders[step])

    def review(self, last: int, patience: float) -> bool:
        """Call this on each heartbeat. Returns whether more of the steps up to `last` may yet be shown."""
        ctx, roll = self._ctx, self._ctx.view.state.roll
        if not ctx.options.archive:
            return False

        def listed(steps: list[int]) -> None:
            self._mine = [step for step in steps if step <= last]
            self._gained_at = self._dialled_at = ctx.now

        if not self._has_begun:
            self._has_begun, self._gained_at = True, ctx.now
            ctx.forever.run(ListSteps(), listed)
        if self._mine is None:
            return ctx.now < self._gained_at + patience
        gone = {*roll.former, *roll.banned}
        if not all(map(gone.isdisjoint, self._holders.values())):
            self._holders = {step: peers - gone for step, peers in self._holders.items()}
        if all(map(self._is_held, self._mine)):
            return False
        asked = sorted(peer for peer in (ctx.links | self._search.distant) - gone if peer >= 0)
        for peer in asked:
            if ctx.now >= (member := self._members.setdefault(peer, _Member())).due:
                self._ask(peer, member.first or 0)
        is_hopeful = any(self._members[peer].is_archive is not False for peer in asked)
        if ctx.now < self._dialled_at + DIAL_SECONDS or (is_hopeful and ctx.now < self._gained_at + patience):
            return True
        self._dialled_at = ctx.now if self._search.widen() else -inf
        return self._dialled_at == ctx.now

    def _ask(self, peer: PeerId, first: int) -> None:
        """For the next unheld steps. After the last of them, the next heartbeat begins again."""
        mine, member = self._mine or [], self._members[peer]
        later = (mine[place] for place in range(bisect_left(mine, first), len(mine)))
        wanted = (step for step in later if not (self._is_held(step) or peer in self._holders.get(step, ())))
        member.first = next(wanted, None)
        member.due = self._ctx.now
        if member.first is not None:
            member.due += LOST_SECONDS
            self._ctx.send([peer], Want(from_step(member.first)), relay=True)

    def hear(self, peer: PeerId, digest: bytes, blob: Blob | None) -> None:
        """A member has sent me this blob, or says that it lacks it."""
        if not ((member := self._members.get(peer)) and member.first is not None and self._mine):
            return
        heading = bytes(receipt(asked := from_step(member.first)).data)
        if blob is None and digest == asked:
            # An archive that has too many of my requests says the same.
            member.is_archive, member.due = bool(member.is_archive), self._ctx.now + DIAL_SECONDS / 2
        elif blob and blob.data[: len(heading)] == heading:
            flags, is_news = bytes(blob.data[len(heading) :]), False
            places = (bisect_left(self._mine, step) for step in (member.first, member.first + len(flags)))
            for step in self._mine[slice(*places)]:
                if flags[step - member.first] and peer not in (known := self._holders.get(step, frozenset())):
                    self._holders[step], is_news = known | {peer}, True
            if is_news or not member.is_archive:
                member.is_archive, self._gained_at = True, self._ctx.now
            self._ask(peer, member.first + max(1, len(flags)))
