"""How a phase of a try ends when its deadline has passed.

No single leader decides who was late. After a quorum's `TimeUp`, several different leaders each make a
block, and one honest leader among them is enough to add whatever the others have left out.
"""

from msgspec import UNSET

from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules import leaders, odds, roll
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.state import Closing, State, Try
from swarmgrad.protocol.types.entries import TimeUp


def enter_time_up(draft: Draft, entry: TimeUp) -> None:
    subject = draft.state.training.current
    if (
        subject is None
        or subject.closing
        or (entry.phase, entry.number) != (subject.deadline, subject.number)
    ):
        raise Invalid("a deadline of nothing that is open")
    draft.check_quorum(entry.signed, draft.domain.time_up(entry.phase, entry.number))
    if entry.phase == "jobs" and subject.has_helpers:
        # The block shows all members which jobs are late.
        subject.overtime = Closing()
    else:
        subject.closing = Closing()


def is_under_way(state: State) -> bool:
    """Whether leaders should make their blocks at once, to show who is late."""
    if (attempt := state.training.current) is None:
        return False
    overtime = attempt.overtime if attempt.phase == "jobs" else UNSET
    return attempt.closing is not None or (overtime is not UNSET and not _are_enough(state, overtime))


def closes(draft: Draft, subject: Try) -> bool:
    """Count this block's maker, and say whether enough leaders have now had their turn."""
    if subject.closing is None:
        return False
    subject.closing = Closing(subject.closing.leaders | {draft.maker})
    return _are_enough(draft.state, subject.closing)


def is_too_late(draft: Draft, subject: Try) -> bool:
    """Whether this block completes as many leaders in overtime."""
    if subject.overtime is UNSET or _are_enough(draft.state, subject.overtime):
        return False
    subject.overtime = Closing(subject.overtime.leaders | {draft.maker})
    return _are_enough(draft.state, subject.overtime)


def _are_enough(state: State, turns: Closing) -> bool:
    awake = sum(roll.is_here(state, voter) for voter in state.seats.voters)
    # All the demoted may be honest, which leaves the hostile a larger share of the turns.
    leading = awake - len(leaders.demoted(state))
    return len(turns.leaders) >= odds.closers(state.seats.hostile, leading)
