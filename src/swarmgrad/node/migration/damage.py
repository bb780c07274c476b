"""Reading an old ledger as far as its first damaged block, which no peer of this release can send again."""

from typing import NamedTuple

from swarmgrad.node.migration.format3.records import Commit, Record, decode
from swarmgrad.node.storage.store import Store


class Damage(NamedTuple):
    block: int
    saved: int
    """The step of the last block that can still be read."""


def stop_at_damage(store: Store, block_type: type[Record]) -> Damage | None:
    """Afterwards `store` ends before its first damaged block."""
    sound = store.sound_heights()
    gaps = tuple(height for height in range(1, store.height() + 1) if height not in sound)
    if not gaps:
        return None
    last = store.records(max(sound), 1) if sound else ()
    store.gaps = gaps
    return Damage(
        gaps[0], max((decode(decode(row, Commit).block, block_type).step for row in last), default=0)
    )
