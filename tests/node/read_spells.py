"""Does one chore on copies of a folder, with a spell of failing reads that begins at each read in turn.

It prints what any spell has cost. failing_reads.c must be preloaded.
"""

import ctypes
import os
import shutil
import sys
from contextlib import closing, suppress
from pathlib import Path

from swarmgrad.crypto.keys import Verifier
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute.history import WAL_RECORD
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.inspect.repairing import repair
from swarmgrad.node.inspect.shrinking import shrink
from swarmgrad.node.marks import Marks
from swarmgrad.node.storage.records import Records
from swarmgrad.node.storage.rescue import rescue_if_damaged
from swarmgrad.node.storage.scrubbing import Scrubber
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.node.storage.store import DATABASE, Store
from swarmgrad.protocol.core_jobs import ListData

MOST_STARTS, FOR_GOOD = 60, 1 << 40
spell = ctypes.CDLL(os.environ["LD_PRELOAD"]).spell
spell.argtypes, spell.restype = (ctypes.c_char_p, ctypes.c_long, ctypes.c_long), ctypes.c_long


def start(home):
    with closing(Store(home.path)) as store:
        Marks(home, home.run_blob().digest, home.path.with_name("marks")).recall(
            store, home.run(), Verifier()
        )


def patrol(home):
    with closing(Store(home.path)) as store:
        (scrubber := Scrubber(store)).sample()
        scrubber.patrol(lambda: None)
        store.check_again()


def mend_a_block(home):
    """With hardly any cache, as if the ledger were long."""
    with closing(Records(home.path / DATABASE, readonly=False)) as records:
        records._writer.executescript("PRAGMA cache_size = 1; PRAGMA shrink_memory")
        records._rebuild()


def follow(home):
    rescue_if_damaged(home.path / DATABASE)


def shelve_under_a_stale_limit(home):
    task = home.run().task
    shelf = Shelf(home.shards, lambda _: None, 1, task)
    shelf.perform(ListData())
    for name in task.shard_names:
        shelf.serve(name)


def prune(home):
    shrink(home, 0)


def holdings(home):
    with closing(Store(home.path)) as store:
        packs = [(kind, number) for kind in ("aggregate", "checkpoint") for number, _ in store.packs(kind)]
        found = {
            "blocks": store.records(1, FOR_GOOD),
            "vote": store.get(WAL_RECORD),
            "blobs": {name for pack in packs for name in store.pack_digests(*pack) if store.read(name)},
            "shards": {path.name: path.read_bytes() for path in home.shards.iterdir() if not path.suffix},
        }
    with closing(Reader(home)) as reader:
        return found | {"model": reader.latest().model.state_hash()}


def losses(chore, sound, home, before):
    aside = home.path / f"{DATABASE}.damaged1"
    if chore is repair and aside.exists():  # Its owner has given up the ledger, which must still be there.
        if aside.read_bytes() != (sound / DATABASE).read_bytes():
            return ["the ledger that was moved aside"]
        (home.path / f"{DATABASE}.rescuing").unlink(missing_ok=True)
        aside.replace(home.path / DATABASE)
    try:
        after = holdings(home)
    except (Invalid, UserError) as error:
        return [repr(error)]
    return [name for name in before if after[name] != before[name] and (chore, name) != (prune, "blobs")]


def main(name, sound, place):
    name, _, file = name.partition(":")  # Then only that file's reads fail.
    chore, home = globals()[name], Home(place)

    def attempt(first, count):
        shutil.rmtree(place, ignore_errors=True)
        shutil.copytree(sound, place)
        spell(bytes(place / file), first, count)
        with suppress(OSError, Invalid, UserError):
            chore(home)
        return spell(b"", 0, 0)

    before = holdings(Home(shutil.copytree(sound, place)))
    reads = attempt(0, 0)
    assert reads and not losses(chore, sound, home, before)
    for first in range(0, reads, 1 + reads // MOST_STARTS):
        for count in 1, 6, FOR_GOOD:
            attempt(first, count)
            if lost := losses(chore, sound, home, before):
                print(f"{count} reads from number {first} on: {lost}")


if __name__ == "__main__":
    main(sys.argv[1], *map(Path, sys.argv[2:]))
