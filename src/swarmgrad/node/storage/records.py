"""The SQLite half of a peer's store: the ledger by height, and small records by name."""

import errno
import os
import shutil
import sqlite3
import struct
import tempfile
import threading
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import closing, contextmanager, nullcontext, suppress
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any, TypeVar

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.storage.files import sync_directory

FORMAT = 1
"""No two formats may be one bit apart, so that damage never passes for a later release. 2 is next."""
RECENT = 1024
"""A start checks this many records. It checks the rest only if the ledger has shown damage."""

CACHE = "state-"
"""A record whose name starts like this can be computed again, so its damage harms no other."""
LOWEST_LOSS = "lowest loss"
"""The name of a record that cannot be computed again. Unlike a vote, an old one is better than none."""

_FIRST = f"{CACHE}first".encode()
_BOUNDARY = struct.Struct("<QQ")

_TABLES = (
    "CREATE TABLE ledger (height INTEGER PRIMARY KEY, checksum BLOB NOT NULL, value BLOB NOT NULL)",
    "CREATE TABLE named (name BLOB PRIMARY KEY, checksum BLOB NOT NULL, value BLOB NOT NULL) WITHOUT ROWID",
)
_SCHEMA = f"BEGIN; {'; '.join(_TABLES)}; PRAGMA user_version = {FORMAT}; COMMIT;"
_WRITER_SETTINGS = """
PRAGMA synchronous = FULL;
PRAGMA fullfsync = ON;
PRAGMA secure_delete = OFF;
PRAGMA journal_mode = WAL;
PRAGMA wal_autocheckpoint = 256;
PRAGMA journal_size_limit = 2097152;
"""
_NO_LOCKS = "vfs=unix-none"
SUSPECT = ".suspect"
_CACHE_KIB = 256
_FEW_PAGES, _UNUSED_SHARE = 256, 0.5
_LOG_HEADER_BYTES = 32
_WRITE_VERSION_AT, _LAST_WRITE_VERSION = 18, 2
_TRIAL_BYTES = 1 << 16
_MAX_INTEGER = 2**63 - 1
_ERRNO_OF = {
    sqlite3.SQLITE_FULL: errno.ENOSPC,
    sqlite3.SQLITE_IOERR: errno.EIO,
    sqlite3.SQLITE_CANTOPEN: errno.EIO,
    sqlite3.SQLITE_PROTOCOL: errno.EBUSY,
    sqlite3.SQLITE_BUSY: errno.EBUSY,
    sqlite3.SQLITE_READONLY: errno.EROFS,
    sqlite3.SQLITE_PERM: errno.EACCES,
}
_FOLD_SECONDS = 1.0
_RACES = sqlite3.SQLITE_READONLY_RECOVERY, sqlite3.SQLITE_READONLY_CANTINIT
_RACE_TRIES, _RACE_PAUSE_SECONDS = 200, 0.005

Result = TypeVar("Result")


