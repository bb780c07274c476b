"""What I have sent during one exchange, kept so that a new link or a new leader gets it too."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.context import Context
from swarmgrad.protocol.effects import Expire, expiry
from swarmgrad.protocol.net.routing import Router
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Signed
from swarmgrad.protocol.types.messages import Message
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Checked, Claim, EntryBatch, Holdings, Statement, Vote

REPORTS = Holdings, Claim, Checked


class Outbox:
    def __init__(
        self, ctx: Context, router: Router, view: View, leader: Callable[[], PeerId], *, training: bool
    ) -> None:
        self._ctx, self._router, self._view = ctx, router, view
        self._leader, self._training = leader, training
        self._posted: defaultdict[PeerId, list[tuple[Message, Blob | None, int]]] = defaultdict(list)
        self._for_leader: dict[tuple[type[Statement], int], Signed] = {}
        self._voted = False
        """On the proposal of the leader that I last told everything."""
        self._holding = self._held = False
        """A beat is being decided, and I have put off repeating my reports."""

    def post(
        self, to: Iterable[PeerId], message: Message, blob: Blob | None = None, *, relay: bool = False
    ) -> None:
        """Send now, and again to any of these peers that reconnects within the exchange."""
        peers, expires = list(to), expiry(self._view.opened, planned=False)
        self._ctx.send(peers, message, blob, expires=expires if blob else None, relay=relay)
        for peer in peers:
            self._posted[peer].append((message, blob, expires))

    def repost(self, peer: PeerId) -> None:
        for message, blob, expires in self._posted.get(peer, ()):
            self._ctx.send([peer], message, blob, expires=expires)

    def stop_uploading_tiles(self) -> None:
        self._ctx.effects.append(Expire(expiry(self._view.opened, planned=True)))

    def tell_leader(self, statement: Statement, column: int = 0, *, through: Sequence[PeerId] = ()) -> Signed:
        """The latest statement of each type and column is repeated to a leader that is slow or new.

        Only its first copy goes `through` the given collectors.
        """
        told = self._for_leader.get(key := (type(statement), column))
        signed = self._for_leader[key] = self._ctx.sign(statement)
        if self._holding and signed == told and isinstance(statement, REPORTS):
            self._held = True
            return signed
        self._voted |= isinstance(statement, Vote)
        self._ctx.send(through, signed) if through else self._report(signed, detour=False)
        return signed

    def retell_leader(self, *, detour: bool) -> None:
        """A `detour` is for a slow leader. Once it has proposed, the swarm's reports would only bury it."""
        self._voted &= detour
        self._held = self._holding
        spared = REPORTS if self._holding else (Holdings, Claim) if self._voted else ()
        for (kind, _), signed in self._for_leader.items():
            if kind not in spared:
                self._report(signed, detour=detour)

    def hold_reports(self, *, holding: bool) -> None:
        """Meanwhile they are not repeated. A leader that has missed them for that gets them afterwards."""
        self._holding = holding
        if self._held and not holding:
            self.retell_leader(detour=False)

    def _report(self, signed: Signed, *, detour: bool) -> None:
        ctx, leader = self._ctx, self._leader()
        if self._training and not self._view.meshed and leader != ctx.me and leader not in ctx.links:
            detour = detour or not any(map(ctx.has_spoken, self._router.relays(leader)))
        self._router.to(leader, signed, detour=detour)

    def forget(self, kind: type[Statement], column: int) -> None:
        self._for_leader.pop((kind, column), None)

    def end_height(self) -> None:
        """The exchange goes on, so the next height's leader is to get my reports on it."""
        self._held = False
        for kind in Vote, EntryBatch:
            self.forget(kind, 0)

    def close(self) -> None:
        self._posted.clear()
