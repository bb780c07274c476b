"""The queue of batches. Each batch leaves it once: when a step counts it, or when the run gives it up.

A batch that a try has not used returns to the front. So attackers that break the crews whose batches they
dislike only delay those batches, and cannot steer the model by it.
"""

from collections.abc import Collection, Sequence

from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.events import LeftOut
from swarmgrad.protocol.rules.state import Delay, Training
from swarmgrad.protocol.types.run import Rules

FAILURES_TO_GIVE_UP = 3
POSTPONING, MOST_POSTPONINGS = 4, 6
"""A batch waits for one step, and so many times as long at each further postponement, up to a limit."""
NAMED_LEFT_OUT = 1024
"""The state names so many of the batches that were given up. Blocks name all of them."""


def backlog_limit(rules: Rules) -> int:
    """While so many batches are postponed, no new ones are dealt. So an outage cannot grow the state."""
    return 4 * rules.workload.step_batches + 64


def take(draft: Draft, count: int) -> list[int]:
    """Up to so many batches: the returned ones, then those that are due again, then new ones."""
    training = draft.state.training
    queue, total = training.queue, draft.rules.workload.total_batches
    due = [batch for batch in queue.postponed if queue.delays[batch].due <= training.step]
    queue.postponed = [batch for batch in queue.postponed if queue.delays[batch].due > training.step]
    waiting = queue.returned + due
    taken, queue.returned = waiting[:count], waiting[count:]
    if len(queue.postponed) < backlog_limit(draft.rules):
        new = range(queue.next, total or queue.next + count)[: count - len(taken)]
        taken += new
        queue.next += len(new)
    if not taken:
        # No step can come without these, so they would wait in vain.
        taken, queue.postponed = queue.postponed[:count], queue.postponed[count:]
    return taken


def count(training: Training, batches: Collection[int]) -> None:
    queue = training.queue
    training.counted += len(batches)
    queue.counted += len(batches)
    queue.failed_since_step = 0
    for batch in queue.delays.keys() & batches:
        del queue.delays[batch]


def give_back(training: Training, batches: Sequence[int]) -> None:
    training.queue.returned[:0] = batches


def postpone(draft: Draft, batch: int, *, failed: bool) -> None:
    """A missing batch is never given up, since an outage or a hostile source could be the cause."""
    training, queue = draft.state.training, draft.state.training.queue
    times, failures, _ = queue.delays.pop(batch, Delay())
    if failed:
        failures += 1
        if failures == 1:
            queue.failed_since_step += 1
    if failures < FAILURES_TO_GIVE_UP:
        due = training.step + POSTPONING ** min(times, MOST_POSTPONINGS)
        queue.delays[batch] = Delay(times + 1, failures, due)
        queue.postponed.append(batch)
        return
    queue.left_out += 1
    if len(queue.first_left_out) < NAMED_LEFT_OUT:
        queue.first_left_out.append(batch)
    draft.events.append(LeftOut(batch))


def is_used_up(draft: Draft) -> bool:
    """Whether a run that ends by its batches has none left to deal. Ask this only between tries."""
    queue = draft.state.training.queue
    return 0 < draft.rules.workload.total_batches <= queue.next and not (queue.returned or queue.postponed)