class Records:
    """Raises `Invalid` for damage, and `OSError` for trouble that may pass, such as a full disk."""

    def __init__(self, path: Path, readonly: bool, *, every_page: bool = True) -> None:
        """Without `every_page`, a reader meets damage only in the blocks that it reads."""
        self._path, self._readonly = path, readonly
        self.suspect = every_page
        self._write_lock, self._read_lock = threading.Lock(), threading.Lock()
        if not readonly:
            # A process that was killed before its fsync leaves a commit that SQLite reads and never syncs.
            sync_directory(path.parent, filter(Path.exists, [_beside(path, "-wal")]))
            if _forbids_writing(path):
                raise self._damage(f"{path} is damaged (its header forbids writing)")
        with self._plain_errors():
            self._connect()
        try:
            self.created = not readonly and self._prepare()
            # A row that has gone has no checksum to fail, so the small table of promises is always checked.
            self._read(partial(self._check, scope="1" if self.suspect else "named"))
        except BaseException:
            self.close()
            raise

    def append_many(self, first_height: int, records: Iterable[bytes]) -> None:
        rows = list(records)

        def append() -> None:
            with self._writing() as database:
                last = _height(database)
                if not 1 <= first_height <= last + 1:
                    raise ValueError(f"record {first_height} cannot follow record {last}")
                _insert(database, first_height, rows)

        try:
            append()
        except Invalid as damage:
            try:
                self._rebuild()
            except OSError:
                # No retry gets past a sector that cannot be read, and all later writes would wait for it.
                raise damage from None
            append()

    def _rebuild(self) -> None:
        """No row can be written to a damaged page, so a copy of the sound rows replaces all pages at once."""
        with (
            self._write_lock,
            self._plain_errors(),
            closing(sqlite3.connect("", isolation_level=None)) as pages,
            closing(sqlite3.connect("", isolation_level=None)) as copy,
        ):
            # This fails unless every page can be read. A query would take such an error for damage.
            self._writer.backup(pages)
            self._check(pages, "named")
            last = _height(pages)
            (page_size,) = self._writer.execute("PRAGMA page_size").fetchone()
            copy.executescript(f"PRAGMA page_size = {page_size}; {_SCHEMA} BEGIN;")
            copy.executemany("INSERT INTO named VALUES (?, ?, ?)", pages.execute("SELECT * FROM named"))
            copy.executemany("INSERT OR REPLACE INTO ledger VALUES (?, ?, ?)", _sound_blocks(pages))
            copy.execute("COMMIT")
            if _height(copy) != last:
                raise self._damage(f"the last record in {self._path} is damaged")
            copy.backup(self._writer)

    def fold_log(self) -> None:
        """It gives way to a write or a reader that takes long."""
        if self._write_lock.acquire(timeout=_FOLD_SECONDS):
            try:
                with self._plain_errors():
                    self._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
            finally:
                self._write_lock.release()

    def begin_at(self, first_height: int, records: Iterable[bytes]) -> None:
        with self._writing() as database:
            _insert(database, first_height, records)
            _set_first(database, first_height)

    def prune(self, below: int, kept: Collection[int]) -> None:
        bounds = [0, *sorted(height for height in kept if height < below), below]
        with self._writing() as database:
            database.executemany("DELETE FROM ledger WHERE height > ? AND height < ?", pairwise(bounds))
            _set_first(database, max(below, _first(database)))

    def compact(self) -> None:
        """New blocks reuse the pages of pruned ones, so the file shrinks only if most of it is unused."""
        with self._write_lock, self._plain_errors():
            query = "SELECT * FROM pragma_freelist_count, pragma_page_count"
            unused, pages = self._writer.execute(query).fetchall()[0]
            if unused > max(_FEW_PAGES, pages * _UNUSED_SHARE):
                self._writer.executescript("VACUUM; PRAGMA wal_checkpoint;")

    def height(self) -> int:
        return self._read(_height)

    def first(self) -> int:
        return self._read(_first)

    def kept(self) -> list[int]:
        return self._read(lambda database: _heights_below(database, _first(database)))

    def has_all_kept(self) -> bool:
        def count(database: sqlite3.Connection) -> bool:
            first, kept = _boundary(database)
            return len(_heights_below(database, first)) >= kept

        return self._read(count)

    def records(self, start: int, limit: int) -> list[bytes]:
        start = min(max(start, 1), _MAX_INTEGER)

        def select(database: sqlite3.Connection) -> list[Any]:
            last = min(start + max(limit, 0) - 1, _height(database))
            query = "SELECT height, checksum, value FROM ledger WHERE height BETWEEN ? AND ? ORDER BY height"
            found = database.execute(query, (start, last)).fetchall()
            rows = [row for height, row in enumerate(found, start) if row[0] == height]
            if (lacking := start + len(rows)) <= last and lacking >= _first(database):
                raise self._damage(f"{self._path} has lost records after {start}")
            return rows

        return [self._checked(*row) for row in self._read(select)]

    def sound_heights(self) -> set[int]:
        def scan(database: sqlite3.Connection) -> set[int]:
            rows = database.execute("SELECT height, checksum, value FROM ledger")
            return {row[0] for row in rows if _is_sound(*row)}

        return self._read(scan)

    def salvage(self, damaged: Path) -> None:
        """Take over all but the votes, as far as it can be read in a database that was moved aside."""
        with self._writing() as database:
            for table, row in _readable_rows(damaged):
                database.execute(f"INSERT OR REPLACE INTO {table} VALUES (?, ?, ?)", row)

    def complete_from(self, earlier: Path) -> None:
        """Take over the blocks of a database that was moved aside, unless this ledger has parted from it.

        Each block names the one before, so it is enough that they agree where the shorter one ends.
        """
        with self._writing() as database:
            checksums = {row[0]: row[1] for table, row in _readable_rows(earlier) if table == "ledger"}
            end = min(_height(database), max(checksums, default=0))
            own = database.execute("SELECT checksum FROM ledger WHERE height = ?", (end,)).fetchall()
            if not end or own == [(checksums.get(end),)]:
                cast_suspicion(self._path)
                self.suspect = True
                blocks = (row for table, row in _readable_rows(earlier) if table == "ledger")
                database.executemany("INSERT OR IGNORE INTO ledger VALUES (?, ?, ?)", blocks)

    def truncate(self, from_height: int) -> None:
        with self._writing() as database:
            database.execute("DELETE FROM ledger WHERE height >= ?", (from_height,))

    def put(self, name: str, value: bytes) -> None:
        with self._writing() as database:
            _put(database, name.encode(), value)

    def get(self, name: str) -> bytes | None:
        key, query = name.encode(), "SELECT checksum, value FROM named WHERE name = ?"
        rows = self._read(lambda database: database.execute(query, (key,)).fetchall())
        return self._checked(key, *rows[0]) if rows else None

    def close(self) -> None:
        with self._write_lock, self._read_lock:
            self._reader.close()
            self._writer.close()

    def _connect(self) -> None:
        """Two connections, so that a read never waits for a write's fsync."""
        options, self._unlocked = _untouching(self._path) if self._readonly else ("mode=rwc", [])
        self._stamps = _stamps(self._unlocked)
        with _private_copy(self._path) if _NO_LOCKS in options else nullcontext(self._path) as path:
            self._writer, self._reader = (_connection(path, options) for _ in range(2))

    def _prepare(self) -> bool:
        """Lay the database out if it is empty. Returns whether it was."""
        with self._plain_errors():
            created = self._format(self._writer) == 0
            self._writer.executescript(_WRITER_SETTINGS + (_SCHEMA if created else ""))
        self.suspect = not self._looks_sound()
        return created

    def _format(self, database: sqlite3.Connection) -> int:
        found: int = database.execute("PRAGMA user_version").fetchone()[0]
        if found < 0 or (found and (found ^ FORMAT).bit_count() == 1):
            raise self._damage(f"{self._path} is damaged (its format number is {found})")
        if found not in (0, FORMAT):
            raise UserError(
                f"{self._path} has format {found} and this swarmgrad reads {FORMAT}: "
                "upgrade swarmgrad or choose another directory"
            )
        return found

    def _check(self, database: sqlite3.Connection, scope: str) -> None:
        self._format(database)
        sound = database.execute(f"PRAGMA quick_check({scope})").fetchall() == [("ok",)]
        # A damaged definition may still parse, and hide every row.
        if not sound or tuple(sql for (sql,) in database.execute("SELECT sql FROM sqlite_master")) != _TABLES:
            raise Invalid(f"{self._path} is damaged")
        database.execute("SELECT height, checksum, value FROM ledger LIMIT 1").fetchall()
        # Damage to a name would make a saved vote look as if it had never been cast.
        for row in database.execute("SELECT name, checksum, value FROM named").fetchall():
            if not _is_cache(row[0]):
                self._checked(*row)

    def _looks_sound(self) -> bool:
        """The mark is used up. If a crash cuts the full check short, the damage will leave another."""
        mark = _beside(self._path, SUSPECT)
        with suppress(Invalid):
            if not mark.exists() and (height := self.height()) > RECENT:
                return bool(self.records(height + 1 - RECENT, RECENT))
        mark.unlink(missing_ok=True)
        return False

    def _damage(self, description: str) -> Invalid:
        if not self._readonly:
            cast_suspicion(self._path)
        return Invalid(description)

    def _checked(self, key: object, checksum: object, value: object) -> bytes:
        if isinstance(value, bytes) and _is_sound(key, checksum, value):
            return value
        raise self._damage(f"record {key!r:.40} in {self._path} is damaged")

    def _read(self, query: Callable[[sqlite3.Connection], Result]) -> Result:
        """A reader without locks gets garbage once a peer has started and written, so it begins again."""
        with self._read_lock:
            while True:
                try:
                    with self._plain_errors(), self._reader:
                        self._reader.execute("BEGIN")
                        result = _outlasting_races(partial(query, self._reader))
                    if self._is_current():
                        return result
                except (Invalid, OSError):
                    if self._is_current():
                        raise
                with self._plain_errors():
                    outdated = self._reader, self._writer
                    self._connect()
                    for connection in outdated:
                        connection.close()

    def _is_current(self) -> bool:
        return _stamps(self._unlocked) == self._stamps

    @contextmanager
    def _writing(self) -> Iterator[sqlite3.Connection]:
        with self._write_lock, self._plain_errors(), self._writer:
            self._writer.execute("BEGIN IMMEDIATE")
            yield self._writer

    @contextmanager
    def _plain_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.ProgrammingError:
            raise
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            primary_code = getattr(error, "sqlite_errorcode", 0) & 0xFF
            if primary_code == sqlite3.SQLITE_IOERR and not self._readonly:
                _try_writing(self._path.parent)
            if primary_code in _ERRNO_OF:
                raise OSError(_ERRNO_OF[primary_code], str(error), str(self._path)) from error
            raise self._damage(f"{self._path} is damaged ({str(error)!r:.80})") from error


