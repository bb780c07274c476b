"""What a peer may keep for others and pass on for them. Each sender is charged before anything is spent.

A limit for each sender would be multiplied by the liars, who are 270 among 1,800 members. So each budget also
has a total, and those who take little keep their part of it whatever the others do.
"""

from collections.abc import Hashable, Iterator
from typing import Generic, TypeVar

K = TypeVar("K", bound=Hashable)
T = TypeVar("T")
ITEM_BYTES = 400
"""What it takes to keep an item, beside its own bytes."""
BURST_SECONDS = 4
"""An allowance can be saved up for so long."""


class Keep(Generic[K, T]):
    """Items in memory. An account that is over its room loses its oldest, and so does the fullest account
    while all together are over the total.
    """

    def __init__(self, total_bytes: int, most_each: int) -> None:
        self.total_bytes, self._most_each = total_bytes, most_each
        self._items: dict[K, tuple[int, T]] = {}
        self._sizes: dict[int, dict[K, int]] = {}
        """By account, oldest first."""
        self._held: dict[int, int] = {}
        self.size = 0

    def __contains__(self, key: K) -> bool:
        return key in self._items

    def get(self, key: K) -> T | None:
        return found[1] if (found := self._items.get(key)) else None

    def items(self) -> Iterator[tuple[int, K, T]]:
        """Each with its account and key. Any may be dropped meanwhile."""
        return iter([(who, key, self._items[key][1]) for who, keys in self._sizes.items() for key in keys])

    def put(self, account: int, key: K, item: T, size: int = 0, room: int | None = None) -> None:
        if size > (room := room or self.total_bytes) or key in self._items:
            return
        size += ITEM_BYTES
        sizes = self._sizes.setdefault(account, {})
        self._items[key], sizes[key] = (account, item), size
        self._held[account] = self._held.get(account, 0) + size
        self.size += size
        while len(sizes) > self._most_each or self._held[account] - len(sizes) * ITEM_BYTES > room:
            self.drop(next(iter(sizes)))
        while self.size > self.total_bytes:
            self.drop(next(iter(self._sizes[max(self._held, key=self._held.__getitem__)])))

    def drop(self, key: K) -> None:
        account, _ = self._items.pop(key)
        size = self._sizes[account].pop(key)
        self._held[account] -= size
        self.size -= size
        if not self._sizes[account]:
            del self._sizes[account], self._held[account]

    def forget(self, account: int) -> None:
        for key in list(self._sizes.get(account, ())):
            self.drop(key)


class Flow:
    """Bytes for each second. Every account has a reserve, and beyond that all draw on a common allowance."""

    def __init__(self, reserve_per_second: float, common_per_second: float) -> None:
        self.reserve_per_second, self.common_per_second = reserve_per_second, common_per_second
        self._drawn: dict[Hashable, float] = {}
        self._common = 0.0

    def spend(self, account: Hashable, size: int) -> bool:
        """Only the common allowance goes into debt, which lets one message of any size through."""
        if (drawn := self._drawn.get(account, 0) + size) <= BURST_SECONDS * self.reserve_per_second:
            self._drawn[account] = drawn
        elif self._common < BURST_SECONDS * self.common_per_second:
            self._common += size
        else:
            return False
        return True

    def refill(self, seconds: float) -> None:
        paid = seconds * self.reserve_per_second
        self._drawn = {account: drawn - paid for account, drawn in self._drawn.items() if drawn > paid}
        self._common = max(0.0, self._common - seconds * self.common_per_second)
