"""The training data on a peer's disk: checked at every read, and never more than the volunteer allows."""

import threading
import time
from collections import OrderedDict
from collections.abc import Callable, Collection, Iterable, Iterator
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import cached_property
from pathlib import Path

from swarmgrad.crypto import merkle
from swarmgrad.crypto.hashing import Blob, Buffer, digest
from swarmgrad.errors import UserError
from swarmgrad.node.sectors import listing
from swarmgrad.node.storage.borrowed import Borrowed
from swarmgrad.node.storage.files import disk_errors, write_whole
from swarmgrad.protocol import core_jobs
from swarmgrad.protocol.types.run import MAX_BATCH_BYTES, TaskSpec
from swarmgrad.tasks.base import Machine, Task
from swarmgrad.tasks.custom.files import Stamp, stamp
from swarmgrad.tasks.registry import load_task

BLOCK_BYTES = 4096
"""A file takes whole blocks of the disk."""
RECENT_BATCHES, RECENT_BYTES = 16, 4 * MAX_BATCH_BYTES
LATE_SECONDS = 0.5
STARVED_SECONDS = 120.0
DRAFT = ".partial"
"""One name for all writes, so that crashes leave no litter."""
DOUBTED = ".doubted"
"""An empty file of this suffix stands beside a shard whose last read failed, or found it damaged."""
SHED = ".shed"
"""An empty file, by which the owner allows one start to delete even last copies to get within the limit."""


def is_right(name: bytes, data: Buffer) -> bool:
    part = merkle.part_named(name)
    return (part is not None and merkle.is_part(part, data)) or digest(data) == name


