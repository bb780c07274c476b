"""Finding out, before I go, which of my shards other members hold, and finding a keeper for the rest."""

from collections import Counter, deque
from collections.abc import Set
from dataclasses import dataclass, field
from heapq import nsmallest
from itertools import groupby
from math import inf

from swarmgrad.crypto import merkle
from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.data import holders
from swarmgrad.protocol.data.loader import STOCK_PULLS, Loader
from swarmgrad.protocol.data.receipts import OPEN_REQUESTS, plea, receipt
from swarmgrad.protocol.net.search import behind_nat
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.net_messages import Want
from swarmgrad.protocol.types.run import PeerId

LOST_SECONDS = 20.0
"""Requests count as lost, as with a link that has broken, once none is answered for so long."""
MOST_WITNESSES = 7
"""Of the members that I have chosen, so many are almost never all hostile."""
DISTANT_MEMBERS, DISTANT_REQUESTS, DISTANT_SECONDS = 8, 16, 2.0
"""So many members behind NAT get so many requests at a time through relays, once my links have had so long.

Each of them makes way for the next once it has shown nothing new for twice as long.
"""
SOUGHT_SHARDS = 8
"""I dial the keepers of so many unheld shards at a time."""


def outweigh_liars(view: View, witnesses: Set[PeerId]) -> bool:
    """Whether a folder may be deleted on these members' word. A source's is enough by itself."""
    is_many = len(witnesses) >= min(view.hostile + 1, MOST_WITNESSES)
    return is_many or not witnesses.isdisjoint(view.rules.sources)


@dataclass
class _Member:
    """I go through my shards with it again and again, since it may be copying them."""

    heard_at: float
    useful_at: float
    asked_at: float = -inf
    gives_receipts: bool | None = None
    queue: deque[bytes] = field(default_factory=deque)
    open: dict[bytes, bytes] = field(default_factory=dict)
    """The shard behind each digest that I have asked it for."""
    began: float = -inf
    through: float = -inf
    """When the last round began that it has answered in full."""
    pleas: list[bytes] = field(default_factory=list)


