"""The report's arithmetic and checks, on events whose right answers are known."""

import pytest

from swarmgrad.lab.local.chronicle import Chronicle, Deal, Turnout
from swarmgrad.lab.local.report import build_report
from swarmgrad.lab.local.watch import Tail, Trace


def live(trace, number, steps, started=0.0, state_hash="aa"):
    """A process that applies step s at time 2s, and has spent a long start-up."""
    trace.take(number, {"event": "started", "time": started})
    for step in steps:
        counters = {"cpu_seconds": 100 + 3 * step, "task_cpu_seconds": step, "uploaded_bytes": 50 * step}
        gauges = {
            "batches": 3,
            "training_seconds": step / 2,
            "links": 3,
            "peak_memory_bytes": 1,
            "state_hash": state_hash,
        }
        trace.take(number, {"event": "applied", "step": step, "time": 2.0 * step, **counters, **gauges})


def chronicle(*steps, peers=4, slices=((0, 1),), **rest):
    """Each step is a list of crews, each with its batches and its signers."""
    records = [Turnout(tuple(Deal(*deal) for deal in deals), slices) for deals in steps]
    return Chronicle([bytes([peer]) for peer in range(peers)], records, **rest)


def test_a_batch_counts_once_and_a_failed_job_counts_against_its_crew():
    trace = Trace({3})
    for number in range(4):
        live(trace, number, [1, 2, 3])
    first, second, failed = ((0, 1), 2, (0, 1)), ((2, 3), 1, (2, 3)), ((2, 3), 1, ())
    report = build_report(trace, chronicle([first, second], [first, failed], [failed, first, second]), {}, 0)
    assert report["honest_gradients"] == [3, 2, 3]
    assert report["goodput"] == 5 / 4
    assert report["honest_share"] == 14 / 16
    assert report["peer_shares"] == {0: 1, 1: 1, 2: 0.5}
    assert report["useful_share"] == pytest.approx(0.25 * (1 + 1 + 0.5) / 3)
    assert (report["cpu_seconds_per_peer_step"], report["upload_bytes_per_peer_step"]) == (2, 50)
    assert (report["step_seconds"], report["unbanned_attackers"]) == ([2, 2], [1, 1, 1])


@pytest.mark.parametrize(("signers", "slices", "batches"), [((6,), ((0, 1),), 2), ((5, 6), ((6,),), 0)])
def test_a_result_that_only_attackers_signed_is_no_goodput_and_breaks_a_promise(signers, slices, batches):
    trace = Trace({6})
    live(trace, 0, [1])
    deals = [((0, 1), 2, (0, 1)), ((5, 6), 1, signers)]
    report = build_report(trace, chronicle(deals, peers=7, slices=slices), {}, 0)
    assert (report["honest_gradients"], report["captured_steps"]) == ([batches], [1])
    assert report["violations"] == ["step 1 holds a result that only attackers have signed"]


def test_a_dead_peer_owes_nothing_and_a_stop_is_no_step():
    trace = Trace(())
    live(trace, 0, [1, 2])
    live(trace, 1, [1])
    live(trace, 0, [3, 4], started=5.0)
    both, alone = [((0, 1), 1, (0, 1))], [((0, 1), 1, ()), ((0,), 1, (0,))]
    report = build_report(trace, chronicle(both, alone, alone, alone, peers=2), {}, 0)
    assert report["step_seconds"] == [2, 2]
    assert report["peer_shares"] == {0: 4 / 7, 1: 0.5}


def test_broken_promises_are_found():
    trace = Trace({3})
    live(trace, 0, [1, 2])
    live(trace, 1, [1], state_hash="bb")
    live(trace, 3, [1], state_hash="cc")
    trace.take(0, {"event": "resumed", "step": 1, "time": 9.0})
    report = build_report(
        trace, chronicle([((0,), 1, (0,))], peers=5, banned={3: 1, 4: 1}), {7: bytes([4])}, 0
    )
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
