from swarmgrad.node.compute.history import History
from swarmgrad.node.compute.librarian import Librarian
from swarmgrad.node.compute.upkeep import Keeper
from swarmgrad.node.storage.overflow import Overflow


def keeper_without_room(store, run, saved=None):
    """It may prune the blocks up to the view `saved`."""
    librarian = Librarian(Overflow(store), history := History(store, run, lambda: None))
    librarian.saved = saved
    return Keeper(store, run, history, 0, librarian)
