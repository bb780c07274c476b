"""Migrating a folder: founding or following the successor of its old run, and checking the old ledgers."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.holdings import last_logged_step
from swarmgrad.node.migration.damage import height_reached
from swarmgrad.node.migration.format3.successor import Format3
from swarmgrad.node.migration.format4.successor import Format4
from swarmgrad.node.migration.old_runs import ModelIsBehind, OldRun
from swarmgrad.node.storage.files import sync_directory
from swarmgrad.node.storage.rescue import rescue_if_damaged
from swarmgrad.node.storage.store import DATABASE, EARLIER, file_bytes
from swarmgrad.node.succession.changes import changed_roll, starting_point
from swarmgrad.node.succession.checks import check_successor, given_up, predecessor
from swarmgrad.node.succession.room import has_room
from swarmgrad.node.succession.swap import exclusive, is_pending, swap
from swarmgrad.protocol.types.run import Run, decode_run, format_of
from swarmgrad.terminal import say

_READERS: dict[int, Callable[[Home, Path], OldRun]] = {3: Format3, 4: Format4, 5: Format4}


Consent = Callable[[list[str]], None]
"""It is shown what a successor changes, and raises to refuse."""


class Checked(NamedTuple):
    format: int
    steps: int
    blocks: int


def _format(home: Home) -> int:
    return format_of(bytes(home.run_blob().data))


def open_old(folder: Home, home: Home) -> closing[OldRun]:
    """The run in `folder`, with the data that `home` holds."""
    return closing(_READERS[_format(folder)](folder, home.shards))


def _data_bytes(home: Home) -> int:
    return sum(path.stat().st_size for path in home.shards.glob("*"))


def needs_migration(home: Home) -> bool:
    return _format(home) in _READERS


def migrate(
    home: Home,
    follow: bytes | None = None,
    consent: Consent = lambda _: None,
    at_step: int | None = None,
    lenders: Sequence[Home] = (),
) -> bool:
    """Returns whether it changed the folder. `follow` is the run file of a successor to take for my own.

    The task is measured on the data of one of the `lenders`, if it holds more than this folder.
    """
    if not needs_migration(home):
        home.run()  # It refuses any format but today's.
    resumed = is_pending(home)
    with exclusive(home):
        if follow and follow != home.run_blob().data:
            follow_migration(home, follow, consent, at_step)
        elif needs_migration(home):
            with open_old(home, max([home, *lenders], key=_data_bytes)) as old:
                if old.damage:
                    raise ModelIsBehind(
                        f"block {old.damage.block:,} of the ledger in {home.path} is damaged: add "
                        "--follow with the run.bin of a migrated member, or first found a successor with the "
                        "earlier release"
                    )
                run, first_checkpoint = old.successor(at_step)
            if at_step not in (None, run.start):
                advice = "run `swarmgrad migrate`, and leave out --at-step"
                raise UserError(f"the migration would start after step {run.start}: {advice}")
            for line in given_up(run.start, old.steps):
                say(f"The loss has blown up, so {line}.")
            for line in _end_of_rounds(old, run):
                say(f"The task is not exact, so {line}.")
            # A migration may have written shards, which nobody else need have.
            if shards := list(filter(Path.exists, (home.shards / name.hex() for name in run.task.shards))):
                sync_directory(home.shards, shards)
            _make_room(home, run)
            swap(home, run.encode(), first_checkpoint)
        elif not follow and at_step not in (None, start := home.run().start):
            raise UserError(
                f"{home.path} needs no migration, so --at-step cannot move its start from step {start:,}"
            )
        else:
            return resumed
    return True


def _make_room(home: Home, successor: Run) -> None:
    """A run that is damaged, or that gives up steps, may still need its older ones."""
    if not has_room(file_bytes(home.path, "**/*") - _data_bytes(home), successor, home.settings()):
        with open_old(home, home) as old, suppress(UserError, Invalid):
            if not old.damage and successor.start >= old.steps:
                old.prune(successor.calibration.initial_loss)


def _end_of_rounds(old: OldRun, run: Run) -> Iterator[str]:
    if old.has_rounds and not run.task.has_rounds:
        yield f"it goes on without local rounds, in single steps up to step {run.steps:,}"


def follow_migration(home: Home, data: bytes, consent: Consent, at_step: int | None = None) -> None:
    """`at_step` is the owner's word that the steps after it may be given up."""
    run = decode_run(data)
    if not needs_migration(folder := predecessor(home, run)):
        raise UserError("that run is not a migration: follow it with `swarmgrad join` and its invitation")
    rescue_if_damaged(folder.path / DATABASE)
    with open_old(folder, home) as old:
        known, changes = old.knowledge(run), [*_end_of_rounds(old, run), *old.changes(run), *old.doubts]
        saved = max(old.damage.saved, last_logged_step(folder)) if old.damage else old.steps
        kept, run_id = saved if old.damage else known.step, folder.run_blob().digest
    check_successor(run, known._replace(step=kept, run_id=run_id), at_step)
    changes += changed_roll(run, len(known.members), len(known.banned))
    changes += given_up(run.origin.lineage[run_id] if run.origin else 0, saved)
    consent([starting_point(run, checked=bool(known.checkpoint)), *changes])
    if folder == home:
        _make_room(home, run)
    swap(home, data, known.checkpoint)


def migrate_together(homes: Sequence[Home], at_step: int | None = None) -> None:
    """Give all of a swarm's folders the successor of the one whose ledger is longest."""

    def length(home: Home) -> tuple[int, int]:
        return max(((old.steps, old.blocks) for _, old in _old_runs(home)), default=(0, 0))

    for home in homes:
        with exclusive(home):
            pass  # That completes an interrupted swap, without which no ledger can be read.
    *others, first = sorted(homes, key=length)
    # A peer that was killed or banned may have the last block without the last model.
    for home in first, *reversed(others):
        with suppress(ModelIsBehind):
            migrate(home, at_step=at_step, lenders=homes)
            first = home
            break
    migrate(first, at_step=at_step)
    # A folder that is a few steps behind may not show that the run has diverged.
    origin = first.run().origin
    saved = {folder.run_blob().digest: old.steps for folder, old in _old_runs(first)}
    at_step = origin.step if origin and origin.step < saved.get(origin.run_id, 0) else None
    for home in homes:
        migrate(home, bytes(first.run_blob().data), at_step=at_step)


def check_old_ledgers(home: Home) -> list[Checked]:
    """Check the certificates of each ledger of an earlier format in the folder."""
    checked = []
    for folder, old in _old_runs(home):
        if old.damage:
            raise Invalid(f"block {old.damage.block:,} of the ledger in {folder.path} is damaged")
        if (reached := height_reached(folder.path)) > old.blocks:
            raise Invalid(
                f"the ledger in {folder.path} ends at block {old.blocks:,}, but had reached block {reached:,}"
            )
        checked.append(Checked(old.format, old.steps, old.blocks))
    return sorted(checked)


def _old_runs(home: Home) -> Iterator[tuple[Home, OldRun]]:
    folders = [home, *(Home(path.parent) for path in home.path.glob(f"{EARLIER}/*/{home.run_file.name}"))]
    for folder in filter(needs_migration, folders):
        with open_old(folder, home) as old:
            yield folder, old
