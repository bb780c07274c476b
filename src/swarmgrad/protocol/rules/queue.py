"""The queue of batches. Each batch leaves it once: when a step counts it, or when the run gives it up.

A batch that a try has not used returns to the front. So attackers that break the crews whose batches they
dislike only delay those batches, and cannot steer the model by it.
"""

from collections.abc import Collection, Sequence

from swarmgrad.protocol.rules.clock import HOUR_SECONDS
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.events import LeftOut
from swarmgrad.protocol.rules.state import Queue, State, Training
from swarmgrad.protocol.types.run import Rules, Run

FAILURES_TO_GIVE_UP = 4
FAILURES_TO_REPEAT = 2
"""After this failure a batch is dealt again at once, in case some fault recurs just when retries are due."""
SPELL_SECONDS, SPELL_PARTS = 30, 10
"""Errors with no step between them may pass. A run waits so long for that, or one such part of its age."""
POSTPONING, MOST_POSTPONINGS = 4, 4
"""A retry waits so many times as many steps after each one that was in vain, up to a limit."""
MOST_POSTPONED = 1 << 16
"""The state has room for so many. With that much of the data missing, the run waits for it."""
NAMED_LEFT_OUT = 1024
"""The state names so many of the batches that were given up. Blocks name all of them."""


def backlog_limit(rules: Rules) -> int:
    """Once so many batches have been postponed with no step between, no new ones are dealt until one comes.

    So an outage of all the data cannot grow the state, while a gap in it holds up no other batch.
    """
    return 4 * rules.workload.step_batches + 64


def take(draft: Draft, count: int) -> list[int]:
    """Up to so many batches: the returned ones, then postponed ones if a retry is due, then new ones."""
    training = draft.state.training
    queue, total = training.queue, draft.rules.workload.total_batches
    taken, queue.returned = queue.returned[:count], queue.returned[count:]
    is_outage = min(len(queue.postponed), queue.next - queue.next_at_step) >= backlog_limit(draft.rules)
    if training.step >= queue.retry_step:
        taken += _retry(training, count - len(taken))
    if not is_outage and len(queue.postponed) < MOST_POSTPONED:
        new = range(queue.next, total or queue.next + count)[: count - len(taken)]
        taken += new
        queue.next += len(new)
    # If there are no others, no step can come without the postponed, so they would wait in vain.
    return taken if taken or _waits_for_clock(draft) else _retry(training, count)


def _waits_for_clock(draft: Draft) -> bool:
    """A batch that has used up its failures in a spell is retried once a tick, to spare the ledger."""
    queue = draft.state.training.queue
    return draft.state.clock == queue.spell_began + queue.spell_seconds and any(
        batch in queue.spell and queue.failures[batch] >= FAILURES_TO_GIVE_UP for batch in queue.postponed[:1]
    )


def _patience(queue: Queue) -> int:
    """The more a run has to lose, the longer it waits for errors to pass."""
    return max(SPELL_SECONDS, queue.spell_began // SPELL_PARTS)


def _retry(training: Training, count: int) -> list[int]:
    queue = training.queue
    taken, queue.postponed = queue.postponed[:count], queue.postponed[count:]
    if taken:
        queue.retried, queue.retries = tuple(taken), min(queue.retries + 1, MOST_POSTPONINGS)
        queue.retry_step = training.step + POSTPONING**queue.retries
    return taken


def _settle(training: Training, batches: Collection[int]) -> None:
    """These leave the queue. If a retry has got rid of a batch, the next one is due at once."""
    queue = training.queue
    for batch in queue.failures.keys() & batches:
        del queue.failures[batch]
    if not set(queue.retried).isdisjoint(batches):
        queue.retried, queue.retries, queue.retry_step = (), 0, training.step


def count(training: Training, batches: Collection[int]) -> None:
    queue = training.queue
    training.counted += len(batches)
    queue.counted += len(batches)
    queue.failed_since_step, queue.next_at_step = 0, queue.next
    if not queue.spell.isdisjoint(batches):
        # A batch has recovered, so these errors were no fault of the batches.
        queue.failures = {batch: times for batch, times in queue.failures.items() if batch not in queue.spell}
    queue.spell, queue.spell_seconds = set(), 0
    _settle(training, batches)


def hasten(state: State) -> None:
    """Missing batches are dealt again at once, since their data may be back."""
    queue = state.training.queue
    if state.revision >= 2 and any(batch not in queue.failures for batch in queue.postponed):
        queue.retry_step = min(queue.retry_step, state.training.step)


def hasten_near_the_end(run: Run, state: State) -> None:
    """Call this after each step. A run by steps retries whenever its remaining steps have halved."""
    remaining = run.steps - state.training.step
    if not run.rules.workload.total_batches and remaining > 0 and remaining.bit_count() == 1:
        hasten(state)


def give_back(training: Training, batches: Sequence[int]) -> None:
    training.queue.returned[:0] = batches


def postpone(draft: Draft, batch: int, *, failed: bool) -> None:
    """A missing batch is never given up, since an outage or a hostile source could be the cause."""
    training, queue = draft.state.training, draft.state.training.queue
    is_repeat = batch in queue.spell
    if failed:
        if not queue.spell:
            queue.spell_began = draft.state.clock
        queue.spell.add(batch)
        queue.spell_seconds = draft.state.clock - queue.spell_began
        queue.failed_since_step += batch not in queue.failures
        queue.failures[batch] = queue.failures.get(batch, 0) + 1
    if failed and queue.failures[batch] == FAILURES_TO_REPEAT:
        queue.returned.append(batch)
        return
    # The batch may be sound if the errors could still pass, or if the task fails on every batch.
    may_pass = is_repeat and queue.spell_seconds < min(_patience(queue), HOUR_SECONDS)
    may_be_sound = may_pass or queue.failed_since_step >= backlog_limit(draft.rules)
    if not failed or may_be_sound or queue.failures[batch] < FAILURES_TO_GIVE_UP:
        queue.postponed.append(batch)
        queue.retry_step = max(queue.retry_step, training.step + 1)
        return
    _settle(training, [batch])
    queue.left_out += 1
    if len(queue.first_left_out) < NAMED_LEFT_OUT:
        queue.first_left_out.append(batch)
    draft.events.append(LeftOut(batch))


def is_hopeless(draft: Draft) -> bool:
    """Whether the task has failed on batch after batch, for longer than a passing spell."""
    queue = draft.state.training.queue
    return queue.failed_since_step >= backlog_limit(draft.rules) and queue.spell_seconds >= _patience(queue)


def is_used_up(draft: Draft) -> bool:
    """Whether a run that ends by its batches has none left to deal. Ask this only between tries."""
    queue = draft.state.training.queue
    return 0 < draft.rules.workload.total_batches <= queue.next and not (queue.returned or queue.postponed)
