"""Abuse of the links: saying too little, too late, too much or two things at once."""

from collections.abc import Iterable
from dataclasses import replace
from typing import Annotated, ClassVar

from msgspec import Meta, structs

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import Blob, derive
from swarmgrad.lab.attacks.base import Attack
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.protocol.core_jobs import CHUNK_BYTES
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types import messages as wire
from swarmgrad.protocol.types.blocks import Equivocation, decode_block
from swarmgrad.protocol.types.commits import Certificate, Certified, Commit, Phase, Vote
from swarmgrad.protocol.types.messages import WantTile
from swarmgrad.protocol.types.net_messages import Routed
from swarmgrad.protocol.types.records import MAX_BLOCK_BYTES, Signed, encode
from swarmgrad.protocol.types.statements import FINGERPRINT_BYTES, EntryBatch, Input, Tile
from swarmgrad.protocol.types.sync_messages import Locked


class _Unprovable(Attack):
    punishable: ClassVar[bool] = False


class Silent(_Unprovable):
    """Keeps its links open and sends nothing."""

    def sends(self, send: Send) -> Iterable[Send]:
        return []


class Lurk(_Unprovable):
    """Votes and keeps up, so that it looks alive and gets to lead, but does no other duty."""

    def sends(self, send: Send) -> Iterable[Send]:
        asking = isinstance(send.message, wire.Status | wire.Want | wire.WantTile | wire.Order)
        return [send] if asking or isinstance(statement_in(send.message), Vote) else []


class Abstain(_Unprovable):
    """Works and keeps its seat, so that the others count on its vote, but never gives that."""

    def sends(self, send: Send) -> Iterable[Send]:
        return [] if isinstance(statement_in(send.message), Vote) else [send]


class Freeload(_Unprovable):
    """Joins, and keeps its place by saying that it is there, but sends no work."""

    def sends(self, send: Send) -> Iterable[Send]:
        asking = wire.Apply | wire.Submit | wire.Status | wire.Want | wire.CallBack
        return [send] if isinstance(send.message, asking) else []


class Selective(_Unprovable):
    """Talks to its allies and to `share` of the others, drawn again at each height."""

    share: Annotated[float, Meta(ge=0, le=1)] = 0.5

    def sends(self, send: Send) -> Iterable[Send]:
        height = self.ctx.view.height
        to = [
            p for p in send.to if p in self.allies or draws.fraction(derive("told", height, p)) < self.share
        ]
        return [replace(send, to=to)]


class LastMoment(_Unprovable):
    """Holds back everything that it sends."""

    share: Annotated[float, Meta(gt=0, le=100)] = 0.3
    """Of a typical step."""

    def sends(self, send: Send) -> Iterable[Send]:
        self.send_later(self.share * self.ctx.pace.typical("step", 0), send)
        return []


class TwoVersions(Attack):
    """Signs a second version of each input and tile."""

    def sends(self, send: Send) -> Iterable[Send]:
        statement, blob = statement_in(send.message), send.blob
        if (
            self.ctx.view.few_train
            and isinstance(send.message, Signed)
            and send.message.signer != self.ctx.me
        ):
            return [send]
        if isinstance(statement, Input) and blob:
            blob = Blob.of(bytes(blob.data)[::-1])
            other = self.ctx.sign(structs.replace(statement, digest=blob.digest))
        elif isinstance(statement, Input) and self.ctx.view.few_train:
            other = self.ctx.sign(structs.replace(statement, root=statement.root[::-1]))
        elif isinstance(statement, Tile):
            other = self.ctx.sign(structs.replace(statement, bundle=bytes(32)))
        else:
            return [send]
        self.lied = True
        return [send, replace(send, message=other, blob=blob)]


class _Persistent(_Unprovable):
    """Acts on a timer for as long as the height lasts, so a stalled swarm gets no relief."""

    per_second: Annotated[float, Meta(gt=0, le=1000)] = 10

    def on_height(self) -> None:
        self._repeat(self.ctx.view.height)

    def _repeat(self, height: int) -> None:
        if height == self.ctx.view.height:
            self.burst()
            self.ctx.forever.after(1 / self.per_second, lambda: self._repeat(height))

    def burst(self) -> None:
        raise NotImplementedError


