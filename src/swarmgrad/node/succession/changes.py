"""What a successor changes, in words, for a volunteer who must decide whether to follow it."""

from collections.abc import Iterator
from typing import Any

import msgspec
from msgspec.structs import replace

from swarmgrad.errors import Invalid, UserError
from swarmgrad.plugins import helpers_in
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.membership.inheritance import bequest, inherited
from swarmgrad.protocol.rules.state.state import State, Suspension
from swarmgrad.protocol.rules.training import credit
from swarmgrad.protocol.types.run import Run, name_peers

_LOOSENESS = {
    "radius_floor": "the least clipping radius",
    "radius_cap": "the largest clipping radius",
}
REMEASURED = 4
"""A founder measures those again, and may find them so many times larger without anybody being told."""


def settings_of(run: Run) -> dict[str, Any]:
    tables = {
        "task": run.task.options,
        "optimizer": run.task.local_optimizer or run.optimizer,
        "outer": run.optimizer if run.task.has_rounds else {},
        "precision": run.precision,
        "rules": run.rules,
    }
    flat = {"name": run.name, "steps": run.steps, "seed": run.seed, "task.name": run.task.name}
    flat["validation_steps"] = run.task.validation_steps
    for title, table in tables.items():
        flat |= {f"{title}.{key}": value for key, value in msgspec.to_builtins(table).items()}
    flat = {key: value for key, value in flat.items() if not key.endswith((".spans", ".flags"))}
    return flat | {"task.local_steps": run.task.local_steps, "task.arithmetic": run.task.arithmetic}


def starting_point(run: Run, *, checked: bool) -> str:
    return f"it starts from step {run.start:,}" + ("" if checked else ", which this peer cannot check")


def changed_settings(old: Run, new: Run) -> Iterator[str]:
    before, after = settings_of(old), settings_of(new)
    for key in {**before, **after}:
        if before.get(key) != after.get(key):
            yield f"{key}: {before.get(key)!r:.80} becomes {after.get(key)!r:.80}"
    other_files = old.task.shards != new.task.shards
    if old.task.dataset != new.task.dataset or (other_files and not new.task.dataset):
        yield "the data is new"
    elif other_files:
        yield "the batches are the same, but another file is new, such as the model's or the held-out text"
    if old.task.code_digest != new.task.code_digest:
        # A digest from an earlier release names no helpers, so it differs although no file does.
        wider = helpers_in(new.task.code_digest) and not helpers_in(old.task.code_digest)
        yield "the task's code is new" + (", or its helper modules were not checked before" if wider else "")
    if not set(old.task.configuration) <= set(new.task.configuration):
        yield "a configuration file of the task is new"
    for name, words in _LOOSENESS.items():
        was, becomes = getattr(old.calibration, name), getattr(new.calibration, name)
        if not becomes <= REMEASURED * was:
            yield f"{words} grows from {was:.3g} to {becomes:.3g}"
    if old.inviter != new.inviter:
        yield "it has another organizer"


def _first_state(run: Run) -> State:
    try:
        return ledger.first_state(run, b"")
    except Invalid as error:
        raise UserError(f"{error}: do not follow it") from error


def _entries(record: dict[Any, Any]) -> set[tuple[Any, ...]]:
    """Each begins with its member. Suspensions go by role, and their ages by where a ledger stops."""
    roles = {role: each for role, each in record.items() if isinstance(role, str)} or {"": record}
    return {
        (peer, role, value.count if isinstance(value, Suspension) else value)
        for role, each in roles.items()
        for peer, value in each.items()
    }


def changed_records(old: Run, new: Run, own: State) -> Iterator[str]:
    """How the successor differs from one that this peer would have founded."""
    if not new.origin:
        return
    left = bequest(old, own, new.task, new.seed, new.start)
    mine, given = _first_state(replace(new, origin=replace(new.origin, state=left))), _first_state(new)
    by_member = [name for name, value in inherited(given).items() if isinstance(value, dict)]
    for name in by_member:
        ours, theirs = (_entries(inherited(each)[name]) for each in (mine, given))
        if peers := {entry[0] for entry in ours ^ theirs}:
            yield f"its record `{name}` differs from this peer's for {name_peers(peers)}"
    if own.training.step <= new.start:
        if given.training.dealt < mine.training.dealt:
            yield "it goes back in the data, or has dealt less of it than this peer has seen"
        (trained, checked), stated = (
            [credit.batches(earned, len(new.founders)) for earned in (each.credit, each.checked)]
            for each in (mine.training, given.training)
        )
        # A member that is behind knows only that training never loses credit.
        level = own.training.step == new.start
        differs = (stated[0] != trained) | (stated[1] != checked) if level else stated[0] < trained
        if members := differs.nonzero()[0].tolist():
            yield f"its credit differs from this peer's ledger for {name_peers(members)}"


def changed_roll(new: Run, members: int, banned: int) -> Iterator[str]:
    """`members` and `banned` count those that the volunteer's own ledger has."""
    if len(new.founders) > members:
        yield f"it has {len(new.founders) - members} members whom this peer has not seen join"
    if new.origin and len(new.origin.banned) > banned:
        yield f"it bans {len(new.origin.banned) - banned} members whom this peer has not seen banned"
    untried = _first_state(new).membership.probation
    if new.origin and (off_roll := {*new.origin.former, *untried} - {*new.origin.banned}):
        yield f"it does not wait for {name_peers(off_roll)}, who may come back"
        if 2 * (left := len(new.founders) - len({*off_roll, *new.origin.banned})) <= len(new.founders):
            yield f"only {left} of its {len(new.founders)} members decide until then: you must trust them"
