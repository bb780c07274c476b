"""A successor inherits every field of the state, but those that are listed here as a ledger's own.

Each member keeps its record, but no term runs on, or a founder could keep anybody out of any role.
"""

from collections.abc import Collection, Iterator
from typing import Any

import msgspec
from msgspec import Struct

from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules.membership import census
from swarmgrad.protocol.rules.state import batches, roll
from swarmgrad.protocol.rules.state.state import Mark, Silence, State, Suspension
from swarmgrad.protocol.rules.training import credit
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.run import HONOURED_RUNS, Run, TaskSpec

_OWN = {
    "the chain": "height tip beacon quorum clock recent_ticks beats first_step seen voted banned_at",
    "the run file": "members banned away away_since waiting step checkpoint amendments revision",
    "its `passes`": "invitations withdrawn void_below issued_invitations inherited_invitations invited_at "
    "unused_invitations counted_invitations delegates gathered_at places enrolled_at",
    "who is present": "announced offering returned_at unproven_steps doubted missed resting excluded slow "
    "turnover turnout left_out_by",
    "the seating": "uncounted counted_next layout layout_since layout_tries deals roster next_layout "
    "next_layout_at unanswered answered_at redraws key next_key hands",
    "the step under way": "hashed_step recent_hashes draw choices beats_before cast terms lanes carries "
    "postponed setbacks pledges",
    "the trials under way": "recent_columns cases notices juror_debt idle_blocks",
    "the task, which may change": "radii efforts resized_at speeds unfit reported",
}
_PARTS = "membership", "training", "trials"
_SKIPPED = {*_PARTS, *" ".join(_OWN.values()).split()}
_LARGEST = 1000
"""Of a member's count. Some rules raise 2 to its power."""
_MOST_DEALT = 1 << 48


def _inherited_fields(state: State) -> Iterator[tuple[Struct, msgspec.structs.FieldInfo]]:
    """A field of a later revision than the state's is unset, and stays so."""
    for part in state, *(getattr(state, name) for name in _PARTS):
        for field in msgspec.structs.fields(part):
            if field.name not in _SKIPPED and getattr(part, field.name) is not msgspec.UNSET:
                yield part, field


def inherited(state: State) -> dict[str, Any]:
    return {field.name: getattr(part, field.name) for part, field in _inherited_fields(state)}


def _ended(value: Any, tries: int, step: int, members: int) -> Any:
    """For a ledger that begins after so many tries and steps. Its founder may have written anything."""
    match value:
        case Suspension():
            return Suspension(min(value.until - tries, 0), min(max(value.count, 1), _LARGEST))
        case Silence():
            return Silence(min(max(value.strikes, 1), _LARGEST), 0, 0)
        case Mark():
            return Mark(0, step)
        case dict():
            known = (key for key in value if not isinstance(key, int) or 0 <= key < members)
            return {key: _bounded(_ended(value[key], tries, step, members)) for key in known}
    return value


def _bounded(entry: Any) -> Any:
    return min(max(entry, 0), _LARGEST) if isinstance(entry, int) else entry


def bequest(
    run: Run, state: State, task: TaskSpec, seed: int, step: int, without: Collection[int] = ()
) -> dict[str, Any]:
    """The `Origin.state` of a successor with this task and seed, which starts after `step`."""
    left, same = state.draft(), run.keeps_data(task, seed)
    training, members = left.training, len(state.membership.members)
    if not left.follows(2):
        census.begin(run, left)
    left.membership.awaited = left.membership.waiting.union(left.membership.awaited or ()).difference(without)
    expired = roll.expired_numbers(run, left)
    left.membership.expired_invitations = expired and (0, *expired[:HONOURED_RUNS])
    training.dealt, training.returned = (training.dealt, batches.unused(state)) if same else (0, b"")
    # Credit counts batches, which a successor may give another size.
    factor = run.task.batch_tokens / task.batch_tokens if run.task.batch_tokens and task.batch_tokens else 1
    training.credit = credit.scaled(training.credit, factor)
    training.checked = credit.scaled(training.checked, factor)
    for part, field in _inherited_fields(left):
        setattr(part, field.name, _ended(getattr(part, field.name), state.tries, step, members))
    plain = msgspec.msgpack.decode(canonical(left))
    for name in _PARTS:
        plain |= plain[name]
    return {name: plain[name] for name in inherited(left) if plain[name]}


def inherit(run: Run, state: State) -> None:
    given = run.origin.state if run.origin else {}
    for part, field in _inherited_fields(state):
        if field.name in given:
            try:
                value = msgspec.convert(given[field.name], field.type, builtin_types=[bytes])
            except msgspec.ValidationError as error:
                raise Invalid(f"the run file's inherited `{field.name}` is malformed: {error}") from error
            setattr(part, field.name, _ended(value, 0, run.start, len(run.founders)))
    census.adopt(run.rules, state)
    training, convicted = state.training, state.trials.convicted
    training.credit = credit.inherited(training.credit, len(run.founders))
    training.checked = credit.inherited(training.checked, len(run.founders))
    training.dealt = min(max(training.dealt, 0), _MOST_DEALT)
    training.returned = batches.inherited(run, training.returned)
    state.trials.convicted = {peer: when for peer, when in convicted.items() if when[0] <= run.start}
