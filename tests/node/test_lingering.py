"""A finished peer stays for a neighbour that lacks the model, whenever the two have linked."""

import asyncio
import time
from contextlib import suppress
from types import SimpleNamespace

import pytest

from swarmgrad.node import attendance


@pytest.fixture
def finisher(monkeypatch):
    monkeypatch.setattr(attendance, "QUIET_SECONDS", 0)
    finisher, links, steps = object.__new__(attendance.Attendance), set(), {1: 9}
    membership = SimpleNamespace(banned=set(), members={1: SimpleNamespace(key=b"late")})
    state = SimpleNamespace(training=SimpleNamespace(step=40), membership=membership)
    evaluator = SimpleNamespace(step=0)
    transport = SimpleNamespace(is_sending=lambda _: True)
    finisher._interrupted, finisher._greet = False, lambda _: steps.update({1: 40})
    view, options = SimpleNamespace(height=45, state=state), SimpleNamespace(address="")
    finisher._ctx, finisher._absent = SimpleNamespace(view=view, links=links, options=options), list
    finisher._peer = SimpleNamespace(asked_at=time.monotonic(), heights={1: 45}, steps=steps)
    finisher.shell = SimpleNamespace(
        evaluator=evaluator, settings=SimpleNamespace(evaluate=True), transport=transport
    )
    return finisher


def test_a_neighbour_that_links_just_before_the_exit_is_served_to_the_end(finisher):
    links, steps, evaluator = finisher._ctx.links, finisher._peer.steps, finisher.shell.evaluator

    async def link_late():
        lingering = asyncio.create_task(finisher._linger())
        await asyncio.sleep(0)  # It finds no neighbour, and waits only for its last evaluation.
        links.add(1)
        evaluator.step = 40
        await lingering

    asyncio.run(link_late())
    assert steps == {1: 40}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the member may never come back")
def test_a_finished_peer_leaves_no_absent_member_behind(finisher, monkeypatch):
    monkeypatch.setattr(attendance, "ABSENT_SECONDS", 0)
    notes = []
    finisher._absent, finisher.shell.evaluator.step = lambda: [1], 40
    finisher.shell.note = lambda event, **_: notes.append(event)
    with suppress(TimeoutError):
        asyncio.run(asyncio.wait_for(finisher._linger(), 60))
    assert "left_behind" not in notes
