"""report.json: how a run went, from its peers' events and one peer's ledger."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from swarmgrad.lab.local.chronicle import UNKNOWN, Chronicle
from swarmgrad.lab.local.watch import Trace
from swarmgrad.node.events import Event
from swarmgrad.node.storage.files import write_durably
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.run import FULL_EFFORT

FORMAT = 1
Report = dict[str, Any]


def _ratio(part: float, whole: float) -> float | None:
    return part / whole if whole else None


def _percentile(values: Sequence[float], percent: int) -> float | None:
    return float(np.percentile(values, percent)) if len(values) else None


def _durations(trace: Trace) -> dict[int, float]:
    """Each step's time. A stop of the whole swarm, which no process lived through, is left out."""
    lives = [life for lives in trace.lives.values() for life in lives if life.last_applied]
    return {
        step: now.time - before.time
        for step, now in sorted(trace.steps.items())
        if (before := trace.steps.get(step - 1))
        and any(life.started <= before.time and now.time <= life.last_heard for life in lives)
    }


def _per_peer_step(trace: Trace, counter: Callable[[Event], float]) -> float | None:
    """The mean growth of a counter. Counting from a process's first step leaves its start-up out."""
    spans = [
        (life.first_applied, life.last_applied)
        for lives in trace.lives.values()
        for life in lives
        if life.first_applied and life.last_applied
    ]
    total = sum(counter(last) - counter(first) for first, last in spans)
    return _ratio(total, sum(last["step"] - first["step"] for first, last in spans))


def _was_running(trace: Trace, number: int, step: int) -> bool:
    now, before = trace.steps.get(step), trace.steps.get(step - 1)
    return any(
        (now is None or life.started <= now.time) and (before is None or before.time <= life.last_heard)
        for life in trace.lives.get(number, ())
    )


def _gradients(
    trace: Trace, chronicle: Chronicle, numbers: Sequence[int]
) -> tuple[list[float], dict[int, float], Counter[int]]:
    """Honest gradients used at each step, and for each honest peer how many were used and were due."""
    per_step: list[float] = []
    used: defaultdict[int, float] = defaultdict(float)
    due: Counter[int] = Counter()
    for step, record in enumerate(chronicle.steps, 1):
        slices = Counter(peer for members in record.contributors for peer in bitmap.unpack(members))
        per_step.append(0.0)
        for peer in set(bitmap.unpack(record.seated)) - set(bitmap.unpack(record.banned)):
            number = numbers[peer]
            effort = trace.efforts.get((number, step), FULL_EFFORT)
            if number not in trace.attackers and (slices[peer] or _was_running(trace, number, step)):
                share = slices[peer] / len(record.contributors) * effort / FULL_EFFORT
                whole = share if record.batches is None else record.batches.get(peer, 0)
                per_step[-1] += whole
                used[number] += share
                due[number] += effort > 0
    return per_step, used, +due


def _goodput(trace: Trace, per_step: Sequence[float], durations: dict[int, float]) -> float | None:
    if not durations and 1 in trace.steps:
        # A run of one step has only its start to be timed from.
        durations = {
            1: trace.steps[1].time - min(lives[0].started for lives in trace.lives.values() if lives)
        }
    timed = [step for step in durations if step <= len(per_step)]
    return _ratio(sum(per_step[step - 1] for step in timed), sum(durations[step] for step in timed))


def _violations(trace: Trace, chronicle: Chronicle, banned: Collection[int]) -> list[str]:
    found = [f"honest peer {number} was banned" for number in banned if number not in trace.attackers]
    if trace.last_step > len(chronicle.steps):
        found.append(f"step {trace.last_step} was applied, but the ledgers end at {len(chronicle.steps)}")
    return [*trace.violations.values(), *found]


