"""The counter behind the limits on how often another peer may make me do a thing. `budget` counts bytes."""

from collections import Counter
from collections.abc import Hashable


class Quota:
    """Each account, such as a peer or a row, may spend `limit` until the next `refill`."""

    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._spent: Counter[Hashable] = Counter()

    def __len__(self) -> int:
        """How many accounts it holds in memory."""
        return len(self._spent)

    def spend(self, account: Hashable, cost: int = 1) -> bool:
        """Returns whether the account is still within its limit. A refused request is charged too."""
        self._spent[account] += cost
        return self._spent[account] <= self._limit

    def is_spent(self, account: Hashable) -> bool:
        return self._spent[account] >= self._limit

    def refill(self) -> None:
        self._spent.clear()
