"""Prunes copies of a folder, and is killed one change later in each, until one has been pruned in full."""

import itertools
import os
import shutil
import signal
import sys
from pathlib import Path

from keepers import keeper_without_room

from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.node.compute import horizon
from swarmgrad.node.compute.history import remember
from swarmgrad.node.home import Home
from swarmgrad.node.storage import records
from swarmgrad.node.storage.files import sync_directory
from swarmgrad.node.storage.store import Store


def prune(home, changes):
    run, store, made = home.run(), Store(home.path), itertools.count()
    keeper = keeper_without_room(
        store, run, remember(store, run, home.run_blob().digest, FakeVerifier()).view
    )
    last = [""]

    def before(change):
        """Of like changes in a row, only the first two count."""
        if last[-2:] != [change, change] and next(made) == changes:
            os.kill(os.getpid(), signal.SIGKILL)
        last.append(change)

    sys.addaudithook(lambda event, _: event in ("os.remove", "os.rename") and before(event))
    store._records._writer.set_trace_callback(lambda sql: sql[:6] in WRITES and before(sql[:6]))
    keeper.tidy(store.packs("checkpoint")[3][0])


WRITES = "DELETE", "COMMIT", "VACUUM", " PRAGM"

if __name__ == "__main__":
    horizon.RECENT_BLOCKS, records._FEW_PAGES, records._UNUSED_SHARE = 1, 0, 0
    for changes in itertools.count():
        home = Home(shutil.copytree(sys.argv[1], Path(sys.argv[2], str(changes))))
        for folder in home.path, home.packs:
            sync_directory(folder, list(filter(Path.is_file, folder.iterdir())))
        if not (child := os.fork()):
            prune(home, changes)
            os._exit(0)
        if (code := os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])) != -signal.SIGKILL:
            sys.exit(code)
