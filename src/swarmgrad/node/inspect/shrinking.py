"""Pruning a folder that has grown under a larger disk limit, or as an archive, before its peer starts."""

from contextlib import closing, suppress

from swarmgrad.errors import DiskError, Invalid, UserError
from swarmgrad.node.compute.history import History
from swarmgrad.node.compute.librarian import Librarian
from swarmgrad.node.compute.upkeep import Keeper
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.storage.overflow import Overflow
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.rules import steps


def shrink(home: Home, disk_bytes: int) -> None:
    """Its peer would otherwise wait for room that only it can make. A damaged folder is left to the peer."""
    with suppress(Invalid, UserError, DiskError):
        with closing(Reader(home)) as reader:
            run, view, history = reader.run, reader.view(), reader.history
            held = filter(None, map(history.published, reversed(history.checkpoint_steps())))
            whole = next((checkpoint.step for checkpoint in held if not checkpoint.missing()), run.start)
        with closing(Store(home.path)) as store:
            history = History(store, run, lambda: None)
            librarian = Librarian(Overflow(store), history)
            librarian.saved = view
            keeper = Keeper(store, run, history, disk_bytes, librarian)
            keeper.tidy(min(whole, steps.oldest_needed(view, view.step)))
