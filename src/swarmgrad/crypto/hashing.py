"""BLAKE3 digests, and the handle by which large byte strings travel."""

from typing import Self

from blake3 import blake3
from msgspec import Struct

Buffer = bytes | bytearray | memoryview


def digest(data: Buffer) -> bytes:
    return blake3(data).digest()


def derive(purpose: str, *parts: bytes | int) -> bytes:
    """Hash `parts` so that no other purpose or list of parts of the same types gives the same digest."""
    text = b""
    for part in (purpose.encode(), *parts):
        item = part if isinstance(part, bytes) else b"%d" % part
        text += b"%d:%b" % (len(item), item)
    return blake3(text).digest()


class Blob(Struct, frozen=True, gc=False):
    """Bytes with their digest. The protocol passes blobs around and never looks inside."""

    digest: bytes
    data: Buffer
    seconds: float = 0.0
    """From its first byte to its last, if it came over a link."""

    @classmethod
    def of(cls, data: Buffer) -> Self:
        return cls(blake3(data).digest(), data)

    @property
    def size(self) -> int:
        return len(self.data)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Blob) and self.digest == other.digest

    def __ne__(self, other: object) -> bool:
        return not self == other

    def __hash__(self) -> int:
        return hash(self.digest)

    def __repr__(self) -> str:
        return f"Blob({self.digest!r})"
