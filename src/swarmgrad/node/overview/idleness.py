"""Why a member is in no crew, in words that a volunteer understands."""

from swarmgrad.protocol.rules import course, roll, standing, workers
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.records import MAX_COUNT
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.terminal import duration

TOO_SLOW = "it is too slow"
LAST_CHANCE = (
    "it has twice got another result than the other members, and a third time would ban it. Its owner should "
    "run `swarmgrad doctor` and `swarmgrad join --repair`, and compare its libraries with the organizer's. "
    "Once the fault is mended, `swarmgrad resume --mended` lets it train again"
)


def is_suspended(view: View, member: PeerId) -> bool:
    return standing.is_on_notice(view.state, member, view.state.training.tries + 1)


def why_idle(view: View, member: PeerId) -> str:
    """It is empty if the member has a job, is not there at all, or if nobody trains just now."""
    state, attempt = view.state, view.state.training.current
    if not roll.is_here(state, member) or state.training.ending:
        return ""
    if member not in state.roll.census.members:
        return "it is new, and newcomers begin once enough of the invited members have joined"
    if standing.only_votes(state, member):
        return LAST_CHANCE
    if is_suspended(view, member):
        last = state.workers.notices[member].last
        until = "for the rest of the run"
        if last < MAX_COUNT:
            until = f"for about {last - state.training.tries:,} more steps"
        return (
            f"it got another result than the other members, and is suspended {until}. "
            "`swarmgrad doctor` tests this machine"
        )
    if attempt is None or not course.may_train(view.rules, state):
        return ""
    if any(member in work.crew for work in attempt.works):
        return ""
    if not (batch_ms := state.roll.profiles[member].batch_ms):
        return "it has not offered to train yet"
    if member not in state.workers.ready:
        return "it has missed a deadline, and has not offered to train again yet"
    if member in workers.benched(view.rules, state):
        return "it has missed several deadlines, and sits out for a while"
    if batch_ms > attempt.ring.pace_ms:
        own, allowed = duration(batch_ms / 1000), duration(attempt.ring.pace_ms / 1000)
        return f"{TOO_SLOW}: a batch takes it {own}, and the crews allow {allowed}"
    if member not in attempt.ring.places:
        if not attempt.ring.allowance:  # Such a ring is chosen anew for each step.
            return "the step is quickest with the other members alone"
        return "it came after the crews were last drawn, and waits for the next draw, which can take an hour"
    if any(member in crew for crew in attempt.crews):
        return "this step has fewer batches than there are crews"
    return ""
