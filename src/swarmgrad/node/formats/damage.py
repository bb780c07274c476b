"""What an old ledger lacks, through damage or an early end. No peer of this release can send it again."""

from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from swarmgrad.node.formats.records import Commit, Record, decode
from swarmgrad.node.storage.store import Store


class Damage(NamedTuple):
    block: int
    saved: int
    """The step of the last block that can still be read."""


class _Snapshot(Struct, frozen=True):
    height: int


class _Promises(Record, frozen=True):
    height: int
    """Of the block that was to come next."""


def height_reached(folder: Path) -> int:
    """What a peer saved beside its ledger outlasts the loss of the ledger's end."""
    with closing(Store(folder, readonly=True)) as store:
        heights = [decode(data, _Snapshot).height for data in map(store.get, ("state-2", "state-3")) if data]
        promises = store.get("promises")
    return int(max([*heights, decode(promises, _Promises).height - 1 if promises else 0]))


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
