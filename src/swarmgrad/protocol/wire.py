"""Every message that peers send each other, and how it is read."""

from msgspec import msgpack

from swarmgrad.protocol.types import net_messages as net
from swarmgrad.protocol.types import sync_messages as sync
from swarmgrad.protocol.types import training_messages as training
from swarmgrad.protocol.types.commits import Certified, Proposal, Vote
from swarmgrad.protocol.types.messages import GivePetition, Submission, Submit, WantPetition
from swarmgrad.protocol.types.records import Record, Signed, parse
from swarmgrad.protocol.types.run import PeerId

Message = (
    Signed | Certified | Submit | training.Message
    | net.Routed | net.Batch | net.Parcel | net.Returned | net.Meet | net.Want | net.Give | net.Lack
    | net.Apply | net.Refusal | net.CallBack
    | sync.Status | sync.Locked | sync.WantCommits | sync.Commits | sync.Pruned | sync.WantBase | sync.Base
    | sync.Compare | sync.Rival | sync.ClosedStatus
)  # fmt: skip
Sent = (
    Proposal
    | Vote
    | Submission
    | WantPetition
    | GivePetition
    | sync.Poll
    | sync.StatusReply
    | net.Whereabouts
)
"""The statements that travel in `Signed`."""
FromStranger = (
    net.Apply | net.Refusal | net.CallBack | net.Want | net.Give | net.Lack
    | sync.Status | sync.WantCommits | sync.Commits | sync.Pruned | sync.WantBase | sync.Base
    | sync.Compare | sync.Rival
)  # fmt: skip
"""All that I read from a caller without a pass. It may be a member of a later ledger than mine."""
FromGuest = FromStranger | Submit | Signed | Certified | sync.Locked | net.Parcel | net.Returned
"""All that I read from any other peer that my ledger does not list."""
_MESSAGE: msgpack.Decoder[Message] = msgpack.Decoder(Message)
_SENT: msgpack.Decoder[Sent] = msgpack.Decoder(Sent)


def read_sent(signed: Signed) -> Sent:
    return parse(_SENT, signed.body)


def author_of(message: Record) -> PeerId | None:
    """The member that a statement or a letter names as its signer, whoever has brought it."""
    signed = message.signed if isinstance(message, net.Routed | net.Parcel) else message
    return signed.signer if isinstance(signed, Signed) else None


def decode_message(data: bytes) -> Message:
    return parse(_MESSAGE, data)
