"""Ledger rules for amendments and pauses. journal/amendments.md has the reasons.

The organizer proposes, and a quorum of the voters must agree. No vote on a block depends on that, so a
refusal cannot halt the run.
"""

from msgspec.structs import replace

from swarmgrad.protocol.rules.parts.debts import NOTHING_OWED
from swarmgrad.protocol.rules.state.state import Amendments, Pending, State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.amendments import (
    NO_CHANGE,
    Amended,
    Change,
    Edition,
    Motion,
    decode_change,
    with_edition,
)
from swarmgrad.protocol.types.blocks import Signed, encode, require
from swarmgrad.protocol.types.run import PeerId, Run
from swarmgrad.protocol.types.statements import DRAW_BYTES, Amendment, Consent, Resumption

NOTICE_STEPS = 2
"""The fewest steps between a quorum's consent, or a proposal that names its step, and the change."""
MAX_EDITIONS, MAX_EDITIONS_BYTES = 1000, 1 << 21
"""The state holds them all for good. One more may always end the run."""
Basis = tuple[bytes, int, int]


def is_organizer(view: View, peer: PeerId) -> bool:
    members = view.state.membership.members
    return 0 <= peer < len(members) and members[peer].key == view.run.inviter


def basis(view: View) -> Basis:
    """What a motion is drafted against. It names only differences, so on any other it means another thing."""
    return view.domain.run_id, view.state.amendments.enacted, view.state.amendments.paused_at


def stage_of(record: Amendments) -> tuple[int, ...]:
    return record.count, record.enacted, record.pending is None, record.paused_at


def proposed(view: View, motion: Motion) -> Amended:
    """The run as it would be."""
    after = view.state.training.step if motion.at is None else motion.at
    return with_edition(view.run, Edition(motion.number, after, motion.change))


def is_void(view: View, motion: Motion) -> bool:
    """Such a one only withdraws what is pending, and so needs no consent."""
    return (motion.change, motion.then) == (
        NO_CHANGE,
        "pause" if view.state.amendments.paused_at else "train",
    )


def check(view: View, motion: Motion) -> None:
    """The reasons are for the organizer to read."""
    record, step, run = view.state.amendments, view.state.training.step, proposed(view, motion)
    require(motion.number == record.count + 1, "another amendment has come in between")
    require(step < view.run.steps, f"the run has ended at step {step:,}")
    require(encode(decode_change(motion.change)) == motion.change, "a change in an unusual encoding")
    sizes = [len(motion.change), *(len(edition.change) for edition in record.editions)]
    fits = len(sizes) <= MAX_EDITIONS and sum(sizes) <= MAX_EDITIONS_BYTES
    require(fits or motion.change == NO_CHANGE, "the ledger has no room for more amendments")
    earliest = step if record.paused_at else min(step + NOTICE_STEPS, view.run.steps)
    require(run.steps >= earliest, f"the run cannot end before step {earliest:,}")
    if motion.at is not None:
        latest = step if record.paused_at else min(run.steps, view.run.steps)
        require(
            motion.at >= earliest, f"the run is at step {step:,}, and {earliest:,} is the first to choose"
        )
        halt = "is paused" if record.paused_at else "ends"
        require(motion.at <= latest, f"the run {halt} at step {latest:,}")


def propose(view: View, state: State, signed: Signed, amendment: Amendment) -> None:
    """It replaces any that is pending."""
    record, motion = state.amendments, amendment.motion
    require(is_organizer(view, signed.signer), "only the organizer proposes amendments")
    require(signed.signer not in state.membership.banned, "the organizer is banned")
    require(amendment.height == state.height and motion.number > record.count, "a stale amendment")
    view.check_signed(signed)
    check(view, motion)
    record.count, record.agreed = motion.number, set()
    record.pending = None if is_void(view, motion) else Pending(motion, motion.at)


def agree(view: View, state: State, signed: Signed, consent: Consent) -> None:
    record, peer = state.amendments, signed.signer
    pending = record.pending
    require(pending and not pending.passed and pending.name == consent.motion, "consent to no open amendment")
    require(peer in view.grid.voters and peer not in record.agreed, "consent that changes nothing")
    view.check_signed(signed)
    record.agreed.add(peer)


def ask_to_resume(view: View, state: State, signed: Signed, resumption: Resumption) -> None:
    record, peer = state.amendments, signed.signer
    require(0 < record.paused_at < resumption.height <= state.height, "a word on no present pause")
    if resumption.wanted:
        require(peer in view.grid.voters and peer not in record.lifting, "a request that changes nothing")
    else:
        fresh = resumption.height > record.upheld_at and bool(record.lifting)
        require(fresh and is_organizer(view, peer), "only the organizer upholds a pause, when asked")
    view.check_signed(signed)
    if resumption.wanted:
        record.lifting.add(peer)
    else:
        record.upheld_at = state.height


def review(view: View, state: State, *, stepped: bool, interlude: bool) -> None:
    """Call after a block's entries and its step. Settings change only where no gradient is under way."""
    record, step = state.amendments, state.training.step
    resting = bool(record.paused_at) and not interlude
    if (pending := record.pending) and not pending.passed and view.is_quorum(record.agreed):
        last = min(view.run.steps, proposed(view, pending.motion).steps)
        soon = step if record.paused_at else min(step + NOTICE_STEPS, last)
        record.pending = pending = replace(
            pending, at=soon if pending.at is None else pending.at, passed=True
        )
    if pending and (view.run.steps if pending.at is None else pending.at) <= step and (stepped or resting):
        record.pending, record.agreed = None, set()
        if pending.passed and pending.at == step:
            _enact(view.run, state, pending.motion)
    if resting and record.paused_at and view.is_quorum(record.lifting):
        _resume(state)
        if state.follows(2):  # What was drafted for a paused run could pause it again.
            record.pending, record.agreed = None, set()


def restarts_epoch(run: Run, state: State, change: Change) -> bool:
    if change.data is None:
        return False
    return not (state.follows(2) and change.data.given_to(run.task).has_batches_of(run.task))


def _enact(run: Run, state: State, motion: Motion) -> None:
    record, training, change = state.amendments, state.training, decode_change(motion.change)
    record.enacted = motion.number
    if motion.then == "end":
        change = replace(change, steps=training.step)
    if (data := encode(change)) != NO_CHANGE:
        record.editions += (Edition(motion.number, training.step, data),)
    if restarts_epoch(run, state, change):
        training.hands, training.dealt, training.returned, training.lanes = {}, 0, b"", NOTHING_OWED
        if state.follows(2):
            training.postponed, training.setbacks = {}, {}
    if record.paused_at:
        lifting = record.lifting
        _resume(state)
        record.lifting = lifting if motion.then == "pause" else set()
    if motion.then == "pause":
        record.paused_at = state.height


def _resume(state: State) -> None:
    """With a new draw, since whoever ends a pause has long known the old one, and who is asleep."""
    record, training = state.amendments, state.training
    # Any hostile leader of the pause might have chosen its own block for this, as one of a beat can.
    training.beats_before -= state.height - record.paused_at
    training.draw = state.beacon[:DRAW_BYTES]
    record.paused_at, record.lifting = 0, set()
