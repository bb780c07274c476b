"""Which batches the ledger has dealt to a member, or is about to. Anybody can work that out."""

from functools import lru_cache

from swarmgrad.protocol.rules import dealing, evidence, order
from swarmgrad.protocol.rules.state import Work
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.amendments import as_of
from swarmgrad.protocol.types.jobs import UpdateJob
from swarmgrad.protocol.types.run import PeerId, Run


def batches_of(run: Run, job: UpdateJob) -> list[bytes]:
    """The name of each of a job's batches. A task without a data set has none."""
    dataset = as_of(run, job.edition).task.dataset
    return [dataset.batch(seed).name for seed in order.seeds(run, job)] if dataset else []


@lru_cache(maxsize=2)
def _foreseen(view: View) -> list[Work]:
    """Two tries ahead, since a member that asks me may have seen one block more."""
    return dealing.foresee(view.draft(), 2) if view.run.task.dataset else []


def next_work(view: View, member: PeerId) -> Work | None:
    """What the member computes after the present try, if that makes a step and the crews stay."""
    return next((work for work in _foreseen(view) if member in work.crew), None)


def is_due(view: View, member: PeerId, name: bytes) -> bool:
    """Whether the member has a reason to ask for this batch now."""
    works = [*(work for each in evidence.open_tries(view.state) for work in each.works), *_foreseen(view)]
    dealt = [work for work in works if member in work.crew]
    if (current := view.state.training.current) and current.has_helpers and member in current.members:
        dealt += [work for work in current.works if not work.certified]
    return any(name in batches_of(view.run, work.job) for work in dealt)
