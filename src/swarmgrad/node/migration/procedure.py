"""Migrating a folder: founding or following the successor of its old run, and checking the old ledgers."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, suppress
from functools import partial
from math import inf
from pathlib import Path
from typing import NamedTuple

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.amending.consent import as_accepted
from swarmgrad.node.formats.folder import OldFolder
from swarmgrad.node.formats.format3 import folder as format3
from swarmgrad.node.formats.format4 import folder as format4
from swarmgrad.node.formats.format6 import folder as format6
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.holdings import check_files, duty_of, milestones
from swarmgrad.node.inspect.offline import refuse_unfinished_swap
from swarmgrad.node.inspect.verification import Report, with_earlier_runs
from swarmgrad.node.migration.from_format3 import Format3
from swarmgrad.node.migration.from_formats4to6 import Formats4To6
from swarmgrad.node.migration.old_runs import FOLLOW, ModelIsBehind, OldRun
from swarmgrad.node.settings import Settings
from swarmgrad.node.storage.files import sync_directory
from swarmgrad.node.storage.store import file_bytes
from swarmgrad.node.succession.following import Consent, follow, lacked_steps
from swarmgrad.node.succession.lineage import held_runs
from swarmgrad.node.succession.room import make_room
from swarmgrad.node.succession.source import Current, Source
from swarmgrad.node.succession.swap import exclusive, is_pending, swap
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import Run, format_of
from swarmgrad.terminal import say

_FOLDERS: dict[int, Callable[[Path], OldFolder]] = {
    3: format3.Folder,
    4: format4.Folder,
    5: format4.Folder,
    6: format6.Folder,
}


class Checked(NamedTuple):
    format: int
    steps: int
    blocks: int


def _format(home: Home) -> int:
    return format_of(bytes(home.run_blob().data))


def _as_accepted(home: Home, run: Run, run_id: bytes) -> Run:
    if len(run.versions) == 1:
        return run
    return as_accepted(home, home.settings() if home.settings_file.exists() else Settings(), run, run_id)


def open_old(folder: Home, home: Home, lender: Home | None = None) -> OldRun:
    """The run in `folder`, which belongs to the peer in `home`. A `lender` may give the data."""
    shards = (lender or home).shards
    if _format(folder) == format3.Folder.format:
        return Format3(folder, shards)
    return Formats4To6(folder, shards, partial(_as_accepted, home))


def open_source(folder: Home, home: Home) -> Source:
    """Likewise, for a run of any format."""
    if needs_migration(folder):
        return open_old(folder, home)
    return Current(folder, home, partial(_as_accepted, home))


def needs_migration(home: Home) -> bool:
    return _format(home) in _FOLDERS


def migrate(
    home: Home,
    followed: bytes | None = None,
    consent: Consent = lambda _: None,
    at_step: int | None = None,
    lenders: Sequence[Home] = (),
    *,
    trusted: bool = False,
) -> bool:
    """Returns whether it changed the folder. `followed` is the run file of another member's migration.

    The task is measured on the data of one of the `lenders`, if it holds more than this folder.
    """
    if not needs_migration(home):
        home.run()  # It refuses any format but today's.
    resumed = is_pending(home)
    with exclusive(home):
        if followed and followed != home.run_blob().data:
            follow(home, followed, consent, at_step=at_step, trusted=trusted, open_source=open_source)
        elif needs_migration(home):
            _found(
                home, consent, at_step, max([home, *lenders], key=lambda each: file_bytes(each.shards, "*"))
            )
        elif not followed and at_step not in (None, start := home.run().start):
            raise UserError(
                f"{home.path} needs no migration, so --at-step cannot move its start from step {start:,}"
            )
        else:
            return resumed
    return True


def _found(home: Home, consent: Consent, at_step: int | None, lender: Home) -> None:
    with closing(open_old(home, home, lender)) as old:
        if damage := old.folder.damage:
            raise ModelIsBehind(
                f"block {damage.block:,} of the ledger in {home.path} is damaged: {FOLLOW}, "
                "or first found a successor with the earlier release"
            )
        run, first_checkpoint = old.successor(at_step)
        unaccepted, place_step = old.unaccepted(run), old.folder.hand_on(run.start).place_step
        agreed, dropped = [*old.dropped(run, only_agreed=True)], [*old.dropped(run)]
    if at_step not in (None, run.start):
        advice = "run `swarmgrad migrate`, and leave out --at-step"
        raise UserError(f"the migration would start after step {run.start}: {advice}")
    if agreed and at_step is None:
        raise UserError(
            f"the voters have agreed to what a migration cannot keep, as {agreed[0]}. Let it take effect "
            f"with the earlier release, or drop it with --at-step {run.start} and propose it again afterwards"
        )
    if unaccepted:
        consent(["it keeps amendments that you have not accepted", *unaccepted])
    for line in dropped:
        say(f"The migration begins a new ledger, so {line}.")
    if place_step is not None:
        say(_about_place(place_step, run.start))
    if run.start < old.steps:
        say(f"The loss has blown up, so the new run {lacked_steps(run.start, old.steps)}.")
    for line in old.end_of_rounds(run):
        say(f"The task is not exact, so {line}.")
    # A migration may have written shards, which nobody else need have.
    if shards := list(filter(Path.exists, (home.shards / name.hex() for name in run.task.shards))):
        sync_directory(home.shards, shards)
    make_room(home, run, home.settings(), open_source)
    swap(home, run.encode(), first_checkpoint)


def _about_place(known: int, start: int) -> str:
    first, last = sorted([known, start])
    steps = f"steps {first + 1:,} to {last:,}" if last > first + 1 else f"step {last:,}"
    fate = "are dealt again" if known < start else "count as used"
    return f"The folder has stored its place in the data at step {known:,}, so the batches of {steps} {fate}."


def migrate_together(homes: Sequence[Home], at_step: int | None = None) -> None:
    """Give all of a swarm's folders the successor of the one whose ledger is longest.

    They have one owner, so those that are behind take its model on trust.
    """

    def length(home: Home) -> tuple[int, int]:
        return max(((old.steps, old.blocks) for old in _old_ledgers(home)), default=(0, 0))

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
    saved = {old.run_id: old.steps for old in _old_ledgers(first)}
    at_step = origin.step if origin and origin.step < saved.get(origin.run_id, 0) else None
    for home in homes:
        migrate(home, bytes(first.run_blob().data), at_step=at_step, trusted=True)


def check_old_ledgers(home: Home) -> list[Checked]:
    """Check the certificates of each ledger of an earlier format in the folder."""
    checked = []
    for old in _old_ledgers(home):
        old.check_ledger()
        checked.append(Checked(old.format, old.steps, old.blocks))
    return sorted(checked)


def verify_unmigrated(home: Home) -> Report:
    """Check a folder whose own run has an earlier format, and recompute the steps that it holds."""
    refuse_unfinished_swap(home)
    with closing(open_old(home, home)) as old:
        old.folder.check_ledger()
        require(
            old.saved == old.steps, f"the ledger ends at step {old.steps}, but had reached step {old.saved}"
        )
        report = Report(old.run.name, old.run_id, old.start, old.folder.blocks, steps=old.steps)
        report.files = check_files(home, old.run)
        course, reached = old.course(None, inf), -1
        for checkpoint in course.checkpoints:
            try:
                steps = (
                    [model.step for model in course.models_from(checkpoint)] if checkpoint > reached else []
                )
            except UserError as error:  # The task, which computes the first parameters, does not load here.
                steps, report.obstacle = [], str(error)
            report.replayed += steps[1:]
            reached = max([reached, *steps])
        # Those formats do not all record what was pruned, but none prunes after its last checkpoint.
        taken = duty_of(milestones(home), lambda _: -1).aggregates
        lost = sorted(step for step in taken if reached < step <= old.steps)
        if lost and not report.obstacle:
            raise Invalid(
                f"this peer had taken step {lost[-1]}, but its packs reach only step {max(reached, 0)}"
            )
    return with_earlier_runs(home, report)


def _old_ledgers(home: Home) -> Iterator[OldFolder]:
    for folder in filter(needs_migration, (home, *held_runs(home))):
        with closing(_FOLDERS[_format(folder)](folder.path)) as old:
            yield old
