"""A store that can hold its writes in memory while the disk is full, and write them out once it has room."""

import threading
from collections.abc import Callable, Collection, Container, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from swarmgrad.crypto.hashing import Blob
from swarmgrad.node.storage.records import CACHE
from swarmgrad.node.storage.store import Store

_Pack = tuple[str, int]


@dataclass
class _Held:
    """What the disk lacks."""

    rows: dict[int, bytes] = field(default_factory=dict)
    first: int | None = None
    pruned: tuple[int, Collection[int]] = 0, ()
    named: dict[str, bytes] = field(default_factory=dict)
    packs: dict[_Pack, dict[bytes, Blob]] = field(default_factory=dict)
    deleted: set[_Pack] = field(default_factory=set)
    """They stay on the disk, whose older ledger needs them after a crash."""
    written: set[_Pack] = field(default_factory=set)
    """By an attempt to write everything out that ran out of room."""

    def is_pruned(self, height: int) -> bool:
        return height < self.pruned[0] and height not in self.pruned[1] and height not in self.rows


def _stretches(rows: dict[int, bytes]) -> list[tuple[int, list[bytes]]]:
    """The first height and the records of each that is unbroken, ascending."""
    found = list[tuple[int, list[bytes]]]()
    for height in sorted(rows):
        if height - 1 not in rows:
            found.append((height, []))
        found[-1][1].append(rows[height])
    return found


