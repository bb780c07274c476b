"""Moving a damaged database aside, and copying what is sound in it to a new one. This may be cut short."""

import errno
import shutil
from contextlib import ExitStack, closing, suppress
from itertools import count, takewhile
from pathlib import Path
from tempfile import TemporaryDirectory

from swarmgrad.errors import Invalid
from swarmgrad.node.sectors import has_bad_sector, open_despite_errors
from swarmgrad.node.storage.files import sync_directory
from swarmgrad.node.storage.records import Records, cast_suspicion

_PAGE_COUNT = slice(28, 32)
"""In SQLite's header. Where it is zero, the file's size counts."""
_PAGE_SIZE = slice(16, 18)
_SUFFIXES = "", "-wal", "-shm"


def open_or_rescue(database: Path) -> Records:
    unfinished = Path(f"{database}.rescuing")
    if unfinished.exists() and not database.exists() and (kept := _kept(database)):
        _move(database, kept[-1])
    try:
        records = _open(database, readonly=False)
    except Invalid:
        unfinished.touch()
        sync_directory(database.parent)
        _move(database, Path(f"{database}.damaged{len(_kept(database)) + 1}"))
        records = Records(database, readonly=False)
    with ExitStack() as opened:
        opened.enter_context(closing(records))
        if unfinished.exists():
            for damaged in _kept(database):
                _salvage(records, damaged, Path(f"{database}.copy"))
            cast_suspicion(database)
            unfinished.unlink()
            sync_directory(database.parent)
            records.suspect = records.created = True
        opened.pop_all()
    return records


def _open(database: Path, *, readonly: bool) -> Records:
    """An error in reading counts as damage if a sector still fails when it is read by itself."""
    try:
        return Records(database, readonly)
    except OSError as error:
        files = filter(Path.exists, (Path(f"{database}{suffix}") for suffix in _SUFFIXES))
        if error.errno == errno.EIO and (bad := next(filter(has_bad_sector, files), None)):
            raise Invalid(f"{bad} has a bad sector") from error
        raise


def _salvage(records: Records, damaged: Path, copy: Path) -> None:
    records.salvage(damaged)
    _salvage_without_first_page(records, damaged, copy)


def _salvage_without_first_page(records: Records, damaged: Path, copy: Path) -> None:
    """SQLite reads nothing if that page is damaged. It only says where the tables are, as any other does."""
    _delete(copy)
    try:
        Records(copy, readonly=False).close()
        blank = copy.read_bytes()
        page = bytearray(blank[: int.from_bytes(blank[_PAGE_SIZE])])
        page[_PAGE_COUNT] = bytes(4)
        for suffix in _SUFFIXES[:2]:
            if (file := Path(f"{damaged}{suffix}")).exists():
                with open_despite_errors(file) as source, open(f"{copy}{suffix}", "wb") as target:
                    shutil.copyfileobj(source, target)
        with copy.open("r+b") as opened:
            opened.write(page)
        records.salvage(copy)
    finally:
        _delete(copy)


def _delete(database: Path) -> None:
    for suffix in _SUFFIXES:
        Path(f"{database}{suffix}").unlink(missing_ok=True)


def is_lost(database: Path) -> bool:
    """Missing, or so damaged that a rescue would find no block. Trouble that may pass is no loss."""
    if not database.exists():
        return True
    with suppress(OSError):
        try:
            _open(database, readonly=True).close()
        except Invalid:
            with TemporaryDirectory() as folder, closing(Records(Path(folder, "trial"), False)) as trial:
                _salvage(trial, database, Path(folder, "copy"))
                return not trial.height()
    return False


def rescue_if_damaged(database: Path) -> None:
    """For a reader that holds the folder, in which no peer of this run will start again."""
    if not Path(f"{database}.rescuing").exists():
        with suppress(Invalid):
            return _open(database, readonly=True).close() if database.exists() else None
    return open_or_rescue(database).close()


def _kept(database: Path) -> list[Path]:
    """The damaged databases beside it, oldest first."""
    return list(takewhile(Path.exists, (Path(f"{database}.damaged{number}") for number in count(1))))


def _move(database: Path, target: Path) -> None:
    # The database goes first. Left behind without its log, it could pass for a sound, older one.
    for suffix in _SUFFIXES:
        if (file := Path(f"{database}{suffix}")).exists():
            file.rename(f"{target}{suffix}")
