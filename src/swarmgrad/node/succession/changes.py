"""What a successor or an amendment changes, in words, for a volunteer who must decide on it."""

import re
from collections.abc import Iterator, Sequence
from itertools import takewhile
from math import isfinite
from operator import eq
from typing import Any

import msgspec
from msgspec.structs import replace

from swarmgrad.numeric.radii import Radii
from swarmgrad.numeric.rates import with_spans
from swarmgrad.plugins import helpers_in
from swarmgrad.protocol.rules import inheritance, roll, standing
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.amendments import Edition, Motion, with_edition
from swarmgrad.protocol.types.run import (
    Calibration,
    Dataset,
    Member,
    Origin,
    PeerId,
    Run,
    TaskSpec,
    name_peers,
)

REMEASURED, SHRUNK = 4, 100
"""A founder measures the radius and the first loss again. Only a change by such a factor is named."""
CORPUS_SHARDS = 2
"""A language model's held-out text and its index. Any shards before them hold the model."""
SHORT_VALUE = 80
"""Of a list that takes more characters, the equal first entries are left out."""

_WORDED = """
    inviter task.options task.shards task.dataset task.code_digest task.configuration task.tensors
    calibration.radius calibration.initial_loss
"""
"""`changed_settings` has sentences for these."""
_DERIVED = "format revision checkpoint founders origin optimizer.spans calibration.initial_digest"
"""A member holds these against the other settings, or against its own ledger."""
_EXEMPT = {
    "advice": """
        libraries step_seconds nonce expected_peers task.obstacle calibration.radius_floor
        calibration.radius_cap
    """,
    "room on the disk": "task.folder_bytes task.data_bytes task.plain_bytes",
    "for reading later files, whose changes are shown": "task.script_optimizer task.counts_gradients",
    "tests of a machine, of which `changed_settings` names the weakened": """
        task.variables task.names_read task.needed_files task.tables
        calibration.references calibration.examples calibration.small_references
    """,
}
UNLISTED = frozenset(" ".join([_WORDED, _DERIVED, *_EXEMPT.values()]).split())
"""Any other field of a run, such as a new one, is listed with both its values."""
_CORRECTIONS = {
    "task.revised": "its task gets the corrections of newer runs to smaller batches, averages and experts",
    "task.decides_in_float32": "its task compares and truncates numbers as float32 would, like newer runs",
    "task.skips_idle": "its optimizer skips a weight without a gradient, like PyTorch and newer runs",
    "task.sorts_listings": "its task finds a folder's files in the order of their names, like newer runs",
}
"""Founding turns these on by itself, so their names would mean nothing to a volunteer."""
_TABLES = "task", "calibration", "optimizer", "precision", "rules", "rules.workload"


def settings_of(run: Run) -> dict[str, Any]:
    """The listed fields, by their names in an organizer's file where they have any."""
    flat = msgspec.to_builtins(
        {name: getattr(run, name) for name in Run.__struct_fields__ if name not in UNLISTED}
    )
    for title in _TABLES:
        flat |= {f"{title}.{key}": value for key, value in (flat.pop(title) or {}).items()}
    flat = {key.replace("rules.workload.", "rules."): value for key, value in flat.items()}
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
    try:
        _ = run.origin and run.origin.radii and Radii.from_bytes(measured.floats, run.origin.radii)
    except ValueError:
        yield "its clipping radii do not fit its model"


def _difference(key: str, was: Any, becomes: Any) -> str:
    if isinstance(was, tuple | list) and isinstance(becomes, tuple | list) and len(repr(was)) > SHORT_VALUE:
        start = sum(takewhile(bool, map(eq, was, becomes)))
        was, becomes = was[start:], becomes[start:]
        key += f", from entry {start + 1}" * bool(start)
    was, becomes = ("unset" if value is None else repr(value) for value in (was, becomes))
    return f"{key}: {was} becomes {becomes}"


def _changed_measures(old: Calibration, new: Calibration) -> Iterator[str]:
    if not old.radius / SHRUNK <= new.radius <= REMEASURED * old.radius:
        yield f"the first clipping radius goes from {old.radius:.3g} to {new.radius:.3g}"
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
    if not (new.task.has_batches_of(old.task) or new.task.is_script_on_files_of(old.task)):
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
        if weaker := _weaker_tests(old, new):
            yield f"it tests machines less strictly, by its {' and '.join(weaker)}"
    if old.inviter != new.inviter:
        yield "it has another organizer"


def changes_by(view: View, motion: Motion) -> list[str]:
    paused = bool(view.state.amendments.paused_at)
    course = {
        "train": "the run resumes" * paused,
        "pause": "the run pauses" * (not paused),
        "end": "the run ends",
    }
    proposed = with_edition(view.run, Edition(motion.number, view.step, motion.change))
    changes = [*changed_settings(view.run, proposed), course[motion.then]]
    return list(filter(None, changes)) or ["nothing changes"]