def _try_writing(directory: Path) -> None:
    """Raises the true error. SQLite hides a quota, or no room for its index of the log, in an I/O error."""
    with tempfile.TemporaryFile(dir=directory) as file:
        file.write(os.urandom(_TRIAL_BYTES))


def _forbids_writing(path: Path) -> bool:
    """SQLite takes a file with an unknown write version for a read-only one."""
    with suppress(FileNotFoundError), path.open("rb") as file:
        file.seek(_WRITE_VERSION_AT)
        return int.from_bytes(file.read(1)) > _LAST_WRITE_VERSION
    return False


def cast_suspicion(path: Path) -> None:
    """Have the next start check the whole database."""
    with suppress(OSError):
        _beside(path, SUSPECT).touch()


def _readable_rows(path: Path) -> Iterator[tuple[str, Any]]:
    with (
        suppress(sqlite3.DatabaseError, UnicodeDecodeError),
        closing(_connection(path, _untouching(path)[0])) as database,
    ):
        yield from (("named", row) for row in _sound(database, "SELECT * FROM named") if _is_cache(row[0]))
        for row in _sound(database, "SELECT * FROM named WHERE name = ?", LOWEST_LOSS.encode()):
            yield "named", row
        yield from (("ledger", row) for row in _sound_blocks(database))


