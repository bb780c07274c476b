"""Moving a damaged database aside, and copying what is sound in it to a new one. This may be cut short.

SQLite reports a failed read as damage. So the verdict and the salvage are both taken from a copy, of which
every byte has been read. Only `despite_errors`, which is the owner's word, gives up on a bad sector.
Even then each start tries the old file again, and takes back its blocks once it can read them all.
"""

import errno
import shutil
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from itertools import count, takewhile
from pathlib import Path
from tempfile import TemporaryDirectory

from swarmgrad.errors import DiskError, Invalid
from swarmgrad.node.sectors import Unreadable, has_bad_sector, open_despite_errors, unreadable_share
from swarmgrad.node.storage.files import sync_directory
from swarmgrad.node.storage.records import SUSPECT, Records, cast_suspicion

_PAGE_COUNT = slice(28, 32)
"""In SQLite's header. Where it is zero, the file's size counts."""
_PAGE_SIZE = slice(16, 18)
_CONTENTS = "", "-wal"
_SUFFIXES = *_CONTENTS, "-shm"
_UNREAD = ".unread"
"""An empty file of this suffix stands beside a database of which the salvage could not read every byte."""
_MOST_BAD_SECTORS = 0.5
"""If a larger share of a database cannot be read, it is the drive or its cable that has failed."""


def open_or_rescue(database: Path, *, despite_errors: bool = False) -> Records:
    unfinished, copy = Path(f"{database}.rescuing"), Path(f"{database}.copy")
    if unfinished.exists() and not database.exists() and (kept := _kept(database)):
        _move(database, kept[-1])
    if (records := _try_opening(database, readonly=False)) is None:
        if _is_damaged(database, copy, despite_errors):
            unfinished.touch()
            sync_directory(database.parent)
            _move(database, Path(f"{database}.damaged{len(_kept(database)) + 1}"))
        try:
            records = Records(database, readonly=False)
        except Invalid as error:
            raise DiskError(errno.EIO, "Reads fail now and then", str(database)) from error
    with ExitStack() as opened:
        opened.enter_context(closing(records))
        if unfinished.exists():
            for damaged in (kept := _kept(database)):
                # An earlier rescue has dealt with the bad sectors of all but the last.
                with _copied(damaged, copy, despite_errors or damaged != kept[-1]) as is_whole:
                    _salvage(records, copy)
                if not is_whole:
                    Path(f"{damaged}{_UNREAD}").touch()
            cast_suspicion(database)
            unfinished.unlink()
            sync_directory(database.parent)
            records.suspect = records.created = True
        for damaged in _partly_read(database):
            with suppress(OSError, Invalid):
                _take_back(records, damaged, copy)
        opened.pop_all()
    return records


def _partly_read(database: Path) -> list[Path]:
    return [damaged for damaged in _kept(database) if Path(f"{damaged}{_UNREAD}").exists()]


def _take_back(records: Records, damaged: Path, copy: Path) -> None:
    if not any(map(has_bad_sector, _files(damaged))):
        with _copied(damaged, copy, despite_errors=False):
            records.complete_from(copy)
        Path(f"{damaged}{_UNREAD}").unlink()


def _try_opening(database: Path, *, readonly: bool) -> Records | None:
    """None if it is damaged, or if a read has failed."""
    try:
        return Records(database, readonly)
    except Invalid:
        return None
    except OSError as error:
        if error.errno != errno.EIO or not any(map(has_bad_sector, _files(database))):
            raise
    return None


def _files(database: Path) -> list[Path]:
    return [file for suffix in _CONTENTS if (file := Path(f"{database}{suffix}")).exists()]


def _is_damaged(database: Path, copy: Path, despite_errors: bool) -> bool:
    if despite_errors and unreadable_share(database) > _MOST_BAD_SECTORS:
        raise DiskError(errno.EIO, "Most of this file cannot be read", str(database))
    if despite_errors and any(map(has_bad_sector, _files(database))):
        return True
    with _copied(database, copy, despite_errors=False):
        cast_suspicion(copy)
        try:
            with closing(Records(copy, readonly=False)) as records:
                return records.created
        except Invalid:
            return True


@contextmanager
def _copied(database: Path, copy: Path, despite_errors: bool) -> Iterator[bool]:
    """Gives whether every byte has been read."""
    _delete(copy)
    try:
        is_whole = True
        for file in _files(database):
            target = Path(f"{copy}{file.name.removeprefix(database.name)}")
            with open_despite_errors(file) as source, target.open("wb") as opened:
                shutil.copyfileobj(source, opened)
                if source.raw.zeroed and not despite_errors:
                    raise Unreadable(file)
                is_whole &= not source.raw.zeroed
        yield is_whole
    finally:
        _delete(copy)


def _salvage(records: Records, copy: Path) -> None:
    """SQLite reads nothing if its first page is damaged. That only says where the tables are."""
    records.salvage(copy)
    _delete(blank := Path(f"{copy}.blank"))
    try:
        Records(blank, readonly=False).close()
        content = blank.read_bytes()
    finally:
        _delete(blank)
    page = bytearray(content[: int.from_bytes(content[_PAGE_SIZE])])
    page[_PAGE_COUNT] = bytes(4)
    with copy.open("r+b") as opened:
        opened.write(page)
    records.salvage(copy)


def _delete(scratch: Path) -> None:
    for suffix in *_SUFFIXES, SUSPECT:
        Path(f"{scratch}{suffix}").unlink(missing_ok=True)


@contextmanager
def blaming_reads_first(database: Path) -> Iterator[None]:
    """For a reader, which may meet a failed read as damage."""
    try:
        yield
    except Invalid as error:
        for file in filter(has_bad_sector, _files(database)):
            raise Unreadable(file) from error
        raise


def is_lost(database: Path, *, despite_errors: bool = False) -> bool:
    """Missing, or so damaged that a rescue would find no block. Trouble that may pass is no loss."""
    if not database.exists():
        return True
    with suppress(OSError):
        if _opens(database):
            return False
        with TemporaryDirectory() as folder:
            if _is_damaged(database, copy := Path(folder, "copy"), despite_errors):
                trial = Records(Path(folder, "trial"), readonly=False)
                with closing(trial), _copied(database, copy, despite_errors):
                    _salvage(trial, copy)
                    return not trial.height()
    return False


def _opens(database: Path) -> bool:
    if records := _try_opening(database, readonly=True):
        records.close()
    return records is not None


def rescue_if_damaged(database: Path, *, despite_errors: bool = False) -> bool:
    """For one who holds the folder. Returns whether it was rescued, and so has lost its votes."""
    is_unfinished = Path(f"{database}.rescuing").exists() or _partly_read(database)
    if is_unfinished or (database.exists() and not _opens(database)):
        cast_suspicion(database)
        with closing(open_or_rescue(database, despite_errors=despite_errors)) as records:
            return records.created
    return False


def _kept(database: Path) -> list[Path]:
    """The damaged databases beside it, oldest first."""
    return list(takewhile(Path.exists, (Path(f"{database}.damaged{number}") for number in count(1))))


def _move(database: Path, target: Path) -> None:
    # The database goes first. Left behind without its log, it could pass for a sound, older one.
    for suffix in _SUFFIXES:
        if (file := Path(f"{database}{suffix}")).exists():
            file.rename(f"{target}{suffix}")
