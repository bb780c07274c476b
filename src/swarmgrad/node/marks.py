"""Whether a peer's folder is known to hold its latest vote. This is the only place that decides it.

A restored disk has the same bytes as one that was never touched, so a folder cannot vouch for itself. Each
vote is marked twice before it leaves: beside the database, which shows a ledger that was lost, damaged or
made for another key, and outside the disk, which shows a restore. Without the outer mark, as after a reboot,
the folder is unproven, and only other voters or its owner can speak for it.
"""

import dataclasses
import errno
import fcntl
import os
import stat
import struct
import tempfile
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

import msgspec
import psutil
from msgspec.structs import replace

from swarmgrad.crypto.hashing import derive
from swarmgrad.crypto.keys import Verifier
from swarmgrad.errors import DiskError, Invalid, UserError
from swarmgrad.node.compute.history import WAL_RECORD, is_of_another_run, remember
from swarmgrad.node.home import Home
from swarmgrad.node.sectors import read_despite_errors, read_or_ask_for_repair, read_whole
from swarmgrad.node.storage.files import disk_errors, sync, sync_directory, write_durably
from swarmgrad.node.storage.mounts import IN_MEMORY, file_system
from swarmgrad.node.storage.store import DATABASE, Store
from swarmgrad.protocol.core_jobs import ANY_HEIGHT, WalRecord
from swarmgrad.protocol.sync.memory import Memory
from swarmgrad.protocol.types.records import encode, parse
from swarmgrad.protocol.types.run import Run

INNER = f"{DATABASE}.mark"
"""It goes wherever the database goes."""
RETIRED = f"{DATABASE}.retired"
"""It names the original, so that a copy can tell that it is one. Whoever retires a folder may not see its
peer's outer mark, as with sudo."""
INODE = f"{DATABASE}.inode"
"""That of the inner mark, and its own. A backup keeps this note, and gives the mark another inode."""
NOTE_SECONDS = 10.0
"""A voter replaces the note so often, so that an older one shows even if it is written into the same file."""
_GET_GENERATION = 0x80087601
"""Linux's FS_IOC_GETVERSION."""
_POSITION = struct.Struct("<4q")
"""The inner mark is smaller than a sector and of one size, so it is rewritten in place and needs no room."""
ORPHAN_SECONDS = 3600
"""An outer mark whose folder has gone is kept for this long, since a restore may be under way."""
_MEMORY = Path("/dev/shm")
_SPARE_MEMORIES = Path("/run/lock"), Path("/tmp")


class NoPlaceForMarks(DiskError):
    """No outer mark can be written. A vote without one would make the next start doubt the folder."""

    @property
    def is_full(self) -> bool:
        return False  # Deleting the peer's old steps would make no room there.

    @property
    def remedy(self) -> str:
        action = "delete it" if self.errno == errno.EPERM else super().remedy
        if self.errno == errno.ENOSPC:
            action = "free some space there"
        return f"a peer notes each vote in that folder, so {action}"


class Vote(NamedTuple):
    """How far a voter has come. It only grows."""

    height: int = 0
    round: int = 0
    prevoted: int = -1
    precommitted: int = -1

    @classmethod
    def of(cls, record: WalRecord) -> "Vote":
        return cls(record.height, record.round, record.prevoted, record.precommitted)


class _Outer(NamedTuple):
    vote: Vote
    folder: tuple[int, int]
    """The device and the inode, which tell the folder from a copy beside it. See `Marks.set_aside`."""
    path: bytes
    unproven_through: int
    """Up to this height another copy may have voted."""


_OUTER, _RECORD = msgspec.msgpack.Decoder(_Outer), msgspec.msgpack.Decoder(WalRecord)


def machines_place() -> Path:
    """A folder of this user's that no backup holds and no reboot keeps."""
    if _MEMORY.is_dir():
        return _MEMORY / f"swarmgrad-{os.getuid()}"
    return Path(tempfile.gettempdir(), f"swarmgrad-{os.getuid()}-{psutil.boot_time():.0f}")


def spare_places() -> list[Path]:
    """Another such folder, if there is one. systemd empties the first at a user's last logout."""
    usable = (top for top in _SPARE_MEMORIES if os.access(top, os.W_OK) and file_system(top) in IN_MEMORY)
    return [top / f"swarmgrad-{os.getuid()}" for top in usable][:1]


