"""Sharing the upload of blobs that many members hold, so that all their uplinks finish together.

A member *orders* each blob from one holder, even before that has it. The holder takes the order if its
uplink can be done in time, and otherwise says for how long it is busy. So quick uplinks take more, although
a member meets most of its sources too rarely to know them. journal/direct.md has the rivals.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.effects import expiry
from swarmgrad.protocol.net.fetch import withdraw
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.net.serving import REPEATS
from swarmgrad.protocol.net.uplinks import Uplinks, supply
from swarmgrad.protocol.step.gather import JITTER_SECONDS
from swarmgrad.protocol.types.messages import Item, Message, Order, Stock
from swarmgrad.protocol.types.run import PeerId

HORIZON = 0.3
"""An order may take this share of the time that the usual uplink would need for all that I lack."""
FEWEST_BLOBS = 2
"""It may always take as long as so many, and a round trip."""
GROWTH, MOST_GROWTH = 1.15, 8
"""Each refusal lengthens that time by a factor, since a cold connection makes every uplink look slow."""
MOST_REFUSALS = 4
"""So many of one source count as its silence."""
SPARE_ORDERS = 64
"""The orders that one member may have waiting with me, besides three for each blob that it needs."""
SHARER = 0.02
"""How likely I am at first to ask one who must itself download a blob, as against one who computes it."""
SPARING = 3
"""The dialable are spared by this power of what each must do for those who cannot punch."""
DISTRUST = 16
"""A source is so many times less likely to be asked for each recent exchange in which it has failed me."""


def round_trip(stage: Stage) -> float:
    ctx = stage.ctx
    return JITTER_SECONDS + (ctx.round_trip_seconds or min(ctx.step_seconds / 16, 0.5))


class Supplier:
    def __init__(self, stage: Stage, uplinks: Uplinks) -> None:
        self._stage, self._uplinks = stage, uplinks
        self._stock: dict[Item, tuple[Message, Blob]] = {}
        self._waiting: defaultdict[Item, dict[PeerId, Order]] = defaultdict(dict)
        self._needs = len(stage.columns) * stage.view.parts + stage.grid.columns
        self._orders, self._copies = Quota(3 * self._needs + SPARE_ORDERS), Quota(REPEATS)
        self._served = Counter[PeerId]()
        self._busy_since, self._busy_bytes = 0.0, 0
        """Not a time, since I may learn how quick my uplink is only as it works."""

    def put(self, goods: Iterable[tuple[Item, Message, Blob]]) -> None:
        """The orders of different blobs take turns, so that each soon has a second holder."""
        orders: list[tuple[int, tuple[PeerId, Order]]] = []
        for item, message, blob in goods:
            self._stock[item] = message, blob
            orders += enumerate(self._waiting.pop(item, {}).items())
        self._stage.ctx.random.shuffle(orders)
        for _, (peer, order) in sorted(orders, key=lambda turn: turn[0]):
            self._answer(peer, order)

    def on_order(self, peer: PeerId, order: Order) -> None:
        grid, item = self._stage.grid, order.item
        if peer not in grid.place or not (item.author is None or item.column in grid.columns_of(peer)):
            return
        self._uplinks.hear(peer, order.timed)
        if order.item in self._stock:
            if order.seconds:
                self._answer(peer, order)
        elif peer in self._waiting.get(order.item, ()) or self._orders.spend(peer):
            self._waiting[order.item][peer] = order

    def _answer(self, peer: PeerId, order: Order) -> None:
        """The more a member has had of me, the shorter my queue must be, so that no hog can fill it."""
        stage, ctx, (message, blob) = self._stage, self._stage.ctx, self._stock[order.item]
        if self._copies.is_spent((peer, order.item, ctx.linked.get(peer))):
            return
        pace = self._uplinks.own
        busy, own = max(self._busy_since + pace * self._busy_bytes - ctx.now, 0), pace * blob.size
        if not busy:
            self._busy_since, self._busy_bytes = ctx.now, 0
        shares = self._served[peer] / max(self._needs / max(len(ctx.links), 1), 1 / 2)
        longest = round_trip(stage) + own + self._needs * self._uplinks.usual * blob.size / (1 + shares) ** 3
        if taken := (order.seconds > 0 and not busy) or busy + own <= min(order.seconds, longest):
            busy, self._busy_bytes = busy + own, self._busy_bytes + blob.size
            self._served[peer] += 1
            self._copies.spend((peer, order.item, ctx.linked.get(peer)))
        if not taken or busy > JITTER_SECONDS / 4:
            ctx.send([peer], Stock(stage.height, order.item, busy, taken), relay=True)
        if taken:
            # A slice is still needed after its commit, by those who have yet to apply it.
            lasting = expiry(stage.view.height + 1, planned=False) if order.item.author is None else None
            ctx.send([peer], message, blob, "step", lasting or stage.expiry, relay=True)

    def close(self) -> None:
        self._stock.clear()


@dataclass(eq=False)
class _Want:
    item: Item
    size: int
    makers: Sequence[PeerId]
    sharers: Sequence[PeerId]
    due: bool = False
    """Somebody has it by now, so a source's silence is a reason to turn to another."""
    proof: Message | None = None
    """Of that, for a source that may be silent for lack of it."""
    source: PeerId | None = None
    promised: bool = False
    asked: set[PeerId] = field(default_factory=set)
    silent: set[PeerId] = field(default_factory=set)
    """Those who have failed me in this sweep."""
    blamed: set[PeerId] = field(default_factory=set)
    free_at: dict[PeerId, float] = field(default_factory=dict)
    """For each that has said that it holds the blob, when to ask it again."""
    refusals: Counter[PeerId] = field(default_factory=Counter)
    sweeps: int = 0
    attempt: int = 0
    deadline: float = 0.0
    allowed: float = 0.0
    """The seconds that my last order has allowed."""


