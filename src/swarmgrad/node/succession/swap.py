"""Moving a folder to another run, so that an interruption at any point loses nothing.

The new ledger and packs are written beside the old. One rename commits to them, and the moves that follow
can be repeated. The run that is left stays whole, under `earlier/` and its id.
Callers hold the folder's locks.
"""

import os
import secrets
import shutil
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from math import inf
from pathlib import Path

from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.crypto.merkle import part_named
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.events import EventLog
from swarmgrad.node.home import Home
from swarmgrad.node.inspect import inventory
from swarmgrad.node.inspect.offline import stored_view
from swarmgrad.node.key_repair import mend_key
from swarmgrad.node.marks import Marks
from swarmgrad.node.sectors import listing
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup import register
from swarmgrad.node.setup.capacity import with_disk_limit
from swarmgrad.node.setup.founding import settle
from swarmgrad.node.storage.files import lock_directory, sync_directory, write_durably, write_whole
from swarmgrad.node.storage.numbers import ENDED, write_number
from swarmgrad.node.storage.records import Records
from swarmgrad.node.storage.shelf import DRAFT as SHARD_DRAFT
from swarmgrad.node.storage.store import DATABASE, READY
from swarmgrad.node.succession.lineage import earlier, held_runs
from swarmgrad.node.succession.vacancy import require_no_foreign_files
from swarmgrad.protocol.types.run import FORMAT, format_of, origin_of
from swarmgrad.tasks.shards import DRAFTS

DRAFT, CLEARED = ".drafting", "cleared"
RETURNING = "returning"
"""An empty file in a run that the folder has held before."""


def retire(home: Home) -> None:
    """Its key goes on in another folder, so no ledger in this one may vouch for itself."""
    for held in home, *held_runs(home):
        Marks(home, held.run_blob().digest).retire(held.path)


@contextmanager
def exclusive(home: Home) -> Iterator[None]:
    """Hold the folder against its peer and other commands, and complete or drop an interrupted swap."""
    with lock_directory(home.path, f"another command is changing {home.path}"), home.locked():
        for drafts in home.path / DRAFT, home.shards / DRAFTS:
            shutil.rmtree(drafts, ignore_errors=True)
        _finish(home)
        mend_key(home)
        yield


@contextmanager
def vacant(home: Home) -> Iterator[None]:
    """Hold a folder that has no run yet against other commands. If it stays empty, it is not left behind."""
    made = not home.path.exists()
    home.path.mkdir(parents=True, exist_ok=True)
    with lock_directory(home.path, f"another command is changing {home.path}"):
        if home.run_file.exists():
            raise UserError(
                f"{home.path} holds a run already: choose another --home, or continue it with --from"
            )
        require_no_foreign_files(home)
        try:
            yield
        finally:
            if made:
                with suppress(OSError):
                    home.path.rmdir()


def _held_shards(home: Home) -> list[bytes]:
    return [bytes.fromhex(path.name) for path in listing(home.shards, "[0-9a-f]" * 64)]


def share_shards(source: Home, target: Home, names: Iterable[bytes] | None = None) -> None:
    """Give `target` the shards of `source`, or those named, as hard links where the disk has those."""
    paths = (source.shards / name.hex() for name in (_held_shards(source) if names is None else names))
    for path in filter(Path.exists, paths):
        target.shards.mkdir(parents=True, exist_ok=True)
        try:
            with suppress(FileExistsError):
                os.link(path, target.shards / path.name)
        except OSError:
            write_whole(target.shards / path.name, path.read_bytes(), target.shards / SHARD_DRAFT)
    if target.shards.exists():
        sync_directory(target.shards, [target.path])


def is_pending(home: Home) -> bool:
    return (home.path / READY).exists()


def swap(home: Home, run: bytes, first_checkpoint: Sequence[Blob], *, fresh: bool = False) -> None:
    """`fresh` is as for `settle`."""
    if (held := earlier(home, Blob.of(run).digest)).run_file.exists():
        # This peer has been in that run before, and must not forget its votes.
        return take_up(home, held)
    draft = home.path / DRAFT
    shutil.rmtree(draft, ignore_errors=True)
    settle(home, run, first_checkpoint, fresh=fresh, draft=Home(draft))
    return install(home, Home(draft))


def take_up(home: Home, held: Home) -> None:
    """Go back to a run that the folder keeps."""
    write_durably(held.path / RETURNING, b"")
    install(home, held)


