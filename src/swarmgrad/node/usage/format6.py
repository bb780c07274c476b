"""Fills in a `Usage` from a ledger of run format 6, which does not record what became of each batch.

Its state says which batches have been dealt, which of those still wait, and how many have counted. Whatever
was dealt, waits no longer and has not counted was dropped. Only a peer that has tried a batch
knows that the task fails on it.
"""

from collections.abc import Iterable
from math import ceil

import numpy as np
from msgspec.structs import replace

from swarmgrad.node.home import Home
from swarmgrad.node.usage.failures import Failures, read_failures
from swarmgrad.node.usage.record import Usage
from swarmgrad.protocol.jobs import Contribute, Contribution
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state import batches
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import credit, gradients
from swarmgrad.protocol.rules.trials.claims import Failure
from swarmgrad.protocol.types.run import Dataset, Run

NAMED_FAILURES = 100


class OwnFailures:
    """Keeps a running peer's record of failed batches."""

    def __init__(self, home: Home) -> None:
        self._home, self._record = home, Failures()

    def observe(self, job: object, result: object) -> None:
        """Only its own batches count, and a lack of memory or a broken device says nothing about those."""
        if not isinstance(job, Contribute):
            return
        record = self._record_for(job.view)
        before = list(record.listed), record.unlisted
        if isinstance(result, Failure) and not result.by_machine:
            record.add(_batches_of(job), result.reason)
        elif isinstance(result, Contribution) and record.listed:
            record.clear(_batches_of(job))
        if (record.listed, record.unlisted) != before:
            record.save(self._home)

    def usage(self, view: View) -> Usage:
        return _usage(view, self._record_for(view), view.run.steps)

    def _record_for(self, view: View) -> Failures:
        if self._record.data_id != (data_id := _data_id(view)):
            self._record = read_failures([self._home], data_id)
        return self._record


def usage_of(view: View, homes: Iterable[Home], last_step: int | None = None) -> Usage:
    """With the failures that the peers in `homes` have met. `local` may choose another `last_step`."""
    return _usage(view, read_failures(homes, _data_id(view)), last_step or view.run.steps)


def _data_id(view: View) -> str:
    return f"{view.domain.run_id.hex()} {view.run.epochs_since}"


def _batches_of(job: Contribute) -> list[int]:
    """Without a dataset, only its seed names a batch."""
    seeds, dataset = gradients.due(job.view, job.peer, b"").batch_seeds, job.view.run.task.dataset
    return [dataset.batch(seed).number if dataset else int.from_bytes(seed[:7]) for seed in seeds]


def _usage(view: View, failures: Failures, last_step: int) -> Usage:
    run, state, failed = view.run, view.state, failures.listed
    usage = Usage(ended=state.training.step >= last_step, allowed=run.rules.max_left_out or 0)
    numbers: list[int] = []
    if dataset := run.task.dataset:
        usage = _with_amounts(usage, view, dataset)
        if failed and usage.dropped == 0:  # Another peer has computed those that wait no longer.
            waiting = set(batches.waiting(state).tolist())
            failed = [failure for failure in failed if failure.batches & waiting]
        numbers = sorted(min(failure.batches) for failure in failed if len(failure.batches) == 1)
    return replace(
        usage,
        failed=len(failed) + failures.unlisted,
        failed_numbers=tuple(numbers[:NAMED_FAILURES]),
        first_error=failed[0].error if failed else "",
    )


def _with_amounts(usage: Usage, view: View, dataset: Dataset) -> Usage:
    run, state = view.run, view.state
    drawn = _drawn(run, dataset, state)
    if run.epochs_since > run.start:
        # Credit goes on across an amendment of the data, which also cannot name its epochs.
        return replace(usage, epoch=dataset.batches, used=drawn, dropped=None)
    first = ledger.first_state(run.founded, view.domain.run_id) if run.origin else None
    drawn_here = drawn - (_drawn(run, dataset, first) if first else 0)
    counted_here = _counted(run, state) - (_counted(run, first) if first else 0)
    dropped = max(0.0, round(drawn_here - counted_here, 3))
    usage = replace(usage, epoch=dataset.batches, used=round(drawn - dropped, 3), dropped=dropped)
    if not (epochs := run.task.epochs) or run.steps < run.founded.steps:  # The organizer has cut it short.
        return usage
    wanted = ceil(round(epochs * dataset.batches, 6))
    short, passed_over = max(0, wanted - drawn), _passed_over(run, dataset, state, int(epochs))
    # Batches that were passed over wait among those of the next epoch, which may all be drawn first.
    to_draw = short if short >= passed_over else len(batches.waiting(state))
    step = state.training.step
    needed = step + ceil(to_draw * (step - run.start) / drawn_here) if drawn_here > 0 and to_draw else 0
    unit = run.task.local_steps if run.task.counts_gradients else 1
    return replace(
        usage,
        wanted=wanted,
        unreached=max(short, passed_over),
        steps_needed=needed * unit * (needed > run.steps),
    )


def _counted(run: Run, state: State) -> float:
    earned = credit.batches(state.training.credit, len(state.membership.members))
    return float(earned.sum()) / run.task.local_steps


def _drawn(run: Run, dataset: Dataset, state: State) -> int:
    """How many batches have been dealt and wait no longer."""
    size, last = 1 << dataset.shard_level, dataset.shards - 1
    last_dealt = int(batches.times_dealt(run, dataset, state.training.dealt, np.array([last]))[0])
    dealt = state.training.dealt * size - last_dealt * (dataset.shards * size - dataset.batches)
    return dealt - len(batches.waiting(state))


def _passed_over(run: Run, dataset: Dataset, state: State, epochs: int) -> int:
    """How many batches of the first `epochs` still wait, although a later epoch may have begun."""
    if state.training.dealt < epochs * dataset.shards or not epochs:
        return 0
    numbers, copies = np.unique(batches.waiting(state).astype(np.int64), return_counts=True)
    drawn = batches.times_dealt(run, dataset, state.training.dealt, numbers >> dataset.shard_level) - copies
    return int(np.maximum(epochs - drawn, 0).sum())