def check_room() -> None:
    """Raise `NoPlaceForMarks` now, and not after a long founding."""
    trials = [place / f"trial-{os.getpid()}" for place in (machines_place(), *spare_places())]
    _write_outers(trials, _Outer(Vote(), (0, 0), b"", ANY_HEIGHT))
    for path in filter(_read_outer, trials):
        path.unlink()


class Marks:
    """The marks of one key in one run. `place` holds the outer one, and is the machine's by default."""

    def __init__(self, home: Home, run_id: bytes, place: Path | None = None) -> None:
        self._home, self._run_id, self._place = home, run_id, place
        self._name = _name(run_id, home.identity().key)
        places = [place] if place else [machines_place(), *spare_places()]
        self.outers = [folder / self._name[:16].hex() for folder in places]
        self._vote, self._unproven_through = Vote(), ANY_HEIGHT
        self._noted_at = time.monotonic()

    def begin(self, folder: Path) -> None:
        """Bind the new, empty ledger in `folder` to this key and run."""
        self._write_inner(folder, Vote())

    def vouch(self, blocks: int = 0) -> None:
        """For a caller who knows that no copy has voted after so many blocks, as in a new run."""
        self._unproven_through = blocks
        self._write_outer()

    @disk_errors()
    def last_vote(self, read: Callable[[Path], bytes] = read_despite_errors) -> Vote | None:
        """By the inner mark, if that is sound and is this key's."""
        with suppress(FileNotFoundError, struct.error):
            mark = read(self._home.path / INNER)
            vote = Vote(*_POSITION.unpack_from(mark))
            return vote if mark == self._inner(vote) else None
        return None

    @property
    def voted_at(self) -> float:
        """When this folder last voted, in seconds since 1970, or 0."""
        vote = self.last_vote()
        return (self._home.path / INNER).stat().st_mtime if vote and vote.height else 0

    def _claim(self) -> None:
        """Keep every other process of this user from running this key in this run, until this one ends."""
        for place in machines_place(), *spare_places():
            try:
                fcntl.lockf(_claims(place), fcntl.LOCK_EX | fcntl.LOCK_NB, 1, int.from_bytes(self._name[:7]))
            except BlockingIOError:
                raise UserError(
                    "a copy of this folder is running on this machine, and its key must not vote twice: "
                    "stop that peer, or go on with it"
                ) from None
            except OSError:
                continue

    def refuse_if_retired(self) -> None:
        """If retired originals vouched for each other, they would take saved steps again."""
        with suppress(FileNotFoundError):
            if read_whole(self._home.path / RETIRED) == self._original:
                raise UserError(
                    f"{self._home.path} was retired: go on with its copy, or if no copy has ever run, "
                    "join here with --moved"
                )

    def recall(self, store: Store, run: Run, verifier: Verifier) -> Memory:
        """What a starting peer knows, and how far it may trust that."""
        self._claim()
        for run_id in run.origin.lineage if run.origin else ():
            # The swap may not have seen these marks, as with sudo.
            Marks(self._home, run_id, self._place).set_aside()
        record = WalRecord(0)
        with suppress(Invalid):
            record = parse(_RECORD, store.get(WAL_RECORD) or encode(record))
        inner, self._vote = self.last_vote(read_or_ask_for_repair), Vote.of(record)
        if inner is None and is_of_another_run(store, self._run_id, verifier):
            raise UserError(
                f"{self._home.run_file} is damaged, or is not this ledger's: copy another member's"
            )
        outer = self._outer
        if inner is None or self._vote < max(inner, outer.vote if outer else inner):
            # On disk, since a reboot would take the outer mark's evidence away.
            store.put(WAL_RECORD, encode(replace(record, doubt=ANY_HEIGHT)))
        if outer:
            # Resuming must not lower it, or the same backup would pass if it were restored again.
            self._vote = max(self._vote, outer.vote)
        memory = remember(store, run, self._run_id, verifier)
        height = max(memory.view.height, memory.gaps.end + 1)
        proven = outer and outer.folder == self._folder and outer.unproven_through < height
        for path in self.outers:
            _sweep(path.parent)
        unproven = not proven or (self._home.path / RETIRED).exists()
        return dataclasses.replace(memory, unproven=unproven, copied=unproven and self.is_copy)

    def resumed(self, unproven_through: int) -> None:
        """Call before the first vote, with the last height at which another copy may have voted."""
        self._unproven_through = unproven_through
        with suppress(DiskError):  # The first vote tries again, and does not leave until that succeeds.
            self._prove()
        self._renew_note()

    def _renew_note(self) -> None:
        self._noted_at = time.monotonic()
        with suppress(OSError):
            _note_inode(self._home.path)

    def voted(self, record: WalRecord) -> None:
        """Call once `record` is durable, and before its vote leaves."""
        self._vote = Vote.of(record)
        self._write_inner(self._home.path, self._vote)
        self._prove()
        if time.monotonic() >= self._noted_at + NOTE_SECONDS and not self.is_copy:
            self._renew_note()

    def _prove(self) -> None:
        self._write_outer()
        if self._unproven_through != ANY_HEIGHT:
            with disk_errors():
                (self._home.path / RETIRED).unlink(missing_ok=True)

    @disk_errors()
    def forfeit(self) -> None:
        """This key has voted elsewhere, so the next start counts the folder as lost."""
        (self._home.path / INNER).unlink(missing_ok=True)
        sync_directory(self._home.path)

    @disk_errors()
    def retire(self, folder: Path) -> None:
        """A copy is to go on elsewhere, and there the ledger in `folder` counts as any other copy."""
        if (folder / INNER).exists() and not (folder / INODE).exists():
            _note_inode(folder)
        write_durably(folder / RETIRED, self._original)
        self.disown()

    def disown(self) -> None:
        """The outer mark is to vouch for no folder."""
        self._amend(lambda mark: mark._replace(unproven_through=ANY_HEIGHT))

    @property
    def is_behind(self) -> bool:
        """Whether the outer mark shows a later vote than the inner."""
        inner, outer = self.last_vote(), self._outer
        return inner is not None and outer is not None and inner < outer.vote

    @property
    def is_copy(self) -> bool:
        """Whether the folder was restored or moved. A disk's image does not show that.

        A move is no exception, since what was packed for it can be unpacked again at any later time.
        """
        folder = self._home.path
        with suppress(OSError):
            mark = _inode(folder / INNER)  # An earlier release noted only this.
            return (folder / INODE).read_bytes() not in (mark, mark + _inode(folder / INODE))
        return False

    @property
    def is_outdated(self) -> bool:
        """Whether the key may have gone on without this folder's ledger, by the outer mark."""
        if (outer := self._outer) is None:
            return False
        return outer.folder != self._folder or self.last_vote() is None or self.is_behind

    def set_aside(self) -> None:
        """The folder leaves this run. Its backup has the same last vote, so the mark must fit no folder."""
        self._rebind(self._folder, self._aside)

    def take_up(self) -> None:
        """The folder is in this run now, and if it was before, as proven as it was then."""
        self._rebind(self._aside, self._folder)

    def _rebind(self, old: tuple[int, int], new: tuple[int, int]) -> None:
        self._amend(lambda mark: mark._replace(folder=new) if mark.folder == old else mark)

    def _amend(self, change: Callable[[_Outer], _Outer]) -> None:
        for path in self.outers:
            if mark := _read_outer(path):
                _write_outers([path], change(mark))

    @property
    def _outer(self) -> _Outer | None:
        return max(filter(None, map(_read_outer, self.outers)), key=lambda mark: mark.vote, default=None)

    @property
    def _aside(self) -> tuple[int, int]:
        device, inode = self._folder
        return ~device, inode

    @property
    def _folder(self) -> tuple[int, int]:
        status = self._home.path.stat()
        return status.st_dev, status.st_ino

    @property
    def _original(self) -> bytes:
        """Two inodes, so that no copy has them by chance. A device's number may change at a reboot."""
        return _inode(self._home.path) + _inode(self._home.key_file)

    def _inner(self, vote: Vote) -> bytes:
        return _marked(self._name, _POSITION.pack(*vote))

    @disk_errors()
    def _write_inner(self, folder: Path, vote: Vote) -> None:
        new = not (path := folder / INNER).exists()
        with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o644), "wb") as file:
            file.write(self._inner(vote))
            file.truncate()
            file.flush()
            sync(file.fileno())
        if new:
            sync_directory(folder)
            _note_inode(folder)

    def _write_outer(self) -> None:
        mark = _Outer(self._vote, self._folder, bytes(self._home.path.absolute()), self._unproven_through)
        _write_outers(self.outers, mark)


