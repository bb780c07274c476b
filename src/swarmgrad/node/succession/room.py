"""Making room for a successor within the volunteer's disk limit."""

from bisect import bisect_left
from contextlib import closing

from msgspec.structs import replace

from swarmgrad.node.compute.lowest import read_lowest
from swarmgrad.node.compute.upkeep import first_needed
from swarmgrad.node.events import EventLog
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup.capacity import history_needed
from swarmgrad.node.storage.packs import Packs
from swarmgrad.node.storage.pruning import mark_pruned
from swarmgrad.node.storage.store import DATABASE, Store, delete_earlier_history
from swarmgrad.protocol.types.run import Run


def has_room(taken: int, successor: Run, settings: Settings) -> bool:
    """For its first step, after which the earlier run's history gives way."""
    needed = history_needed(replace(successor, steps=successor.start + 1), settings)
    return settings.archive or taken + needed <= settings.disk_bytes


def make_room(home: Home, successor: Run, settings: Settings) -> None:
    """Prune no more than that takes, since members who are behind need the last steps.

    The checkpoint behind the successor's start stays in any case, for `init --undo`.
    The peer prunes the rest once the successor has taken a step. The caller holds the folder's locks.
    """
    with closing(Reader(home)) as reader:
        if has_room(reader.store.size(), successor, settings):
            return
        run, history = reader.run, reader.history
        steps = [step for step in history.checkpoint_steps() if run.start < step <= successor.start]
        trained, kept = reader.saved_step() > run.start, read_lowest(reader.store).packs(run)
        whole = reader.despite_damage(
            lambda: [step for step in steps if (held := history.published(step)) and not held.missing()]
        )
    if trained:
        delete_earlier_history(home.path)
    with closing(Store(home.path, readonly=True)) as store:
        taken, packs = store.size(), {kind: store.packs(kind) for kind in first_needed(run, run.start)}

    def is_enough(checkpoint: int) -> bool:
        freed = (
            size
            for kind, below in first_needed(run, checkpoint).items()
            for number, size in packs[kind]
            if number < below and number not in kept.get(kind, ())
        )
        return has_room(taken - sum(freed), successor, settings)

    if whole and not has_room(taken, successor, settings):
        first = bisect_left(whole, True, hi=len(whole) - 1, key=is_enough)
        prune_to(home, first_needed(run, whole[first]), kept)


def prune_to(home: Home, firsts: dict[str, int], kept: dict[str, range]) -> None:
    """Delete the history before a checkpoint, and leave the database as it is."""
    with closing(EventLog(home.events_file)) as log:
        log.write("pruned", {"step": firsts["checkpoint"]})
    packs = Packs(home.packs, readonly=False)
    for kind, below in firsts.items():
        mark_pruned(home.path / DATABASE, kind, below)
        packs.delete(kind, below, kept.get(kind, ()))
    packs.delete_spares()
