"""The records that all released formats have in common. They must never change."""

from typing import Any

import msgspec
from msgspec import Struct

from swarmgrad.errors import Invalid
from swarmgrad.numeric.specs import Precision


class Record(Struct, frozen=True, array_like=True):
    """It is stored as a list. A reader declares its first fields, as far as it needs them."""


class Member(Record, frozen=True):
    key: bytes
    bls_key: bytes
    bls_proof: bytes
    address: str


class Calibration(Struct, frozen=True):
    floats: int
    trainable: int
    initial_digest: bytes


class Bits(Struct, frozen=True):
    """A run's precision. A reader needs only that of the slices."""

    slice_bits: int

    @property
    def for_codec(self) -> Precision:
        return Precision(input_bits=self.slice_bits, slice_bits=self.slice_bits)


class Signed(Record, tag="signed", frozen=True):
    signer: int
    nonce: bytes
    body: bytes
    signature: bytes


class Statement(Record, tag=True, frozen=True):
    """The body of a `Signed`. The name of its class is its tag."""

    height: int


class Certificate(Record, frozen=True):
    round: int
    signers: bytes
    signature: bytes


class Commit(Record, frozen=True):
    block: bytes
    audit: Certificate | None
    certificate: Certificate


class Outcome(Record, frozen=True):
    digest: bytes


class Manifest(Record, frozen=True):
    """The pieces of a checkpoint."""

    format: int
    step: int
    pieces: tuple[bytes, ...]


def require(condition: object, reason: str) -> None:
    if not condition:
        raise Invalid(reason)


def marked(bitmap: bytes) -> list[int]:
    bits = int.from_bytes(bitmap, "little")
    return [number for number in range(bits.bit_length()) if bits >> number & 1]


def is_marked(bitmap: bytes, number: int) -> bool:
    return bool(int.from_bytes(bitmap, "little") >> number & 1)


def decode(data: bytes, kind: Any) -> Any:
    try:
        return msgspec.msgpack.decode(data, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Invalid(f"a stored record is malformed: {error}") from error


def convert(value: object, kind: Any) -> Any:
    """Reads plain values, such as a part of a decoded run file, as a record."""
    return decode(msgspec.msgpack.encode(value), kind)
