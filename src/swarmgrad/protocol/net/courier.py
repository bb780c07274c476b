"""Delivering a message, and its blob, to a member that I have no link to, through one relay at a time.

The sender signs a *letter* and the receiver a receipt, so a relay can only drop or delay. Most relays may be
hostile, so a sender keeps to those that have delivered, and turns to another when a receipt is overdue.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count

from swarmgrad.crypto.hashing import Blob, digest
from swarmgrad.protocol.context import Context
from swarmgrad.protocol.effects import Send, expiry
from swarmgrad.protocol.net.routing import QUOTA_BYTES, Router
from swarmgrad.protocol.net.sources import LOYALTY, Sources
from swarmgrad.protocol.types.blocks import encode, require
from swarmgrad.protocol.types.messages import (
    Letter,
    Message,
    Parcel,
    Receipt,
    Returned,
    decode_message,
    read_letter,
)
from swarmgrad.protocol.types.run import PeerId

MAX_COPIES, BLOB_COPIES = 4, 2
"""Of one letter. A receiver that sends no receipts can cost its sender no more."""
LIFE_BLOCKS = 2
"""A letter from further back or ahead is ignored, which bounds what a receiver must remember."""
JITTER_SECONDS, FIRST_LETTER_SECONDS = 0.05, 0.5
PARCEL_QUOTA = 96
"""Parcels that I pass on for one neighbour in each height or heartbeat."""
URGENT_SLICES, URGENT_GRADIENTS = 2, 2
"""What I pass on in a height along with my own step's blobs: for any neighbour, and for all together."""
MOST_GRADIENTS = 4
"""What I pass on for one neighbour in a height."""


@dataclass(eq=False)
class _Delivery:
    height: int
    parcel: Parcel
    blob: Blob | None
    scouting: bool
    then: Callable[[float], None] | None
    sent_at: dict[PeerId, float] = field(default_factory=dict)
    """By relay, in the order tried."""
    returned: set[PeerId] = field(default_factory=set)

    @property
    def kind(self) -> str:
        """The name of its pace. Blobs go by their size, to within a factor of four."""
        return f"parcel {self.blob.size.bit_length() // 2}" if self.blob else "letter"


def _seal(blob: Blob | None) -> bytes | None:
    """Not the blob's own `digest`, since some go by another name."""
    return digest(blob.data) if blob else None


