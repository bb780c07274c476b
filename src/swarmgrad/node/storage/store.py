"""Everything that a peer keeps on disk: records in SQLite, and tensors in pack files."""

from collections.abc import Callable, Collection, Container, Iterable
from contextlib import ExitStack, suppress
from pathlib import Path

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.storage.files import disk_errors, lock_directory, sync_directory
from swarmgrad.node.storage.mapped import Mapper
from swarmgrad.node.storage.packs import Packs
from swarmgrad.node.storage.pruning import mark_pruned
from swarmgrad.node.storage.records import CACHE, Records
from swarmgrad.node.storage.rescue import open_or_rescue

DATABASE = "ledger.sqlite"
EARLIER = "earlier"
"""The folder that keeps the runs which a peer has left."""
READY = ".successor"
"""The folder of a run that is about to take the present one's place."""
_OWN_FILES = {
    "key", "run.bin", "settings.json", "events.jsonl", "events.jsonl.1", "losses.jsonl", "pid", "trouble",
    "usage.json", "code", "joined", "answers.json", "bookmark", "task-times.json", "invitations.json",
    "answered", "unanswered",
}  # fmt: skip
"""Those at the top of a folder, besides the database's."""


class Store:
    """Blocking calls, safe from several threads.

    A write that raises `DiskError` leaves the store consistent and may be repeated. A damaged record
    raises `Invalid`. A read-only store sees the packs that existed when it was opened.
    """

    suspect = True
    """Every record is worth checking: the ledger is short, or has shown damage."""
    gaps: tuple[int, ...] = ()
    """Damaged heights, ascending. The ledger seems to end before the first, until that is written again."""

    @disk_errors()
    def __init__(
        self,
        directory: Path,
        readonly: bool = False,
        mapped_bytes: int = 0,
        *,
        every_page: bool = True,
    ) -> None:
        """`mapped_bytes` of the disk are set aside for the model's arrays."""
        self._directory = directory
        self.mapper = Mapper(directory, mapped_bytes)
        self._readonly = readonly
        database, packs = directory / DATABASE, directory / "packs"
        with ExitStack() as opened:
            if readonly:
                if not database.exists():
                    raise UserError(f"{directory} holds no {DATABASE}: give the directory of a peer")
                self._records = Records(database, readonly=True, every_page=every_page)
            else:
                _make_directory(packs)
                # Two processes that shared a store would vote twice and sweep away each other's packs.
                taken = f"another peer is using {directory}: stop it or choose another directory"
                opened.enter_context(lock_directory(packs, taken))
                self._records = open_or_rescue(database)
            opened.callback(self._records.close)
            self._packs = Packs(packs, readonly)
            opened.callback(self._packs.delete_spares)
            self._opened = opened.pop_all()
        self.suspect, self.created = self._records.suspect, self._records.created
        """The database was absent, or was damaged and has been moved aside: past votes are unknown."""

    def append(self, height: int, record: bytes) -> None:
        """Durable on return. Heights count from 1 without gaps, and writing one again replaces it."""
        self.append_many(height, [record])

    @disk_errors()
    def append_many(self, first_height: int, records: Iterable[bytes]) -> None:
        """All or nothing, under one fsync."""
        self._require_writable()
        rows = list(records)
        self._records.append_many(first_height, rows)
        self._fill(range(first_height, first_height + len(rows)))

    @disk_errors()
    def begin_at(self, first_height: int, records: Collection[bytes] = ()) -> None:
        """Make this the start of the unbroken ledger, under one fsync. Sound earlier records are kept."""
        self._require_writable()
        self._records.begin_at(first_height, records)
        if self.gaps:
            self._records.prune(first_height, set(self._records.kept()).difference(self.gaps))
        self._fill(range(first_height + len(records)))

    @disk_errors()
    def prune(self, below: int, kept: Collection[int] = ()) -> None:
        """Delete the earlier records but for those that are `kept`. All or nothing."""
        self._require_writable()
        self._records.prune(below, kept)

    @disk_errors()
    def compact(self) -> None:
        self._require_writable()
        self._records.compact()

    def fold_log(self) -> None:
        """Call as a peer stops. One flipped bit in SQLite's log would take all the later blocks in it."""
        with suppress(OSError, Invalid):
            self._records.fold_log()

    @disk_errors()
    def first(self) -> int:
        """Where the unbroken ledger starts. A missing record before it is pruned, and a later one is lost."""
        return self._records.first()

    @disk_errors()
    def kept(self) -> list[int]:
        """The heights of the records before `first`, ascending."""
        return self._records.kept()

    @disk_errors()
    def has_all_kept(self) -> bool:
        return self._records.has_all_kept()

    def _fill(self, heights: range) -> None:
        self.gaps = tuple(height for height in self.gaps if height not in heights)

    def _before_gap(self, start: int, count: int) -> int:
        """How many of so many records from `start` on come before the first gap."""
        return max(0, min(count, gaps[0] - start)) if (gaps := self.gaps) else count

    @disk_errors()
    def height(self) -> int:
        return self._before_gap(1, self._records.height())

    @disk_errors()
    def records(self, start: int, limit: int) -> list[bytes]:
        """They end before the first that is pruned."""
        return self._records.records(start, self._before_gap(start, limit))

    @disk_errors()
    def sound_heights(self) -> set[int]:
        return self._records.sound_heights()

    @disk_errors()
    def truncate(self, from_height: int) -> None:
        self._require_writable()
        self._records.truncate(from_height)

    @disk_errors()
    def put(self, name: str, value: bytes) -> None:
        """Durable on return."""
        self._require_writable()
        # The cache from beyond a gap is all that lets a reader pass it.
        if not (self.gaps and name.startswith(CACHE)):
            self._records.put(name, value)

    @disk_errors()
    def get(self, name: str) -> bytes | None:
        return self._records.get(name)

    @disk_errors()
    def write_pack(self, kind: str, number: int, blobs: Iterable[Blob]) -> None:
        """After a power cut the pack is whole or absent, and if this returned, whole."""
        self._require_writable()
        self._packs.write(kind, number, blobs)

    @disk_errors()
    def read(self, digest: bytes) -> Blob | None:
        """A verified copy from any pack, or None."""
        return self._packs.read(digest)

    def has(self, digest: bytes) -> bool:
        """Whether a pack lists `digest`, other than copies whose last read has failed. No I/O."""
        return self._packs.has(digest)

    def packs(self, kind: str) -> list[tuple[int, int]]:
        """Each number, ascending, with the bytes of all its packs."""
        return self._packs.sizes(kind)

    def unread_packs(self, kind: str) -> set[int]:
        """The numbers that `packs` leaves out since a file could not be read, although it may be sound."""
        return self._packs.unread(kind)

    def pack_digests(self, kind: str, number: int) -> list[bytes]:
        """Each digest once. Those of one pack are in the order written."""
        return self._packs.digests(kind, number)

    @disk_errors()
    def delete_packs(self, kind: str, below: int, kept: Container[int] = ()) -> None:
        self._require_writable()
        mark_pruned(self._directory / DATABASE, kind, below)
        self._packs.delete(kind, below, kept)

    def menders(self) -> list[tuple[int, Callable[[], bool]]]:
        """For each pack, newest first: its size, and a call that mends it and tells if it was damaged."""
        self._require_writable()
        return [(size, disk_errors()(mend)) for size, mend in self._packs.menders()]

    @disk_errors()
    def check_again(self) -> int:
        """Only the packs of which a read has failed. Returns how many were damaged."""
        self._require_writable()
        return self._packs.check_again()

    @property
    def surprises(self) -> tuple[int, int]:
        """How often a blob has turned out to be lacking, and how often one could be read after all."""
        return self._packs.losses, self._packs.returns

    def size(self) -> int:
        """Bytes on disk, with the log beside the store, earlier runs, and the room for mapped arrays."""
        others = ledger_bytes(self._directory) + earlier_bytes(self._directory)
        return self._packs.size() + self.mapper.limit + others

    def close(self) -> None:
        self._opened.close()

    def _require_writable(self) -> None:
        if self._readonly:
            raise PermissionError(f"{self._directory} was opened for reading only")