def _inode(path: Path) -> bytes:
    """With its generation, if the disk keeps one. A restored file often gets a deleted one's number."""
    descriptor, generation = os.open(path, os.O_RDONLY), bytearray(8)
    try:
        with suppress(OSError):
            fcntl.ioctl(descriptor, _GET_GENERATION, generation)
        return struct.pack("<Q", os.fstat(descriptor).st_ino) + generation
    finally:
        os.close(descriptor)


@disk_errors()
def _note_inode(folder: Path) -> None:
    (draft := folder / f".{INODE}.partial").unlink(missing_ok=True)
    with draft.open("xb") as file:
        file.write(_inode(folder / INNER) + _inode(draft))
        file.flush()
        sync(file.fileno())
    draft.replace(folder / INODE)
    sync_directory(folder)


def _name(run_id: bytes, key: bytes) -> bytes:
    return derive("mark", run_id, key)


def _marked(name: bytes, position: bytes) -> bytes:
    return position + derive("marked vote", name, position)


def is_marked_for(home: Home) -> Callable[[bytes], bool] | None:
    """Tells whether the inner mark is a given key's. None without such a mark."""
    if not (path := home.path / INNER).exists():
        return None
    mark, run_id = read_despite_errors(path), home.run_blob().digest
    return lambda key: mark == _marked(_name(run_id, key), mark[: _POSITION.size])


