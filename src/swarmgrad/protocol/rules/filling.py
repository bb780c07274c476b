"""How many batches one crew may get. Fewer crews take more each, so that steps stay full.

journal/short-steps.md has the reasons.
"""

from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.types.run import MAX_JOB_BATCHES, TaskSpec, Workload

JOB_BYTES = 64_000_000
"""A member holds the batches of two jobs in memory. They may take so much without its owner's word."""
SETBACKS_TO_SHORTEN = 2
"""After so many the crews are huge, and a full step would keep the swarm waiting for one or two of them."""
SEEDLESS_MEMBERS = 100
"""So are those of a run's first ring, if it has more members."""


def room(task: TaskSpec, workload: Workload) -> int:
    """The most batches that a job can ever have. Jobs of one batch stay so, since a sum takes memory."""
    fitting = 0 if task.has_rounds or workload.job_batches == 1 else JOB_BYTES // max(1, 2 * task.batch_bytes)
    return min(max(workload.job_batches, fitting), workload.step_batches, MAX_JOB_BATCHES)


def most_batches(draft: Draft) -> int:
    """In a job of the try that opens now."""
    state, training, ring = draft.state, draft.state.training, draft.state.rings.ring
    is_first = training.last_step is None and ring is not None and ring.size > SEEDLESS_MEMBERS
    if state.revision < 2 or is_first or training.setbacks >= SETBACKS_TO_SHORTEN:
        return draft.rules.workload.job_batches
    return room(draft.run.task, draft.rules.workload)
