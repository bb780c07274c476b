"""Following a successor that another member has founded, from a run of any format.

A successor does not claim that its source has ended. So a member compares it only with its own folder, asks
nobody else, and keeps the run that it leaves.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, nullcontext

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import UserError
from swarmgrad.node.compute import checkpoints
from swarmgrad.node.home import Home
from swarmgrad.node.settings import Settings
from swarmgrad.node.storage.rescue import rescue_if_damaged
from swarmgrad.node.storage.store import DATABASE
from swarmgrad.node.succession.changes import changed_records, changed_roll, flaws
from swarmgrad.node.succession.lineage import held_runs, last_shared_step
from swarmgrad.node.succession.room import make_room
from swarmgrad.node.succession.source import Current, FirstModel, Opener, Source
from swarmgrad.node.succession.swap import swap
from swarmgrad.protocol.types.run import Origin, Run, decode_run
from swarmgrad.tasks.sketch import vector_digest

_FORGETFUL = "that run lacks members or bans that this peer knows: have a member who knows them found the run"
Consent = Callable[[list[str]], None]
"""It is shown where a successor starts and what it changes, and raises to refuse."""


def follow(
    home: Home,
    data: bytes,
    consent: Consent,
    settings: Settings | None = None,
    at_step: int | None = None,
    *,
    trusted: bool = False,
    repairing: bool = False,
    open_source: Opener = Current,
) -> None:
    """Move the folder to the run whose file is `data`. The caller holds its locks.

    `at_step` is the owner's consent to a run that lacks this peer's later steps, and `trusted` to a model
    that the folder cannot check. `settings` are those that the peer will have, if they are not saved yet.
    """
    run = decode_run(data)
    if not run.origin or (shared := last_shared_step(home, run.origin.lineage)) is None:
        raise UserError(f"{home.path} belongs to another run: choose another --home")
    folder, handed_on = _nearest_source(home, run.origin)
    for each in {home, folder}:
        rescue_if_damaged(each.path / DATABASE, despite_errors=repairing)
    with closing(open_source(folder, home)) as source:
        _check(run, run.origin, source)
        model = _checked_model(run, run.origin, source.first_model(run) if handed_on == run.start else None)
        # The folder may be in another successor of that source, and the owner must see what it leaves.
        with nullcontext(source) if folder == home else closing(open_source(home, home)) as present:
            own, saved = _own_origin(run, run.origin, present), present.saved
            changes = [*present.changes(run), *changed_roll(run, present.members, own)]
            changes += changed_records(run.origin, own)

    standing = list(_standing(run.start, shared, saved, checked=bool(model)))
    options = [f"--at-step {shared}"] * (shared < saved and at_step != shared)
    options += ["--trust-founder"] * (not model and not trusted)
    if options:
        other_way = "have a member with those steps found the run" if shared < saved else "catch up first"
        raise UserError(
            f"this peer stays in its run, since the new one {', and '.join(standing)}: "
            f"{other_way}, or follow it all the same with {' '.join(options)}"
        )
    consent([*(f"it {line}" for line in standing), *changes])
    make_room(home, run, settings or home.settings(), open_source)
    swap(home, data, model)


def _nearest_source(home: Home, origin: Origin) -> tuple[Home, int | None]:
    """The folder's run that is the successor's latest ancestor, and the step that this one handed on."""
    held = {folder.run_blob().digest: folder for folder in (*held_runs(home), home)}
    return next(((held[name], step) for name, step in origin.lineage.items() if name in held), (home, None))


def _check(run: Run, origin: Origin, source: Source) -> None:
    """Refuse a run that contradicts itself or the member's own ledger. No option overrides this."""
    steps = list(origin.lineage.values())
    if len(steps) != 1 + len(origin.ancestors) or steps != sorted(steps, reverse=True):
        raise UserError("that run cannot descend from the runs and steps that it names: do not follow it")
    if flaw := next(flaws(run), None):
        raise UserError(f"that run was not founded by the rules, since {flaw}: do not follow it")
    # Whoever chose a member's BLS key could cast its votes.
    keys = [(member.key, member.bls_key) for member in run.founders[: len(source.members)]]
    if keys != [(each.key, each.bls_key) for each in source.members]:
        raise UserError(_FORGETFUL)
    _own_origin(run, origin, source)


def _own_origin(run: Run, origin: Origin, source: Source) -> Origin:
    """What this peer would hand on to that run, which must keep its bans.

    Those go by key, since two successors of one run can give a later member different numbers.
    """
    own = source.origin(max(source.start, min(run.start, source.steps)), run.task, run.seed)
    banned = {source.members[peer].key for peer in own.banned}
    if any(member.key in banned and peer not in origin.banned for peer, member in enumerate(run.founders)):
        raise UserError(_FORGETFUL)
    return own


def starts_with(run: Run, origin: Origin, own: FirstModel) -> Sequence[Blob]:
    """The run's first checkpoint if it is this model, and otherwise nothing."""
    parameters, *moments = own.arrays
    blobs = checkpoints.initial(parameters, run.start, moments, own.skips)
    stated = run.checkpoint, run.calibration.initial_digest, origin.radii or own.radii
    return blobs if stated == (blobs[0].digest, vector_digest(parameters), own.radii) else ()


def _checked_model(run: Run, origin: Origin, own: FirstModel | None) -> Sequence[Blob]:
    """The run's first checkpoint, made from the member's own model. Without one it is empty."""
    blobs = starts_with(run, origin, own) if own else ()
    if own and not blobs:
        raise UserError(f"that run has another model at step {run.start} than this peer: do not follow it")
    return blobs


def _standing(start: int, shared: int, saved: int, *, checked: bool) -> Iterator[str]:
    """Where the successor stands against the member's own ledger, which has the steps up to `saved`."""
    if checked:
        yield f"starts from step {start:,}, whose model this peer has checked"
    elif saved < start:
        yield f"starts from step {start:,}, which this peer cannot check, as its own last step is {saved:,}"
    else:
        yield f"starts from step {start:,}, which this peer cannot check, as it does not hold that model"
    if shared < saved:
        yield lacked_steps(shared, saved)


def lacked_steps(shared: int, saved: int) -> str:
    steps = f"steps {shared + 1:,} to {saved:,}" if saved > shared + 1 else f"step {saved:,}"
    return f"lacks {saved - shared:,} of this peer's steps ({steps})"
