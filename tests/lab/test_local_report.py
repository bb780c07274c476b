"""The report's arithmetic and checks, on events whose right answers are known."""

import pytest

from swarmgrad.lab.local.chronicle import Chronicle, Turnout
from swarmgrad.lab.local.report import build_report
from swarmgrad.lab.local.watch import Tail, Trace
from swarmgrad.protocol.types.bitmap import pack


def live(trace, number, steps, started=0.0, state_hash="aa"):
    """A process that applies step s at time 2s, and has spent a long start-up."""
    trace.take(number, {"event": "started", "time": started})
    for step in steps:
        counters = {"cpu_seconds": 100 + 3 * step, "task_cpu_seconds": step, "uploaded_bytes": 50 * step}
        gauges = {"gradients": 3, "links": 3, "peak_memory_bytes": 1, "state_hash": state_hash}
        trace.take(number, {"event": "applied", "step": step, "time": 2.0 * step, **counters, **gauges})


def chronicle(*steps, peers=4, **rest):
    records = [Turnout(pack(range(peers)), b"", [pack(used) for used in slices]) for slices in steps]
    return Chronicle([bytes([peer]) for peer in range(peers)], records, **rest)


def test_a_gradient_counts_by_its_slices_and_its_effort():
    trace = Trace({3})
    for number in range(4):
        live(trace, number, [1, 2, 3])
    trace.take(1, {"event": "computed", "step": 2, "effort": 2, "time": 6.0})
    trace.take(2, {"event": "abstained", "step": 3, "time": 6.0})
    everyone = [0, 1, 2, 3]
    report = build_report(trace, chronicle([everyone] * 2, [everyone, [0, 1]], [[0, 3]] * 2), {}, 0)
    assert report["honest_gradients"] == [3, 1 + 0.25 + 0.5, 1]
    assert report["honest_share"] == 5.75 / 8
    assert report["goodput"] == 2.75 / 4
    assert report["peer_shares"] == pytest.approx({0: 1, 1: 1.25 / 3, 2: 0.75})
    assert (report["cpu_seconds_per_peer_step"], report["upload_bytes_per_peer_step"]) == (2, 50)
    assert (report["step_seconds"], report["unbanned_attackers"]) == ([2, 2], [1, 1, 1])


def test_a_dead_peer_owes_nothing_and_a_stop_is_no_step():
    trace = Trace(())
    live(trace, 0, [1, 2])
    live(trace, 1, [1])
    live(trace, 0, [3, 4], started=5.0)
    report = build_report(trace, chronicle([[0, 1]], [[0]], [[0]], [[0]], peers=2), {}, 0)
    assert report["step_seconds"] == [2, 2]
    assert report["peer_shares"] == {0: 1, 1: 0.5}


def test_broken_promises_are_found():
    trace = Trace({3})
    live(trace, 0, [1, 2])
    live(trace, 1, [1], state_hash="bb")
    live(trace, 3, [1], state_hash="cc")
    trace.take(0, {"event": "resumed", "step": 1, "time": 9.0})
    report = build_report(trace, chronicle([[0]], peers=5, banned={3: 1, 4: 1}), {7: bytes([4])}, 0)
    assert report["banned"] == [3, 7]
    assert report["violations"] == [
        "peers 0 and 1 have different hashes at step 1",
        "peer 0 resumed at step 1 after applying 2",
        "honest peer 7 was banned",
        "step 2 was applied, but the ledgers end at 1",
    ]


def test_a_tail_waits_for_whole_lines_and_follows_a_rotation(tmp_path):
    path = tmp_path / "events.jsonl"
    tail = Tail(path)
    assert tail.read() == []
    path.write_text('{"n": 1}\n{"n"')
    assert tail.read() == [{"n": 1}]
    with path.open("a") as file:
        file.write(": 2}\n")
    path.rename(tmp_path / "events.jsonl.1")
    path.write_text('{"n": 3}\n')
    assert tail.read() == [{"n": 2}, {"n": 3}]
    assert Tail(path).read() == [{"n": 1}, {"n": 2}, {"n": 3}]
