"""Founding a new run from one step of a run of today's format."""

import dataclasses
from collections.abc import Callable, Collection
from math import inf
from pathlib import Path

from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob, digest
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.holdings import has_given_up
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.inspect.salvage import course_of, model_to_found_on
from swarmgrad.node.sectors import read_despite_errors
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup.founding import Charter, Inheritance, check_statistics, found, settle, shares_more
from swarmgrad.node.storage.shelf import Shelf, is_right
from swarmgrad.node.succession.epochs import with_epochs_kept
from swarmgrad.node.succession.following import lacked_steps
from swarmgrad.node.succession.room import make_room
from swarmgrad.node.succession.source import Current
from swarmgrad.node.succession.swap import share_shards, swap
from swarmgrad.numeric.bounded import BoundedModel
from swarmgrad.protocol.rules.inheritance import with_second_chance
from swarmgrad.protocol.types.run import Origin, PeerId, Run, TaskSpec
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.terminal import say


def copy_peer(old: Home, new: Home) -> None:
    """Give a successor in a folder of its own the key, the settings and the data."""
    if new.create_identity(old.identity().seed).key != old.identity().key:
        raise UserError(f"{new.path} holds another key: choose another --home")
    new.save_settings(old.settings())
    new.shards.mkdir(exist_ok=True)
    share_shards(old, new)


def found_successor(
    source: Current,
    charter_after: Callable[[int], Charter],
    shards: Path,
    settings: Settings,
    without: Collection[int],
    at_step: int | None = None,
    tell: Callable[[str], None] = lambda _: None,
) -> tuple[Run, list[Blob]]:
    """The successor, with this peer as its organizer, and its first checkpoint. `shards` has its data.

    `at_step` is the owner's consent to leave out the later steps. `charter_after` is given the step at which
    the successor starts.
    """
    run, old = source.view.run, source.reader.home
    key, keys = old.identity().key, [member.key for member in source.members]
    if key not in keys or (me := PeerId(keys.index(key))) in source.view.state.roll.banned:
        raise UserError("only a member can continue a run, and this peer is not one")
    if strangers := [peer for peer in without if peer >= len(keys) or peer == me]:
        raise UserError(f"peer {strangers[0]} cannot be left out: give the numbers of other members")
    tell("loading the last step")
    model = _model_to_start_from(source.reader, at_step)

    charter = charter_after(model.step)
    task, rules = _with_shipped_tensors(charter.task, run.task), replace(charter.rules, sources=(me,))
    outer = replace(charter.outer, short_momentum=run.optimizer.short_momentum)
    charter = dataclasses.replace(charter, task=task, rules=rules, outer=outer)
    origin = _with_roll(with_second_chance(source.origin(model.step, task, charter.seed)), me, without)
    if rules.planned_peers != run.rules.planned_peers:
        origin = replace(origin, invited=max(origin.invited, rules.planned_peers - len(keys)))
    _check_data(task, old, shards)
    origin = with_epochs_kept(origin, (source.view_after(model.step) or source.view).run, charter, shards)
    _check_can_continue(charter, run, origin)
    founders = list(source.members)
    founders[me] = replace(founders[me], address=settings.address)
    parameters, *moments = model.arrays
    inheritance = Inheritance(
        origin, parameters, moments, key, run.task.tensors,
        is_widened=run.task.arithmetic == "float64", shares_more=shares_more(charter, run), skips=model.skips,
    )  # fmt: skip
    successor, first_checkpoint = found(charter, shards, founders, inheritance, tell)
    check_statistics(successor)
    _check_same_model(source.reader, successor, shards, parameters)
    if run.keeps_data(task, charter.seed):
        if _gradients_of(successor.task) == _gradients_of(run.task):
            successor = replace(successor, origin=replace(origin, radii=model.radii.to_bytes()))
        if run.task.dataset and not source.view_after(model.step):
            say(f"This folder lacks the block of step {model.step:,}, so later steps' batches count as used.")
    if model.step < source.saved:
        say(f"The new run {lacked_steps(model.step, source.saved)}. They stay in the earlier run.")
    return successor, first_checkpoint


def move_in(old: Home, home: Home, successor: Run, first_checkpoint: list[Blob], settings: Settings) -> None:
    """Give the founder its successor in `home`, which may be its `old` folder."""
    settings = replace(settings, contacts=())
    if home == old:
        make_room(home, successor, settings, Current)
        home.save_settings(settings)
        swap(home, successor.encode(), first_checkpoint, fresh=True)
    else:
        home.save_settings(settings.uninvited())
        settle(home, successor.encode(), first_checkpoint, fresh=True)


