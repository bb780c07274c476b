"""Getting parts. I order each from whoever can deliver first, and move the order if another is quicker.

Members state their own speeds. One that keeps breaking its word counts as slow, whatever it states.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from math import inf

from swarmgrad.protocol.blobs import Offered
from swarmgrad.protocol.detector import TIMEOUT_POINTS
from swarmgrad.protocol.training.stage import Stage
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.training_messages import MAX_PARTS, Ask, Drop, Got, Offer, Part, Queued, Take

EXTRA_SUPPLIERS = 32
"""Most members that can be dialled may be hostile, so many are asked."""
ASKED_MAKERS = 2
"""A column waits for the last of its inputs, so one silent maker must not hold any of them up."""
MOST_OFFERED = 8 * MAX_PARTS
"""I remember so many offered parts of one member in a try."""
UNTIMED_SHARE = 3 / 4
"""On lines that have just turned out slow, an order may take this share of a step's time."""
GAIN_ROUND_TRIPS = 2.0
"""An order is moved only to gain so much, since its source may send the part before it hears of that."""


@dataclass
class _Source:
    free_at: float
    """When its uplink will have sent what is ahead of my next order, as far as I know."""
    part_seconds: float
    promised: dict[Part, float] = field(default_factory=dict)
    """What it has answered to my orders. A later offer cannot make those parts come sooner."""


@dataclass
class _Order:
    source: PeerId
    at: float
    due: float
    is_answered: bool = False