def footprint(size: int) -> int:
    return -(-size // BLOCK_BYTES) * BLOCK_BYTES


def room_for(files: Iterable[Path]) -> int:
    """The limit under which a shelf can keep all these files."""
    return sum(footprint(path.stat().st_size) for path in files)


def shelved_bytes(folder: Path, task: TaskSpec) -> int:
    """The room that the shards of this data take now."""
    return room_for(filter(Path.exists, (folder / name.hex() for name in {*task.shard_names})))


class Shelf:
    """Each file is named by a digest, or as a part of the dataset's tree. Safe from several threads."""

    def __init__(
        self,
        folder: Path,
        request: Callable[[bytes], None] | None = None,
        limit: int | None = None,
        shared: TaskSpec | None = None,
    ) -> None:
        """`request` asks the swarm for data, which comes as a `Shelve` job. Without it, I am offline.

        Other peers are served the data of `shared`, and nothing else that is in the folder.
        """
        self._shared: set[bytes] = set()
        self._shard_levels: dict[bytes, int] = {}
        self._folder, self._request, self._limit = folder, request, limit
        self._lock = threading.RLock()
        self._recent: OrderedDict[bytes, Buffer] = OrderedDict()
        """Single batches, which are fetched for one gradient and so stay off the disk."""
        self._awaited: dict[bytes, Future[Buffer]] = {}
        self._spares: Collection[bytes] = ()
        self._elsewhere: Collection[bytes] = ()
        self._in_use: Collection[bytes] = ()
        self._first = self._task = shared
        """The run file's task, and that of the present data."""
        self._for_tests = set(shared.shards if shared and (shared.dataset or shared.folder_bytes) else ())
        """What each start tests the machine on, and each newcomer's. It outlives any change of the data."""
        self.starting = request is not None
        """Until the machine has been tested. Whatever the task reads meanwhile is for that."""
        self.knows_all_data = True
        """False while the ledger stops at a damaged block. Any file may then be of the present data."""
        self._basic: set[bytes] = set()
        """What the task read while it was being built, and will read again after a restart."""
        self._building = False
        self._loans: dict[bytes, Stamp | None] = {}
        """Files whose paths the task has, as they were then."""
        self._fresh_loans: set[bytes] = set()
        self._borrowed = Borrowed(folder)
        if request:  # Only the peer fetches, and it has the folder's lock.
            self._borrowed.clear_leftovers()
        self._spoilt = False
        self.fetched_bytes = 0
        self._hungry_since = 0.0
        self.meanwhile: Callable[[Callable[[], bool]], None] = lambda _: None
        """Runs on the thread that waits for a late file, and is given a test of whether that has come."""
        self.share([shared] if shared else [], limit)

    def share(self, specs: Collection[TaskSpec], limit: int | None) -> None:
        """Serve the data of these versions of the task from now on."""
        datasets = [spec.dataset for spec in specs if spec.dataset]
        with self._lock:
            self._shared = {each.root for each in datasets}.union(*(spec.shards for spec in specs))
            self._shard_levels.update((each.root, each.shard_level) for each in datasets)
            self._limit = limit
            self.__dict__.pop("_levels", None)

    def load_task(self, spec: TaskSpec, threads: int = 1, device: str = "cpu") -> Task:
        """The task, reading from this shelf."""
        self._building = True
        self._basic.clear()
        try:
            files = self._folder.with_name("files") if self._request else None
            return load_task(spec, Machine(self.path, threads, device, self.content, files, self._times))
        finally:
            self._building = False

    @property
    def _times(self) -> Path:
        return self._folder.with_name("task-times.json")

    @cached_property
    def _files(self) -> OrderedDict[bytes, int]:
        """The footprint of each file, from the least recently used on."""
        return self._listing()

    def _listing(self) -> OrderedDict[bytes, int]:
        found = []
        for path in listing(self._folder):
            with suppress(ValueError):
                name = bytes.fromhex(path.name)
                try:
                    found.append(((status := path.stat()).st_mtime, name, status.st_size))
                except FileNotFoundError:
                    continue
                except OSError:
                    found.append((0, name, 0))  # It is there, and may be a last copy.
        return OrderedDict((name, footprint(size)) for _, name, size in sorted(found))

    @cached_property
    def _levels(self) -> set[int]:
        """Those of the tree at which I may hold parts."""
        found = (part.level for part in map(merkle.part_named, self._files) if part)
        return {*self._shard_levels.values(), *found}

    @cached_property
    def _present(self) -> frozenset[bytes]:
        return frozenset(self._task.shard_names if self._task else ())

    @disk_errors()
    def perform(self, job: core_jobs.Job[object]) -> set[bytes] | list[bytes]:
        if isinstance(job, core_jobs.LayOut):
            self._in_use = job.in_use
            return [name for name in job.names if not self._lay_out(name)]
        assert isinstance(job, core_jobs.Shelve | core_jobs.ListData)
        with self._lock:
            self._spares = job.spares
            if job.task and job.task is not self._task:
                self._task = job.task
                self.__dict__.pop("_present", None)
            if isinstance(job, core_jobs.Shelve):
                self._elsewhere, self._in_use = job.elsewhere, job.in_use
                return self._put(job.blob.digest, job.blob.data, job.needed)
            self._files.update(self._listing())
            if job.trim:
                self._trim()
            for name in list(self._doubted):
                self._note_use(name, sound=self._load(name) is not None)
            return set(self._files)

    def _trim(self) -> None:
        """A limit is no reason to delete what may be a last copy, since it may be out of date."""
        self._make_room(0, self._expendable(b""))
        if self.knows_all_data and (permission := self._folder / SHED).exists():
            self._make_room(0, self._last_resorts())
            permission.unlink()

    @cached_property
    def _doubted(self) -> set[bytes]:
        return {name for name in self._files if self._doubt_of(name).exists()}

    def _doubt_of(self, name: bytes) -> Path:
        return self._folder / (name.hex() + DOUBTED)

    def _note_doubt(self, name: bytes, *, doubted: bool) -> None:
        if doubted != (name in self._doubted):
            (self._doubted.add if doubted else self._doubted.remove)(name)
            with suppress(OSError):
                self._doubt_of(name).touch() if doubted else self._doubt_of(name).unlink()

    def _lay_out(self, name: bytes) -> bool:
        if (data := self._find(name)) is not None:
            self._remember(name, data)
        return data is not None

    def _remember(self, name: bytes, data: Buffer) -> None:
        with self._lock:
            self._recent[name] = data
            excess = len(self._recent) - min(RECENT_BATCHES, RECENT_BYTES // len(data) + 1)
            for used in [each for each in self._recent if each not in self._in_use][: max(excess, 0)]:
                del self._recent[used]

    def serve(self, name: bytes) -> Blob | None:
        """For another peer. It never waits. A shard must be on my disk, since the other may rely on that."""
        data = self._find(name, stored=self._is_shard(name)) if self._is_shared(name) else None
        return None if data is None else Blob.of(data)

    def _is_shard(self, name: bytes) -> bool:
        with self._lock:
            return name in self._present

    def _is_shared(self, name: bytes) -> bool:
        part = merkle.part_named(name)
        return (part.root if part else name) in self._shared

    def content(self, name: bytes) -> bytes:
        """For the task: the very bytes that were checked. Blocks while they are fetched."""
        if self._building:
            self._basic.add(name)
        if self.starting:
            with self._lock:
                self._for_tests.add(name)
        lent = self._load(name, lent=True) if name in self._borrowed.sizes else None
        data = self._find(name) if lent is None else lent
        return bytes(self._await(name) if data is None else data)

    def path(self, name: bytes) -> Path:
        """For the task: a file that has just been checked. `loans_were_sound` tells if it stayed so."""
        data = self.content(name)
        with self._lock:
            self._fresh_loans.add(name)
            if name in self._borrowed.sizes or name in self._write(name, data):
                self._borrow(name, data)
            now = self._stamp(name)
            self._spoilt |= self._loans.setdefault(name, now) != now
            return self._lent_path(name)

    def _borrow(self, name: bytes, data: bytes) -> None:
        """Whatever it could displace from the disk may be a last copy."""
        borrowed = self._borrowed
        if self._limit is None or footprint(len(data)) > self._limit:
            raise UserError("one shard of this run's data is over your disk limit: raise --disk-gb")
        if name in borrowed.sizes and self._load(name, lent=True) is not None:
            return borrowed.touch(name)
        for old in name, *borrowed.surplus(len(data), self._fresh_loans | self._basic, self._limit):
            self._end_loan(old)
            borrowed.drop(old)
        return borrowed.put(name, data)

    def _lent_path(self, name: bytes) -> Path:
        return self._borrowed.path(name) if name in self._borrowed.sizes else self._folder / name.hex()

    def _end_loan(self, name: bytes) -> None:
        if name in self._loans:
            self._spoilt |= self._load(name, lent=True) is None
            del self._loans[name]

    def loans_were_sound(self, thorough: bool = False) -> bool:
        """Whether every file that the task has had the path of is unharmed. If not, it must be built anew.

        Those lent since the last call are hashed again. So is one other in turn, or if `thorough` all.
        """
        with self._lock:
            hashed = {*self._fresh_loans, *list(self._loans)[: None if thorough else 1]}
            for name in hashed & self._loans.keys():
                self._spoilt |= self._load(name, lent=True) is None
                self._loans[name] = self._loans.pop(name)
            sound = not self._spoilt and all(self._stamp(name) == was for name, was in self._loans.items())
            self._fresh_loans.clear()
            self._spoilt = False
            if not sound:
                self._loans.clear()
            return sound

    def _stamp(self, name: bytes) -> Stamp | None:
        return stamp(self._lent_path(name))

    def _bytes_of(self, name: bytes, *, lent: bool = False) -> bytes | None:
        with suppress(OSError):
            return (self._lent_path(name) if lent else self._folder / name.hex()).read_bytes()
        return None

    def _load(self, name: bytes, *, lent: bool = False) -> bytes | None:
        data = self._bytes_of(name, lent=lent)
        return data if data is not None and is_right(name, data) else None

    def _find(self, name: bytes, *, stored: bool = False) -> Buffer | None:
        part = merkle.part_named(name)
        with self._lock:
            if name in self._recent and not stored:
                return self._recent[name]
            wholes = (
                [part.within(level) for level in self._levels if level] if part and not part.level else []
            )
            wholes = [whole for whole in wholes if self._has(whole.name)]
        data = self._load(name)
        self._note_use(name, sound=data is not None)
        for whole in wholes:
            if part and data is None:
                content = self._bytes_of(whole.name) or b""
                data = merkle.extract(part, whole, content)
                self._note_use(whole.name, sound=data is not None or merkle.is_part(whole, content))
        return data

    def _has(self, name: bytes) -> bool:
        """An organizer may put lost files back while its peer runs."""
        if name not in self._files:
            with suppress(OSError):
                self._files[name] = footprint((self._folder / name.hex()).stat().st_size)
        return name in self._files

    def _note_use(self, name: bytes, *, sound: bool) -> None:
        """A damaged file stays until a good one replaces it, since it may be all that is left of the data."""
        with self._lock:
            if name in self._files:
                self._files.move_to_end(name)
                if self._request:
                    self._note_doubt(name, doubted=not sound)
                    if not sound:
                        self._request(name)

    @property
    def is_starved(self) -> bool:
        """Whether the task waits for data, and none has come for long."""
        return bool(self._awaited) and time.monotonic() > self._hungry_since + STARVED_SECONDS

    def _await(self, name: bytes) -> Buffer:
        if self._request is None:
            raise UserError(f"this peer lacks the data {name.hex()[:20]}: let it run until it has fetched it")
        with self._lock:
            self._hungry_since = time.monotonic()
            arrival = self._awaited.setdefault(name, Future())
        self._request(name)
        while wait([arrival], LATE_SECONDS).not_done:
            self.meanwhile(arrival.done)
        return arrival.result()

    def _put(self, name: bytes, data: Buffer, needed: bool) -> list[bytes]:
        """Returns the names that are not on the disk after all, which may include this one."""
        self.fetched_bytes += len(data)
        self._hungry_since = time.monotonic()
        if name in self._awaited:
            self._awaited.pop(name).set_result(data)
        part = merkle.part_named(name)
        if part and part.level == 0:
            self._remember(name, data)
            if not (needed or name in self._spares):
                return [name]
        return self._write(name, data, forced=name in self._for_tests and self._is_earlier(name))

    @disk_errors()
    def _write(self, name: bytes, data: Buffer, *, forced: bool = False) -> list[bytes]:
        """`forced` is for the few files that each start needs. They pass the limit if nothing can go."""
        size = footprint(len(data))
        if self._has(name) and self._load(name) is not None:
            self._note_doubt(name, doubted=False)
            return []
        if self._limit is not None and size > self._limit:
            return [name]
        if self._files.get(name, 0) >= size and (self._folder / name.hex()).exists():
            self._store(name, data)  # The damaged copy stays until this takes its place.
            return []
        self._files.pop(name, None)
        if merkle.part_named(name) and not forced:
            size += self._set_aside()
        dropped = self._make_room(size, self._expendable(name))
        if self._excess(size) > 0 and not forced:
            return [*dropped, name]
        self._store(name, data)
        return dropped

    def _store(self, name: bytes, data: Buffer) -> None:
        """A power cut must not leave a name without its bytes, or I would claim data that I lack."""
        self._folder.mkdir(parents=True, exist_ok=True)
        write_whole(self._folder / name.hex(), data, self._folder / DRAFT)
        self._files[name] = footprint(len(data))
        self._note_doubt(name, doubted=False)
        if part := merkle.part_named(name):
            self._levels.add(part.level)

    def _set_aside(self) -> int:
        """For the files that every peer keeps, as far as they have yet to come."""
        if self._task is None:
            return 0
        return max(0, self._task.plain_bytes - sum(self._files.get(name, 0) for name in {*self._task.shards}))

    def _excess(self, size: int) -> int:
        return 0 if self._limit is None else sum(self._files.values()) + size - self._limit

    def _make_room(self, size: int, groups: Iterator[list[bytes]]) -> list[bytes]:
        dropped: list[bytes] = []
        excess = self._excess(size)
        while excess > 0 and (group := next(groups, None)):
            for name in filter(self._files.__contains__, group):
                excess -= self._drop(name)
                dropped.append(name)
        return dropped

    def _drop(self, name: bytes) -> int:
        """Returns the room that is gained. The batches for tests stay, as files of their own."""
        if name not in self._borrowed.sizes:
            self._end_loan(name)
        kept, whole = 0, merkle.part_named(name)
        for part in filter(None, map(merkle.part_named, self._for_tests.difference(self._files))):
            within = whole and part.within(whole.level) == whole
            if whole and within and (batch := merkle.extract(part, whole, self._bytes_of(name) or b"")):
                self._store(part.name, batch)
                kept += self._files[part.name]
        (self._folder / name.hex()).unlink(missing_ok=True)
        self._note_doubt(name, doubted=False)
        return self._files.pop(name) - kept

    def _shard_of(self, name: bytes) -> bytes:
        part = merkle.part_named(name)
        return part.within(self._shard_levels.get(part.root, 0)).name if part and not part.level else name

    def _is_earlier(self, name: bytes) -> bool:
        return self._shard_of(name) not in self._present

    def _is_vital(self, name: bytes) -> bool:
        """The task has it open, or needs it at each start. Before the test, I cannot tell which that is."""
        if name in self._fresh_loans or name in self._basic:
            return True
        part, first = merkle.part_named(name), self._first
        if name in self._present:
            common = self._task is not None and self._task.dataset is not None
            return name in self._for_tests if part else common
        if self.starting and first:
            return part.root == (first.dataset and first.dataset.root) if part else name in first.shards
        return name in self._for_tests

    def _expendable(self, newcomer: bytes) -> Iterator[list[bytes]]:
        """What may make way for a new file, in groups. None can be the last copy of a shard in use."""
        if not self.knows_all_data:
            return
        others = [name for name in self._files if name not in self._present]
        earlier = [name for name in others if self._is_earlier(name) and not self._is_vital(name)]
        # Another run's files go first. A trial may yet need the held-out files of the last data.
        files = {name: None for name in earlier if self._is_shared(name) and not merkle.part_named(name)}
        bulk = sorted((name for name in earlier if name not in files), key=self._is_shared)
        several = len(bulk) // 16 + 1  # That spares a large shelf this search at each write.
        yield from (bulk[at : at + several] for at in range(0, len(bulk), several))
        yield from ([name] for name in files)
        copies = [name for name in self._files if name in self._elsewhere and name not in self._spares]
        yield from ([name] for name in copies if not self._is_vital(name))
        if newcomer in self._spares or not merkle.part_named(newcomer):
            singles = {name: shard for name in others if (shard := self._shard_of(name)) in self._present}
            yield from (
                [name] for name, shard in singles.items() if shard == newcomer or shard in self._files
            )
            yield from ([name] for name in singles if not self._is_vital(name))

    def _last_resorts(self) -> Iterator[list[bytes]]:
        """Any may be a last copy. Of equals the newest goes first, as somebody else had it lately."""

        def worth(name: bytes) -> tuple[bool, ...]:
            return name in self._fresh_loans, name in self._basic, self._is_vital(name), name in self._spares

        newest_first = dict.fromkeys([*reversed(self._listing()), *self._files])
        yield from ([name] for name in sorted(newest_first, key=worth))
        yield from ([name] for name in list(self._files))
