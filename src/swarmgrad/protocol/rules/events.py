"""What a block has done, for logs and reports. No rule reads these."""

from typing import Literal, NamedTuple

from swarmgrad.protocol.types.run import PeerId


class Change(NamedTuple):
    kind: Literal["joined", "left", "returned", "expired"]
    member: PeerId


class Conviction(NamedTuple):
    """A member has signed one root for a job, and enough others have certified another."""

    member: PeerId
    try_number: int
    job: bytes
    signed_root: bytes
    certified_root: bytes
    banned: bool


class LeftOut(NamedTuple):
    """The run has given up a batch on which its task keeps failing."""

    batch: int


Event = Change | Conviction | LeftOut
