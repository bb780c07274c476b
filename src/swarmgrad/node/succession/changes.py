"""What a successor or an amendment changes, in words, for a volunteer who must decide on it."""

import re
from collections.abc import Iterator
from itertools import takewhile
from math import isfinite
from operator import eq
from typing import Any

import msgspec
from msgspec.structs import asdict, replace

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.formats.hand_on import Roll
from swarmgrad.node.succession.origin import hostile_bound
from swarmgrad.numeric.rates import with_spans
from swarmgrad.plugins import helpers_in
from swarmgrad.protocol.rules import amending, ledger
from swarmgrad.protocol.rules.membership.inheritance import bequest, inherited
from swarmgrad.protocol.rules.state.state import State, Suspension
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import credit
from swarmgrad.protocol.types.amendments import Motion
from swarmgrad.protocol.types.run import Calibration, Dataset, Run, TaskSpec, name_peers

_LOOSENESS = {
    "radius_floor": "the least clipping radius",
    "radius_cap": "the largest clipping radius",
}
REMEASURED = 4
"""A founder measures those again, and may find them so many times larger without anybody being told."""
SHRUNK = 100
"""Likewise for a smaller radius, since gradients shrink as a model learns."""
CORPUS_SHARDS = 2
"""A language model's held-out text and its index. Any shards before them hold the model."""
SHORT_VALUE = 80
"""Of a list that takes more characters, the equal first entries are left out."""

_WORDED = """
    inviter task.options task.shards task.dataset task.code_digest task.configuration task.tensors
    calibration.radius calibration.radius_floor calibration.radius_cap calibration.initial_loss
    origin.data_since
"""
"""`changed_settings` has sentences for these."""
_DERIVED = """
    format checkpoint founders optimizer.spans calibration.initial_digest
    origin.run_id origin.step origin.banned origin.former origin.ancestors origin.admitted origin.passes
    origin.state origin.height
"""
"""A member holds these against the other settings, or against its own ledger."""
_EXEMPT = {
    "advice": "libraries step_seconds nonce expected_peers task.obstacle",
    "room on the disk": "task.folder_bytes task.data_bytes task.plain_bytes",
    "what the run's end is judged by, whose steps are shown": "task.epochs",
    "for reading later files, whose changes are shown": "task.script_optimizer task.counts_gradients",
    "tests of a machine, of which `changed_records` names the weakened": """
        task.variables task.names_read task.needed_files
        calibration.references calibration.examples calibration.small_references
    """,
    "they stay on the roll, and are seated when they come": "origin.absent",
}
UNLISTED = frozenset(" ".join([_WORDED, _DERIVED, *_EXEMPT.values()]).split())
"""Any other field of a run, such as a new one, is listed with both its values."""
_CORRECTIONS = {
    "task.revised": "its task gets the corrections of newer runs to smaller batches, averages and experts",
    "task.decides_in_float32": "its task compares and truncates numbers as float32 would, like newer runs",
    "task.sorts_listings": "its task finds a folder's files in the order of their names, like newer runs",
}
"""Founding turns these on by itself, so their names would mean nothing to a volunteer."""
_TABLES = "task", "calibration", "optimizer", "precision", "rules", "origin"


def settings_of(run: Run) -> dict[str, Any]:
    """The listed fields, by their names in an organizer's file where they have any."""
    flat = msgspec.to_builtins(
        {name: getattr(run, name) for name in Run.__struct_fields__ if name != "origin"}
    )
    flat["origin"] = run.origin and asdict(run.origin)
    for title in _TABLES:
        flat |= {f"{title}.{key}": value for key, value in (flat.pop(title) or {}).items()}
    options, local = flat["task.options"], flat.pop("task.local_optimizer")
    flat = {key: value for key, value in flat.items() if key not in UNLISTED}
    if local:
        flat = {re.sub(r"^optimizer\.", "outer.", key): value for key, value in flat.items()}
        flat |= {f"optimizer.{key}": value for key, value in local.items()}
    for key, value in options.items():  # None may cover another setting.
        plain = key.isidentifier() and key not in TaskSpec.__struct_fields__
        flat[f"task.{key}" if plain else f"task.{key!r}"] = value
    return flat


