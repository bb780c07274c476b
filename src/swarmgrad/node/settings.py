"""A volunteer's own choices, as settings.json holds them."""

from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType
from msgspec.structs import replace

from swarmgrad.crypto.keys import Identity
from swarmgrad.protocol.types.joining import Application, Delegation
from swarmgrad.protocol.types.run import Address, Name
from swarmgrad.protocol.types.signing import Domain
from swarmgrad.protocol.types.sync_messages import Trust

FORMAT = 1
Minute = Annotated[int, Meta(ge=0, le=24 * 60)]

Network = Literal["machine", "private", "internet"]
"""Where a run's members are: on one machine's loopback, in a private network, or anywhere."""


class Contact(Struct, frozen=True):
    key: Annotated[bytes, Meta(min_length=32, max_length=32)]
    address: Address


class Pass(Struct, frozen=True, omit_defaults=True):
    """A one-time key, and the inviter's signature on it."""

    seed: Annotated[bytes, Meta(min_length=32, max_length=32)]
    grant: bytes
    issued: int = 0
    """How many the inviter had issued with this one."""
    delegation: Delegation | None = None
    watching: bool = False

    def application(self, run_id: bytes, identity: Identity, address: str = "") -> Application:
        ticket = Identity(self.seed), self.grant
        return Domain(run_id).apply(
            identity, address, ticket, self.issued, self.delegation, watching=self.watching
        )


class Settings(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    format: int = FORMAT
    listen: str = ""
    """`host:port` to accept links on, or empty to only dial out."""
    address: str = ""
    """`host:port` at which others can reach this peer, or empty behind NAT."""
    open_port: bool = False
    """Ask the router for a port at each start. The answer then sets `listen` and `address`."""
    network: Network | None = None
    """By default, the network of the first founder that can be dialled."""
    contacts: tuple[Contact, ...] = ()
    invitation: Pass | None = None
    anchor: tuple[int, bytes] | None = None
    """The height and digest of the block that the invitation names."""
    trust: Trust | None = None
    """The roll that it names."""
    invited_at: int = 0
    """When it was made, in seconds since 1970."""
    threads: Annotated[int, Meta(ge=1)] = 1
    device: str = "cpu"
    upload_mbit: Annotated[float, Meta(gt=0)] | None = None
    disk_bytes: Annotated[int, Meta(ge=0)] = 4 << 30
    """History beyond what the protocol needs is kept until the store is this large."""
    mapped: bool = False
    """The model lives in files, within `disk_bytes`. `join` sets it at each start, by the free memory."""
    data_bytes: Annotated[int, Meta(ge=0)] | None = None
    """The most that training data may take, by default as much again. A source or an archive keeps it all."""
    ledger_bytes: Annotated[int, Meta(ge=0)] = 0
    """Set aside for the ledger, evidence and the log, which also get what history can spare."""
    hours: tuple[tuple[Minute, Minute], ...] = ()
    """When each stretch of working hours starts and ends, in minutes after local midnight. None is always."""
    monthly_upload_bytes: Annotated[int, Meta(ge=0)] = 0
    yield_percent: Annotated[float, Meta(ge=0, le=100)] = 0
    """It takes a break while other programs use more of the processors. 0 is never."""
    name: Name = ""
    team: Name = ""
    """For the leaderboard."""
    watching: bool = False
    """The peer follows the run without a seat."""
    archive: bool = False
    ask: bool = False
    """The peer consents to no amendment by itself."""
    any_data: bool | UnsetType = UNSET
    """Its owner has agreed in advance to whatever data the organizer proposes."""
    any_rates: bool | UnsetType = UNSET
    """The same for the optimizer's settings, even if they are not known to be mild."""
    evaluate: bool = True
    stop_at: Annotated[int, Meta(ge=1)] | None = None
    """By default, the run's last step."""

    def uninvited(self) -> "Settings":
        """For a successor, whose peer would otherwise be held to the earlier run's invitation."""
        return replace(self, invitation=None, anchor=None, trust=None, invited_at=0)

    @property
    def log_room(self) -> int:
        """0 leaves the log long."""
        return 0 if self.archive else self.ledger_bytes

    @property
    def disk_limit(self) -> int:
        return self.disk_bytes + (self.data_bytes or 0) + self.ledger_bytes
