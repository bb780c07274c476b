"""A table by public key, in which keys that others have chosen cannot slow a look-up.

Every peer hashes with one known seed, so a plain `dict` can be filled along the path of one key's search.
"""

import secrets
from collections.abc import Iterator, MutableMapping
from typing import TypeVar

V = TypeVar("V")


class KeyTable(MutableMapping[bytes, V]):
    def __init__(self) -> None:
        self._salt = secrets.token_bytes(16)
        self._values: dict[bytes, V] = {}

    def __getitem__(self, key: bytes) -> V:
        return self._values[self._salt + key]

    def __setitem__(self, key: bytes, value: V) -> None:
        self._values[self._salt + key] = value

    def __delitem__(self, key: bytes) -> None:
        del self._values[self._salt + key]

    def __iter__(self) -> Iterator[bytes]:
        return (salted[len(self._salt) :] for salted in self._values)

    def __len__(self) -> int:
        return len(self._values)
