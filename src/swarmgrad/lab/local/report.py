"""report.json: how a run went, from its peers' events and one peer's ledger."""

from collections import Counter
from collections.abc import Callable, Collection, Sequence, Set
from math import inf
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from swarmgrad.lab.local.chronicle import UNKNOWN, Chronicle, Turnout
from swarmgrad.lab.local.watch import Trace
from swarmgrad.node.events import Event
from swarmgrad.node.storage.files import write_durably
from swarmgrad.protocol.quorums import most_hostile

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


def _spans(trace: Trace) -> list[tuple[int, Event, Event]]:
    """The first and the last step of each honest process. Counting between them leaves its start-up out."""
    return [
        (number, life.first_applied, life.last_applied)
        for number, lives in trace.lives.items()
        for life in lives
        if life.first_applied and life.last_applied
    ]


def _per_peer_step(trace: Trace, counter: Callable[[Event], float]) -> float | None:
    """The mean growth of a counter."""
    spans = _spans(trace)
    total = sum(counter(last) - counter(first) for _, first, last in spans)
    return _ratio(total, sum(last["step"] - first["step"] for _, first, last in spans))


def _was_running(trace: Trace, number: int, step: int) -> bool:
    now, before = trace.steps.get(step), trace.steps.get(step - 1)
    return any(
        (now is None or life.started <= now.time) and (before is None or before.time <= life.last_heard)
        for life in trace.lives.get(number, ())
    )


def _shares(trace: Trace, chronicle: Chronicle, numbers: Sequence[int]) -> tuple[Counter[int], Counter[int]]:
    """For each honest peer, the batches that counted and the batches that it was dealt while it ran."""
    used, dealt = Counter[int](), Counter[int]()
    for step, record in enumerate(chronicle.steps, 1):
        for deal in record.deals:
            for peer in deal.crew:
                number = numbers[peer]
                if number not in trace.attackers and (
                    peer in deal.signers or _was_running(trace, number, step)
                ):
                    used[number] += deal.batches * bool(deal.signers)
                    dealt[number] += deal.batches
    return used, dealt


def _true_batches(record: Turnout, honest: Set[int]) -> int:
    """A result is known to be true if an honest peer is among those who certified it."""
    if any(map(honest.isdisjoint, record.slice_signers)):
        return 0
    return sum(deal.batches for deal in record.deals if not honest.isdisjoint(deal.signers))


def _useful_share(trace: Trace, shares: dict[int, float]) -> float | None:
    """Each honest process's time of training, less the share of it that no step used, over all its time."""
    useful = whole = 0.0
    for number, first, last in _spans(trace):
        useful += (last["training_seconds"] - first["training_seconds"]) * shares.get(number, 0)
        whole += last["time"] - first["time"]
    return _ratio(useful, whole)


def _goodput(trace: Trace, per_step: Sequence[float], durations: dict[int, float]) -> float | None:
    if not durations and 1 in trace.steps:
        # A run of one step has only its start to be timed from.
        durations = {
            1: trace.steps[1].time - min(lives[0].started for lives in trace.lives.values() if lives)
        }
    timed = [step for step in durations if step <= len(per_step)]
    return _ratio(sum(per_step[step - 1] for step in timed), sum(durations[step] for step in timed))


def _violations(
    trace: Trace, chronicle: Chronicle, banned: Collection[int], captured: list[int]
) -> list[str]:
    found = [f"honest peer {number} was banned" for number in banned if number not in trace.attackers]
    if captured and len(trace.attackers) <= most_hostile(len(chronicle.keys)):
        found.append(f"step {captured[0]} holds a result that only attackers have signed")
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
    used, dealt = _shares(trace, chronicle, numbers)
    shares = {number: used[number] / dealt[number] for number in sorted(dealt)}
    honest = {peer for peer, number in enumerate(numbers) if number not in trace.attackers}
    per_step = [_true_batches(record, honest) for record in chronicle.steps]
    at_work = [
        len(honest.intersection(peer for deal in record.deals for peer in deal.signers))
        for record in chronicle.steps
        if record != UNKNOWN
    ]
    captured = [
        step
        for step, record in enumerate(chronicle.steps, 1)
        if per_step[step - 1] < sum(deal.batches for deal in record.deals if deal.signers)
    ]
    banned = sorted(numbers[peer] for peer in {*chronicle.banned, *trace.banned} if peer < len(numbers))
    losses = sorted(trace.losses.items())
    marks = {mark: float(np.median(values)) for mark, values in trace.marks.items()}
    return {
        "format": FORMAT,
        "peers": len(numbers),
        "steps": len(chronicle.steps),
        "violations": _violations(trace, chronicle, banned, captured),
        "goodput": _goodput(trace, per_step, {step: durations[step] for step in durations.keys() - unread}),
        "useful_share": _useful_share(trace, shares),
        "honest_share": _ratio(used.total(), dealt.total()),
        "working_share": _ratio(sum(at_work), len(honest) * len(at_work)),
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
        "failed_tries": chronicle.failed_tries,
        "first_loss": losses[0][1] if losses else None,
        "last_loss": losses[-1][1] if losses else None,
        "first_metrics": trace.metrics.get(0, {}),
        "last_metrics": trace.metrics.get(len(chronicle.steps), {}),
        "attackers": sorted(trace.attackers),
        "banned": banned,
        "suspended": sorted(numbers[peer] for peer in chronicle.convicted),
        "banned_at_step": {numbers[peer]: step for peer, step in chronicle.banned.items()},
        "median_marks": dict(sorted(marks.items(), key=lambda item: item[1])),
        "step_seconds": seconds,
        "honest_gradients": per_step,
        "captured_steps": captured,
        "unbanned_attackers": [
            sum(chronicle.banned.get(number, inf) > step for number in trace.attackers)
            for step in range(1, len(chronicle.steps) + 1)
        ],
        "peer_shares": shares,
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
        attackers = set(report["attackers"])
        convicted, banned = (len(attackers & set(report[key])) for key in ("suspended", "banned"))
        lines.append(f"{convicted} of {len(attackers)} attackers convicted, {banned} banned")
    return "\n".join(lines)
