"""False slices, false roots and false evidence."""

from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import replace
from functools import lru_cache
from itertools import chain
from typing import Any, ClassVar

from msgspec import structs

from swarmgrad.crypto.hashing import Blob, derive
from swarmgrad.crypto.keys import TrustingVerifier
from swarmgrad.lab.attacks.base import Attack, Scene, Unprovable, statement_in
from swarmgrad.protocol.consensus.height import Wants
from swarmgrad.protocol.core_jobs import Job
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.rules import evidence, ledger
from swarmgrad.protocol.training.jobs import Computed, ComputeSlice
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Certified, Proposal, Vote
from swarmgrad.protocol.types.entries import Entry, Result, Shares, Tally
from swarmgrad.protocol.types.jobs import UpdateJob
from swarmgrad.protocol.types.messages import Submission
from swarmgrad.protocol.types.records import Statement
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.training_messages import SLICE, Part, SliceShare, UpdateShare
from swarmgrad.tasks.base import Vector

REPLAYED = 16


@lru_cache(maxsize=4)
def _longest_slice(size: int) -> Blob:
    """Any bytes are a slice. These have the largest scale, and allies need no inputs to agree on them."""
    return Blob.of((b"\xff\xff\x88\xff" * size)[:size])


class BadSlice(Attack):
    """All allies sign the same false slice for every column, since any signers may certify one."""

    def dares(self) -> bool:
        return True

    def result(self, job: Job[Any], result: Any) -> Any:
        attempt = self.attempt
        if not (isinstance(job, ComputeSlice) and isinstance(result, Blob) and attempt and self.dares()):
            return result
        forged = _longest_slice(result.size)
        tag = SLICE - sum(not work.is_trial for work in attempt.works) + len(job.plan.updates)
        for column, name in enumerate(job.plan.slice_names(self.ctx.view.domain.run_id)):
            signed = self.sign_result(attempt.number, name, Result("root", forged.digest)).signed
            share = SliceShare(attempt.number, Part(column, tag), forged.digest, signed.signature)
            self.send(sorted(self.allies.union(attempt.crews[column % len(attempt.crews)])), share)
        return forged


class Bide(BadSlice):
    """Is honest until allies alone are enough to certify a job or a slice, and then lies in it."""

    punishable: ClassVar[bool] = False

    def _are_enough(self, members: Iterable[PeerId]) -> bool:
        attempt = self.attempt
        return bool(attempt and attempt.ring.is_enough(self.allies.intersection(members), attempt.least))

    def dares(self) -> bool:
        return self._are_enough(chain(*self.ctx.view.crews))

    def bends(self, job: UpdateJob) -> bool:
        return bool(self.work and self._are_enough(self.work.crew))

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        return -honest


class TwoRoots(Attack):
    """Shows half of its crew a false root, and the rest that root and the true one. The leader gets both."""

    covers: ClassVar[bool] = False

    def _false(self) -> Tally | None:
        attempt, work = self.attempt, self.work
        false = Result("root", derive("second root", self.ctx.me))
        return self.sign_result(attempt.number, work.name, false) if attempt and work else None

    def sends(self, send: Send) -> Iterable[Send]:
        if not (isinstance(send.message, UpdateShare) and (false := self._false())):
            return [send]
        second = UpdateShare(false.try_number, false.result, false.signed.signature)
        return [replace(send, message=second), replace(send, to=[peer for peer in send.to if peer % 2])]

    def wants(self, wants: Wants) -> Wants:
        return wants._replace(entries=[*filter(None, [self._false()]), *wants.entries])


class Replay(Unprovable):
    """Keeps the entries and shares that it sees, and brings them in again later, also as leader."""

    def start(self) -> None:
        self.seen: deque[Entry] = deque(maxlen=16 * REPLAYED)
        self._chosen: list[Entry] = []

    def hears(self, received: Received) -> bool:
        message, statement, sender = received.message, statement_in(received.message), received.sender
        if isinstance(statement, Submission):
            self.seen += statement.entries
        elif isinstance(statement, Proposal) and sender not in self.allies:
            self.seen += decode_block(statement.block).entries
        elif isinstance(message, UpdateShare) and self.work and sender not in self.allies:
            shares = Shares((sender,), message.signature)
            self.seen.append(Tally(message.try_number, self.work.name, message.result, shares))
        return True

    def on_height(self) -> None:
        self._chosen = list(self.choose())

    def choose(self) -> Iterable[Entry]:
        return self.ctx.random.sample(self.seen, min(REPLAYED, len(self.seen)))

    def wants(self, wants: Wants) -> Wants:
        return wants._replace(entries=[*wants.entries, *self._chosen])

    def block(self, entries: list[Entry]) -> list[Entry]:
        return [*entries, *self.seen]


class Forger(Replay):
    """Offers false evidence against the honest. As leader it proposes a block that convicts them by it."""

    def choose(self) -> Iterator[Tally]:
        """Their true shares under other jobs, and my own signature on a false root under their names."""
        ctx = self.ctx
        true = [entry for entry in self.seen if isinstance(entry, Tally)][-2:]
        for attempt in evidence.open_tries(ctx.view.state):
            for job in list(attempt.roots)[:2]:
                yield from (structs.replace(tally, try_number=attempt.number, job=job) for tally in true)
                mine = self.sign_result(attempt.number, job, Result("root", derive("framed", job)))
                for victim in ctx.random.sample(self.victims, min(2, len(self.victims))):
                    yield structs.replace(mine, signed=Shares((victim,), mine.signed.signature))

    def statement(self, statement: Statement) -> Statement:
        if not isinstance(statement, Proposal) or statement.justification:
            return statement
        block, unchecked = decode_block(statement.block), replace(self.ctx.view, verifier=TrustingVerifier())
        entries = [*self.choose(), *block.entries]
        forged = ledger.build(unchecked, block.round, block.parent_certificate, block.seconds, entries)
        return structs.replace(statement, block=forged)


class CryWolf(Forger):
    """Besides forging evidence, all allies sign one false root, so that their honest mates seem to lie."""

    punishable: ClassVar[bool] = True
    covers: ClassVar[bool] = False

    def result(self, job: Job[Any], result: Any) -> Any:
        return replace(result, root=derive("wolf", result.root)) if isinstance(result, Computed) else result


class FalseSignatures(Unprovable):
    """Its votes, its shares and its certificates all have false signatures, which spoil any sum."""

    def start(self) -> None:
        self._false = self.ctx.options.identity.bls_sign(b"something else")

    def statement(self, statement: Statement) -> Statement:
        if isinstance(statement, Submission):
            return structs.replace(
                statement, shares=tuple((said, self._false) for said, _ in statement.shares)
            )
        return structs.replace(statement, signature=self._false) if isinstance(statement, Vote) else statement

    def sends(self, send: Send) -> Iterable[Send]:
        message = send.message
        if isinstance(message, Certified):
            message = structs.replace(
                message, certificate=structs.replace(message.certificate, signature=self._false)
            )
        elif isinstance(message, UpdateShare | SliceShare):
            message = structs.replace(message, signature=self._false)
        return [replace(send, message=message)]
