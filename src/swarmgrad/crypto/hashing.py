"""BLAKE3 digests, and the handle by which large byte strings travel."""

from dataclasses import dataclass, field
from typing import Self

from blake3 import blake3

Buffer = bytes | bytearray | memoryview


def digest(data: Buffer) -> bytes:
    return blake3(data).digest()


def derive(purpose: str, *parts: bytes | int) -> bytes:
    """Hash `parts` so that no other purpose or list of parts of the same types gives the same digest."""
    text = b""
    for part in (purpose.encode(), *parts):
        item = part if isinstance(part, bytes) else b"%d" % part
        text += b"%d:%b" % (len(item), item)
    return digest(text)


@dataclass(frozen=True, slots=True)
class Blob:
    """Bytes with their digest. The protocol passes blobs around and never looks inside."""

    digest: bytes
    data: Buffer = field(repr=False, compare=False)
    seconds: float = field(default=0.0, repr=False, compare=False)
    """From its first byte to its last, if it came over a link."""

    @classmethod
    def of(cls, data: Buffer) -> Self:
        return cls(digest(data), data)

    @property
    def size(self) -> int:
        return len(self.data)