def build_report(
    trace: Trace, chronicle: Chronicle, keys: dict[int, bytes], startup_seconds: float
) -> Report:
    """`keys` holds the keys of the peers that joined later, by number. A founder's id is its number."""
    by_key = {key: number for number, key in keys.items()}
    numbers = [by_key.get(key, peer) for peer, key in enumerate(chronicle.keys)]
    durations = _durations(trace)
    seconds = list(durations.values())
    unread = {step for step, record in enumerate(chronicle.steps, 1) if record == UNKNOWN}
    per_step, used, due = _gradients(trace, chronicle, numbers)
    banned = sorted(numbers[peer] for peer in {*chronicle.banned, *trace.banned} if peer < len(numbers))
    losses = sorted(trace.losses.items())
    marks = {mark: float(np.median(values)) for mark, values in trace.marks.items()}
    return {
        "format": FORMAT,
        "peers": len(numbers),
        "steps": len(chronicle.steps),
        "violations": _violations(trace, chronicle, banned),
        "goodput": _goodput(trace, per_step, {step: durations[step] for step in durations.keys() - unread}),
        "honest_share": _ratio(sum(used.values()), due.total()),
        "median_step_seconds": _percentile(seconds, 50),
        "p99_step_seconds": _percentile(seconds, 99),
        "startup_seconds": startup_seconds,
        "cpu_seconds_per_peer_step": _per_peer_step(
            trace, lambda e: e["cpu_seconds"] - e["task_cpu_seconds"]
        ),
        "task_cpu_seconds_per_peer_step": _per_peer_step(trace, lambda event: event["task_cpu_seconds"]),
        "upload_bytes_per_peer_step": _per_peer_step(trace, lambda event: event["uploaded_bytes"]),
        "peak_memory_bytes": trace.memory_bytes,
        "max_links": max(trace.links, default=0),
        "median_links": _percentile(trace.links, 50),
        "late_rounds": chronicle.late_rounds,
        "first_loss": losses[0][1] if losses else None,
        "last_loss": losses[-1][1] if losses else None,
        "first_metrics": trace.metrics.get(0, {}),
        "last_metrics": trace.metrics.get(len(chronicle.steps), {}),
        "attackers": sorted(trace.attackers),
        "banned": banned,
        "suspended": sorted(numbers[peer] for peer in chronicle.suspended),
        "banned_at_step": {numbers[peer]: step for peer, step in chronicle.banned.items()},
        "median_marks": dict(sorted(marks.items(), key=lambda item: item[1])),
        "step_seconds": seconds,
        "honest_gradients": per_step,
        "unbanned_attackers": [
            sum(not bitmap.contains(record.banned, number) for number in trace.attackers)
            for record in chronicle.steps
        ],
        "peer_shares": {number: used[number] / due[number] for number in sorted(due)},
        "losses": losses,
    }


def write_report(path: Path, report: Report) -> None:
    """One key a line, so that the long lists do not bury the summary."""
    lines = [
        b"  %b: %b" % (msgspec.json.encode(key), msgspec.json.encode(value)) for key, value in report.items()
    ]
    write_durably(path, b"{\n%b\n}\n" % b",\n".join(lines))


def summary(report: Report) -> str:
    def shown(key: str, form: str, scale: float = 1, table: Report = report) -> str:
        return "unknown" if table.get(key) is None else format(table[key] * scale, form)

    cpu, sent = (
        shown("cpu_seconds_per_peer_step", ".1f", 1e3),
        shown("upload_bytes_per_peer_step", ".2f", 1e-6),
    )
    step, goodput = shown("median_step_seconds", ".3f"), shown("goodput", ".1f")
    first, last = report["first_metrics"], report["last_metrics"]
    lines = [
        f"{report['steps']} steps, held-out loss {shown('first_loss', '.4g')} -> {shown('last_loss', '.4g')}",
        *(f"{name} {shown(name, '.4g', 1, first)} -> {shown(name, '.4g', 1, last)}" for name in last),
        f"median step {step} s, goodput {goodput}/s, {shown('honest_share', '.1%')} of honest gradients used",
        f"per peer and step: {cpu} ms of CPU besides gradients, {sent} MB sent",
    ]
    if report["attackers"]:
        caught = set(report["attackers"]) & set(report["banned"])
        lines.append(f"{len(caught)} of {len(report['attackers'])} attackers banned")
    return "\n".join(lines)
