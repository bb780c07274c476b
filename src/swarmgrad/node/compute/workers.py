"""One thread for each queue of jobs, so that arithmetic and disk never hold up the network."""

import asyncio
import itertools
import queue
import threading
import time
from collections.abc import Callable
from typing import Any

from swarmgrad.errors import DiskError
from swarmgrad.protocol.effects import Perform
from swarmgrad.protocol.jobs import Job, Queue

RETRY_SECONDS = 1.0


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
        self._queues: dict[Queue, queue.PriorityQueue[tuple[bool, int, Perform]]] = {}
        self._order = itertools.count()
        self._stopped = False
        self._stuck: set[Queue] = set()

    def submit(self, request: Perform) -> None:
        name = request.job.queue
        if name not in self._queues:
            self._queues[name] = queue.PriorityQueue()
            threading.Thread(target=self._work, args=(name,), name=name.name.lower(), daemon=True).start()
        self._queues[name].put((request.job.deferrable, next(self._order), request))

    def stop(self) -> None:
        """Jobs under way are abandoned, which the store survives as it does a crash."""
        self._stopped = True

    def _work(self, name: Queue) -> None:
        while not self._stopped:
            self._attempt(self._queues[name].get()[2])
            if name in self._stuck:
                self._stuck.remove(name)
                if not self._stuck:
                    self._call(self._disk_failed, None)

    def _attempt(self, request: Perform) -> None:
        while request.wanted() and not self._stopped:
            try:
                return self._call(self._done, request, self._perform(request.job))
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