class Flood(_Persistent):
    """Sends what is dearest to refuse: certificates that fail only at the pairing, and forged entries."""

    size: Annotated[int, Meta(ge=1, le=1000)] = 8
    """Messages of each kind in a burst."""

    def burst(self) -> None:
        ctx, view, victims = self.ctx, self.ctx.view, self.victims
        signature = ctx.options.identity.bls_sign(b"forged")
        for _ in range(self.size):
            certificate = Certificate(0, bitmap.pack(view.grid.voters), signature)
            forged = Certified(
                view.height, Phase.PRECOMMIT, ctx.random.randbytes(32), certificate, None, ctx.me
            )
            self.send(victims, forged)
            self.send(victims, structs.replace(forged, height=view.height + 1))
            vote = self.sign_as_twin(
                Vote(view.height, 0, Phase.PRECOMMIT, ctx.random.randbytes(32), signature)
            )
            vote = structs.replace(vote, signer=ctx.random.choice(sorted(view.grid.voters - {ctx.me})))
            self.send(victims, wire.Routed(view.leader(0), vote))
            proof = Equivocation(
                vote,
                structs.replace(
                    vote, body=encode(Vote(view.height, 0, Phase.PRECOMMIT, bytes(32), signature))
                ),
            )
            self.tell_leaders(EntryBatch(view.height, (proof,), ()))


class Oversized(_Unprovable):
    """Sends one peer at each height a message, and another a blob, above the limits of the link."""

    def start(self) -> None:
        self._blob: Blob | None = None

    def on_height(self) -> None:
        ctx = self.ctx
        self._blob = self._blob or Blob.of(bytes(2 * CHUNK_BYTES + 4 * ctx.view.run.calibration.floats))
        victims = ctx.random.sample(self.victims, min(2, len(self.victims)))
        self.send(victims[:1], Signed(ctx.me, ctx.nonce, bytes(wire.MAX_MESSAGE_BYTES), bytes(64)))
        self.send(victims[1:], wire.Give(), self._blob)


class Greedy(_Persistent):
    """Asks everybody, without end, for the whole ledger and for every large blob that it has heard of."""

    def start(self) -> None:
        self._digests: list[bytes] = []

    def hears(self, received: Received) -> bool:
        statement = statement_in(received.message)
        if isinstance(statement, Tile):
            self._digests += [statement.bundle, statement.outcome.digest]
        elif isinstance(received.message, wire.Offer):
            self._digests.append(received.message.digest)
        return True

    def burst(self) -> None:
        self._digests = self._digests[-16:]
        self.send(self.victims, wire.Status("ask", 1))
        for digest in [*self._digests, self.ctx.view.state.training.checkpoint[1]]:
            self.send(self.victims, wire.Want(digest))


class FalseHistory(_Persistent):
    """Claims to be far ahead, and gives a peer that is catching up altered blocks and wrong bytes."""

    per_second: Annotated[float, Meta(gt=0, le=1000)] = 2

    def burst(self) -> None:
        self.send(self.victims, wire.Status("tell", self.ctx.view.height + 1000))

    def sends(self, send: Send) -> Iterable[Send]:
        message = send.message
        if isinstance(message, wire.Commits):
            altered = tuple(map(_with_another_hash, message.commits))
            return [replace(send, message=wire.Commits(message.start, altered))]
        if isinstance(message, wire.Give) and send.blob:
            return [replace(send, blob=Blob.of(bytes(send.blob.size)))]
        if isinstance(message, wire.Status) and message.mode != "ask":
            return [replace(send, message=wire.Status(message.mode, 1))]
        return [send]


def _with_another_hash(commit: Commit) -> Commit:
    block = structs.replace(decode_block(commit.block), state_hash=bytes(32))
    return structs.replace(commit, block=encode(block))


class Ballast(Attack):
    """Sends junk that others would keep for later, keep count of, or pass on ahead of their own votes."""

    punishable: ClassVar[bool] = False
    count: int = 24

    def on_height(self) -> None:
        ctx, junk, victims = self.ctx, bytes(MAX_BLOCK_BYTES), self.victims
        for _ in range(self.count if victims else 0):
            self.send(victims[:1], WantTile(ctx.view.opened, 0, 0, ctx.random.randbytes(FINGERPRINT_BYTES)))
            self.send(victims[:1], Locked(ctx.view.height + 1, junk))
            self.send(victims[:1], Routed(victims[-1], Signed(ctx.me, ctx.nonce, junk, bytes(64))))
