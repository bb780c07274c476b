"""How a try opens: the crews are cut from the ring, and each gets a job."""

from swarmgrad.numeric.pieces import Shape
from swarmgrad.protocol.rules import calls, queue, steps, tallies
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.ring import Crew
from swarmgrad.protocol.rules.state import Try, Work
from swarmgrad.protocol.types.jobs import UpdateJob
from swarmgrad.protocol.types.run import PeerId


def new_try(draft: Draft, free: dict[PeerId, int], least: int) -> Try | None:
    """The next try, or None if the ring has no crew."""
    training, ring = draft.state.training, draft.state.rings.ring
    if ring is None:
        return None
    # Each setback doubles what a crew can lose, until the whole ring is one crew.
    slack = draft.rules.slack + 2 ** min(training.setbacks, len(ring.members).bit_length()) - 1
    working = calls.within_pace(ring, free)
    if not (crews := ring.cut(working, least, slack)):
        return None
    trials = _trials(draft, crews)
    busy = {trial.crew for trial in trials}
    works = _new_works(draft, [crew for crew in crews if crew not in busy])
    return Try(
        number=training.tries + 1,
        ring=ring,
        least=least,
        pace_ms=min(max(working.values()), ring.longest_ms),
        crews=tuple(crews),
        columns=min(len(crews), Shape.of(draft.run.calibration.floats, 1).pieces),
        works=works + trials,
    )


def foresee(draft: Draft, tries: int) -> list[Work]:
    """The jobs of the next tries, if each makes a step and the crews stay. This spoils the draft."""
    training, works = draft.state.training, list[Work]()
    for _ in range(tries):
        training.step += 1
        works += _new_works(draft, list(training.current.crews) if training.current else [])
    return works


def _trials(draft: Draft, crews: list[Crew]) -> list[Work]:
    """A crew that could not agree on a root hands its job to another crew, whose root settles it."""
    state, trials, available = draft.state, list[Work](), crews[::-1]
    for work in state.training.previous.works if state.training.previous else ():
        roots = [claim for claim in work.claims if claim.result.kind == "root"]
        is_disputed = len(roots) > 1 and work.certified is None and not work.is_trial
        if is_disputed and work.job.edition == state.amendments.enacted and len(trials) < len(crews) // 2:
            involved = tallies.has_signed(work)
            if crew := next((crew for crew in available if involved.isdisjoint(crew)), None):
                available.remove(crew)
                trials.append(Work(work.job, work.name, crew, is_trial=True))
    return trials


def _new_works(draft: Draft, crews: list[Crew]) -> list[Work]:
    """The batches are dealt as evenly as possible. If there are few, the last crews get no job."""
    training, workload = draft.state.training, draft.rules.workload
    batches = queue.take(draft, min(workload.step_batches, len(crews) * workload.job_batches))
    lag, works = training.step * workload.step_batches - steps.progress(draft), []
    for first, crew in enumerate(crews[: len(batches)]):
        job = UpdateJob(
            training.step, draft.state.amendments.enacted, tuple(batches[first :: len(crews)]), lag
        )
        works.append(Work(job, job.name(draft.domain.run_id), crew, is_trial=False))
    return works
