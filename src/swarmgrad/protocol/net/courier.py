"""Delivering a message, and its blob, to a member that I have no link to, through one relay at a time.

The sender signs a *letter* and the receiver a receipt, so a relay can only drop or delay. Most relays may be
hostile, so a sender keeps to those that have delivered, and tries another when a receipt is overdue.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count

from swarmgrad.crypto.hashing import Blob, digest
from swarmgrad.protocol import wire
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import CHUNK_BYTES
from swarmgrad.protocol.effects import Send, expiry
from swarmgrad.protocol.net.budget import Keep
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.net.routes import relays_are_idle
from swarmgrad.protocol.net.routing import Router
from swarmgrad.protocol.net.sources import Sources
from swarmgrad.protocol.types.net_messages import (
    Batch,
    Letter,
    Meet,
    Parcel,
    Receipt,
    Returned,
    Routed,
    read_letter,
)
from swarmgrad.protocol.types.records import Record, encode, require
from swarmgrad.protocol.types.run import PeerId

MAX_COPIES = 4
"""The relays that I try for one letter. A receiver that sends no receipts can cost me no more."""
LIFE_BLOCKS = 2
"""A letter from further back or ahead is ignored, unless it may help a peer to catch up."""
REMEMBERED_LETTERS = 1024
"""The letters that I know again. To act on a second copy would only waste work."""
JITTER_SECONDS = 0.05
PARCELS_PER_CREW, MOST_PARCELS = 48, 1024
"""What I pass on for one neighbour in each height or heartbeat. Its letters grow with the crews."""
SLIGHT_BYTES = 320
"""Enough for a leaver's requests and their answers. Such a letter needs no seat, and such a blob no room."""
URGENT_SLICES, URGENT_GRADIENTS = 2, 2
"""What I pass on in a try along with my own step's blobs: for any neighbour, and for all together."""
MOST_GRADIENTS = 4
"""What I pass on for one neighbour in a height."""
OPEN_BYTES, OPEN_LETTERS = 8 * CHUNK_BYTES, 1024
"""Of letters that await a receipt: the bytes of all beside `MOST_GRADIENTS`, and those to one member."""


@dataclass(eq=False)
class _Delivery:
    height: int
    parcel: Parcel
    send: Send
    then: Callable[[float], None] | None
    sent_at: dict[PeerId, float] = field(default_factory=dict)
    """By relay, in the order tried."""
    returned: set[PeerId] = field(default_factory=set)

    @property
    def kind(self) -> str:
        """The name of its pace. Blobs go by their size, to within a factor of four."""
        return f"parcel {self.send.blob.size.bit_length() // 2}" if self.send.blob else "letter"


def _seal(blob: Blob | None) -> bytes | None:
    """Not the blob's own `digest`, since some go by another name."""
    return digest(blob.data) if blob else None


