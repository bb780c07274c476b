"""Which jobs pass a task's call while that waits for a file."""

import asyncio
from contextlib import suppress

import pytest

from swarmgrad.node.compute.evaluation import Evaluate
from swarmgrad.node.compute.workers import Workers
from swarmgrad.protocol.core_jobs import Apply, Restore
from swarmgrad.protocol.effects import Perform

from .loopback import on_uvloop

WAITS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a load may need the task")


@pytest.mark.parametrize("kind", [Apply, pytest.param(Restore, marks=WAITS)])
@on_uvloop
async def test_a_peer_can_follow_the_run_while_its_task_waits_for_a_file(kind):
    loop, waiting, done = asyncio.get_running_loop(), asyncio.Event(), asyncio.Event()

    def perform(job):
        if isinstance(job, Evaluate):
            loop.call_soon_threadsafe(waiting.set)
            workers.pass_until(lambda: False)

    workers = Workers(perform, lambda *_: done.set(), print, print)
    workers.submit(Perform(Evaluate(), print, lambda: True))
    await waiting.wait()
    workers.submit(Perform(object.__new__(kind), print, lambda: True))
    with suppress(TimeoutError):
        await asyncio.wait_for(done.wait(), 30 if kind is Apply else 1)
    workers.stop()
    assert done.is_set()
