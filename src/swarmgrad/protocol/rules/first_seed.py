"""How a run gets its first seed without making a step in the large crews of a ring that has none.

The try of the first call then holds only trials of one batch each. It makes no step, and uses up no batch.
journal/unlike-machines.md has the figures.
"""

from swarmgrad.protocol.rules import filling, queue
from swarmgrad.protocol.rules.crews import STEP_MS
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.ring import Crew, Ring
from swarmgrad.protocol.rules.state import Work
from swarmgrad.protocol.types.jobs import UpdateJob


def is_worth_a_try(draft: Draft, crews: list[Crew], wanted: Ring | None) -> bool:
    """Whether the step would come sooner in the `wanted` ring. Attackers can spoil only one such try."""
    state, batches = draft.state, draft.rules.workload.step_batches
    if wanted is None or state.revision < 2 or state.rings.calls or state.training.setbacks:
        return False
    now = min(-(-batches // len(crews)), filling.most_batches(draft))
    later = -(-batches // max(1, wanted.size // max(wanted.need(0), wanted.crew_size)))
    return (now - later - 1) * wanted.pace_ms >= 2 * STEP_MS


def trials(draft: Draft, crews: list[Crew]) -> list[Work]:
    """Their batches stay in the queue."""
    training, kept = draft.state.training, draft.state.training.queue.draft()
    batches, training.queue = queue.take(draft, len(crews)), kept
    jobs = (UpdateJob(training.step, draft.state.amendments.enacted, (batch,)) for batch in batches)
    return [
        Work(job, job.name(draft.domain.run_id), crew, is_trial=True)
        for job, crew in zip(jobs, crews, strict=False)
    ]
