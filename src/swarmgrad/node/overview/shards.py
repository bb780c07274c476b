"""Which of the shards that training needs are sound in a folder."""

import time
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from swarmgrad.node.storage.shelf import is_right
from swarmgrad.tasks.custom.files import Stamp, stamp

CHECK_SECONDS = 2.0
"""One look hashes shards for no longer, since the data may fill a large disk."""


class Count(NamedTuple):
    sound: int
    unchecked: int


class Shards:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._sound: dict[bytes, Stamp] = {}

    def count(self, names: Iterable[bytes]) -> Count:
        """A shard that has been found sound is read again only if its file has changed."""
        known, self._sound, unchecked = self._sound, {}, 0
        end = time.monotonic() + CHECK_SECONDS
        for name in names:
            if (found := stamp(self._folder / name.hex())) is None:
                continue
            if known.get(name) != found and time.monotonic() > end:
                unchecked += 1
            elif known.get(name) == found or self._is_sound(name):
                self._sound[name] = found
        return Count(len(self._sound), unchecked)

    def _is_sound(self, name: bytes) -> bool:
        try:
            return is_right(name, (self._folder / name.hex()).read_bytes())
        except OSError:
            return False
