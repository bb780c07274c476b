"""Stand-ins that let thousands of simulated peers share one process: cheap signatures, a disk in memory."""

import errno
import random
from collections.abc import Collection, Container, Iterable, Sequence
from functools import lru_cache
from hashlib import blake2b
from itertools import takewhile
from pathlib import Path

from swarmgrad.crypto.hashing import Blob
from swarmgrad.crypto.keys import Identity, Verifier, Word
from swarmgrad.errors import DiskError, Invalid
from swarmgrad.node.storage.mapped import Mapper
from swarmgrad.node.storage.store import Store

_MODULUS = (1 << 127) - 1
_DAMAGED = b""


def _stamp(key: bytes, message: bytes) -> bytes:
    return blake2b(message, key=key).digest()


@lru_cache(maxsize=1 << 16)
def _number(data: bytes) -> int:
    return int.from_bytes(blake2b(data, digest_size=16).digest()) % _MODULUS


def _is_point(signature: bytes) -> bool:
    """Like BLS, it has one encoding for each signature, and refuses the sum of those that cancel."""
    return len(signature) == 48 and 0 < int.from_bytes(signature) < _MODULUS


@lru_cache(maxsize=16)
def _shared(data: bytes) -> bytes:
    """One copy of what many peers save. A block grows with the swarm, so a copy each would be quadratic."""
    return data


class FakeIdentity(Identity):
    """Anyone could forge these, so a simulated attacker must sign only as itself and its allies."""

    def __init__(self, seed: bytes) -> None:
        self.seed = self.key = seed
        self.bls_key, self.bls_proof = seed * 3, bytes(48)
        self.bls_secret = _number(self.bls_key)

    def sign(self, message: bytes) -> bytes:
        return _stamp(self.key, message)

    def bls_sign(self, message: bytes) -> bytes:
        return (self.bls_secret * _number(message) % _MODULUS).to_bytes(48)


class FakeVerifier(Verifier):
    """Its aggregate signatures are linear and unique, as BLS's are."""

    def verify(self, key: bytes, message: bytes, signature: bytes) -> bool:
        return signature == _stamp(key, message)

    def verify_possession(self, key: bytes, bls_key: bytes, proof: bytes) -> bool:
        return proof == bytes(48)

    def bls_verify_all(self, words: Iterable[Word]) -> bool:
        error = 0
        for bls_keys, message, signature in words:
            if not (0 < len(bls_keys) == len(set(bls_keys)) and _is_point(signature)):
                return False
            error += sum(map(_number, bls_keys)) * _number(message) - int.from_bytes(signature)
        return error % _MODULUS == 0

    def bls_combine(self, signatures: Sequence[bytes]) -> bytes | None:
        if not (signatures and all(map(_is_point, signatures))):
            return None
        return (sum(map(int.from_bytes, signatures)) % _MODULUS).to_bytes(48)


class MemoryStore(Store):
    """Every write is durable at once. The simulator models a crash by not running the pending ones."""

    def __init__(self, *, created: bool = False) -> None:
        self.created = created
        self.mapper = Mapper(Path(), 0)
        self.full = False
        """Every write fails."""
        self.keeps_blocks = False
        """For a benchmark that reads the whole ledger afterwards."""
        self._rows: dict[int, bytes] = {}
        """By the number of blocks before each."""
        self._first = 1
        self._height = 0
        self._named: dict[str, bytes] = {}
        self._blobs: dict[tuple[str, int], dict[bytes, Blob]] = {}

    def copy(self) -> "MemoryStore":
        twin = MemoryStore()
        twin._rows, twin._named = self._rows.copy(), self._named.copy()
        twin._first, twin._height = self._first, self._height
        twin._blobs = {name: pack.copy() for name, pack in self._blobs.items()}
        return twin

    def rot(self, chance: random.Random) -> None:
        """Lose some blobs and garble a record, as a failing disk would."""
        for pack in self._blobs.values():
            for digest in [digest for digest in pack if chance.random() < 0.3]:
                del pack[digest]
        if self._rows:
            self._rows[chance.choice(sorted(self._rows))] = _DAMAGED

    def _require_writable(self) -> None:
        if self.full:
            raise DiskError(errno.ENOSPC, "the simulated disk is full")

    def append_many(self, first_height: int, records: Iterable[bytes]) -> None:
        self._require_writable()
        rows = list(map(_shared, records))
        self._rows.update(enumerate(rows, first_height - 1))
        self._height = max(self._height, first_height - 1 + len(rows))
        self._fill(range(first_height, first_height + len(rows)))

    def begin_at(self, first_height: int, records: Collection[bytes] = ()) -> None:
        self.append_many(first_height, records)
        self._first = first_height
        self._fill(range(first_height))

    def prune(self, below: int, kept: Collection[int] = ()) -> None:
        self._require_writable()
        if not self.keeps_blocks:
            self._rows = {at: row for at, row in self._rows.items() if at + 1 >= below or at + 1 in kept}
            self._first = max(self._first, below)

    def compact(self) -> None:
        pass

    def first(self) -> int:
        return self._first

    def kept(self) -> list[int]:
        return sorted(at + 1 for at in self._rows if at + 1 < self._first)

    def height(self) -> int:
        return self._before_gap(1, self._height)

    def sound_heights(self) -> set[int]:
        return {at + 1 for at, row in self._rows.items() if row != _DAMAGED}

    def records(self, start: int, limit: int) -> list[bytes]:
        places = range(start - 1, min(start - 1 + self._before_gap(start, limit), self._height))
        unpruned = takewhile(lambda at: at in self._rows or at + 1 >= self._first, places)
        rows = [self._rows.get(at, _DAMAGED) for at in unpruned]
        if _DAMAGED in rows:
            raise Invalid("a simulated record is damaged")
        return rows

    def truncate(self, from_height: int) -> None:
        self._rows = {at: row for at, row in self._rows.items() if at + 1 < from_height}
        self._height = max(self._rows, default=-1) + 1

    def put(self, name: str, value: bytes) -> None:
        self._require_writable()
        self._named[name] = _shared(value)

    def get(self, name: str) -> bytes | None:
        return self._named.get(name)

    def write_pack(self, kind: str, number: int, blobs: Iterable[Blob]) -> None:
        self._require_writable()
        live = kind in ("checkpoint", "initial")
        if kind == "state":
            blobs = [Blob(blob.digest, _shared(bytes(blob.data))) for blob in blobs]
        pack = self._blobs.setdefault((kind, number), {})
        pack.update((blob.digest, Blob(blob.digest, bytes(blob.data)) if live else blob) for blob in blobs)

    def read(self, digest: bytes) -> Blob | None:
        return next((pack[digest] for pack in reversed(self._blobs.values()) if digest in pack), None)

    def has(self, digest: bytes) -> bool:
        return self.read(digest) is not None

    def packs(self, kind: str) -> list[tuple[int, int]]:
        sizes = ((name, sum(blob.size for blob in pack.values())) for name, pack in self._blobs.items())
        return sorted((number, size) for (found, number), size in sizes if found == kind)

    def unread_packs(self, kind: str) -> set[int]:
        return set()

    def pack_digests(self, kind: str, number: int) -> list[bytes]:
        return list(self._blobs.get((kind, number), ()))

    def delete_packs(self, kind: str, below: int, kept: Container[int] = ()) -> None:
        self._blobs = {
            name: pack
            for name, pack in self._blobs.items()
            if name[0] != kind or name[1] >= below or name[1] in kept
        }

    def size(self) -> int:
        return sum(blob.size for pack in self._blobs.values() for blob in pack.values())

    def close(self) -> None:
        pass
