"""A peer's record of the batches on which its task has failed. It outlasts restarts and the log."""

from collections.abc import Collection, Iterable
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from swarmgrad.node.home import Home
from swarmgrad.node.storage.files import write_durably

MOST_FAILURES = 1000
"""The record is written again at each change, so later failures are only counted."""
ERROR_CHARACTERS = 300


class Failure(Struct, frozen=True):
    batches: frozenset[int]
    """The task fails on at least one of these. A gradient of several batches does not tell on which."""
    error: str


class Failures(Struct):
    """No two of its failures share a batch, so each stands for another failed batch."""

    data_id: str = ""
    """Names the run and its data. A record with another id is out of date."""
    listed: list[Failure] = []
    unlisted: int = 0

    def add(self, batches: Collection[int], error: str) -> None:
        for place, known in enumerate(self.listed):
            if common := known.batches.intersection(batches):
                self.listed[place] = Failure(common, known.error)
                return
        if len(self.listed) < MOST_FAILURES:
            printable = error[:ERROR_CHARACTERS].encode(errors="backslashreplace").decode()
            self.listed.append(Failure(frozenset(batches), printable))
        else:
            self.unlisted += 1

    def clear(self, batches: Collection[int]) -> None:
        """These have given a gradient after all."""
        left = (Failure(known.batches.difference(batches), known.error) for known in self.listed)
        self.listed = [failure for failure in left if failure.batches]

    def save(self, home: Home) -> None:
        """A full disk must not stop the peer, which still has the record in memory."""
        with suppress(OSError):
            write_durably(_path(home), msgspec.json.encode(self))


def read_failures(homes: Iterable[Home], data_id: str) -> Failures:
    """All that these peers have recorded for this run and data. A damaged record is skipped."""
    found = Failures(data_id)
    for home in homes:
        with suppress(OSError, ValueError, msgspec.DecodeError):
            if (record := msgspec.json.decode(_path(home).read_bytes(), type=Failures)).data_id == data_id:
                found.unlisted += record.unlisted
                for failure in record.listed:
                    found.add(failure.batches, failure.error)
    return found


def _path(home: Home) -> Path:
    return home.path / "failed-batches.json"