def dropped_amendment(view: View, last_step: int) -> Iterator[str]:
    """The pending one, unless it may have taken effect after this view and by the run's `last_step`."""
    pending = view.state.amendments.pending
    if pending and (last_step <= view.state.training.step or last_step < (pending.at or 0)):
        yield dropping(pending.motion.number, changes_by(view, pending.motion))


def dropping(number: int, changes: Sequence[str]) -> str:
    return f"it drops amendment {number}, which was pending: {'; '.join(changes)}"


def _weaker_tests(old: Run, new: Run) -> list[str]:
    """They keep out a machine that would compute other gradients, and be banned for that."""
    was, now = old.calibration, new.calibration
    used, allowed = old.task.variables, new.task.variables
    weaker = {
        "task.variables": used is not None and (allowed is None or not set(allowed) <= set(used)),
        "task.needed_files": not set(old.task.needed_files) <= set(new.task.needed_files),
        "task.tables": old.task.tables
        and not new.task.tables
        and old.task.code_digest == new.task.code_digest,
        "calibration.references": len(now.references) < len(was.references),
        "calibration.small_references": was.small_references and not now.small_references,
        "calibration.examples": was.examples[0] and not now.examples[0],
    }
    return [name for name, is_weaker in weaker.items() if is_weaker]


def changed_roll(new: Run, members: Sequence[Member], ours: Origin) -> Iterator[str]:
    """How a successor's members differ from those that this peer's own ledger would hand on."""
    theirs = new.origin or ours
    keys, known = ({member.key for member in each} for each in (new.founders, members))
    if more := len(new.founders) - len(keys & known):
        yield f"it has {more} members whom this peer has not seen join"
    if lacking := len(known - keys):
        yield f"it lacks {lacking} members of this peer's present run"
    seen = {members[peer].key for peer in ours.banned}
    if unseen := {*theirs.banned} - {peer for peer, member in enumerate(new.founders) if member.key in seen}:
        yield f"it bans {name_peers(unseen)}, whom this peer has not seen banned"
    given, own = (
        inheritance.first_census(new, theirs),
        inheritance.first_census(replace(new, founders=members), ours),
    )
    if (bound := roll.hostile(new.rules, given)) < (own_bound := roll.hostile(new.rules, own)):
        yield f"it allows for {bound} hostile members, and this peer's ledger for {own_bound}"
    if left_out := own.members.difference(given.members, theirs.banned):
        yield f"it does not wait for {name_peers(left_out)}, who may come back"
    if 2 * len(given.members) <= len(own.members):
        yield f"only {len(given.members)} of its members decide at first: you must trust them"
    if early := given.members.intersection(ours.newcomers):
        yield f"it gives a vote to {name_peers(early)}, whom this peer's ledger has not counted yet"
    for count, words in ("invited", "places for the invited"), ("admitted", "used invitations"):
        if getattr(theirs, count) < getattr(ours, count):
            yield f"it counts {getattr(theirs, count)} {words}, and this peer's ledger {getattr(ours, count)}"


def _unexplained(theirs: Origin, ours: Origin, *, is_behind: bool) -> dict[str, list[PeerId]]:
    """Each job earns credit, so the credit that a member has gained bounds what may have lapsed."""

    def owed(origin: Origin, peer: PeerId) -> int:
        """The jobs until it has no conviction."""
        convictions = min(origin.convictions.get(peer, 0), standing.MOST_STANDING)
        return convictions * standing.LAPSE_JOBS - (origin.amends or {}).get(peer, 0)

    gains = {
        peer: theirs.credit.get(peer, 0) - ours.credit.get(peer, 0) for peer in {*theirs.credit, *ours.credit}
    }
    paid = {peer: owed(ours, peer) - owed(theirs, peer) for peer in {*theirs.convictions, *ours.convictions}}
    return {
        "credit": [peer for peer, gain in gains.items() if gain < 0 or (gain and not is_behind)],
        "convictions": [
            peer for peer, jobs in paid.items() if (jobs > max(0, gains.get(peer, 0)) if is_behind else jobs)
        ],
    }


def changed_records(theirs: Origin, ours: Origin) -> Iterator[str]:
    """A member that is behind knows only that no credit is lost, and that no batch comes back."""
    is_behind = ours.step < theirs.step
    for record, peers in _unexplained(theirs, ours, is_behind=is_behind).items():
        if peers:
            yield f"its record of {record} differs from this peer's for {name_peers(peers)}"
    if not theirs.place.first_left_out:
        ours = inheritance.with_second_chance(ours)
    used, own_used = (each.place.next - len(each.place.returned) for each in (theirs, ours))
    differs = (theirs.place, theirs.data_since) != (ours.place, ours.data_since)
    if used < own_used or (differs and not is_behind):
        yield (
            f"it has another place in the data: {used:,} batches are used since step {theirs.data_since:,}, "
            f"and {own_used:,} since step {ours.data_since:,} by this peer's ledger"
        )
