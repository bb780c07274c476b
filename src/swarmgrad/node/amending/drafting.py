"""From an edited run file to the change that it asks of a run which is going on."""

import math
import shutil
from collections.abc import Callable, Iterator
from contextlib import chdir, contextmanager
from itertools import takewhile
from pathlib import Path

from msgspec.structs import astuple, replace

from swarmgrad.errors import UserError
from swarmgrad.node.compute.divergence import is_finite
from swarmgrad.node.compute.lowest import read_lowest
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.setup.founding import Charter, precision_for
from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.node.storage.files import sync_directory
from swarmgrad.node.storage.shelf import Shelf, room_for
from swarmgrad.node.succession.changes import settings_of
from swarmgrad.node.succession.swap import share_shards
from swarmgrad.numeric.braking import with_brakes
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol.types.amendments import Change, Data, Rates
from swarmgrad.protocol.types.run import Run, TaskSpec, Workload
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.tasks.founding.calibrate import REFERENCE_FLOATS, proven_batches
from swarmgrad.tasks.registry import BUILT_IN
from swarmgrad.tasks.sketch import matches, reference_of, summarize
from swarmgrad.tasks.twin import Twin

DRAFT = "amending"
_AMENDABLE = {
    "steps",
    *(f"rules.{key}" for key in Workload.__struct_fields__),
    *(f"{table}.{key}" for table in ("optimizer", "outer") for key in Rates.__struct_fields__),
}
_SUCCESSOR = "or found a successor with `swarmgrad init --from`"


@contextmanager
def drafts(home: Home) -> Iterator[Home]:
    """A folder for new data, so that a refused file adds nothing to the peer's."""
    draft = Home(home.path / DRAFT)
    shutil.rmtree(draft.path, ignore_errors=True)
    try:
        draft.shards.mkdir(parents=True)
        share_shards(home, draft)
        yield draft
    finally:
        shutil.rmtree(draft.path, ignore_errors=True)


def read_change(
    file: Path, reader: Reader, draft: Home, taken: int | None, report: Callable[[str], None]
) -> Change:
    """`taken` is the step after which epochs of new data count, if that is known."""
    run, network = reader.run, reader.home.settings().network or "internet"
    charter = RunFile(file).charter(draft.shards, report, run, network, taken)
    wanted = _as_founded(charter, run, RunFile(file).task_keys())
    if wanted.optimizer.brakes > run.optimizer.brakes and not with_brakes(run.optimizer).brakes:
        raise UserError(
            f"{file}: an amendment cannot bring in SGD with plain `momentum`: put it back, {_SUCCESSOR}"
        )
    before, after = settings_of(run), settings_of(wanted)
    for key in {**before, **after}:
        if key not in _AMENDABLE and before.get(key) != after.get(key):
            raise UserError(
                f"{file}: an amendment cannot change {key} from {before.get(key)!r:.80} to "
                f"{after.get(key)!r:.80}: put it back, {_SUCCESSOR}"
            )
    if run.task.script_optimizer and wanted.rules.workload.step_batches > run.rules.workload.step_batches:
        raise UserError(
            f"{file}: to raise step_batches you must divide the script's batch size, and an amendment cannot "
            f"change the script: put it back, {_SUCCESSOR}"
        )
    if wanted.rules.workload != run.rules.workload and charter.task.has_batches_of(run.task):
        _check_epochs(file, wanted.rules.workload.total_batches, reader)
    if charter.task.code_digest != run.task.code_digest:
        raise UserError(f"an amendment cannot change the task's code: put it back, {_SUCCESSOR}")
    try:
        precision_for(run.precision, wanted.task)
    except UserError as error:
        raise UserError(f"{file}: {error}, which takes a successor") from error
    same_data = (charter.task.dataset, charter.task.shards) == (run.task.dataset, run.task.data_shards)
    return Change(
        None if wanted.steps == run.steps else wanted.steps,
        _rates(run.optimizer, wanted.optimizer),
        _rates(run.task.local_optimizer, wanted.task.local_optimizer),
        None if same_data else _data(charter.task, reader, draft.shards),
        None if wanted.rules.workload == run.rules.workload else wanted.rules.workload,
    )


def _check_epochs(file: Path, total: int, reader: Reader) -> None:
    """An end cannot be amended back, so `epochs` must not bring one by surprise."""
    run, queue = reader.run, reader.view().state.training.queue
    if total and run.origin and not (run.nonce or run.rules.workload.total_batches):
        raise UserError(
            f"{file}: since its migration this run counts steps, so `epochs` would change its length: "
            f"give steps = {run.steps}, or another number"
        )
    if 0 < total <= (used := queue.counted + queue.left_out):
        raise UserError(
            f"{file}: the run has used {used:,} batches already, and these epochs have {total:,}: raise "
            "`epochs`, which counts them all, or end the run with `swarmgrad amend --end`"
        )


