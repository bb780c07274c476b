"""What every stored or sent record is built from.

Encodings are not canonical, so blocks and statements are hashed as they were received.
"""

from typing import Annotated, Any, TypeVar

import msgspec
from msgspec import Meta, Struct

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid
from swarmgrad.protocol.types.run import MemberId

T = TypeVar("T")
MAX_ENTRIES = 128
MAX_BLOCK_BYTES = 1 << 20
DIGEST_BYTES = 32
MAX_COUNT = 1 << 48
Count = Annotated[int, Meta(ge=0, le=MAX_COUNT)]
Length = Annotated[float, Meta(ge=0, le=1e300)]
Digest = Annotated[bytes, Meta(min_length=32, max_length=32)]
Bitmap = Annotated[bytes, Meta(max_length=1 << 14)]
Signature = Annotated[bytes, Meta(min_length=64, max_length=64)]
BlsSignature = Annotated[bytes, Meta(min_length=48, max_length=48)]
BlockBytes = Annotated[bytes, Meta(max_length=MAX_BLOCK_BYTES)]
encode = msgspec.msgpack.encode


class Forged(Invalid):
    """Found false by a costly check. Honest peers pass on nothing that they have not put to it."""


def parse(decoder: msgspec.msgpack.Decoder[T], data: bytes) -> T:
    try:
        return decoder.decode(data)
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        raise Invalid(f"malformed: {error}") from error


def require(condition: Any, reason: str) -> None:
    if not condition:
        raise Invalid(reason)


class Record(Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    pass


class Signed(Record, tag="signed", frozen=True):
    """A member's statement. The signature also covers the run's id."""

    signer: MemberId
    nonce: Annotated[bytes, Meta(min_length=8, max_length=8)]
    """Drawn at start-up. A peer restored from an old disk may contradict itself, but under another nonce."""
    body: bytes
    signature: Signature

    @property
    def digest(self) -> bytes:
        return digest(b"statement" + self.signer.to_bytes(8) + self.nonce + self.body)


class Statement(Record, tag=True, frozen=True):
    height: Count
    """The work of an exchange names the height at which that was opened, and so outlasts interludes."""

    @property
    def slot(self) -> tuple[int | bytes, ...] | None:
        """An honest process signs at most one statement of a type for each height and slot."""
        return None
