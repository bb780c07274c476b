"""The way of training that reaches a loss soonest, for a run whose organizer has left that open."""

import dataclasses
from bisect import bisect_left
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from swarmgrad.node.setup import capacity
from swarmgrad.node.setup.forecast import FEWEST_ROUNDS, UNCERTAINTY, Forecast
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.types.run import MAX_BATCH_BYTES
from swarmgrad.tasks.base import Machine
from swarmgrad.tasks.founding.arithmetic import may_be_exact
from swarmgrad.tasks.registry import founding_threads, is_from_scratch, least_floats, load_task
from swarmgrad.tasks.shards import regrouped
from swarmgrad.tasks.sources import count
from swarmgrad.terminal import stages

LONGEST_CHOSEN_ROUND = 128
"""It stays near what has been measured."""
FEWEST_JOINED_ROUNDS = 3
"""Batches that are so small that a step would have fewer rounds are left to single steps."""
ENOUGH = 0.95
"""A step gets the fewest rounds that keep this share of the worth, since further ones only use up data."""
SCRIPT_BATCHES = 1
"""A script's rate suits its own batch and its own number of steps, so by default the run keeps both.

Fewer steps undertrain it, and more passes over its data overfit (journal/bugs/script-loses-its-steps.md).
"""


class Rounds(NamedTuple):
    worth: float
    length: int
    batches: int
    """The rounds in a step."""


def best_rounds(forecast: Forecast, gradients: int) -> Rounds | None:
    """For a run of so many optimizer steps, unless single steps are about as good."""
    longest, joined = min(LONGEST_CHOSEN_ROUND, gradients // FEWEST_ROUNDS), forecast.with_joined_batches()
    if dataset := forecast.task.dataset:
        longest = min(longest, MAX_BATCH_BYTES // (forecast.joined * dataset.batch_bytes))
    too_few = forecast.joined > 1 and joined.step_batches < FEWEST_JOINED_ROUNDS
    if longest < 2 or too_few or not forecast.gradient_seconds:
        return None
    bits = Precision()

    def best_of(count: int) -> Rounds:
        sized = dataclasses.replace(joined, step_batches=count)
        return max(Rounds(sized.worth(n, gradients // n, bits), n, count) for n in range(2, longest + 1))

    best = most = best_of(joined.workload(2).step_batches)
    while not forecast.step_batches and best.batches > 1:
        if (fewer := best_of(best.batches * 3 // 4)).worth < ENOUGH * most.worth:
            break
        best = fewer
    return best if best.worth >= UNCERTAINTY * forecast.worth(1, gradients, bits) else None


def with_best_rounds(
    given: Forecast, shards: Path, gradients: int, report: Callable[[str], None], *, by_epochs: bool = False
) -> Forecast:
    """For a task that has none yet. Unless links are fast this builds the model, and may regroup the data.

    A run whose length is given `by_epochs` reads the same data in rounds as in single steps.
    """
    spec, fast = given.task, given.network != "internet" and not given.expected.names_links
    # A fine-tune, and a classifier with a long tail, learn worse in rounds than in PyTorch.
    if fast or not given.gradient_seconds or not (is_from_scratch(spec) or spec.name == "synthetic"):
        return given
    capacity.check_founders_memory(least_floats(spec))
    with stages() as tell:
        tell("choosing the length of a round")
        task = load_task(spec, Machine(Shelf(shards).path, founding_threads(spec)))
        best = best_rounds(dataclasses.replace(given, tensors=task.table()), gradients)
        if not (best and may_be_exact(spec, task)):
            return given
    chosen, length = dataclasses.replace(given.with_joined_batches(), step_batches=best.batches), best.length
    _explain_rounds(length, chosen, given, report)
    if not by_epochs and (needed := _gradients_to_match(gradients, given, chosen, length)) > gradients:
        report(f"Rounds read less data than single steps would. For the same loss, set steps = {needed}.")
    dataset = spec.dataset and regrouped(spec.dataset, shards, length * given.joined)
    spec = replace(chosen.task, local_steps=length, dataset=dataset, counts_gradients=True)
    return dataclasses.replace(chosen, task=spec)


def _explain_rounds(length: int, chosen: Forecast, given: Forecast, report: Callable[[str], None]) -> None:
    report(
        f"Single steps would reach a loss later, so peers will take {length} of this file's steps "
        "for each exchange. To overrule that, set local_steps under [task]."
    )
    larger = f", each on {given.joined} of this file's batches at a time" * (given.joined > 1)
    report(f"A step will have {count(chosen.step_batches, 'such round')}{larger}.")


def _gradients_to_match(gradients: int, single: Forecast, rounds: Forecast, length: int) -> int:
    """How many of the file's steps teach as much in rounds as `gradients` of them would in single steps."""
    goal = single.taught(1, gradients) / single.joined
    return length * bisect_left(range(1 << 40), goal, 1, key=lambda steps: rounds.taught(length, steps))
