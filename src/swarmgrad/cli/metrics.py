"""An overview as Prometheus metrics. The number of series does not grow with the swarm."""

from collections import Counter
from collections.abc import Iterator, Mapping
from typing import get_args

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, InfoMetricFamily, Metric
from prometheus_client.registry import Collector

from swarmgrad.node.overview.report import Condition, Overview, Standing
from swarmgrad.terminal import inert

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"


def _gauge(name: str, meaning: str, value: float | None) -> Metric:
    """One whose value is not known yet has no sample."""
    return GaugeMetricFamily(f"swarmgrad_{name}", meaning, value)


def _labelled(name: str, meaning: str, label: str, values: Mapping[str, float]) -> Metric:
    family = GaugeMetricFamily(f"swarmgrad_{name}", meaning, labels=[label])
    for key, value in values.items():
        family.add_metric([inert(key)], value)
    return family


class _Collector(Collector):
    def __init__(self, overview: Overview) -> None:
        self._overview = overview

    def collect(self) -> Iterator[Metric]:
        seen = self._overview
        labels = {"name": inert(seen.name), "id": seen.run_id, "task": inert(seen.task)}
        yield InfoMetricFamily("swarmgrad_run", "The run that this peer belongs to.", labels)
        yield _gauge("running", "Whether the peer's process runs.", seen.running)
        conditions = {name: name == seen.condition for name in get_args(Condition)}
        yield _labelled("condition", "1 for what the peer is doing.", "condition", conditions)
        yield _gauge("step", "The last committed step.", seen.step)
        yield _gauge("planned_steps", "The run's last step.", seen.steps)
        yield _gauge("height", "Blocks in the ledger.", seen.height)
        yield _gauge("last_commit_timestamp_seconds", "When the last block came.", seen.last_commit_time)
        yield _gauge("loss", "The latest loss on held-out data.", seen.loss)
        latest = {name: points[-1][1] for name, points in seen.metrics.items()}
        yield _labelled("metric", "The task's other figures on held-out data.", "name", latest)
        yield _gauge("step_seconds", "The mean time of the last few steps.", seen.step_seconds)
        yield _labelled("phase_seconds", "Where that time goes.", "phase", seen.phases)
        crews = seen.crews
        yield _gauge("crews", "The crews of the present step.", crews.count)
        yield _gauge("smallest_crew", "The members of the smallest one.", crews.smallest)
        yield _gauge("full_step_batches", "The batches of a full step.", crews.full_step)
        yield _gauge("counted_batches", "The batches that counted in the last step.", crews.last_step)
        yield _gauge("counted_share", "Of a full step, in the last few steps.", crews.counted_share)
        yield _gauge("failed_tries", "Attempts at the next step that have failed.", crews.failed_tries)
        yield _gauge("left_out_batches", "Batches that the run has left out.", seen.usage.left_out)
        yield _gauge("quorum", "Voters needed to commit a block.", seen.quorum)
        counts = Counter(row.standing for row in seen.peers)
        standings = {name: counts[name] for name in get_args(Standing)}
        yield _labelled("peers", "Members of the run.", "standing", standings)
        suspended = sum(row.suspended for row in seen.peers)
        yield _gauge("suspended_peers", "Members that may not train, after a wrong result.", suspended)
        if seen.running and (used := seen.resources):
            yield _gauge("radius", "The clipping radius for the whole vector.", used.radius)
            yield _gauge("links", "The peer's open links.", used.links)
            yield _gauge("memory_bytes", "The peer's resident memory.", used.memory_bytes)
            yield CounterMetricFamily("swarmgrad_uploaded_bytes", "Sent by the peer.", used.uploaded_bytes)
            yield CounterMetricFamily("swarmgrad_cpu_seconds", "Spent by the peer.", used.cpu_seconds)


def exposition(overview: Overview) -> bytes:
    return generate_latest(_Collector(overview))