def replaces_model(old: TaskSpec, new: TaskSpec) -> bool:
    """Whether other shards may hold weights that no checkpoint has."""
    if old.shards[len(old.data_shards) :] != new.shards[len(new.data_shards) :]:
        return True
    return old.name == "hf" and old.data_shards[:-CORPUS_SHARDS] != new.data_shards[:-CORPUS_SHARDS]


def flaws(run: Run) -> Iterator[str]:
    """What no founding derives from this run's other settings."""
    optimizer, measured = run.optimizer, run.calibration
    if not all(measured.trainable <= start <= stop <= measured.floats for start, stop in optimizer.flags):
        yield "it rounds trained weights to 0 or 1, as if they were flags"
    if run.task.tensors and optimizer.spans != with_spans(optimizer, run.task.tensors).spans:
        yield "its optimizer's spans are not those of its groups and tensors"


def _difference(key: str, was: Any, becomes: Any) -> str:
    if isinstance(was, tuple | list) and isinstance(becomes, tuple | list) and len(repr(was)) > SHORT_VALUE:
        start = sum(takewhile(bool, map(eq, was, becomes)))
        was, becomes = was[start:], becomes[start:]
        key += f", from entry {start + 1}" * bool(start)
    was, becomes = ("unset" if value is None else repr(value) for value in (was, becomes))
    return f"{key}: {was} becomes {becomes}"


def _changed_measures(old: Calibration, new: Calibration) -> Iterator[str]:
    for name, words in _LOOSENESS.items():
        was, becomes = getattr(old, name), getattr(new, name)
        if not becomes <= REMEASURED * was:
            yield f"{words} grows from {was:.3g} to {becomes:.3g}"
    if not new.radius <= REMEASURED * max(old.radius, old.radius_cap):
        yield f"the first clipping radius grows from {old.radius:.3g} to {new.radius:.3g}"
    was, becomes = old.initial_loss, new.initial_loss
    if isfinite(was) and not becomes <= REMEASURED * abs(was):
        yield f"the first loss, by which a divergence is told, grows from {was:.3g} to {becomes:.3g}"


def _changed_batches(old: Dataset | None, new: Dataset | None) -> Iterator[str]:
    """The data fixes their size, whatever the task's options say."""
    for name, words in ("batch_bytes", "a batch's size in bytes"), ("parts", "a batch's parts"):
        if old and new and getattr(old, name) != getattr(new, name):
            yield _difference(words, getattr(old, name), getattr(new, name))


def changed_settings(old: Run, new: Run) -> Iterator[str]:
    before, after = settings_of(old), settings_of(new)
    for key in {**before, **after}:
        if (was := before.get(key)) != (becomes := after.get(key)):
            yield _CORRECTIONS[key] if key in _CORRECTIONS and becomes else _difference(key, was, becomes)
    if old.task.tensors and old.task.tensors != new.task.tensors:
        yield "the model's table of tensors is new"
    if replaces_model(old.task, new.task):
        yield "files that may hold the model are new"
    if not new.task.has_batches_of(old.task):
        yield "the data is new"
        yield from _changed_batches(old.task.dataset, new.task.dataset)
    elif old.task.data_shards != new.task.data_shards:
        yield "the batches are the same, but another file is new, such as the held-out text"
    if old.task.code_digest != new.task.code_digest:
        # A digest from an earlier release names no helpers, so it differs although no file does.
        wider = helpers_in(new.task.code_digest) and not helpers_in(old.task.code_digest)
        yield "the task's code is new" + (", or its helper modules were not checked before" if wider else "")
    if not set(old.task.configuration) <= set(new.task.configuration):
        yield "a configuration file of the task is new"
    yield from _changed_measures(old.calibration, new.calibration)
    if new.origin and new.origin != old.origin:
        yield from flaws(new)
        if (since := new.origin.data_since) not in (new.start, *(run.data_since for run in old.versions)):
            yield f"it counts its data's epochs from step {since:,}"
    if old.inviter != new.inviter:
        yield "it has another organizer"


