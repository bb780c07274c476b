"""Whether the files under a folder are still as they were.

Damage that a quick look misses gives a result that others refute, and a thorough look then finds it.
"""

import os
from contextlib import suppress
from itertools import cycle, islice
from pathlib import Path

from swarmgrad.crypto.hashing import digest

PIECE_BYTES = 4 << 20
"""Files are hashed in such pieces. Each quick look takes one in turn."""
STAMPED = 256
"""It also compares the stamps of so many of the largest files, which may be mapped, and of as many others."""

Stamp = tuple[int, int, int, int]


def stamp(path: Path) -> Stamp | None:
    """It changes with any write. A program can set the time of modification back, but not that of change."""
    with suppress(OSError):
        status = path.stat()
        return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
    return None


class Files:
    def __init__(self, root: Path) -> None:
        """The files as they are now count as sound."""
        tree = [(Path(folder), names) for folder, _, names in os.walk(root)]
        folders, files = [folder for folder, _ in tree], [at / name for at, names in tree for name in names]
        self._stamps = {path: stamp(path) for path in (*folders, *files)}
        sizes = {path: (self._stamps[path] or (0, 0))[1] for path in files}
        self._largest = sorted(files, key=sizes.__getitem__)[-STAMPED:]
        self.digests = {
            path: [_digest(path, number) for number in range(-(-size // PIECE_BYTES))]
            for path, size in sizes.items()
        }
        self._pieces = [(path, n) for path, digests in self.digests.items() for n in range(len(digests))]
        self._next_paths, self._next_pieces = cycle(self._stamps), cycle(self._pieces)
        self._harm: Path | None = None

    def harmed(self, *, thorough: bool = False) -> Path | None:
        """A file or folder that is not as it was, or has not always been."""
        paths = self._stamps if thorough else (*self._largest, *islice(self._next_paths, STAMPED))
        pieces = self._pieces if thorough else islice(self._next_pieces, 1)
        changed = (path for path in dict.fromkeys(paths) if stamp(path) != self._stamps[path])
        rotten = (path for path, number in pieces if _digest(path, number) != self.digests[path][number])
        self._harm = self._harm or next(changed, None) or next(rotten, None)
        return self._harm


def _digest(path: Path, number: int) -> bytes:
    with suppress(OSError), path.open("rb") as file:
        file.seek(number * PIECE_BYTES)
        return digest(file.read(PIECE_BYTES))
    return b""
