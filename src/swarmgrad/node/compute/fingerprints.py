"""Two bytes of each pruned block's digest, which show whether another member names the same block.

A true block always matches, and a block of a second ledger does so once in 65,000 times. A liar gains nothing
by making one match, since it could as well keep its ledger to itself.
"""

from contextlib import suppress

from swarmgrad.errors import Invalid
from swarmgrad.node.compute.history import sound_blocks
from swarmgrad.node.storage.records import CACHE
from swarmgrad.node.storage.store import Store

_BYTES, _PAGE_BLOCKS = 2, 1024
_UNKNOWN = bytes(_BYTES)


def keep(store: Store, first: int, end: int) -> None:
    """Call before the blocks from `first` up to `end` are pruned. Each one's digest is in its child."""
    pages: dict[int, bytearray] = {}
    for child in sound_blocks(store, first + 1, end):
        number, start = _place(child.height - 1)
        if number not in pages:
            pages[number] = bytearray(_page(store, number))
        pages[number][start : start + _BYTES] = child.parent[:_BYTES]
    for number, page in pages.items():
        store.put(_name(number), bytes(page))


def read(store: Store, height: int) -> bytes:
    """How the digest of the pruned block at this height begins. It is empty if that is unknown."""
    number, start = _place(height)
    found = _page(store, number)[start : start + _BYTES]
    return b"" if found == _UNKNOWN else found


def _place(height: int) -> tuple[int, int]:
    return height // _PAGE_BLOCKS, height % _PAGE_BLOCKS * _BYTES


def _name(page: int) -> str:
    return f"{CACHE}fingerprints-{page}"


def _page(store: Store, number: int) -> bytes:
    stored = None
    with suppress(Invalid):
        stored = store.get(_name(number))
    return stored or _UNKNOWN * _PAGE_BLOCKS
