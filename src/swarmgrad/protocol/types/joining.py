"""The records by which a peer joins a run, and says where it is and whether it stays."""

from typing import Annotated

from msgspec import Meta

from swarmgrad.protocol.types.records import Count, Digest, Record, Signature, Statement
from swarmgrad.protocol.types.run import Address, Member, Name


class Delegation(Record, frozen=True):
    """The inviter's word that a sign-up key may sign invitations, and how many the ledger takes."""

    key: Digest
    per_day: Count
    uses: Count
    issued: Count
    """As in an invitation, so that it can be withdrawn although its key is forgotten."""
    grant: Signature


class Invitation(Record, frozen=True):
    """A one-time key that the run's inviter has signed, and that key's signature on the newcomer's."""

    key: Digest
    grant: Signature
    use: Signature
    issued: Count = 0
    """How many invitations the inviter had issued with this one."""
    delegation: Delegation | None = None
    """If a sign-up key has signed in the inviter's place."""
    watching: bool = False
    """It lets any number of guests read, and admits none."""


class Application(Record, tag="application", frozen=True):
    member: Member
    signature: Signature
    invitation: Invitation | None
    height: Count = 0
    """At which its author was ready for a seat. No ledger takes one of height 0, which guests show."""
    nonce: Annotated[bytes, Meta(max_length=8)] = b""
    """As in `Signed`. The block that holds it shows an earlier key that it has never voted."""


class Presence(Statement, frozen=True):
    address: Address
    leaving: bool = False
    for_good: bool = False
    """I leave the roll, and not only my seat."""
    offering: bool = False
    """I offer to own tiles, even without an address."""
    name: Name = ""
    """What the leaderboard calls me."""
    team: Name = ""