def _sound(database: sqlite3.Connection, query: str, *arguments: int | bytes) -> list[Any]:
    with suppress(sqlite3.DatabaseError, UnicodeDecodeError):
        return [row for row in database.execute(query, arguments) if _is_sound(*row)]
    return []


def _sound_blocks(database: sqlite3.Connection) -> Iterator[Any]:
    """Each is looked up by itself, since a damaged page would end a scan."""
    height = last = 0
    while height < _MAX_INTEGER // 4:
        # Pruning leaves long holes, and damage may hide where one ends.
        height += 1 + (height - last) // RECENT
        for row in _sound(database, "SELECT * FROM ledger WHERE height >= ? LIMIT 1", height):
            for skipped in range(max(last, row[0] - RECENT) + 1, row[0]):
                yield from _sound(database, "SELECT * FROM ledger WHERE height = ?", skipped)
            yield row
            height = last = max(height, row[0])


def _beside(path: Path, suffix: str) -> Path:
    return path.with_name(path.name + suffix)


def _untouching(path: Path) -> tuple[str, list[Path]]:
    """A reader's options, and the files that SQLite then takes no lock on and expects never to change.

    Even with `mode=ro`, SQLite creates and writes a log's index file unless told otherwise.
    """
    log, size = _beside(path, "-wal"), None
    with suppress(FileNotFoundError):
        size = log.stat().st_size
    # A power cut can leave a log with only its header, on which a reader that may not write spins in vain.
    if size in (None, _LOG_HEADER_BYTES):
        return "mode=ro&immutable=1", [path]
    if _beside(path, "-shm").exists():
        return "mode=ro&readonly_shm=1", []
    return f"mode=ro&{_NO_LOCKS}", [path, log]


