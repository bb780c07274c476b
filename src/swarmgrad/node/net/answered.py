"""The addresses at which members have answered my dials, kept for my next start. Losing them only delays."""

from collections import Counter
from contextlib import suppress
from pathlib import Path

MOVES = 8
"""The new addresses that I note for one member in one start."""


class Answered:
    def __init__(self, path: Path | None = None) -> None:
        self._path, self._moves = path, Counter[bytes]()
        self.latest: dict[bytes, str] = {}
        with suppress(OSError):
            for line in (lines := path.read_bytes().splitlines() if path else []):
                with suppress(ValueError):
                    key, address = line.decode().split()
                    self.latest[bytes.fromhex(key)] = address
            if path and len(lines) > MOVES * len(self.latest):
                path.write_bytes(b"".join(_line(*pair) for pair in self.latest.items()))

    def note(self, key: bytes, address: str) -> None:
        if self._path and self.latest.get(key) != address and self._moves[key] < MOVES:
            self.latest[key] = address
            self._moves[key] += 1
            with suppress(OSError), self._path.open("ab") as file:
                file.write(_line(key, address))


def _line(key: bytes, address: str) -> bytes:
    """It begins with the break, in case a power cut has torn the last one."""
    return f"\n{key.hex()} {address}".encode()
