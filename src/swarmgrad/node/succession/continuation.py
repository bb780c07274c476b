"""Founding the successor of a run of today's format, and following one."""

import dataclasses
from collections.abc import Callable, Collection
from contextlib import closing, suppress
from itertools import takewhile

from msgspec.structs import replace

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute import checkpoints
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.holdings import has_given_up, last_logged_step
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.inspect.salvage import model_to_found_on, step_to_keep
from swarmgrad.node.sectors import read_despite_errors
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup.founding import Charter, Inheritance, check_statistics, found, settle
from swarmgrad.node.storage.files import write_durably
from swarmgrad.node.storage.rescue import rescue_if_damaged
from swarmgrad.node.storage.shelf import Shelf, is_right
from swarmgrad.node.storage.store import DATABASE
from swarmgrad.node.succession.changes import (
    changed_records,
    changed_roll,
    changed_settings,
    dropped_amendment,
    starting_point,
)
from swarmgrad.node.succession.checks import Knowledge, check_successor, given_up, held_ancestors, predecessor
from swarmgrad.node.succession.endorsement import is_endorsed, roll_has_expired
from swarmgrad.node.succession.last_steps import catch_up, complete_archive
from swarmgrad.node.succession.last_vote import (
    check_given_up,
    check_hidden_blocks,
    check_last_vote,
    check_not_superseded,
    first_view,
)
from swarmgrad.node.succession.outset import rules_to_go_on, view_after, with_shipped_tensors
from swarmgrad.node.succession.passes import inherit_register, passes_of
from swarmgrad.node.succession.room import make_room
from swarmgrad.node.succession.swap import earlier, retire, share_shards, swap
from swarmgrad.protocol.rules.membership.inheritance import bequest
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.rules.state.trust import TRUST_DAYS
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.run import Origin, PeerId, Run, decode_run
from swarmgrad.tasks.base import Task, Vector
from swarmgrad.terminal import say


def copy_peer(old: Home, new: Home) -> None:
    """The key, the settings and the data, which a successor in a folder of its own keeps."""
    if new.create_identity(old.identity().seed).key != old.identity().key:
        raise UserError(f"{new.path} holds another key: choose another --home")
    new.save_settings(old.settings())
    write_durably(new.founded_from_file, bytes(old.path))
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
) -> Run:
    """`home` may be `old`. Its peer becomes the organizer, and `without` are taken off the roll.

    `at_step` is the owner's word that the steps after it may be given up, if the folder cannot reach them or
    their loss has blown up. `charter_after` is given the step at which the successor starts.
    """
    key, address = old.identity().key, settings.address
    tell("loading the last step")
    with closing(Reader(old)) as reader:
        view, latest, saved_step = reader.latest()
        model = model_to_found_on(reader, latest, at_step, gave_up=has_given_up(old))
        then = view if model.step == view.state.training.step else view_after(reader, model.step)
    if model is latest and model.step < saved_step and at_step != model.step:
        raise UserError(
            f"the ledger has step {saved_step}, but {old.path} is at step {model.step}, since its peer "
            "stopped before it had the later steps, or their files are damaged or missing: "
            "catch up with `swarmgrad join --repair`, have another member found the "
            f"successor, or give up the later steps with --at-step {model.step}"
        )
    if at_step not in (None, model.step):
        advice = "leave out --at-step" if model is latest else f"give --at-step {model.step}"
        raise UserError(f"the successor would start after step {model.step}: {advice}")
    del latest
    check_not_superseded(old, model.step, at_step)
    state, run, charter = view.state, reader.run, charter_after(model.step)
    charter = dataclasses.replace(charter, task=with_shipped_tensors(charter.task, run.task))
    me = _my_number(state, key)
    if strangers := [peer for peer in without if peer >= len(state.membership.members) or peer == me]:
        raise UserError(f"peer {strangers[0]} cannot be left out: give the numbers of other members")
    if charter.steps <= model.step:
        taken = model.step * (charter.task.local_steps if charter.task.counts_gradients else 1)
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
    for name in charter.task.shard_names:
        if not (path := home.shards / name.hex()).exists():
            raise UserError(f"{old.path} holds only part of the data: name all of it under [task]")
        if not is_right(name, read_despite_errors(path)):
            raise UserError(f"{path} is damaged: replace it, or name the data's files under [task]")

    origin = _origin(reader, state, model.step, charter, me, without)
    if then and then is not view:
        origin = _with_place_of(then, origin, charter)
    if key == run.inviter:
        origin = replace(origin, passes=passes_of(view))
    members = [
        replace(member, address=address) if member.key == key else member
        for member in state.membership.members
    ]
    outer = replace(charter.outer, short_momentum=run.optimizer.short_momentum)
    rules = rules_to_go_on(charter.rules, state, without)
    charter = dataclasses.replace(charter, rules=replace(rules, sources=(me,)), outer=outer)
    parameters, *moments = model.arrays
    inheritance = Inheritance(origin, parameters, moments, key, run.task.tensors)
    successor, first_checkpoint = found(charter, home.shards, members, inheritance, tell)
    check_statistics(successor)
    _check_same_model(reader, successor, home, parameters)
    check_last_vote(old, view, successor, at_step)
    tell("saving the first state")
    # They belong to the earlier run, and the successor's peer would be held to them.
    home.save_settings(replace(settings.uninvited(), contacts=()))
    if home == old:
        make_room(home, successor, settings)
    else:
        inherit_register(old, home, successor)
        retire(old)
    (swap if home == old else settle)(home, successor.encode(), first_checkpoint, fresh=True)
    for line in given_up(model.step, saved_step):
        say(f"The successor starts before the last step: {line}.")
        say(f"Members who saw no divergence, or a later best step, follow it with --at-step {model.step}.")
    if then is None and run.task.dataset and run.keeps_data(charter.task, charter.seed):
        say(f"This folder lacks the block of step {model.step:,}, so the later steps' batches count as used.")
    return successor


