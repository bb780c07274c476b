"""Sending parts. I offer each part once, queue the orders, and tell members how long they will wait.

They move their orders to whoever can deliver first. So quick uplinks carry more and silent members nothing.
"""

from bisect import insort
from collections.abc import Callable, Iterable, Sequence
from math import ceil
from typing import NamedTuple

from swarmgrad.protocol.training.stage import Stage
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.training_messages import MAX_MS, MAX_PARTS, Offer, Part, Queued

GATHERING_ROUND_TRIPS = 1 / 3
"""News of the parts that I pass on waits so long, to share a message."""
SHARERS = 3
"""In the queue, one member's orders stand so many parts apart, to leave room for others."""


class _Order(NamedTuple):
    rank: tuple[int, ...]
    turn: float
    peer: PeerId
    part: Part


class Offers:
    def __init__(self, stage: Stage, is_for: Callable[[PeerId, Part], bool]) -> None:
        """`is_for` says whether a member has any use for a part that I hold, and whether I may pass it on."""
        self._stage, self._uplink, self._is_for = stage, stage.timing.uplink, is_for
        self._news: dict[PeerId, dict[Part, None]] = {}
        """What I have yet to offer to each member."""
        self._offered: dict[PeerId, set[Part]] = {}
        self._awaited: dict[PeerId, set[Part]] = {}
        """The parts that each member has asked me to offer, now or once I get them."""
        self._queue: list[_Order] = []
        self._taken: dict[PeerId, set[Part]] = {}
        """Those that are in the queue or have been sent. Nobody gets a part twice."""
        self._turns: dict[PeerId, float] = {}
        self._is_gathering = False
        self._uplink.clear()

    def announce(self, parts: Sequence[Part], peers: Iterable[PeerId], *, at_once: bool = False) -> None:
        """Offer these parts to some members, and to those who have asked for them.

        Relays are few, and a relayed part is uploaded twice. So only a request brings an offer through one.
        """
        stage = self._stage
        for peer in filter(stage.ctx.links.__contains__, peers if parts else ()):
            self._news.setdefault(peer, {}).update(dict.fromkeys(parts))
        for peer, awaited in self._awaited.items():
            if wanted := [part for part in parts if part in awaited]:
                self._news.setdefault(peer, {}).update(dict.fromkeys(wanted))
        if at_once:
            self._send_news()
        elif self._news and not self._is_gathering:
            self._is_gathering = True
            stage.scope.after(GATHERING_ROUND_TRIPS * stage.timing.round_trip, self._send_news)

    def _send_news(self) -> None:
        news, self._news, self._is_gathering = self._news, {}, False
        for peer, parts in news.items():
            offered, holders = self._offered.get(peer, ()), self._stage.offered_by
            self._offer(peer, [p for p in parts if p not in offered and peer not in holders.get(p, ())])

    def _offer(self, peer: PeerId, parts: Iterable[Part]) -> None:
        stage = self._stage
        if parts := [part for part in parts if part in stage.held and self._is_for(peer, part)][:MAX_PARTS]:
            self._offered.setdefault(peer, set()).update(parts)
            rank = min(self._rank(peer, part) for part in parts)
            ahead = sum(order.rank <= rank for order in self._queue)
            stage.send([peer], Offer(stage.number, tuple(parts), self._ms(ahead), _ms(self._part_seconds)))

    def takers(self, part: Part) -> set[PeerId]:
        return {peer for peer, taken in self._taken.items() if part in taken}

    def has_asked(self, peer: PeerId, part: Part) -> bool:
        return part in self._awaited.get(peer, ())

    def on_ask(self, sender: PeerId, parts: Sequence[Part]) -> None:
        if len(awaited := self._awaited.setdefault(sender, set())) < MAX_PARTS:
            awaited.update(filter(self._stage.can_exist, parts))
        self._offer(
            sender, [part for part in dict.fromkeys(parts) if part not in self._taken.get(sender, ())]
        )

    def on_link(self, peer: PeerId) -> None:
        """Whatever was under way may be lost, and the member may have started afresh."""
        stage = self._stage
        self._queue = [order for order in self._queue if order.peer != peer]
        self._offered.pop(peer, None)
        self._taken.pop(peer, None)
        if peer in stage.linked:
            self._offer(peer, stage.held)

    def _rank(self, peer: PeerId, part: Part) -> tuple[int, ...]:
        """Everybody waits for the inputs, and a member can order only those of its columns. So they go first.

        Any member can order all slices, so strangers come last. But those who cannot punch have no others.
        """
        stage, view = self._stage, self._stage.view
        if not part.is_slice:
            return (0,)
        is_welcome = peer in stage.neighbours or (stage.ctx.me in view.dialable and peer not in view.willing)
        return 1, not is_welcome, peer not in stage.crew_of

    @property
    def _part_seconds(self) -> float:
        return self._stage.part_bytes * max(1 / self._uplink.rate, self._stage.ctx.line_speed.own)

    def _ms(self, parts: int) -> int:
        """Until so many more parts have left."""
        return _ms(max(0, self._uplink.free_at - self._stage.ctx.now) + parts * self._part_seconds)

    def on_take(self, sender: PeerId, parts: Sequence[Part]) -> None:
        stage, taken, now = self._stage, self._taken.setdefault(sender, set()), self._stage.ctx.now
        new = [p for p in dict.fromkeys(parts) if p in self._offered.get(sender, ()) and p not in taken]
        for part in new:
            turn = max(now, self._turns.get(sender, now))
            self._turns[sender] = turn + SHARERS * self._part_seconds
            insort(self._queue, _Order(self._rank(sender, part), turn, sender, part))
        taken.update(new)
        places = {order.part: at for at, order in enumerate(self._queue, 1) if order.peer == sender}
        times = tuple((part, self._ms(places[part])) for part in new)
        # Small parts are their own answer.
        if any(ms > _ms(stage.timing.round_trip / 2) for _, ms in times):
            stage.send([sender], Queued(stage.number, times))
        self._pump()

    def on_drop(self, sender: PeerId, parts: Sequence[Part]) -> None:
        unwanted = set(parts)
        dropped = {order.part for order in self._queue if order.peer == sender and order.part in unwanted}
        self._queue = [order for order in self._queue if order.peer != sender or order.part not in dropped]
        self._taken.get(sender, set()).difference_update(dropped)

    def on_got(self, sender: PeerId, part: Part) -> None:
        self._uplink.confirm(sender, part, self._stage.ctx.now)
        self._pump()

    def _pump(self) -> None:
        """Orders stay in my queue for as long as possible, since only there can they be dropped."""
        stage = self._stage
        while self._queue and self._uplink.has_room(
            stage.timing.round_trip, stage.part_bytes / self._part_seconds
        ):
            _, _, peer, part = self._queue.pop(0)
            if part in stage.held:
                stage.send([peer], *stage.held[part])
                self._occupy(peer, part)

    def _occupy(self, peer: PeerId, part: Part) -> None:
        """A receiver may never confirm, so the room is freed once the bytes must have left."""
        stage, uplink, ctx = self._stage, self._uplink, self._stage.ctx
        flight = uplink.occupy(peer, part, stage.part_bytes, self._part_seconds, ctx.now)
        seconds = uplink.free_at - ctx.now
        if peer not in uplink.mute:
            seconds = 2 * (seconds + stage.timing.round_trip) + stage.timing.for_answer / 2

        def expire() -> None:
            uplink.expire(peer, flight)
            self._pump()

        stage.scope.allow(
            seconds, lambda: 2 * flight.size * ctx.line_speed.own * (peer not in uplink.mute), expire
        )


def _ms(seconds: float) -> int:
    return min(MAX_MS, ceil(1000 * seconds))
