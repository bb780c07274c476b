"""Replacing a folder's run with its successor, so that an interruption at any point loses nothing.

The new ledger and packs are written beside the old. One rename commits to them, and the moves that follow
can be repeated. The run file changes last, so until then every command asks for the migration.
"""

import shutil
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from swarmgrad.errors import UserError
from swarmgrad.node.events import EventLog
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.migration import successor
from swarmgrad.node.migration.format3 import records
from swarmgrad.node.migration.format3.folder import Folder
from swarmgrad.node.setup.founding import settle
from swarmgrad.node.storage.files import lock_directory, sync_directory, write_durably
from swarmgrad.node.storage.store import DATABASE
from swarmgrad.protocol.types.run import decode_run, format_of

OLD, DRAFT, READY, CLEARED = "format3", ".migrating", ".migrated", "cleared"


class Checked(NamedTuple):
    steps: int
    blocks: int


def needs_migration(home: Home) -> bool:
    return format_of(bytes(home.run_blob().data)) == records.FORMAT


def migrate(home: Home, follow: bytes | None = None) -> bool:
    """Returns whether it changed the folder. `follow` is the run file of a successor to take for my own."""
    if not needs_migration(home):
        home.run()  # It refuses any format but today's.
    with lock_directory(home.path, f"{home.path} is being migrated already"), home.locked():
        resumed = _finish(home)
        if not needs_migration(home):
            if follow in (None, home.run_blob().data):
                return resumed
            _check_untrained(home)
        _prepare(home, follow)
        return _finish(home)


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
    """Check the certificates of the ledger of format 3, if the folder has one, and the run that followed."""
    if not (path := _old_folder(home)):
        return None
    with closing(Folder(path)) as old:
        if not needs_migration(home):
            successor.check_descent(home.run(), old.ledger)
        return Checked(len(old.ledger.steps), old.ledger.height)


def _old_folder(home: Home) -> Path | None:
    if (home.path / OLD / home.run_file.name).exists():
        return home.path / OLD
    return home.path if needs_migration(home) else None


def _check_untrained(home: Home) -> None:
    if not _old_folder(home):
        raise UserError(f"{home.path} was never in format 3, so there is nothing to follow")
    with closing(Reader(home)) as reader:
        if reader.view().state.step > reader.run.start:
            raise UserError(f"{home.path} has trained on since its migration, and those steps would be lost")


def _prepare(home: Home, follow: bytes | None) -> None:
    draft = home.path / DRAFT
    shutil.rmtree(draft, ignore_errors=True)
    with closing(Folder(_old_folder(home) or home.path)) as old:
        state = successor.latest_state(
            old, home.shards, decode_run(follow).calibration.floats if follow else None
        )
        if follow:
            successor.check_successor(decode_run(follow), old.ledger, state)
        elif state is None:
            raise UserError(f"{home.path} holds no model: add --follow with the run.bin of a migrated member")
        else:
            follow = successor.found_successor(old, state, home.shards).encode()
    held = successor.first_checkpoint(state) if state and state.step == decode_run(follow).start else ()
    settle(Home(draft), follow, held)
    draft.rename(home.path / READY)
    sync_directory(home.path)


def _stored(folder: Path) -> list[Path]:
    return [*folder.glob(f"{DATABASE}*"), *folder.glob("packs")]


def _finish(home: Home) -> bool:
    """Move a prepared folder's files into place, if there is one."""
    ready = Home(home.path / READY)
    if not ready.path.exists():
        return False
    if ready.run_file.exists():
        if not (ready.path / CLEARED).exists():
            _clear(home)
            write_durably(ready.path / CLEARED, b"")
        for path in _stored(ready.path):
            path.rename(home.path / path.name)
        with closing(EventLog(home.events_file)) as log:
            log.write("migrated", {"step": ready.run().start})
        sync_directory(home.path, [home.events_file])
        ready.run_file.replace(home.run_file)
        sync_directory(home.path)
    shutil.rmtree(ready.path)
    return True


def _clear(home: Home) -> None:
    """Put the old ledger and packs aside. If they are there already, these are of an unused successor."""
    old = Home(home.path / OLD)
    if old.run_file.exists():
        home.save_run(bytes(old.run_blob().data))
        for path in _stored(home.path):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    else:
        old.path.mkdir(exist_ok=True)
        for path in _stored(home.path):
            path.rename(old.path / path.name)
        old.save_run(bytes(home.run_blob().data))
    sync_directory(home.path)
