"""Spreading a step's tiles and slices, so that no peer uploads one many times and quick peers upload most.

On a home link a blob takes about as long as a round trip, so announcing it and then asking for it would
triple each hop. A request is therefore made ahead of the blob, and waits at its server. That is only the
first attempt: whatever is late is fetched from any holder, like every other missing blob.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from math import isqrt

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.context import Context, Scope
from swarmgrad.protocol.effects import Urgency, expiry
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.types.messages import MAX_SEEDS, Ask, Offer, Push
from swarmgrad.protocol.types.run import PeerId

SMALL_BLOB_BYTES = 32 << 10
"""A smaller blob arrives as soon as news of it would, and is sent straight to all who need it."""
JITTER_SECONDS = 0.04
PATIENCE = 2.5
"""A blob is overdue after this many times what its kind usually takes."""
ASKS_PER_PEER = 256


@dataclass
class _Published:
    blob: Blob
    fair_share: int
    served: set[PeerId] = field(default_factory=set)


@dataclass
class _Expected:
    source: PeerId
    holders: Sequence[PeerId]
    since: float


class Sharing:
    """One height's requests. A blob is named by its digest, or by its place if that is known sooner."""

    def __init__(self, ctx: Context, fetcher: Fetcher, scope: Scope, height: int) -> None:
        self._ctx, self._fetcher, self.sources = ctx, fetcher, fetcher.sources
        self._scope, self._height = scope, height
        self._published: dict[bytes, _Published] = {}
        self._waiting: defaultdict[bytes, dict[PeerId, None]] = defaultdict(dict)
        self._declined: set[tuple[bytes, PeerId]] = set()
        self._asks: Counter[PeerId] = Counter()
        self._expected: dict[bytes, _Expected] = {}

    def publish(self, name: bytes, blob: Blob, to: Collection[PeerId], fair_share: int) -> None:
        """Send a blob `to` peers that have not declined it, and to all that ask for this name.

        Copies beyond a `fair_share` wait for my other uploads, so that no crowd can make me late.
        """
        self._published[name] = _Published(blob, fair_share)
        willing = [peer for peer in to if (name, peer) not in self._declined]
        self._serve(name, dict.fromkeys([*willing, *self._waiting[name]]))

    def _serve(self, name: bytes, peers: Iterable[PeerId]) -> None:
        ctx, published = self._ctx, self._published[name]
        blob, served, by_place = published.blob, published.served, name != published.blob.digest
        peers = [peer for peer in peers if peer not in served and peer in ctx.links]
        room = max(0, published.fair_share - len(served))
        served.update(peers)
        if by_place and blob.size > SMALL_BLOB_BYTES:
            ctx.send(peers, Offer(self._height, name, blob.digest))
        # A slice is still needed after its commit, by those who have yet to apply it.
        expires = expiry(self._height + by_place, planned=not by_place)
        lanes: tuple[tuple[Urgency, list[PeerId]], ...] = ("step", peers[:room]), ("background", peers[room:])
        for lane, group in lanes:
            ctx.send(group, Push(self._height, name), blob, lane, expires)

    def on_ask(self, sender: PeerId, ask: Ask) -> None:
        self._asks[sender] += 1
        if self._asks[sender] > ASKS_PER_PEER:
            return
        if not ask.wanted:
            self._declined.add((ask.name, sender))
            self._waiting[ask.name].pop(sender, None)
            return
        self._waiting[ask.name][sender] = None
        if ask.name in self._published:
            self._serve(ask.name, [sender])

    def ask(self, peer: PeerId, name: bytes, *, wanted: bool = True) -> None:
        self._ctx.send([peer], Ask(self._height, name, wanted))

    def share(self, blob: Blob, audience: Sequence[PeerId]) -> None:
        """Get a blob to peers that `expect` it: I send it to a few *seeds*, and each serves a few more."""
        ctx, peers = self._ctx, [peer for peer in audience if peer != self._ctx.me]
        fan_out = min(isqrt(len(peers)) + 1, MAX_SEEDS)
        seeds = peers if blob.size <= SMALL_BLOB_BYTES else self.sources.sample(peers, fan_out)
        rest = [peer for peer in peers if peer not in seeds]
        for turn in range(len(seeds) if rest else 0):
            offer = Offer(self._height, blob.digest, blob.digest, (*seeds[turn:], *seeds[:turn]))
            ctx.send(rest[turn :: len(seeds)], offer)
        self.publish(blob.digest, blob, seeds, len(seeds) + fan_out)

    def expect(
        self,
        digest: bytes,
        size: int,
        origin: PeerId,
        holders: Sequence[PeerId],
        then: Callable[[Blob], None],
    ) -> None:
        """Obtain a blob that its `origin` shares with the `holders`, and pass it on to those who ask."""
        ctx = self._ctx
        if digest in self._expected:
            return
        expected = self._expected[digest] = _Expected(origin, holders, ctx.now)

        def obtained(blob: Blob) -> None:
            ctx.hold(blob, self._height)
            seconds, usual = ctx.now - expected.since, ctx.pace.typical("shared", 0)
            if origin != ctx.me:
                ctx.pace.record("shared", seconds)
                if expected.source != origin:
                    self.rate(expected.source, seconds, usual)
            if digest not in self._published:
                self.publish(digest, blob, (), 2 * (isqrt(len(holders)) + 1))
            then(blob)

        usual = ctx.pace.typical("shared", ctx.step_seconds / 8)
        delay = (JITTER_SECONDS + PATIENCE * usual) if origin in ctx.links else usual
        sources = self.sources.ranked(holders)
        self._fetcher.get(
            digest, size, self._scope, obtained, sources, delay=delay, exclusive=True, ranked=True
        )

    def rate(self, source: PeerId, seconds: float, usual: float) -> None:
        """A blob has come in this time, from `source` or else in spite of it."""
        if usual:
            self.sources.record(source, (JITTER_SECONDS + seconds) / (JITTER_SECONDS + usual))

    def hurry(self, digest: bytes) -> None:
        """The step now waits for an expected blob, so its source gets only the usual time in all."""
        if expected := self._expected.get(digest):
            due = expected.since + JITTER_SECONDS + 1.5 * self._ctx.pace.typical("shared", 0)
            self._fetcher.hurry(digest, max(0, due - self._ctx.now))

    def on_offer(self, sender: PeerId, offer: Offer) -> None:
        expected = self._expected.get(offer.name)
        if expected and expected.source == sender and offer.seeds and offer.name not in self._published:
            seeds = self.sources.ranked(set(offer.seeds).intersection(expected.holders), offer.seeds[0])
            expected.source = seeds[0] if seeds else sender
            self.ask(expected.source, offer.name)

    def on_push(self, sender: PeerId, blob: Blob) -> None:
        """It may have come before its height, when nothing waited for it."""
        self._fetcher.arrived(sender, blob)

    def close(self) -> None:
        self._published.clear()
