"""`join --repair`: checking a folder's files, so that its peer fetches again what is damaged."""

from contextlib import closing

from swarmgrad.node.compute.history import mark_lost
from swarmgrad.node.events import EventLog
from swarmgrad.node.home import Home
from swarmgrad.node.inspect import inventory
from swarmgrad.node.inspect.holdings import earlier_runs, fault_of_shard, held_shards
from swarmgrad.node.inspect.offline import stored_run
from swarmgrad.node.marks import INNER
from swarmgrad.node.sectors import Fault, has_bad_sector
from swarmgrad.node.storage.packs import Packs
from swarmgrad.node.storage.records import cast_suspicion
from swarmgrad.node.storage.rescue import rescue_if_damaged
from swarmgrad.node.storage.shelf import DOUBTED
from swarmgrad.node.storage.store import DATABASE, EARLIER, Store


def repair(home: Home) -> list[str]:
    """Returns what it has found. It deletes nothing, and logs that the history may have gaps."""
    database = home.path / DATABASE
    with home.locked():
        rescued = rescue_if_damaged(database, despite_errors=True)
    if rescued:
        with closing(Store(home.path)) as store:
            mark_lost(store)
    with home.locked():
        faults = {path: fault for path, fault in held_shards(home, stored_run(home)).items() if fault}
        for path in faults:
            path.with_suffix(DOUBTED).touch()  # It still serves its sound batches.
        for path in home.path.glob(f"{EARLIER}/*/{home.shards.name}/[0-9a-f]*"):
            if not path.suffix and fault_of_shard(path) is Fault.DAMAGED:
                path.replace(path.with_suffix(".damaged"))
        if (mark := home.path / INNER).exists() and has_bad_sector(mark):
            mark.replace(f"{mark}.damaged")  # A bad sector cannot be rewritten in part.
            faults[mark] = Fault.UNREADABLE
        home.packs.mkdir(exist_ok=True)
        cast_suspicion(database)
        for folder in home, *earlier_runs(home):
            faults |= Packs(folder.packs, readonly=False).repair()
        for folder in earlier_runs(home):
            inventory.take(folder)
        with closing(EventLog(home.events_file)) as log:
            log.write("repaired", {"files": len(faults)})
    found = [f"{path} {fault}" for path, fault in faults.items()]
    return [f"{database} was damaged, and its sound blocks were copied to a new one"] * rescued + found
