"""Reads compressed files to their very end."""

import bz2
import gzip
import io
import lzma
import sys
import zlib
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import IO, Any

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

DAMAGE = OSError, EOFError, zlib.error, lzma.LZMAError, zstd.ZstdError
"""What reading a damaged file raises."""
PIECE_BYTES = 1 << 16


class Joined(io.RawIOBase):
    """Pieces, none of them empty, as one file."""

    def __init__(self, pieces: Iterable[bytes]) -> None:
        self._pieces, self._current = iter(pieces), io.BytesIO()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        if not (size := self._current.readinto(buffer)):
            self._current = io.BytesIO(next(self._pieces, b""))
        return size or self._current.readinto(buffer)


def _all_streams(start: Callable[[], Any], file: IO[bytes]) -> Iterator[bytes]:
    """`bz2.open` and `lzma.open` stop without a word at padding, or at a stream whose start is damaged."""
    stream, packed = start(), b""
    while True:
        if stream.eof:
            packed = stream.unused_data.lstrip(b"\0")
            while not packed:
                if not (packed := file.read(PIECE_BYTES)):
                    return
                packed = packed.lstrip(b"\0")
            stream = start()
        elif stream.needs_input and not (packed := file.read(PIECE_BYTES)):
            raise EOFError("it ends inside a stream")
        if piece := stream.decompress(packed, PIECE_BYTES):
            yield piece
        packed = b""


def _open_streams(start: Callable[[], Any], file: IO[bytes]) -> IO[bytes]:
    return io.BufferedReader(Joined(_all_streams(start, file)))


_open_zstd = partial(zstd.open, options={zstd.DecompressionParameter.window_log_max: 31})
UNPACKERS: dict[str, Callable[[IO[bytes]], Any]] = {
    ".gz": gzip.open,
    ".bz2": partial(_open_streams, bz2.BZ2Decompressor),
    ".xz": partial(_open_streams, lzma.LZMADecompressor),
    ".zst": _open_zstd,
    ".zstd": _open_zstd,
}
