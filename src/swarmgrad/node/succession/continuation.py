"""Founding the successor of a run of today's format, and following one."""

import dataclasses
import os
import shutil
from collections.abc import Callable, Collection
from contextlib import closing, suppress

from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.node.compute import checkpoints
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.inspect.salvage import last_good_model
from swarmgrad.node.setup.founding import Charter, Inheritance, found, settle
from swarmgrad.node.succession.changes import changes
from swarmgrad.node.succession.checks import Knowledge, check_successor, predecessor
from swarmgrad.node.succession.room import make_room
from swarmgrad.node.succession.swap import swap
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.types.run import Origin, PeerId, Run, decode_run


def copy_peer(old: Home, new: Home) -> None:
    """The key, the settings and the data, which a successor in a folder of its own keeps."""
    if new.create_identity(old.identity().seed).key != old.identity().key:
        raise UserError(f"{new.path} holds another key: choose another --home")
    new.save_settings(old.settings())
    new.shards.mkdir(exist_ok=True)
    for path in old.shards.glob("*"):
        try:
            with suppress(FileExistsError):
                os.link(path, new.shards / path.name)
        except OSError:
            shutil.copy(path, new.shards)


def found_successor(
    old: Home,
    home: Home,
    charter: Charter,
    address: str,
    without: Collection[int],
    tell: Callable[[str], None] = lambda _: None,
) -> Run:
    """`home` may be `old`. Its peer becomes the organizer, and `without` are taken off the roll."""
    key = old.identity().key
    tell("loading the last step")
    with closing(Reader(old)) as reader:
        view = reader.view()
        model = last_good_model(reader, reader.latest_model(view), reader.task)
    state, run = view.state, reader.run
    me = _my_number(state, key)
    if strangers := [peer for peer in without if peer >= len(state.members) or peer == me]:
        raise UserError(f"peer {strangers[0]} cannot be left out: give the numbers of other members")
    if charter.steps <= model.step:
        raise UserError(
            f"the run has taken {model.step:,} steps already: raise `steps`, which counts them all"
        )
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
    if not all((home.shards / name.hex()).exists() for name in charter.task.shard_names):
        raise UserError(f"{old.path} holds only part of the data: name all of it under [task]")

    former = (state.away - state.away_since.keys()).union(state.probation, map(PeerId, without)) - {me}
    absent = state.away - former - {me}
    groups = (tuple(sorted(peers)) for peers in (state.banned, absent - state.banned, former - state.banned))
    dealt = state.dealt if (charter.task.dataset, charter.seed) == (run.task.dataset, run.seed) else 0
    origin = Origin(reader.run_id, model.step, next(groups), next(groups), next(groups), dealt)
    members = [replace(member, address=address) if member.key == key else member for member in state.members]
    outer = replace(charter.outer, short_momentum=run.optimizer.short_momentum)
    charter = dataclasses.replace(charter, rules=replace(charter.rules, sources=(me,)), outer=outer)
    parameters, *moments = model.arrays
    inheritance = Inheritance(origin, parameters, moments, key, run.task.tensors)
    successor, first_checkpoint = found(charter, home.shards, members, inheritance, tell)
    tell("saving the first state")
    if home == old:
        make_room(home, successor)
    (swap if home == old else settle)(home, successor.encode(), first_checkpoint, fresh=True)
    return successor


def _my_number(state: State, key: bytes) -> PeerId:
    for peer, member in enumerate(state.members):
        if member.key == key and peer not in state.banned:
            return PeerId(peer)
    raise UserError("only a member can continue a run, and this peer is not one")


def follow(home: Home, data: bytes, consent: Callable[[list[str]], None]) -> None:
    """`consent` is shown what changes, and raises to refuse. Until then the folder stays as it is."""
    run = decode_run(data)
    with closing(Reader(predecessor(home, run), home.shards)) as reader:
        view = reader.view()
        state, kept = view.state, view.state.step
        if run.start < kept:
            # Only the steps after a run has diverged may be given up.
            latest = reader.latest_model(view)
            kept = kept if last_good_model(reader, latest, reader.task) is latest else run.start
            del latest
        model = reader.history.model_at(run.start) if run.start <= state.step else None
    held = checkpoints.initial(model.parameters, model.step, model.arrays[1:]) if model else ()
    check_successor(run, Knowledge(kept, [member.key for member in state.members], state.banned, held))
    start = f"it starts from step {run.start:,}" + ("" if model else ", which this peer cannot check")
    consent([start, *changes(reader.run, run, len(state.members), len(state.banned))])
    make_room(home, run)
    swap(home, data, held)
