"""What an organizer could change, so that the swarm is worth more."""

from collections.abc import Iterator
from dataclasses import replace

from msgspec import structs

from swarmgrad.node.setup.choice import SCRIPT_BATCHES, best_rounds
from swarmgrad.node.setup.forecast import Forecast
from swarmgrad.node.setup.workload import FEWEST_STEPS
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.types.run import Workload
from swarmgrad.tasks.registry import is_from_scratch

LEAST_GAIN = 1.1
"""A change that gains less is not worth naming."""


def remedies(forecast: Forecast, steps: int, precision: Precision) -> list[tuple[float, str]]:
    """Each change that would pay by itself, with the worth that it would bring. The best come first."""
    length = forecast.task.local_steps
    found = [(changed.worth(length, steps, precision), name) for changed, name in _changes(forecast)]
    unsized = replace(forecast, step_batches=0, job_batches=0)
    if length == 1 and is_from_scratch(forecast.task) and (rounds := best_rounds(unsized, steps)):
        change = f"with local_steps = {rounds.length} under [task], and any `steps` divided by that"
        found.append((rounds.worth, change))
    worth = forecast.worth(length, steps, precision)
    if forecast.task.script_optimizer and forecast.step_batches == SCRIPT_BATCHES:
        change = f"with step_batches = {forecast.crews} under [rules], and batch_size divided by that"
        found.append((worth * _gain_of_sharing(forecast, precision), change))
    return sorted((each for each in found if each[0] >= LEAST_GAIN * worth), reverse=True)


def _gain_of_sharing(given: Forecast, precision: Precision) -> float:
    """If the crews share a script's batch, the run learns the same, and only its steps get shorter."""
    part = structs.replace(given.expected, gradient_seconds=(given.gradient_seconds or 0) / given.crews)
    shared, length = replace(given, expected=part, step_batches=given.crews), given.task.local_steps
    return given.step_seconds(length, precision) / shared.step_seconds(length, precision)


def _changes(given: Forecast) -> Iterator[tuple[Forecast, str]]:
    expected, seconds = given.expected, given.gradient_seconds or 0
    # A script's step keeps its size, however many crews there are.
    # So does that of a run whose epochs are too short for larger ones.
    is_short = 0 < given.rules.workload.total_batches < 2 * FEWEST_STEPS * given.step_batches
    keeps_size = given.task.script_optimizer or is_short
    resized = given if keeps_size else replace(given, step_batches=0, job_batches=0)
    unchecked = structs.replace(given.rules, least_signers=1)
    if (trusting := replace(resized, rules=unchecked)).crews > given.crews:
        yield trusting, "with least_signers = 1 under [rules], which notices no faulty machine"
    if given.step_batches > given.crews:
        yield replace(given, step_batches=given.crews), f"with step_batches = {given.crews} under [rules]"
    more = 4 * given.peers
    yield replace(resized, expected=structs.replace(expected, peers=more)), f"with {more:,} peers"
    links = structs.replace(expected, upload_mbit=10 * given.mbit)
    yield replace(given, expected=links), f"with uplinks of {links.upload_mbit:g} Mbit/s"
    links = structs.replace(expected, round_trip_ms=100 * given.round_trip_seconds)
    yield replace(given, expected=links), f"with round trips of {links.round_trip_ms:g} ms"
    longer = structs.replace(expected, gradient_seconds=4 * seconds)
    yield replace(given, expected=longer), "with a batch or a model that takes four times as long"


def advice_on_script(workload: Workload, crews: int) -> str:
    """For a run that ends after its script's own epochs."""
    if (batches := workload.step_batches) > SCRIPT_BATCHES:
        return (
            f"The script's loop takes {batches:,} times as many steps, so this run may learn far less, "
            f"unless you have divided the script's batch_size by {batches:,}."
        )
    if crews > batches:
        return (
            f"A step has one batch, as in the script, so only one of {crews:,} crews has work. To share it, "
            f"divide the script's batch_size by a number up to {crews:,}, and give that as step_batches."
        )
    return ""
