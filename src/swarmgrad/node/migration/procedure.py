"""Migrating a folder: founding or following the successor of its old run, and checking the old ledger."""

from collections.abc import Sequence
from contextlib import closing
from typing import NamedTuple

from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.migration import successor
from swarmgrad.node.migration.format3 import records
from swarmgrad.node.migration.format3.folder import Folder
from swarmgrad.node.storage.store import EARLIER
from swarmgrad.node.succession.checks import Knowledge, check_successor, predecessor
from swarmgrad.node.succession.swap import exclusive, is_pending, swap
from swarmgrad.protocol.types.run import decode_run, format_of


class Checked(NamedTuple):
    steps: int
    blocks: int


def needs_migration(home: Home) -> bool:
    return format_of(bytes(home.run_blob().data)) == records.FORMAT


def migrate(home: Home, follow: bytes | None = None) -> bool:
    """Returns whether it changed the folder. `follow` is the run file of a successor to take for my own."""
    if not needs_migration(home):
        home.run()  # It refuses any format but today's.
    resumed = is_pending(home)
    with exclusive(home):
        if follow and follow != home.run_blob().data:
            follow_migration(home, follow)
        elif needs_migration(home):
            _found(home)
        else:
            return resumed
    return True


def _found(home: Home) -> None:
    with closing(Folder(home.path)) as old:
        state = successor.latest_state(old, home.shards, None)
    if state is None:
        raise UserError(f"{home.path} holds no model: add --follow with the run.bin of a migrated member")
    swap(home, successor.found_successor(old, state, home.shards).encode(), successor.first_checkpoint(state))


def follow_migration(home: Home, data: bytes) -> None:
    run = decode_run(data)
    if not needs_migration(folder := predecessor(home, run)):
        raise UserError("that run is not a migration: follow it with `swarmgrad join` and its invitation")
    with closing(Folder(folder.path)) as old:
        state = successor.latest_state(old, home.shards, run.calibration.floats)
    held = successor.first_checkpoint(state) if state and state.step == run.start else ()
    keys = [member.key for member in old.ledger.members]
    check_successor(run, Knowledge(len(old.ledger.steps), keys, old.ledger.banned, held))
    swap(home, data, held)


def migrate_together(homes: Sequence[Home]) -> None:
    """Give all of a swarm's folders the successor of the one whose ledger is longest."""
    lengths = {home: check_old_ledger(home) or Checked(0, 0) for home in homes}
    for first in sorted(homes, key=lengths.__getitem__, reverse=True):
        migrate(first)
        # A banned peer may have the last block without the last model.
        if first.run().start >= lengths[first].steps:
            break
    for home in homes:
        migrate(home, bytes(first.run_blob().data))


def check_old_ledger(home: Home) -> Checked | None:
    """Check the certificates of the ledger of format 3, if the folder has one."""
    folders = [home, *(Home(path.parent) for path in home.path.glob(f"{EARLIER}/*/{home.run_file.name}"))]
    for folder in filter(needs_migration, folders):
        with closing(Folder(folder.path)) as old:
            return Checked(len(old.ledger.steps), old.ledger.height)
    return None