class Intake:
    def __init__(
        self, stage: Stage, needs: Callable[[Part], bool], makers: Callable[[Part], Sequence[PeerId]]
    ) -> None:
        self._stage, self._needs, self._makers = stage, needs, makers
        self._sources: dict[PeerId, _Source] = {}
        self._offers = Counter[PeerId]()
        self._orders: dict[Part, _Order] = {}
        self._taken_from: dict[Part, set[PeerId]] = {}
        """All who may still deliver each part."""
        self._failed: dict[Part, set[PeerId]] = {}
        self._delivered: set[tuple[Part, PeerId]] = set()
        self._asked: dict[PeerId, set[Part]] = {}
        self.served_at = stage.ctx.now
        """When I last got a part that I needed."""

    def ask_ahead(self, parts: Sequence[Part]) -> None:
        """Ask for offers of those parts that no neighbour of mine can send me directly."""
        stage, links, asks = self._stage, self._stage.ctx.links, dict[PeerId, list[Part]]()
        if not stage.is_well_linked:
            asks = {peer: [*parts] for peer in {*stage.ctx.some_links(EXTRA_SUPPLIERS), *stage.linked}}
        for part in (part for part in parts if not part.is_slice):
            makers = self._makers(part)
            if stage.ctx.me not in makers and stage.linked.isdisjoint(makers):
                direct = [peer for peer in makers if peer in links and not self._penalty(peer)]
                relayed = [] if stage.is_well_linked else sorted(stage.neighbours.intersection(makers))
                for peer in [direct[stage.ctx.me % len(direct)]] if direct else relayed:
                    asks.setdefault(peer, []).append(part)
        self._ask(asks)

    def ask_for(self, parts: Iterable[Part]) -> None:
        """Ask another of its makers for an offer of each part that will not come soon."""
        stage, ctx, asks = self._stage, self._stage.ctx, dict[PeerId, list[Part]]()
        for part in filter(self._needs, parts):
            order = self._orders.get(part)
            if order is None or order.due + self._doubt(order.source) > ctx.now + stage.timing.wait / 2:
                makers = [
                    p for p in self._makers(part) if p != ctx.me and p not in self._failed.get(part, ())
                ]
                ctx.random.shuffle(makers)
                makers.sort(
                    key=lambda p: (part in self._asked.get(p, ()), self._penalty(p), p not in ctx.links)
                )
                for maker in makers[: 1 if order else ASKED_MAKERS]:
                    asks.setdefault(maker, []).append(part)
        self._ask(asks)

    def _ask(self, asks: dict[PeerId, list[Part]]) -> None:
        for peer, parts in sorted(asks.items()):
            self._asked.setdefault(peer, set()).update(parts)
            self._stage.send([peer], Ask(self._stage.number, tuple(parts[:MAX_PARTS])))

    def on_offer(self, sender: PeerId, offer: Offer) -> None:
        stage, asked = self._stage, self._asked.get(sender, ())
        # Honest members offer a stranger only what it has asked for.
        parts = [p for p in offer.parts if (sender in stage.neighbours or p in asked) and stage.can_exist(p)]
        source = self._sources.setdefault(sender, _Source(0, 0))
        source.free_at, source.part_seconds = stage.ctx.now + offer.busy_ms / 1000, offer.part_ms / 1000
        self._offers[sender] += len(parts)
        if self._offers[sender] > MOST_OFFERED:
            return
        for part in parts:
            stage.offered_by.setdefault(part, set()).add(sender)
        self.review(parts)

    def on_queued(self, sender: PeerId, queued: Queued) -> None:
        now, mine = self._stage.ctx.now, []
        for part, ms in queued.times:
            if (order := self._orders.get(part)) and order.source == sender and not order.is_answered:
                self._note_answer(order)
                order.due = self._sources[sender].promised[part] = now + ms / 1000
                mine.append(part)
        if mine:
            self._sources[sender].free_at = max(self._orders[part].due for part in mine)
        self.review(mine)

    def _note_answer(self, order: _Order) -> None:
        if not order.is_answered:
            order.is_answered = True
            self._stage.timing.pace.record("round trip", self._stage.ctx.now - order.at, order.source)

    def _penalty(self, peer: PeerId) -> float:
        """The seconds that I add to a member's word. One that was late only once is hardly doubted."""
        timeouts = self._stage.ctx.detector.silence(peer, "part") / TIMEOUT_POINTS
        return timeouts and timeouts**2 * self._stage.timing.wait / 6

    def _doubt(self, peer: PeerId) -> float:
        """It counts only against other sources. In a deadline, each delay would buy a longer one."""
        return self._penalty(peer) + self._stage.timing.slowness(peer)

    def _due(self, peer: PeerId, part: Part) -> float:
        """When a part that I ordered now should be here. Through a relay, everything travels twice."""
        stage, source = self._stage, self._sources[peer]
        hops = 1 if peer in stage.ctx.links else 2
        begun = max(source.free_at, stage.ctx.now + hops * stage.timing.round_trip)
        return max(begun + hops * source.part_seconds, source.promised.get(part, 0))

    def review(self, parts: Iterable[Part]) -> None:
        """Order those of these parts that I need from the best of their offers, if that gains enough."""
        stage, takes, drops = self._stage, dict[PeerId, list[Part]](), dict[PeerId, list[Part]]()
        gain = GAIN_ROUND_TRIPS * stage.timing.round_trip + stage.timing.for_answer / 8
        needed = [part for part in dict.fromkeys(parts) if part in stage.offered_by and self._needs(part)]
        stage.ctx.random.shuffle(needed)
        for part in sorted(needed, key=lambda part: part.is_slice):
            old, taken = self._orders.get(part), self._taken_from.setdefault(part, set())
            # Only an order that is lost or far off goes back to a source, or it could go to and fro.
            is_near = old and old.due < stage.ctx.now + stage.timing.wait
            offerers = stage.offered_by[part] - (taken if is_near else self._failed.get(part, set()))
            limit = old.due + self._doubt(old.source) if old else inf
            others = self._rivals(offerers - {old.source}, gain, limit) if old else offerers
            due, best = min(((self._due(p, part) + self._doubt(p), p) for p in others), default=(0, None))
            if best is None or due + gain >= limit:
                continue
            if old and not self._penalty(old.source):
                drops.setdefault(old.source, []).append(part)
            takes.setdefault(best, []).append(part)
            self._order(part, best)
        for kind, lists in (Take, takes), (Drop, drops):
            for peer, listed in lists.items():
                stage.send([peer], kind(stage.number, tuple(listed[:MAX_PARTS])))

    def _rivals(self, peers: set[PeerId], gain: float, limit: float) -> list[PeerId]:
        """Those that might beat an order. Every offer asks this anew of all who have offered its parts."""
        soonest, sources = self._stage.ctx.now + self._stage.timing.round_trip, self._sources
        if soonest + gain >= limit:
            return []
        return [p for p in peers if max(sources[p].free_at, soonest) + sources[p].part_seconds + gain < limit]

    def _order(self, part: Part, peer: PeerId) -> None:
        stage, ctx = self._stage, self._stage.ctx
        order = self._orders[part] = _Order(peer, ctx.now, self._due(peer, part))
        self._sources[peer].free_at = (
            max(self._sources[peer].free_at, ctx.now) + self._sources[peer].part_seconds
        )
        self._taken_from[part].add(peer)
        self._delivered.discard((part, peer))
        stage.scope.after(stage.timing.for_answer, partial(self._watch, part, order))

    def _watch(self, part: Part, order: _Order) -> None:
        """Each further source gets longer, since it may be my own link that is slow."""
        stage, ctx, timing = self._stage, self._stage.ctx, self._stage.timing
        grace = timing.for_answer / 2 + (order.due - order.at) / 2 + 3 * timing.pace.typical("overrun", 0)
        deadline, watched_at = order.due + grace * 2 ** len(self._failed.get(part, ())), ctx.now

        def check() -> None:
            if self._orders.get(part) is order and self._needs(part):
                self.give_up(part, order.source)

        if self._orders.get(part) is order:
            stage.after(lambda: max(deadline - watched_at, UNTIMED_SHARE * ctx.untimed_seconds), check)

    def give_up(self, part: Part, source: PeerId) -> None:
        """The source has not delivered this part in time, or has sent another."""
        self._stage.ctx.detector.timed_out(source, "part")
        self._failed.setdefault(part, set()).add(source)
        if (order := self._orders.get(part)) and order.source == source:
            del self._orders[part]
        self.review([part, *(each for each, order in self._orders.items() if order.source == source)])
        self.ask_for([part])

    def accepts(self, sender: PeerId, part: Part) -> bool:
        """Whether I have ordered this part from the sender. A late delivery counts, and a second does not."""
        stage, order = self._stage, self._orders.get(part)
        if sender not in self._taken_from.get(part, ()):
            return False
        stage.send([sender], Got(stage.number, part))
        if order and order.source == sender:
            self._note_answer(order)
            stage.timing.pace.record("overrun", max(0, stage.ctx.now - order.due), sender)
        if (part, sender) in self._delivered:
            return False
        self._delivered.add((part, sender))
        is_late = sender in self._failed.get(part, ())
        if is_late or not self._needs(part):
            stage.ctx.detector.answered(sender, "part", late=is_late)
        return self._needs(part)

    def on_good(self, sender: PeerId, part: Part) -> None:
        stage = self._stage
        stage.ctx.detector.answered(sender, "part", late=False)
        self.served_at = stage.ctx.now
        if (order := self._orders.pop(part, None)) and order.source != sender:
            stage.send([order.source], Drop(stage.number, (part,)))

    def end(self) -> None:
        """Whoever has kept a slice from me must not also hold up my fetch of it, and so my next job."""
        owing = {order.source for part, order in self._orders.items() if part.is_slice}
        self._stage.ctx.detector.owing = owing

    def prospects(self, part: Part, lacking: int) -> Offered:
        """How I can get this part once the try is over, if I lack so many."""
        stage, timing, order, due = self._stage, self._stage.timing, self._orders.get(part), 0.0
        offerers = stage.offered_by.get(part, ())
        if order and not self._penalty(order.source):
            # A source finishes the part that it is sending, and drops the others.
            sending = min(self._sources[order.source].part_seconds, timing.wait) + timing.round_trip
            due = order.due + timing.round_trip if order.due < stage.ctx.now + sending else 0
        patience = 2 * timing.round_trip + (2 + lacking) * timing.uplink.seconds_for(stage.part_bytes)
        return Offered(sorted(peer for peer in offerers if not self._penalty(peer)), due, patience)

    def on_link(self, peer: PeerId) -> None:
        """What I had ordered from it may be lost, and it will offer everything again."""
        lost = [part for part, order in self._orders.items() if order.source == peer]
        for part in lost:
            del self._orders[part]
        for sources in (*self._stage.offered_by.values(), *self._taken_from.values(), *self._failed.values()):
            sources.discard(peer)
        self.review(lost)
        self.ask_for(lost)
