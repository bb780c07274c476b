"""What the parts of one try share."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Protocol

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.core import Core, Scope
from swarmgrad.protocol.effects import expiry
from swarmgrad.protocol.rules import standing
from swarmgrad.protocol.rules.state import Try, Work
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.training.ahead import Ahead
from swarmgrad.protocol.training.jobs import Unable, Unsteady
from swarmgrad.protocol.training.timing import Timing
from swarmgrad.protocol.types.entries import Result, Shares
from swarmgrad.protocol.types.records import Record, require
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.training_messages import (
    Input,
    Majority,
    Message,
    Part,
    Proof,
    SliceShare,
    UpdateProof,
)

GAUGING_SECONDS = 4.0
"""A host takes up to so long to tell how slow a clogged line is."""

MANY_NEIGHBOURS, NEAR_MATES = 24, 16


class Batches(Protocol):
    """Where a job's data comes from. `data.loader.Loader` explains the methods."""

    def load(self, work: Work, scope: Scope, then: Callable[[], None]) -> None: ...

    def gather(self, work: Work, scope: Scope, then: Callable[[], None]) -> None: ...

    def missing(self, scope: Scope) -> Sequence[int]: ...

    def is_unobtainable(self, scope: Scope) -> bool: ...


class TrainingHost(Protocol):
    """What training needs from the rest of a peer, beside its links, timers and jobs."""

    def changed(self) -> None:
        """My entries, my petitions or my stated time may have changed."""

    def receive(self, sender: PeerId, message: Record, blob: Blob | None) -> None:
        """Take a message as if it had just come, so that its sender answers for it."""

    @property
    def loader(self) -> Batches: ...

    @property
    def leader(self) -> PeerId:
        """Who is to make the next block, as far as I know."""


@dataclass
class Stage:
    ctx: Core
    host: TrainingHost
    timing: Timing
    ahead: Ahead
    scope: Scope
    """It is closed when the try ends."""
    view: View
    attempt: Try
    """Both are as of the latest block."""
    neighbours: frozenset[PeerId]
    on_trouble: Callable[[Unsteady | Unable], None]
    held: dict[Part, tuple[Input | SliceShare | Proof, Blob]] = field(default_factory=dict)
    """The parts that I have, each with the message that goes with it."""
    offered_by: dict[Part, set[PeerId]] = field(default_factory=dict)
    proofs: dict[int, UpdateProof] = field(default_factory=dict)
    """The certificates of updates that I have seen before the ledger has, by the places of their jobs."""
    majorities: dict[int, Majority] = field(default_factory=dict)
    helped: set[int] = field(default_factory=set)
    """The columns that I add up beside their crews, whose jobs were late."""
    is_overdue: bool = False
    """Whether my deadline for the jobs has passed before the plan."""
    marks: dict[str, float] = field(default_factory=dict)
    """When I first reached each phase of the try, for the log."""

    def after(self, seconds: Callable[[], float], action: Callable[[], None]) -> None:
        """For a wait on bytes. It grows if the lines turn out to be slower than I thought."""

        def least() -> float:
            is_clogged = self.timing.uplink.is_clogged
            return max(seconds() if self.ctx.untimed_seconds else 0, GAUGING_SECONDS * is_clogged)

        self.scope.allow(seconds(), least, action)

    def mark(self, phase: str) -> None:
        self.marks.setdefault(phase, self.ctx.now)

    @property
    def number(self) -> int:
        return self.attempt.number

    @cached_property
    def crew_of(self) -> dict[PeerId, int]:
        return {member: at for at, crew in enumerate(self.attempt.crews) for member in crew}

    @cached_property
    def part_bytes(self) -> int:
        return self.view.codec(self.attempt.columns).size("input")

    def job_seconds(self, work: Work) -> float:
        """By the time that I state."""
        return len(work.job.batches) * self.timing.batch_ms / 1000

    def can_exist(self, part: Part) -> bool:
        return part.column < self.attempt.columns and abs(part.work) <= len(self.attempt.works)

    @cached_property
    def is_large(self) -> bool:
        """With so many neighbours, offering every part to all would cost more than sending the parts."""
        return len(self.neighbours) > MANY_NEIGHBOURS

    @property
    def is_well_linked(self) -> bool:
        """Whether I have links to most of my neighbours. They can then bring me each part without a relay."""
        return 2 * len(self.linked) >= len(self.neighbours)

    @property
    def linked(self) -> frozenset[PeerId]:
        return self.neighbours & self.ctx.links

    @cached_property
    def near(self) -> list[PeerId]:
        """Those to whom I offer the parts that others have made: some mates, and voters outside the crews."""
        if not self.is_large or (at := self.crew_of.get(self.ctx.me)) is None:
            return sorted(self.neighbours)
        crew = self.attempt.crews[at]
        place = crew.index(self.ctx.me)
        mates = [*crew[place + 1 :], *crew[:place]][:NEAR_MATES]
        return sorted(self.neighbours.difference(self.crew_of).union(mates))

    @property
    def wide(self) -> list[PeerId]:
        """Those to whom I offer what I have made."""
        return sorted(self.neighbours)

    @property
    def computes_twice(self) -> bool:
        """After a conviction, I make sure that my machine agrees with itself before I sign."""
        return standing.computes_twice(self.view.state, self.ctx.me)

    def likely_root(self, work: int) -> bytes | None:
        """The certified one, or else that of most of the crew."""
        if result := self.attempt.works[work].certified:
            return result.value if result.kind == "root" else None
        known = self.proofs.get(work) or self.majorities.get(work)
        return known.root if known else None

    def check_certificate(self, job: bytes, root: bytes, signed: Shares) -> None:
        view, attempt = self.view, self.attempt
        is_known = signed.signers[-1] < len(view.state.roll.members)
        require(is_known and attempt.certifies(signed.signers), "too few signers")
        self.check_shares(job, root, signed)

    def check_shares(self, job: bytes, root: bytes, signed: Shares) -> None:
        message = self.view.domain.share(self.number, job, Result("root", root))
        self.view.certificates.check_bls(signed.signers, message, signed.signature)

    def send(self, to: Iterable[PeerId], message: Message, blob: Blob | None = None) -> None:
        expires = expiry(self.view.opened, planned=True) if blob else None
        self.ctx.send(to, message, blob, expires=expires, relay=True)
