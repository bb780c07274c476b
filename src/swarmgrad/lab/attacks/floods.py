"""Floods that are meant to make honest peers spend their uplinks, their memory, their time or their disks."""

from collections.abc import Iterable
from dataclasses import replace
from typing import Annotated

from msgspec import Meta, structs

from swarmgrad.lab.attacks.base import Unprovable
from swarmgrad.lab.attacks.network import Persistent
from swarmgrad.protocol.consensus.height import Wants
from swarmgrad.protocol.effects import Send
from swarmgrad.protocol.types.entries import MAX_SIGNERS, Announcement, Entry, Result, Shares, Tally
from swarmgrad.protocol.types.messages import Submission, Submit
from swarmgrad.protocol.types.net_messages import MAX_MESSAGE_BYTES, Parcel, Routed
from swarmgrad.protocol.types.records import Signed
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.sync_messages import Trust, WantBase
from swarmgrad.protocol.types.training_messages import UpdateProof, UpdateShare


class JunkMail(Persistent):
    """Asks every honest neighbour to pass junk on to another, in parcels and as statements."""

    size: Annotated[int, Meta(ge=0, le=MAX_MESSAGE_BYTES)] = 30_000
    """The bytes of each."""

    def burst(self) -> None:
        ctx, victims = self.ctx, self.victims
        junk = Signed(ctx.me, ctx.nonce, bytes(self.size), bytes(64))
        said = ctx.sign(Submission(ctx.view.height, None, _ballast(self.size // 3), ()))
        for relay, receiver in zip(victims, victims[1:] + victims[:1], strict=True):
            self.send([relay], Parcel(receiver, junk))
            self.send([relay], Routed(receiver, said))


def _ballast(signers: int) -> tuple[Tally, ...]:
    listed = tuple(map(PeerId, range(min(max(signers, 1), MAX_SIGNERS))))
    return (Tally(0, bytes(32), Result("root", bytes(32)), Shares(listed, bytes(48))),)


class Stuff(Persistent):
    """Sends what others might keep: ever new submissions and results, and certificates of far-off tries."""

    signers: Annotated[int, Meta(ge=1, le=MAX_SIGNERS)] = 2000
    """The length of the lists in them."""

    def burst(self) -> None:
        ctx, victims, (tally,) = self.ctx, self.victims, _ballast(self.signers)
        fresh = ctx.random.randbytes(32)
        entry = structs.replace(tally, job=fresh)
        self.send(victims, ctx.sign(Submission(ctx.view.height, None, (entry,), ())))
        self.send(victims, UpdateProof(ctx.view.state.training.tries + 10**6, 0, fresh, tally.signed))
        if self.attempt:
            self.send(victims, UpdateShare(self.attempt.number, Result("root", fresh), bytes(48)))


class Pester(Persistent):
    """Asks everybody, without end, for a state that a huge made-up roll would prove."""

    def burst(self) -> None:
        full = bytes([255]) * (MAX_SIGNERS // 8)
        self.send(self.victims, WantBase(Trust(0, MAX_SIGNERS, bytes(32), full, MAX_SIGNERS, full)))


class Flicker(Unprovable):
    """While there are no crews it leaves and returns in turn, for the quick blocks that this brings."""

    def wants(self, wants: Wants) -> Wants:
        if self.attempt:
            return wants
        return wants._replace(entries=[*(e for e in wants.entries if not self._is_mine(e)), self._opposite()])

    def sends(self, send: Send) -> Iterable[Send]:
        if not self.attempt and isinstance(send.message, Submit) and not self.ctx.seated:
            return [replace(send, message=Submit(self._opposite()))]
        return [send]

    def _is_mine(self, entry: Entry) -> bool:
        return isinstance(entry, Announcement) and entry.member == self.ctx.me

    def _opposite(self) -> Announcement:
        ctx, view = self.ctx, self.ctx.view
        listed = view.state.roll.profiles[ctx.me]
        profile = structs.replace(listed, attendance="away" if listed.attendance == "here" else "here")
        signature = ctx.options.identity.sign(view.domain.announcement(ctx.me, view.last_height, profile))
        return Announcement(ctx.me, view.last_height, profile, signature)
