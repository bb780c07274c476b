"""What a volunteer chooses for its own peer."""

from dataclasses import dataclass, field

from swarmgrad.crypto.keys import Identity
from swarmgrad.protocol.types.joining import Application
from swarmgrad.protocol.types.sync_messages import Trust


@dataclass(frozen=True)
class Options:
    """One volunteer's choices. Peers need not agree on any of them."""

    identity: Identity
    secret: bytes
    """Fresh randomness for this process, behind its nonce and its secret choices."""
    address: str
    stop_at: int
    application: Application | None = None
    archive: bool = False
    anchor: tuple[int, bytes] | None = None
    """The height and digest of a block that my invitation names. I follow no ledger without it."""
    trust: Trust | None = None
    """The roll that it names, for when that block is pruned."""
    name: str = ""
    team: str = ""
    data_bytes: int | None = None
    """The room for training data, if it is limited."""
    leave_at: int | None = None
    """I give notice at this step, and train on until my seat is gone: an idle one could stall the others."""
    stay: bool = True
    """After the last step, I serve the model until I am told to leave."""
    starts_afresh: bool = False
    """My host starts a new process after each conviction, so this one computes nothing more then."""
    watching: bool = False
    """I follow the run, and never ask for a seat."""
    revision: int = field(kw_only=True)
    """The latest revision of the rules that I can follow."""
    version: str = ""
    """Of swarmgrad, for members that lack those rules."""
