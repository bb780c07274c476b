"""What a run will cost a volunteer, as far as the run file tells."""

from collections.abc import Iterator

from swarmgrad.node.breaks import hours_per_day
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup.capacity import (
    amount,
    first_download,
    least_disk,
    stock_bytes,
    whole_memory,
    written_bytes,
)
from swarmgrad.node.setup.forecast import Expectation, Forecast
from swarmgrad.node.setup.task_memory import activation_bytes, frozen_bytes
from swarmgrad.node.setup.workload import expected_peers
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import CENTERED_CLIPPING
from swarmgrad.protocol.types.run import Run
from swarmgrad.terminal import duration

LABEL_CHARACTERS = 100


def costs(run: Run, settings: Settings) -> Iterator[tuple[str, str]]:
    task, steps = run.task, run.steps - run.start
    yield "Run", repr(run.name[:LABEL_CHARACTERS])
    kind = f"{task.name} {task.options.get('model', '') if task.name == 'hf' else ''}".strip()
    yield "Model", f"{kind[:LABEL_CHARACTERS]}, with {run.calibration.trainable:,} parameters to train"
    if run.rules.aggregation != CENTERED_CLIPPING:
        yield "Rule", f"{run.rules.aggregation[:LABEL_CHARACTERS]}, in place of centered clipping"
    if task.shards or task.dataset:
        kept = "all" if settings.archive else f"up to {amount(settings.data_bytes or 0)}"
        yield "Data", f"{amount(task.disk_bytes)}, of which this peer keeps {kept}"
    least, most = least_disk(run, settings), settings.disk_limit
    yield (
        "Disk",
        f"at least {amount(least)}, and " + ("no limit" if settings.archive else f"up to {amount(most)}"),
    )
    seconds = min(3600 * hours_per_day(settings), steps * run.step_seconds)
    period = "a day" if seconds < steps * run.step_seconds else "all"
    yield "Writes", _writes(run, settings, seconds, period)
    yield "Memory", whole_memory(run, settings)
    if settings.device != "cpu":
        held = (4 if task.has_rounds else 8) * run.calibration.floats + frozen_bytes(task)
        more = f"about {amount(size)}" if (size := activation_bytes(task)) else "more"
        yield "GPU", f"at least {amount(held)}, and {more} for activations"
    first = f"up to {amount(first_download(run, settings))} at the start, for the model and data"
    if not run.step_seconds:
        yield "Download", first
    else:
        forecast = Forecast.of(run, Expectation(expected_peers(run)), "internet")
        sent = _sent(forecast.upload_bytes(task.local_steps, run.precision), run, settings, seconds)
        traffic = f"about {amount(sent)} in {period}" if sent else "only small messages"
        yield "Download", f"{first}, and then {'at most ' * settings.watching}{traffic}"
        if not settings.watching:
            yield "Upload", f"{traffic}, and whatever newcomers fetch from this peer"
        if forecast.crews == 1:  # It sends little, but a second crew must exchange the gradients with it.
            codec = Codec(forecast.floats, 1, run.precision)
            busy = amount(_sent(codec.size("input") + codec.size("slice"), run, settings, seconds))
            yield "Traffic", f"about {busy} each way in {period}, if more than {forecast.peers} members come"
        yield (
            "Duration",
            f"about {duration(steps * run.step_seconds)} for {steps:,} steps, if the organizer is right",
        )
        yield from () if settings.watching else _too_slow(run, settings)


def _sent(in_a_step: int, run: Run, settings: Settings, seconds: float) -> float:
    """The bytes in so many seconds, within the volunteer's own limits."""
    rate = in_a_step / run.step_seconds
    sent = min(rate, 125_000 * (settings.upload_mbit or rate)) * seconds
    return min(sent, settings.monthly_upload_bytes or sent)


def _writes(run: Run, settings: Settings, seconds: float, period: str) -> str:
    each, once = written_bytes(run, settings), stock_bytes(run, settings) + run.task.folder_bytes
    first = f", after {amount(once)} at the start" if once else ""
    if not run.step_seconds:
        daily = amount(each * 3600 * hours_per_day(settings))
        return f"about {amount(each)} to the disk in a step, or {daily} in a day at a step a second{first}"
    written = each * seconds / run.step_seconds
    if period == "all":
        return f"about {amount(once + written)} to the disk in all"
    return f"about {amount(written)} to the disk in a day{first}"


def _too_slow(run: Run, settings: Settings) -> Iterator[tuple[str, str]]:
    """A warning for a volunteer whose device is slower than the organizer has planned for.

    The formula has been up to ten times too hopeful, so it can show only that a device is too slow.
    """
    on_cpu, task = settings.device == "cpu", run.task
    own = Forecast.of(run, Expectation(device="cpu" if on_cpu else "gpu"), "internet")
    if own.computing_seconds(task.local_steps) / (settings.threads if on_cpu else 1) > run.step_seconds:
        work = f"a {'round' if task.has_rounds else 'gradient'} will probably take longer here"
        advice = ": use --device cuda or more --threads" * on_cpu
        yield "Speed", f"{work} than the {duration(run.step_seconds)} planned for a step{advice}"