def _as_founded(charter: Charter, run: Run, named: set[str]) -> Run:
    """The charter, with what founding has filled in for this run. Its file has `named` these task options."""
    given, local = charter.task, run.task.local_optimizer
    # An earlier release may have founded it, and today's fills in more options.
    known = named.union(run.task.options)
    task = replace(
        run.task,
        name=given.name,
        options={key: value for key, value in given.options.items() if key in known},
        local_steps=given.local_steps,
        validation_steps=given.validation_steps,
        arithmetic=given.arithmetic or run.task.arithmetic,
        local_optimizer=_with_findings(charter.optimizer, local) if local and given.has_rounds else None,
    )
    optimizer = _with_findings(with_brakes(charter.swarms_optimizer), run.optimizer)
    optimizer = replace(optimizer, brakes=optimizer.brakes or run.optimizer.brakes)  # Idle at no momentum.
    if given.has_rounds:
        optimizer = replace(optimizer, short_momentum=run.optimizer.short_momentum)
    bits = (own or old for own, old in zip(astuple(charter.precision), astuple(run.precision), strict=True))
    found = {key: getattr(run.rules, key) for key in ("sources", "aggregation_digest", "open_ended")}
    rules = replace(charter.rules, **found)
    if run.origin:  # A migration ends the wait for the first peers.
        rules = replace(rules, min_peers=run.rules.min_peers, planned_peers=run.rules.planned_peers)
    settings = {"name": charter.name, "seed": charter.seed, "steps": charter.steps, "rules": rules}
    return replace(run, **settings, task=task, optimizer=optimizer, precision=Precision(*bits))


def _with_findings(spec: OptimizerSpec, founded: OptimizerSpec) -> OptimizerSpec:
    return replace(spec, spans=founded.spans, flags=founded.flags, unlike_rows=founded.unlike_rows)


def _rates(old: OptimizerSpec | None, new: OptimizerSpec | None) -> Rates | None:
    return Rates.of(new) if old and new and Rates.of(old) != Rates.of(new) else None


def _data(given: TaskSpec, reader: Reader, shards: Path) -> Data:
    """Tried as a peer will meet it: in a process that has built the task on the old data."""
    run, old = reader.run, reader.run.task
    pairs = zip(old.data_shards, given.shards, strict=False)
    kept = sum(1 for _ in takewhile(lambda pair: pair[0] == pair[1], pairs))
    data = Data(kept, given.shards[kept:], given.dataset, 0, 0, given.folder_bytes, math.inf)
    spec, parameters, (batch, *_) = (
        data.given_to(old),
        reader.latest().model.parameters,
        proven_batches(run.seed),
    )
    here = Path.cwd()
    with chdir(here):
        if custom := spec.name not in BUILT_IN:
            reader.task.gradient(parameters, batch, 1.0)
        task = Shelf(shards).load_task(spec)
        gradient = task.gradient(parameters, batch, 1.0)
        if len(gradient) != len(parameters) or not is_finite(gradient):
            raise UserError("the run's model has no finite gradient on the new data: check the data")
        own = summarize(task, gradient)
        afresh = Twin(spec, shards, working_folder=here).repeat(parameters, batch, 0)[0] if custom else own
        if not matches(task, *(reference_of(each, REFERENCE_FLOATS) for each in (own, afresh))):
            raise UserError(
                "a running peer and a new one would get different gradients from the new data: let the "
                f"task keep nothing of its data outside its factory, {_SUCCESSOR}"
            )
        loss = _first_loss(reader, task, parameters)
    files = {shards / name.hex() for name in spec.shard_names}
    sync_directory(shards, files)
    plain = room_for({shards / name.hex() for name in spec.shards}) if spec.dataset else old.plain_bytes
    return replace(data, data_bytes=room_for(files), plain_bytes=plain, first_loss=loss)


def _first_loss(reader: Reader, task: Task, latest: Vector) -> float:
    """Divergence is told by it from then on, so a spike of the `latest` parameters must not raise it."""
    history, lowest = reader.history, read_lowest(reader.store)
    steps = [lowest.step] if lowest.loss <= reader.run.calibration.initial_loss else []
    good = next(filter(None, map(history.model_at, steps + history.checkpoint_steps())), None)
    losses = map(task.loss, [latest, good.parameters] if good else [latest])
    return float(f"{min(filter(math.isfinite, losses), default=0.0):.3g}")
