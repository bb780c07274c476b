"""A relay joins the statements that it passes on to one member, and that member reads each only once.

Otherwise a leader would read every entry of the swarm, and in a star every vote, once for each relay.
"""

from collections.abc import Iterable, Iterator
from operator import attrgetter

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.rules.clock import MIN_TICK_SECONDS
from swarmgrad.protocol.types.net_messages import MAX_BATCH, Batch
from swarmgrad.protocol.types.records import Signed
from swarmgrad.protocol.types.run import PeerId

FEWEST_COPIES = 200
"""Of one statement from each member. A leader reads fewer in less time than a relay would hold them."""
COPY_SECONDS, HOLD_STEPS = 25e-6, 1 / 64
"""A relay holds statements for about a quarter of the time that a leader would need for those, up to this."""
SHORT_BYTES = 8 << 10
"""A longer statement travels alone."""
READ_PER_BEAT = 4096
"""The new statements that I take from one relay's batches: about what its link could bring singly."""


def packed(statements: Iterable[Signed]) -> Batch:
    """Most voters say the same, so each body is sent once."""
    found, last = [], b""
    for signed in sorted(statements, key=attrgetter("body")):
        found.append(
            Signed(signed.signer, signed.nonce, b"", signed.signature) if signed.body == last else signed
        )
        last = signed.body
    return Batch(tuple(found))


def unpacked(batch: Batch) -> Iterator[Signed]:
    body = b""
    for signed in batch.statements:
        if len(body := signed.body or body) <= SHORT_BYTES:
            yield Signed(signed.signer, signed.nonce, body, signed.signature)


class Batches:
    def __init__(self, ctx: Core) -> None:
        self._ctx = ctx
        self._held: dict[PeerId, list[Signed]] = {}
        self._read: set[bytes] = set()
        self._occasion: object = None
        self._quota = Quota(READ_PER_BEAT)

    def pass_on(self, peer: PeerId, signed: Signed, copies: int) -> None:
        """The first after a lull goes at once. `copies` is how many relays each statement takes."""
        ctx = self._ctx
        if (held := self._held.get(peer)) is None or len(signed.body) > SHORT_BYTES:
            ctx.send([peer], signed)
        else:
            held.append(signed)
        if held is None and (load := copies * len(ctx.view.voters)) >= FEWEST_COPIES:
            block_seconds = min(ctx.step_seconds, 3 * MIN_TICK_SECONDS)
            self._hold(peer, min(load * COPY_SECONDS, HOLD_STEPS * block_seconds))

    def _hold(self, peer: PeerId, seconds: float) -> None:
        def send() -> None:
            if held := self._held.pop(peer):
                for start in range(0, len(held), MAX_BATCH):
                    self._ctx.send([peer], packed(held[start : start + MAX_BATCH]))
                self._hold(peer, seconds)

        self._held[peer] = []
        self._ctx.forever.after(seconds, send)

    def news_in(self, relay: PeerId, batch: Batch, occasion: object) -> Iterator[Signed]:
        """What I have read on another `occasion`, such as an earlier round, is new again."""
        if occasion != self._occasion:
            self._occasion, self._read = occasion, set()
        for signed in unpacked(batch):
            if self._quota.is_spent(relay):
                return
            if (name := signed.digest + signed.signature) not in self._read:
                self._quota.spend(relay)
                self._read.add(name)
                yield signed

    def refill(self) -> None:
        self._quota.refill()
        self._read.clear()
