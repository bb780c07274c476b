"""Founding a new run from one step of a run of today's format."""

import dataclasses
from collections.abc import Callable, Collection
from contextlib import closing

from msgspec.structs import replace

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import UserError
from swarmgrad.node.formats.hand_on import Roll
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.holdings import has_given_up
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.inspect.salvage import model_to_found_on
from swarmgrad.node.sectors import read_despite_errors
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup.founding import Charter, Inheritance, check_statistics, found, settle
from swarmgrad.node.storage.shelf import Shelf, is_right
from swarmgrad.node.succession.following import lacked_steps
from swarmgrad.node.succession.origin import founders_of, origin_from, with_places
from swarmgrad.node.succession.room import make_room
from swarmgrad.node.succession.source import Current, hand_on, view_after
from swarmgrad.node.succession.swap import share_shards, swap
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.types.run import PeerId, Rules, Run, TaskSpec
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
    old: Home,
    home: Home,
    charter_after: Callable[[int], Charter],
    settings: Settings,
    without: Collection[int],
    at_step: int | None = None,
    tell: Callable[[str], None] = lambda _: None,
) -> tuple[Run, Roll]:
    """Found it in `home`, which may be `old`, with this peer as its organizer. Also returns the old roll.

    `at_step` is the owner's consent to leave out later steps that the folder cannot reach, or whose loss has
    blown up. `charter_after` is given the step at which the successor starts.
    """
    key = old.identity().key
    tell("loading the last step")
    with closing(Reader(old)) as reader:
        view, latest, saved = reader.latest()
        model = model_to_found_on(reader, latest, at_step, gave_up=has_given_up(old))
        then = view if model.step == view.state.training.step else view_after(reader, model.step)
    if model is latest and model.step < saved and at_step != model.step:
        raise UserError(
            f"the ledger has step {saved}, but {old.path} is at step {model.step}, since its peer "
            "stopped before it had the later steps, or their files are damaged or missing: "
            "catch up with `swarmgrad join --repair`, have another member found the "
            f"successor, or leave out the later steps with --at-step {model.step}"
        )
    if at_step not in (None, model.step):
        advice = "leave out --at-step" if model is latest else f"give --at-step {model.step}"
        raise UserError(f"the successor would start after step {model.step}: {advice}")
    del latest
    run, me = view.run, _my_number(view.state, key)
    if strangers := [peer for peer in without if peer >= len(view.state.membership.members) or peer == me]:
        raise UserError(f"peer {strangers[0]} cannot be left out: give the numbers of other members")

    charter = charter_after(model.step)
    task = _with_shipped_tensors(charter.task, run.task)
    given = hand_on(view, then or view, task, charter.seed, model, me, without)
    rules = with_places(rules_to_go_on(charter.rules, view.state, without), given.roll)
    outer = replace(charter.outer, short_momentum=run.optimizer.short_momentum)
    charter = dataclasses.replace(charter, task=task, rules=replace(rules, sources=(me,)), outer=outer)
    _check_can_continue(charter, run, model.step)
    _check_data(charter.task, old, home)
    founders = list(founders_of(given.roll))
    founders[me] = replace(founders[me], address=settings.address)
    parameters, *moments = given.arrays
    inheritance = Inheritance(origin_from(given, rules), parameters, moments, key, run.task.tensors)
    successor, first_checkpoint = found(charter, home.shards, founders, inheritance, tell)
    check_statistics(successor)
    _check_same_model(reader, successor, home, parameters)

    tell("saving the first state")
    settings = replace(settings, contacts=())
    if home == old:
        make_room(home, successor, settings, Current)
        home.save_settings(settings)
        swap(home, successor.encode(), first_checkpoint, fresh=True)
    else:
        home.save_settings(settings.uninvited())
        settle(home, successor.encode(), first_checkpoint, fresh=True)
    if model.step < saved:
        say(f"The new run {lacked_steps(model.step, saved)}. They stay in the earlier run.")
    if then is None and run.task.dataset and run.keeps_data(charter.task, charter.seed):
        say(f"This folder lacks the block of step {model.step:,}, so the later steps' batches count as used.")
    return successor, given.roll


def rules_to_go_on(rules: Rules, state: State, without: Collection[int]) -> Rules:
    """A successor does not wait again for first peers who came, and have since gone or been left out."""
    membership = state.membership
    came = len(membership.members)
    staying = max(1, len({*roll.members(state), *membership.waiting}.difference(membership.banned, without)))
    # The voteless must first show again that they are there, and a successor does not wait for that.
    voting = max(1, len(roll.members(state).difference(without)))
    if voting < rules.min_peers <= came:
        rules = replace(rules, min_peers=voting)
    if staying < roll.floor_of(rules, rules.planned_peers) <= came:
        rules = replace(rules, planned_peers=staying)
    return rules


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


def _check_can_continue(charter: Charter, run: Run, step: int) -> None:
    if charter.steps <= step:
        taken = step * (charter.task.local_steps if charter.task.counts_gradients else 1)
        raise UserError(f"the run has taken {taken:,} steps already: raise `steps`, which counts them all")
    if charter.task.has_rounds != run.task.has_rounds:
        kept = "over 1" if run.task.has_rounds else "at 1"
        raise UserError(f"rounds can neither begin nor end during training: keep `local_steps` {kept}")
    optimizer = charter.swarms_optimizer
    if optimizer.name != run.optimizer.name:
        raise UserError(f"the optimizer's state is that of {run.optimizer.name}: keep that optimizer")
    if not run.task.has_rounds and optimizer.short_momentum != run.optimizer.short_momentum:
        raise UserError("the momentum cannot change its size during training: keep `short_momentum`")
    if bool(optimizer.average_decay) != bool(run.optimizer.average_decay):
        raise UserError("a moving average can neither begin nor end during training: keep `average_decay`")


def _check_data(task: TaskSpec, old: Home, home: Home) -> None:
    for name in task.shard_names:
        if not (path := home.shards / name.hex()).exists():
            raise UserError(f"{old.path} holds only part of the data: name all of it under [task]")
        if not is_right(name, read_despite_errors(path)):
            raise UserError(f"{path} is damaged: replace it, or name the data's files under [task]")


def _check_same_model(reader: Reader, successor: Run, home: Home, parameters: Vector) -> None:
    """Pretrained weights may differ although their shapes agree, and so may a start that nobody stores."""
    run, spec = reader.run, successor.task
    computed, pretrained = spec.portable_initial and not successor.start, spec.name == "hf"
    if not computed and not (pretrained and spec.shards != run.task.shards):
        return

    def weights(task: Task) -> list[bytes]:
        arrays = [task.initial()] if computed or successor.seed == run.seed else []
        arrays += task.tensors(parameters).values() if pretrained else ()
        return [digest(array.tobytes()) for array in arrays]

    if weights(reader.task) != weights(Shelf(home.shards).load_task(spec)):
        raise UserError(
            "this task starts from other weights than the run that it is to continue: "
            "keep the model and the seed, or found a new run in another --home"
        )


def _my_number(state: State, key: bytes) -> PeerId:
    for peer, member in enumerate(state.membership.members):
        if member.key == key and peer not in state.membership.banned:
            return PeerId(peer)
    raise UserError("only a member can continue a run, and this peer is not one")
