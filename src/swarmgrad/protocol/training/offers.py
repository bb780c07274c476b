"""Sending parts. A holder offers them whenever its uplink has room, and each neighbour takes what it lacks.

So quick uplinks carry more and silent members carry nothing, although nobody knows another's speed.
"""

from collections.abc import Callable, Iterable, Sequence
from math import ceil
from typing import NamedTuple

from swarmgrad.protocol.training.stage import Stage
from swarmgrad.protocol.training.uplink import BACKLOG_SECONDS
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.training_messages import MAX_PARTS, Ask, Busy, Got, Offer, Part, Take

SHARERS = 4
"""One offer is for at most this fraction of the uplink's room, so that a slow receiver cannot fill it."""
OVERBOOKING = 3
"""Most offers are declined, so I offer my room so many times over."""
NEEDY = 1
REST_WAITS = 1 / 8
"""In a large swarm, a member that has declined an offer gets no other for so long."""


class _Sent(NamedTuple):
    offer: Offer
    at: float


class Offers:
    def __init__(self, stage: Stage, is_for: Callable[[PeerId, Part], bool]) -> None:
        """`is_for` says whether a member has any use for a part that I hold, and whether I may pass it on."""
        self._stage, self._uplink, self._is_for = stage, stage.timing.uplink, is_for
        self._news: dict[PeerId, dict[Part, None]] = {}
        """What I have yet to offer to each member. Those who have waited longest come first."""
        self._unanswered: dict[PeerId, _Sent] = {}
        self._given: dict[PeerId, set[Part]] = {}
        self._awaited: dict[PeerId, set[Part]] = {}
        """The parts that each member has asked for. I also offer those that I get later."""
        self._sated: set[PeerId] = set()
        """Those who have just declined an offer."""
        self._uplink.clear()

    def announce(self, parts: Sequence[Part], peers: Iterable[PeerId]) -> None:
        """Offer these parts to some members, and to those who have asked for them.

        Relays are few, and a relayed part is uploaded twice. So only a request brings an offer through one.
        """
        self._line_up(parts, filter(self._stage.ctx.links.__contains__, peers))
        for peer, awaited in self._awaited.items():
            if wanted := [part for part in parts if part in awaited]:
                self._line_up(wanted, [peer])

    def _line_up(self, parts: Iterable[Part], peers: Iterable[PeerId]) -> None:
        held = [part for part in parts if part in self._stage.held]
        for peer in peers if held else ():
            given = self._given.get(peer, ())
            if wanted := [part for part in held if part not in given and self._is_for(peer, part)]:
                self._news.setdefault(peer, {}).update(dict.fromkeys(wanted))
        self._pump()

    def on_ask(self, sender: PeerId, ask: Ask) -> None:
        self._unanswered.pop(sender, None)
        self._sated.discard(sender)
        self._awaited.setdefault(sender, set()).update(filter(self._stage.can_exist, ask.parts))
        for part in ask.parts:
            self._stage.offered_by.get(part, set()).discard(sender)
        self._line_up(ask.parts, [sender])

    def has_asked(self, peer: PeerId, part: Part) -> bool:
        return part in self._awaited.get(peer, ())

    def on_link(self, peer: PeerId) -> None:
        """Whatever was under way may be lost, and the member may have started afresh."""
        self._unanswered.pop(peer, None)
        self._given.pop(peer, None)
        for offerers in self._stage.offered_by.values():
            offerers.discard(peer)
        if peer in self._stage.neighbours and peer in self._stage.ctx.links:
            self._line_up(list(self._stage.held), [peer])

    def _pump(self) -> None:
        stage = self._stage
        while (room := self._uplink.room(stage.timing.round_trip)) > 0:
            waiting = (
                peer for peer in self._news if peer not in self._unanswered and peer not in self._sated
            )
            if (peer := min(waiting, key=self._precedence, default=None)) is None:
                return
            parts = [part for part in self._news.pop(peer) if part in stage.held and self._is_for(peer, part)]
            parts = sorted((p for p in parts if peer not in stage.offered_by.get(p, ())), key=stage.rank)
            if rest := parts[MAX_PARTS:]:
                self._news[peer] = dict.fromkeys(rest)
            if parts:
                self._offer(peer, parts[:MAX_PARTS], room)

    def _precedence(self, peer: PeerId) -> tuple[bool, bool, bool, tuple[bool, int]]:
        """Any member can ask, so strangers come last. But those who cannot punch have only the dialable."""
        stage, view = self._stage, self._stage.view
        is_needy = NEEDY and stage.ctx.me in view.dialable and peer not in view.willing
        rank = min(map(stage.rank, self._news[peer]))
        return not is_needy and peer not in stage.neighbours, peer not in stage.crew_of, rank[0], not is_needy, rank

    def _offer(self, peer: PeerId, parts: list[Part], room: float) -> None:
        stage, ctx = self._stage, self._stage.ctx
        size = stage.held[parts[0]][1].size
        offer = Offer(stage.number, tuple(parts), min(len(parts), ceil(room / SHARERS / size)))
        self._unanswered[peer] = _Sent(offer, ctx.now)
        stage.send([peer], offer)
        # No room is kept for a member that has let its last offer go unanswered.
        if not ctx.detector.silence(peer, "offer"):
            self._occupy(peer, offer.room * size // OVERBOOKING, BACKLOG_SECONDS + 2 * stage.timing.round_trip)
        stage.scope.after(stage.timing.for_bytes(0), lambda: self._note_silence(peer, offer))

    def _note_silence(self, peer: PeerId, offer: Offer) -> None:
        if peer in self._unanswered and self._unanswered[peer].offer is offer:
            self._stage.ctx.detector.timed_out(peer, "offer")

    def _occupy(self, name: PeerId | tuple[PeerId, Part], size: int, seconds: float) -> None:
        """A receiver may never confirm, so the room is freed once the bytes must have left."""
        ctx = self._stage.ctx
        flight = self._uplink.occupy(name, size, ctx.now)

        def expire() -> None:
            flight.is_expired = True
            self._pump()

        is_blob = isinstance(name, tuple)
        self._stage.scope.allow(seconds, lambda: is_blob * 2 * size * ctx.line_speed.own, expire)

    def on_take(self, sender: PeerId, take: Take) -> None:
        stage, sent = self._stage, self._unanswered.pop(sender, None)
        if sent is None:
            return
        self._uplink.release(sender)
        stage.timing.pace.record("round trip", stage.ctx.now - sent.at)
        stage.ctx.detector.answered(sender, "offer", late=False)
        given, offered = self._given.setdefault(sender, set()), set(sent.offer.parts)
        refused = []
        for part in take.now[: sent.offer.room]:
            if self._uplink.room(stage.timing.round_trip, with_offers=False) <= 0:
                refused.append(part)
            elif part in offered and part in stage.held and part not in given:
                given.add(part)
                message, blob = stage.held[part]
                stage.send([sender], message, blob)
                flight = BACKLOG_SECONDS + 2 * stage.timing.round_trip + blob.size / self._uplink.rate
                self._occupy((sender, part), blob.size, 2 * flight)
        if refused:
            stage.send([sender], Busy(stage.number, tuple(refused)))
        if stage.is_large and not take.now:
            self._sated.add(sender)
            stage.scope.after(REST_WAITS * stage.timing.wait, lambda: self._offer_again(sender))
        # A member that takes nothing gets no second offer, or it could keep me busy with offers alone.
        self._line_up(filter(offered.__contains__, (*refused, *take.later) if take.now else ()), [sender])

    def _offer_again(self, peer: PeerId) -> None:
        self._sated.discard(peer)
        self._pump()

    def on_got(self, sender: PeerId, got: Got) -> None:
        self._uplink.confirm((sender, got.part), self._stage.ctx.now)
        self._pump()