def _with_place_of(then: View, origin: Origin, charter: Charter) -> Origin:
    """The model has not seen the batches of steps that are given up, though their members keep the credit."""
    run, place = then.run, ("dealt", "returned")
    earlier = bequest(run, then.state, charter.task, charter.seed, origin.step)
    state = {name: value for name, value in origin.state.items() if name not in place}
    state |= {name: earlier[name] for name in place if name in earlier}
    return replace(origin, state=state, data_since=_data_since(run, charter, origin.step))


def _data_since(run: Run, charter: Charter, step: int) -> int:
    return min(run.epochs_since, step) if run.keeps_data(charter.task, charter.seed) else step


def _origin(
    reader: Reader, state: State, step: int, charter: Charter, me: PeerId, without: Collection[int]
) -> Origin:
    run, left = reader.run, state.membership.away - state.membership.away_since.keys()
    former = left.union(state.membership.probation, state.membership.waiting, map(PeerId, without)) - {me}
    # The successor seats its founders with no roll call, so a newcomer must first show that it is there.
    absent = (
        state.membership.away.union(
            set(map(PeerId, range(len(state.membership.members)))) - {*state.membership.layout.seats}
        )
        - former
        - {me}
    )
    state = state.draft()
    state.membership.probation.pop(me, None)
    return Origin(
        reader.run_id,
        step,
        banned=tuple(sorted(state.membership.banned)),
        absent=tuple(
            roll.latest_first(
                absent - state.membership.banned, state.membership.away_since, state.membership.layout.seats
            )
        ),
        former=tuple(sorted(former - state.membership.banned)),
        data_since=_data_since(run, charter, step),
        ancestors=tuple(run.origin.lineage.items()) if run.origin else (),
        admitted=run.admitted + len(state.membership.invitations),
        state=bequest(run, state, charter.task, charter.seed, step, without),
        height=state.height,
    )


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


def follow(
    home: Home,
    data: bytes,
    consent: Callable[[list[str]], None],
    settings: Settings | None = None,
    at_step: int | None = None,
    accepted: Callable[[View], Run] = lambda view: view.run,
    *,
    trusted: bool = False,
) -> None:
    """`consent` is shown what changes, and raises to refuse. Until then the folder stays as it is.

    `settings` are those that the peer will have, if they are not saved yet. `at_step` is the owner's word
    that later steps may be given up, and `trusted` that the model needs no proof.
    The changes are those since the version of the run that the owner has `accepted`.
    """
    run = decode_run(data)
    rescue_if_damaged((old := predecessor(home, run)).path / DATABASE)
    with closing(Reader(old, home.shards)) as reader:
        saved = max(reader.saved_step(), last_logged_step(reader.home))
        kept, height = saved, reader.store.height()
        left_at = run.origin.lineage[reader.run_id] if run.origin else 0
        if left_at < kept and at_step != left_at:
            latest = reader.latest().model
            kept = step_to_keep(reader, latest, kept)
            if latest.step <= left_at < kept:
                raise UserError(
                    f"that run gives up steps {left_at + 1:,} to {kept:,}, which this peer has saved and "
                    f"cannot reach: if no member has them, add --at-step {left_at}"
                )
        state, model = (view := reader.despite_damage(reader.view)).state, None
        with suppress(Invalid):
            model = (
                reader.history.model_at(run.start) if run.start == left_at <= state.training.step else None
            )
        if model is None and settings and run.start == left_at:
            model = catch_up(home, settings, reader, run, digest(data))
    held = checkpoints.initial(model.parameters, model.step, model.arrays[1:]) if model else ()
    admitted = reader.run.admitted + len(state.membership.invitations)
    check_successor(
        run,
        Knowledge(
            kept,
            state.membership.members,
            state.membership.banned,
            held,
            admitted,
            reader.run_id,
            passes_of(view),
        ),
        at_step,
    )
    proved = bool(model)
    if settings and not (proved or trusted):
        if roll_has_expired(home, reader.run_id):
            raise UserError(
                f"this peer's last news of its run is over {TRUST_DAYS} days old, so no votes can prove that "
                "run's model to it: if a member whom you trust trains in it, add --trust-founder"
            )
        proved = is_endorsed(home.identity(), settings, view, run, digest(data))
        if not proved:
            raise UserError(
                f"nobody has proved that run's model of step {run.start:,} to this peer: try again once "
                "more members train in it, or if you trust its founder with it, add --trust-founder"
            )
    if left_at <= saved:
        check_hidden_blocks(view, height, run, at_step)
    check_last_vote(home, view, run, at_step, old)
    for folder in takewhile(lambda each: each != old, (home, *held_ancestors(home))):
        if folder.run().start == run.start:
            check_given_up(home, folder, first_view(run), at_step)
    told = [starting_point(run, checked=proved), *changed_settings(accepted(view), run)]
    told += changed_roll(run, len(state.membership.members), len(state.membership.banned))
    told += changed_records(view.run, run, state)
    told += dropped_amendment(view, left_at)
    told += given_up(left_at, saved)
    if is_source := home.run().is_source(home.identity().key):
        told.append("this peer's copy of all the earlier data may be pruned once the new run has trained")
    consent(told)
    if settings and settings.archive:
        complete_archive(home, old, settings, run, digest(data))
    make_room(home, run, settings or home.settings())
    if is_source:
        # The peer will keep only a volunteer's share, and `init --undo` needs it all.
        share_shards(home, earlier(home, home.run_blob().digest))
    swap(home, data, held)
