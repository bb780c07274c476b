"""A zlib stream for a run file that each member writes. Compressors need not give equal bytes."""

import struct
import zlib

BLOCK_BYTES, MOST_BYTES = 0xFFFF, 12 << 20


def same_everywhere(data: bytes) -> bytes:
    """In stored blocks (RFC 1951), unless a run file would have no room for those."""
    if len(data) > MOST_BYTES:
        return zlib.compress(data)
    stream = bytearray(b"\x78\x01")
    for start in range(0, len(data), BLOCK_BYTES):
        block, last = data[start : start + BLOCK_BYTES], start + BLOCK_BYTES >= len(data)
        stream += struct.pack("<?HH", last, len(block), len(block) ^ 0xFFFF) + block
    return bytes(stream) + zlib.adler32(data).to_bytes(4)
