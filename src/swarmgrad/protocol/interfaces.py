"""What `net`, `data` and `sync` may know of a run format. `format6` has today's implementations.

A format's own view, block and step satisfy the first protocols as they are, without adapters. A field may
stand for any property. The format also gives `Core` its `Ledger`, its `Training` and its `Wire`.
"""

from collections.abc import Callable, Collection, Hashable, Iterable, Mapping, Sequence, Set
from typing import Any, NamedTuple, Protocol, TypeVar

from swarmgrad.crypto.keys import Verifier
from swarmgrad.numeric.codec import Codec
from swarmgrad.protocol.certificates import CertificateChecks
from swarmgrad.protocol.types.commits import Certified, Commit
from swarmgrad.protocol.types.joining import Application
from swarmgrad.protocol.types.records import Record, Signed, Statement
from swarmgrad.protocol.types.run import Member, PeerId, Run
from swarmgrad.protocol.types.signing import Domain
from swarmgrad.protocol.types.sync_messages import Base, Trust

V = TypeVar("V", bound="LedgerView", contravariant=True)
"""A format's own view. The shared parts only hand back views that the same format has given them."""


class Aggregate(Protocol):
    """The slices of one step, as its block names them."""

    @property
    def digests(self) -> tuple[bytes, ...]: ...

    def figures(self, me: PeerId | None) -> Mapping[str, float | None]:
        """What the log says once the step is applied. `me` is None for a peer without a seat."""


class Header(Protocol):
    """A decoded block. Its digest is that of the bytes that it was decoded from."""

    @property
    def height(self) -> int: ...

    @property
    def round(self) -> int:
        """The round in which it was first proposed."""

    @property
    def parent(self) -> bytes: ...

    @property
    def seal(self) -> object:
        """What follows from the block by the rules. It equals `Ledger.seal_of` the view after it."""

    @property
    def certifiers(self) -> bytes:
        """A bitmap of its own voters. It is empty if only its parent can tell."""

    @property
    def seats(self) -> bytes:
        """A bitmap of the voters of the next block."""

    @property
    def entries(self) -> Sequence[object]: ...

    @property
    def step(self) -> int:
        """The number of steps that are committed once this block is."""

    @property
    def work(self) -> Aggregate | None:
        """The step that this block commits, if any."""

    @property
    def audited(self) -> bool:
        """Whether its prevotes also vouch for its step, so that its commit must carry them as `audit`."""

    @property
    def hashed_step(self) -> int:
        """The step whose result `state_hash`, `radii` and `checkpoint` describe, where the block has them."""

    @property
    def state_hash(self) -> bytes | None: ...

    @property
    def radii(self) -> bytes: ...

    @property
    def checkpoint(self) -> bytes | None: ...


class Members(Protocol):
    """Who belongs to the run. The lists go by the members' numbers."""

    @property
    def members(self) -> Sequence[Member]:
        """Their keys and addresses."""

    @property
    def seen(self) -> Sequence[int]:
        """The last height at which the ledger showed each member to be alive."""

    @property
    def announced(self) -> Mapping[PeerId, int]:
        """The height of each member's last `Presence`."""

    @property
    def offering(self) -> Set[PeerId]:
        """The members without an address who have said that they can punch links."""

    @property
    def away(self) -> Set[PeerId]:
        """The members who have given up their seats or lost them."""

    @property
    def banned(self) -> Set[PeerId]: ...

    @property
    def banned_at(self) -> Mapping[PeerId, int]:
        """The block of each ban, which is the last that its member may read."""

    @property
    def withdrawn(self) -> Set[bytes]:
        """The keys of the invitations that the organizer has taken back."""

    @property
    def void_below(self) -> int:
        """The invitations with a lower number are withdrawn too."""


class LedgerView(Protocol):
    """What the committed blocks imply for the next one. A view never changes."""

    @property
    def run(self) -> Run:
        """With the amendments that have taken effect."""

    @property
    def domain(self) -> Domain: ...

    @property
    def verifier(self) -> Verifier: ...

    @property
    def certificates(self) -> CertificateChecks: ...

    @property
    def revision(self) -> int:
        """The revision of the rules that the next block follows."""

    @property
    def height(self) -> int:
        """The height that is being decided."""

    @property
    def last_height(self) -> int: ...

    @property
    def tip(self) -> bytes:
        """The digest of the block at `last_height`."""

    @property
    def step(self) -> int:
        """The number of committed steps."""

    @property
    def checkpoint(self) -> tuple[int, bytes]:
        """The latest step with a published checkpoint, and the digest of its manifest."""

    @property
    def opened(self) -> int:
        """The height at which the present attempt at a step began. Rations and blobs in memory age by it."""

    @property
    def paused(self) -> bool: ...

    @property
    def membership(self) -> Members: ...

    @property
    def voters(self) -> frozenset[PeerId]: ...

    @property
    def voters_since(self) -> int:
        """The block that seated them. They cannot speak for earlier heights."""

    @property
    def quorum(self) -> int: ...

    @property
    def hostile(self) -> int:
        """The most voters that may be hostile."""

    @property
    def tolerated(self) -> int:
        """The most voters that may be faulty, the hostile included."""

    @property
    def quiet(self) -> frozenset[PeerId]:
        """The voters who have left, or whom the last blocks do not show."""

    @property
    def seated(self) -> Collection[PeerId]:
        """The members who take part in this height: the voters, and any who train without a vote."""

    @property
    def dialable(self) -> frozenset[PeerId]: ...

    @property
    def willing(self) -> frozenset[PeerId]:
        """The members who can be dialled or can punch links."""

    @property
    def meshed(self) -> bool:
        """Whether the swarm is small enough for every pair of seated members to keep a link."""

    @property
    def crews(self) -> Sequence[Collection[PeerId]]: ...

    def leader(self, round: int) -> PeerId: ...

    def awaits_seat(self, peer: PeerId) -> bool: ...

    def has_left(self, peer: PeerId) -> bool:
        """Whether a member has left for good, or has expired."""

    def codec(self, columns: int | None = None) -> Codec:
        """How a vector is cut and packed, by default into the columns of the present step."""

    def check_signed(self, signed: Signed) -> None:
        """Raise `Invalid` unless the member that it names has signed it."""