def _model_to_start_from(reader: Reader, at_step: int | None) -> BoundedModel:
    _, latest, saved = reader.latest()
    if at_step is not None and reader.run.start <= at_step < latest.step:
        chosen = reader.model_at(at_step)
        if course_of(reader, reader.task).loss(chosen) < inf:
            return chosen
    model = model_to_found_on(reader, latest, at_step, gave_up=has_given_up(reader.home))
    if model is latest and model.step < saved and at_step != model.step:
        raise UserError(
            f"the ledger has step {saved}, but {reader.home.path} is at step {model.step}, since its peer "
            "stopped before it had the later steps, or their files are damaged or missing: "
            "catch up with `swarmgrad join --repair`, have another member found the "
            f"successor, or leave out the later steps with --at-step {model.step}"
        )
    if at_step not in (None, model.step):
        advice = "leave out --at-step" if model is latest else f"give --at-step {model.step}"
        raise UserError(f"the successor would start after step {model.step}: {advice}")
    assert isinstance(model, BoundedModel)
    return model


def _with_roll(origin: Origin, founder: PeerId, without: Collection[int]) -> Origin:
    """The founder gets a seat in any case, and the members in `without` are taken off the roll."""
    former = {*origin.former, *map(PeerId, without)}.difference(origin.banned, [founder])
    newcomers, absent = (
        tuple(peer for peer in peers if peer != founder and peer not in former)
        for peers in (origin.newcomers, origin.absent)
    )
    return replace(origin, former=tuple(sorted(former)), newcomers=newcomers, absent=absent)


def _gradients_of(task: TaskSpec) -> object:
    """On the same data, tasks for which this is equal have updates of the same size."""
    return task.name, task.code_digest, task.options, task.local_steps, task.local_optimizer


def _with_shipped_tensors(task: TaskSpec, earlier: TaskSpec) -> TaskSpec:
    """The same code keeps them, as under an amendment, since it may have made them from the earlier data."""
    mine, theirs = ((each.name, each.code_digest, each.options) for each in (task, earlier))
    same_data = task.data_shards == earlier.data_shards
    if mine != theirs or not earlier.fixed_shards or not (same_data or task.code_digest):
        return task
    if not same_data:
        name = next(tensor.name for tensor in earlier.tensors if tensor.shipped)
        say(f"The model's fixed tensors, such as {name!r}, keep their values on the new data.")
    shards = task.data_shards + earlier.shards[len(earlier.data_shards) :]
    return replace(task, shards=shards, fixed_shards=earlier.fixed_shards, tensors=earlier.tensors)


def _check_can_continue(charter: Charter, run: Run, origin: Origin) -> None:
    step, place = origin.step, origin.place
    if total := charter.rules.workload.total_batches:
        if total <= (used := place.next - len(place.returned)):
            whose = "the script's " * bool(charter.task.script_optimizer)
            raise UserError(
                f"the run has used {used:,} batches already: raise {whose}`epochs`, which counts them all"
            )
    elif charter.steps <= step:
        taken = step * (charter.task.local_steps if charter.task.counts_gradients else 1)
        raise UserError(f"the run has taken {taken:,} steps already: raise `steps`, which counts them all")
    if charter.task.has_rounds != run.task.has_rounds:
        kept = "over 1" if run.task.has_rounds else "at 1"
        raise UserError(f"rounds can neither begin nor end during training: keep `local_steps` {kept}")
    if (was := _adapter_scale(run.task)) != _adapter_scale(charter.task) and was and step:
        raise UserError("another `alpha` or `rank` would rescale the trained adapter: keep both under `lora`")
    optimizer = charter.swarms_optimizer
    if optimizer.name != run.optimizer.name:
        raise UserError(f"the optimizer's state is that of {run.optimizer.name}: keep that optimizer")
    if not run.task.has_rounds and optimizer.short_momentum != run.optimizer.short_momentum:
        raise UserError("the momentum cannot change its size during training: keep `short_momentum`")
    if bool(optimizer.average_decay) != bool(run.optimizer.average_decay):
        raise UserError("a moving average can neither begin nor end during training: keep `average_decay`")


def _adapter_scale(task: TaskSpec) -> float | None:
    lora = task.options.get("lora") if task.name == "hf" else None
    return lora["alpha"] / lora["rank"] if lora else None


def _check_data(task: TaskSpec, old: Home, shards: Path) -> None:
    for name in task.shard_names:
        if not (path := shards / name.hex()).exists():
            raise UserError(f"{old.path} holds only part of the data: name all of it under [task]")
        if not is_right(name, read_despite_errors(path)):
            raise UserError(f"{path} is damaged: replace it, or name the data's files under [task]")


def _check_same_model(reader: Reader, successor: Run, shards: Path, parameters: Vector) -> None:
    """Pretrained weights may differ although their shapes agree, and so may a start that nobody stores."""
    run, spec = reader.run, successor.task
    computed, pretrained = spec.portable_initial and not successor.start, spec.name == "hf"
    if not computed and not (pretrained and spec.shards != run.task.shards):
        return

    def weights(task: Task) -> list[bytes]:
        arrays = [task.initial()] if computed or successor.seed == run.seed else []
        arrays += task.tensors(parameters).values() if pretrained else ()
        return [digest(array.tobytes()) for array in arrays]

    if weights(reader.task) != weights(Shelf(shards).load_task(spec)):
        raise UserError(
            "this task starts from other weights than the run that it is to continue: "
            "keep the model and the seed, or found a new run in another --home"
        )
