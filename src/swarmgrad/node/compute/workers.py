"""One thread for each queue of jobs, so that arithmetic and disk never hold up the network."""

import asyncio
import os
import queue
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

from swarmgrad.errors import DiskError
from swarmgrad.protocol.containment import result_of
from swarmgrad.protocol.core_jobs import Job, Queue
from swarmgrad.protocol.effects import Perform

RETRY_SECONDS = 1.0
POLL_SECONDS = 0.05
TRAINING_NICENESS = 10


class _Backlog:
    """One thread's jobs, the deferrable ones last. A `PriorityQueue` would do its locking in Python."""

    def __init__(self) -> None:
        self._urgent, self._deferrable = deque[Perform](), deque[Perform]()
        self._tokens = queue.SimpleQueue[None]()

    def put(self, request: Perform) -> None:
        (self._deferrable if request.job.deferrable else self._urgent).append(request)
        self._tokens.put(None)

    def take(self, timeout: float | None = None) -> Perform:
        self._tokens.get(timeout=timeout)
        return (self._urgent or self._deferrable).popleft()

    def put_back(self, requests: list[Perform]) -> None:
        for request in reversed(requests):
            (self._deferrable if request.job.deferrable else self._urgent).appendleft(request)
            self._tokens.put(None)


class Workers:
    def __init__(
        self,
        perform: Callable[[Job[Any]], Any],
        done: Callable[[Perform, Any], None],
        disk_failed: Callable[[DiskError | None], None],
        crashed: Callable[[BaseException], None],
    ) -> None:
        """The callbacks run on the event loop. `disk_failed` gets None once no job waits for the disk."""
        self._loop = asyncio.get_running_loop()
        self._perform, self._done, self._disk_failed, self._crashed = perform, done, disk_failed, crashed
        self._queues: dict[Queue, _Backlog] = {}
        self._stopped, self._process = False, os.getpid()
        self._stuck: set[Queue] = set()

    def submit(self, request: Perform) -> None:
        name = request.job.queue
        if name not in self._queues:
            self._queues[name] = _Backlog()
            threading.Thread(target=self._work, args=(name,), name=name.name.lower(), daemon=True).start()
        self._queues[name].put(request)

    def stop(self) -> None:
        """Jobs under way are abandoned, which the store survives as it does a crash."""
        self._stopped = True

    def pass_until(self, over: Callable[[], bool]) -> None:
        """Let the taskless jobs pass the model's present one, which must not end meanwhile.

        They get a thread of their own, since the task's modes and watchers hold on the caller's.
        """
        if os.getpid() == self._process:  # A child of the task has a copy of the queue, and my very files.
            with ThreadPoolExecutor(1, "passing") as pool:
                pool.submit(self._pass, over).result()

    def _pass(self, over: Callable[[], bool]) -> None:
        backlog, passed = self._queues[Queue.MODEL], list[Perform]()
        while not (over() or self._stopped):
            with suppress(queue.Empty):
                if (request := backlog.take(POLL_SECONDS)).job.taskless:
                    self._finish(request)
                else:
                    passed = [each for each in (*passed, request) if each.wanted()]
        backlog.put_back(passed)

    def _work(self, name: Queue) -> None:
        if name is Queue.MODEL and sys.platform == "linux":
            # There each thread has its own priority. Votes must not wait while training fills the cores.
            with suppress(OSError):
                os.nice(TRAINING_NICENESS)
        while not self._stopped:
            self._finish(self._queues[name].take())

    def _finish(self, request: Perform) -> None:
        self._attempt(request)
        if request.job.queue in self._stuck:
            self._stuck.remove(request.job.queue)
            if not self._stuck:
                self._call(self._disk_failed, None)

    def _attempt(self, request: Perform) -> None:
        while request.wanted() and not self._stopped:
            try:
                return self._call(self._done, request, result_of(request.job, self._perform))
            except DiskError as error:
                # With a full disk the peer is merely slow: it confirms nothing until the write succeeds.
                self._stuck.add(request.job.queue)
                self._call(self._disk_failed, error)
                time.sleep(RETRY_SECONDS)
            except BaseException as error:
                return self._call(self._crashed, error)
        return None

    def _call(self, callback: Callable[..., None], *arguments: Any) -> None:
        if not self._stopped:
            self._loop.call_soon_threadsafe(callback, *arguments)
