"""Finding out, before I go, which of my shards other members hold, and finding a keeper for the rest."""

from collections import deque
from dataclasses import dataclass, field
from heapq import nsmallest
from itertools import cycle
from math import inf

from swarmgrad.crypto import merkle
from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.data import holders
from swarmgrad.protocol.data.loader import STOCK_PULLS, Loader
from swarmgrad.protocol.data.receipts import OPEN_REQUESTS, plea, receipt
from swarmgrad.protocol.types.net_messages import Want
from swarmgrad.protocol.types.run import PeerId

LOST_SECONDS = 20.0
"""Requests count as lost, as with a link that has broken, once none is answered for so long."""
SOUGHT_SHARDS = 8
"""I dial the keepers of so many unheld shards at a time."""


@dataclass
class _Member:
    """I go through my shards with it again and again, since it may be copying them."""

    heard_at: float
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
        """The shards on my disk that I owe, and of which no member has shown me a sound copy."""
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
        self.unheld = {name for name in self._mine.intersection(self._holders) if not self._holders[name]}
        linked = sorted(peer for peer in ctx.links - gone if peer >= 0)
        self._members = {peer: self._members.get(peer) or _Member(ctx.now) for peer in linked}
        self._loader.seek(nsmallest(SOUGHT_SHARDS, self.unheld))
        for peer, member in self._members.items():
            self._ask(peer, member)

    @property
    def owed(self) -> dict[bytes, None]:
        """Replaced data counts only if my folder may be deleted."""
        return self._loader.known if self._ctx.membership.for_good else self._loader.needed

    def _listed(self, names: set[bytes]) -> None:
        self._mine, self.is_listed, self.gained_at = names, True, self._ctx.now
        self.unheld = names.intersection(self.owed)

    @property
    def scarce(self) -> list[bytes]:
        """The shards that may have only hostile holders."""
        enough = min(self._ctx.view.hostile + 1, holders.KEEPERS)
        return [name for name, peers in self._holders.items() if name in self._mine and len(peers) < enough]

    def _ask(self, peer: PeerId, member: _Member) -> None:
        ctx = self._ctx
        if member.gives_receipts is None:
            ctx.send([peer], Want(receipt(ctx.view.domain.run_id).digest))
        elif self.is_listed and (member.gives_receipts or ctx.membership.for_good):
            if ctx.now > max(member.asked_at, member.heard_at) + LOST_SECONDS:
                member.queue += member.open.values()
                member.open.clear()
            if not (member.queue or member.open):
                names = [name for name in self.scarce if peer not in self._holders[name]]
                member.queue += ctx.random.sample(names, len(names))
                member.through, member.began = member.began, ctx.now
            # Without receipts, only the shard itself shows that it is there.
            most = OPEN_REQUESTS if member.gives_receipts else STOCK_PULLS
            while member.queue and len(member.open) < most:
                name = member.queue.popleft()
                if member.gives_receipts or name in self.unheld:
                    member.open[digest := receipt(name).digest if member.gives_receipts else name] = name
                    member.asked_at = ctx.now
                    ctx.send([peer], Want(digest))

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
                self.gained_at = ctx.now if name in self.unheld else self.gained_at
                self.unheld.discard(name)

    @property
    def witnesses(self) -> list[bool | None]:
        """For each linked member that stays, whether it gives receipts."""
        away = self._ctx.view.membership.away
        return [member.gives_receipts for peer, member in self._members.items() if peer not in away]

    def is_answered(self, since: float, silent_since: float) -> bool:
        """Whether all have answered for each shard after the first time, or not at all after the second."""
        members = self._members.values()
        return self.is_listed and all(
            each.through >= since or each.heard_at < silent_since for each in members
        )

    def plead(self) -> None:
        """Deal the unheld shards to members with an open port. One that has left any unkept has no room."""
        ctx, view = self._ctx, self._ctx.view
        takers = {
            peer: member
            for peer, member in self._members.items()
            if peer in view.dialable and peer not in view.membership.away
            if member.gives_receipts and self.unheld.isdisjoint(member.pleas)
        }
        names = [name for name in self._holders if name in self.unheld][: OPEN_REQUESTS * len(takers)]
        for name, peer in zip(names, cycle(takers)):
            takers[peer].pleas.append(name)
            ctx.send([peer], Want(plea(name)))
            self.pleaded_at = ctx.now
