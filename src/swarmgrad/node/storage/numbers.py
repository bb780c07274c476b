"""Numbers about a ledger that must outlast damage to it and to the event log.

Each is in the name of an empty file, which a full disk allows and no bad sector touches. The file is named
after the database, and goes wherever that goes.
"""

from pathlib import Path

from swarmgrad.node.storage.files import sync_directory

ASKED = "asked"
"""The height at which the peer last asked to be put on the roll."""
ENDED = "ended"
"""The ledger's height when the folder went over to another run."""


def _files(database: Path, name: str) -> dict[int, Path]:
    paths = database.parent.glob(f"{database.name}.{name}.*")
    return {int(path.suffix[1:]): path for path in paths if path.suffix[1:].isdecimal()}


def read_number(database: Path, name: str) -> int:
    return max(_files(database, name), default=0)


def write_number(database: Path, name: str, number: int) -> None:
    path = database.with_name(f"{database.name}.{name}.{number}")
    if files := _files(database, name):
        files[max(files)].rename(path)
    else:
        path.touch()
    sync_directory(database.parent)
