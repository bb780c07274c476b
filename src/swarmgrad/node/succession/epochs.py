"""A run's place in its epochs, for a successor with another seed or another number of batches in each."""

from contextlib import chdir
from fractions import Fraction
from math import ceil
from pathlib import Path

from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.node.setup.founding import Charter
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.protocol.types.run import Origin, Place, Run, TaskSpec
from swarmgrad.tasks.registry import BUILT_IN

COMPARED_ROWS = 256
"""A script without files makes its own data, which only its rows can tell from other data."""


def with_epochs_kept(origin: Origin, run: Run, charter: Charter, shards: Path) -> Origin:
    """`epochs` counts them all, so those that `run` has taken must not come again, or be skipped."""
    old, new = run.task, charter.task
    if origin.step and not new.script_optimizer:
        _refuse_restart(run, charter)
    if not (origin.place.next and new.is_script_on_files_of(old)) or _build_of(old) == _build_of(new):
        return origin
    compared = 0 if new.folder_bytes else COMPARED_ROWS
    (before, old_rows), (after, new_rows) = _epoch(old, shards, compared), _epoch(new, shards, compared)
    if old_rows != new_rows and charter.rules.workload.total_batches:
        raise UserError(
            "this script makes other rows than the run's, and its `epochs` would include those of the old "
            "rows: read the new rows from a file that `data` names, or give `steps`"
        )
    used = origin.place.next - len(origin.place.returned)
    if charter.seed != run.seed and new.dataset and charter.rules.workload.total_batches and used % before:
        raise UserError(
            f"another seed would shuffle epoch {used // before + 1:,} anew, which the run has begun: "
            f"keep seed = {run.seed}, or give `steps`"
        )
    return origin if before == after else replace(origin, place=scaled(origin.place, after / before))


def _refuse_restart(run: Run, charter: Charter) -> None:
    """A built-in task cuts the same files into other batches, which could not be told from new data."""
    old, new = run.task, charter.task
    if not (run.rules.workload.total_batches and charter.rules.workload.total_batches):
        return
    is_recut = new.name == old.name and new.name in BUILT_IN
    kept = [f"seed = {run.seed}"] * (charter.seed != run.seed and (is_recut or new.has_batches_of(old)))
    kept += ["`batch` and `context`"] * (is_recut and new.batch_tokens != old.batch_tokens)
    if kept:
        raise UserError(
            f"all the `epochs` would begin again, and end at step {charter.steps:,}: "
            f"keep {' and '.join(kept)}, or give `steps`"
        )


def scaled(place: Place, factor: Fraction) -> Place:
    """A new batch counts as used if the old one that held its first row was."""

    def at(position: int) -> int:
        return ceil(position * factor)

    returned = tuple(each for position in place.returned for each in range(at(position), at(position + 1)))
    return Place(at(place.next), returned, at(place.left_out))


def _build_of(spec: TaskSpec) -> object:
    return spec.name, spec.code_digest, spec.options, spec.local_steps


def _epoch(spec: TaskSpec, shards: Path, rows: int) -> tuple[Fraction, list[str]]:
    """Its length in the batches or rounds that the ledger counts, and the digests of so many rows."""
    from swarmgrad.tasks.pytorch.script import ScriptTask  # It needs torch, which other runs do not.

    with chdir("."):
        task = Shelf(shards.absolute()).load_task(replace(spec, local_steps=1))
    assert isinstance(task, ScriptTask)
    return Fraction(task.steps_in_an_epoch, spec.local_steps), task.sample_of_rows(rows) if rows else []
