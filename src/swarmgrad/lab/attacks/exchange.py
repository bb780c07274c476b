"""Abuse of the offers by which inputs and slices travel."""

from collections.abc import Iterable
from dataclasses import replace
from itertools import islice
from typing import Annotated

from msgspec import Meta

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.attacks.base import Unprovable
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.rules.state import Try
from swarmgrad.protocol.types.training_messages import MAX_PARTS, SLICE, Ask, Got, Offer, Part, Take


def all_parts(attempt: Try) -> tuple[Part, ...]:
    parts = (
        Part(column, work) for work in range(SLICE, len(attempt.works)) for column in range(attempt.columns)
    )
    return tuple(islice(parts, MAX_PARTS))


class Renege(Unprovable):
    """Offers everybody every part before anybody else can, and delivers nothing."""

    def on_height(self) -> None:
        if self.attempt:
            self.send(self.victims, Offer(self.attempt.number, all_parts(self.attempt), 0, 0))

    def sends(self, send: Send) -> Iterable[Send]:
        return [] if send.blob else [send]


class Trickle(Unprovable):
    """Sends each input and slice late."""

    share: Annotated[float, Meta(gt=0, le=100)] = 0.3
    """Of a typical step."""

    def sends(self, send: Send) -> Iterable[Send]:
        if send.blob is None:
            return [send]
        self.send_later(self.share * self.ctx.pace.typical("step", 0), send)
        return []


class FalsePieces(Unprovable):
    """Changes the last byte of each blob that it sends, which is often padding, or drops that byte."""

    def sends(self, send: Send) -> Iterable[Send]:
        if not (send.blob and (data := bytes(send.blob.data))):
            return [send]
        ending = bytes([data[-1] ^ 1]) if self.ctx.view.height % 3 else b""
        return [replace(send, blob=Blob.of(data[:-1] + ending))]


class Hog(Unprovable):
    """Asks everybody for every part, takes all that it is offered, and confirms nothing."""

    def on_height(self) -> None:
        if self.attempt:
            self.send(self.victims, Ask(self.attempt.number, all_parts(self.attempt)))

    def hears(self, received: Received) -> bool:
        if isinstance(offer := received.message, Offer):
            self.send([received.sender], Take(offer.try_number, offer.parts))
        return True

    def sends(self, send: Send) -> Iterable[Send]:
        return [] if isinstance(send.message, Got | Take) else [send]