class Courier:
    def __init__(self, ctx: Context, router: Router) -> None:
        self._ctx, self._router = ctx, router
        self._serials = count()
        self._open: dict[bytes, _Delivery] = {}
        self._usual: dict[PeerId, PeerId] = {}
        """For each receiver, the relay that last delivered in good time."""
        self._overdue: dict[PeerId, set[PeerId]] = {}
        """For each receiver, the relays whose blobs have drawn no receipt."""
        self._scouted: set[PeerId] = set()
        self._speeds = Sources(ctx)
        self._proven: set[PeerId] = set()
        self._failures: Counter[PeerId] = Counter()
        """How often each relay has failed with a letter that another then delivered, less its successes."""
        self._opened: dict[bytes, int] = {}
        """The height of each letter that I have received."""
        self._passed: Counter[PeerId] = Counter()
        self._passed_bytes: Counter[PeerId] = Counter()
        self._urgent_bytes = 0

    def send(self, send: Send, then: Callable[[float], None] | None = None) -> None:
        """`then` gets the seconds that a receipt took to come."""
        # A peer that one of us should have dialled is out of reach.
        for peer in (p for p in send.to if min(p, self._ctx.me) >= 0 and not self._router.is_dialled(p)):
            self._post(peer, encode(send.message), send, then)
            if send.blob and self._usual.get(peer) not in self._ctx.view.state.offering:
                self._scout(peer)

    def _post(
        self, peer: PeerId, message: bytes, send: Send | None, then: Callable[[float], None] | None = None
    ) -> None:
        ctx, blob = self._ctx, send.blob if send else None
        signed = ctx.sign(Letter(ctx.view.height, peer, next(self._serials), message, _seal(blob)))
        parcel = (
            Parcel(peer, signed, send.expires, send.urgency != "background") if send else Parcel(peer, signed)
        )
        self._open[signed.digest] = delivery = _Delivery(ctx.view.height, parcel, blob, not message, then)
        self._try(delivery)

    def _scout(self, peer: PeerId) -> None:
        """An empty letter finds a relay behind NAT. The dialable are few, and the others need them."""
        if peer not in self._scouted and self._router.punched_relays(peer):
            self._scouted.add(peer)
            self._post(peer, b"", None)

    def _choose(self, delivery: _Delivery) -> PeerId | None:
        """Small letters cost little to lose, so they try out the relays that blobs will take."""
        peer, tried, router = delivery.parcel.to, delivery.sent_at, self._router
        if (usual := self._usual.get(peer)) in self._ctx.links and not (tried or delivery.scouting):
            return usual
        cautious, overdue = bool(delivery.blob or tried), self._overdue.get(peer, ())

        def doubts(relay: PeerId) -> tuple[bool, int, bool]:
            return relay in overdue, self._failures[relay], cautious and relay not in self._proven

        relays = (
            set(router.punched_relays(peer) if delivery.scouting else router.all_relays(peer)) - tried.keys()
        )
        return min(self._speeds.sample(relays, len(relays)), key=doubts, default=None)

    def _try(self, delivery: _Delivery) -> None:
        ctx, parcel, blob = self._ctx, delivery.parcel, delivery.blob
        spent = len(delivery.sent_at) == (BLOB_COPIES if blob else MAX_COPIES)
        if spent or (relay := self._choose(delivery)) is None:
            return
        delivery.sent_at[relay], name = ctx.now, parcel.signed.digest
        ctx.send([relay], parcel, blob, None if parcel.urgent else "background", parcel.expires)
        if parcel.urgent:
            usual = ctx.pace.typical(delivery.kind, ctx.step_seconds / 2 if blob else FIRST_LETTER_SECONDS)
            ctx.forever.after(
                JITTER_SECONDS + 2 * usual, lambda: self._give_up_on(relay, name, returned=False)
            )

    def _give_up_on(self, relay: PeerId, name: bytes, *, returned: bool) -> None:
        """A late blob may be in my own queue, which a copy would lengthen. The next takes another way."""
        if (delivery := self._open.get(name)) and relay == next(reversed(delivery.sent_at), None):
            peer = delivery.parcel.to
            if self._usual.get(peer) == relay:
                del self._usual[peer]
            if returned:
                delivery.returned.add(relay)
            if delivery.blob and not returned:
                self._overdue.setdefault(peer, set()).add(relay)
            else:
                self._try(delivery)

    def on_returned(self, relay: PeerId, returned: Returned) -> None:
        """That is no failure, since a punched link may be missing."""
        self._give_up_on(relay, returned.letter, returned=True)

    def on_parcel(self, relay: PeerId, parcel: Parcel, blob: Blob | None) -> Message | None:
        """Returns the message inside, if it is for me and new."""
        ctx, signed = self._ctx, parcel.signed
        if parcel.to != ctx.me:
            self._pass_on(relay, parcel, blob)
            return None
        content = read_letter(signed)
        fresh = abs(content.height - ctx.view.height) <= LIFE_BLOCKS
        if not fresh or signed.signer == ctx.me or signed.signer in ctx.view.state.banned:
            return None
        if isinstance(content, Receipt):
            self._on_receipt(relay, parcel, content)
            return None
        require((content.to, content.blob) == (ctx.me, _seal(blob)), "an altered letter")
        ctx.view.check_signed(signed)
        self._heard_from(signed.signer)
        ctx.send([relay], Parcel(signed.signer, ctx.sign(Receipt(ctx.view.height, signed.digest))))
        if signed.digest in self._opened or not content.message:
            return None
        self._opened[signed.digest] = content.height
        message = decode_message(content.message)
        require(not isinstance(message, Parcel), "a parcel in a letter")
        return message

    def _on_receipt(self, relay: PeerId, parcel: Parcel, receipt: Receipt) -> None:
        ctx, peer, delivery = self._ctx, parcel.signed.signer, self._open.get(receipt.letter)
        if delivery is None or peer != delivery.parcel.to or relay not in delivery.sent_at:
            return
        ctx.view.check_signed(parcel.signed)
        self._heard_from(peer)
        del self._open[receipt.letter]
        seconds = ctx.now - delivery.sent_at[relay]
        # Only now do I know that the receiver was not to blame.
        failed = {other for other, at in delivery.sent_at.items() if at < delivery.sent_at[relay]}
        failed |= self._overdue.pop(peer, set()) if delivery.blob else set()
        self._failures.update(failed - delivery.returned)
        self._failures -= Counter([relay])
        self._proven = self._proven - failed | {relay}
        if delivery.parcel.urgent:
            ctx.pace.record(delivery.kind, seconds)
        if delivery.scouting:
            self._usual[peer] = relay
        elif delivery.blob and delivery.parcel.urgent:
            self._rate(
                peer,
                relay,
                (JITTER_SECONDS + seconds) / (JITTER_SECONDS + ctx.pace.typical(delivery.kind, 0)),
            )
        if delivery.then:
            delivery.then(seconds)

    def _rate(self, peer: PeerId, relay: PeerId, slowness: float) -> None:
        self._speeds.record(relay, slowness)
        if slowness <= LOYALTY:
            self._usual.setdefault(peer, relay)
        elif relay in self._ctx.view.state.offering:
            self._scout(peer)
        elif self._usual.get(peer) == relay:
            del self._usual[peer]

    def _heard_from(self, peer: PeerId) -> None:
        """A punched link may fail for good while both ends run."""
        if not self._router.is_dialled(peer):
            self._ctx.down.discard(peer)

    def _pass_on(self, sender: PeerId, parcel: Parcel, blob: Blob | None) -> None:
        """The signature is left to the receiver, since the link shows who sent this."""
        ctx, view = self._ctx, self._ctx.view
        if sender != parcel.signed.signer or not self._router.serves(sender):
            return
        self._passed[sender] += 1 + len(parcel.signed.body) // QUOTA_BYTES
        if self._passed[sender] > PARCEL_QUOTA:
            return
        piece = view.codec().size("input")
        gradient = view.grid.columns * piece
        if parcel.to not in ctx.links or (blob and self._passed_bytes[sender] > MOST_GRADIENTS * gradient):
            ctx.send([sender], Returned(parcel.signed.digest))
        elif blob:
            self._passed_bytes[sender] += blob.size
            modest = self._passed_bytes[sender] <= URGENT_SLICES * piece
            urgent = parcel.urgent and (modest or self._urgent_bytes < URGENT_GRADIENTS * gradient)
            self._urgent_bytes += urgent * blob.size
            # The sender may be ahead of me.
            latest = expiry(view.height + LIFE_BLOCKS, planned=True)
            expires = min(parcel.expires or latest, latest)
            ctx.send([parcel.to], parcel, blob, "step" if urgent else "background", expires)
        else:
            ctx.send([parcel.to], parcel)

    def refill(self) -> None:
        self._passed.clear()

    def on_commit(self) -> None:
        oldest = self._ctx.view.height - LIFE_BLOCKS
        self._passed.clear()
        self._passed_bytes.clear()
        self._urgent_bytes = 0
        self._scouted.clear()
        self._opened = {name: height for name, height in self._opened.items() if height >= oldest}
        self._open = {name: sent for name, sent in self._open.items() if sent.height >= oldest}