def changes_by(view: View, motion: Motion) -> list[str]:
    paused = bool(view.state.amendments.paused_at)
    course = {
        "train": "the run resumes" * paused,
        "pause": "the run pauses" * (not paused),
        "end": "the run ends",
    }
    changes = [*changed_settings(view.run, amending.proposed(view, motion)), course[motion.then]]
    return list(filter(None, changes)) or ["nothing changes"]


def dropped_amendment(view: View, last_step: int) -> Iterator[str]:
    """The pending one, unless it may have taken effect after this view and by the run's `last_step`."""
    pending = view.state.amendments.pending
    if pending and (last_step <= view.state.training.step or last_step < (pending.at or 0)):
        changes = "; ".join(changes_by(view, pending.motion))
        yield f"it drops amendment {pending.motion.number}, which was pending: {changes}"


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


def _weaker_tests(old: Run, new: Run) -> list[str]:
    """They keep out a machine that would compute other gradients, and be banned for that."""
    was, now = old.calibration, new.calibration
    used, allowed = old.task.variables, new.task.variables
    weaker = {
        "task.variables": used is not None and (allowed is None or not set(allowed) <= set(used)),
        "task.needed_files": not set(old.task.needed_files) <= set(new.task.needed_files),
        "calibration.references": len(now.references) < len(was.references),
        "calibration.small_references": was.small_references and not now.small_references,
        "calibration.examples": was.examples[0] and not now.examples[0],
    }
    return [name for name, is_weaker in weaker.items() if is_weaker]


def changed_records(old: Run, new: Run, own: State) -> Iterator[str]:
    """How the successor differs from one that this peer would have founded. It refuses one with flaws."""
    if not new.origin:
        return
    if flaw := next(flaws(new), None):
        raise UserError(f"that run was not founded by the rules, since {flaw}: do not follow it")
    if new.revision < own.revision.number:
        yield f"it goes back from revision {own.revision.number} of the rules to {new.revision}"
    was, becomes = old.calibration.radius, min(new.calibration.radius, new.calibration.radius_cap)
    if SHRUNK * becomes < was:
        yield f"the first clipping radius falls from {was:.3g} to {becomes:.3g}"
    if weaker := _weaker_tests(old, new):
        yield f"it tests machines less strictly, by its {' and '.join(weaker)}"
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


def changed_roll(new: Run, known: Roll) -> Iterator[str]:
    """How its members differ from those that the volunteer's own ledger has."""
    theirs, ours = ({member.key for member in members} for members in (new.founders, known.members))
    if more := len(new.founders) - len(ours & theirs):
        yield f"it has {more} members whom this peer has not seen join"
    if lacking := len(ours - theirs):
        yield f"it lacks {lacking} members of this peer's present run"
    seen, bans = {known.members[peer].key for peer in known.banned}, new.origin.banned if new.origin else ()
    if unseen := {*bans} - {peer for peer, member in enumerate(new.founders) if member.key in seen}:
        yield f"it bans {name_peers(unseen)}, whom this peer has not seen banned"
    if new.admitted < known.admitted:
        yield f"it counts {new.admitted} used invitations, and this peer's ledger {known.admitted}"
    first = _first_state(new).membership
    if known.invited and first.layout.hostile < (bound := hostile_bound(known, new.rules)):
        yield f"it allows for {first.layout.hostile} hostile members, and this peer's ledger for {bound}"
    untried = first.probation
    if new.origin and (off_roll := {*new.origin.former, *untried} - {*new.origin.banned}):
        yield f"it does not wait for {name_peers(off_roll)}, who may come back"
        if 2 * (left := len(new.founders) - len({*off_roll, *new.origin.banned})) <= len(new.founders):
            yield f"only {left} of its {len(new.founders)} members decide until then: you must trust them"