@contextmanager
def _private_copy(path: Path) -> Iterator[Path]:
    """Without locks, SQLite deletes a log with no commit as it closes, even if a peer has begun to write it.

    A connection keeps the copy open after it has lost its name.
    """
    with tempfile.TemporaryDirectory() as folder:
        copy = Path(folder, path.name)
        with suppress(FileNotFoundError):  # A peer that was stopping has moved it into the database.
            shutil.copyfile(_beside(path, "-wal"), _beside(copy, "-wal"))
        yield shutil.copyfile(path, copy)


def _stamps(paths: list[Path]) -> list[tuple[int, int]]:
    with suppress(FileNotFoundError):
        return [(status.st_mtime_ns, status.st_size) for status in map(Path.stat, paths)]
    return []


def _connection(path: Path, options: str) -> sqlite3.Connection:
    uri = f"{path.resolve().as_uri()}?{options}"
    connection = sqlite3.connect(uri, uri=True, isolation_level=None, check_same_thread=False)
    try:
        if _NO_LOCKS in options:
            connection.execute("PRAGMA locking_mode = EXCLUSIVE")  # Keeps the log's index in memory.
        _outlasting_races(partial(connection.execute, f"PRAGMA cache_size = -{_CACHE_KIB}"))
    except BaseException:
        connection.close()
        raise
    return connection


def _outlasting_races(read: Callable[[], Result]) -> Result:
    """A reader that may not write the log's index is refused if it meets a writer's change half made."""
    for _ in range(_RACE_TRIES):
        try:
            return read()
        except sqlite3.OperationalError as error:
            if getattr(error, "sqlite_errorcode", 0) not in _RACES:
                raise
        time.sleep(_RACE_PAUSE_SECONDS)
    return read()


def _height(database: sqlite3.Connection) -> int:
    return database.execute("SELECT max(height) FROM ledger").fetchone()[0] or 0


def _boundary(database: sqlite3.Connection) -> tuple[int, int]:
    """The first height of the unbroken ledger, and how many records were kept before it.

    Without a sound record of that, all that is missing counts as damage.
    """
    rows = database.execute("SELECT name, checksum, value FROM named WHERE name = ?", (_FIRST,)).fetchall()
    return _BOUNDARY.unpack(rows[0][2]) if rows and _is_sound(*rows[0]) else (1, 0)


def _first(database: sqlite3.Connection) -> int:
    return _boundary(database)[0]


def _heights_below(database: sqlite3.Connection, first: int) -> list[int]:
    query = "SELECT height FROM ledger WHERE height < ? ORDER BY height"
    return [height for (height,) in database.execute(query, (first,))]


def _set_first(database: sqlite3.Connection, first: int) -> None:
    _put(database, _FIRST, _BOUNDARY.pack(first, len(_heights_below(database, first))))


def _insert(database: sqlite3.Connection, first_height: int, records: Iterable[bytes]) -> None:
    rows = (_row(height, record) for height, record in enumerate(records, first_height))
    database.executemany("INSERT OR REPLACE INTO ledger VALUES (?, ?, ?)", rows)


def _put(database: sqlite3.Connection, name: bytes, value: bytes) -> None:
    database.execute("INSERT OR REPLACE INTO named VALUES (?, ?, ?)", _row(name, value))


def _is_cache(name: object) -> bool:
    return isinstance(name, bytes) and name.startswith(CACHE.encode())


def _is_sound(key: object, checksum: object, value: object) -> bool:
    return isinstance(key, int | bytes) and isinstance(value, bytes) and _row(key, value)[1] == checksum


def _row(key: int | bytes, value: bytes) -> tuple[int | bytes, bytes, bytes]:
    return key, derive("stored record", key, value), value
