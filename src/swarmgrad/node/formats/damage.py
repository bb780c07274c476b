"""What an old ledger lacks, through damage or an early end. No peer of this release can send it again."""

from contextlib import closing
from pathlib import Path

from msgspec import Struct

from swarmgrad.node.formats.records import Record, decode
from swarmgrad.node.storage.store import Store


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
