"""The ledger as of one committed block. The rest of a peer reads it through this class."""

from dataclasses import dataclass, field
from functools import cached_property, lru_cache
from typing import NamedTuple
from weakref import WeakValueDictionary

from msgspec.structs import replace

from swarmgrad.crypto.keys import Verifier
from swarmgrad.numeric.aggregation import rule_named
from swarmgrad.numeric.codec import Codec
from swarmgrad.protocol.certificates import CertificateChecks
from swarmgrad.protocol.quorums import quorum, tolerated
from swarmgrad.protocol.rules import leaders, roll
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.events import Event
from swarmgrad.protocol.rules.ring import Crew
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.types.jobs import Plan
from swarmgrad.protocol.types.records import Signed, require
from swarmgrad.protocol.types.run import Member, PeerId, Rules, Run
from swarmgrad.protocol.types.signing import Domain

_codec_of = lru_cache(maxsize=8)(Codec)


class Membership(NamedTuple):
    """The roll, as links and downloads need it. The lists go by the members' numbers."""

    members: list[Member]
    seen: list[int]
    announced: dict[PeerId, int]
    offering: frozenset[PeerId]
    away: frozenset[PeerId]
    banned: frozenset[PeerId]
    banned_at: dict[PeerId, int]
    withdrawn: set[bytes]
    void_below: int


@dataclass(frozen=True, eq=False)
class View:
    """What the committed blocks imply for the next one. A view never changes."""

    run: Run
    """With its amendments."""
    domain: Domain
    verifier: Verifier
    state: State
    tip: bytes
    """The digest of the last block, or at first the run's id."""
    events: tuple[Event, ...] = ()
    """What the last block has done."""
    children: WeakValueDictionary[bytes, "View"] = field(default_factory=WeakValueDictionary, init=False)
    """The views after blocks that have been checked, by their digests, for as long as anybody uses them."""

    @property
    def rules(self) -> Rules:
        return self.run.rules

    @property
    def height(self) -> int:
        """The height of the next block."""
        return self.state.height + 1

    @property
    def founded(self) -> Run:
        """The run before any amendment."""
        return self.run.founded

    @property
    def last_height(self) -> int:
        return self.state.height

    @property
    def step(self) -> int:
        """The number of committed steps."""
        return self.state.training.step

    @property
    def checkpoint(self) -> tuple[int, bytes]:
        """The latest step with a published checkpoint, and the digest of its manifest."""
        return self.state.training.checkpoint

    @property
    def opened(self) -> int:
        """The height at which the present try began. Rations and blobs in memory age by it."""
        return self.state.training.opened_at + 1

    @property
    def revision(self) -> int:
        """The revision of the rules that the next block follows."""
        return self.state.revision

    @property
    def paused(self) -> bool:
        return self.state.amendments.paused_at > 0

    @cached_property
    def membership(self) -> Membership:
        listed, admission = self.state.roll, self.state.admission
        profiles = {PeerId(member): profile for member, profile in enumerate(listed.profiles)}
        return Membership(
            members=[
                member if member.address == profile.address else replace(member, address=profile.address)
                for member, profile in zip(listed.members, listed.profiles, strict=True)
            ],
            seen=list(map(max, listed.voted, listed.announced)),
            announced=dict(zip(profiles, listed.announced, strict=True)),
            offering=frozenset(member for member, profile in profiles.items() if profile.punches),
            away=frozenset(member for member in profiles if not roll.is_here(self.state, member)),
            banned=frozenset(listed.banned),
            banned_at=listed.banned,
            withdrawn=admission.withdrawn,
            void_below=admission.void_below,
        )

    @cached_property
    def dialable(self) -> frozenset[PeerId]:
        profiles = enumerate(self.state.roll.profiles)
        return frozenset(PeerId(member) for member, profile in profiles if profile.address)

    @cached_property
    def willing(self) -> frozenset[PeerId]:
        """The members who can be dialled or can punch links."""
        return self.dialable | self.membership.offering

    @property
    def voters(self) -> frozenset[PeerId]:
        return self.state.seats.voters

    @property
    def next_voters(self) -> frozenset[PeerId]:
        return self.state.next_seats.voters

    @property
    def voters_since(self) -> int:
        """The block that seated them. They cannot speak for earlier heights."""
        return self.state.seated_at

    @cached_property
    def seated(self) -> frozenset[PeerId]:
        """The next voters follow each round too, so that they are ready for their first block."""
        return self.voters | self.next_voters

    @cached_property
    def quiet(self) -> frozenset[PeerId]:
        """The voters who have left, or are no longer heard."""
        return self.voters & self.membership.away

    @property
    def meshed(self) -> bool:
        """Whether the swarm is small enough for every pair of seated members to keep a link."""
        return len(self.seated) <= self.rules.mesh_peers

    @property
    def successors(self) -> list[frozenset[PeerId]]:
        """The other voters who have taken over, if this height has been committed elsewhere."""
        return [self.next_voters] if self.next_voters != self.voters else []

    def awaits_seat(self, peer: PeerId) -> bool:
        is_member = 0 <= peer < len(self.state.roll.members)
        return is_member and peer not in self.seated and roll.is_here(self.state, peer)

    def has_left(self, peer: PeerId) -> bool:
        """Whether a member has left for good, or has expired."""
        return peer in self.state.roll.former

    @property
    def hostile(self) -> int:
        """The most voters that may be hostile."""
        return self.state.seats.hostile

    @property
    def quorum(self) -> int:
        return quorum(len(self.voters))

    @property
    def tolerated(self) -> int:
        """The most voters that may lie, or have a bad chip or an old disk."""
        return tolerated(self.state.seats.hostile)

    @property
    def crews(self) -> tuple[Crew, ...]:
        current = self.state.training.current
        return current.crews if current else ()

    @property
    def plan(self) -> Plan | None:
        current = self.state.training.current
        return current.plan if current else None

    @cached_property
    def leaders(self) -> list[PeerId]:
        return leaders.order(self.state)

    def leader(self, round: int) -> PeerId:
        return self.leaders[round % len(self.leaders)]

    def codec(self, columns: int | None = None) -> Codec:
        """How a vector is cut and packed, by default into the columns of the present plan."""
        columns = columns or (self.plan.columns if self.plan else 1)
        rule = rule_named(self.rules.aggregation, self.rules.aggregation_digest)
        return _codec_of(self.run.calibration.floats, columns, self.run.precision, rule)

    @cached_property
    def certificates(self) -> CertificateChecks:
        members = self.state.roll.members
        return CertificateChecks(self.domain, self.verifier, members, self.voters, self.height)

    def check_signed(self, signed: Signed) -> None:
        members = self.state.roll.members
        require(signed.signer < len(members), "an unknown signer")
        message = self.domain.statement(signed)
        require(
            self.verifier.verify(members[signed.signer].key, message, signed.signature), "a bad signature"
        )

    def draft(self, round: int = 0, verifier: Verifier | None = None) -> Draft:
        """A copy of the state for the next block to change."""
        state = self.state.draft()
        state.height = self.height
        return Draft(self.run, self.domain, verifier or self.verifier, state, self.leader(round))
