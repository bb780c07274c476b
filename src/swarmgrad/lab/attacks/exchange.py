"""Abuse of the offers by which inputs and slices travel."""

from collections.abc import Iterable
from dataclasses import replace
from functools import partial
from itertools import islice
from typing import Annotated, Any

from msgspec import Meta

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.attacks.base import Unprovable
from swarmgrad.protocol.core_jobs import Job
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.rules.state import Try
from swarmgrad.protocol.training.jobs import Computed, ComputeUpdate, Outcome
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.training_messages import (
    MAX_MS,
    MAX_PARTS,
    SLICE,
    Ask,
    Got,
    Input,
    Offer,
    Part,
    Proof,
    Queued,
    Take,
)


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


class _FirstToOffer(Unprovable):
    """Its offers of a try's parts arrive before that try opens, so it gets every order."""

    def on_height(self) -> None:
        if self.attempt:
            self.send(self.victims, Offer(self.attempt.number + 1, all_parts(self.attempt), 0, 0))

    def sends(self, send: Send) -> Iterable[Send]:
        return [] if isinstance(send.message, Offer) else [send]


class Stonewall(_FirstToOffer):
    """Takes every order, answers that it will take days, and then claims to be idle again."""

    seconds: Annotated[float, Meta(ge=0, le=100)] = 0
    """How long it waits before each answer."""

    def hears(self, received: Received) -> bool:
        if not isinstance(take := received.message, Take):
            return True
        days = Queued(take.try_number, tuple((part, MAX_MS) for part in take.parts))
        for answer in days, Offer(take.try_number, (), 0, 0):
            self.send_later(self.seconds, Send([received.sender], answer, None, "control"))
        return False


class Stretch(_FirstToOffer):
    """Takes every order and delivers the true bytes, later in each try, so that the others learn to wait."""

    growth: Annotated[float, Meta(ge=1, le=10)] = 1.3
    first_seconds: Annotated[float, Meta(gt=0, le=100)] = 0.2

    def start(self) -> None:
        self._number, self._seconds = 0, self.first_seconds
        self._inputs: dict[Part, tuple[Input, Blob]] = {}
        self._proofs: dict[Part, Proof] = {}
        self._slices: dict[bytes, Blob] = {}

    def result(self, job: Job[Any], result: Any) -> Any:
        """Its own job shows that its model is ready, so it can compute those of all crews."""
        attempt = self.attempt
        if isinstance(result, Blob):
            self._slices[result.digest] = result
        elif isinstance(job, ComputeUpdate) and attempt and attempt.number > self._number:
            self._number, self._seconds = attempt.number, min(self._seconds * self.growth, MAX_MS / 1000)
            self._inputs, self._proofs, self._slices = {}, {}, {}
            for at, work in enumerate(attempt.works):
                update = ComputeUpdate(work.job, work.name, attempt.columns, False, lambda: True)
                self.ctx.forever.run(update, partial(self._keep_inputs, attempt.number, at))
        return result

    def _keep_inputs(self, number: int, work: int, update: Outcome) -> None:
        if isinstance(update, Computed):
            for column, blob in enumerate(update.inputs):
                part = Part(column, work)
                self._inputs[part] = Input(number, part, update.root, update.paths[column]), blob

    def hears(self, received: Received) -> bool:
        message = received.message
        if received.blob:
            self._slices[received.blob.digest] = received.blob
        if isinstance(message, Proof):
            self._proofs[message.part] = message
        if isinstance(message, Take):
            for part in message.parts:
                self._deliver_after(self._seconds, received.sender, message.try_number, part)
        return not isinstance(message, Take)

    def sends(self, send: Send) -> Iterable[Send]:
        if isinstance(send.message, Proof):
            self._proofs[send.message.part] = send.message
        return super().sends(send)

    def _deliver_after(self, seconds: float, peer: PeerId, number: int, part: Part) -> None:
        def deliver() -> None:
            proof = self._proofs.get(part)
            if number == self._number and part in self._inputs:
                self.send([peer], *self._inputs[part])
            elif number == self._number and proof and proof.slice.root in self._slices:
                self.send([peer], proof, self._slices[proof.slice.root])
            elif number >= self.ctx.view.state.training.tries:
                self._deliver_after(self.first_seconds / 4, peer, number, part)

        self.ctx.forever.after(seconds, deliver)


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
