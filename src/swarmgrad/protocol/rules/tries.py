"""The course of a try. Its crews compute their jobs, a plan is fixed, and the exchange makes the step."""

from msgspec import UNSET
from msgspec.structs import replace

from swarmgrad.protocol.rules import closing, queue, tallies, workers
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.state import State, Try, Work
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.jobs import Plan, Update
from swarmgrad.protocol.types.run import PeerId, Run


def fix_plan_if_complete(draft: Draft) -> None:
    """This follows each tally, so that one block can hold both the last tallies and the step."""
    attempt = draft.state.training.current
    if not (attempt and attempt.phase == "jobs" and all(_is_settled(attempt, w) for w in attempt.works)):
        return
    # A try that is about to fail waits for its deadline, or a task that is not exact would spin the ledger.
    if all(work.certified for work in attempt.works) or any(map(_counts, attempt.works)):
        _give_misses(draft.state, attempt)
        _fix_plan(draft, attempt)


def _is_settled(attempt: Try, work: Work) -> bool:
    """Without helpers, no honest member has anything to add once the whole crew has signed roots."""
    if attempt.has_helpers and not work.is_trial:
        return work.certified is not None
    signed = frozenset[PeerId]().union(
        *(claim.signers for claim in work.claims if claim.result.kind == "root")
    )
    return work.certified is not None or signed.issuperset(work.crew)


def _counts(work: Work) -> bool:
    return work.certified is not None and work.certified.kind == "root" and not work.is_trial


def _fix_plan(draft: Draft, attempt: Try) -> None:
    updates = tuple(
        Update(work.job, work.certified.value) for work in attempt.works if work.certified and _counts(work)
    )
    attempt.plan = plan_of(draft.run, attempt, updates)
    attempt.phase, attempt.closing = "exchange" if updates else "failed", None


def plan_of(run: Run, attempt: Try, updates: tuple[Update, ...]) -> Plan:
    """Members begin on a plan before the ledger fixes it, so the rest must be known as the try opens."""
    return Plan(updates, attempt.columns, _divisor(run, attempt))


def _divisor(run: Run, attempt: Try) -> int:
    """Gradients add up, but rounds are averaged, so a step of rounds counts only the crews that are there.

    Attackers must not make the rounds that they like weigh more. So neither a failed crew nor the larger
    crews after a failed try lower the divisor.
    """
    workload, opened_at_revision_1 = run.rules.workload, attempt.misses is UNSET
    if opened_at_revision_1 or not run.task.has_rounds:
        return workload.step_batches
    usual = attempt.ring.cut(attempt.members, attempt.least, run.rules.slack)
    crews = max(min(len(usual), attempt.width or len(usual)), len(attempt.crews))
    return min(workload.step_batches, crews * workload.job_batches)


def conclude(draft: Draft) -> bool:
    """Call this after a block's entries. Returns whether the present try is over."""
    training, attempt = draft.state.training, draft.state.training.current
    if attempt is None:
        return True
    if attempt.phase == "jobs" and closing.is_too_late(draft, attempt):
        _blame_the_overdue(draft.state, attempt)
    if attempt.phase == "jobs" and closing.closes(draft, attempt):
        _give_misses(draft.state, attempt)
        _fix_plan(draft, attempt)
    elif attempt.phase == "exchange" and closing.closes(draft, attempt):
        attempt.phase = "failed"
    if attempt.phase in ("jobs", "exchange"):
        return False
    _return_batches(draft, attempt)
    if attempt.misses is not UNSET:
        _review_crews(draft.state, attempt)
    if attempt.phase == "stepped":
        training.setbacks = 0
    elif not all(
        work.is_trial or (work.certified and work.certified.kind == "failed") for work in attempt.works
    ):
        # Larger crews and longer deadlines would not help if the task itself has failed on every job.
        training.setbacks += 1
    training.previous, training.current = attempt, None
    return True


def _give_misses(state: State, attempt: Try) -> None:
    for at, work in enumerate(attempt.works):
        if work.certified is None:
            _blame(state, attempt, at, _excused(work))
    if attempt.misses is UNSET:
        workers.forgive_if_common(state, attempt.members, attempt.ring.hostile)


def _blame_the_overdue(state: State, attempt: Try) -> None:
    """Otherwise a member could have each of its long jobs repeated, and sign at the end for nothing."""
    for at, work in enumerate(attempt.works):
        if not tallies.is_delivered(attempt, work):
            # As in `_excused`, nobody is excused for having no root while a mate has one.
            roots = [claim.signers for claim in work.claims if claim.result.kind == "root"]
            results = roots or [claim.signers for claim in work.claims if claim.result != tallies.LATE]
            _blame(state, attempt, at, frozenset[PeerId]().union(*results))


def _review_crews(state: State, attempt: Try) -> None:
    """A job that needed helpers is judged only as the try ends, so that every share has had time to come."""
    for at, work in enumerate(attempt.works):
        if work.certified:
            signers = tallies.signers_of(work, work.certified)
            workers.note_deliveries(state, signers.intersection(work.crew))
            excused = signers | tallies.signers_of(work, tallies.LATE)
            if not work.missed and (owing := tallies.owing(attempt, work) - excused):
                _blame(state, attempt, at, frozenset(work.crew) - owing)
    workers.forgive_if_common(state, attempt.members, attempt.ring.hostile)


def _blame(state: State, attempt: Try, at: int, excused: frozenset[PeerId]) -> None:
    work = attempt.works[at]
    missed = frozenset(work.crew) - excused
    if attempt.has_helpers:
        # A member that has said that it is leaving has let its helpers begin at once.
        missed = frozenset(member for member in missed if state.roll.profiles[member].attendance == "here")
    roots = [claim for claim in work.claims if claim.result.kind == "root"]
    signed = {member: claim.result.value for claim in roots for member in claim.signers}
    for member in missed:
        workers.give_miss(state, member, signed.get(member, b""))
    workers.stand_down(state, missed - tallies.has_signed(work))
    attempt.works[at] = replace(work, missed=missed)


def _excused(work: Work) -> frozenset[PeerId]:
    """The signers of the crew's most signed result. In a tie there is none.

    Nobody is excused for having no root while a mate has one. That word can never convict its signers, so
    attackers who are most of a crew could otherwise veto its job for nothing.
    """
    most = max((len(claim.signers) for claim in work.claims), default=0)
    largest = [claim for claim in work.claims if len(claim.signers) == most]
    has_root = any(claim.result.kind == "root" for claim in work.claims)
    is_clear = len(largest) == 1 and (largest[0].result.kind == "root" or not has_root)
    return largest[0].signers if is_clear else frozenset()


def _return_batches(draft: Draft, attempt: Try) -> None:
    """Batches that a certificate names as being at fault are postponed. Other unused ones come first."""
    counted = set(attempt.plan.batches if attempt.plan and attempt.phase == "stepped" else ())
    unused = []
    for work in attempt.works:
        result = work.certified
        for place, batch in enumerate(() if work.is_trial else work.job.batches):
            if result and result.kind != "root" and bitmap.contains(result.value, place):
                queue.postpone(draft, batch, failed=result.kind == "failed")
            elif batch not in counted:
                unused.append(batch)
    queue.give_back(draft.state.training, sorted(unused))