class Buyer:
    def __init__(self, stage: Stage, uplinks: Uplinks) -> None:
        self._stage, self._ctx, self._uplinks = stage, stage.ctx, uplinks
        self._wants: dict[Item, _Want] = {}
        self._had: set[Item] = set()
        self._done: dict[Item, _Want] = {}

    def want(self, item: Item, size: int, makers: Sequence[PeerId], sharers: Sequence[PeerId]) -> None:
        """Its `makers` compute it, and its `sharers` want it too."""
        if item not in self._had and item not in self._wants:
            self._wants[item] = want = _Want(item, size, makers, sharers)
            self._wait(want, 0)

    def expect(self, item: Item, proof: Message | None = None) -> None:
        if want := self._wants.get(item):
            want.proof = proof or want.proof
            if not want.due:
                want.due = True
                if not want.promised:
                    self._wait(want, 0 if want.source is None else round_trip(self._stage))

    def got(self, item: Item, sender: PeerId, blob: Blob) -> None:
        self._had.add(item)
        if want := self._wants.pop(item, None):
            want.attempt, self._done[item] = -1, want
            self._uplinks.time(sender, blob)
            self._pardon(want, sender)
            withdraw(self._ctx, want.asked - {sender}, blob.digest, blob.size)
            if want.source != sender:
                self._withdraw(want)

    def on_stock(self, peer: PeerId, stock: Stock) -> None:
        ctx, want = self._ctx, self._wants.get(stock.item)
        if (asked := want or self._done.get(stock.item)) and peer not in asked.free_at:
            self._pardon(asked, peer)
        if want is None or not (peer in want.silent or (peer == want.source and not want.promised)):
            return
        seconds = min(stock.seconds, max(want.allowed, 2 * self._uplinks.of(peer) * want.size))
        if peer != want.source:
            if peer in want.free_at:
                return  # It has broken its word.
            want.silent.remove(peer)
        want.due, want.free_at[peer] = True, ctx.now + seconds / 2
        if stock.taken and not want.promised:
            if peer != want.source:
                self._withdraw(want)
            want.source, want.promised = peer, True
            seconds *= 1.25 * (1 if peer in ctx.links else 3)
            queue = min(seconds / self._uplinks.usual, 2 * len(self._wants) * want.size)
            self._wait(want, self._patience(want) + seconds, max(queue, 1.25 * want.size))
        elif peer == want.source or want.source is None or (want.sweeps and not want.promised):
            if peer == want.source:
                want.source = None
                want.refusals[peer] += 1
                want.silent |= set() if want.refusals[peer] % MOST_REFUSALS else {peer}
            self._order(want)

    def awaits(self, item: Item, peer: PeerId) -> bool:
        return item in self._wants and peer in self._wants[item].asked

    def promised(self, item: Item) -> float:
        """For how much longer I have a source's word that it is coming."""
        want = self._wants.get(item)
        return max(want.deadline - self._ctx.now, 0) if want and want.promised else 0

    def blame(self, peer: PeerId) -> None:
        self._ctx.detector.blame(supply(peer), self._ctx.exchanges)

    def _pardon(self, want: _Want, peer: PeerId) -> None:
        if peer in want.blamed:
            want.blamed.remove(peer)
            self._ctx.detector.clear(supply(peer), self._ctx.exchanges)

    def best(self, peers: Iterable[PeerId], count: int) -> list[PeerId]:
        """A draw among the linked of these."""
        linked = (peer for peer in dict.fromkeys(peers) if peer in self._ctx.links)
        return sorted(linked, key=lambda peer: self._ctx.random.expovariate(self._merit(peer)))[:count]

    def on_link_down(self, peer: PeerId) -> None:
        for want in self._wants.values():
            if want.source == peer:
                self._order(want)

    def _horizon(self, want: _Want) -> float:
        blobs = max(HORIZON * len(self._wants), FEWEST_BLOBS)
        growth = min(GROWTH ** min(want.refusals.total(), 64), MOST_GROWTH)
        return float(round_trip(self._stage) + growth * blobs * self._uplinks.usual * want.size)

    def _patience(self, want: _Want) -> float:
        hops = 1 if want.source is None or want.source in self._ctx.links else 3
        longest = max(self._ctx.block_seconds / 4, 1)
        return float(hops * min(round_trip(self._stage) * 2 ** min(want.sweeps, 16), longest))

    def _wait(self, want: _Want, seconds: float, size: float = 0) -> None:
        """For no less than so many bytes take, since a promise may go by a wrong guess at the lines."""
        want.attempt, want.deadline = want.attempt + 1, self._ctx.now + seconds
        time_out = partial(self._time_out, want, want.attempt)
        self._stage.scope.allow(seconds, partial(self._ctx.sending, size), time_out)

    def _time_out(self, want: _Want, attempt: int) -> None:
        if attempt != want.attempt:
            return
        if (source := want.source) is not None:
            want.silent.add(source)
            if source not in want.blamed and (source in want.free_at or source in want.makers):
                want.blamed.add(source)
                self.blame(source)
            if want.proof and source in want.makers and not want.promised:
                self._ctx.send([source], want.proof, relay=True)
        self._order(want)

    def _withdraw(self, want: _Want) -> None:
        """The source will still tell me once it has the blob."""
        if want.source is not None and not want.promised:
            self._ctx.send([want.source], Order(self._stage.height, want.item), relay=True)
        want.source, want.promised = None, False

    def _order(self, want: _Want) -> None:
        ctx = self._ctx
        self._withdraw(want)
        peers = [peer for peer in dict.fromkeys([*want.makers, *want.sharers]) if peer in ctx.links]
        if want.due and not (peers := [peer for peer in peers if peer not in want.silent]):
            peers = self._sweep(want)
        horizon = self._horizon(want)
        peers = [peer for peer in peers if self._uplinks.of(peer) * want.size <= horizon] or peers
        if not (free := [peer for peer in peers if want.free_at.get(peer, 0) <= ctx.now]):
            soonest = min((want.free_at[peer] - ctx.now for peer in peers), default=self._patience(want))
            return self._wait(want, soonest + JITTER_SECONDS / 4) if want.due else None
        want.source = source = ctx.random.choices(free, [self._weight(want, peer) for peer in free])[0]
        want.asked.add(source)
        ctx.sources.add(source)
        want.allowed = horizon
        order = Order(self._stage.height, want.item, want.allowed, self._uplinks.timed.get(source, 0))
        ctx.send([source], order, relay=True)
        return self._wait(want, self._patience(want)) if want.due else None

    def _sweep(self, want: _Want) -> list[PeerId]:
        """All my links have failed. Each sweep ends with a maker that only a relay can reach."""
        ctx = self._ctx
        distant = [p for p in want.makers if p not in ctx.links and p not in ctx.down and p != ctx.me]
        if distant and want.silent <= ctx.links:
            return [peer for peer in distant if peer in want.free_at] or distant
        want.sweeps += 1
        want.silent.clear()
        want.free_at.clear()
        return []

    def _weight(self, want: _Want, peer: PeerId) -> float:
        if peer in want.free_at or peer in want.makers:
            return self._merit(peer)
        progress = len(self._done) / (len(self._done) + len(self._wants))
        sharing = progress**2 if want.item.author is not None else 0
        return self._merit(peer) * (SHARER + sharing)

    def _merit(self, peer: PeerId) -> float:
        ctx, view = self._ctx, self._stage.view
        weight = 1 / self._uplinks.of(peer) / DISTRUST ** min(ctx.detector.count(supply(peer), 0), 3)
        if ctx.suspects(peer) or peer in view.state.training.excluded:
            weight /= DISTRUST
        if peer in view.dialable:
            weight /= ctx.relaying**SPARING
        return float(weight)
