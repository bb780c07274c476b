"""The list of unused batches that a run hands on.

Members who migrate on their own must write the same run file, but compressors need not give equal bytes.
So the list is a zlib stream of stored blocks (RFC 1951), unless a run file would have no room for those.
"""

import struct
import zlib
from collections.abc import Iterable

import numpy as np

from swarmgrad.errors import Invalid

NUMBER = np.dtype(">u4")
BLOCK_BYTES, MOST_STORED_BYTES, MOST_BYTES = 0xFFFF, 12 << 20, 1 << 28


def pack(hands: Iterable[bytes]) -> bytes:
    """Each hand holds the numbers of some batches. The list has the gaps between all of them, in order."""
    numbers = np.sort(np.frombuffer(b"".join(hands), NUMBER))
    data = np.diff(numbers, prepend=0).astype(NUMBER).tobytes()
    if len(data) > MOST_STORED_BYTES:
        return zlib.compress(data)
    stream = bytearray(b"\x78\x01")
    for start in range(0, len(data), BLOCK_BYTES):
        block, last = data[start : start + BLOCK_BYTES], start + BLOCK_BYTES >= len(data)
        stream += struct.pack("<?HH", last, len(block), len(block) ^ 0xFFFF) + block
    return bytes(stream) + zlib.adler32(data).to_bytes(4) if data else b""


def unpack(packed: bytes) -> bytes:
    """Returns one hand with all the numbers."""
    try:
        gaps = np.frombuffer(zlib.decompressobj().decompress(packed, MOST_BYTES), NUMBER)
    except (zlib.error, ValueError) as error:
        raise Invalid(f"the run file's list of unused batches is malformed: {error}") from error
    return gaps.cumsum(dtype=np.uint32).astype(NUMBER).tobytes()
