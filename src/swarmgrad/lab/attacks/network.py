"""Abuse of the links: saying too little, too late or too much."""

from collections.abc import Iterable
from dataclasses import replace
from typing import Annotated

from msgspec import Meta, structs

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import Blob, derive
from swarmgrad.lab.attacks.base import Unprovable
from swarmgrad.lab.attacks.crews import Idle, Withholder
from swarmgrad.lab.attacks.exchange import all_parts
from swarmgrad.protocol.consensus.height import Wants
from swarmgrad.protocol.core_jobs import CHUNK_BYTES
from swarmgrad.protocol.effects import Send
from swarmgrad.protocol.rules.state import Work
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types import net_messages as net
from swarmgrad.protocol.types import sync_messages as sync
from swarmgrad.protocol.types import training_messages as training
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Certificate, Certified, Commit, Phase, Vote
from swarmgrad.protocol.types.entries import Announcement, Result
from swarmgrad.protocol.types.messages import Submission, Submit
from swarmgrad.protocol.types.records import MAX_BLOCK_BYTES, Signed, encode

_ASKING = sync.Status | sync.WantCommits | net.Want | net.Apply | Submit | training.Take | training.Ask


class Silent(Unprovable):
    """Keeps its links open and sends nothing."""

    def sends(self, send: Send) -> Iterable[Send]:
        return []


class Lurk(Idle):
    """Votes, keeps up and says that it is ready, so that it is given duties. It does none of them."""

    def wants(self, wants: Wants) -> Wants:
        return Wants(
            [entry for entry in wants.entries if isinstance(entry, Announcement)], (), wants.presence
        )

    def sends(self, send: Send) -> Iterable[Send]:
        is_kept = isinstance(send.message, _ASKING) or isinstance(
            self.own_statement(send.message), Vote | Submission
        )
        return [send] if is_kept else []


class Abstain(Unprovable):
    """Trains and keeps its seat, so that the others count on it, but neither votes, proposes nor relays."""

    def wants(self, wants: Wants) -> Wants:
        return wants._replace(petitions=())

    def sends(self, send: Send) -> Iterable[Send]:
        is_of_agreement = isinstance(send.message, Signed | net.Routed | net.Batch | Certified)
        return (
            [send] if not is_of_agreement or isinstance(self.own_statement(send.message), Submission) else []
        )


class Selective(Unprovable):
    """Talks to its allies and to `share` of the others, drawn again at each height. That splits its crew."""

    share: Annotated[float, Meta(ge=0, le=1)] = 0.5

    def sends(self, send: Send) -> Iterable[Send]:
        height, allies = self.ctx.view.height, self.allies
        to = [p for p in send.to if p in allies or draws.fraction(derive("told", height, p)) < self.share]
        return [replace(send, to=to)]


class LastMoment(Withholder):
    """Signs its update only after the deadline, when that is still free. All else is late."""

    share: Annotated[float, Meta(gt=0, le=100)] = 0.3
    """The delay, as a share of a typical step."""

    def signs_update(self, work: Work) -> bool:
        return bool(self.attempt and self.attempt.closing)

    def sends(self, send: Send) -> Iterable[Send]:
        if isinstance(send.message, _ASKING) or isinstance(self.own_statement(send.message), Submission):
            return [send]
        for each in super().sends(send):
            self.send_later(self.share * self.ctx.pace.typical("step", 0), each)
        return []


class Persistent(Unprovable):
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


class Flood(Persistent):
    """Sends what is dearest to refuse: certificates, votes and shares that fail only at the pairing."""

    size: Annotated[int, Meta(ge=1, le=1000)] = 8
    """Messages of each kind in a burst."""

    def burst(self) -> None:
        ctx, view, victims = self.ctx, self.ctx.view, self.victims
        signature, number = ctx.options.identity.bls_sign(b"forged"), view.state.training.tries
        for _ in range(self.size):
            subject = ctx.random.randbytes(32)
            self.send(victims, training.UpdateShare(number, Result("root", subject), signature))
            self.send(victims, training.SliceShare(number, training.Part(0), subject, subject, signature))
            vote = ctx.sign(Vote(view.height, 0, Phase.PRECOMMIT, subject, signature))
            vote = structs.replace(vote, signer=ctx.random.choice(sorted(view.voters)))
            self.send(victims, net.Routed(view.leader(0), vote))
            certificate = Certificate(0, bitmap.pack(view.voters), signature)
            for height in view.height + 1, view.height:
                self.send(victims, Certified(height, Phase.PRECOMMIT, subject, certificate, ctx.me))


class Greedy(Persistent):
    """Asks everybody, without end, for the whole ledger, the checkpoint, the last step and every part."""

    def burst(self) -> None:
        training_state, victims = self.ctx.view.state.training, self.victims
        self.send(victims, sync.Status("ask", 1))
        last = training_state.last_step
        for digest in training_state.checkpoint[1], *(last.roots if last else ()):
            self.send(victims, net.Want(digest))
        if self.attempt:
            self.send(victims, training.Ask(self.attempt.number, all_parts(self.attempt)))


class Oversized(Unprovable):
    """Sends messages and blobs above the limits of a link, and junk that others would keep for later."""

    def on_height(self) -> None:
        ctx, junk = self.ctx, bytes(MAX_BLOCK_BYTES)
        victims = ctx.random.sample(self.victims, min(3, len(self.victims)))
        self.send(victims[:1], Signed(ctx.me, ctx.nonce, bytes(net.MAX_MESSAGE_BYTES), bytes(64)))
        self.send(
            victims[1:2], net.Give(), Blob.of(bytes(2 * CHUNK_BYTES + 2 * ctx.view.codec(1).size("slice")))
        )
        self.send(victims[2:], sync.Locked(ctx.view.height + 1, junk))
        self.send(victims[2:], net.Routed(ctx.view.leader(0), Signed(ctx.me, ctx.nonce, junk, bytes(64))))


class FalseHistory(Persistent):
    """Claims to be far ahead, and gives a peer that is catching up altered blocks and wrong bytes."""

    per_second: Annotated[float, Meta(gt=0, le=1000)] = 2

    def burst(self) -> None:
        self.send(self.victims, sync.Status("tell", self.ctx.view.height + 1000))

    def sends(self, send: Send) -> Iterable[Send]:
        message = send.message
        if isinstance(message, sync.Commits):
            return [replace(send, message=sync.Commits(message.start, tuple(map(_altered, message.commits))))]
        if isinstance(message, net.Give) and send.blob:
            return [replace(send, blob=Blob.of(bytes(send.blob.size)))]
        if isinstance(message, sync.Status) and message.mode != "ask":
            return [replace(send, message=sync.Status(message.mode, 1))]
        return [send]


def _altered(commit: Commit) -> Commit:
    block = decode_block(commit.block)
    return structs.replace(commit, block=encode(structs.replace(block, entries=block.entries[1:], seconds=1)))
