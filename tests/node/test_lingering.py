"""A finished peer stays for a neighbour that lacks the model, whenever the two have linked."""

import asyncio
import time
from types import SimpleNamespace

from swarmgrad.node import attendance


def test_a_neighbour_that_links_just_before_the_exit_is_served_to_the_end(monkeypatch):
    monkeypatch.setattr(attendance, "QUIET_SECONDS", 0)
    finisher, links, steps = object.__new__(attendance.Attendance), set(), {1: 9}
    state = SimpleNamespace(step=40, banned=set(), members={1: SimpleNamespace(key=b"late")})
    evaluator = SimpleNamespace(step=0)
    transport = SimpleNamespace(is_sending=lambda _: True)
    finisher._interrupted, finisher._greet = False, lambda _: steps.update({1: 40})
    finisher._ctx = SimpleNamespace(view=SimpleNamespace(height=45, state=state), links=links)
    finisher._peer = SimpleNamespace(asked_at=time.monotonic(), heights={1: 45}, steps=steps)
    finisher.shell = SimpleNamespace(
        evaluator=evaluator, settings=SimpleNamespace(evaluate=True), transport=transport
    )

    async def link_late():
        lingering = asyncio.create_task(finisher._linger())
        await asyncio.sleep(0)  # It finds no neighbour, and waits only for its last evaluation.
        links.add(1)
        evaluator.step = 40
        await lingering

    asyncio.run(link_late())
    assert steps == {1: 40}