class Overflow(Store):
    """It is `disk` itself, except between `hold` and `release`. A crash loses whatever is held."""

    def __init__(self, disk: Store) -> None:
        self._disk, self.mapper = disk, disk.mapper
        self.has_memory: Callable[[int], bool] = lambda _: True
        """Whether so many more bytes may be held. Otherwise a write waits for the disk."""
        self._lock, self._holding, self._held = threading.RLock(), False, _Held()

    def hold(self) -> None:
        self._holding = True

    def release(self) -> None:
        """If the disk is still full, this raises its error and nothing is lost."""
        with self._lock:
            self.write_out()
            self._holding = False

    def write_out(self) -> None:
        """In the usual order: packs and doubts come before the blocks, and caches and deletions after."""
        with self._lock:
            disk, held = self._disk, self._held
            for pack in list(held.packs):
                disk.write_pack(*pack, held.packs[pack].values())
                del held.packs[pack]
                held.written.add(pack)
            for name in [name for name in held.named if not name.startswith(CACHE)]:
                disk.put(name, held.named[name])
                del held.named[name]
            for start, rows in reversed(_stretches(held.rows)):
                (disk.begin_at if start > disk.height() + 1 else disk.append_many)(start, rows)
                held.written.clear()
            if held.first:
                disk.begin_at(held.first)
            for name, value in held.named.items():
                disk.put(name, value)
            if held.pruned[0]:
                disk.prune(min(held.pruned[0], self.first()), held.pruned[1])
            self._delete(held.deleted)
            self._held = _Held()

    def _delete(self, packs: Collection[_Pack]) -> None:
        for kind, last in dict(sorted(packs)).items():
            kept = {number for number, _ in self._disk.packs(kind) if (kind, number) not in packs}
            self._disk.delete_packs(kind, last + 1, kept)

    @contextmanager
    def _writing(self, size: int = 0) -> Iterator[_Held | None]:
        """None if the write is for the disk."""
        with self._lock:
            if self._holding and (not size or self.has_memory(size)):
                yield self._held
                return
            if self._holding:
                self.write_out()
                yield None
                return
        yield None

    def append_many(self, first_height: int, records: Iterable[bytes]) -> None:
        rows = list(records)
        with self._writing(sum(map(len, rows))) as held:
            if not held:
                return self._disk.append_many(first_height, rows)
            return held.rows.update(enumerate(rows, first_height))

    def begin_at(self, first_height: int, records: Collection[bytes] = ()) -> None:
        with self._writing(sum(map(len, records))) as held:
            if not held:
                return self._disk.begin_at(first_height, records)
            held.first = first_height
            return held.rows.update(enumerate(records, first_height))

    def prune(self, below: int, kept: Collection[int] = ()) -> None:
        with self._writing() as held:
            if not held:
                return self._disk.prune(below, kept)
            held.rows = {at: row for at, row in held.rows.items() if at >= below or at in kept}
            left = {at for at in kept if not held.is_pruned(at)}
            held.first, held.pruned = max(below, self.first()), (below, left)
            return None

    def compact(self) -> None:
        if not self._holding:
            self._disk.compact()

    def put(self, name: str, value: bytes) -> None:
        with self._writing() as held:
            return held.named.update({name: value}) if held else self._disk.put(name, value)

    def promise(self, name: str, value: bytes) -> None:
        """Durable on return whatever is held, and so is everything that was written before."""
        self.write_out()
        self._disk.put(name, value)

    def write_pack(self, kind: str, number: int, blobs: Iterable[Blob]) -> None:
        blobs = list(blobs)
        with self._writing(sum(blob.size for blob in blobs)) as held:
            if held:
                # Some are views of the model.
                copies = {blob.digest: Blob(blob.digest, bytes(blob.data)) for blob in blobs}
                held.packs.setdefault((kind, number), {}).update(copies)
                held.deleted.discard((kind, number))
            else:
                self._disk.write_pack(kind, number, blobs)

    def delete_packs(self, kind: str, below: int, kept: Container[int] = ()) -> None:
        with self._writing() as held:
            if not held:
                return self._disk.delete_packs(kind, below, kept)
            doomed = {(kind, n) for n, _ in self.packs(kind) if n < below and n not in kept}
            held.packs = {name: pack for name, pack in held.packs.items() if name not in doomed}
            self._delete(doomed & held.written)
            held.written -= doomed
            return held.deleted.update(doomed & {(kind, n) for n, _ in self._disk.packs(kind)})

    @property
    def gaps(self) -> tuple[int, ...]:  # type: ignore[override]
        return self._disk.gaps

    def first(self) -> int:
        return self._held.first or self._disk.first()

    def height(self) -> int:
        with self._lock:
            last = max(self._held.rows, default=0)
        return max(last, self._disk.height())

    def kept(self) -> list[int]:
        with self._lock:
            disk, held = self._disk, self._held
            if not held.first:
                return disk.kept()
            stored = *disk.kept(), *range(disk.first(), min(disk.height() + 1, held.first)), *held.rows
            return sorted({at for at in stored if at < held.first and not held.is_pruned(at)})

    def records(self, start: int, limit: int) -> list[bytes]:
        with self._lock:
            if (held := self._held).rows or held.first:
                found = list[bytes]()
                for at in range(max(start, 1), max(start, 1) + limit):
                    rows = [held.rows[at]] if at in held.rows else self._disk.records(at, 1)
                    if not rows or held.is_pruned(at):
                        break
                    found += rows
                return found
        return self._disk.records(start, limit)

    def get(self, name: str) -> bytes | None:
        return self._held.named.get(name) or self._disk.get(name)

    def _find(self, digest: bytes) -> Blob | None:
        with self._lock:
            return next((pack[digest] for pack in self._held.packs.values() if digest in pack), None)

    def read(self, digest: bytes) -> Blob | None:
        return self._find(digest) or self._disk.read(digest)

    def has(self, digest: bytes) -> bool:
        return self._find(digest) is not None or self._disk.has(digest)

    def packs(self, kind: str) -> list[tuple[int, int]]:
        with self._lock:
            held = self._held
            sizes = {n: size for n, size in self._disk.packs(kind) if (kind, n) not in held.deleted}
            for (found, number), pack in held.packs.items():
                if found == kind:
                    sizes[number] = sizes.get(number, 0) + sum(blob.size for blob in pack.values())
            return sorted(sizes.items())

    def unread_packs(self, kind: str) -> set[int]:
        return self._disk.unread_packs(kind)

    def pack_digests(self, kind: str, number: int) -> list[bytes]:
        with self._lock:
            stored = () if (kind, number) in self._held.deleted else self._disk.pack_digests(kind, number)
            return list(dict.fromkeys((*stored, *self._held.packs.get((kind, number), ()))))

    def size(self) -> int:
        with self._lock:
            held = sum(blob.size for pack in self._held.packs.values() for blob in pack.values())
        return self._disk.size() + held