class Ledger(Protocol[V]):
    """A format's rules. A method that reads another peer's bytes raises `Invalid` if they break one."""

    tick_seconds: int
    """The least time by which a block advances the ledger's clock."""
    passing_objections: Collection[str]
    """The reasons of `check_applicant` that end with time, so that an applicant should wait."""

    def decode_block(self, data: bytes) -> Header: ...

    def genesis(self, view: V) -> LedgerView:
        """The view of the same run before its first block."""

    def check_commit(self, view: V, commit: Commit) -> None:
        """Check only that the view's voters have certified the block."""

    def apply(self, view: V, commit: Commit) -> tuple[Header, LedgerView]:
        """Check a committed block with its proofs, and return it with the view after it."""

    def seal_of(self, view: V) -> object:
        """The seal that the view's last block must have."""

    def names_keys(self, block: Any, members: Sequence[Member]) -> bool:
        """Whether the seal of a decoded block shows that the members that it seats have these keys."""

    def news(self, before: V, after: V, *, jumped: bool = False) -> Iterable[tuple[str, dict[str, Any]]]:
        """The log's events for what one block has done, or for what a jump to a snapshot has passed over."""

    def least_block_seconds(self, view: V) -> int:
        """How long the last blocks have taken at least, or 0 if they came quicker than ticks."""

    def oldest_needed(self, view: V, step: int) -> int:
        """The first step that a model at this one may have to go back to, for evidence or a restart."""

    def hostile_members(self, view: V) -> int:
        """The most members on the roll that may be hostile, those without a vote included."""

    def next_voters(self, view: V, *, surely_usual: bool = False) -> Sequence[frozenset[PeerId]]:
        """The other sets of voters who may have taken over, if the view's height is committed elsewhere.

        `surely_usual` says that no block for which `may_force_seats` holds can have been committed.
        """

    def next_tolerated(self, view: V) -> int:
        """The most of the `next_voters` that may be faulty."""

    def may_force_seats(self, lock: Certified) -> bool:
        """Whether the block that is locked in this round and phase may seat the next voters early."""

    def last_votes(self, view: V) -> Sequence[int]:
        """For each member, the last height at which the ledger shows that it has voted."""

    def trust_in(self, view: V) -> Trust:
        """Whose votes prove a later state to a peer that has this view."""

    def open_snapshot(self, view: V, known: Trust, offer: Base, data: bytes) -> LedgerView:
        """Decode the state of a base, once `Proofs.check_base` has proved it."""

    def could_follow(self, old: V, new: V) -> bool:
        """Whether both views may be of one ledger."""

    def check_applicant(
        self, view: V, application: Application, withdrawn: Set[bytes], void_below: int
    ) -> None:
        """Check that its author could join or watch, even after these further withdrawals."""

    def invitations_spent(self, view: V) -> Hashable:
        """A value that changes whenever an invitation is used, is withdrawn or expires."""


class Routes(Protocol):
    """Which members keep links, and who relays between two that have none. `net.routes.Star` is one way."""

    star: bool
    """Whether every member that can be dialled is linked to all."""
    width: int
    """How many relays a message takes, while all are running."""

    def links(self, peer: PeerId) -> frozenset[PeerId]:
        """Whom a member dials or is dialled by, whether it has a seat or waits for one."""

    def between(self, sender: PeerId, receiver: PeerId) -> list[PeerId]:
        """All the voters that are linked to both."""

    def relays(self, sender: PeerId, receiver: PeerId, is_up: Callable[[PeerId], bool]) -> list[PeerId]:
        """Those of them that a message goes through. `is_up` is as the sender sees it."""

    def audience(self, relay: PeerId, origin: PeerId, is_up: Callable[[PeerId], bool]) -> set[PeerId]:
        """The peers to which `relay`, which may be the origin itself, passes a broadcast."""


class Training(Protocol[V]):
    """What a format's way of stepping needs of links and data. This is policy, and no block depends on it."""

    def routes(self, view: V) -> Routes: ...

    def neighbours(self, view: V, peer: PeerId) -> frozenset[PeerId]:
        """The members with whom a seated peer exchanges the blobs of a step."""

    def slice_sizes(self, view: V, columns: int) -> range:
        """The bytes that one slice of an aggregate may have."""

    def is_laggard(self, view: V, peer: PeerId) -> bool:
        """Whether the ledger shows that this member keeps others waiting."""

    def step_gradients(self, view: V) -> int:
        """A step takes about as long as one member's upload of so many gradients."""

    def is_due(self, view: V, peer: PeerId, name: bytes) -> bool:
        """Whether a job of this member's needs the batch now, or is about to."""


class Wire(NamedTuple):
    """How a format's messages are read. Its unions include all of `net_messages` and `sync_messages`."""

    decode_message: Callable[[bytes], Record]
    read_sent: Callable[[Signed], Statement]
    only_in_letters: tuple[type[Statement], ...]
    """The statements that relays do not pass on in `Routed`, since their receiver must know the sender."""