def file_bytes(directory: Path, pattern: str) -> int:
    return _total_bytes(directory.glob(pattern))


def _total_bytes(paths: Iterable[Path]) -> int:
    """What cannot be read just now is left out. No peer should stop over a measurement."""
    total = 0
    with suppress(OSError):
        for path in paths:
            with suppress(OSError):
                total += path.stat().st_size if path.is_file() else 0
    return total


def ledger_bytes(directory: Path) -> int:
    """With the log and the peer's other files. Whatever its owner keeps there must cost it no history."""
    paths = directory.glob("*")
    return _total_bytes(path for path in paths if path.name in _OWN_FILES or path.name.startswith(DATABASE))


def earlier_bytes(directory: Path) -> int:
    """The ledgers and packs of the runs that a folder has left. Their shards are data, and count apart."""
    return sum(ledger_bytes(each) + file_bytes(each, "packs/*") for each in folders_of_runs(directory)[1:])


def folders_of_runs(directory: Path) -> list[Path]:
    """For measuring: the folder itself, and those of its earlier runs if they can be listed just now."""
    with suppress(OSError):
        return [directory, *directory.glob(f"{EARLIER}/*")]
    return [directory]


def _make_directory(directory: Path) -> None:
    """Like `mkdir -p`, but the new names survive a power cut."""
    if not directory.is_dir():
        _make_directory(directory.parent)
        directory.mkdir(exist_ok=True)
        sync_directory(directory.parent)
