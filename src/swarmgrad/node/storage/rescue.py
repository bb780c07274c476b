"""Moving a damaged database aside, and copying what is sound in it to a new one. This may be cut short."""

from contextlib import ExitStack, closing
from itertools import count, takewhile
from pathlib import Path

from swarmgrad.errors import Invalid
from swarmgrad.node.storage.files import sync_directory
from swarmgrad.node.storage.records import Records, cast_suspicion


def open_or_rescue(database: Path) -> Records:
    unfinished = Path(f"{database}.rescuing")
    if unfinished.exists() and not database.exists() and (kept := _kept(database)):
        _move(database, kept[-1])
    try:
        records = Records(database, readonly=False)
    except Invalid:
        unfinished.touch()
        sync_directory(database.parent)
        _move(database, Path(f"{database}.damaged{len(_kept(database)) + 1}"))
        records = Records(database, readonly=False)
    with ExitStack() as opened:
        opened.enter_context(closing(records))
        if unfinished.exists():
            for damaged in _kept(database):
                records.salvage(damaged)
            cast_suspicion(database)
            unfinished.unlink()
            sync_directory(database.parent)
            records.suspect = records.created = True
        opened.pop_all()
    return records


def _kept(database: Path) -> list[Path]:
    """The damaged databases beside it, oldest first."""
    return list(takewhile(Path.exists, (Path(f"{database}.damaged{number}") for number in count(1))))


def _move(database: Path, target: Path) -> None:
    # The database goes first. Left behind without its log, it could pass for a sound, older one.
    for suffix in ("", "-wal", "-shm"):
        if (file := Path(f"{database}{suffix}")).exists():
            file.rename(f"{target}{suffix}")