def folders_of(run_id: bytes, key: bytes) -> list[Path]:
    """Where this user has had that member of that run, since this machine's last boot."""
    marks = (
        _read_outer(place / _name(run_id, key)[:16].hex()) for place in (machines_place(), *spare_places())
    )
    return [Path(os.fsdecode(mark.path)) for mark in marks if mark]


@cache
def _claims(place: Path) -> int:
    """An empty file, of which each running peer locks one byte. Closing it would release that."""
    folder = place.with_name(f"{place.name}-running")
    folder.mkdir(0o700, exist_ok=True)
    if not _is_private(folder):
        raise PermissionError(folder)
    return os.open(folder / "keys", os.O_RDWR | os.O_CREAT, 0o600)


def _write_outers(paths: Sequence[Path], mark: _Outer) -> None:
    """One copy is enough. If none can be written, the error names the first place."""
    failures = []
    for path in paths:
        try:
            _write_outer(path, msgspec.msgpack.encode(mark))
        except OSError as error:
            if _read_outer(path):  # An outdated mark would vouch for an old copy.
                with disk_errors():
                    path.unlink()
            failures.append(NoPlaceForMarks(error.errno, error.strerror, str(path.parent)))
    if len(failures) == len(paths):
        raise failures[0]


def _write_outer(path: Path, mark: bytes) -> None:
    path.parent.mkdir(0o700, exist_ok=True)
    if not _is_private(path.parent):
        raise OSError(errno.EPERM, "Other users control this folder")
    draft = path.with_suffix(f".{os.getpid()}")
    try:
        draft.write_bytes(mark)
        draft.replace(path)
    except OSError:
        draft.unlink(missing_ok=True)
        if not path.exists():
            raise
        with path.open("r+b") as file:  # This needs no room, but a reader may see half of it.
            file.write(mark)
            file.truncate()


def _sweep(place: Path) -> None:
    with suppress(OSError):
        for path in place.iterdir() if _is_private(place) else ():
            old = path.stat().st_mtime < time.time() - ORPHAN_SECONDS
            if old and not ((mark := _read_outer(path)) and os.path.exists(mark.path)):
                path.unlink()


def _read_outer(path: Path) -> _Outer | None:
    with suppress(OSError, Invalid):
        return parse(_OUTER, path.read_bytes()) if _is_private(path.parent) else None
    return None


def _is_private(folder: Path) -> bool:
    """Anybody may make a folder of that name first, and could then forge a mark or take one back."""
    with suppress(OSError):
        status = folder.lstat()
        return stat.S_ISDIR(status.st_mode) and status.st_uid == os.getuid() and not status.st_mode & 0o077
    return False