def install(home: Home, source: Home) -> None:
    """Make the run in `source`, which is inside the folder, the folder's own."""
    if (place := earlier(home, home.run_blob().digest)).run_file.exists():
        # An older release could hold a run twice.
        place.path.rename(f"{place.path}.{secrets.token_hex(4)}")
    _keep_data(home, place, source)
    share_shards(source, home)
    if (database := home.path / DATABASE).exists():
        # Closing a database folds its log into it, which frees most of its room.
        with suppress(Invalid, OSError), closing(Records(database, readonly=False)) as records:
            write_number(database, ENDED, records.height())
    inventory.take(home)
    coming = Marks(home, source.run_blob().digest)
    _set_proof_aside(home)
    source.path.rename(home.path / READY)
    sync_directory(home.path)
    coming.take_up()
    _finish(home)


def _set_proof_aside(home: Home) -> None:
    """An old copy has none to come back to, since it cannot tell what its key has done since."""
    if (marks := Marks(home, home.run_blob().digest)).is_outdated:
        for held in home, *held_runs(home):
            Marks(home, held.run_blob().digest).disown()
    marks.set_aside()


def _keep_data(home: Home, place: Home, coming: Home) -> None:
    """The run that is left keeps the files that its task is built from, since the next run may prune them.

    It keeps its batches too if this peer is their source, or if the `coming` run has others.
    """
    if is_current(home):
        run = view.run if (view := stored_view(home)) else home.run()
        is_source = run.is_source(home.identity().key)
        if not (is_current(coming) and run.task.has_batches_of(coming.run().task)):
            share_shards(home, place, run.task.shard_names)
        for version in run.versions:
            share_shards(home, place, version.task.shard_names if is_source else version.task.shards)
    else:
        share_shards(home, place, [name for name in _held_shards(home) if not part_named(name)])


def is_current(home: Home) -> bool:
    """Whether its run has today's format."""
    return format_of(bytes(home.run_blob().data)) == FORMAT


def _keep_run_file(home: Home, old: Home) -> None:
    """With its date or its invitation's, by which a roll's age is told if there is no later news."""
    invited_at = home.settings_file.exists() and home.settings().invited_at
    date = min(home.run_file.stat().st_mtime, invited_at or inf)
    old.save_run(bytes(home.run_blob().data))
    os.utime(old.run_file, (date, date))
    sync_directory(old.path, [old.run_file])


def _move_store(source: Home, target: Home) -> None:
    patterns = f"{DATABASE}*", source.packs.name, register.FILE
    for path in [path for pattern in patterns for path in listing(source.path, pattern)]:
        path.rename(target.path / path.name)
    sync_directory(source.path, [target.path])


def _settings_for(ready: Home, settings: Settings) -> Settings:
    if settings.data_bytes is not None and is_current(ready):
        # The disk was shared out for the other run's data. If it is too small, `join` will say so.
        with suppress(UserError):
            settings = with_disk_limit(settings, ready.run(), settings.disk_limit)
    # An invitation belongs to one run, and the peer would take any other for its fork.
    own = ready.settings() if ready.settings_file.exists() else settings.uninvited()
    names = "invitation", "anchor", "trust", "invited_at"
    contacts = own.contacts or settings.contacts
    return replace(settings, contacts=contacts, **{name: getattr(own, name) for name in names})


def _finish(home: Home) -> None:
    ready = Home(home.path / READY)
    if ready.run_file.exists():
        if not (ready.path / CLEARED).exists():
            old = earlier(home, home.run_blob().digest)
            old.path.mkdir(parents=True, exist_ok=True)
            if home.settings_file.exists():
                old.save_settings(home.settings())
            _keep_run_file(home, old)
            sync_directory(home.path, [old.path.parent])
            _move_store(home, old)
            write_durably(ready.path / CLEARED, b"")
        _move_store(ready, home)
        if home.settings_file.exists():
            home.save_settings(_settings_for(ready, home.settings()))
        origin = origin_of(bytes(ready.run_blob().data))  # An older release may have begun this swap.
        with closing(EventLog(home.events_file)) as log:
            ids = {"left": home.run_blob().digest.hex(), "run": ready.run_blob().digest.hex()}
            returning = (ready.path / RETURNING).exists()
            log.write("continued", {"step": origin.step if origin else 0, "undone": returning, **ids})
        sync_directory(home.path, [home.events_file])
        ready.run_file.replace(home.run_file)
        sync_directory(home.path)
    if is_pending(home):
        shutil.rmtree(ready.path)
