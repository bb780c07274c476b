"""Amendments and pauses. The organizer proposes, and a quorum of the voters must agree in their profiles.

No vote on a block depends on that consent, so a refusal cannot halt the run. Settings change only between
tries, when no job is under way.
"""

from math import inf

from msgspec.structs import replace

from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.rules import clock
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.state import Pending, Queue, State
from swarmgrad.protocol.types.amendments import (
    NO_CHANGE,
    Amended,
    Edition,
    Motion,
    decode_change,
    with_edition,
)
from swarmgrad.protocol.types.entries import Amendment
from swarmgrad.protocol.types.records import encode, require
from swarmgrad.protocol.types.run import Run

NOTICE_STEPS = 2
"""The fewest steps between a quorum's consent, or a proposal that names its step, and the change."""
MAX_EDITIONS, MAX_EDITIONS_BYTES = 1000, 1 << 21
"""The state holds them all for good. A further amendment can still pause or end the run."""


def enter(draft: Draft, entry: Amendment) -> None:
    """A new amendment replaces any that is pending. One that changes nothing only withdraws that."""
    state, record, motion = draft.state, draft.state.amendments, entry.motion
    is_fresh = clock.is_recent(state, entry.height) and entry.height >= record.changed_at
    require(is_fresh and motion.number == record.proposed + 1, "another amendment came in between")
    draft.check_organizer(draft.domain.amendment(entry.height, motion), entry.signature)
    check(draft.run, state, motion)

    name = derive("proposal", draft.domain.run_id, encode(motion))
    record.pending = None if is_void(state, motion) else Pending(motion, name, motion.at)
    record.proposed, record.changed_at = motion.number, state.height


def is_void(state: State, motion: Motion) -> bool:
    """Such a one only withdraws what is pending, and so needs no consent."""
    return (motion.change, motion.then) == (NO_CHANGE, "pause" if state.amendments.paused_at else "train")


def proposed(run: Run, state: State, motion: Motion) -> Amended:
    """The run as it would be."""
    after = state.training.step if motion.at is None else motion.at
    return with_edition(run, Edition(motion.number, after, motion.change))


def check(run: Run, state: State, motion: Motion) -> None:
    """The reasons are for the organizer to read."""
    record, training = state.amendments, state.training
    require(not training.ending, f"the run has ended at step {training.step:,}")
    require(encode(decode_change(motion.change)) == motion.change, "a change in an unusual encoding")
    sizes = [len(motion.change), *(len(edition.change) for edition in record.editions)]
    fits = len(sizes) <= MAX_EDITIONS and sum(sizes) <= MAX_EDITIONS_BYTES
    require(fits or motion.change == NO_CHANGE, "the ledger has no room for more amendments")
    new, step = proposed(run, state, motion), training.step
    earliest = step if record.paused_at else min(step + NOTICE_STEPS, _last_step(run))
    require(_last_step(new) >= earliest, f"the run cannot end before step {earliest:,}")
    if motion.at is not None:
        latest = step if record.paused_at else min(_last_step(run), _last_step(new))
        require(
            motion.at >= earliest, f"the run is at step {step:,}, and {earliest:,} is the first to choose"
        )
        halt = "is paused" if record.paused_at else "ends"
        require(motion.at <= latest, f"the run {halt} at step {latest:,}")


def _last_step(run: Run) -> float:
    """A run that ends by its batches, or by its peers' own choice, may take any number of steps."""
    return inf if run.rules.workload.total_batches or run.rules.open_ended else run.steps


def is_pause_abandoned(run: Run, state: State) -> bool:
    """Whether a voter asks to end a pause, and the organizer has not been heard for an hour."""
    roll, paused_at = state.roll, state.amendments.paused_at
    if not (paused_at and any(roll.profiles[voter].resume == paused_at for voter in state.seats.voters)):
        return False
    heard = (time for member, time in zip(roll.members, roll.heard, strict=True) if member.key == run.inviter)
    return state.clock >= next(heard, 0) + clock.HOUR_SECONDS


def count_consent(draft: Draft) -> None:
    state, record = draft.state, draft.state.amendments
    if (pending := record.pending) and not pending.passed:
        profiles = state.roll.profiles
        if draft.is_quorum(
            [voter for voter in state.seats.voters if profiles[voter].consent == pending.name]
        ):
            last = _last_step(proposed(draft.run, state, pending.motion))
            soon = int(min(state.training.step + NOTICE_STEPS, last))
            record.pending = replace(pending, at=soon if pending.at is None else pending.at, passed=True)


def between_tries(draft: Draft, *, is_last_step: bool, has_stepped: bool) -> None:
    """Enact or drop an amendment whose time has come, and end a pause that a quorum wants to end.

    An amendment that names no step gives notice only while steps come. A run that is paused, has stalled or
    is about to end takes it at once.
    """
    state, record, step = draft.state, draft.state.amendments, draft.state.training.step
    if pending := record.pending:
        cannot_wait = pending.motion.at is None and (is_last_step or not has_stepped)
        is_due = pending.at is not None and pending.at <= step
        if pending.passed and (is_due or cannot_wait):
            _enact(draft, pending.motion)
        elif is_due and not record.paused_at:
            record.pending = None
    if record.paused_at:
        profiles = state.roll.profiles
        if draft.is_quorum(
            [voter for voter in state.seats.voters if profiles[voter].resume == record.paused_at]
        ):
            _resume(state)


def _enact(draft: Draft, motion: Motion) -> None:
    state, record, training = draft.state, draft.state.amendments, draft.state.training
    task = draft.run.task
    if motion.change != NO_CHANGE:
        record.editions += (Edition(motion.number, training.step, motion.change),)
        draft.run = with_edition(draft.run, record.editions[-1])
    if not draft.run.task.has_batches_of(task):
        training.queue = Queue()
    record.enacted, record.pending, record.changed_at = motion.number, None, state.height
    if motion.then == "pause":
        record.paused_at = record.paused_at or state.height
    elif record.paused_at:
        _resume(state)
    if motion.then == "end":
        training.ending = "finished"


def _resume(state: State) -> None:
    """An amendment that was drafted for the paused run is dropped, since it could pause the run again."""
    record = state.amendments
    record.paused_at, record.pending = 0, None
    record.resumed_at, record.changed_at = state.clock, state.height