class Courier:
    def __init__(self, ctx: Core, router: Router) -> None:
        self._ctx, self._router = ctx, router
        self._serials = count()
        self._open = Keep[bytes, _Delivery](OPEN_BYTES, OPEN_LETTERS)
        self._speeds = Sources(ctx)
        self._proven: set[PeerId] = set()
        """The relays that have delivered, and have not since been passed over for one that did."""
        self._opened: dict[bytes, None] = {}
        """The letters that I have received, oldest first."""
        self._quota = self._new_quota()
        self._passed_bytes: Counter[PeerId] = Counter()
        self._urgent_bytes: Counter[PeerId | None] = Counter()
        """For each sender, and under None for all."""
        self._exchanges = ctx.exchanges

    @property
    def _gradient(self) -> int:
        codec = self._ctx.view.codec()
        return codec.columns * codec.size("input")

    def send(self, send: Send, then: Callable[[float], None] | None = None) -> None:
        """`then` gets the seconds that a receipt took to come."""
        ctx = self._ctx
        # A peer that one of us should have dialled is out of reach.
        for peer in (p for p in send.to if min(p, ctx.me) >= 0 and not self._router.is_dialled(p)):
            letter = Letter(
                ctx.view.height, peer, next(self._serials), encode(send.message), _seal(send.blob)
            )
            parcel = Parcel(peer, ctx.sign(letter), send.expires, send.urgency != "background")
            delivery = _Delivery(letter.height, parcel, send, then)
            size = 2 * len(parcel.signed.body) + (send.blob.size if send.blob else 0)
            self._open.total_bytes = OPEN_BYTES + MOST_GRADIENTS * self._gradient
            self._open.put(peer, parcel.signed.digest, delivery, size)
            self._try(delivery)

    def _choose(self, delivery: _Delivery) -> PeerId | None:
        """Small letters cost little to lose, so they try out the relays that blobs will take."""
        peer, tried, bulky = delivery.parcel.to, delivery.sent_at, delivery.send.blob is not None
        # The dialable are few, and must serve all who cannot punch. They have every link, though.
        punched = self._router.punched_relays(peer) if bulky and len(tried) < MAX_COPIES // 2 else []

        def doubts(relay: PeerId) -> tuple[int, bool, bool]:
            return (
                self._ctx.detector.silence(relay, "relay"),
                relay not in punched,
                (bulky or bool(tried)) and relay not in self._proven,
            )

        relays = {*punched, *self._router.all_relays(peer)}.difference(tried)
        return min(self._speeds.sample(relays, len(relays)), key=doubts, default=None)

    def _try(self, delivery: _Delivery) -> None:
        ctx, send, name = self._ctx, delivery.send, delivery.parcel.signed.digest
        if len(delivery.sent_at) == MAX_COPIES or (relay := self._choose(delivery)) is None:
            return
        delivery.sent_at[relay] = ctx.now
        ctx.send([relay], delivery.parcel, send.blob, send.urgency, send.expires)
        if not delivery.parcel.urgent:
            # It may wait for any time behind the steps' blobs, and whoever wants it will ask again.
            return
        guess = ctx.step_seconds / 2 if send.blob else 0.5
        usual = ctx.pace.bound(f"{delivery.kind} received", ctx.pace.typical(delivery.kind, guess), guess)
        patience = JITTER_SECONDS + 2 * usual
        ctx.forever.allow(
            patience, lambda: ctx.untimed_seconds if send.blob else 0, lambda: self._give_up_on(relay, name)
        )

    def _give_up_on(self, relay: PeerId, name: bytes) -> None:
        if (delivery := self._open.get(name)) and relay == next(reversed(delivery.sent_at), None):
            self._try(delivery)

    def on_returned(self, relay: PeerId, returned: Returned) -> None:
        """That is no failure, since a punched link may be missing. A liar gains only a turn."""
        if (delivery := self._open.get(returned.letter)) and relay in delivery.sent_at:
            delivery.returned.add(relay)
            self._give_up_on(relay, returned.letter)

    def on_parcel(self, relay: PeerId, parcel: Parcel, blob: Blob | None) -> Record | None:
        """Returns the message inside, if it is for me and new."""
        ctx, signed = self._ctx, parcel.signed
        if parcel.to != ctx.me:
            self._pass_on(relay, parcel, blob)
            return None
        content = read_letter(signed)
        if signed.signer == ctx.me or signed.signer in ctx.view.membership.banned:
            return None
        if isinstance(content, Receipt):
            self._on_receipt(relay, parcel, content)
            return None
        fresh = self._oldest <= content.height <= ctx.view.height + LIFE_BLOCKS
        if not (fresh or self._helps_to_catch_up(content)):
            return None
        require((content.to, content.blob) == (ctx.me, _seal(blob)), "an altered letter")
        ctx.view.check_signed(signed)
        if fresh:
            self._heard_from(signed.signer)
        ctx.send([relay], Parcel(signed.signer, ctx.sign(Receipt(ctx.view.height, signed.digest))))
        if signed.digest in self._opened:
            return None
        self._opened[signed.digest] = None
        if len(self._opened) > REMEMBERED_LETTERS:
            del self._opened[next(iter(self._opened))]
        message = wire.decode_message(content.message)
        require(not isinstance(message, Parcel | Routed | Batch), "a letter for others, or from them")
        return message

    def _helps_to_catch_up(self, letter: Letter) -> bool:
        """An old letter may be a replay, so I take one only while its sender has no other way to blocks."""
        view = self._ctx.view
        needed = letter.height > view.height or relays_are_idle(view)
        return needed and isinstance(wire.decode_message(letter.message), Meet)

    def _on_receipt(self, relay: PeerId, parcel: Parcel, receipt: Receipt) -> None:
        ctx, peer, delivery = self._ctx, parcel.signed.signer, self._open.get(receipt.letter)
        if delivery is None or peer != delivery.parcel.to or relay not in delivery.sent_at:
            return
        ctx.view.check_signed(parcel.signed)
        self._heard_from(peer)
        self._open.drop(receipt.letter)
        seconds = ctx.now - delivery.sent_at[relay]
        # Only now do I know that the receiver was not to blame.
        earlier = [other for other, at in delivery.sent_at.items() if at < delivery.sent_at[relay]]
        for other in set(earlier) - delivery.returned:
            ctx.detector.timed_out(other, "relay")
        ctx.detector.answered(relay, "relay", late=False)
        self._proven = self._proven.difference(earlier) | {relay}
        if delivery.parcel.urgent:
            # Either the relay or the receiver may have been the slow one.
            ctx.pace.record(delivery.kind, seconds, relay)
            ctx.pace.record(f"{delivery.kind} received", seconds, peer)
        if delivery.parcel.urgent and delivery.send.blob:
            slowness = (JITTER_SECONDS + seconds) / (JITTER_SECONDS + ctx.pace.typical(delivery.kind, 0))
            self._speeds.record(relay, slowness)
        if delivery.then:
            delivery.then(seconds)

    def _heard_from(self, peer: PeerId) -> None:
        """A punched link may fail for good while both ends run."""
        if not self._router.is_dialled(peer):
            self._ctx.down.discard(peer)

    def _pass_on(self, sender: PeerId, parcel: Parcel, blob: Blob | None) -> None:
        """The signature is left to the receiver, since the link shows who sent this."""
        ctx, view = self._ctx, self._ctx.view
        is_slight = len(parcel.signed.body) <= SLIGHT_BYTES or relays_are_idle(view)
        needs_no_seat = sender >= 0 and not blob and is_slight
        if sender != parcel.signed.signer or not (self._router.serves(sender) or needs_no_seat):
            return
        if not self._quota.spend(sender):
            return
        is_spent = (
            blob and blob.size > SLIGHT_BYTES and self._passed_bytes[sender] > MOST_GRADIENTS * self._gradient
        )
        is_passable = parcel.to in ctx.links and not is_spent
        if not (lane := is_passable and self._router.relayed.lane(sender, parcel.signed, is_vital=False)):
            ctx.send([sender], Returned(parcel.signed.digest))
        elif blob:
            self._passed_bytes[sender] += blob.size
            urgent = parcel.urgent and lane == "control" and self._charge_urgent(sender, blob.size)
            # The sender may be ahead of me.
            latest = expiry(view.height + LIFE_BLOCKS, planned=True)
            expires = min(parcel.expires or latest, latest)
            ctx.send([parcel.to], parcel, blob, "step" if urgent else "background", expires)
        else:
            ctx.send([parcel.to], parcel, urgency=lane)

    def _charge_urgent(self, sender: PeerId, size: int) -> bool:
        spent, view = self._urgent_bytes, self._ctx.view
        current = view.state.training.current
        piece = view.codec(current.columns).size("input") if current else 0
        is_modest = spent[sender] + size <= URGENT_SLICES * piece
        if fits := is_modest or spent[None] + size <= URGENT_GRADIENTS * self._gradient:
            spent.update({sender: size, None: size})
        return fits

    def _new_quota(self) -> Quota:
        return Quota(min(PARCELS_PER_CREW * (len(self._ctx.view.crews) + 2), MOST_PARCELS))

    def refill(self) -> None:
        self._quota = self._new_quota()

    @property
    def _oldest(self) -> int:
        """The first height whose letters still count. A large blob may travel through many interludes."""
        return self._ctx.last_opened + 1 - LIFE_BLOCKS

    def on_commit(self) -> None:
        self.refill()
        self._passed_bytes.clear()
        if self._exchanges != self._ctx.exchanges:
            self._exchanges, self._urgent_bytes = self._ctx.exchanges, Counter()
        for _, name, sent in self._open.items():
            if sent.height < self._oldest:
                self._open.drop(name)