class Audit:
    def __init__(self, ctx: Core, loader: Loader) -> None:
        self._ctx, self._loader = ctx, loader
        self.has_begun = self.is_listed = False
        self._mine: set[bytes] = set()
        self._holders: dict[bytes, set[PeerId]] = {}
        self._members: dict[PeerId, _Member] = {}
        self.unheld: set[bytes] = set()
        """The shards on my disk that I owe, and of which too few members have shown me a sound copy."""
        self._distant: list[PeerId] = []
        self._passed: set[PeerId] = set()
        """The members behind NAT that I am asking, and those that I have finished with."""
        self._listed_at = inf
        self.gained_at = self.pleaded_at = -inf
        """When I last learnt that a shard is held, and when I last asked anybody to keep one."""

    def review(self) -> None:
        """Call this on each heartbeat. The first call begins the audit."""
        ctx, roll = self._ctx, self._ctx.view.state.roll
        if not self.has_begun:
            self.has_begun = True
            self._loader.list_held(self._listed)
        gone = {*roll.former, *roll.banned}
        self._holders = {name: self._holders.get(name, set()) - gone for name in self.owed}
        self.unheld = {name for name in self._mine.intersection(self._holders) if not self._is_held(name)}
        self._choose_distant()
        asked = sorted(peer for peer in ctx.links.union(self._distant) - gone if peer >= 0)
        self._members = {peer: self._members.get(peer) or _Member(ctx.now, ctx.now) for peer in asked}
        self._loader.seek(nsmallest(SOUGHT_SHARDS, self.unheld))
        for peer, member in self._members.items():
            self._ask(peer, member)

    def _is_held(self, name: bytes) -> bool:
        """If my folder may be deleted, I go by no word that could be only that of liars.

        That of all the shard's keepers is enough, since no liar can choose them, and the run relies on them
        at any other time too.
        """
        peers = self._holders[name]
        if outweigh_liars(self._ctx.view, peers) if self._ctx.membership.for_good else peers:
            return True
        keepers = self._loader.keepers_of(name) if len(peers) >= holders.KEEPERS else []
        return len(peers.intersection(keepers)) == holders.KEEPERS

    def _choose_distant(self) -> None:
        """Only a leave for good goes through them all. A stop loses nothing by missing a copy."""
        ctx, since = self._ctx, self._ctx.now - 2 * DISTANT_SECONDS
        if not self.unheld or ctx.now < self._listed_at + DISTANT_SECONDS:
            return
        others = sorted(behind_nat(ctx).difference(self._distant, self._passed))
        if ctx.membership.for_good:
            idle = [p for p in self._distant if p not in self._members or self._members[p].useful_at < since]
            self._passed.update(idle[: len(others)])
            self._distant = [peer for peer in self._distant if peer not in self._passed]
        self._distant += ctx.random.sample(others, min(len(others), DISTANT_MEMBERS - len(self._distant)))

    @property
    def is_searching(self) -> bool:
        """Whether members behind NAT have yet to have their turn."""
        return self._ctx.membership.for_good and not behind_nat(self._ctx) <= {*self._distant, *self._passed}

    @property
    def owed(self) -> dict[bytes, None]:
        """Replaced data counts only if my folder may be deleted."""
        return self._loader.known if self._ctx.membership.for_good else self._loader.needed

    def _listed(self, names: set[bytes]) -> None:
        self._mine, self.is_listed, self.gained_at = names, True, self._ctx.now
        self.unheld, self._listed_at = names.intersection(self.owed), self._ctx.now

    @property
    def scarce(self) -> list[bytes]:
        """The shards that may have only hostile holders."""
        enough = min(self._ctx.view.hostile + 1, holders.KEEPERS)
        mine = ((name, peers) for name, peers in self._holders.items() if name in self._mine)
        return [name for name, peers in mine if len(peers) < enough or name in self.unheld]

    def _ask(self, peer: PeerId, member: _Member) -> None:
        ctx, is_linked = self._ctx, peer in self._ctx.links
        if member.gives_receipts is None:
            ctx.send([peer], Want(receipt(ctx.view.domain.run_id).digest), relay=True)
        elif self.is_listed and (member.gives_receipts or ctx.membership.for_good):
            if ctx.now > max(member.asked_at, member.heard_at) + LOST_SECONDS:
                member.queue += member.open.values()
                member.open.clear()
            if not (member.queue or member.open):
                names = [name for name in self.scarce if peer not in self._holders[name]]
                member.queue += ctx.random.sample(names, len(names))
                member.through, member.began = member.began, ctx.now
            # Without receipts, only the shard itself shows that it is there.
            most = (
                (OPEN_REQUESTS if is_linked else DISTANT_REQUESTS) if member.gives_receipts else STOCK_PULLS
            )
            while member.queue and len(member.open) < most:
                name = member.queue.popleft()
                if member.gives_receipts or name in self.unheld:
                    member.open[digest := receipt(name).digest if member.gives_receipts else name] = name
                    member.asked_at = ctx.now
                    ctx.send([peer], Want(digest), relay=True)

    def hear(self, peer: PeerId, digest: bytes, blob: Blob | None) -> None:
        """A member has sent me this blob, or says that it lacks it."""
        ctx = self._ctx
        if (member := self._members.get(peer)) is None:
            return
        if digest == receipt(ctx.view.domain.run_id).digest and member.gives_receipts is None:
            member.gives_receipts = blob is not None
            self._ask(peer, member)
        if blob and (claimed := bytes(blob.data[: len(digest)])) in member.open:
            part = merkle.part_named(claimed)
            digest = claimed if part and merkle.is_part(part, blob.data) else digest
        if name := member.open.pop(digest, None):
            member.heard_at = ctx.now
            if blob and name in self._holders:
                self._holders[name].add(peer)
                if name in self.unheld:
                    self.gained_at = member.useful_at = ctx.now
                    self.unheld -= {name} if self._is_held(name) else set()

    @property
    def witnesses(self) -> list[bool | None]:
        """For each linked member that stays, whether it gives receipts."""
        stayers = self._ctx.links - self._ctx.view.membership.away
        return [member.gives_receipts for peer, member in self._members.items() if peer in stayers]

    def is_answered(self, since: float, silent_since: float) -> bool:
        """Whether all have answered for each shard after the first time, or not at all after the second."""
        members = self._members.values()
        return self.is_listed and all(
            each.through >= since or each.heard_at < silent_since for each in members
        )

    def plead(self) -> None:
        """Deal the unheld shards to members with an open port. One that has left any unkept has no room.

        No shard gets a further copy while one with fewer can still be dealt.
        """
        ctx, view = self._ctx, self._ctx.view
        takers = {
            peer: member
            for peer, member in self._members.items()
            if peer in view.dialable and peer not in view.membership.away
            if member.gives_receipts
            and all(peer in self._holders[n] for n in self.unheld.intersection(member.pleas))
        }
        dealt = Counter[PeerId]()

        def copies(name: bytes) -> int:
            return len(self._holders[name])

        for count, names in groupby(
            sorted(filter(self.unheld.__contains__, self._holders), key=copies), copies
        ):
            for name in names:
                if free := [p for p in takers if p not in self._holders[name] and dealt[p] < OPEN_REQUESTS]:
                    keepers = self._loader.keepers_of(name) if count else []
                    peer = min([each for each in free if each in keepers] or free, key=dealt.__getitem__)
                    dealt[peer] += 1
                    takers[peer].pleas.append(name)
                    ctx.send([peer], Want(plea(name)))
                    self.pleaded_at = ctx.now
            if dealt:
                return
