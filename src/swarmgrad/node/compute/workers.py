"""One thread for each queue of jobs, so that arithmetic and disk never hold up the network."""

import asyncio
import queue
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import Any

from swarmgrad.errors import DiskError
from swarmgrad.protocol.containment import result_of
from swarmgrad.protocol.effects import Perform
from swarmgrad.protocol.jobs import Job, Queue

RETRY_SECONDS = 1.0


class _Backlog:
    """One thread's jobs, the deferrable ones last. A `PriorityQueue` would do its locking in Python."""

    def __init__(self) -> None:
        self._urgent, self._deferrable = deque[Perform](), deque[Perform]()
        self._tokens = queue.SimpleQueue[None]()

    def put(self, request: Perform) -> None:
        (self._deferrable if request.job.deferrable else self._urgent).append(request)
        self._tokens.put(None)

    def take(self) -> Perform:
        self._tokens.get()
        return (self._urgent or self._deferrable).popleft()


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
        self._stopped = False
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

    def _work(self, name: Queue) -> None:
        while not self._stopped:
            self._attempt(self._queues[name].take())
            if name in self._stuck:
                self._stuck.remove(name)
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
