"""Getting parts. I take each from the first member that offers it, and from another if it is overdue."""

from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from swarmgrad.protocol.detector import TIMEOUT_POINTS
from swarmgrad.protocol.training.stage import Stage
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.training_messages import MAX_PARTS, Ask, Busy, Got, Offer, Part, Take

EXTRA_SUPPLIERS = 32
"""Most members that can be dialled may be hostile, so many are asked."""


class _Order(NamedTuple):
    source: PeerId
    at: float
    bytes_ahead: int
    """All that I was waiting for then, this part included."""


class Intake:
    def __init__(
        self, stage: Stage, needs: Callable[[Part], bool], makers: Callable[[Part], Sequence[PeerId]]
    ) -> None:
        self._stage, self._needs, self._makers = stage, needs, makers
        self._part_bytes = stage.view.codec(stage.attempt.columns).size("input")
        self._orders: dict[Part, _Order] = {}
        self._taken_from: dict[Part, set[PeerId]] = {}
        self._delivered: set[tuple[Part, PeerId]] = set()
        self._asked: dict[PeerId, set[Part]] = {}
        self.served_at = stage.ctx.now
        """When I last got a part that I needed."""
        self._extra: set[PeerId] = set()
        """The members that supply me although they are not my neighbours."""

    def ask_ahead(self, parts: Sequence[Part]) -> None:
        """Ask members that I do have links to for offers of these parts, whenever they get them."""
        stage = self._stage
        self._extra = set(stage.ctx.some_links(EXTRA_SUPPLIERS)) - stage.neighbours
        stage.send(sorted(self._extra | stage.neighbours & stage.ctx.links), Ask(stage.number, tuple(parts[:MAX_PARTS])))
        for peer in sorted(stage.neighbours - stage.ctx.links):
            if inputs := [part for part in parts if not part.is_slice and peer in self._makers(part)]:
                self._ask(peer, inputs)

    def on_offer(self, sender: PeerId, offer: Offer) -> None:
        stage, ctx = self._stage, self._stage.ctx
        asked, is_supplier = self._asked.get(sender, ()), sender in stage.neighbours or sender in self._extra
        # Honest members offer a stranger only what it has asked for.
        parts = [p for p in dict.fromkeys(offer.parts) if (is_supplier or p in asked) and stage.can_exist(p)]
        needed = list(filter(self._needs, parts))
        news = [part for part in needed if sender not in stage.offered_by.get(part, ())]
        for part in parts:
            stage.offered_by.setdefault(part, set()).add(sender)
        # A member that has failed to deliver is my last resort. One that was late only once is not.
        is_trusted = ctx.detector.silence(sender, "part") < TIMEOUT_POINTS
        free = [
            p
            for p in needed
            if (is_trusted or p in asked)
            and p not in self._orders
            and sender not in self._taken_from.get(p, ())
        ]
        ctx.random.shuffle(free)
        free.sort(key=stage.rank)
        for part in free[: offer.room]:
            self._order(part, sender)
        stage.send([sender], Take(stage.number, tuple(free[: offer.room]), tuple(free[offer.room :])))
        if not is_trusted:
            self.ask_for(news)

    def on_busy(self, sender: PeerId, busy: Busy) -> None:
        lost = [part for part in busy.parts if (order := self._orders.get(part)) and order.source == sender]
        for part in dict.fromkeys(lost):
            del self._orders[part]
            self._taken_from[part].discard(sender)
            self._stage.offered_by[part].discard(sender)
        self.ask_offerers(lost)

    def _order(self, part: Part, source: PeerId) -> None:
        stage, sources = self._stage, self._taken_from.setdefault(part, set())
        order = self._orders[part] = _Order(source, stage.ctx.now, (len(self._orders) + 1) * self._part_bytes)
        # Each further source gets longer, since it may be my own link that is slow.
        patience = stage.timing.for_bytes(order.bytes_ahead) * 2 ** len(sources)
        sources.add(source)
        self._delivered.discard((part, source))

        def check() -> None:
            if self._orders.get(part) is order:
                self.give_up(part, source)

        stage.after(lambda: max(patience, stage.ctx.sending(3 * order.bytes_ahead)), check)

    def give_up(self, part: Part, source: PeerId) -> None:
        """The source has not delivered this part in time, or another. So I give up all that it owes."""
        self._stage.ctx.detector.timed_out(source, "part")
        lost = [each for each, order in self._orders.items() if order.source == source]
        for each in lost:
            del self._orders[each]
        self.ask_for(dict.fromkeys([part, *lost]))

    def accepts(self, sender: PeerId, part: Part) -> bool:
        """Whether I have taken this part from the sender. A late delivery counts, and a second does not."""
        stage = self._stage
        if sender not in self._taken_from.get(part, ()):
            return False
        stage.send([sender], Got(stage.number, part))
        if (order := self._orders.get(part)) and order.source == sender:
            seconds = max(0, stage.ctx.now - order.at - stage.timing.round_trip)
            stage.timing.pace.record("byte", seconds / order.bytes_ahead)
        if not (is_needed := self._needs(part)):
            self._orders.pop(part, None)  # Nobody is late with a part that I no longer need.
        if not is_needed or (part, sender) in self._delivered:
            return False
        self._delivered.add((part, sender))
        return True

    def on_good(self, sender: PeerId, part: Part) -> None:
        self._stage.ctx.detector.answered(sender, "part", late=False)
        self.served_at = self._stage.ctx.now
        self._orders.pop(part, None)

    def on_link(self, peer: PeerId) -> None:
        """What I had taken from it may be lost, and it will offer everything again."""
        lost = [part for part, order in self._orders.items() if order.source == peer]
        for part in lost:
            del self._orders[part]
            self._taken_from[part].discard(peer)
        self.ask_for(lost)

    def ask_offerers(self, parts: Iterable[Part]) -> None:
        self.ask_for(part for part in parts if self._stage.offered_by.get(part))

    def ask_for(self, parts: Iterable[Part]) -> None:
        """Ask for each part that I need and have not taken, of one who has offered it or has made it."""
        stage, ctx, asks = self._stage, self._stage.ctx, dict[PeerId, list[Part]]()
        for part in parts:
            if self._needs(part) and part not in self._orders:
                used = self._taken_from.get(part, set()) | {ctx.me}
                offerers = stage.offered_by.get(part, set())
                sources = offerers.union(self._makers(part)) - used
                shuffled = ctx.random.sample(sorted(sources), len(sources))
                if shuffled:
                    shuffled.sort(key=lambda p: (p not in ctx.links, p not in offerers))
                    source = min(shuffled, key=lambda peer: ctx.detector.silence(peer, "part"))
                    offerers.discard(source)
                    asks.setdefault(source, []).append(part)
        for source, wanted in asks.items():
            self._ask(source, wanted)

    def _ask(self, source: PeerId, parts: Sequence[Part]) -> None:
        self._asked.setdefault(source, set()).update(parts)
        self._stage.send([source], Ask(self._stage.number, tuple(parts[:MAX_PARTS])))
